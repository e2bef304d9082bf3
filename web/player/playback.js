// Feeds parts to a video element, and starts it.

import { SegmentBuffer } from "./buffer.js";
import { skipHole, startPlaying } from "./element.js";
import { Pacer } from "./pacer.js";

/** @import {CueSchedule} from "./cues.js" */
/** @import {DelaySettings} from "./delay.js" */
/** @import {Part} from "./records.js" */

const MAX_QUEUED_SEGMENTS = 30;
/** Below the shortest part, so playback starts after the burst of a join and not within it. */
const MIN_START_DELAY_MS = 50;
/** Motion starts by then, if the realtime mode could start. The rest of the margin is gained by playing slower. */
const MAX_STILL_MS = 300;
const START_TOLERANCE_SECONDS = 0.1;

export class Playback {
  #video;
  #getSettings;
  #cues;
  #signal;
  #pacer;
  /** @type {SegmentBuffer | null} */
  #buffer = null;
  /** @type {{part: Part, codecs: string}[]} while #isAppending, the first is being appended */
  #queue = [];
  #isAppending = false;
  /** The furthest part that was added. */
  #newest = { sequence: 0n, index: 0 };
  /** On the element's timeline: the furthest end of a part, and the start of parts that replaced others. */
  #endTime = 0;
  #overlapTime = Infinity;
  #started = false;
  #startTimer = 0;
  #startDeadline = 0;

  /**
   * @param {HTMLVideoElement} video
   * @param {() => DelaySettings} getSettings called at every part
   * @param {CueSchedule} cues
   * @param {AbortSignal} signal stops every use of the element
   */
  constructor(video, getSettings, cues, signal) {
    this.#video = video;
    this.#getSettings = getSettings;
    this.#cues = cues;
    this.#signal = signal;
    this.#pacer = new Pacer(video, cues, signal);
    video.addEventListener("waiting", () => skipHole(video), { signal });
    signal.addEventListener("abort", () => clearTimeout(this.#startTimer));
  }

  /** Returns the seconds since the current frame was captured, or NaN. */
  getLatency() {
    return this.#pacer.getLatency(this.#buffer?.getCaptureTime(this.#video.currentTime) ?? NaN);
  }

  /**
   * Rejects if a new MediaSource cannot take a segment's first part either.
   * @param {Part} part may return to an earlier keyframe, in another rendition
   * @param {string} codecs
   */
  async addPart(part, codecs) {
    const queue = this.#queue;
    queue.push({ part, codecs });
    // Browsers do not open a MediaSource in a tab that has never been visible. Only whole segments are dropped.
    const starts = queue.flatMap((entry, index) => (index > 0 && entry.part.index === 0 ? [index] : []));
    if (starts.length > MAX_QUEUED_SEGMENTS) {
      queue.splice(starts[0], starts[1] - starts[0]);
    }
    // Replacing a keyframe removes the frames that depend on it, so they play until all of their replacement is here.
    if (this.#isBehindNewest(part)) {
      return;
    }
    this.#newest = { sequence: part.sequence, index: part.index };
    if (this.#isAppending) {
      return;
    }
    this.#isAppending = true;
    for (; queue.length > 0 && !this.#signal.aborted; queue.shift()) {
      await this.#appendPart(queue[0].part, queue[0].codecs);
    }
    this.#isAppending = false;
    this.#adjustPosition();
  }

  /** @param {Part} part */
  #isBehindNewest({ sequence, index, last }) {
    const distance = this.#newest.sequence - sequence;
    if (distance === 0n) {
      return !last && index < this.#newest.index;
    }
    return distance > 0n && distance < MAX_QUEUED_SEGMENTS;
  }

  /**
   * @param {Part} part
   * @param {string} codecs
   */
  async #appendPart(part, codecs) {
    if (this.#buffer?.canAppend(codecs)) {
      try {
        await this.#buffer.append(part, codecs);
        this.#recordAppend(this.#buffer.endTime, part);
        return;
      } catch (error) {
        if (!this.#signal.aborted) {
          console.warn("vokalo: restarting the decoder", error);
        }
        this.#buffer = null;
      }
    }
    // Only a segment's first part has the initialization segment.
    if (part.index === 0 && !this.#signal.aborted) {
      clearTimeout(this.#startTimer);
      this.#started = false;
      this.#endTime = 0;
      this.#pacer.restartTimeline();
      this.#cues.restartTimeline();
      this.#buffer = new SegmentBuffer(this.#video, codecs, this.#cues);
      await this.#buffer.append(part, codecs);
      this.#startDeadline = performance.now() + MAX_STILL_MS;
      this.#recordAppend(this.#buffer.endTime, part);
    }
  }

  /**
   * @param {number} endTime of part on the element's timeline
   * @param {Part} part
   */
  #recordAppend(endTime, part) {
    const startTime = endTime - part.duration;
    if (startTime < this.#endTime - part.duration / 2) {
      this.#overlapTime = Math.min(this.#overlapTime, startTime);
    } else {
      this.#pacer.recordArrival(startTime, part);
    }
    this.#endTime = Math.max(this.#endTime, endTime);
  }

  #adjustPosition() {
    const video = this.#video;
    if (video.buffered.length === 0 || this.#signal.aborted) {
      return;
    }
    this.#pacer.handleOverlap(this.#overlapTime);
    this.#overlapTime = Infinity;
    if (!this.#started || video.readyState < HTMLMediaElement.HAVE_FUTURE_DATA) {
      skipHole(video);
    }
    if (this.#started) {
      this.#pacer.adjustPosition(this.#getSettings());
      return;
    }
    // The first picture shows at once, and motion starts when the goal reaches it.
    const settings = this.#getSettings();
    const goalDelayMs = this.#getDelayMs(settings);
    const stillMs = settings.bufferSeconds === undefined ? this.#startDeadline - performance.now() : Infinity;
    const delayMs = Math.max(Math.min(goalDelayMs, stillMs), this.#getDelayMs({ mode: "realtime" }));
    clearTimeout(this.#startTimer);
    this.#startTimer = setTimeout(() => this.#start(), Math.max(delayMs, MIN_START_DELAY_MS));
  }

  /**
   * Returns the time until the goal of settings reaches the current position.
   * @param {DelaySettings} settings
   */
  #getDelayMs(settings) {
    return 1000 * (this.#video.currentTime - this.#pacer.getGoal(settings).position);
  }

  #start() {
    const { position } = this.#pacer.getGoal(this.#getSettings());
    if (position - this.#video.currentTime > START_TOLERANCE_SECONDS) {
      this.#pacer.seek(position);
    }
    this.#started = true;
    startPlaying(this.#video);
  }
}
