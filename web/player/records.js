// Decodes the records of the viewer protocol (docs/viewer-protocol.md).

/**
 * @typedef {{name: string, bitrate: number, codecs?: string, width?: number, height?: number}} Rendition
 * @typedef {{epoch: number, format: string, renditions: Rendition[]}} Broadcast
 * @typedef {{type: "session", broadcast: Broadcast, rendition: number, ticket: string, fallbacks: string[] | null}} Session
 * @typedef {object} Segment
 * @property {"segment"} type
 * @property {bigint} sequence
 * @property {number} rendition index into the broadcast's renditions
 * @property {boolean} independent starts with a keyframe
 * @property {number} captureTime Unix time in seconds
 * @property {number} duration seconds
 * @property {number} transferTime seconds from the record's first byte to its last
 * @property {Uint8Array<ArrayBuffer>} payload
 * @typedef {Session | Segment
 *   | {type: "gap", last: bigint, slowConsumer: boolean}
 *   | {type: "heartbeat", interrupted: boolean}
 *   | {type: "handoff", url: string, reason: string}
 *   | {type: "end"} | {type: "unknown"}} ViewerRecord
 */

const HEADER_SIZE = 5;
const SEGMENT_HEADER_SIZE = 26;
const MAX_BODY_SIZE = (8 << 20) + 1024;
const GAP_SLOW_CONSUMER = 3;
const SILENCE_TIMEOUT_MS = 1500;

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
    case 2:
      return {
        type: "segment",
        sequence: view.getBigUint64(0),
        rendition: view.getUint8(8),
        independent: (view.getUint8(9) & 1) !== 0,
        captureTime: Number(view.getBigInt64(10)) / 1e6,
        duration: view.getUint32(18) / 1e6,
        transferTime,
        payload: body.subarray(SEGMENT_HEADER_SIZE),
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

/** One accepted request to a relay. */
export class Connection {
  #reader;
  #controller;
  #unread = new Uint8Array(0);

  /**
   * @param {string} relay base URL of the relay that answered
   * @param {ReadableStream<Uint8Array<ArrayBuffer>>} body
   * @param {AbortController} controller aborts the request
   */
  constructor(relay, body, controller) {
    this.relay = relay;
    this.#reader = body.getReader();
    this.#controller = controller;
  }

  close() {
    this.#controller.abort();
  }

  /**
   * Rejects if the connection closes, is silent for 1.5 s, or sends a malformed record.
   * @returns {Promise<ViewerRecord>}
   */
  async readRecord() {
    const header = await this.#readBytes(HEADER_SIZE);
    const size = new DataView(header.buffer).getUint32(1);
    if (size > MAX_BODY_SIZE) {
      throw new Error(`record has ${size} bytes, limit ${MAX_BODY_SIZE}`);
    }
    const start = performance.now();
    const body = await this.#readBytes(size);
    return parseRecord(header[0], body, (performance.now() - start) / 1000);
  }

  /** @param {number} size */
  async #readBytes(size) {
    const bytes = new Uint8Array(size);
    for (let filled = 0; filled < size; ) {
      if (this.#unread.length === 0) {
        const timer = setTimeout(() => this.close(), SILENCE_TIMEOUT_MS);
        const { value } = await this.#reader.read().finally(() => clearTimeout(timer));
        if (!value) {
          throw new Error("the relay closed the connection");
        }
        this.#unread = value;
      }
      const part = this.#unread.subarray(0, size - filled);
      bytes.set(part, filled);
      filled += part.length;
      this.#unread = this.#unread.subarray(part.length);
    }
    return bytes;
  }
}
