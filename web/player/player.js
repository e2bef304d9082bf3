// The embeddable player. See docs/player.md.

import { formatMimeType, getMediaSourceClass } from "./buffer.js";
import { MODES } from "./delay.js";
import { detachSource } from "./element.js";
import { Playback } from "./playback.js";
import { Viewer } from "./viewer.js";

/** @import Hls from "hls.js" */
/** @import {DelaySettings, Mode} from "./delay.js" */
/** @import {JoinOptions, Status} from "./entrance.js" */
/** @import {Broadcast, Rendition} from "./records.js" */
/** @typedef {JoinOptions & Partial<DelaySettings> & {Hls?: typeof Hls}} PlayerOptions */

/**
 * Plays one stream in a video element until it is closed. It dispatches these CustomEvents: "status" with a Status,
 * "connect" with {relay, cause}, "rendition" with a Rendition, and "renditions" with an array of them.
 */
export class Player extends EventTarget {
  /** @type {Status} */
  status = { state: "connecting" };
  /** @type {Rendition | null} the rendition being received */
  rendition = null;
  /** @type {Rendition[]} of the broadcast, lowest first; empty over HLS */
  renditions = [];
  /** Base URL of the latest relay. */
  relay = "";
  /** @type {"native" | "hls"} */
  transport;
  #controller = new AbortController();
  #preferredRendition;
  /** @type {DelaySettings} */
  #settings;
  /** @type {{setRendition(name: string): void} | null} */
  #viewer = null;
  /** @type {{getCaptureTime(): number} | null} */
  #clock = null;

  /**
   * @param {HTMLVideoElement} video must not have the autoplay attribute: the player decides when to start
   * @param {PlayerOptions} options
   */
  constructor(video, options) {
    super();
    if (!Array.isArray(options.relays) || options.relays.length === 0 || !options.stream) {
      throw new TypeError("options.relays must list at least one base URL, and options.stream must name a stream");
    }
    this.#settings = { mode: "smooth", bufferSeconds: options.bufferSeconds };
    this.setMode(options.mode ?? "smooth");
    this.#preferredRendition = options.rendition ?? "";
    this.transport = options.Hls || !getMediaSourceClass() ? "hls" : "native";
    this.#run(video, { ...options, relays: options.relays.map((relay) => relay.replace(/\/$/, "")) }).catch((error) => this.#reportError(error));
  }

  get mode() {
    return this.#settings.mode;
  }

  /** The name given to setRendition, or "" for the highest. */
  get preferredRendition() {
    return this.#preferredRendition;
  }

  /**
   * Takes effect at once, or over HLS at the next join.
   * @param {Mode} mode
   */
  setMode(mode) {
    if (!Object.hasOwn(MODES, mode)) {
      throw new TypeError(`mode is ${JSON.stringify(mode)}, expected "smooth" or "realtime"`);
    }
    this.#settings.mode = mode;
  }

  /**
   * Switches at the next keyframe. The player still steps down on a slow link.
   * @param {string} name of one of renditions, or "" for the highest
   */
  setRendition(name) {
    this.#preferredRendition = name;
    this.#viewer?.setRendition(name);
  }

  /** Returns the seconds from the current frame's capture until now, or NaN. It trusts this device's clock. */
  getLatency() {
    return Date.now() / 1000 - (this.#clock?.getCaptureTime() ?? NaN);
  }

  /** Closes the connection and detaches from the element. No event follows. */
  close() {
    this.#controller.abort();
  }

  /**
   * @param {HTMLVideoElement} video
   * @param {PlayerOptions} options
   */
  async #run(video, options) {
    const { signal } = this.#controller;
    signal.addEventListener("abort", () => detachSource(video));
    await null; // the caller adds its listeners
    this.#emitEvent("status", this.status);
    const listener = {
      onStatus: (/** @type {Status} */ status) => this.#setStatus(status),
      onConnect: (/** @type {string} */ relay, /** @type {string} */ cause) => {
        this.relay = relay;
        this.#emitEvent("connect", { relay, cause });
      },
    };
    if (this.transport === "hls") {
      // hls.js needs a MediaSource too.
      const library = options.Hls?.isSupported() ? options.Hls : undefined;
      if (!library && !video.canPlayType("application/vnd.apple.mpegurl")) {
        throw new Error("This browser cannot show live video.");
      }
      const { HlsViewer } = await import("./hlsviewer.js");
      const viewer = new HlsViewer(video, { ...options, Hls: library, rendition: this.#preferredRendition }, this.#settings, listener, signal);
      this.#viewer = this.#clock = viewer;
      return viewer.run();
    }
    const playback = new Playback(video, this.#settings, signal);
    const viewer = new Viewer(
      { ...options, rendition: this.#preferredRendition },
      {
        ...listener,
        onBroadcast: (broadcast) => this.#checkBroadcast(broadcast),
        onPart: (part, rendition) => {
          this.#setCurrentRendition(rendition);
          playback.addPart(part, rendition.codecs ?? "").catch((error) => this.#reportError(new Error("The video could not be decoded.", { cause: error })));
        },
      },
      signal,
    );
    [this.#viewer, this.#clock] = [viewer, playback];
    return viewer.run();
  }

  /**
   * Returns why broadcast cannot be played, or "".
   * @param {Broadcast} broadcast
   */
  #checkBroadcast({ format, renditions }) {
    if (format !== "fmp4") {
      return "This stream carries no video yet.";
    }
    if (JSON.stringify(renditions) !== JSON.stringify(this.renditions)) {
      if (!renditions.some(({ codecs = "" }) => getMediaSourceClass()?.isTypeSupported(formatMimeType(codecs)))) {
        return `This browser lacks the codecs ${renditions[0].codecs}.`;
      }
      this.renditions = renditions;
      this.#emitEvent("renditions", renditions);
    }
    return "";
  }

  /** @param {Rendition} rendition */
  #setCurrentRendition(rendition) {
    if (rendition.name !== this.rendition?.name || rendition.codecs !== this.rendition.codecs) {
      this.rendition = rendition;
      this.#emitEvent("rendition", rendition);
    }
  }

  /** @param {Status} status */
  #setStatus(status) {
    if (!this.#controller.signal.aborted && (status.state !== this.status.state || status.message !== this.status.message || status.state === "queued")) {
      this.status = status;
      this.#emitEvent("status", status);
    }
  }

  /** @param {Error} error */
  #reportError(error) {
    this.#setStatus({ state: "error", message: error.message, detail: String(error.cause ?? "") });
    this.close();
  }

  /**
   * @param {string} type
   * @param {object} detail
   */
  #emitEvent(type, detail) {
    if (!this.#controller.signal.aborted) {
      this.dispatchEvent(new CustomEvent(type, { detail }));
    }
  }
}

/**
 * Returns an English sentence to show over the picture, or "" if there is nothing to say.
 * @param {Status} status
 */
export function describeStatus({ state, estimatedWaitMs, message }) {
  const seconds = Math.ceil((estimatedWaitMs ?? 0) / 1000);
  const wait = seconds > 0 ? ` Estimated wait: ${seconds < 120 ? `${seconds} s` : `${Math.round(seconds / 60)} min`}.` : "";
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
