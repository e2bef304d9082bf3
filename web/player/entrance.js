// What a viewer needs until it is admitted, over any transport: a token, entry relays, a ticket, and a reaction to each refusal.

import { drawBackoff, sleep } from "./damping.js";

/** @import {Refusal} from "./race.js" */

/**
 * @typedef {object} JoinOptions
 * @property {string[]} relays base URLs of entry relays
 * @property {string} stream
 * @property {string | (() => Promise<string>)} [token] playback token, or a function that fetches a fresh one
 * @property {string} [rendition] name of the preferred rendition; default: the highest
 * @property {boolean} [acceptLower] start at a lower rendition instead of queueing; default: true
 *
 * @typedef {object} Status
 * @property {"connecting" | "queued" | "live" | "host_reconnecting" | "offline" | "ended" | "error"} state
 * @property {number} [estimatedWaitMs] while queued, if the relay has an estimate
 * @property {string} [message] for an error: a sentence for the viewer
 * @property {string} [detail] for an error: the relay's own message, for the developer
 */

const MIN_BACKOFF_MS = 2000;
const MAX_BACKOFF_MS = 4000;
const MIN_TOKEN_BACKOFF_MS = 500;
const MAX_TOKEN_BACKOFF_MS = 30_000;
const TOKEN_TIMEOUT_MS = 10_000;
/** With this many configured relays, discovery is not used. The values are those of docs/discovery.md. */
const SUFFICIENT_RELAY_COUNT = 3;
const MAX_DISCOVERED_COUNT = 8;
const DISCOVERY_INTERVAL_MS = 60_000;
const DISCOVERY_RETRY_MS = 5000;
const DISCOVERY_TIMEOUT_MS = 3000;

/** @param {string[]} values */
function shuffleCopy(values) {
  const remaining = [...values];
  return values.map(() => remaining.splice(Math.floor(Math.random() * remaining.length), 1)[0]);
}

/**
 * @param {string} token
 * @param {string} detail the relay's message
 */
function describeTokenError(token, detail) {
  if (token === "") {
    return "This show is private. Open it with the link that you were given.";
  }
  return /expired/.test(detail) ? "Your link to this show has expired. Ask for a new one." : "Your link is not valid for this show. Ask for a new one.";
}

export class Entrance {
  /** The latest queue or resume ticket, or "". */
  ticket = "";
  #options;
  #reportStatus;
  #signal;
  #token = "";
  /** Consecutive tokens of the token function that were refused, or that it failed to return. */
  #tokenFailureCount = 0;
  /** Consecutive refusals without a hint. */
  #failureCount = 0;
  #hasPlayed = false;
  /** @type {string[]} */
  #discovered = [];
  #nextDiscoveryAt = 0;

  /**
   * @param {JoinOptions} options
   * @param {(status: Status) => void} reportStatus
   * @param {AbortSignal} signal
   */
  constructor(options, reportStatus, signal) {
    this.#options = options;
    this.#reportStatus = reportStatus;
    this.#signal = signal;
  }

  /** Returns the configured relays in random order, and then the discovered ones. */
  listRelays() {
    return [...new Set([...shuffleCopy(this.#options.relays), ...this.#discovered])];
  }

  /**
   * Returns the path and query of a request, with the token and without empty parameters.
   * @param {string} resource of the stream
   * @param {Record<string, string>} parameters
   */
  formatTarget(resource, parameters) {
    const query = new URLSearchParams(Object.entries({ token: this.#token, ...parameters }).filter(([, value]) => value !== ""));
    return `/v1/streams/${encodeURIComponent(this.#options.stream)}/${resource}?${query}`;
  }

  /** Resolves when there is a token, or the signal has aborted. It retries a token function that fails. */
  async refreshToken() {
    const { token = "" } = this.#options;
    while (!this.#signal.aborted) {
      let timer = 0;
      const timeout = new Promise((_, reject) => (timer = setTimeout(reject, TOKEN_TIMEOUT_MS, new Error(`no result after ${TOKEN_TIMEOUT_MS} ms`))));
      try {
        this.#token = typeof token === "string" ? token : await Promise.race([token(), timeout]);
        return;
      } catch (error) {
        console.warn("vokalo: retrying options.token", error);
      } finally {
        clearTimeout(timer);
      }
      await sleep(this.#drawTokenBackoff());
    }
  }

  #drawTokenBackoff() {
    return drawBackoff(MIN_TOKEN_BACKOFF_MS, MAX_TOKEN_BACKOFF_MS, this.#tokenFailureCount++);
  }

  recordPlayback() {
    this.#hasPlayed = true;
    this.#failureCount = this.#tokenFailureCount = 0;
    this.#reportStatus({ state: "live" });
  }

  /**
   * Reports the status that refusal implies, and resolves when the next request is due. Rejects if no retry can succeed.
   * @param {Refusal} refusal from a relay, or with code "unsupported" for a broadcast that cannot be played
   * @param {number} [backoffMs] replaces a newcomer's backoff
   */
  async handleRefusal(refusal, backoffMs) {
    const { code, message = code, retry_after_ms: hintMs } = refusal;
    if (code === "unauthorized") {
      return this.#handleUnauthorized(message);
    }
    if (code === "bad_request") {
      throw new Error("The address of this show is not valid.", { cause: message });
    }
    if (code === "ended" || code === "unknown_stream") {
      this.ticket = "";
      this.#reportStatus({ state: code === "ended" || this.#hasPlayed ? "ended" : "offline" });
    } else if (code === "queued") {
      this.ticket = refusal.ticket ?? this.ticket;
      this.#reportStatus({ state: "queued", estimatedWaitMs: refusal.estimated_wait_ms });
    } else {
      this.#reportStatus(code === "unsupported" ? { state: "error", message } : { state: "connecting" });
    }
    void this.#discoverRelays(refusal.relay ?? this.listRelays()[0]);
    const delayMs = hintMs ?? backoffMs ?? drawBackoff(MIN_BACKOFF_MS, MAX_BACKOFF_MS, this.#failureCount);
    this.#failureCount = hintMs === undefined ? this.#failureCount + 1 : 0;
    await sleep(delayMs);
  }

  /** @param {string} detail */
  async #handleUnauthorized(detail) {
    const message = describeTokenError(this.#token, detail);
    if (this.ticket === "" && typeof this.#options.token !== "function") {
      throw new Error(message, { cause: detail });
    }
    // One refusal is normal for a token that has expired. After that the function's fresh tokens are wrong.
    if (this.ticket === "" && this.#tokenFailureCount > 0) {
      this.#reportStatus({ state: "error", message, detail });
    }
    this.ticket = "";
    await sleep(this.#drawTokenBackoff());
    await this.refreshToken();
  }

  /**
   * Learns other relays while the viewer waits, so that it does not depend on the configured ones.
   * @param {string} relay has just answered, so the browser may still have a connection to it
   */
  async #discoverRelays(relay) {
    const { relays } = this.#options;
    if (relays.length >= SUFFICIENT_RELAY_COUNT || performance.now() < this.#nextDiscoveryAt) {
      return;
    }
    this.#nextDiscoveryAt = performance.now() + DISCOVERY_RETRY_MS;
    try {
      const response = await fetch(`${relay}/v1/entries`, { credentials: "omit", signal: AbortSignal.timeout(DISCOVERY_TIMEOUT_MS) });
      const { region, regions } = /** @type {{region?: string, regions: Record<string, string[]>}} */ (await response.json());
      const allowed = relays[0].startsWith("https:") ? /^https:\/\// : /^https?:\/\//;
      const urls = new Set([...shuffleCopy(regions[region ?? ""] ?? []), ...shuffleCopy(Object.values(regions).flat())]);
      this.#discovered = [...urls].filter((url) => allowed.test(url)).slice(0, MAX_DISCOVERED_COUNT);
      this.#nextDiscoveryAt = performance.now() + DISCOVERY_INTERVAL_MS;
    } catch {
      // The previous list stays, and a later refusal retries.
    }
  }
}
