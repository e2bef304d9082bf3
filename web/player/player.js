// The embeddable player. See docs/guides/player.md.

import { formatMimeType, getMediaSourceClass } from "./buffer.js";
import { CueSchedule, followCues } from "./cues.js";
import { MODES } from "./delay.js";
import { getDiscovery } from "./discovery.js";
import { detachSource, resumeAfterSuspension, watchPicture } from "./element.js";
import { HlsViewer } from "./hlsviewer.js";
import { Playback } from "./playback.js";
import { Preload } from "./preload.js";
import { Replay } from "./replay.js";
import { SessionStats } from "./stats.js";
import { Viewer } from "./viewer.js";

/** @import Hls from "hls.js" */
/** @import {Cue} from "./cues.js" */
/** @import {DelaySettings, Mode} from "./delay.js" */
/** @import {JoinOptions, Status} from "./entrance.js" */
/** @import {Broadcast, Rendition} from "./records.js" */
/** @import {ViewerListener} from "./viewer.js" */

/**
 * @typedef {JoinOptions & {mode?: Mode, bufferSeconds?: number, Hls?: typeof Hls, sendsReports?: boolean}
 *   & ReplayOptions} PlayerOptions
 * @typedef {{replay?: string, startDate?: number}} ReplayOptions
 * @typedef {Pick<ViewerListener, "onStatus" | "onConnect">} Listener
 */

/**
 * Plays one stream at a time in a video element until it is closed. It dispatches these CustomEvents: "status" with
 * a Status, "connect" with {relay, cause}, "rendition" with a Rendition, "renditions" with an array of them, and
 * "cue" with a Cue.
 */
export class Player extends EventTarget {
  /** @type {Status} */
  status = { state: "connecting" };
  /** @type {Rendition | null} the rendition being received */
  rendition = null;
  /** @type {Rendition[]} of the broadcast, lowest first; empty over HLS */
  renditions = [];
  /** @type {Cue | null} the latest cue of the show */
  cue = null;
  /** Base URL of the latest relay. */
  relay = "";
  /** @type {"native" | "hls"} */
  transport;
  #video;
  #options;
  /** Ends the playback of the current stream. */
  #controller = new AbortController();
  #isClosed = false;
  #preferredRendition;
  /** @type {DelaySettings} */
  #settings;
  /** @type {{setRendition(name: string): void} | null} */
  #viewer = null;
  /** @type {{getLatency(): number, getBitrate?(): number} | null} */
  #clock = null;
  /** @type {Replay | null} */
  #replay = null;
  /** @type {Status} what the transport has last reported */
  #transportStatus = this.status;
  #isFrozen = false;
  /** @type {Preload | null} */
  #preload = null;
  /** @type {SessionStats} */
  #stats;

  /**
   * @param {HTMLVideoElement} video must not have the autoplay attribute: the player decides when to start
   * @param {PlayerOptions} options
   */
  constructor(video, options) {
    super();
    if (!Array.isArray(options.relays) || options.relays.length === 0 || !options.stream) {
      throw new TypeError("options.relays must list at least one base URL, and options.stream must name a stream");
    }
    this.#video = video;
    const trimSlashes = (/** @type {string[]} */ relays) => relays.map((relay) => relay.replace(/\/$/, ""));
    const backupRelays = trimSlashes(options.backupRelays ?? []);
    this.#options = { ...options, relays: trimSlashes(options.relays), backupRelays };
    this.#settings = { mode: "smooth", bufferSeconds: options.bufferSeconds };
    this.setMode(options.mode ?? "smooth");
    this.#preferredRendition = options.rendition ?? "";
    this.transport = options.Hls || !getMediaSourceClass() ? "hls" : "native";
    this.#stats = this.#createStats();
    this.#startStream();
  }

  get stream() {
    return this.#options.stream;
  }

  /**
   * Leaves the current stream and plays another in the same element, with the same mode, sound and listeners.
   * @param {string} stream
   * @param {Pick<PlayerOptions, "token" | "replay" | "startDate">} [options] without a token, the previous one is used
   */
  setStream(stream, { token = this.#options.token, replay, startDate } = {}) {
    this.#checkStream(stream);
    this.#stopStream();
    this.#controller = new AbortController();
    this.#options = { ...this.#options, stream, token, replay, startDate };
    this.status = this.#transportStatus = { state: "connecting" };
    this.rendition = this.cue = this.#viewer = this.#clock = this.#replay = null;
    this.renditions = [];
    this.#isFrozen = false;
    this.#stats = this.#createStats();
    this.#startStream();
  }

  /**
   * Receives the lowest rendition of stream for up to 30 s, so that setStream shows it at once. It replaces an earlier
   * preload, and does nothing over HLS.
   * @param {string} stream
   * @param {Pick<PlayerOptions, "token">} [options] without a token, the current one is used
   */
  preloadStream(stream, { token = this.#options.token } = {}) {
    this.#checkStream(stream);
    if (this.transport === "native" && !(this.#preload?.isOpen && this.#preload.stream === stream)) {
      this.#preload?.close();
      const options = { ...this.#options, stream, token, rendition: this.renditions[0]?.name };
      this.#preload = new Preload(options, (broadcast) => describeUnplayable(broadcast) === "");
    }
  }

  /** @param {string} stream */
  #checkStream(stream) {
    if (!stream || typeof stream !== "string") {
      throw new TypeError(`stream is ${JSON.stringify(stream)}, expected a stream's name`);
    }
    if (this.#isClosed) {
      throw new Error("the player is closed");
    }
  }

  get mode() {
    return this.#settings.mode;
  }

  /** The name given to setRendition, or "" for the highest. */
  get preferredRendition() {
    return this.#preferredRendition;
  }

  /**
   * Takes effect at once. Over HLS, realtime gets parts only from the next join.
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

  /** Returns the seconds from the current frame's capture until now, or NaN. */
  getLatency() {
    return this.#clock?.getLatency() ?? NaN;
  }

  /** A random ID of the current stream's playback. */
  get sessionId() {
    return this.#stats.sessionId;
  }

  /** Returns what the viewer has experienced of the current stream. A number that is not known is NaN. */
  getStats() {
    return this.#stats.getStats();
  }

  #createStats() {
    const getState = () => ({
      state: this.#transportStatus.state,
      isFrozen: this.#isFrozen,
      rendition: this.rendition?.name ?? "",
      bitrate: this.rendition?.bitrate ?? this.#clock?.getBitrate?.() ?? NaN,
      delayMs: 1000 * this.getLatency(),
    });
    const stats = new SessionStats(this.#video, getState, this.#controller.signal);
    stats.reportUrl = this.#formatReportUrl(this.#options.relays[0]); // the browser's own HLS player names no relay
    return stats;
  }

  /** @param {string} relay */
  #formatReportUrl(relay) {
    const { stream, replay, sendsReports = true } = this.#options;
    return sendsReports && replay === undefined ? `${relay}/v1/streams/${encodeURIComponent(stream)}/reports` : "";
  }

  /** Returns the date of a recording's current position, in Unix milliseconds, or NaN. */
  getDate() {
    return this.#replay?.getDate() ?? NaN;
  }

  /**
   * Seeks in a recording. A date outside it means its start or its end.
   * @param {number} date in Unix milliseconds
   */
  seekToDate(date) {
    if (!Number.isFinite(date) || this.#options.replay === undefined) {
      throw new TypeError(`date is ${date}, expected Unix milliseconds and a player with options.replay`);
    }
    this.#options.startDate &&= date; // until there is a #replay
    this.#replay?.seekToDate(date);
  }

  /** Closes the connection and detaches from the element. No event follows. */
  close() {
    this.#isClosed = true;
    this.#preload?.close();
    this.#stopStream();
  }

  #stopStream() {
    if (!this.#controller.signal.aborted) {
      this.#controller.abort();
      detachSource(this.#video);
    }
  }

  #startStream() {
    const { signal } = this.#controller;
    const { stream, replay } = this.#options;
    const preload = this.#preload?.stream === stream && replay === undefined ? this.#preload : null;
    if (preload) {
      this.#preload = null;
      signal.addEventListener("abort", () => preload.close());
    }
    this.#run(signal, preload).catch((error) => signal.aborted || this.#reportError(error));
  }

  /**
   * @param {AbortSignal} signal
   * @param {Preload | null} preload of the stream
   */
  async #run(signal, preload) {
    await null; // the caller adds its listeners
    if (signal.aborted) {
      return;
    }
    this.#emitEvent("status", this.status);
    if (signal.aborted) {
      return;
    }
    const video = this.#video;
    const options = { ...this.#options, rendition: this.#preferredRendition };
    const cues = new CueSchedule(options.replay !== undefined);
    followCues(video, cues, (cue) => signal.aborted || this.#emitEvent("cue", (this.cue = cue)), signal);
    watchPicture(video, (isFrozen) => this.#setFrozen(isFrozen), signal);
    resumeAfterSuspension(video, signal);
    let isShowOver = false;
    /** @type {Listener} */
    const listener = {
      onStatus: (status) => {
        if (signal.aborted) {
          return;
        }
        const hasEnded = status.state === "ended";
        // The ended show's last cues still fire while its buffer plays.
        if (options.replay === undefined && (hasEnded || this.#transportStatus.state === "ended")) {
          this.cue = null;
          if (hasEnded) {
            cues.forgetShow();
            isShowOver = true;
          }
        }
        this.#setTransportStatus(status);
      },
      onConnect: (relay, cause) => {
        if (signal.aborted) {
          return;
        }
        // Unlike the next status, this precedes the next show's media.
        if (isShowOver) {
          isShowOver = false;
          cues.dropUnfiredCues();
        }
        if (cause !== "join" && relay !== this.relay) {
          getDiscovery(options.relays).connectedRelay = ""; // it may have failed, and a resume port admits nobody
        }
        this.#stats.reportUrl = cause === "overflow" ? "" : this.#formatReportUrl(relay);
        this.#emitEvent("connect", { relay: (this.relay = relay), cause });
      },
    };
    // hls.js needs a MediaSource too.
    const library = options.Hls?.isSupported() ? options.Hls : undefined;
    if (this.transport === "hls" && !library && !video.canPlayType("application/vnd.apple.mpegurl")) {
      throw new Error("This browser cannot show live video.");
    }
    if (options.replay !== undefined) {
      this.#replay = new Replay(video, { ...options, replay: options.replay }, cues, listener.onStatus, signal);
      return this.#replay.run();
    }
    if (this.transport === "native") {
      return this.#runNative(options, cues, listener, signal, preload);
    }
    const viewer = new HlsViewer(video, { ...options, Hls: library }, this.#settings, cues, listener, signal);
    this.#viewer = this.#clock = viewer;
    return viewer.run();
  }

  /**
   * @param {PlayerOptions} options
   * @param {CueSchedule} cues
   * @param {Listener} listener
   * @param {AbortSignal} signal
   * @param {Preload | null} preload
   */
  #runNative(options, cues, listener, signal, preload) {
    /** @type {() => DelaySettings} A CDN delivers whole segments at uneven times, which needs smooth's margin. */
    const getSettings = () => (viewer.isAtCdn ? { ...this.#settings, mode: "smooth" } : this.#settings);
    const playback = new Playback(this.#video, getSettings, cues, signal);
    /** @param {Error} cause */
    const handleFailure = (cause) =>
      signal.aborted || this.#reportError(new Error("The video could not be decoded.", { cause }));
    /** @type {ViewerListener} */
    const viewerListener = {
      ...listener,
      onBroadcast: (broadcast) => (signal.aborted ? "" : this.#checkBroadcast(broadcast)),
      onPart: (part, rendition) => {
        if (!signal.aborted) {
          playback.addPart(part, rendition.codecs ?? "").catch(handleFailure);
          this.#setCurrentRendition(rendition);
        }
      },
    };
    const viewer = preload?.isOpen ? preload.viewer : new Viewer(options, viewerListener, signal);
    this.#viewer = viewer;
    this.#clock = playback;
    return preload?.isOpen ? preload.adopt(viewerListener, this.#preferredRendition) : viewer.run();
  }

  /**
   * Returns why broadcast cannot be played, or "".
   * @param {Broadcast} broadcast
   */
  #checkBroadcast(broadcast) {
    const { renditions } = broadcast;
    const message = describeUnplayable(broadcast);
    if (message === "" && JSON.stringify(renditions) !== JSON.stringify(this.renditions)) {
      this.renditions = renditions;
      this.#emitEvent("renditions", renditions);
    }
    return message;
  }

  /** @param {Rendition} rendition */
  #setCurrentRendition(rendition) {
    if (rendition.name !== this.rendition?.name || rendition.codecs !== this.rendition.codecs) {
      this.rendition = rendition;
      this.#emitEvent("rendition", rendition);
    }
  }

  /** @param {Status} status */
  #setTransportStatus(status) {
    this.#transportStatus = status;
    this.#publishStatus();
  }

  /** @param {boolean} isFrozen */
  #setFrozen(isFrozen) {
    this.#isFrozen = isFrozen;
    if (this.#transportStatus.state === "live") {
      this.#publishStatus();
    }
  }

  /** The state is live only while the picture moves, whatever the transport receives. */
  #publishStatus() {
    const isStalled = this.#transportStatus.state === "live" && this.#isFrozen;
    /** @type {Status} */
    const status = isStalled ? { state: "connecting" } : this.#transportStatus;
    if (status.state !== this.status.state || status.message !== this.status.message || status.state === "queued") {
      this.status = status;
      this.#emitEvent("status", status);
    }
  }

  /** @param {Error} error */
  #reportError(error) {
    const controller = this.#controller;
    this.#setTransportStatus({ state: "error", message: error.message, detail: String(error.cause ?? "") });
    if (controller === this.#controller) {
      this.#stopStream(); // unless a listener has chosen another stream
    }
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
 * Returns why this browser cannot play broadcast, or "".
 * @param {Broadcast} broadcast
 */
function describeUnplayable({ format, renditions }) {
  if (format !== "fmp4") {
    return "This stream carries no video yet.";
  }
  const mediaSource = getMediaSourceClass();
  const isSupported = renditions.some(({ codecs = "" }) => mediaSource?.isTypeSupported(formatMimeType(codecs)));
  return isSupported ? "" : `This browser lacks the codecs ${renditions[0].codecs}.`;
}

/**
 * Returns an English sentence to show over the picture, or "" if there is nothing to say.
 * @param {Status} status
 */
export function describeStatus({ state, estimatedWaitMs, message }) {
  const seconds = Math.ceil((estimatedWaitMs ?? 0) / 1000);
  const duration = seconds < 120 ? `${seconds} s` : `${Math.round(seconds / 60)} min`;
  const wait = seconds > 0 ? ` Estimated wait: ${duration}.` : "";
  return {
    connecting: "Connecting…",
    queued: `You are in the queue.${wait}`,
    live: "",
    host_reconnecting: "Host reconnecting…",
    offline: "Nobody is broadcasting right now.",
    ended: message ? `Cannot check for a new broadcast. ${message}` : "The broadcast has ended.",
    error: `Cannot play: ${message}`,
  }[state];
}
