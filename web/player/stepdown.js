// Decides when the viewer's own link needs a lower rendition, over any transport. Relays never lower one.

const FIRST_HOLD_SECONDS = 30;
const MAX_HOLD_SECONDS = 480;
/** Time that reads took beyond the media that they brought. It is well below the buffer of the smooth mode. */
const MAX_DEFICIT_SECONDS = 0.4;
/** One long wait may be a brief loss of signal, so it counts for no more than this. */
const MAX_WAIT_SECONDS = 0.2;
/** The deficit that each second of media forgives, since small parts arrive in one read and measure nothing. */
const DEFICIT_DECAY = 0.05;
const USABLE_SHARE = 0.8;
/** The time constant of the measured bitrate, and the weight of the declared one, in seconds of media. */
const BITRATE_WINDOW_SECONDS = 4;
const DECLARED_WEIGHT_SECONDS = 0.5;

export class StepDownPolicy {
  /** The highest declared bitrate to request. */
  #maxBitrate = Infinity;
  #holdSeconds = FIRST_HOLD_SECONDS / 2;
  #remainingHold = 0;
  #declaredBitrate = 0;
  /** Decaying sums over recent media. Their ratio is the real bitrate, which a large keyframe hardly changes. */
  #media = { size: 0, duration: 0 };
  /** Sums over the reads since the deficit was 0. */
  #shortage = { deficit: 0, size: 0, seconds: 0 };
  /** Sums over the reads since the ceiling last changed or was considered. */
  #reads = { size: 0, seconds: 0 };

  get isLowered() {
    return this.#maxBitrate < Infinity;
  }

  /**
   * Returns the index of the highest rendition that the link carries, or 0.
   * @param {{bitrate: number}[]} renditions lowest first
   */
  chooseIndex(renditions) {
    const index = renditions.findLastIndex(({ bitrate }) => !(bitrate > this.#maxBitrate));
    return Math.max(index, 0);
  }

  /**
   * Notes one read of a media body, and returns whether the link is too slow for its rendition.
   * @param {number} size in bytes
   * @param {number} waitSeconds
   * @param {number} declaredBitrate of the rendition
   * @param {number} [maxDeficit] in seconds
   */
  recordRead(size, waitSeconds, declaredBitrate, maxDeficit = MAX_DEFICIT_SECONDS) {
    if (declaredBitrate !== this.#declaredBitrate) {
      this.#declaredBitrate = declaredBitrate;
      this.#media = { size: (declaredBitrate / 8) * DECLARED_WEIGHT_SECONDS, duration: DECLARED_WEIGHT_SECONDS };
      this.#clearShortage();
    }
    this.#reads.size += size;
    this.#reads.seconds += waitSeconds;
    const shortage = this.#shortage;
    shortage.deficit += Math.min(waitSeconds, MAX_WAIT_SECONDS) - (size * this.#media.duration) / this.#media.size;
    shortage.size += size;
    shortage.seconds += waitSeconds;
    const isSlow = shortage.deficit > maxDeficit;
    if (isSlow) {
      this.lowerCeiling((USABLE_SHARE * 8 * shortage.size) / shortage.seconds);
    }
    if (isSlow || shortage.deficit <= 0) {
      this.#clearShortage();
    }
    return isSlow;
  }

  /**
   * Excludes the current rendition, and any above maxBitrate.
   * @param {number} maxBitrate
   */
  lowerCeiling(maxBitrate) {
    if (this.#declaredBitrate <= this.#maxBitrate) {
      this.#holdSeconds = Math.min(2 * this.#holdSeconds, MAX_HOLD_SECONDS);
    }
    this.#maxBitrate = Math.min(maxBitrate, this.#declaredBitrate - 1);
    this.#startHold();
  }

  /**
   * Notes a complete part or segment. After the hold, the ceiling follows the rate at which the link has delivered.
   * @param {number} size in bytes
   * @param {number} duration in seconds
   */
  recordMedia(size, duration) {
    const decay = Math.exp(-duration / BITRATE_WINDOW_SECONDS);
    this.#media = { size: this.#media.size * decay + size, duration: this.#media.duration * decay + duration };
    this.#shortage.deficit -= DEFICIT_DECAY * duration;
    if (this.#shortage.deficit <= 0) {
      this.#clearShortage();
    }
    this.#remainingHold -= duration;
    if (this.isLowered && this.#remainingHold <= 0) {
      const usableBitrate = (USABLE_SHARE * 8 * this.#reads.size) / this.#reads.seconds;
      this.#maxBitrate = Math.max(this.#maxBitrate, Number.isNaN(usableBitrate) ? Infinity : usableBitrate);
      this.#startHold();
    }
  }

  #clearShortage() {
    this.#shortage = { deficit: 0, size: 0, seconds: 0 };
  }

  #startHold() {
    this.#remainingHold = this.#holdSeconds;
    this.#reads = { size: 0, seconds: 0 };
  }
}
