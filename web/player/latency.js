// Extends the timeouts of a viewer's requests on a long path. The rules are in docs/reference/viewer-protocol.md.

/** TCP, TLS 1.3 and the request. TLS 1.2 takes one more. */
export const SETUP_ROUND_TRIP_COUNT = 3;
const RETRANSMISSION_MS = 300;
const MAX_ROUND_TRIP_MS = 1000;
/** The segment that waits during a move of this length is still on time. */
const MAX_MOVE_MS = 2100;

/** A browser does not report when a connection is open, so the round-trip time is derived from whole requests. */
export class LatencyEstimator {
  /** @type {number | undefined} */
  #roundTripMs;
  /** Timeouts since the last response. */
  #timeoutCount = 0;

  /** 0 before the first response. */
  get roundTripMs() {
    return this.#roundTripMs ?? 0;
  }

  /**
   * @param {number} elapsedMs from the request until the response's head
   * @param {number} roundTripCount that the request probably took
   */
  recordResponse(elapsedMs, roundTripCount) {
    // A busy relay inflates a sample, so only one that follows a timeout may raise the estimate.
    const limitMs = this.#timeoutCount > 0 ? MAX_ROUND_TRIP_MS : (this.#roundTripMs ?? MAX_ROUND_TRIP_MS);
    this.#roundTripMs = Math.min(elapsedMs / roundTripCount, limitMs);
    this.#timeoutCount = 0;
  }

  recordTimeout() {
    this.#timeoutCount++;
  }

  /**
   * Returns the timeout of a resume, which covers one redirect.
   * @param {number} baseMs the timeout on a short path
   */
  extendResumeTimeout(baseMs) {
    return Math.max(baseMs, 2 * this.#getSetupMs() + RETRANSMISSION_MS);
  }

  /**
   * Returns the timeout of a request during which the viewer reads no media.
   * @param {number} baseMs the timeout on a short path
   */
  extendMoveTimeout(baseMs) {
    const timeoutMs = Math.max(baseMs, this.#getSetupMs() + RETRANSMISSION_MS) * 2 ** this.#timeoutCount;
    return Math.min(timeoutMs, this.#timeoutCount > 0 ? this.extendResumeTimeout(MAX_MOVE_MS) : MAX_MOVE_MS);
  }

  #getSetupMs() {
    return (SETUP_ROUND_TRIP_COUNT + 1) * this.roundTripMs;
  }
}
