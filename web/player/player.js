// The embeddable player for Vokalo's native protocol. See docs/video.md.

import { formatMimeType } from "./buffer.js";
import { DEFAULT_BUFFER_SECONDS, Playback } from "./playback.js";
import { Viewer } from "./viewer.js";

/** @import {Rendition, Segment} from "./records.js" */
/** @import {Status, ViewerOptions} from "./viewer.js" */

/**
 * Plays one stream in a video element until it is closed. It dispatches these CustomEvents:
 * "status" with a Status, "connect" with {relay, cause}, and "rendition" with a Rendition.
 */
export class Player extends EventTarget {
  /** @type {Status} */
  status = { state: "connecting" };
  /** @type {Rendition | null} the rendition being received */
  rendition = null;
  /** Base URL of the latest relay. */
  relay = "";
  #controller = new AbortController();
  #playback;

  /**
   * @param {HTMLVideoElement} video must not have the autoplay attribute: the player decides when to start
   * @param {ViewerOptions & {bufferSeconds?: number}} options
   */
  constructor(video, options) {
    super();
    const { signal } = this.#controller;
    if (!Array.isArray(options.relays) || options.relays.length === 0 || !options.stream) {
      throw new TypeError("options.relays must list at least one base URL, and options.stream must name a stream");
    }
    this.#playback = new Playback(video, options.bufferSeconds ?? DEFAULT_BUFFER_SECONDS, signal);
    const viewer = new Viewer(
      { ...options, relays: options.relays.map((relay) => relay.replace(/\/$/, "")) },
      {
        onStatus: (status) => this.#setStatus(status),
        onConnect: (relay, cause) => {
          this.relay = relay;
          this.#emitEvent("connect", { relay, cause });
        },
        onSegment: (segment, rendition, format) => this.#addSegment(segment, rendition, format),
      },
      signal,
    );
    viewer.run().catch((error) => this.#reportError(error));
  }

  /** Returns the seconds from the current frame's capture until now, or NaN. It trusts this device's clock. */
  getLatency() {
    return Date.now() / 1000 - this.#playback.getCaptureTime();
  }

  /** Closes the connection and detaches from the element. No event follows. */
  close() {
    this.#controller.abort();
  }

  /**
   * @param {Segment} segment
   * @param {Rendition} rendition
   * @param {string} format
   */
  #addSegment(segment, rendition, format) {
    const codecs = rendition.codecs ?? "";
    if (format !== "fmp4") {
      throw new Error(`this stream has format "${format}", which carries no video`);
    }
    if (rendition.name !== this.rendition?.name || rendition.codecs !== this.rendition.codecs) {
      if (!globalThis.MediaSource?.isTypeSupported(formatMimeType(codecs))) {
        throw new Error(`this browser cannot play ${codecs} through MediaSource; use the HLS address`);
      }
      this.rendition = rendition;
      this.#emitEvent("rendition", rendition);
    }
    this.#playback.addSegment(segment, codecs).catch((error) => this.#reportError(error));
  }

  /** @param {Status} status */
  #setStatus(status) {
    if (!this.#controller.signal.aborted && (status.state !== this.status.state || status.state === "queued")) {
      this.status = status;
      this.#emitEvent("status", status);
    }
  }

  /** @param {Error} error */
  #reportError(error) {
    this.#setStatus({ state: "error", message: error.message });
    this.close();
  }

  /**
   * @param {string} type
   * @param {object} detail
   */
  #emitEvent(type, detail) {
    this.dispatchEvent(new CustomEvent(type, { detail }));
  }
}

/**
 * Returns an English sentence to show over the picture, or "" if there is nothing to say.
 * @param {Status} status
 */
export function describeStatus({ state, estimatedWaitMs, message }) {
  const wait = estimatedWaitMs ? ` Estimated wait: ${Math.ceil(estimatedWaitMs / 1000)} s.` : "";
  return {
    connecting: "Connecting…",
    queued: `You are in the queue.${wait}`,
    live: "",
    host_reconnecting: "Host reconnecting…",
    offline: "Nobody is broadcasting yet.",
    ended: "The broadcast has ended.",
    error: `Cannot play: ${message}`,
  }[state];
}
