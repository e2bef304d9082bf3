// Decides when the viewer's own link needs a lower rendition, over any transport. Relays never lower one.

const FIRST_HOLD_SECONDS = 30;
const MAX_HOLD_SECONDS = 480;
/** Media that is measured before a ceiling from limitStart can rise. */
const START_HOLD_SECONDS = 4;
/** Time that reads took beyond the media that they brought. It is well below the buffer of the smooth mode. */
const MAX_DEFICIT_SECONDS = 0.4;
/** One long wait may be a brief loss of signal, so it counts for no more than this. */
const MAX_WAIT_SECONDS = 0.2;
/** One long load may be a failover, so it counts for no more than this. */
const MAX_LOAD_EXCESS_SECONDS = 0.3;
/** The deficit that each second of media forgives, since small parts arrive in one read and measure nothing. */
const DEFICIT_DECAY = 0.05;
const USABLE_SHARE = 0.8;
/** The round trips that a requested segment costs, for its playlist and for itself, and their limit in its duration. */
const REQUEST_ROUND_TRIP_COUNT = 2;
const MAX_REQUEST_SHARE = 0.5;
/** The time constant of the measured bitrate, and the weight of the declared one, in seconds of media. */
const BITRATE_WINDOW_SECONDS = 4;
const DECLARED_WEIGHT_SECONDS = 0.5;

export class StepDownPolicy {
  /** The highest declared bitrate to request. */
  #maxBitrate = Infinity;
  #holdSeconds = FIRST_HOLD_SECONDS / 2;
  #remainingHold = 0;
  #declaredBitrate = 0;
  /** The share of the media's duration in which its requests leave the link idle. */
  #requestShare = 0;
  /** Decaying sums over recent media. Their ratio is the real bitrate, which a large keyframe hardly changes. */
  #media = { size: 0, duration: 0 };
  /** Sums over the reads since the deficit was 0. */
  #shortage = { deficit: 0, size: 0, seconds: 0 };
  /** By how much the requests for recent segments have taken longer than those play. */
  #drift = 0;
  /** Sums over the reads since the ceiling last changed or was considered. */
  #reads = { size: 0, seconds: 0 };

  get isLowered() {
    return this.#maxBitrate < Infinity;
  }

  /**
   * Excludes the renditions above maxBitrate until the link has been measured. It has no effect after a read.
   * @param {number} maxBitrate
   */
  limitStart(maxBitrate) {
    if (this.#declaredBitrate === 0) {
      this.#maxBitrate = maxBitrate;
      this.#remainingHold = START_HOLD_SECONDS;
    }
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
    const mediaSeconds = (size * this.#media.duration) / this.#media.size;
    shortage.deficit += Math.min(waitSeconds, MAX_WAIT_SECONDS) - (1 - this.#requestShare) * mediaSeconds;
    shortage.size += size;
    shortage.seconds += waitSeconds;
    const isSlow = shortage.deficit > maxDeficit;
    if (isSlow) {
      this.lowerCeiling(this.#getUsableBitrate(shortage));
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
    this.#drift = 0;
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
      const usableBitrate = this.#getUsableBitrate(this.#reads);
      this.#maxBitrate = Math.max(this.#maxBitrate, Number.isNaN(usableBitrate) ? Infinity : usableBitrate);
      this.#startHold();
    }
  }

  /**
   * Notes a whole segment's request, and returns whether the player is falling behind. Reads alone miss the waits for a
   * first TLS record and for slow start.
   * @param {number} loadSeconds until its last byte
   * @param {number} duration in seconds
   */
  recordLoad(loadSeconds, duration) {
    const playlistSeconds = this.#requestShare / REQUEST_ROUND_TRIP_COUNT;
    const excessSeconds = Math.min(playlistSeconds + loadSeconds - duration, MAX_LOAD_EXCESS_SECONDS);
    this.#drift = Math.max(this.#drift + excessSeconds, 0);
    const isSlow = this.#drift > MAX_DEFICIT_SECONDS && this.#declaredBitrate > 0;
    if (isSlow) {
      this.lowerCeiling(Infinity);
    }
    return isSlow;
  }

  /**
   * For a player that requests each segment, of about a second.
   * @param {number} seconds
   */
  setRoundTrip(seconds) {
    this.#requestShare = Math.min(REQUEST_ROUND_TRIP_COUNT * seconds, MAX_REQUEST_SHARE);
  }

  /** @param {{size: number, seconds: number}} reads */
  #getUsableBitrate({ size, seconds }) {
    return (USABLE_SHARE * (1 - this.#requestShare) * 8 * size) / seconds;
  }

  #clearShortage() {
    this.#shortage = { deficit: 0, size: 0, seconds: 0 };
  }

  #startHold() {
    this.#remainingHold = this.#holdSeconds;
    this.#reads = { size: 0, seconds: 0 };
  }
}
