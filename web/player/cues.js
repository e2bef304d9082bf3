// Fires each cue when the video element presents its frame.

/** @import {CueBox} from "./boxes.js" */
/** @typedef {{id: number, data: any}} Cue data is the JSON object that was posted */

/** Covers the rounding of a frame's time. */
const TIME_TOLERANCE_SECONDS = 0.002;
/** A hidden page presents no frames. Its cues fire when the element's clock is this far past them. */
const UNPRESENTED_LAG_SECONDS = 0.3;
const MAX_KEY_COUNT = 1000;

/** Decides which cues are due. Times are seconds on the element's timeline. */
export class CueSchedule {
  #isReplay;
  /** @type {{time: number, key: string, cue: Cue}[]} by time. A live stream keeps only those that have not fired. */
  #entries = [];
  /** @type {Set<string>} the latest cues of a live stream, which its segments repeat */
  #knownKeys = new Set();
  /** The last cue that a live stream has carried. Media up to its time may be appended again, with earlier cues. */
  #latest = { key: "", time: -Infinity };
  #currentKey = "";
  /** Of the last frame, or NaN before the first one and after a seek in a replay. */
  #time = NaN;

  /** @param {boolean} isReplay a replay fires a cue again when the viewer seeks back to it */
  constructor(isReplay) {
    this.#isReplay = isReplay;
  }

  /** @param {CueBox} box with its time on the element's timeline */
  addCue({ id, time, text }) {
    const key = `${id} ${text}`; // the next show may use the ID again
    const isKnown = this.#isReplay
      ? this.#entries.some((entry) => entry.key === key && Math.abs(entry.time - time) < TIME_TOLERANCE_SECONDS)
      : this.#recordLiveCue(key, time);
    if (isKnown) {
      return;
    }
    let data;
    try {
      data = JSON.parse(text);
    } catch {
      return;
    }
    this.#entries.splice(this.#entries.findLastIndex((entry) => entry.time <= time) + 1, 0, {
      time,
      key,
      cue: { id, data },
    });
    if (this.#knownKeys.add(key).size > MAX_KEY_COUNT) {
      this.#knownKeys.delete(/** @type {string} */ (this.#knownKeys.values().next().value));
    }
  }

  /**
   * Returns whether the cue is a repeat. An earlier cue that follows the latest one is current again.
   * @param {string} key
   * @param {number} time
   */
  #recordLiveCue(key, time) {
    const isLatest = key === this.#latest.key;
    if (!isLatest && this.#knownKeys.has(key) && time <= this.#latest.time + TIME_TOLERANCE_SECONDS) {
      return true;
    }
    const isRewound = isLatest && Number.isFinite(this.#latest.time) && time < this.#latest.time;
    this.#latest = isRewound ? this.#latest : { key, time };
    return isLatest;
  }

  /** The show has ended. The next one may have a cue with the same ID and text. */
  forgetShow() {
    this.#knownKeys.clear();
    this.#latest = { key: "", time: -Infinity };
    this.#currentKey = "";
  }

  /** The next show has begun. A paused viewer may not have reached the previous one's last cues. */
  dropUnfiredCues() {
    this.#entries = [];
  }

  /** The element has a new source, so cues that have not fired are due at its first frame. */
  restartTimeline() {
    this.#entries.forEach((entry) => (entry.time = -Infinity));
    this.#latest.time = Infinity;
  }

  /** Returns the time of a live stream's next cue, or Infinity. */
  getNextTime() {
    return this.#entries[0]?.time ?? Infinity;
  }

  recordSeek() {
    if (this.#isReplay) {
      this.#time = NaN;
    }
  }

  /**
   * Returns the cues to fire now. At a first frame that is only the current one.
   * @param {number} frameTime
   */
  takeDueCues(frameTime) {
    const previousTime = this.#time;
    const time = frameTime + TIME_TOLERANCE_SECONDS;
    if (this.#isReplay && time < previousTime) {
      return [];
    }
    this.#time = time;
    const count = this.#entries.findLastIndex((entry) => entry.time <= time) + 1;
    let due = this.#isReplay ? this.#entries.slice(0, count) : this.#entries.splice(0, count);
    if (Number.isNaN(previousTime)) {
      due = due.slice(-1);
      this.#currentKey = due.length > 0 ? this.#currentKey : "";
    } else if (this.#isReplay) {
      due = due.filter((entry) => entry.time > previousTime);
    }
    return due.flatMap(({ key, cue }) => {
      const isRepeat = key === this.#currentKey;
      this.#currentKey = key;
      return isRepeat ? [] : [cue];
    });
  }
}

/**
 * Calls onCue with the cues of schedule as video presents their frames, until signal aborts.
 * @param {HTMLVideoElement} video
 * @param {CueSchedule} schedule
 * @param {(cue: Cue) => void} onCue
 * @param {AbortSignal} signal
 */
export function followCues(video, schedule, onCue, signal) {
  const hasFrameCallback = typeof video.requestVideoFrameCallback === "function";
  /** @param {number} time */
  const fireCues = (time) => {
    if (!video.seeking && video.readyState >= HTMLMediaElement.HAVE_CURRENT_DATA) {
      schedule.takeDueCues(time).forEach((cue) => onCue(cue));
    }
  };
  let presentedAt = 0;
  const requestFrame = () =>
    video.requestVideoFrameCallback((now, { mediaTime }) => {
      if (!signal.aborted) {
        presentedAt = now;
        requestFrame();
        fireCues(mediaTime);
      }
    });
  if (hasFrameCallback) {
    requestFrame();
  }
  const lagSeconds = hasFrameCallback ? UNPRESENTED_LAG_SECONDS : 0;
  const handleTimeUpdate = () => {
    if (performance.now() - presentedAt > 1000 * lagSeconds) {
      fireCues(video.currentTime - lagSeconds);
    }
  };
  video.addEventListener("timeupdate", handleTimeUpdate, { signal });
  video.addEventListener("seeking", () => schedule.recordSeek(), { signal });
  // A paused element presents its frame before the seek has ended.
  video.addEventListener("seeked", () => video.paused && fireCues(video.currentTime), { signal });
}
