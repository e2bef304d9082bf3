// Plays a stored broadcast from its replay playlist (docs/reference/replay.md), with seeking and cues.

import { Answer } from "./body.js";
import { findCodecs, findStartTime, parseCues, startsWithKeyframe } from "./boxes.js";
import { attachSource, formatMimeType, getMediaSourceClass, TIMELINE_START_SECONDS, waitForEvent } from "./buffer.js";
import { HedgeBudget, sleep } from "./damping.js";
import { skipHole, startPlaying, watchPicture } from "./element.js";
import { Entrance } from "./entrance.js";
import { raceCandidates, UNREACHABLE } from "./race.js";
import { parseReplayPlaylist } from "./replayplaylist.js";

/** @import {CueSchedule} from "./cues.js" */
/** @import {JoinOptions, Status} from "./entrance.js" */
/** @import {StoredSegment} from "./replayplaylist.js" */
/** @import {Refusal} from "./race.js" */

/** A hall reads the header of every segment of a playlist. */
const REQUEST_TIMEOUT_MS = 20_000;
/** The next relay is asked in parallel after this, which is well within the forward buffer. */
const SEGMENT_STAGGER_MS = 1500;
const PLAYLIST_STAGGER_MS = 3000;
const SILENCE_TIMEOUT_MS = 5000;
const FINAL_CODES = ["bad_request", "unauthorized", "not_found"];
const FORWARD_BUFFER_SECONDS = 15;
const BACK_BUFFER_SECONDS = 40;
const POLL_INTERVAL_MS = 100;
/** A playlist that grows is requested again only when this little of it is left to play. */
const RELOAD_MARGIN_SECONDS = 5;
const RELOAD_INTERVAL_MS = 1000;
/** The furthest that a picture's keyframe is searched, as by a relay. */
const MAX_KEYFRAME_DISTANCE = 30;

export class Replay {
  #video;
  #options;
  #cues;
  #reportStatus;
  #signal;
  #entrance;
  #hedges = new HedgeBudget();
  /** @type {string[]} to try before the others; the one that answered last is first */
  #relays;
  /** @type {StoredSegment[]} */
  #segments = [];
  #isEnded = true;
  #loadedAt = 0;
  /** Unix milliseconds of a seek that waits for the playlist, or NaN. */
  #pendingDate;
  /** The segments from #firstIndex up to #nextIndex were appended in one run. */
  #firstIndex = 0;
  #nextIndex = 0;
  /** No frame has been appended since the latest discontinuity or seek. */
  #needsOffset = false;
  #type = "";
  #initResource = "";
  #init = new Uint8Array(0);

  /**
   * @param {HTMLVideoElement} video
   * @param {JoinOptions & {replay: string, startDate?: number}} options
   * @param {CueSchedule} cues
   * @param {(status: Status) => void} reportStatus
   * @param {AbortSignal} signal
   */
  constructor(video, options, cues, reportStatus, signal) {
    this.#video = video;
    this.#options = options;
    this.#relays = options.relays;
    this.#pendingDate = options.startDate ?? NaN;
    this.#cues = cues;
    this.#reportStatus = reportStatus;
    this.#signal = signal;
    this.#entrance = new Entrance(options, reportStatus, signal);
  }

  /** Plays until the signal aborts. Rejects on a permanent refusal. */
  async run() {
    const video = this.#video;
    const signal = this.#signal;
    video.addEventListener("playing", () => this.#entrance.recordPlayback(), { signal });
    video.addEventListener("ended", () => this.#reportStatus({ state: "ended" }), { signal });
    video.addEventListener("canplay", () => startPlaying(video), { signal, once: true });
    watchPicture(video, (isFrozen) => isFrozen && this.#restartDecoder(), signal);
    await this.#entrance.refreshToken();
    await this.#loadPlaylist();
    if (!getMediaSourceClass()) {
      video.addEventListener("loadedmetadata", () => this.#applySeek(), { signal, once: true });
      video.src = this.#entrance.listRelays()[0] + this.#entrance.formatTarget(...this.#getPlaylistResource());
      return;
    }
    const codecs = findCodecs(await this.#download(this.#findSegment(this.#pendingDate).init));
    const source = await attachSource(video);
    const buffer = source.addSourceBuffer((this.#type = formatMimeType(codecs)));
    source.duration = this.#getDuration();
    this.#applySeek();
    while (!signal.aborted) {
      await this.#fillBuffer(source, buffer);
    }
  }

  /** Returns the date of the element's position in Unix milliseconds, or NaN. */
  getDate() {
    const { currentTime } = this.#video;
    const segment = this.#segments.findLast(({ start }) => start <= currentTime);
    return this.#pendingDate || (segment ? segment.date + 1000 * (currentTime - segment.start) : NaN);
  }

  /** @param {number} date in Unix milliseconds */
  seekToDate(date) {
    this.#pendingDate = date;
    const last = this.#segments.at(-1);
    const isListed = last && (this.#isEnded || date < last.date || !getMediaSourceClass());
    if (isListed && this.#video.readyState >= HTMLMediaElement.HAVE_METADATA) {
      this.#applySeek();
    }
  }

  #applySeek() {
    if (!Number.isNaN(this.#pendingDate)) {
      const { start, date, duration } = this.#findSegment(this.#pendingDate);
      const offset = Math.min(Math.max((this.#pendingDate - date) / 1000, 0), duration);
      this.#video.currentTime = start + offset + TIMELINE_START_SECONDS;
      this.#pendingDate = NaN;
    }
  }

  /** Returns the first segment for a date before all, and for NaN. @param {number} date */
  #findSegment(date) {
    return this.#segments.findLast((segment) => segment.date <= date) ?? this.#segments[0];
  }

  #getDuration() {
    const last = this.#segments[this.#segments.length - 1];
    return last.start + last.duration;
  }

  /** @returns {[string, Record<string, string>]} */
  #getPlaylistResource() {
    const { replay, startDate, rendition = "" } = this.#options;
    return [`broadcasts/${encodeURIComponent(replay)}/${startDate ? "event" : "index"}.m3u8`, { rendition }];
  }

  /** A reload adds only what follows the last segment, since another relay may list ones that were stored late. */
  async #loadPlaylist() {
    const text = new TextDecoder().decode(await this.#download(...this.#getPlaylistResource(), PLAYLIST_STAGGER_MS));
    const { segments, isEnded } = parseReplayPlaylist(text);
    const last = this.#segments.at(-1);
    for (const segment of segments.filter(({ date }) => !last || date > last.date + 500 * last.duration)) {
      this.#segments.push(last ? { ...segment, start: this.#getDuration() } : segment);
    }
    this.#isEnded = isEnded;
    this.#loadedAt = performance.now();
  }

  #needsReload() {
    const isNearEnd = this.#video.currentTime > this.#getDuration() - RELOAD_MARGIN_SECONDS;
    const isDue = isNearEnd && performance.now() - this.#loadedAt > RELOAD_INTERVAL_MS;
    return !this.#isEnded && (isDue || !Number.isNaN(this.#pendingDate));
  }

  /**
   * Takes one step: a reload, a new run after a seek, the next segment, or a wait.
   * @param {MediaSource} source
   * @param {SourceBuffer} buffer
   */
  async #fillBuffer(source, buffer) {
    if (this.#needsReload()) {
      await this.#loadPlaylist();
      source.duration = Math.max(source.duration, this.#getDuration());
    }
    this.#applySeek();
    const { currentTime } = this.#video;
    const index = Math.max(
      this.#segments.findLastIndex(({ start }) => start <= currentTime),
      0,
    );
    const next = this.#segments[this.#nextIndex];
    if (index < this.#firstIndex || index > this.#nextIndex) {
      await this.#startRun(buffer, index);
    } else if (next && next.start < currentTime + FORWARD_BUFFER_SECONDS) {
      await this.#appendNext(buffer, await this.#download(next.media));
    } else if (!next && this.#isEnded && source.readyState === "open") {
      source.endOfStream();
    } else {
      this.#skipHole();
      await sleep(POLL_INTERVAL_MS);
    }
  }

  /**
   * Empties the buffer, and appends the segment at index with those back to its keyframe.
   * @param {SourceBuffer} buffer
   * @param {number} index
   */
  async #startRun(buffer, index) {
    const run = [await this.#download(this.#segments[index].media)];
    while (!startsWithKeyframe(run[0]) && run.length <= Math.min(index, MAX_KEYFRAME_DISTANCE)) {
      run.unshift(await this.#download(this.#segments[index - run.length].media));
    }
    buffer.remove(0, Infinity);
    await waitForEvent(buffer, "updateend");
    this.#firstIndex = this.#nextIndex = index + 1 - run.length;
    for (const fragments of run) {
      await this.#appendNext(buffer, fragments);
    }
  }

  /**
   * @param {SourceBuffer} buffer
   * @param {Uint8Array<ArrayBuffer>} fragments of the segment at #nextIndex
   */
  async #appendNext(buffer, fragments) {
    const { start, init, isDiscontinuous } = this.#segments[this.#nextIndex];
    if (init !== this.#initResource) {
      this.#initResource = init;
      this.#init = await this.#download(init);
      const type = formatMimeType(findCodecs(this.#init));
      if (type !== this.#type) {
        buffer.changeType((this.#type = type)); // as when an encoder with AAC follows one with Opus
      }
      buffer.appendBuffer(this.#init);
      await waitForEvent(buffer, "updateend");
    }
    this.#needsOffset ||= isDiscontinuous || this.#nextIndex === this.#firstIndex;
    const startTime = this.#needsOffset ? findStartTime(this.#init, fragments) : NaN;
    if (!Number.isNaN(startTime)) {
      buffer.abort(); // otherwise the browser may notice the jump only after the keyframe, and wait for the next
      buffer.timestampOffset = start + TIMELINE_START_SECONDS - startTime;
      this.#needsOffset = false;
    }
    for (const cue of parseCues(fragments)) {
      this.#cues.addCue({ ...cue, time: cue.time + buffer.timestampOffset });
    }
    buffer.appendBuffer(fragments);
    await waitForEvent(buffer, "updateend");
    this.#nextIndex++;
    // Removal extends to the next keyframe, which is before the position.
    const limit = this.#video.currentTime - BACK_BUFFER_SECONDS;
    if (this.#segments[this.#firstIndex].start < limit - BACK_BUFFER_SECONDS) {
      buffer.remove(0, limit);
      await waitForEvent(buffer, "updateend");
      const firstTime = buffer.buffered.length > 0 ? buffer.buffered.start(0) : limit;
      this.#firstIndex = this.#segments.findIndex((segment) => segment.start + segment.duration / 2 > firstTime);
    }
  }

  /** At a hole, a browser may stop the picture while its clock runs on into the next buffered range. */
  #restartDecoder() {
    const { buffered, currentTime, seeking, played } = this.#video;
    const isPastHole = buffered.length > 1 && currentTime >= buffered.start(1);
    if (isPastHole && !seeking && played.length > 0) {
      this.#video.currentTime = currentTime;
    }
  }

  /** After segments that were never stored, video resumes only at a keyframe. */
  #skipHole() {
    if (this.#video.readyState < HTMLMediaElement.HAVE_FUTURE_DATA) {
      skipHole(this.#video);
    }
  }

  /**
   * Retries at any relay, with a fresh token if necessary.
   * @param {string} resource of the stream
   * @param {Record<string, string>} [parameters]
   * @param {number} [staggerMs]
   */
  async #download(resource, parameters = {}, staggerMs = SEGMENT_STAGGER_MS) {
    for (let index = 0; ; index++) {
      this.#signal.throwIfAborted();
      const relays = [...new Set([...this.#relays, ...this.#entrance.listRelays()])];
      const result = await raceCandidates({
        candidates: relays,
        getUrl: (relay) => relay + this.#entrance.formatTarget(resource, parameters),
        staggerMs,
        hedges: this.#hedges,
        timeoutMs: REQUEST_TIMEOUT_MS,
        finalCodes: FINAL_CODES,
        cache: "default",
        signal: this.#signal,
      });
      const body = result instanceof Answer && (await result.readAll(SILENCE_TIMEOUT_MS).catch(() => null));
      if (result instanceof Answer) {
        const others = relays.filter((relay) => relay !== result.candidate);
        this.#relays = body ? [result.candidate, ...others] : [...others, result.candidate];
      }
      this.#signal.throwIfAborted();
      if (body) {
        if (index > 0 && this.#video.played.length > 0) {
          this.#entrance.recordPlayback();
        }
        return body;
      }
      /** @type {Refusal} */
      const refusal = result instanceof Answer ? UNREACHABLE : result;
      if (refusal.code === "not_found") {
        throw new Error("This recording is not available.", { cause: refusal.message });
      }
      await this.#entrance.handleRefusal(refusal);
    }
  }
}
