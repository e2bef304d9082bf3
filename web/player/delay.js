// Decides how far behind the arriving media to play. It uses arrival times on the monotonic clock, and never
// capture times, since a viewer's clock may be wrong by more than the whole delay. Times are in seconds.

/**
 * @typedef {"smooth" | "realtime"} Mode
 * @typedef {object} DelaySettings
 * @property {Mode} mode
 * @property {number} [bufferSeconds] replaces the mode's margin
 * @property {number} [transportMargin] that the transport needs beyond realtime's margin
 */

/**
 * margin is the media that is still buffered when a late part arrives, and segmentMargin the same for whole segments.
 * Smooth: the 0.8 s silence timeout less one part, 0.3 s for a resume, and what realtime has. Another 0.05 s covers the
 * second for which the packager waits when video stops.
 * Realtime: what the browser's decoders and audio output read ahead. See journal/browser-delay.md.
 */
export const MODES = {
  smooth: { margin: 1.1, segmentMargin: 1.6, seekTolerance: 0.9 },
  realtime: { margin: 0.15, segmentMargin: 0.4, seekTolerance: 0.5 },
};

const WINDOW_SECONDS = 10;
/** An arrival this much later than the recent ones may start a new timeline, after a gap or a broadcaster's pause. */
const SHIFT_SECONDS = 0.3;
const PART_RATE_TOLERANCE = 0.03;
const SEGMENT_RATE_TOLERANCE = 0.25;
const MIN_SEGMENT_DURATION = 0.3;
/** Each stall adds STALL_MARGIN to realtime's margin, since devices differ. It decays by STALL_DECAY per second. */
const STALL_MARGIN = 0.05;
const MAX_STALL_MARGIN = 0.5;
const STALL_DECAY = 0.0002;
const FAST_RATE = 1.08;
const SLOW_RATE = 0.94;
/** A change of rate that loses this much playing time has paused the picture. */
const MIN_RATE_PAUSE = 0.08;
const MAX_RATE_PAUSE_COUNT = 2;
/** Where a change of rate pauses, slowing starts this far ahead of the goal and ends at the second value. */
const COSTLY_SLOWING_START = 0.6;
const COSTLY_SLOWING_END = 0.2;

export class DelayTarget {
  /** @type {{second: number, offset: number}[]} each recent second's highest offset: arrival time less media time */
  #peaks = [];
  #latestOffset = Infinity;
  /** The media so far has arrived faster than it plays, so it was cached and says nothing about the path. */
  #isJoining = true;
  #maxDuration = 0;
  #isWholeSegment = false;
  #stallMargin = 0;

  /**
   * @param {number} now
   * @param {number} startTime of part on the element's timeline
   * @param {{index: number, last: boolean, duration: number}} part
   */
  recordArrival(now, startTime, { index, last, duration }) {
    const second = Math.floor(now);
    this.#isJoining &&= now - startTime < this.#latestOffset - duration / 4;
    this.#latestOffset = now - startTime;
    this.#peaks = this.#isJoining ? [] : this.#peaks.filter((peak) => peak.second > second - WINDOW_SECONDS);
    const current = this.#peaks.at(-1);
    if (current?.second === second) {
      current.offset = Math.max(current.offset, this.#latestOffset);
    } else {
      this.#peaks.push({ second, offset: this.#latestOffset });
    }
    this.#maxDuration = index === 0 ? duration : Math.max(this.#maxDuration, duration);
    this.#isWholeSegment = index === 0 && last && duration >= MIN_SEGMENT_DURATION;
    this.#stallMargin = Math.max(this.#stallMargin - STALL_DECAY * duration, 0);
  }

  recordStall() {
    this.#stallMargin = Math.min(this.#stallMargin + STALL_MARGIN, MAX_STALL_MARGIN);
  }

  /**
   * Returns the position that should be playing now, and the errors above which to change the rate or to seek.
   * @param {number} now
   * @param {DelaySettings} settings
   */
  getGoal(now, { mode, bufferSeconds, transportMargin = 0 }) {
    // The worst second is ignored: it may be a failover, for which smooth has its margin.
    const [, usualOffset = -Infinity] = this.#peaks.map((peak) => peak.offset).sort((a, b) => b - a);
    const offset = this.#latestOffset > usualOffset + SHIFT_SECONDS ? this.#latestOffset : usualOffset;
    const { margin, segmentMargin, seekTolerance } = MODES[mode];
    const minMargin = MODES.realtime.margin + transportMargin + this.#stallMargin;
    const modeMargin = this.#isWholeSegment ? segmentMargin : margin;
    const chosenMargin = bufferSeconds === undefined ? modeMargin : bufferSeconds - this.#maxDuration;
    return {
      position: now - offset - Math.max(chosenMargin, minMargin),
      rateTolerance: this.#isWholeSegment ? SEGMENT_RATE_TOLERANCE : PART_RATE_TOLERANCE,
      seekTolerance,
    };
  }
}

/** Chooses the playback rate. Where a change of rate pauses the picture, catching up is left to seeks. */
export class RateControl {
  /** Consecutive changes that paused the picture. */
  #pauseCount;

  /** @param {boolean} isKnownToPause */
  constructor(isKnownToPause) {
    this.#pauseCount = isKnownToPause ? MAX_RATE_PAUSE_COUNT : 0;
  }

  /** @param {number} lostTime by which the position fell short just after a change of rate */
  recordChange(lostTime) {
    if (this.#pauseCount < MAX_RATE_PAUSE_COUNT) {
      this.#pauseCount = lostTime > MIN_RATE_PAUSE ? this.#pauseCount + 1 : 0;
    }
  }

  /**
   * Returns the next rate. A correction starts beyond tolerance, and ends when the goal is reached.
   * @param {number} rate
   * @param {number} excess by which playback is behind its goal
   * @param {number} tolerance
   */
  chooseRate(rate, excess, tolerance) {
    if (this.#pauseCount >= MAX_RATE_PAUSE_COUNT) {
      return -excess > (rate < 1 ? COSTLY_SLOWING_END : COSTLY_SLOWING_START) ? SLOW_RATE : 1;
    }
    if (Math.abs(excess) > tolerance) {
      return excess > 0 ? FAST_RATE : SLOW_RATE;
    }
    return Math.sign(rate - 1) * excess > tolerance / 3 ? rate : 1;
  }
}
