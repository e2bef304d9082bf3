// Measures the delay behind capture without trusting the device's clock. Times are in seconds.

/** A transit time up to this, by the device's clock, shows that the clock is right. */
const MAX_PLAUSIBLE_TRANSIT = 0.5;
/** The fastest transit that is assumed on any other device. */
const ASSUMED_TRANSIT = 0.05;
/** The largest rate at which two clocks are taken to drift apart. */
const MAX_DRIFT = 0.0002;

export class CaptureClock {
  /** The lowest recent value of arrival time, on the monotonic clock, less capture time. */
  #offset = Infinity;
  #updatedAt = 0;

  /**
   * @param {number} now on the monotonic clock
   * @param {number} captureTime Unix time of the end of the media that has arrived
   */
  recordArrival(now, captureTime) {
    if (Number.isFinite(captureTime)) {
      this.#offset = Math.min(this.#offset + MAX_DRIFT * (now - this.#updatedAt), now - captureTime);
      this.#updatedAt = now;
    }
  }

  /**
   * Returns the time since captureTime. Before any arrival it has only the device's clock.
   * @param {number} now on the monotonic clock
   * @param {number} deviceTime the same instant as a Unix time, by the device's clock
   * @param {number} captureTime
   */
  getAge(now, deviceTime, captureTime) {
    const fastestTransit = this.#offset + deviceTime - now;
    const isPlausible = fastestTransit >= 0 && fastestTransit <= MAX_PLAUSIBLE_TRANSIT;
    if (isPlausible || this.#offset === Infinity) {
      return deviceTime - captureTime;
    }
    return now - captureTime - this.#offset + ASSUMED_TRANSIT;
  }
}
