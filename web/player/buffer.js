// Appends the parts of fmp4 segments (docs/video.md) to a MediaSource, on one timeline with no holes between segments.

/** @import {Part} from "./records.js" */

const PAYLOAD_VERSION = 1;
const SEGMENT_BOX_VERSION_OFFSET = 24;
const CONTINUITY_TOLERANCE_SECONDS = 0.001;
const BACK_BUFFER_SECONDS = 10;
const MAX_MARK_COUNT = 120;

/** @param {Uint8Array<ArrayBuffer>} payload */
function parsePayload(payload) {
  const view = new DataView(payload.buffer, payload.byteOffset, payload.length);
  const initSize = view.getUint32(0) + view.getUint32(view.getUint32(0)); // ftyp and moov
  const version = view.getUint8(initSize + SEGMENT_BOX_VERSION_OFFSET);
  if (version !== PAYLOAD_VERSION) {
    throw new Error(`payload has version ${version}, expected ${PAYLOAD_VERSION}`);
  }
  return {
    init: payload.subarray(0, initSize),
    startTime: Number(view.getBigUint64(initSize + SEGMENT_BOX_VERSION_OFFSET + 4)) / 1e6,
    fragments: payload.subarray(initSize + view.getUint32(initSize)),
  };
}

/** Returns undefined in a browser that has neither class. An iPhone has only ManagedMediaSource, from iOS 17.1. */
export function getMediaSourceClass() {
  const scope = /** @type {{MediaSource?: typeof MediaSource, ManagedMediaSource?: typeof MediaSource}} */ (globalThis);
  return scope.MediaSource ?? scope.ManagedMediaSource;
}

/** @param {string} codecs */
export function formatMimeType(codecs) {
  return `${codecs.includes("avc1") ? "video" : "audio"}/mp4; codecs="${codecs}"`;
}

/** @param {string} codecs */
function listTrackTypes(codecs) {
  return codecs.replace(/\.[^,]*/g, "");
}

/**
 * @param {EventTarget} target
 * @param {string} type
 */
function waitForEvent(target, type) {
  return new Promise((resolve) => target.addEventListener(type, resolve, { once: true }));
}

/** One MediaSource, attached to a video element. Calls of append must not overlap. */
export class SegmentBuffer {
  #video;
  #codecs;
  #source = new /** @type {typeof MediaSource} */ (getMediaSourceClass())();
  /** @type {SourceBuffer | null} */
  #sourceBuffer = null;
  #init = new Uint8Array(0);
  /** End of the last part, on the element's timeline. */
  endTime = 0;
  /** @type {{time: number, captureTime: number, independent: boolean}[]} starts of the latest segments */
  #marks = [];

  /**
   * @param {HTMLVideoElement} video
   * @param {string} codecs
   */
  constructor(video, codecs) {
    this.#video = video;
    this.#codecs = codecs;
  }

  /**
   * A MediaSource can change codec parameters but not its set of tracks, and does not survive a decoding error.
   * @param {string} codecs
   */
  canAppend(codecs) {
    return listTrackTypes(codecs) === listTrackTypes(this.#codecs) && this.#source.readyState === "open" && !this.#video.error;
  }

  /**
   * Returns the Unix time in seconds at which the frame at time was captured, or NaN.
   * @param {number} time on the element's timeline
   */
  getCaptureTime(time) {
    const mark = this.#marks.findLast((candidate) => candidate.time <= time);
    return mark ? mark.captureTime + time - mark.time : NaN;
  }

  /**
   * @param {Part} part follows the previous one, unless its index is 0
   * @param {string} codecs
   */
  async append(part, codecs) {
    const buffer = (this.#sourceBuffer ??= await this.#attachSource());
    buffer.appendBuffer(part.index === 0 ? await this.#beginSegment(buffer, part, codecs) : part.payload);
    await waitForEvent(buffer, "updateend");
    this.endTime += part.duration;
    if (part.last) {
      await this.#removePlayed(buffer);
    }
  }

  /**
   * Returns the fragments of part, which is the first of its segment.
   * @param {SourceBuffer} buffer
   * @param {Part} part
   * @param {string} codecs
   */
  async #beginSegment(buffer, part, codecs) {
    const { init, startTime, fragments } = parsePayload(part.payload);
    if (Math.abs(startTime + buffer.timestampOffset - this.endTime) > CONTINUITY_TOLERANCE_SECONDS) {
      buffer.abort(); // frames are missing, so the browser must wait for a keyframe
      buffer.timestampOffset = this.endTime - startTime;
    }
    // Appending an initialization segment also makes the browser wait for a keyframe, so a repeat is skipped.
    if (init.length !== this.#init.length || init.some((byte, index) => byte !== this.#init[index])) {
      if (codecs !== this.#codecs) {
        buffer.changeType(formatMimeType(codecs));
      }
      this.#codecs = codecs;
      this.#init = init.slice();
      buffer.appendBuffer(init);
      await waitForEvent(buffer, "updateend");
    }
    this.endTime = startTime + buffer.timestampOffset;
    this.#marks.push({ time: this.endTime, captureTime: part.captureTime, independent: part.independent });
    return fragments;
  }

  async #attachSource() {
    // A ManagedMediaSource does not open while AirPlay is offered.
    this.#video.disableRemotePlayback ||= !globalThis.MediaSource;
    const url = URL.createObjectURL(this.#source);
    this.#video.src = url;
    await waitForEvent(this.#source, "sourceopen");
    URL.revokeObjectURL(url);
    this.#source.duration = Infinity;
    return this.#source.addSourceBuffer(formatMimeType(this.#codecs));
  }

  /**
   * Removal extends to the next keyframe, so it stops short of a segment that is known to start with one.
   * @param {SourceBuffer} buffer
   */
  async #removePlayed(buffer) {
    const limit = this.#video.currentTime - BACK_BUFFER_SECONDS;
    const index = this.#marks.findLastIndex((mark) => mark.independent && mark.time < limit);
    if (index >= BACK_BUFFER_SECONDS) {
      buffer.remove(0, this.#marks[index - 1].time);
      await waitForEvent(buffer, "updateend");
      this.#marks.splice(0, index);
    }
    this.#marks.splice(0, this.#marks.length - MAX_MARK_COUNT);
  }
}
