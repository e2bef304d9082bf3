// What a viewer needs until it is admitted, over any transport: a token, entry relays, a ticket, and a reaction to
// each refusal.

import { Answer } from "./body.js";
import { drawBackoff, HedgeBudget, sleep } from "./damping.js";
import { getDiscovery } from "./discovery.js";
import { getRelay, raceCandidates } from "./race.js";

/** @import {Refusal} from "./race.js" */

/**
 * @typedef {object} JoinOptions
 * @property {string[]} relays base URLs of entry relays
 * @property {string[]} [backupRelays] base URLs that outlive the loss of their region
 * @property {string} stream
 * @property {string | null | (() => Promise<string | null>)} [token] playback token, or a function for a fresh one
 * @property {string} [rendition] name of the preferred rendition; default: the highest
 * @property {boolean} [acceptLower] start at a lower rendition instead of queueing; default: true
 *
 * @typedef {object} Status
 * @property {"connecting" | "queued" | "live" | "host_reconnecting" | "offline" | "ended" | "error"} state
 * @property {number} [estimatedWaitMs] while queued, if the relay has an estimate
 * @property {string} [message] a sentence for the viewer: the error, or after an end, why no next show can be played
 * @property {string} [detail] for an error: the relay's own message, for the developer
 */

const JOIN_STAGGER_MS = 1000;
const JOIN_TIMEOUT_MS = 3000;
const JOIN_FINAL_CODES = ["bad_request", "unauthorized", "ended", "queued", "unknown_stream"];
const MIN_BACKOFF_MS = 2000;
const MAX_BACKOFF_MS = 4000;
const MIN_TOKEN_BACKOFF_MS = 500;
const MAX_TOKEN_BACKOFF_MS = 30_000;
const TOKEN_TIMEOUT_MS = 10_000;

/**
 * @param {string} token
 * @param {string} detail the relay's message
 */
function describeTokenError(token, detail) {
  if (token === "") {
    return "This show is private. Open it with the link that you were given.";
  }
  if (/expired/.test(detail)) {
    return "Your link to this show has expired. Ask for a new one.";
  }
  return "Your link is not valid for this show. Ask for a new one.";
}

/** @param {() => Promise<string | null>} getToken */
async function callWithTimeout(getToken) {
  let timer = 0;
  /** @type {Promise<never>} */
  const timeout = new Promise((_, reject) => {
    timer = setTimeout(reject, TOKEN_TIMEOUT_MS, new Error(`no result after ${TOKEN_TIMEOUT_MS} ms`));
  });
  try {
    return await Promise.race([getToken(), timeout]);
  } finally {
    clearTimeout(timer);
  }
}

export class Entrance {
  /** The latest queue or resume ticket, or "". */
  ticket = "";
  #options;
  #reportStatus;
  #signal;
  #hedges = new HedgeBudget();
  #token = "";
  /** Consecutive tokens of the token function that were refused, or that it failed to return. */
  #tokenFailureCount = 0;
  /** Consecutive refusals without a hint. */
  #failureCount = 0;
  #hasPlayed = false;
  /** The show that the viewer watched is over. A token error then keeps that state, and adds its message. */
  #hasEnded = false;
  #discovery;
  /** @type {string[]} the relay of the previous stream, until it has been tried */
  #connectedRelays;

  /**
   * @param {JoinOptions} options
   * @param {(status: Status) => void} reportStatus
   * @param {AbortSignal} signal
   */
  constructor(options, reportStatus, signal) {
    this.#options = options;
    this.#reportStatus = reportStatus;
    this.#signal = signal;
    this.#discovery = getDiscovery(options.relays);
    this.#connectedRelays = [this.#discovery.connectedRelay].filter(Boolean);
  }

  get canRefreshToken() {
    return typeof this.#options.token === "function";
  }

  /** Returns the relays in the order in which a newcomer tries them. */
  listRelays() {
    return this.#discovery.listRelays(this.#options.backupRelays ?? []);
  }

  /**
   * Sends a newcomer's request to the first relays and then to the entries, until one decides it.
   * @param {string[]} firstRelays
   * @param {string} target path and query
   */
  async raceEntries(firstRelays, target) {
    // A relay that is too busy to decide a join may still serve its cached list of others.
    const timer = setTimeout(() => this.#discovery.refresh(this.listRelays()[0]), JOIN_STAGGER_MS);
    const result = await raceCandidates({
      candidates: [...firstRelays, ...this.#connectedRelays.splice(0), ...this.listRelays()],
      getUrl: (relay) => relay + target,
      staggerMs: JOIN_STAGGER_MS,
      hedges: this.#hedges,
      timeoutMs: JOIN_TIMEOUT_MS,
      finalCodes: JOIN_FINAL_CODES,
      signal: this.#signal,
    });
    clearTimeout(timer);
    this.#discovery.connectedRelay = result instanceof Answer ? getRelay(result.url) : "";
    return result;
  }

  /**
   * Returns the path and query of a request, with the token and without empty parameters.
   * @param {string} resource of the stream
   * @param {Record<string, string>} parameters
   */
  formatTarget(resource, parameters) {
    const entries = Object.entries({ token: this.#token, ...parameters });
    const query = new URLSearchParams(entries.filter(([, value]) => value !== ""));
    return `/v1/streams/${encodeURIComponent(this.#options.stream)}/${resource}?${query}`;
  }

  /** Resolves when there is a token, or the signal has aborted. It retries a token function that fails. */
  async refreshToken() {
    const { token } = this.#options;
    while (!this.#signal.aborted) {
      try {
        this.#token = (typeof token === "function" ? await callWithTimeout(token) : token) ?? "";
        return;
      } catch (error) {
        console.warn("vokalo: retrying options.token", error);
        this.#reportTokenFailure("Your access to this show could not be checked. Trying again…", String(error));
      }
      await sleep(this.#drawTokenBackoff());
    }
  }

  /**
   * One failure is normal, for a token that has expired or a request that was lost.
   * @param {string} message
   * @param {string} detail
   */
  #reportTokenFailure(message, detail) {
    if (this.#tokenFailureCount > 0) {
      this.#reportStatus({ state: this.#hasEnded ? "ended" : "error", message, detail });
    }
  }

  #drawTokenBackoff() {
    return drawBackoff(MIN_TOKEN_BACKOFF_MS, MAX_TOKEN_BACKOFF_MS, this.#tokenFailureCount++);
  }

  /** @param {boolean} [isInterrupted] the broadcaster is reconnecting */
  recordPlayback(isInterrupted = false) {
    this.#hasPlayed = true;
    this.#hasEnded = false;
    this.#failureCount = this.#tokenFailureCount = 0;
    this.#reportStatus({ state: isInterrupted ? "host_reconnecting" : "live" });
  }

  /**
   * Prepares the next attempt of a viewer that stays at the CDN, or keeps its session. Its status does not change.
   * @param {Refusal} refusal
   */
  recordFailedReturn({ code, ticket }) {
    this.ticket = code === "unauthorized" ? "" : (ticket ?? this.ticket);
    if (code === "unauthorized") {
      this.startTokenRefresh();
    }
  }

  /** Calls a token function once, in the background. */
  startTokenRefresh() {
    const { token } = this.#options;
    if (typeof token === "function") {
      callWithTimeout(token).then(
        (fresh) => (this.#token = fresh ?? ""),
        (error) => console.warn("vokalo: options.token failed", error),
      );
    }
  }

  /**
   * Reports the status that refusal implies, and resolves when the next request is due. Rejects if none can succeed.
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
      this.ticket = refusal.ticket ?? "";
      this.#hasEnded = code === "ended" || this.#hasPlayed;
      this.#tokenFailureCount = 0;
      this.#reportStatus({ state: this.#hasEnded ? "ended" : "offline" });
    } else if (code === "queued") {
      this.#tokenFailureCount = 0;
      this.ticket = refusal.ticket ?? this.ticket;
      this.#reportStatus({ state: "queued", estimatedWaitMs: refusal.estimated_wait_ms });
    } else if (code === "unsupported") {
      this.#reportStatus({ state: "error", message });
    } else if (!this.#hasEnded) {
      this.#reportStatus({ state: "connecting" });
    }
    void this.#discovery.refresh(refusal.relay ?? this.listRelays()[0]);
    const delayMs = hintMs ?? backoffMs ?? drawBackoff(MIN_BACKOFF_MS, MAX_BACKOFF_MS, this.#failureCount);
    this.#failureCount = hintMs === undefined ? this.#failureCount + 1 : 0;
    await sleep(delayMs);
  }

  /**
   * The relay has refused the ticket or the token. A fresh token is tried with the ticket first, which keeps the
   * position in the queue.
   * @param {string} detail
   */
  async #handleUnauthorized(detail) {
    const message = describeTokenError(this.#token, detail);
    if (this.ticket === "" && !this.canRefreshToken) {
      if (!this.#hasEnded) {
        throw new Error(message, { cause: detail });
      }
      // The token does not admit the viewer to another show, which may be on air, so this is the last status.
      this.#reportStatus({ state: "ended", message, detail });
      await new Promise((resolve) => this.#signal.addEventListener("abort", resolve));
      return;
    }
    if (this.ticket === "") {
      this.#reportTokenFailure(message, detail);
    } else if (!this.canRefreshToken || this.#tokenFailureCount > 0) {
      this.ticket = "";
    }
    await sleep(this.#drawTokenBackoff());
    await this.refreshToken();
  }
}
