// Plays HLS through hls.js or the browser's own player. Neither reports a refusal, keeps a queue ticket
// or follows the next broadcast by itself, so this module does.

import { detachSource, startPlaying } from "./element.js";
import { Entrance } from "./entrance.js";

/** @import Hls from "hls.js" */
/** @import {DelaySettings} from "./delay.js" */
/** @import {JoinOptions} from "./entrance.js" */
/** @import {Refusal} from "./race.js" */
/** @import {ViewerListener} from "./viewer.js" */

const JOIN_TIMEOUT_MS = 3000;
/** A browser's own player may wait indefinitely for a relay that has gone. */
const NATIVE_STALL_TIMEOUT_MS = 15_000;
const NO_RETRY = { maxNumRetry: 0, retryDelayMs: 0, maxRetryDelayMs: 0 };
/** @type {Refusal} */
const UNAVAILABLE = { code: "unavailable" };
/** @type {Refusal} */
const ENDED = { code: "ended" };

const COMMON_CONFIG = {
  maxLiveSyncPlaybackRate: 1.1,
  liveSyncOnStallIncrease: 0,
  // A retry without the ticket of its refusal would lose the position in the queue.
  manifestLoadPolicy: { default: { maxTimeToFirstByteMs: JOIN_TIMEOUT_MS, maxLoadTimeMs: JOIN_TIMEOUT_MS, timeoutRetry: NO_RETRY, errorRetry: NO_RETRY } },
  fragLoadPolicy: {
    default: {
      maxTimeToFirstByteMs: 1500,
      maxLoadTimeMs: 3000,
      timeoutRetry: { maxNumRetry: 2, retryDelayMs: 0, maxRetryDelayMs: 0 },
      errorRetry: { maxNumRetry: 2, retryDelayMs: 200, maxRetryDelayMs: 500 },
    },
  },
};
/** Realtime mode uses Low-Latency HLS. */
const MODE_CONFIGS = { smooth: { liveSyncDuration: 2.5, liveMaxLatencyDuration: 4.5 }, realtime: { liveSyncDuration: 0.9, liveMaxLatencyDuration: 2.5 } };

/**
 * @param {string | undefined} body of an error response
 * @param {string | undefined} url that answered
 * @returns {Refusal}
 */
function parseRefusal(body, url) {
  try {
    const refusal = JSON.parse(body ?? "");
    return typeof refusal.code === "string" ? { ...refusal, relay: new URL(url ?? "").origin } : UNAVAILABLE;
  } catch {
    return UNAVAILABLE;
  }
}

export class HlsViewer {
  #video;
  #options;
  #settings;
  #listener;
  #signal;
  #entrance;
  #preference;
  /** @type {Hls | null} the instance that is attached to the element */
  #hls = null;
  /** Ends the current playback, to join again. */
  #rejoin = () => {};

  /**
   * @param {HTMLVideoElement} video
   * @param {JoinOptions & {Hls?: typeof Hls}} options without Hls, the browser's own player is used
   * @param {DelaySettings} settings read at each join
   * @param {Pick<ViewerListener, "onStatus" | "onConnect">} listener
   * @param {AbortSignal} signal
   */
  constructor(video, options, settings, listener, signal) {
    this.#video = video;
    this.#options = options;
    this.#settings = settings;
    this.#listener = listener;
    this.#signal = signal;
    this.#preference = options.rendition ?? "";
    this.#entrance = new Entrance(options, listener.onStatus, signal);
    signal.addEventListener("abort", () => this.#hls?.destroy());
    video.addEventListener("playing", () => this.#entrance.recordPlayback(), { signal });
  }

  /** Returns the Unix time in seconds at which the current frame was captured, or NaN. */
  getCaptureTime() {
    const video = /** @type {HTMLVideoElement & {getStartDate?: () => Date}} */ (this.#video);
    return this.#hls ? Number(this.#hls.playingDate ?? NaN) / 1000 : Number(video.getStartDate?.()) / 1000 + video.currentTime;
  }

  /**
   * Joins again with another highest rendition.
   * @param {string} name
   */
  setRendition(name) {
    if (name !== this.#preference) {
      this.#preference = name;
      this.#rejoin();
    }
  }

  /** Plays until the signal aborts. After a broadcast ends, it waits for the next. Rejects on a permanent refusal. */
  async run() {
    await this.#entrance.refreshToken();
    const { Hls: library, acceptLower = true } = this.#options;
    /** @type {Refusal | null} */
    let refusal = null;
    for (let failureCount = 0; !this.#signal.aborted; ) {
      const relays = this.#entrance.listRelays();
      /** @type {string} */
      const relay = (refusal?.code === "queued" && refusal.relay) || relays[failureCount % relays.length];
      const target = this.#entrance.formatTarget("index.m3u8", {
        rendition: this.#preference,
        ticket: this.#entrance.ticket,
        steering: library ? "1" : "",
        lower: library && acceptLower ? "1" : "",
        latency: library && this.#settings.mode === "realtime" ? "low" : "",
      });
      refusal = library ? await this.#playWithLibrary(library, relay + target) : await this.#playNatively(relay + target, refusal === null);
      if (refusal && !this.#signal.aborted) {
        failureCount += refusal.code === "unavailable" ? 1 : 0;
        await this.#entrance.handleRefusal(refusal);
      }
    }
  }

  /**
   * Resolves to why playback is over or did not start, or to null if the caller asked for that.
   * @param {(finish: (refusal: Refusal | null) => void, signal: AbortSignal) => void} start
   * @returns {Promise<Refusal | null>}
   */
  #watchPlayback(start) {
    const controller = new AbortController();
    return new Promise((resolve) => {
      this.#rejoin = () => resolve(null);
      this.#signal.addEventListener("abort", this.#rejoin, { signal: controller.signal });
      start(resolve, controller.signal);
    }).finally(() => controller.abort());
  }

  /** @param {string} url of the multivariant playlist, after redirects */
  #recordAdmission(url) {
    this.#entrance.ticket = "";
    this.#listener.onConnect(new URL(url).origin, "join");
  }

  /**
   * The previous instance keeps its last picture on the element until this one is admitted.
   * @param {typeof Hls} library
   * @param {string} url
   */
  async #playWithLibrary(library, url) {
    const hls = new library({ ...COMMON_CONFIG, ...MODE_CONFIGS[this.#settings.mode] });
    const refusal = await this.#watchPlayback((finish, signal) => {
      hls.on(library.Events.ERROR, (_, error) => {
        if (error.fatal) {
          const request = /** @type {XMLHttpRequest | undefined} */ (error.networkDetails);
          finish(hls === this.#hls ? UNAVAILABLE : parseRefusal(request?.responseText, request?.responseURL));
        }
      });
      hls.on(library.Events.MANIFEST_LOADED, (_, manifest) => this.#recordAdmission(manifest.url));
      hls.on(library.Events.MANIFEST_PARSED, () => {
        this.#hls?.destroy();
        this.#hls = hls;
        hls.attachMedia(this.#video);
        this.#video.addEventListener("canplay", () => startPlaying(this.#video), { signal, once: true });
        this.#video.addEventListener("ended", () => finish(ENDED), { signal });
      });
      hls.loadSource(url);
    });
    if (hls !== this.#hls) {
      hls.destroy();
    } else if (!this.#signal.aborted) {
      hls.stopLoad();
    }
    return refusal;
  }

  /**
   * An element does not say why a source failed, so after a failure the multivariant playlist is fetched here. That
   * request is the admission, so the element then gets the media playlist of its session.
   * @param {string} url
   * @param {boolean} isFirstAttempt
   */
  async #playNatively(url, isFirstAttempt) {
    if (isFirstAttempt) {
      const refusal = await this.#playSource(url);
      if (refusal !== UNAVAILABLE) {
        return refusal;
      }
    }
    try {
      const response = await fetch(url, { cache: "no-store", credentials: "omit", signal: AbortSignal.timeout(JOIN_TIMEOUT_MS) });
      const body = await response.text();
      if (!response.ok || this.#signal.aborted) {
        return parseRefusal(body, response.url);
      }
      const variants = [...body.matchAll(/^#EXT-X-STREAM-INF:BANDWIDTH=(\d+).*\n(.+)$/gm)].sort((a, b) => Number(b[1]) - Number(a[1]));
      this.#recordAdmission(response.url);
      return await this.#playSource(new URL(variants[0][2], response.url).href);
    } catch {
      return UNAVAILABLE;
    }
  }

  /** @param {string} url */
  async #playSource(url) {
    const video = this.#video;
    let timer = 0;
    const refusal = await this.#watchPlayback((finish, signal) => {
      const restartTimer = () => {
        clearTimeout(timer);
        timer = setTimeout(() => (video.paused ? restartTimer() : finish(UNAVAILABLE)), NATIVE_STALL_TIMEOUT_MS);
      };
      video.addEventListener("timeupdate", restartTimer, { signal });
      video.addEventListener("error", () => finish(UNAVAILABLE), { signal });
      video.addEventListener("ended", () => finish(ENDED), { signal });
      video.src = url;
      restartTimer();
      startPlaying(video);
    });
    clearTimeout(timer);
    if (refusal === UNAVAILABLE) {
      detachSource(video);
    }
    return refusal;
  }
}
