// Decides when the viewer's own link needs a lower rendition. Relays never lower one.

/** @import {Part, Rendition} from "./records.js" */

const FIRST_HOLD_SECONDS = 30;
const MAX_HOLD_SECONDS = 480;
/** Transfer time beyond the media's duration, summed over consecutive segments, that shows a slow link. */
const MAX_DEFICIT_SECONDS = 0.5;
const USABLE_SHARE = 0.8;

export class StepDownPolicy {
  /**
   * Name of the rendition to request in place of the viewer's preference, or "".
   * @type {string}
   */
  ceiling = "";
  #deficit = 0;
  #slowCount = 0;
  #holdSeconds = FIRST_HOLD_SECONDS / 2;
  #remainingHold = 0;
  /** Sums over the parts of the current segment. */
  #segment = { duration: 0, transferTime: 0, size: 0 };

  /**
   * @param {Part} part
   * @param {Rendition[]} renditions
   * @param {boolean} skipped the relay skipped the segments before this one because the viewer read too slowly
   * @returns {boolean} whether ceiling has changed, which happens only after the last part of a segment
   */
  addPart(part, renditions, skipped) {
    if (part.index === 0) {
      this.#segment = { duration: 0, transferTime: 0, size: 0 };
    }
    const segment = this.#segment;
    segment.duration += part.duration;
    segment.transferTime += part.transferTime;
    segment.size += part.payload.length;
    if (!part.last) {
      return false;
    }
    const excess = segment.transferTime - segment.duration;
    this.#deficit = Math.max(0, this.#deficit + excess);
    this.#slowCount = excess > 0 ? this.#slowCount + 1 : 0;
    // One slow segment may be a large keyframe or a brief loss of signal.
    const slow = skipped || (this.#deficit > MAX_DEFICIT_SECONDS && this.#slowCount >= 2);
    if (slow && part.rendition > 0) {
      const linkBitrate = (8 * segment.size) / Math.max(segment.transferTime, 1e-3);
      const lower = renditions.slice(0, part.rendition);
      this.ceiling = (lower.findLast((rendition) => rendition.bitrate <= USABLE_SHARE * linkBitrate) ?? lower[0]).name;
      this.#remainingHold = this.#holdSeconds = Math.min(2 * this.#holdSeconds, MAX_HOLD_SECONDS);
      this.#deficit = this.#slowCount = 0;
      return true;
    }
    // Only time on a mostly idle link counts towards trying the preferred rendition again.
    if (this.ceiling !== "" && segment.transferTime < segment.duration / 2) {
      this.#remainingHold -= segment.duration;
      if (this.#remainingHold <= 0) {
        this.ceiling = "";
        return true;
      }
    }
    return false;
  }
}
