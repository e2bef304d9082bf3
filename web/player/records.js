// Decodes the records of the viewer protocol (docs/reference/viewer-protocol.md).

import { getRelay } from "./race.js";

/** @import {Answer, ReadListener} from "./body.js" */

/**
 * @typedef {{name: string, bitrate: number, codecs?: string, width?: number, height?: number}} Rendition
 * @typedef {{epoch: number, format: string, renditions: Rendition[]}} Broadcast
 * @typedef {object} Session
 * @property {"session"} type
 * @property {Broadcast} broadcast
 * @property {number} rendition
 * @property {string} ticket
 * @property {string[] | null} fallbacks
 * @property {boolean} [parts]
 * @property {boolean} [catch_up]
 * @typedef {object} Part a part record, or a segment record as the only part of its segment
 * @property {"part"} type
 * @property {bigint} sequence
 * @property {number} index within the segment
 * @property {boolean} last of its segment
 * @property {number} rendition index into the broadcast's renditions
 * @property {boolean} independent starts with a keyframe
 * @property {number} captureTime Unix time in seconds
 * @property {number} duration seconds
 * @property {number} checksum CRC-32C of the segment's payload up to the end of this part
 * @property {number} transferTime seconds from the record's first byte to its last
 * @property {Uint8Array<ArrayBuffer>} payload
 * @typedef {Session | Part
 *   | {type: "gap", last: bigint, slowConsumer: boolean}
 *   | {type: "heartbeat", interrupted: boolean}
 *   | {type: "handoff", url: string, reason: string}
 *   | {type: "progress", duration: number, transferTime: number, receivedShare: number}
 *   | {type: "broadcast", broadcast: Broadcast, rendition: number} | {type: "return"}
 *   | {type: "end"} | {type: "unknown"}} ViewerRecord
 */

const HEADER_SIZE = 5;
const SEGMENT_HEADER_SIZE = 26;
const MAX_BODY_SIZE = (8 << 20) + 1024;
const SEGMENT_TYPE = 2;
const PART_TYPE = 7;
const DURATION_OFFSET = 18;
const GAP_SLOW_CONSUMER = 3;
const SILENCE_TIMEOUT_MS = 1500;
const PART_SILENCE_TIMEOUT_MS = 800;

/**
 * @param {number} type
 * @param {Uint8Array<ArrayBuffer>} body
 * @param {number} transferTime
 * @returns {ViewerRecord}
 */
function parseRecord(type, body, transferTime) {
  const view = new DataView(body.buffer);
  const parseJSON = () => JSON.parse(new TextDecoder().decode(body));
  switch (type) {
    case 1:
      return { ...parseJSON(), type: "session" };
    case SEGMENT_TYPE:
    case PART_TYPE:
      return {
        type: "part",
        sequence: view.getBigUint64(0),
        index: type === PART_TYPE ? view.getUint8(SEGMENT_HEADER_SIZE) : 0,
        last: type === SEGMENT_TYPE || (view.getUint8(9) & 2) !== 0,
        rendition: view.getUint8(8),
        independent: (view.getUint8(9) & 1) !== 0,
        captureTime: Number(view.getBigInt64(10)) / 1e6,
        duration: view.getUint32(DURATION_OFFSET) / 1e6,
        checksum: view.getUint32(22),
        transferTime,
        payload: body.subarray(SEGMENT_HEADER_SIZE + (type === PART_TYPE ? 1 : 0)),
      };
    case 3:
      return { type: "gap", last: view.getBigUint64(8), slowConsumer: view.getUint8(16) === GAP_SLOW_CONSUMER };
    case 4:
      return { type: "heartbeat", interrupted: body.length > 0 && (body[0] & 1) !== 0 };
    case 5:
      return { ...parseJSON(), type: "handoff" };
    case 6:
      return { type: "end" };
    default:
      return { type: "unknown" };
  }
}

/**
 * @typedef {object} ConnectionListener
 * @property {ReadListener} onRead is called for the reads within media records
 * @property {() => void} onSilence follows the silence timeout, and must close the connection sooner or later
 * @property {() => void} onInput follows every read that brings bytes
 */

/** One accepted request to a relay. */
export class Connection {
  #answer;
  #listener;
  #unread = new Uint8Array(0);
  #hasParts = false;
  /** From a session record with catch_up until the first media, the relay sends as often as for parts. */
  #isCatchingUp = false;
  /** The latest record is a heartbeat that promises the same for the next one. */
  #isPrompt = false;
  /** @type {{type: number, body: Uint8Array<ArrayBuffer>, receivedSize: number, transferTime: number} | null} */
  #partial = null;

  /**
   * @param {Answer} answer
   * @param {ConnectionListener} listener
   */
  constructor(answer, listener) {
    this.relay = getRelay(answer.url);
    this.#answer = answer;
    this.#listener = listener;
  }

  close() {
    this.#answer.close();
  }

  /**
   * Returns the next record, or "progress" for an incomplete media record, which the next call continues.
   * Rejects if the connection closes or sends a malformed record.
   * @returns {Promise<ViewerRecord>}
   */
  async readRecord() {
    const partial = (this.#partial ??= await this.#readHeader());
    const { type, body } = partial;
    while (partial.receivedSize < body.length) {
      const start = performance.now();
      const mustWait = this.#unread.length === 0;
      const size = await this.#readInto(body.subarray(partial.receivedSize));
      const waitSeconds = (performance.now() - start) / 1000;
      partial.receivedSize += size;
      partial.transferTime += waitSeconds;
      if (type !== SEGMENT_TYPE && type !== PART_TYPE) {
        continue;
      }
      if (mustWait) {
        this.#listener.onRead(size + this.#unread.length, waitSeconds);
      }
      if (partial.receivedSize >= SEGMENT_HEADER_SIZE && partial.receivedSize < body.length) {
        const duration = new DataView(body.buffer).getUint32(DURATION_OFFSET) / 1e6;
        const receivedShare = partial.receivedSize / body.length;
        return { type: "progress", duration, transferTime: partial.transferTime, receivedShare };
      }
    }
    this.#partial = null;
    const record = parseRecord(type, body, partial.transferTime);
    this.#isPrompt = record.type === "heartbeat" && (body[0] & 2) !== 0;
    if (record.type === "session") {
      this.#hasParts = record.parts ?? false;
      this.#isCatchingUp = record.catch_up ?? false;
    } else if (record.type === "part") {
      this.#isCatchingUp = false;
    }
    return record;
  }

  async #readHeader() {
    const header = new Uint8Array(HEADER_SIZE);
    for (let receivedSize = 0; receivedSize < HEADER_SIZE;) {
      receivedSize += await this.#readInto(header.subarray(receivedSize));
    }
    const size = new DataView(header.buffer).getUint32(1);
    if (size > MAX_BODY_SIZE) {
      throw new Error(`record has ${size} bytes, limit ${MAX_BODY_SIZE}`);
    }
    return { type: header[0], body: new Uint8Array(size), receivedSize: 0, transferTime: 0 };
  }

  /**
   * Fills a prefix of destination, and returns its size.
   * @param {Uint8Array} destination
   */
  async #readInto(destination) {
    if (this.#unread.length === 0) {
      const isFrequent = this.#hasParts || this.#isCatchingUp || this.#isPrompt;
      const timeoutMs = isFrequent ? PART_SILENCE_TIMEOUT_MS : SILENCE_TIMEOUT_MS;
      const value = await this.#answer.readChunk(timeoutMs, this.#listener.onSilence);
      if (!value) {
        throw new Error("the relay closed the connection");
      }
      this.#listener.onInput();
      this.#unread = value;
    }
    const piece = this.#unread.subarray(0, destination.length);
    destination.set(piece);
    this.#unread = this.#unread.subarray(piece.length);
    return piece.length;
  }
}
