// The position in a stream from which a viewer continues on another connection.

/** @import {Part} from "./records.js" */

/** Relays and the CDN keep at least this many segments before the newest, and refetching more would take too long. */
const MAX_REWIND_COUNT = 3n;

export class Cursor {
  /** The last complete sequence, or 0. */
  after = 0n;
  /** The count of the parts after it, and the checksum of the last of them. */
  partCount = 0;
  checksum = 0;
  #keyframeSequence = 0n;

  /** @param {bigint} after */
  moveAfter(after) {
    this.after = after;
    this.partCount = 0;
    this.checksum = 0;
  }

  /** @param {Part} part */
  recordPart(part) {
    if (part.index === 0 && part.independent) {
      this.#keyframeSequence = part.sequence;
    }
    this.moveAfter(part.last ? part.sequence : part.sequence - 1n);
    if (!part.last) {
      this.partCount = part.index + 1;
      this.checksum = part.checksum;
    }
  }

  /** Returns to the latest keyframe if that is recent, or else to the start of the current segment. */
  rewindToKeyframe() {
    const distance = this.after + 1n - this.#keyframeSequence;
    const isRecent = this.#keyframeSequence > 0n && distance >= 0n && distance <= MAX_REWIND_COUNT;
    this.moveAfter(isRecent ? this.#keyframeSequence - 1n : this.after);
  }
}
