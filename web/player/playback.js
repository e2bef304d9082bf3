// Keeps a video element a fixed distance behind the newest segment. The distance is measured
// in buffered media, never with the viewer's clock, which may be wrong by more than the whole budget.

import { SegmentBuffer } from "./buffer.js";

/** @import {Segment} from "./records.js" */

/** Seconds buffered just after a segment arrives: the 1.5 s silence timeout, one race of fallbacks, and slack. */
export const DEFAULT_BUFFER_SECONDS = 2.6;
const RATE_TOLERANCE_SECONDS = 0.25;
const SEEK_TOLERANCE_SECONDS = 0.9;
const FAST_RATE = 1.08;
const SLOW_RATE = 0.94;
const MAX_PAUSED_BUFFER_SECONDS = 30;
const HOLE_MARGIN_SECONDS = 0.3;
const MAX_QUEUED_SEGMENTS = 30;

export class Playback {
  #video;
  #bufferSeconds;
  #signal;
  /** @type {SegmentBuffer | null} */
  #buffer = null;
  /** @type {{segment: Segment, codecs: string}[]} the first is being appended */
  #queue = [];
  #started = false;
  #startTimer = 0;

  /**
   * @param {HTMLVideoElement} video
   * @param {number} bufferSeconds
   * @param {AbortSignal} signal detaches from the element
   */
  constructor(video, bufferSeconds, signal) {
    this.#video = video;
    this.#bufferSeconds = bufferSeconds;
    this.#signal = signal;
    video.addEventListener("waiting", () => this.#skipHole(), { signal });
    signal.addEventListener("abort", () => {
      clearTimeout(this.#startTimer);
      video.removeAttribute("src");
      video.load();
    });
  }

  /** Returns the Unix time in seconds at which the current frame was captured, or NaN. */
  getCaptureTime() {
    return this.#buffer?.getCaptureTime(this.#video.currentTime) ?? NaN;
  }

  /**
   * Rejects if a new MediaSource cannot take the segment either.
   * @param {Segment} segment
   * @param {string} codecs
   */
  async addSegment(segment, codecs) {
    // Browsers do not open a MediaSource in a tab that has never been visible.
    if (this.#queue.push({ segment, codecs }) > MAX_QUEUED_SEGMENTS) {
      this.#queue.splice(1, 1);
    }
    if (this.#queue.length > 1) {
      return;
    }
    for (; this.#queue.length > 0 && !this.#signal.aborted; this.#queue.shift()) {
      await this.#appendSegment(this.#queue[0].segment, this.#queue[0].codecs);
    }
    this.#adjustPosition();
  }

  /**
   * @param {Segment} segment
   * @param {string} codecs
   */
  async #appendSegment(segment, codecs) {
    if (this.#buffer?.canAppend(codecs)) {
      try {
        await this.#buffer.append(segment, codecs);
        return;
      } catch (error) {
        console.warn("vokalo: restarting the decoder", error);
      }
    }
    if (!this.#signal.aborted) {
      clearTimeout(this.#startTimer);
      this.#started = false;
      this.#buffer = new SegmentBuffer(this.#video, codecs);
      await this.#buffer.append(segment, codecs);
    }
  }

  /** Jumps to the next buffered range if the current one is used up. Frames between them lacked their keyframe. */
  #skipHole() {
    const { buffered, currentTime } = this.#video;
    for (let index = 0; index < buffered.length; index++) {
      if (buffered.start(index) > currentTime) {
        this.#video.currentTime = buffered.start(index) + 0.001;
        return;
      }
      if (buffered.end(index) > currentTime + HOLE_MARGIN_SECONDS) {
        return;
      }
    }
  }

  #adjustPosition() {
    const video = this.#video;
    if (video.buffered.length === 0) {
      return;
    }
    if (!this.#started || video.readyState < HTMLMediaElement.HAVE_FUTURE_DATA) {
      this.#skipHole();
    }
    const end = video.buffered.end(video.buffered.length - 1);
    let excess = end - video.currentTime - this.#bufferSeconds;
    if (excess > (this.#started && video.paused ? MAX_PAUSED_BUFFER_SECONDS : SEEK_TOLERANCE_SECONDS)) {
      video.currentTime = Math.max(end - this.#bufferSeconds, video.buffered.start(video.buffered.length - 1));
      excess = 0;
    }
    if (!this.#started) {
      // The first picture shows at once. Motion starts when the buffer would be full if a segment arrived then.
      clearTimeout(this.#startTimer);
      this.#startTimer = setTimeout(() => this.#startPlaying(), -1000 * excess);
    } else if (Math.abs(excess) > RATE_TOLERANCE_SECONDS) {
      video.playbackRate = excess > 0 ? FAST_RATE : SLOW_RATE;
    } else if (excess * (video.playbackRate - 1) < RATE_TOLERANCE_SECONDS / 100) {
      video.playbackRate = 1;
    }
  }

  #startPlaying() {
    this.#started = true;
    this.#video.play().catch((error) => {
      // Autoplay with sound needs a gesture. If muted autoplay is refused too, the element's controls remain.
      if (error.name === "NotAllowedError" && !this.#video.muted) {
        this.#video.muted = true;
        this.#startPlaying();
      }
    });
  }
}
