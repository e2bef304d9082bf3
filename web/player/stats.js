// Measures what a viewer experiences, and reports it to its relay. See docs/guides/experience.md.

const POLL_MS = 100;
/** A shorter standstill is not noticed, or is a seek. */
const MIN_STALL_MS = 250;
/** A longer time between two polls means that the page was suspended. */
const MAX_POLL_GAP_MS = 1500;
/** The first report is spread over this range after the first frame, so that a crowd's do not follow its joins. */
const MIN_FIRST_REPORT_MS = 2500;
const MAX_FIRST_REPORT_MS = 10_000;
const REPORT_INTERVAL_MS = 20_000;
const REPORT_TIMEOUT_MS = 10_000;
/** What no relay has taken within this time is dropped. */
const MAX_UNREPORTED_MS = 240_000;
/** In these states nobody expects a picture. */
const IDLE_STATES = ["offline", "ended", "error"];

/**
 * @typedef {{watchedMs: number, stalledMs: number, stallCount: number}} Totals
 * @typedef {Totals & {sessionId: string, firstFrameMs: number, rendition: string, bitrate: number,
 *   delayMs: number}} Stats
 * @typedef {{state: string, isFrozen: boolean, rendition: string, bitrate: number, delayMs: number}} PlayerState
 */

/** Returns 128 random bits in hexadecimal. crypto.randomUUID would need a secure context. */
function createSessionId() {
  const bytes = crypto.getRandomValues(new Uint8Array(16));
  return Array.from(bytes, (byte) => byte.toString(16).padStart(2, "0")).join("");
}

/** Counts the watched and the stalled time. It reads no clock. */
export class StallMeter {
  /** @type {Totals} */
  totals = { watchedMs: 0, stalledMs: 0, stallCount: 0 };
  #position = NaN;
  #stillMs = 0;

  /**
   * @param {number} elapsedMs since the previous call
   * @param {number} position of the playback, which does not change in a stall
   * @param {boolean} isWatched false while the viewer has paused, the page is hidden or the show is over
   */
  recordPosition(elapsedMs, position, isWatched) {
    const previousMs = this.#stillMs;
    const isCounted = isWatched && elapsedMs <= MAX_POLL_GAP_MS;
    this.#stillMs = isCounted && position === this.#position ? previousMs + elapsedMs : 0;
    this.#position = position;
    this.totals.watchedMs += isCounted ? elapsedMs : 0;
    if (this.#stillMs >= MIN_STALL_MS) {
      const isNew = previousMs < MIN_STALL_MS;
      this.totals.stallCount += isNew ? 1 : 0;
      this.totals.stalledMs += isNew ? this.#stillMs : elapsedMs;
    }
  }
}

/**
 * Returns the query of a report of what stats adds to reported.
 * @param {Stats} stats
 * @param {Totals | null} reported null before the first report
 */
export function formatReport(stats, reported) {
  const watchedMs = stats.watchedMs - (reported?.watchedMs ?? 0);
  const values = {
    first_frame_ms: reported ? NaN : stats.firstFrameMs,
    watched_ms: watchedMs,
    stalled_ms: Math.min(stats.stalledMs - (reported?.stalledMs ?? 0), watchedMs),
    stall_count: stats.stallCount - (reported?.stallCount ?? 0),
    bitrate: stats.bitrate,
    delay_ms: stats.delayMs,
  };
  const known = Object.entries(values).filter(([, value]) => value >= 0);
  return [`session=${stats.sessionId}`, ...known.map(([name, value]) => `${name}=${Math.round(value)}`)].join("&");
}

/** The statistics of one stream in one player. */
export class SessionStats {
  sessionId = createSessionId();
  /** Where reports go, or "" for nowhere. */
  reportUrl = "";
  #video;
  #getState;
  #meter = new StallMeter();
  #startedAt = performance.now();
  #polledAt = this.#startedAt;
  #firstFrameMs = NaN;
  #position = 0;
  /** @type {Totals | null} */
  #reported = null;
  #reportAt = Infinity;

  /**
   * @param {HTMLVideoElement} video has no source yet
   * @param {() => PlayerState} getState
   * @param {AbortSignal} signal ends the session, with a last report
   */
  constructor(video, getState, signal) {
    this.#video = video;
    this.#getState = getState;
    const timer = setInterval(() => this.#poll(), POLL_MS);
    video.addEventListener("loadeddata", () => this.#recordFirstFrame(), { signal, once: true });
    addEventListener("pagehide", () => this.#sendReport(), { signal });
    signal.addEventListener("abort", () => {
      clearInterval(timer);
      this.#sendReport();
    });
  }

  /** @returns {Stats} */
  getStats() {
    const { rendition, bitrate, delayMs } = this.#getState();
    const { sessionId } = this;
    return { sessionId, firstFrameMs: this.#firstFrameMs, ...this.#meter.totals, rendition, bitrate, delayMs };
  }

  #recordFirstFrame() {
    const now = performance.now();
    this.#firstFrameMs = now - this.#startedAt;
    this.#reportAt = now + MIN_FIRST_REPORT_MS + Math.random() * (MAX_FIRST_REPORT_MS - MIN_FIRST_REPORT_MS);
  }

  #poll() {
    const now = performance.now();
    const elapsedMs = now - this.#polledAt;
    this.#polledAt = now;
    const { state, isFrozen } = this.#getState();
    const expectsPicture = !document.hidden && !IDLE_STATES.includes(state);
    if (Number.isNaN(this.#firstFrameMs)) {
      this.#startedAt = expectsPicture ? this.#startedAt : now;
      return;
    }
    const video = this.#video;
    // An element that has lost its source is paused too.
    const isPausedByViewer = video.paused && video.readyState >= HTMLMediaElement.HAVE_METADATA;
    this.#position = isFrozen ? this.#position : video.currentTime;
    this.#meter.recordPosition(elapsedMs, this.#position, expectsPicture && !isPausedByViewer);
    if (now >= this.#reportAt) {
      this.#reportAt = now + REPORT_INTERVAL_MS;
      this.#sendReport();
    }
  }

  /** The next report includes the time of one that has failed, such as the stall at a relay's failure. */
  #sendReport() {
    const stats = this.getStats();
    const previous = this.#reported;
    const unreportedMs = stats.watchedMs - (previous?.watchedMs ?? 0);
    const hasNews = previous ? unreportedMs > 0 : stats.firstFrameMs >= 0;
    if (!hasNews || !this.reportUrl) {
      return;
    }
    this.#reported = stats;
    if (unreportedMs <= MAX_UNREPORTED_MS) {
      const options = { method: "POST", keepalive: true, signal: AbortSignal.timeout(REPORT_TIMEOUT_MS) };
      fetch(`${this.reportUrl}?${formatReport(stats, previous)}`, options).catch(() => {
        this.#reported = this.#reported === stats ? previous : this.#reported;
      });
    }
  }
}
