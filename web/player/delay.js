// Decides how far behind the arriving media to play. It uses arrival times on the monotonic clock, and never
// capture times, since a viewer's clock may be wrong by more than the whole delay. Times are in seconds.

/**
 * @typedef {"smooth" | "realtime"} Mode
 * @typedef {{mode: Mode, bufferSeconds?: number}} DelaySettings
 */

/**
 * margin is the media that is still buffered when a late part arrives, and segmentMargin the same for whole segments.
 * Smooth: the 0.8 s silence timeout less one part, 0.3 s for a resume, and what realtime has.
 * Realtime: what the browser's decoders and audio output read ahead. See journal/browser-delay.md.
 */
export const MODES = {
  smooth: { margin: 1.05, segmentMargin: 1.6, seekTolerance: 0.9 },
  realtime: { margin: 0.15, segmentMargin: 0.4, seekTolerance: 0.5 },
};

const WINDOW_SECONDS = 10;
/** An arrival this much later than the recent ones may start a new timeline, after a gap or a pause of the broadcaster. */
const SHIFT_SECONDS = 0.3;
const PART_RATE_TOLERANCE = 0.03;
const SEGMENT_RATE_TOLERANCE = 0.25;
const MIN_SEGMENT_DURATION = 0.3;
/** Each stall adds STALL_MARGIN to realtime's margin, since devices differ in their read-ahead. It decays by STALL_DECAY per second. */
const STALL_MARGIN = 0.05;
const MAX_STALL_MARGIN = 0.5;
const STALL_DECAY = 0.0002;
const FAST_RATE = 1.08;
const SLOW_RATE = 0.94;

export class DelayTarget {
  /** @type {{second: number, offset: number}[]} for each recent second, the highest offset: arrival time less media time */
  #peaks = [];
  #latestOffset = 0;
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
    this.#latestOffset = now - startTime;
    this.#peaks = this.#peaks.filter((peak) => peak.second > second - WINDOW_SECONDS);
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
  getGoal(now, { mode, bufferSeconds }) {
    // The worst second is ignored: it is the burst of a join, or a failover, for which smooth has its margin.
    const [, usualOffset = -Infinity] = this.#peaks.map((peak) => peak.offset).sort((a, b) => b - a);
    const offset = this.#latestOffset > usualOffset + SHIFT_SECONDS ? this.#latestOffset : usualOffset;
    const { margin, segmentMargin, seekTolerance } = MODES[mode];
    const minMargin = MODES.realtime.margin + this.#stallMargin;
    const chosenMargin = bufferSeconds === undefined ? (this.#isWholeSegment ? segmentMargin : margin) : bufferSeconds - this.#maxDuration;
    return {
      position: now - offset - Math.max(chosenMargin, minMargin),
      rateTolerance: this.#isWholeSegment ? SEGMENT_RATE_TOLERANCE : PART_RATE_TOLERANCE,
      seekTolerance,
    };
  }
}

/**
 * Returns the next playback rate. A correction starts beyond tolerance, and ends when the goal is reached.
 * @param {number} rate
 * @param {number} excess by which playback is behind its goal
 * @param {number} tolerance
 */
export function chooseRate(rate, excess, tolerance) {
  if (Math.abs(excess) > tolerance) {
    return excess > 0 ? FAST_RATE : SLOW_RATE;
  }
  return Math.sign(rate - 1) * excess > tolerance / 3 ? rate : 1;
}
