// Appends the parts of fmp4 segments (docs/reference/payload-format.md) to a MediaSource, on one timeline
// with no holes between segments.

import { parseCues, parsePayload } from "./boxes.js";

/** @import {CueSchedule} from "./cues.js" */
/** @import {Part} from "./records.js" */

const CONTINUITY_TOLERANCE_SECONDS = 0.001;
/** A frame's time is rounded, and may precede its segment's. A browser drops a frame whose time is negative. */
export const TIMELINE_START_SECONDS = 0.005;
const BACK_BUFFER_SECONDS = 10;
const MAX_MARK_COUNT = 120;

/** Returns undefined in a browser that has neither class. An iPhone has only ManagedMediaSource, from iOS 17.1. */
export function getMediaSourceClass() {
  /** @type {{MediaSource?: typeof MediaSource, ManagedMediaSource?: typeof MediaSource}} */
  const scope = globalThis;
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
export function waitForEvent(target, type) {
  return new Promise((resolve) => target.addEventListener(type, resolve, { once: true }));
}

/**
 * Resolves to a new MediaSource once video has opened it.
 * @param {HTMLVideoElement} video
 */
export async function attachSource(video) {
  const source = new /** @type {typeof MediaSource} */ (getMediaSourceClass())();
  // A ManagedMediaSource does not open while AirPlay is offered.
  video.disableRemotePlayback ||= !globalThis.MediaSource;
  const url = URL.createObjectURL(source);
  video.src = url;
  await waitForEvent(source, "sourceopen");
  URL.revokeObjectURL(url);
  return source;
}

/** One MediaSource, attached to a video element. Calls of append must not overlap. */
export class SegmentBuffer {
  #video;
  #codecs;
  #cues;
  /** @type {MediaSource | null} */
  #source = null;
  /** @type {SourceBuffer | null} */
  #sourceBuffer = null;
  #init = new Uint8Array(0);
  /** End of the last part, on the element's timeline. */
  endTime = TIMELINE_START_SECONDS;
  /** @type {{time: number, captureTime: number, independent: boolean, sequence: bigint}[]} the latest segments */
  #marks = [];

  /**
   * @param {HTMLVideoElement} video
   * @param {string} codecs
   * @param {CueSchedule} cues gets the cues of each part
   */
  constructor(video, codecs, cues) {
    this.#video = video;
    this.#cues = cues;
    this.#codecs = codecs;
  }

  /**
   * A MediaSource can change codec parameters but not its set of tracks, and does not survive a decoding error.
   * @param {string} codecs
   */
  canAppend(codecs) {
    const hasSameTracks = listTrackTypes(codecs) === listTrackTypes(this.#codecs);
    return hasSameTracks && this.#source?.readyState === "open" && !this.#video.error;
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
   * @param {Part} part follows the previous one, unless its index is 0. A segment that comes again replaces itself.
   * @param {string} codecs
   */
  async append(part, codecs) {
    const buffer = (this.#sourceBuffer ??= await this.#createSourceBuffer());
    const fragments = part.index === 0 ? await this.#beginSegment(buffer, part, codecs) : part.payload;
    for (const cue of parseCues(fragments)) {
      this.#cues.addCue({ ...cue, time: cue.time + buffer.timestampOffset });
    }
    buffer.appendBuffer(fragments);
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
    const markIndex = this.#marks.findIndex((mark) => mark.sequence === part.sequence);
    if (markIndex >= 0) {
      this.endTime = this.#marks.splice(markIndex)[0].time;
    }
    const isContinuous = Math.abs(startTime + buffer.timestampOffset - this.endTime) <= CONTINUITY_TOLERANCE_SECONDS;
    if (markIndex >= 0 || !isContinuous || this.#marks.length === 0) {
      buffer.abort(); // the frames do not continue the previous ones, so the browser must wait for a keyframe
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
    const { captureTime, independent, sequence } = part;
    this.#marks.push({ time: this.endTime, captureTime, independent, sequence });
    return fragments;
  }

  async #createSourceBuffer() {
    this.#source = await attachSource(this.#video);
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
