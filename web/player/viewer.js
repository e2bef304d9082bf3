// The client side of the viewer protocol: queue, resume, handoff and choice of rendition.

import { drawBackoff, HedgeBudget, LagMonitor, sleep } from "./damping.js";
import { Entrance } from "./entrance.js";
import { raceRelays } from "./race.js";
import { Connection } from "./records.js";
import { StepDownPolicy } from "./stepdown.js";

/** @import {JoinOptions, Status} from "./entrance.js" */
/** @import {Refusal} from "./race.js" */
/** @import {Broadcast, Part, Rendition, Session} from "./records.js" */

/**
 * @typedef {object} ViewerListener
 * @property {(status: Status) => void} onStatus
 * @property {(relay: string, cause: string) => void} onConnect cause is "join", "resume", "rendition" or a handoff's reason
 * @property {(broadcast: Broadcast) => string} onBroadcast returns why the broadcast cannot be played, or ""
 * @property {(part: Part, rendition: Rendition) => void} onPart
 */

const JOIN_STAGGER_MS = 1000;
const RESUME_STAGGER_MS = 250;
const ATTEMPT_TIMEOUT_MS = 3000;
const HANDOFF_TIMEOUT_MS = 700;
const MIN_RESUME_BACKOFF_MS = 400;
const MAX_RESUME_BACKOFF_MS = 1000;
/** The origins remember the end of a broadcast for this long. A later resume gets `unavailable`, where a join gets `unknown_stream`. */
const END_RETENTION_MS = 30_000;
const FINAL_CODES = ["bad_request", "unauthorized", "ended"];

export class Viewer {
  #options;
  #listener;
  #signal;
  #stepDown = new StepDownPolicy();
  #hedges = new HedgeBudget();
  #lag = new LagMonitor();
  #entrance;
  /** Fruitless resumes since the last hint or part. */
  #failureCount = 0;
  /** The last complete sequence, and the count and latest checksum of the parts after it. */
  #cursor = { after: 0n, partCount: 0, checksum: 0 };
  #renditionIndex = 0;
  /** Name of the preferred rendition, and whether the relay has yet to be told. */
  #preference;
  #isSwitchPending = false;
  /** Unix time in milliseconds, which unlike the monotonic clock advances while a phone sleeps. */
  #lastRecordAt = 0;
  /** @type {Session | null} null until the viewer is admitted */
  #session = null;
  /** @type {string[]} relays to try before the entries */
  #candidates = [];

  /**
   * @param {JoinOptions} options
   * @param {ViewerListener} listener
   * @param {AbortSignal} signal
   */
  constructor(options, listener, signal) {
    this.#options = options;
    this.#listener = listener;
    this.#signal = signal;
    this.#preference = options.rendition ?? "";
    this.#entrance = new Entrance(options, listener.onStatus, signal);
  }

  /**
   * Requests another rendition before the next keyframe.
   * @param {string} name "" for the highest
   */
  setRendition(name) {
    this.#isSwitchPending ||= name !== this.#preference || this.#stepDown.ceiling !== "";
    this.#preference = name;
    this.#stepDown = new StepDownPolicy();
  }

  /** Watches until the signal aborts. After a broadcast ends, it waits for the next. Rejects on a permanent refusal. */
  async run() {
    await this.#entrance.refreshToken();
    let cause = "join";
    while (!this.#signal.aborted) {
      this.#isSwitchPending = false;
      let result = await this.#raceCandidates(this.#session !== null);
      if (this.#session && !(result instanceof Connection) && result.code === "unavailable" && result.relay && Date.now() - this.#lastRecordAt > END_RETENTION_MS) {
        // The resume ticket is kept unless this join shows that the broadcast is over.
        const joined = await this.#raceCandidates(false);
        result = joined instanceof Connection || ["unknown_stream", "unauthorized"].includes(joined.code) ? joined : result;
      }
      if (result instanceof Connection) {
        this.#lag.recordAccept(performance.now(), false);
        this.#listener.onConnect(result.relay, this.#session ? cause : "join");
        cause = await this.#readRecords(result);
      } else if (!this.#signal.aborted) {
        await this.#handleRefusal(result);
      }
    }
  }

  /** @param {boolean} isResume */
  #raceCandidates(isResume) {
    return raceRelays({
      relays: [...this.#candidates, ...this.#entrance.listRelays()],
      target: this.#formatTarget("", isResume || !this.#session ? this.#entrance.ticket : ""),
      staggerMs: isResume ? RESUME_STAGGER_MS : JOIN_STAGGER_MS,
      hedges: this.#hedges,
      timeoutMs: ATTEMPT_TIMEOUT_MS,
      finalCodes: isResume ? FINAL_CODES : [...FINAL_CODES, "queued", "unknown_stream"],
      signal: this.#signal,
    });
  }

  /**
   * @param {string} handoffReason
   * @param {string} ticket
   */
  #formatTarget(handoffReason, ticket) {
    const { after, partCount, checksum } = this.#cursor;
    return this.#entrance.formatTarget("live", {
      rendition: this.#stepDown.ceiling || this.#preference,
      lower: (this.#options.acceptLower ?? true) ? "1" : "",
      parts: "1",
      ticket,
      after: after > 0n ? String(after) : "",
      part: this.#session?.parts || partCount > 0 ? String(partCount) : "",
      checksum: partCount > 0 ? String(checksum) : "",
      current: this.#session ? String(this.#renditionIndex) : "",
      handoff: handoffReason,
    });
  }

  /** @param {Refusal} refusal */
  async #handleRefusal(refusal) {
    const isOffAir = refusal.code === "ended" || refusal.code === "unknown_stream";
    if (isOffAir) {
      this.#forgetBroadcast();
    }
    // Over HTTPS the relay keeps the connection of a viewer that has to wait, and the browser reuses it.
    if (this.#session === null) {
      this.#candidates = (isOffAir || refusal.code === "queued") && refusal.relay?.startsWith("https:") ? [refusal.relay] : [];
    }
    await this.#entrance.handleRefusal(refusal, this.#session ? this.#drawResumeBackoff() : undefined);
  }

  #drawResumeBackoff() {
    return drawBackoff(MIN_RESUME_BACKOFF_MS, MAX_RESUME_BACKOFF_MS, this.#failureCount++);
  }

  #forgetBroadcast() {
    this.#session = null;
    this.#entrance.ticket = "";
    this.#moveCursor(0n);
  }

  /** @param {bigint} after */
  #moveCursor(after) {
    this.#cursor = { after, partCount: 0, checksum: 0 };
  }

  /**
   * Reads from connection and its handoff targets, and returns why another request is needed.
   * @param {Connection} connection
   */
  async #readRecords(connection) {
    let skipped = false;
    for (let recordCount = 0; ; recordCount++) {
      const record = await connection.readRecord().catch(() => null);
      if (record) {
        this.#lastRecordAt = Date.now();
      }
      if (record?.type === "progress") {
        recordCount--;
        connection = await this.#moveIfLate(connection, record, record.receivedShare);
      } else if (record?.type === "session") {
        const message = this.#handleSession(record);
        if (message !== "") {
          connection.close();
          this.#forgetBroadcast();
          await this.#entrance.handleRefusal({ code: "unsupported", message });
          return "join";
        }
      } else if (record?.type === "gap") {
        this.#moveCursor(record.last);
        skipped ||= record.slowConsumer;
      } else if (record?.type === "heartbeat") {
        this.#listener.onStatus({ state: record.interrupted ? "host_reconnecting" : "live" });
      } else if (record?.type === "handoff") {
        connection = await this.#followHandoff(connection, record.url, record.reason);
      } else if (record?.type === "part") {
        if (this.#handlePart(record, skipped)) {
          connection.close();
          this.#candidates = [connection.relay, ...(this.#session?.fallbacks ?? [])];
          return "rendition";
        }
        skipped &&= !record.last;
        connection = await this.#moveIfLate(connection, record, 1);
      } else if (record?.type !== "unknown") {
        connection.close();
        this.#candidates = [...(this.#session?.fallbacks ?? []), connection.relay];
        if (record) {
          await this.#handleRefusal({ code: "ended", relay: connection.relay });
        } else if (recordCount < 2) {
          await sleep(this.#drawResumeBackoff()); // never spin on a relay that accepts and closes
        }
        return "resume";
      }
    }
  }

  /**
   * Returns why the broadcast cannot be played, or "".
   * @param {Session} session
   */
  #handleSession(session) {
    this.#session = session;
    this.#entrance.ticket = session.ticket;
    if (this.#cursor.partCount === 0) {
      this.#renditionIndex = session.rendition; // inside a segment, it is that of the segment's parts
    }
    return this.#listener.onBroadcast(session.broadcast);
  }

  /**
   * @param {Part} part
   * @param {boolean} skipped
   * @returns {boolean} whether to request another rendition
   */
  #handlePart(part, skipped) {
    const renditions = this.#session?.broadcast.renditions ?? [];
    if (!renditions[part.rendition]) {
      throw new Error(`segment ${part.sequence} has rendition ${part.rendition}, which no session record describes`);
    }
    if (this.#isSwitchPending && part.index === 0 && part.independent) {
      this.#moveCursor(part.sequence - 1n); // the new rendition starts with this keyframe, so no picture is lost
      return true;
    }
    this.#cursor = part.last ? { after: part.sequence, partCount: 0, checksum: 0 } : { after: part.sequence - 1n, partCount: part.index + 1, checksum: part.checksum };
    this.#failureCount = 0;
    this.#renditionIndex = part.rendition;
    this.#listener.onPart(part, renditions[part.rendition]);
    this.#entrance.recordPlayback();
    return this.#stepDown.addPart(part, renditions, skipped);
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
      target: this.#formatTarget(reason, this.#entrance.ticket),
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
