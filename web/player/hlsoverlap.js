// hls.js loads a whole segment after some or all of its parts when it stops loading parts. A browser takes the repeated
// frames for a discontinuity, and drops video until the next keyframe.

import { findLastTimes, findTimescales, removeFrames } from "./boxes.js";

export class OverlapFilter {
  /** The next fragments continue those that were appended, and may repeat their frames. */
  #mayOverlap = false;
  /**
   * The latest segments of which a part was loaded. hls.js discards a part that arrives after the playlist has stopped
   * listing parts, and may then load the segment before it.
   * @type {number[]}
   */
  #partedNumbers = [];
  /** @type {Map<number, bigint>} the decode time of the last appended frame, by track ID */
  #lastTimes = new Map();

  /** @param {SourceBuffer} buffer whose appends are filtered from now on */
  attachBuffer(buffer) {
    const append = buffer.appendBuffer.bind(buffer);
    buffer.appendBuffer = (data) => {
      const bytes = /** @type {Uint8Array} */ (data);
      if (findTimescales(bytes).length > 0) {
        this.forgetFrames(); // an initialization segment starts another rendition or timeline
      }
      if (this.#mayOverlap) {
        removeFrames(bytes, this.#lastTimes);
      }
      append(data);
      findLastTimes(bytes).forEach((time, trackId) => this.#lastTimes.set(trackId, time));
    };
  }

  /**
   * @param {number} number of the segment that is appended next
   * @param {boolean} isPart or else all of it
   */
  recordLoad(number, isPart) {
    this.#mayOverlap = !isPart && this.#partedNumbers.includes(number);
    if (isPart) {
      this.#partedNumbers = [...this.#partedNumbers.filter((other) => other === number - 1), number];
    } else if (!this.#mayOverlap) {
      this.#partedNumbers = [];
    }
  }

  forgetFrames() {
    this.#lastTimes.clear();
  }
}
