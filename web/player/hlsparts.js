// Decides whether a path suits Low-Latency HLS. hls.js requests parts one after another, so each costs a round trip.
// Times are in seconds.

/** A part's request should leave a quarter of its duration for the append. */
const USABLE_SHARE = 0.75;
/** Parts are given up once their requests have taken this much longer. */
const MAX_DEFICIT = 0.4;
/** They are taken up again after this many segments in a row whose requests would have suited parts. */
const MIN_FAST_SEGMENT_COUNT = 30;
const MAX_FAST_SEGMENT_TIME = 0.3;
const MAX_FAST_ROUND_TRIP = 0.08;

export class PartPolicy {
  isSuitable = true;
  #deficit = 0;
  #fastSegmentCount = 0;

  giveUp() {
    this.isSuitable = false;
    this.#deficit = this.#fastSegmentCount = 0;
  }

  /**
   * @param {boolean} isPart or else a whole segment
   * @param {number} duration of its media
   * @param {number} loadTime
   * @param {number} roundTrip
   */
  recordLoad(isPart, duration, loadTime, roundTrip) {
    if (!isPart) {
      const isFast = loadTime < MAX_FAST_SEGMENT_TIME && roundTrip < MAX_FAST_ROUND_TRIP;
      this.#fastSegmentCount = isFast ? this.#fastSegmentCount + 1 : 0;
      this.isSuitable ||= this.#fastSegmentCount >= MIN_FAST_SEGMENT_COUNT;
      return;
    }
    // A part that was delayed by a failover counts like one that is merely slow.
    this.#deficit = Math.max(this.#deficit + Math.min(loadTime, 2 * duration) - USABLE_SHARE * duration, 0);
    if (this.#deficit > MAX_DEFICIT) {
      this.giveUp();
    }
  }
}
