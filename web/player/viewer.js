// The client side of the viewer protocol: queue, overflow, resume, handoff and choice of rendition.

import { Answer } from "./body.js";
import { CdnReader } from "./cdn.js";
import { Cursor } from "./cursor.js";
import { drawBackoff, HedgeBudget, LagMonitor, LONG_ROUND_TRIP_MS, sleep } from "./damping.js";
import { Entrance } from "./entrance.js";
import { LatencyEstimator, SETUP_ROUND_TRIP_COUNT } from "./latency.js";
import { raceCandidates, sendRequest, UNREACHABLE } from "./race.js";
import { Connection } from "./records.js";
import { findRendition, RenditionChoice } from "./rendition.js";
import { SilenceRace } from "./silence.js";

/** @import {JoinOptions, Status} from "./entrance.js" */
/** @import {Refusal} from "./race.js" */
/** @import {Broadcast, Part, Rendition, Session, ViewerRecord} from "./records.js" */

/**
 * @typedef {object} ViewerListener
 * @property {(status: Status) => void} onStatus
 * @property {(relay: string, cause: string) => void} onConnect cause is listed in docs/reference/player.md
 * @property {(broadcast: Broadcast) => string} onBroadcast returns why the broadcast cannot be played, or ""
 * @property {(part: Part, rendition: Rendition) => void} onPart
 *
 * @typedef {Connection | CdnReader} Source
 */

const RESUME_STAGGER_MS = 250;
/** The relay was alive a moment ago. On a slow link, its answer waits behind what it had already sent. */
const RENDITION_STAGGER_MS = 1200;
const ATTEMPT_TIMEOUT_MS = 3000;
const HANDOFF_TIMEOUT_MS = 700;
/** From the second declined handoff, handoff records are skipped for this long: they have queued up ahead of the media. */
const MIN_READ_MS = 200;
/** A return from the CDN may need a redirect and two handshakes, and the buffer is longer there. */
const RETURN_TIMEOUT_MS = 1500;
/** At the CDN a viewer tries a relay after one to two times this at the latest, which renews its queue ticket of 10 minutes. */
const TICKET_RENEWAL_MS = 240_000;
/** A viewer that the relays refuse tries a failed CDN this often, 8 s each: the 10 minutes for which a ticket lasts. */
const MAX_CDN_FALLBACK_COUNT = 75;
const MIN_RESUME_BACKOFF_MS = 400;
const MAX_RESUME_BACKOFF_MS = 1000;
/**
 * The origins remember the end of a broadcast for this long. A later resume gets `unavailable`, where a join gets
 * `unknown_stream`.
 */
const END_RETENTION_MS = 30_000;
/** One relay may refuse a ticket that the others accept, such as just after a change of the ticket key. */
const RESUME_FINAL_CODES = ["bad_request", "ended"];

export class Viewer {
  #options;
  #listener;
  #signal;
  #choice;
  #hedges = new HedgeBudget();
  #lag = new LagMonitor();
  #latency = new LatencyEstimator();
  #cursor = new Cursor();
  #entrance;
  #silence;
  /** Fruitless resumes since the last hint or part. */
  #failureCount = 0;
  /** @type {Source | null} */
  #source = null;
  /** #source has delivered a part. */
  #hasDelivered = false;
  /** #source was closed to step down. */
  #isLinkSlow = false;
  /** Unix time in milliseconds, which unlike the monotonic clock advances while a phone sleeps. */
  #lastRecordAt = 0;
  /** @type {Session | null} null unless a relay has admitted the viewer */
  #session = null;
  /** The show's directory while the viewer is at the CDN, or "". */
  #cdnUrl = "";
  /** The same after the CDN has failed, until a relay admits the viewer. It needs no token. */
  #previousCdnUrl = "";
  /** Returns to previousCdnUrl since a source last delivered a record. */
  #cdnFallbackCount = 0;
  /** Unix time in milliseconds. */
  #ticketRenewalAt = 0;
  /** @type {string[]} relays to try before the entries */
  #candidates = [];
  #previousRelay = "";
  /** Declined handoffs on this connection, the latest at #declinedAt. */
  #declineCount = 0;
  #declinedAt = 0;

  /**
   * @param {JoinOptions} options
   * @param {ViewerListener} listener
   * @param {AbortSignal} signal
   */
  constructor(options, listener, signal) {
    this.#options = options;
    this.#listener = listener;
    this.#signal = signal;
    this.#choice = new RenditionChoice(options.rendition ?? "");
    this.#entrance = new Entrance(options, listener.onStatus, signal);
    this.#silence = new SilenceRace(signal);
  }

  get isAtCdn() {
    return this.#cdnUrl !== "";
  }

  /**
   * Requests another rendition before the next keyframe.
   * @param {string} name "" for the highest
   */
  setRendition(name) {
    this.#choice.setPreference(name);
  }

  /** Watches until the signal aborts. After a broadcast ends, it waits for the next. Rejects on a permanent refusal. */
  async run() {
    await this.#entrance.refreshToken();
    let cause = "join";
    while (!this.#signal.aborted) {
      this.#isLinkSlow = false;
      // Any other change of rendition waits for its keyframe.
      if (cause === "rendition" || this.#cursor.after === 0n) {
        this.#choice.updateRequest();
      }
      if (this.isAtCdn) {
        cause = await this.#readRecords(this.#openCdn(cause));
        continue;
      }
      const result = await (this.#silence.takeResult() ?? this.#requestStream(cause, this.#signal));
      if (result instanceof Answer) {
        cause = await this.#readRecords(this.#openConnection(result, this.#session ? cause : "join"));
      } else if (result.code === "queued" && result.cdn) {
        this.#overflow(result.cdn, result);
        cause = "overflow";
      } else if (result.code === "unauthorized" && this.#mayFallBackToCdn()) {
        this.#entrance.recordFailedReturn(result);
        this.#cdnUrl = this.#previousCdnUrl;
        this.#cdnFallbackCount++;
      } else if (!this.#signal.aborted) {
        await this.#handleRefusal(result);
      }
    }
  }

  #mayFallBackToCdn() {
    return this.#previousCdnUrl !== "" && this.#cdnFallbackCount < MAX_CDN_FALLBACK_COUNT;
  }

  /**
   * @param {string} cause
   * @param {AbortSignal} signal of a resume
   */
  async #requestStream(cause, signal) {
    if (!this.#session) {
      return this.#entrance.raceEntries(this.#candidates, this.#formatTarget({ cdn: "1" }));
    }
    const target = this.#formatTarget({ cdn: "1" });
    const resumed = await raceCandidates({
      candidates: [...this.#candidates, ...this.#entrance.listRelays()],
      getUrl: (relay) => relay + target,
      staggerMs: cause === "rendition" ? RENDITION_STAGGER_MS : RESUME_STAGGER_MS,
      hedges: this.#hedges,
      timeoutMs: this.#latency.extendResumeTimeout(ATTEMPT_TIMEOUT_MS),
      finalCodes: RESUME_FINAL_CODES,
      signal,
    });
    const isUnknown = !(resumed instanceof Answer) && resumed.code === "unavailable" && resumed.relay !== undefined;
    if (!isUnknown || signal.aborted || Date.now() - this.#lastRecordAt <= END_RETENTION_MS) {
      return resumed;
    }
    // The resume ticket is kept unless this join shows that the broadcast is over.
    const joined = await this.#entrance.raceEntries(this.#candidates, this.#formatTarget({ ticket: "" }));
    if (joined instanceof Answer || joined.code === "unknown_stream") {
      return joined;
    }
    if (joined.code === "unauthorized") {
      this.#entrance.startTokenRefresh();
    }
    return resumed;
  }

  /**
   * @param {Answer} answer
   * @param {string} cause
   */
  #openConnection(answer, cause) {
    /** @type {Connection} */
    const connection = new Connection(answer, {
      onRead: (size, waitSeconds) => this.#recordRead(size, waitSeconds),
      onSilence: () => this.#handleSilence(connection),
      onInput: () => this.#silence.cancel(),
    });
    this.#hasDelivered = false;
    this.#cdnUrl = this.#previousCdnUrl = "";
    const isOnPageConnection = cause === "join" && answer.candidate === globalThis.location?.origin;
    const roundTripCount = isOnPageConnection ? 1 : SETUP_ROUND_TRIP_COUNT;
    const redirectRoundTripCount = answer.url === answer.requestedUrl ? 0 : SETUP_ROUND_TRIP_COUNT;
    this.#latency.recordResponse(answer.elapsedMs, roundTripCount + redirectRoundTripCount);
    this.#declineCount = 0;
    this.#previousRelay = connection.relay;
    this.#lag.recordAccept(performance.now(), false);
    this.#listener.onConnect(connection.relay, cause);
    return connection;
  }

  /** @param {Connection} connection */
  #handleSilence(connection) {
    if (!this.#hasDelivered) {
      connection.close();
      return;
    }
    this.#preferFallbacks(connection.relay);
    this.#silence.start(connection, (signal) => this.#requestStream("resume", signal));
  }

  /** @param {string} relay that has failed */
  #preferFallbacks(relay) {
    this.#candidates = [...(this.#session?.fallbacks ?? []), relay];
  }

  /**
   * @param {string} url of the show's directory at the CDN
   * @param {Refusal} refusal
   */
  #overflow(url, { ticket = "", relay }) {
    this.#cdnUrl = this.#previousCdnUrl = url;
    this.#scheduleTicketRenewal();
    this.#session = null;
    this.#entrance.ticket = ticket;
    this.#candidates = relay ? [relay] : [];
    if (this.#cursor.partCount > 0) {
      this.#cursor.rewindToKeyframe(); // the CDN has only whole segments
    }
  }

  #scheduleTicketRenewal() {
    this.#ticketRenewalAt = Date.now() + TICKET_RENEWAL_MS * (1 + Math.random());
  }

  /** @param {string} cause */
  #openCdn(cause) {
    const reader = new CdnReader(
      this.#cdnUrl,
      this.#cursor.after,
      (renditions) => findRendition(renditions, this.#choice.requestedName),
      (size, waitSeconds) => this.#recordRead(size, waitSeconds),
      () => Date.now() >= this.#ticketRenewalAt,
      this.#signal,
    );
    this.#listener.onConnect(reader.relay, cause);
    return reader;
  }

  /** @param {Record<string, string>} parameters replace the usual ones */
  #formatTarget(parameters) {
    const { after, partCount, checksum } = this.#cursor;
    return this.#entrance.formatTarget("live", {
      rendition: this.#choice.requestedName,
      lower: (this.#options.acceptLower ?? true) ? "1" : "",
      parts: "1",
      ticket: this.#entrance.ticket,
      after: after > 0n ? String(after) : "",
      part: partCount > 0 ? String(partCount) : "",
      checksum: partCount > 0 ? String(checksum) : "",
      current: this.#session ? String(this.#choice.index) : "",
      ...parameters,
    });
  }

  /** @param {Refusal} refusal */
  async #handleRefusal(refusal) {
    const isOffAir = refusal.code === "ended" || refusal.code === "unknown_stream";
    if (isOffAir) {
      this.#forgetBroadcast();
    }
    if (this.#session === null) {
      // That relay keeps the viewer's connection, and may be where another has sent it to wait.
      const mustWait = isOffAir || refusal.code === "queued";
      this.#candidates = mustWait && refusal.relay ? [refusal.relay] : [];
    } else if (refusal.relay === undefined) {
      // No relay has answered, so the viewer's own network has failed, and its relay probably has not.
      this.#candidates = [...new Set([this.#previousRelay, ...this.#candidates])];
    }
    await this.#entrance.handleRefusal(refusal, this.#session ? this.#drawResumeBackoff() : undefined);
  }

  #drawResumeBackoff() {
    return drawBackoff(MIN_RESUME_BACKOFF_MS, MAX_RESUME_BACKOFF_MS, this.#failureCount++);
  }

  #forgetBroadcast() {
    this.#session = null;
    this.#cdnUrl = this.#previousCdnUrl = "";
    this.#entrance.ticket = "";
    this.#cursor = new Cursor();
  }

  /**
   * @param {number} size
   * @param {number} waitSeconds
   */
  #recordRead(size, waitSeconds) {
    if (this.#choice.recordRead(size, waitSeconds)) {
      // The buffer would be empty before the next keyframe had arrived in this rendition.
      this.#isLinkSlow = true;
      this.#source?.close();
    }
  }

  /**
   * Reads from source and its handoff targets, and returns why another request is needed.
   * @param {Source} source
   */
  async #readRecords(source) {
    for (let recordCount = 0; ;) {
      this.#source = source;
      const record = await source.readRecord().catch(() => null);
      if (this.#isLinkSlow) {
        this.#cursor.rewindToKeyframe();
        return this.#leaveForRendition(source);
      }
      if (!record || record.type === "end") {
        source.close();
        await this.#handleClose(source, record !== null, recordCount);
        return "resume";
      }
      this.#lastRecordAt = Date.now();
      this.#cdnFallbackCount = 0;
      recordCount += record.type === "progress" ? 0 : 1;
      const message = record.type === "session" || record.type === "broadcast" ? this.#handleSession(record) : "";
      if (message !== "") {
        source.close();
        this.#forgetBroadcast();
        await this.#entrance.handleRefusal({ code: "unsupported", message });
        return "join";
      }
      if (!this.#handleMedia(record)) {
        return this.#leaveForRendition(source);
      }
      source = await this.#chooseSource(source, record);
    }
  }

  /** @param {Source} source */
  #leaveForRendition(source) {
    source.close();
    if (this.#session) {
      this.#candidates = [source.relay, ...(this.#session.fallbacks ?? [])];
    }
    return "rendition";
  }

  /**
   * @param {Source} source
   * @param {boolean} hasEnded
   * @param {number} recordCount that source has delivered
   */
  async #handleClose(source, hasEnded, recordCount) {
    const relay = this.isAtCdn ? undefined : source.relay;
    if (relay) {
      this.#preferFallbacks(relay);
    }
    this.#cdnUrl = "";
    if (hasEnded) {
      await this.#handleRefusal({ code: "ended", relay });
    } else if (recordCount < 2) {
      await sleep(this.#drawResumeBackoff()); // never spin on a relay that accepts and closes
    }
  }

  /**
   * Returns why the broadcast cannot be played, or "".
   * @param {Extract<ViewerRecord, {broadcast: Broadcast}>} record
   */
  #handleSession(record) {
    if (record.type === "session") {
      this.#session = record;
      this.#entrance.ticket = record.ticket;
    }
    this.#choice.renditions = record.broadcast.renditions;
    if (this.#cursor.partCount === 0) {
      this.#choice.index = record.rendition; // inside a segment, it is that of the segment's parts
    }
    return this.#listener.onBroadcast(record.broadcast);
  }

  /**
   * Returns false if another rendition must be requested, from the cursor.
   * @param {ViewerRecord} record
   */
  #handleMedia(record) {
    if (record.type === "heartbeat") {
      this.#listener.onStatus({ state: record.interrupted ? "host_reconnecting" : "live" });
    } else if (record.type === "gap") {
      this.#cursor.moveAfter(record.last);
      if (record.slowConsumer) {
        this.#choice.recordSkip();
      }
    } else if (record.type === "part") {
      if (this.#choice.shouldSwitchAt(record)) {
        this.#cursor.moveAfter(record.sequence - 1n); // the new rendition starts here, so no picture is lost
        return false;
      }
      this.#listener.onPart(record, this.#choice.recordPart(record));
      this.#cursor.recordPart(record);
      this.#failureCount = 0;
      this.#hasDelivered = true;
      this.#entrance.recordPlayback();
    }
    return true;
  }

  /**
   * Returns the source to read after record.
   * @param {Source} source
   * @param {ViewerRecord} record
   */
  async #chooseSource(source, record) {
    if (record.type === "handoff") {
      const isStale = this.#declineCount >= 2 && performance.now() < this.#declinedAt + MIN_READ_MS;
      return isStale ? source : this.#followHandoff(source, record.url, record.reason);
    }
    if (record.type === "return") {
      return this.#tryReturn(source);
    }
    if (record.type !== "progress" && record.type !== "part") {
      return source;
    }
    const now = performance.now();
    const fallbacks = this.#session?.fallbacks ?? [];
    const receivedShare = record.type === "progress" ? record.receivedShare : 1;
    const [durationMs, transferMs] = [1000 * record.duration, 1000 * record.transferTime];
    const isLate = this.#lag.recordProgress(now, durationMs, transferMs, receivedShare, this.#latency.roundTripMs);
    if (isLate && receivedShare === 1 && this.#latency.roundTripMs >= LONG_ROUND_TRIP_MS && this.#choice.index > 0) {
      this.#choice.recordSkip(); // on a long path, a lower rendition is likelier to help than another relay
      return source;
    }
    if (!isLate || fallbacks.length === 0) {
      return source;
    }
    const next = await this.#followHandoff(source, fallbacks[this.#lag.recordMove(now) % fallbacks.length], "overload");
    if (next !== source) {
      this.#lag.recordAccept(now, true);
    }
    return next;
  }

  /**
   * @param {string} url
   * @param {number} baseTimeoutMs the timeout on a short path
   */
  async #requestMove(url, baseTimeoutMs) {
    const startedAt = performance.now();
    const result = await sendRequest(url, this.#latency.extendMoveTimeout(baseTimeoutMs), this.#signal);
    if (result === UNREACHABLE && performance.now() - startedAt > baseTimeoutMs / 2) {
      this.#latency.recordTimeout(); // a refused connection fails sooner
    }
    return result;
  }

  /**
   * Returns relay's connection if it accepts, or else source.
   * @param {Source} source
   * @param {string} relay
   * @param {string} reason
   */
  async #followHandoff(source, relay, reason) {
    const result = await this.#requestMove(relay + this.#formatTarget({ handoff: reason }), HANDOFF_TIMEOUT_MS);
    if (!(result instanceof Answer)) {
      this.#declineCount++;
      this.#declinedAt = performance.now();
      return source;
    }
    source.close();
    return this.#openConnection(result, reason);
  }

  /**
   * Returns a relay's connection if one has capacity, or else source, which is the CDN.
   * @param {Source} source
   */
  async #tryReturn(source) {
    const url = this.#entrance.listRelays()[0] + this.#formatTarget({ cdn: "return", lower: "" });
    const result = await this.#requestMove(url, RETURN_TIMEOUT_MS);
    if (result instanceof Answer) {
      source.close();
      return this.#openConnection(result, "return");
    }
    if (result.relay !== undefined) {
      this.#scheduleTicketRenewal();
    }
    this.#entrance.recordFailedReturn(result);
    return source;
  }
}
