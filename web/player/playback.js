// Feeds parts to a video element, and holds its position where delay.js says.

import { SegmentBuffer } from "./buffer.js";
import { chooseRate, DelayTarget } from "./delay.js";
import { startPlaying } from "./element.js";

/** @import {DelaySettings} from "./delay.js" */
/** @import {Part} from "./records.js" */

const MAX_PAUSED_BUFFER_SECONDS = 30;
const HOLE_MARGIN_SECONDS = 0.3;
const MAX_QUEUED_SEGMENTS = 30;
/** Below the shortest part, so playback starts after the burst of a join and not within it. */
const MIN_START_DELAY_MS = 50;
const START_TOLERANCE_SECONDS = 0.1;
/** A seek decodes from the previous keyframe, which on a slow device may take longer than the seek gains. */
const MIN_SEEK_INTERVAL_SECONDS = 3;

const getSeconds = () => performance.now() / 1000;

export class Playback {
  #video;
  #settings;
  #signal;
  #target = new DelayTarget();
  /** @type {SegmentBuffer | null} */
  #buffer = null;
  /** @type {{part: Part, codecs: string}[]} the first is being appended */
  #queue = [];
  #started = false;
  #startTimer = 0;
  #nextSeekAt = 0;

  /**
   * @param {HTMLVideoElement} video
   * @param {DelaySettings} settings read at every part, so the caller may change them
   * @param {AbortSignal} signal stops every use of the element
   */
  constructor(video, settings, signal) {
    this.#video = video;
    this.#settings = settings;
    this.#signal = signal;
    video.addEventListener("waiting", () => this.#handleStall(), { signal });
    signal.addEventListener("abort", () => clearTimeout(this.#startTimer));
  }

  /** Returns the Unix time in seconds at which the current frame was captured, or NaN. */
  getCaptureTime() {
    return this.#buffer?.getCaptureTime(this.#video.currentTime) ?? NaN;
  }

  /**
   * Rejects if a new MediaSource cannot take a segment's first part either.
   * @param {Part} part
   * @param {string} codecs
   */
  async addPart(part, codecs) {
    const queue = this.#queue;
    if (queue.push({ part, codecs }) > 1) {
      // Browsers do not open a MediaSource in a tab that has never been visible. Only whole segments are dropped.
      const starts = queue.flatMap((entry, index) => (index > 0 && entry.part.index === 0 ? [index] : []));
      if (starts.length > MAX_QUEUED_SEGMENTS) {
        queue.splice(starts[0], starts[1] - starts[0]);
      }
      return;
    }
    for (; queue.length > 0 && !this.#signal.aborted; queue.shift()) {
      await this.#appendPart(queue[0].part, queue[0].codecs);
    }
    this.#adjustPosition();
  }

  /**
   * @param {Part} part
   * @param {string} codecs
   */
  async #appendPart(part, codecs) {
    if (this.#buffer?.canAppend(codecs)) {
      try {
        await this.#buffer.append(part, codecs);
        this.#target.recordArrival(getSeconds(), this.#buffer.endTime - part.duration, part);
        return;
      } catch (error) {
        console.warn("vokalo: restarting the decoder", error);
        this.#buffer = null;
      }
    }
    // Only a segment's first part has the initialization segment.
    if (part.index === 0 && !this.#signal.aborted) {
      clearTimeout(this.#startTimer);
      this.#started = false;
      this.#target = new DelayTarget();
      this.#buffer = new SegmentBuffer(this.#video, codecs);
      await this.#buffer.append(part, codecs);
      this.#target.recordArrival(getSeconds(), 0, part);
    }
  }

  #handleStall() {
    if (!this.#video.seeking && this.#video.played.length > 0) {
      this.#target.recordStall();
    }
    this.#skipHole();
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
    if (video.buffered.length === 0 || this.#signal.aborted) {
      return;
    }
    if (!this.#started || video.readyState < HTMLMediaElement.HAVE_FUTURE_DATA) {
      this.#skipHole();
    }
    const { position, rateTolerance, seekTolerance } = this.#target.getGoal(getSeconds(), this.#settings);
    const excess = position - video.currentTime;
    if (!this.#started) {
      // The first picture shows at once, and motion starts when the goal reaches it.
      clearTimeout(this.#startTimer);
      this.#startTimer = setTimeout(() => this.#start(), Math.max(-1000 * excess, MIN_START_DELAY_MS));
    } else if (excess > (video.paused ? MAX_PAUSED_BUFFER_SECONDS : seekTolerance) && getSeconds() >= this.#nextSeekAt) {
      this.#nextSeekAt = getSeconds() + MIN_SEEK_INTERVAL_SECONDS;
      this.#seek(position);
    } else if (!video.paused) {
      video.playbackRate = chooseRate(video.playbackRate, excess, rateTolerance);
    }
  }

  /** @param {number} position on the element's timeline */
  #seek(position) {
    const { buffered } = this.#video;
    if (buffered.length > 0) {
      this.#video.currentTime = Math.max(Math.min(position, buffered.end(buffered.length - 1)), buffered.start(buffered.length - 1));
    }
  }

  #start() {
    const { position } = this.#target.getGoal(getSeconds(), this.#settings);
    if (position - this.#video.currentTime > START_TOLERANCE_SECONDS) {
      this.#seek(position);
    }
    this.#started = true;
    startPlaying(this.#video);
  }
}
