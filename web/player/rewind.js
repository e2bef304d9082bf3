// The watch page's seek bar. The recording plays in a second element over the live one, whose player keeps its session
// at the lowest rendition, so a return to live needs no admission.

import { Player } from "./player.js";

/** @typedef {{id: number, date: number, data: any}} DatedCue date is in Unix milliseconds */
/** @typedef {{id: number, date: string, data: any}} ListedCue */

/** A position this close to the end of the bar is live. */
const LIVE_MARGIN_MS = 4000;
/** The list of cues is requested again, at the viewer's next input, after this time. */
const LIST_LIFETIME_MS = 15_000;
const LIST_TIMEOUT_MS = 10_000;
/** A drag ends at a cue's mark within this distance. */
const SNAP_PIXELS = 8;
const MAX_MARK_COUNT = 200;

/** @param {number} milliseconds */
function formatOffset(milliseconds) {
  const seconds = Math.round(milliseconds / 1000);
  const pad = (/** @type {number} */ value) => String(value % 60).padStart(2, "0");
  const minutes = Math.floor(seconds / 60);
  return `−${minutes < 60 ? minutes : `${Math.floor(minutes / 60)}:${pad(minutes)}`}:${pad(seconds)}`;
}

export class Rewind {
  /** @type {Player | null} of the recording, while the viewer is behind */
  player = null;
  /** @type {HTMLVideoElement} the element that the viewer sees */
  video;
  #livePlayer;
  #liveVideo;
  #liveRendition = "";
  #token;
  #bar;
  #slider;
  #onChange;
  /** @type {{id: number, start: number, end: number, receivedAt: number} | null} */
  #show = null;
  /** @type {DatedCue[]} by date */
  #cues = [];
  #requestedAt = -Infinity;
  #isDragging = false;
  /** Of the latest seek, until the player has a position. */
  #targetDate = NaN;

  /**
   * @param {Player} livePlayer
   * @param {HTMLVideoElement} liveVideo
   * @param {HTMLElement} bar has the slider, the marks, the offset and the button
   * @param {string} token a replay token, or "" for no seek bar
   * @param {() => void} onChange
   */
  constructor(livePlayer, liveVideo, bar, token, onChange) {
    this.#livePlayer = livePlayer;
    this.video = this.#liveVideo = liveVideo;
    this.#bar = bar;
    this.#slider = /** @type {HTMLInputElement} */ (bar.querySelector("input"));
    this.#token = token;
    this.#onChange = onChange;
    this.#slider.addEventListener("input", () => ((this.#isDragging = true), onChange()));
    this.#slider.addEventListener("change", () => this.#endDrag());
    // A drag that ends where it began has no change event.
    this.#slider.addEventListener("pointerup", () => setTimeout(() => (this.#isDragging = false)));
    bar.querySelector("button")?.addEventListener("click", () => this.returnToLive());
    livePlayer.addEventListener("cue", () => this.#addLiveCue());
    livePlayer.addEventListener("status", () => this.#followLiveStatus());
  }

  /** Requests the show's start and cues, unless they are recent. */
  async refreshShow() {
    const { relay, stream, status } = this.#livePlayer;
    if (!this.#token || status.state !== "live" || performance.now() - this.#requestedAt < LIST_LIFETIME_MS) {
      return;
    }
    this.#requestedAt = performance.now();
    const name = this.player && this.#show ? `show-${this.#show.id}` : "latest";
    const directory = `/v1/streams/${encodeURIComponent(stream)}/recordings/${encodeURIComponent(this.#token)}`;
    for (const base of new Set([location.origin, relay])) {
      try {
        const response = await fetch(`${base}${directory}/${name}/cues.json`, {
          signal: AbortSignal.timeout(LIST_TIMEOUT_MS),
        });
        const listed = await response.json();
        if (!response.ok) {
          throw new Error(listed.message);
        }
        return this.#setShow(listed);
      } catch (error) {
        console.warn("vokalo: cannot list the show for the seek bar", error);
      }
    }
  }

  /** @param {{show: number, start: string, end: string, ended: boolean, cues: ListedCue[]}} listed */
  #setShow({ show, start, end, ended, cues }) {
    if (ended) {
      return; // the one on air has stored nothing yet
    }
    this.#show = { id: show, start: Date.parse(start), end: Date.parse(end), receivedAt: performance.now() };
    const stored = cues.map((cue) => ({ ...cue, date: Date.parse(cue.date) }));
    const isLater = (/** @type {DatedCue} */ cue) => cue.date > Date.parse(end) - LIVE_MARGIN_MS;
    this.#cues = [...stored, ...this.#cues.filter((cue) => isLater(cue) && !stored.some(({ id }) => id === cue.id))];
    this.#onChange();
  }

  /** The dates are the broadcaster's, so the device's clock is not used. */
  #getLiveDate() {
    return this.#show ? this.#show.end + performance.now() - this.#show.receivedAt : NaN;
  }

  #getDate() {
    return this.player ? this.player.getDate() || this.#targetDate : this.#getLiveDate();
  }

  #addLiveCue() {
    const { cue } = this.#livePlayer;
    if (cue && this.#show && !this.#cues.some(({ id }) => id === cue.id)) {
      this.#cues.push({ ...cue, date: this.#getLiveDate() });
    }
  }

  #followLiveStatus() {
    if (this.#livePlayer.status.state === "ended" && !this.player) {
      this.#forgetShow();
    }
    this.refreshShow();
  }

  #forgetShow() {
    this.#show = null;
    this.#cues = [];
    this.#requestedAt = -Infinity;
  }

  /** Returns the data of the last cue of type before the recording's picture, or undefined. @param {string} type */
  findCueData(type) {
    const date = this.#getDate();
    return this.#cues.findLast((cue) => cue.date <= date && cue.data?.type === type)?.data;
  }

  #endDrag() {
    this.#isDragging = false;
    const start = this.#show?.start ?? NaN;
    const date = start + 1000 * this.#slider.valueAsNumber;
    const snapMs = (SNAP_PIXELS / this.#slider.clientWidth) * (this.#getLiveDate() - start);
    // The keyboard's steps must be able to leave a mark.
    const maxDistanceMs = Math.min(snapMs, Math.abs(date - this.#getDate()) / 2);
    this.seekTo(this.#cues.find((cue) => Math.abs(cue.date - date) < maxDistanceMs)?.date ?? date);
  }

  /** @param {number} date in Unix milliseconds */
  seekTo(date) {
    if (!this.#show || date > this.#getLiveDate() - LIVE_MARGIN_MS) {
      return this.returnToLive();
    }
    this.#targetDate = date;
    if (this.player) {
      this.player.seekToDate(date);
    } else {
      this.#startPlayer(this.#show.id, date);
    }
    this.#onChange();
  }

  /**
   * @param {number} show
   * @param {number} date
   */
  #startPlayer(show, date) {
    const live = this.#livePlayer;
    this.video = Object.assign(document.createElement("video"), { playsInline: true, muted: this.#liveVideo.muted });
    this.video.className = "rewound";
    this.#liveVideo.after(this.video);
    this.#liveVideo.muted = true;
    const player = (this.player = new Player(this.video, {
      relays: [location.origin],
      stream: live.stream,
      token: this.#token,
      rendition: live.rendition?.name,
      replay: `show-${show}`,
      startDate: date,
    }));
    player.addEventListener("status", () => (player.status.state === "ended" ? this.returnToLive() : this.#onChange()));
    for (const type of ["loadeddata", "play", "pause", "volumechange", "timeupdate"]) {
      this.video.addEventListener(type, this.#onChange);
    }
    this.#liveRendition = live.preferredRendition;
    live.setRendition(live.renditions[0]?.name ?? "");
  }

  returnToLive() {
    if (this.player) {
      this.player.close();
      this.#liveVideo.muted = this.video.muted;
      this.video.remove();
      this.player = null;
      this.video = this.#liveVideo;
      this.#livePlayer.setRendition(this.#liveRendition);
      this.#liveVideo.play().catch(() => {}); // the controls show that it is still paused
      this.#requestedAt = -Infinity; // another show may have begun
      this.#followLiveStatus();
    }
    this.#onChange();
  }

  render() {
    const start = this.#show?.start ?? NaN;
    const duration = this.#getLiveDate() - start;
    this.#bar.hidden = !(duration > LIVE_MARGIN_MS);
    if (this.#bar.hidden) {
      return;
    }
    const slider = this.#slider;
    if (!this.#isDragging) {
      slider.max = String(Math.ceil(duration / 1000));
      slider.value = this.player ? String((this.#getDate() - start) / 1000) : slider.max;
    }
    const offset = duration - (this.#isDragging ? 1000 * slider.valueAsNumber : this.#getDate() - start);
    const text = offset > LIVE_MARGIN_MS || this.player ? formatOffset(Math.max(offset, 0)) : "Live";
    slider.setAttribute("aria-valuetext", text);
    slider.style.setProperty("--played", `${(100 * slider.valueAsNumber) / Number(slider.max)}%`);
    /** @type {HTMLElement} */ (this.#bar.querySelector("output")).textContent = text;
    /** @type {HTMLButtonElement} */ (this.#bar.querySelector("button")).disabled = !this.player;
    const marks = this.#cues.slice(-MAX_MARK_COUNT).map(({ date }) => {
      const mark = document.createElement("i");
      mark.style.left = `${Math.min((date - start) / 10 / Number(slider.max), 100)}%`;
      return mark;
    });
    this.#bar.querySelector(".marks")?.replaceChildren(...marks);
  }
}
