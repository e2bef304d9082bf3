// The client side of the viewer protocol: queue, resume, handoff and choice of rendition.

import { drawBackoff, HedgeBudget, LagMonitor } from "./damping.js";
import { raceRelays } from "./race.js";
import { Connection } from "./records.js";
import { StepDownPolicy } from "./stepdown.js";

/** @import {Refusal} from "./race.js" */
/** @import {Rendition, Segment, Session} from "./records.js" */

/**
 * @typedef {object} ViewerOptions
 * @property {string[]} relays base URLs of entry relays
 * @property {string} stream
 * @property {string | (() => Promise<string>)} [token] playback token, or a function that fetches a fresh one
 * @property {string} [rendition] name of the preferred rendition; default: the highest
 * @property {boolean} [acceptLower] start at a lower rendition instead of queueing; default: true
 *
 * @typedef {object} Status
 * @property {"connecting" | "queued" | "live" | "host_reconnecting" | "offline" | "ended" | "error"} state
 * @property {number} [estimatedWaitMs] while queued, if the relay has an estimate
 * @property {string} [message] for an error
 *
 * @typedef {object} ViewerListener
 * @property {(status: Status) => void} onStatus
 * @property {(relay: string, cause: string) => void} onConnect cause is "join", "resume", "rendition" or a handoff's reason
 * @property {(segment: Segment, rendition: Rendition, format: string) => void} onSegment
 */

const JOIN_STAGGER_MS = 1000;
const RESUME_STAGGER_MS = 250;
const ATTEMPT_TIMEOUT_MS = 3000;
const HANDOFF_TIMEOUT_MS = 700;
const MIN_RESUME_BACKOFF_MS = 400;
const MAX_RESUME_BACKOFF_MS = 1000;
const MIN_JOIN_BACKOFF_MS = 2000;
const MAX_JOIN_BACKOFF_MS = 4000;
const FINAL_CODES = ["bad_request", "unauthorized", "ended"];

/** @param {string[]} values */
function shuffleCopy(values) {
  const remaining = [...values];
  return values.map(() => remaining.splice(Math.floor(Math.random() * remaining.length), 1)[0]);
}

export class Viewer {
  #options;
  #listener;
  #signal;
  #stepDown = new StepDownPolicy();
  #hedges = new HedgeBudget();
  #lag = new LagMonitor();
  /** Waits without a hint since the last hint or segment. */
  #failureCount = 0;
  #token = "";
  #ticket = "";
  #cursor = 0n;
  #renditionIndex = 0;
  #ended = false;
  /** @type {Session | null} null until the viewer is admitted */
  #session = null;
  /** @type {string[]} relays to try before the entries */
  #candidates = [];

  /**
   * @param {ViewerOptions} options
   * @param {ViewerListener} listener
   * @param {AbortSignal} signal
   */
  constructor(options, listener, signal) {
    this.#options = options;
    this.#listener = listener;
    this.#signal = signal;
  }

  /** Watches until the signal aborts. After a broadcast ends, it waits for the next. Rejects on a permanent refusal. */
  async run() {
    await this.#refreshToken();
    let cause = "join";
    while (!this.#signal.aborted) {
      const resuming = this.#session !== null;
      const result = await raceRelays({
        relays: [...this.#candidates, ...shuffleCopy(this.#options.relays)],
        target: this.#formatTarget(""),
        staggerMs: resuming ? RESUME_STAGGER_MS : JOIN_STAGGER_MS,
        hedges: this.#hedges,
        timeoutMs: ATTEMPT_TIMEOUT_MS,
        finalCodes: resuming ? FINAL_CODES : [...FINAL_CODES, "queued", "unknown_stream"],
        signal: this.#signal,
      });
      if (result instanceof Connection) {
        this.#lag.recordAccept(performance.now(), false);
        this.#listener.onConnect(result.relay, resuming ? cause : "join");
        cause = await this.#readRecords(result);
      } else if (!this.#signal.aborted) {
        await this.#handleRefusal(result);
      }
    }
  }

  async #refreshToken() {
    const { token = "" } = this.#options;
    this.#token = typeof token === "string" ? token : await token();
  }

  /** @param {string} handoffReason */
  #formatTarget(handoffReason) {
    const { stream, rendition = "", acceptLower = true } = this.#options;
    const parameters = Object.entries({
      rendition: this.#stepDown.ceiling || rendition,
      lower: acceptLower ? "1" : "",
      token: this.#token,
      ticket: this.#ticket,
      after: this.#cursor > 0n ? String(this.#cursor) : "",
      current: this.#session ? String(this.#renditionIndex) : "",
      handoff: handoffReason,
    });
    const query = new URLSearchParams(parameters.filter(([, value]) => value !== ""));
    return `/v1/streams/${encodeURIComponent(stream)}/live?${query}`;
  }

  /** @param {Refusal} refusal */
  async #handleRefusal(refusal) {
    const { code } = refusal;
    if (code === "bad_request" && this.#stepDown.ceiling !== "") {
      this.#stepDown.ceiling = ""; // a newer broadcast lacks that rendition
    } else if (code === "unauthorized" && (this.#ticket !== "" || typeof this.#options.token === "function")) {
      this.#ticket = "";
      await this.#refreshToken();
    } else if (code === "bad_request" || code === "unauthorized") {
      throw new Error(refusal.message ?? code);
    } else if (code === "ended" || code === "unknown_stream") {
      this.#forgetBroadcast(code === "ended");
    } else if (code === "queued") {
      this.#ticket = refusal.ticket ?? this.#ticket;
      this.#listener.onStatus({ state: "queued", estimatedWaitMs: refusal.estimated_wait_ms });
    } else {
      this.#listener.onStatus({ state: "connecting" });
    }
    // Over HTTPS the relay keeps the connection of a viewer that has to wait, and the browser reuses it.
    if (this.#session === null && (code === "queued" || code === "unknown_stream")) {
      this.#candidates = refusal.relay?.startsWith("https:") ? [refusal.relay] : [];
    }
    await this.#waitToRetry(refusal.retry_after_ms);
  }

  /** @param {number} [hintMs] */
  #waitToRetry(hintMs) {
    const [baseMs, limitMs] = this.#session ? [MIN_RESUME_BACKOFF_MS, MAX_RESUME_BACKOFF_MS] : [MIN_JOIN_BACKOFF_MS, MAX_JOIN_BACKOFF_MS];
    const delay = hintMs ?? drawBackoff(baseMs, limitMs, this.#failureCount);
    this.#failureCount = hintMs === undefined ? this.#failureCount + 1 : 0;
    return new Promise((resolve) => setTimeout(resolve, delay));
  }

  /** @param {boolean} ended */
  #forgetBroadcast(ended) {
    this.#ended ||= ended;
    this.#session = null;
    this.#ticket = "";
    this.#cursor = 0n;
    this.#listener.onStatus({ state: this.#ended ? "ended" : "offline" });
  }

  /**
   * Reads from connection and its handoff targets, and returns why another request is needed.
   * @param {Connection} connection
   */
  async #readRecords(connection) {
    let skipped = false;
    for (let recordCount = 0; ; recordCount++) {
      const record = await connection.readRecord().catch(() => null);
      if (record?.type === "progress") {
        recordCount--;
        connection = await this.#moveIfLate(connection, record, record.receivedShare);
      } else if (record?.type === "session") {
        this.#session = record;
        this.#ticket = record.ticket;
        this.#renditionIndex = record.rendition;
      } else if (record?.type === "gap") {
        this.#cursor = record.last;
        skipped ||= record.slowConsumer;
      } else if (record?.type === "heartbeat") {
        this.#listener.onStatus({ state: record.interrupted ? "host_reconnecting" : "live" });
      } else if (record?.type === "handoff") {
        connection = await this.#followHandoff(connection, record.url, record.reason);
      } else if (record?.type === "segment") {
        if (this.#handleSegment(record, skipped)) {
          connection.close();
          this.#candidates = [connection.relay, ...(this.#session?.fallbacks ?? [])];
          return "rendition";
        }
        skipped = false;
        connection = await this.#moveIfLate(connection, record, 1);
      } else if (record?.type !== "unknown") {
        connection.close();
        this.#candidates = [...(this.#session?.fallbacks ?? []), connection.relay];
        if (record) {
          this.#forgetBroadcast(true);
        }
        if (record || recordCount < 2) {
          await this.#waitToRetry(); // never spin on a relay that accepts and closes
        }
        return "resume";
      }
    }
  }

  /**
   * @param {Segment} segment
   * @param {boolean} skipped
   * @returns {boolean} whether to request another rendition
   */
  #handleSegment(segment, skipped) {
    const broadcast = this.#session?.broadcast;
    const rendition = broadcast?.renditions[segment.rendition];
    if (!broadcast || !rendition) {
      throw new Error(`segment has rendition ${segment.rendition}, which no session record describes`);
    }
    this.#cursor = segment.sequence;
    this.#failureCount = 0;
    this.#renditionIndex = segment.rendition;
    this.#listener.onSegment(segment, rendition, broadcast.format);
    this.#listener.onStatus({ state: "live" });
    return this.#stepDown.addSegment(segment, broadcast.renditions, skipped);
  }

  /**
   * Returns the connection to read next: a fallback's if the viewer is falling behind and that accepts, or else the old one.
   * @param {Connection} connection
   * @param {{duration: number, transferTime: number}} record
   * @param {number} receivedShare of the record's bytes
   */
  async #moveIfLate(connection, record, receivedShare) {
    const now = performance.now();
    const fallbacks = this.#session?.fallbacks ?? [];
    if (!this.#lag.recordProgress(now, 1000 * record.duration, 1000 * record.transferTime, receivedShare) || fallbacks.length === 0) {
      return connection;
    }
    const next = await this.#followHandoff(connection, fallbacks[this.#lag.recordMove(now) % fallbacks.length], "overload");
    if (next !== connection) {
      this.#lag.recordAccept(now, true);
    }
    return next;
  }

  /**
   * Returns the connection to read next: the target's if it accepts, or else the old one.
   * @param {Connection} connection
   * @param {string} relay
   * @param {string} reason
   */
  async #followHandoff(connection, relay, reason) {
    const result = await raceRelays({
      relays: [relay],
      target: this.#formatTarget(reason),
      staggerMs: HANDOFF_TIMEOUT_MS,
      hedges: this.#hedges,
      timeoutMs: HANDOFF_TIMEOUT_MS,
      finalCodes: [],
      signal: this.#signal,
    });
    if (!(result instanceof Connection)) {
      return connection;
    }
    connection.close();
    this.#lag.recordAccept(performance.now(), false);
    this.#listener.onConnect(result.relay, reason);
    return result;
  }
}
