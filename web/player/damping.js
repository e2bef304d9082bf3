// Keeps a crowd of viewers from multiplying its own requests, and decides when a viewer leaves a slow relay.
// The rules and their values are in docs/reference/viewer-protocol.md. Times are milliseconds of a monotonic clock.

const INITIAL_HEDGE_COUNT = 2;
const MAX_HEDGE_COUNT = 4;
const HEDGE_INTERVAL_MS = 2000;

const MAX_LAG_MS = 1000;
const MIN_TRANSFER_MS = 1000;
const MAX_PROJECTED_LAG_MS = 2000;
const MIN_MOVE_INTERVAL_MS = 4000;
const MAX_MOVE_INTERVAL_MS = 240_000;
const OWN_LINK_INTERVAL_MS = 30_000;
/** On a long path, lag accumulates only once the records have arrived MIN_SURPLUS_MS faster than they play. */
export const LONG_ROUND_TRIP_MS = 45;
const MIN_SURPLUS_MS = 1000;

/**
 * Returns a uniform delay in the upper half of baseMs × 2^failureCount, which is capped at limitMs.
 * @param {number} baseMs
 * @param {number} limitMs
 * @param {number} failureCount
 */
export function drawBackoff(baseMs, limitMs, failureCount) {
  return Math.min(baseMs * 2 ** failureCount, limitMs) * (0.5 + Math.random() / 2);
}

/** @param {number} durationMs */
export function sleep(durationMs) {
  return new Promise((resolve) => setTimeout(resolve, durationMs));
}

/** A token bucket for attempts that start while another is unanswered. */
export class HedgeBudget {
  #count = INITIAL_HEDGE_COUNT;
  #updatedAt = Infinity;

  /**
   * Takes a token and returns 0, or else returns the time until there is one.
   * @param {number} now
   */
  takeToken(now) {
    this.addTokens(Math.max(now - this.#updatedAt, 0) / HEDGE_INTERVAL_MS);
    this.#updatedAt = now;
    if (this.#count < 1) {
      return Math.ceil((1 - this.#count) * HEDGE_INTERVAL_MS);
    }
    this.#count--;
    return 0;
  }

  /** @param {number} count */
  addTokens(count) {
    this.#count = Math.min(this.#count + count, MAX_HEDGE_COUNT);
  }
}

/** Detects a connection that carries media more slowly than it plays. Only time within records counts. */
export class LagMonitor {
  #lagMs = 0;
  #surplusMs = 0;
  #nextMoveAt = 0;
  #moveCount = 0;

  /**
   * Notes a media record, or the start of one, and returns whether the viewer should try another relay now.
   * @param {number} now
   * @param {number} durationMs of the record's media
   * @param {number} transferMs since its first byte
   * @param {number} receivedShare of its bytes; 1 once it is complete
   * @param {number} [roundTripMs]
   */
  recordProgress(now, durationMs, transferMs, receivedShare, roundTripMs = 0) {
    const lagMs = Math.max(this.#lagMs + transferMs / receivedShare - durationMs, 0);
    if (receivedShare < 1) {
      return now >= this.#nextMoveAt && transferMs >= MIN_TRANSFER_MS && lagMs > MAX_PROJECTED_LAG_MS;
    }
    if (this.#surplusMs < MIN_SURPLUS_MS) {
      this.#surplusMs += durationMs - transferMs;
    }
    if (roundTripMs < LONG_ROUND_TRIP_MS || this.#surplusMs >= MIN_SURPLUS_MS) {
      this.#lagMs = lagMs;
    }
    return now >= this.#nextMoveAt && this.#lagMs > MAX_LAG_MS;
  }

  /**
   * Returns the number of recent moves before this one.
   * @param {number} now
   */
  recordMove(now) {
    if (now - this.#nextMoveAt > MAX_MOVE_INTERVAL_MS) {
      this.#moveCount = 0;
    }
    this.#nextMoveAt = now + drawBackoff(MIN_MOVE_INTERVAL_MS, MAX_MOVE_INTERVAL_MS, 2 * this.#moveCount);
    return this.#moveCount++;
  }

  /**
   * Starts the measurement of a new connection. Lag that continues after a move points to the viewer's own link.
   * @param {number} now
   * @param {boolean} isMove
   */
  recordAccept(now, isMove) {
    this.#lagMs = 0;
    if (isMove) {
      this.#nextMoveAt = Math.max(this.#nextMoveAt, now + OWN_LINK_INTERVAL_MS);
    }
  }
}
