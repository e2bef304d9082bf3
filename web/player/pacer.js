// Holds a video element's position where delay.js says, by its rate or by a seek.

import { CaptureClock } from "./clock.js";
import { DelayTarget, MODES, RateControl } from "./delay.js";

/** @import {CueSchedule} from "./cues.js" */
/** @import {DelaySettings} from "./delay.js" */

const MAX_PAUSED_BUFFER_SECONDS = 30;
/** A seek decodes from the previous keyframe, which on a slow device may take longer than the seek gains. */
const MIN_SEEK_INTERVAL_SECONDS = 3;
/** The time after a change of rate over which its cost is measured. */
const RATE_PROBE_MS = 400;
const MAX_CUE_DETOUR_SECONDS = 3;
/** Decoders read this far ahead of the position. */
const READ_AHEAD_SECONDS = 0.3;

const getSeconds = () => performance.now() / 1000;

export class Pacer {
  #video;
  #cues;
  #target = new DelayTarget();
  #clock = new CaptureClock();
  // WebKit is known to pause at a change of rate. Any other browser is measured.
  #rates = new RateControl(navigator.vendor === "Apple Computer, Inc.");
  #nextSeekAt = 0;
  #interruptedAt = 0;
  #isProbing = false;

  /**
   * @param {HTMLVideoElement} video
   * @param {CueSchedule} cues whose frames a seek must not skip
   * @param {AbortSignal} signal
   */
  constructor(video, cues, signal) {
    this.#video = video;
    this.#cues = cues;
    const handleWaiting = () => {
      this.#interruptedAt = getSeconds();
      if (!video.seeking && video.played.length > 0) {
        this.#target.recordStall();
      }
    };
    video.addEventListener("waiting", handleWaiting, { signal });
    video.addEventListener("seeking", () => (this.#interruptedAt = getSeconds()), { signal });
  }

  /** Forgets the arrivals, since the element has a new source. */
  restartTimeline() {
    this.#target = new DelayTarget();
    this.#clock = new CaptureClock();
  }

  /**
   * @param {number} startTime of part on the element's timeline
   * @param {{index: number, last: boolean, duration: number, captureTime: number}} part
   */
  recordArrival(startTime, part) {
    this.#target.recordArrival(getSeconds(), startTime, part);
    this.#clock.recordArrival(getSeconds(), part.captureTime + part.duration);
  }

  /** @param {number} captureTime of the current frame, as a Unix time in seconds */
  getLatency(captureTime) {
    return this.#clock.getAge(getSeconds(), Date.now() / 1000, captureTime);
  }

  /** @param {DelaySettings} settings */
  getGoal(settings) {
    return this.#target.getGoal(getSeconds(), settings);
  }

  /** @param {DelaySettings} settings */
  adjustPosition(settings) {
    const video = this.#video;
    const { position, rateTolerance, seekTolerance } = this.getGoal(settings);
    const excess = position - video.currentTime;
    // A viewer that has been away for long gets the cues that it missed at once.
    const cueTime = excess < MAX_CUE_DETOUR_SECONDS ? this.#cues.getNextTime() : Infinity;
    const target = this.#limitPosition(Math.min(position, cueTime));
    const gain = target - video.currentTime;
    if (gain > (video.paused ? MAX_PAUSED_BUFFER_SECONDS : seekTolerance) && getSeconds() >= this.#nextSeekAt) {
      this.#nextSeekAt = getSeconds() + MIN_SEEK_INTERVAL_SECONDS;
      video.currentTime = target;
    } else if (!video.paused && !this.#isProbing) {
      this.#setRate(this.#rates.chooseRate(video.playbackRate, excess, rateTolerance));
    }
  }

  /** @param {number} position on the element's timeline; it is kept within the last buffered range */
  seek(position) {
    this.#video.currentTime = this.#limitPosition(position);
  }

  /**
   * Returns the nearest position from which playback could start at once.
   * @param {number} position
   */
  #limitPosition(position) {
    const { buffered, currentTime } = this.#video;
    const last = buffered.length - 1;
    if (last < 0) {
      return currentTime;
    }
    return Math.max(Math.min(position, buffered.end(last) - MODES.realtime.margin), buffered.start(last));
  }

  /**
   * A browser that is decoding frames which were replaced shows nothing new until the next keyframe, unless it seeks.
   * @param {number} startTime of the replacement on the element's timeline
   */
  handleOverlap(startTime) {
    const { currentTime } = this.#video;
    if (startTime < currentTime + READ_AHEAD_SECONDS) {
      this.#video.currentTime = currentTime;
    }
  }

  /** @param {number} rate */
  #setRate(rate) {
    const video = this.#video;
    if (rate === video.playbackRate) {
      return;
    }
    const changedAt = getSeconds();
    const position = video.currentTime;
    const isPlaying = video.readyState >= HTMLMediaElement.HAVE_FUTURE_DATA && !video.seeking;
    video.playbackRate = rate;
    this.#isProbing = true;
    setTimeout(() => {
      this.#isProbing = false;
      if (isPlaying && this.#interruptedAt < changedAt) {
        this.#rates.recordChange(rate * (getSeconds() - changedAt) - (video.currentTime - position));
      }
    }, RATE_PROBE_MS);
  }
}
