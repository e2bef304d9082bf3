// Reads a show from the CDN, and presents it as the records of the viewer protocol. See docs/reference/viewer-protocol.md.

import { Answer } from "./body.js";
import { sleep } from "./damping.js";
import { getRelay, sendRequest } from "./race.js";

/** @import {ReadListener} from "./body.js" */
/** @import {Broadcast, Rendition, ViewerRecord} from "./records.js" */

/**
 * @typedef {{sequence: string, keyframe: boolean, capture_time_us: number, duration_us: number}} ListedSegment
 * @typedef {object} Listing
 * @property {"live" | "host_reconnecting" | "ended"} state
 * @property {number} return_share of the CDN's viewers that should try a relay in each RETURN_INTERVAL_MS
 * @property {{broadcast: Broadcast, segments: ListedSegment[]}[]} broadcasts
 * @typedef {Omit<ListedSegment, "sequence"> & {sequence: bigint, broadcast: Broadcast}} Entry
 */

const POLL_INTERVAL_MS = 500;
const RETURN_INTERVAL_MS = 10_000;
const REQUEST_TIMEOUT_MS = 3000;
/** A CDN that delivers nothing for this long is left for a relay's queue. */
const FAILURE_TIMEOUT_MS = 8000;
/** A newcomer starts at the last keyframe that has at least this many segments from it on. */
const START_SEGMENT_COUNT = 3;
/** A viewer that is this many segments behind the listing's end continues like a newcomer. */
const MAX_BACKLOG_COUNT = 8;
const MAX_SEGMENT_ATTEMPT_COUNT = 3;

/**
 * Returns the entries to fetch, given the last sequence that the viewer has, or 0.
 * @param {Entry[]} entries oldest first
 * @param {bigint} after
 */
export function selectEntries(entries, after) {
  const unread = entries.filter(({ sequence }) => sequence > after);
  const isContinuous = unread.length < entries.length || unread[0]?.sequence === after + 1n;
  if (isContinuous && unread.length <= MAX_BACKLOG_COUNT) {
    return unread;
  }
  const index = unread.findLastIndex((entry, i) => entry.keyframe && unread.length - i >= START_SEGMENT_COUNT);
  const startIndex = index >= 0 ? index : unread.findIndex((entry) => entry.keyframe);
  return startIndex >= 0 ? unread.slice(startIndex) : [];
}

/** Has the methods of a Connection. It keeps one rendition, except across a change of ladder. */
export class CdnReader {
  #url;
  #after;
  #chooseRendition;
  #onRead;
  #isTicketExpiring;
  #controller = new AbortController();
  #records = this.#generateRecords();

  /**
   * @param {string} url of the show's directory
   * @param {bigint} after the last sequence that the viewer has, or 0
   * @param {(renditions: Rendition[]) => number} chooseRendition
   * @param {ReadListener} onRead is called for the reads of segments
   * @param {() => boolean} isTicketExpiring whether a relay must be tried even if none has capacity
   * @param {AbortSignal} signal
   */
  constructor(url, after, chooseRendition, onRead, isTicketExpiring, signal) {
    this.relay = getRelay(url);
    this.#url = url;
    this.#after = after;
    this.#chooseRendition = chooseRendition;
    this.#onRead = onRead;
    this.#isTicketExpiring = isTicketExpiring;
    signal.addEventListener("abort", () => this.close(), { signal: this.#controller.signal });
  }

  close() {
    this.#controller.abort();
  }

  /** Returns the next record, or "return" when the viewer should try a relay. Rejects if the CDN has failed. */
  async readRecord() {
    const { value } = await this.#records.next();
    if (!value) {
      throw new Error(`the CDN delivered nothing for ${FAILURE_TIMEOUT_MS} ms`);
    }
    return value;
  }

  /** @returns {AsyncGenerator<ViewerRecord, void>} */
  async *#generateRecords() {
    let deliveredAt = performance.now();
    let returnAt = performance.now() + RETURN_INTERVAL_MS * (0.5 + Math.random());
    let epoch = 0;
    let rendition = 0;
    let failureCount = 0;
    while (!this.#controller.signal.aborted && performance.now() - deliveredAt < FAILURE_TIMEOUT_MS) {
      const polledAt = performance.now();
      const listing = await this.#loadListing();
      const entries = selectEntries(listEntries(listing), this.#after);
      for (const entry of entries) {
        if (entry.broadcast.epoch !== epoch) {
          epoch = entry.broadcast.epoch;
          rendition = this.#chooseRendition(entry.broadcast.renditions);
          yield { type: "broadcast", broadcast: entry.broadcast, rendition };
        }
        const part = await this.#loadSegment(entry, rendition);
        this.#controller.signal.throwIfAborted();
        if (!part && ++failureCount < MAX_SEGMENT_ATTEMPT_COUNT) {
          break;
        }
        failureCount = 0;
        this.#after = entry.sequence;
        deliveredAt = part ? performance.now() : deliveredAt;
        yield part ?? { type: "gap", last: entry.sequence, slowConsumer: false };
      }
      if (listing?.state === "ended" && failureCount === 0) {
        yield { type: "end" };
      } else if (listing?.state === "host_reconnecting") {
        deliveredAt = performance.now();
        yield { type: "heartbeat", interrupted: true };
      } else if (listing && this.#after === 0n) {
        deliveredAt = performance.now(); // the next keyframe is awaited
      }
      // Just after a segment the buffer is at its fullest, and covers the attempt.
      if (listing && entries.length > 0 && performance.now() >= returnAt) {
        returnAt = performance.now() + RETURN_INTERVAL_MS;
        if (Math.random() < listing.return_share || this.#isTicketExpiring()) {
          yield { type: "return" };
        }
      }
      await sleep(polledAt + POLL_INTERVAL_MS - performance.now());
    }
  }

  /**
   * The mode "no-store" would send request headers that make some CDNs bypass their cache.
   * @param {string} path
   */
  #sendRequest(path) {
    return sendRequest(this.#url + path, REQUEST_TIMEOUT_MS, this.#controller.signal, "default");
  }

  /** @returns {Promise<Listing | null>} */
  async #loadListing() {
    const result = await this.#sendRequest("live.json");
    if (!(result instanceof Answer)) {
      return result.code === "ended" ? { state: "ended", return_share: 0, broadcasts: [] } : null;
    }
    try {
      return JSON.parse(await result.readText(REQUEST_TIMEOUT_MS));
    } catch {
      return null;
    }
  }

  /**
   * @param {Entry} entry
   * @param {number} rendition
   * @returns {Promise<ViewerRecord | null>}
   */
  async #loadSegment({ sequence, keyframe, capture_time_us: captureTimeUs, duration_us: durationUs }, rendition) {
    const result = await this.#sendRequest(`${rendition}/w-${sequence}.m4s`);
    const payload =
      result instanceof Answer && (await result.readAll(REQUEST_TIMEOUT_MS, this.#onRead).catch(() => null));
    if (!payload) {
      return null;
    }
    return {
      type: "part",
      sequence,
      index: 0,
      last: true,
      rendition,
      independent: keyframe,
      captureTime: captureTimeUs / 1e6,
      duration: durationUs / 1e6,
      checksum: 0,
      transferTime: 0,
      payload,
    };
  }
}

/**
 * @param {Listing | null} listing
 * @returns {Entry[]}
 */
function listEntries(listing) {
  return (listing?.broadcasts ?? []).flatMap(({ broadcast, segments }) =>
    (segments ?? []).map((segment) => ({ ...segment, sequence: BigInt(segment.sequence), broadcast })),
  );
}
