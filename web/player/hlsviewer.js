// Plays HLS through hls.js or the browser's own player. Neither reports a refusal, keeps a queue ticket
// or follows the next broadcast by itself, so this module does.

import { Answer } from "./body.js";
import { sleep } from "./damping.js";
import { detachSource, startPlaying } from "./element.js";
import { Entrance } from "./entrance.js";
import { parseInline } from "./hlsinline.js";
import { LibraryPlayback } from "./hlslibrary.js";
import { HlsSession, SessionError } from "./hlssession.js";
import { UNREACHABLE } from "./race.js";
import { StepDownPolicy } from "./stepdown.js";

/** @import Hls from "hls.js" */
/** @import {CueSchedule} from "./cues.js" */
/** @import {DelaySettings} from "./delay.js" */
/** @import {JoinOptions} from "./entrance.js" */
/** @import {Outcome} from "./hlslibrary.js" */
/** @import {Refusal} from "./race.js" */
/** @import {ViewerListener} from "./viewer.js" */

const JOIN_BODY_TIMEOUT_MS = 3000;
/** A browser's own player may wait indefinitely for a relay that has gone. Its start may wait for two keyframes. */
const ELEMENT_START_TIMEOUT_MS = 20_000;
const ELEMENT_STALL_TIMEOUT_MS = 6000;
/** Playback that fails sooner than this is restarted after a backoff, and not at once. */
const MIN_PLAYBACK_MS = 5000;
/** After this many such failures in a row, a join is tried. The session is kept unless that succeeds. */
const MAX_FAILURE_COUNT = 3;

export class HlsViewer {
  #video;
  #options;
  #settings;
  #cues;
  #listener;
  #signal;
  #entrance;
  #preference;
  #hasNewPreference = false;
  #stepDown = new StepDownPolicy();
  /** @type {HlsSession | null} it outlives a failure of playback, since it needs no token */
  #session = null;
  /** @type {LibraryPlayback | null} keeps its last picture on the element until the next one starts */
  #playback = null;
  /** @type {string[]} the relay that has queued the viewer, if any */
  #candidates = [];
  /** Ends the current playback, to join again. */
  #interrupt = () => {};

  /**
   * @param {HTMLVideoElement} video
   * @param {JoinOptions & {Hls?: typeof Hls}} options without Hls, the browser's own player is used
   * @param {DelaySettings} settings
   * @param {CueSchedule} cues
   * @param {Pick<ViewerListener, "onStatus" | "onConnect">} listener
   * @param {AbortSignal} signal
   */
  constructor(video, options, settings, cues, listener, signal) {
    this.#video = video;
    this.#options = options;
    this.#settings = settings;
    this.#cues = cues;
    this.#listener = listener;
    this.#signal = signal;
    this.#preference = options.rendition ?? "";
    this.#entrance = new Entrance(options, listener.onStatus, signal);
    signal.addEventListener("abort", () => {
      this.#interrupt();
      this.#playback?.close();
    });
    if (!options.Hls) {
      video.addEventListener("playing", () => this.#entrance.recordPlayback(), { signal });
    }
  }

  /** Returns the seconds since the current frame was captured, or NaN. */
  getLatency() {
    const video = /** @type {HTMLVideoElement & {getStartDate?: () => Date}} */ (this.#video);
    return this.#playback?.getLatency() ?? (Date.now() - Number(video.getStartDate?.())) / 1000 - video.currentTime;
  }

  /** Returns the bit/s of the variant being received, or NaN. */
  getBitrate() {
    return this.#playback?.getBitrate() ?? NaN;
  }

  /**
   * Joins again with another highest rendition. If that is refused, the session continues with at most that rendition.
   * @param {string} name
   */
  setRendition(name) {
    if (name !== this.#preference) {
      this.#preference = name;
      this.#stepDown = new StepDownPolicy();
      this.#hasNewPreference = true;
      this.#interrupt();
    }
  }

  /** Plays until the signal aborts. After a broadcast ends, it waits for the next. Rejects on a permanent refusal. */
  async run() {
    await this.#entrance.refreshToken();
    // Given the entry URL, the browser's own player adapts and fails over by itself, but reports no refusal.
    if (!this.#options.Hls && !this.#signal.aborted) {
      const outcome = await this.#playSource(this.#entrance.listRelays()[0] + this.#formatTarget());
      await (outcome === "ended" && this.#entrance.handleRefusal({ code: "ended" }));
    }
    let failureCount = 0;
    while (!this.#signal.aborted) {
      const prefersJoin = this.#hasNewPreference || failureCount >= MAX_FAILURE_COUNT;
      this.#hasNewPreference = false;
      const refusal = await this.#acquireSession(prefersJoin);
      if (this.#signal.aborted) {
        return;
      }
      if (refusal) {
        this.#candidates = refusal.code !== "unavailable" && refusal.relay ? [refusal.relay] : [];
        await this.#entrance.handleRefusal(refusal);
        continue;
      }
      if (this.#hasNewPreference) {
        continue;
      }
      const startedAt = performance.now();
      const outcome = await this.#playSession(/** @type {HlsSession} */ (this.#session));
      const hasFailedEarly = outcome === "failed" && performance.now() - startedAt < MIN_PLAYBACK_MS;
      failureCount = hasFailedEarly ? failureCount + 1 : 0;
      if (outcome === "ended") {
        this.#session = null;
      }
      if (outcome === "ended" || hasFailedEarly) {
        await this.#entrance.handleRefusal(hasFailedEarly ? UNREACHABLE : { code: "ended" });
      } else if (outcome === "failed") {
        await sleep(Math.random() * 500); // a fault that hits many viewers does not bring them back at one instant
      }
    }
  }

  #formatTarget() {
    const { Hls: library, acceptLower = true } = this.#options;
    return this.#entrance.formatTarget("index.m3u8", {
      rendition: this.#preference,
      ticket: this.#entrance.ticket,
      steering: library ? "1" : "",
      inline: library ? "1" : "",
      lower: library && acceptLower ? "1" : "",
      latency: library && this.#settings.mode === "realtime" ? "low" : "",
    });
  }

  /**
   * Renews the session, or else joins. Returns null if there is then a session to play.
   * @param {boolean} prefersJoin tries a join first
   * @returns {Promise<Refusal | null>}
   */
  async #acquireSession(prefersJoin) {
    const previous = this.#session;
    if (previous && prefersJoin) {
      const refusal = await this.#joinStream();
      if (!refusal || refusal.code === "ended" || refusal.code === "unknown_stream") {
        this.#session = refusal ? null : this.#session;
        return refusal;
      }
      this.#entrance.recordFailedReturn(refusal);
    }
    let isUnreachable = false;
    if (previous) {
      try {
        const session = await previous.renew(this.#preference, this.#signal, this.#entrance.listRelays());
        return this.#adoptSession(session, "resume");
      } catch (error) {
        const refusal = error instanceof SessionError ? error.refusal : UNREACHABLE;
        isUnreachable = refusal.code === "unavailable";
        this.#session = isUnreachable ? this.#session : null;
        if (refusal.code === "ended") {
          return refusal;
        }
      }
    }
    const refusal = await this.#joinStream();
    // The session's own relays may still return, and they need no token.
    return isUnreachable && refusal?.code === "unauthorized" && !this.#entrance.canRefreshToken ? UNREACHABLE : refusal;
  }

  /**
   * Replaces the session with a new one, or returns why there is none.
   * @returns {Promise<Refusal | null>}
   */
  async #joinStream() {
    const result = await this.#entrance.raceEntries(this.#candidates, this.#formatTarget());
    if (!(result instanceof Answer)) {
      return result;
    }
    try {
      const { text, resources } = parseInline(await result.readAll(JOIN_BODY_TIMEOUT_MS));
      const session = new HlsSession(text, result.url, {
        onMove: this.#listener.onConnect,
        onPlaylist: ({ isInterrupted }) => this.#entrance.recordPlayback(isInterrupted),
      });
      session.addInlineResources(resources);
      return this.#adoptSession(session, session.isAtCdn ? "overflow" : "join");
    } catch {
      return UNREACHABLE;
    }
  }

  /**
   * @param {HlsSession} session
   * @param {string} cause
   */
  #adoptSession(session, cause) {
    this.#session = session;
    this.#entrance.ticket = "";
    this.#listener.onConnect(session.relay, cause);
    return null;
  }

  /**
   * Resolves to why playback is over, or to null if the caller has interrupted it.
   * @param {HlsSession} session
   * @returns {Promise<Outcome | null>}
   */
  async #playSession(session) {
    const library = this.#options.Hls;
    if (!library) {
      return this.#playSource(session.getPlaylistUrl(session.variants.length - 1));
    }
    const isPaused = this.#playback?.isPausedByViewer ?? false;
    this.#playback?.close();
    const context = {
      library,
      video: this.#video,
      settings: this.#settings,
      stepDown: this.#stepDown,
      cues: this.#cues,
      isPaused,
    };
    const playback = new LibraryPlayback(context, session);
    this.#playback = playback;
    /** @type {Promise<null>} */
    const interruption = new Promise((resolve) => (this.#interrupt = () => resolve(null)));
    const outcome = await Promise.race([playback.outcome, interruption]);
    if (!this.#signal.aborted) {
      playback.stopLoading();
    }
    return outcome;
  }

  /**
   * @param {string} url of a playlist for the browser's own player
   * @returns {Promise<Outcome | null>}
   */
  async #playSource(url) {
    const video = this.#video;
    const controller = new AbortController();
    const { signal } = controller;
    let timer = 0;
    /** @type {Outcome | null} */
    const outcome = await new Promise((resolve) => {
      /** @param {number} timeoutMs */
      const restartTimer = (timeoutMs) => {
        clearTimeout(timer);
        timer = setTimeout(() => (video.paused ? restartTimer(timeoutMs) : resolve("failed")), timeoutMs);
      };
      this.#interrupt = () => resolve(null);
      const handleTimeUpdate = () => video.played.length > 0 && restartTimer(ELEMENT_STALL_TIMEOUT_MS);
      video.addEventListener("timeupdate", handleTimeUpdate, { signal });
      video.addEventListener("error", () => resolve("failed"), { signal });
      video.addEventListener("ended", () => resolve("ended"), { signal });
      video.src = url;
      restartTimer(ELEMENT_START_TIMEOUT_MS);
      startPlaying(video);
    });
    controller.abort();
    clearTimeout(timer);
    if (outcome === "failed") {
      detachSource(video);
    }
    return outcome;
  }
}
