// Plays one HLS session with hls.js. The session chooses the pathway, and the player's own policies the rendition
// and the delay, so that they are the same as over the viewer protocol.

import { parseCues, startsWithKeyframe } from "./boxes.js";
import { startPlaying } from "./element.js";
import { createLoaderClass } from "./hlsloader.js";
import { formatMultivariant } from "./m3u8.js";
import { Pacer } from "./pacer.js";

/** @import Hls from "hls.js" */
/** @import {Fragment, FragmentLoaderContext, LoaderContext, Part} from "hls.js" */
/** @import {ReadListener} from "./body.js" */
/** @import {CueSchedule} from "./cues.js" */
/** @import {DelaySettings} from "./delay.js" */
/** @import {HlsSession} from "./hlssession.js" */
/** @import {StepDownPolicy} from "./stepdown.js" */

/**
 * @typedef {object} LibraryContext
 * @property {typeof Hls} library
 * @property {HTMLVideoElement} video
 * @property {DelaySettings} settings read at every segment
 * @property {StepDownPolicy} stepDown
 * @property {CueSchedule} cues
 *
 * @typedef {"failed" | "ended" | "more_variants"} Outcome
 */

/** hls.js sees only URLs under this one, and its loader maps them to the session's. */
const BASE_URL = "https://session.invalid/";
/** How far before the playlist's end playback starts, in seconds. */
const START_DELAYS = { smooth: 2.5, realtime: 0.9, cdn: 3 };
/** hls.js requests a part only after it has appended the previous one. */
const PART_MARGIN_SECONDS = 0.2;
/** Parts are given up once their requests have taken this much longer than their media. */
const MAX_PART_DEFICIT_SECONDS = 0.4;
/** They are taken up again after this many segments in a row whose requests would have suited parts. */
const MIN_FAST_SEGMENT_COUNT = 30;
const MAX_FAST_SEGMENT_SECONDS = 0.3;
const MAX_FAST_ROUND_TRIP_MS = 80;
const RETRY = { maxNumRetry: 2, retryDelayMs: 300, maxRetryDelayMs: 600 };
const LOAD_POLICY = {
  default: { maxTimeToFirstByteMs: Infinity, maxLoadTimeMs: Infinity, timeoutRetry: null, errorRetry: RETRY },
};

export class LibraryPlayback {
  #context;
  #session;
  #hls;
  #pacer;
  #controller = new AbortController();
  /** @type {(outcome: Outcome) => void} */
  #finish = () => {};
  /** @type {Promise<Outcome>} */
  outcome = new Promise((resolve) => (this.#finish = resolve));
  #variant;
  /** The furthest end of appended media on the element's timeline, and the start of media that has replaced some. */
  #endTime = 0;
  #overlapTime = Infinity;
  #partDeficit = 0;
  #fastSegmentCount = 0;
  #hasStarted = false;

  /**
   * @param {LibraryContext} context
   * @param {HlsSession} session
   */
  constructor(context, session) {
    const { library, video, settings, stepDown, cues } = context;
    const { signal } = this.#controller;
    this.#context = context;
    this.#session = session;
    this.#pacer = new Pacer(video, signal);
    this.#variant = stepDown.chooseIndex(session.variants);
    const hls = new library({
      loader: createLoaderClass((request, loadSignal) => this.#loadResource(request, loadSignal)),
      playlistLoadPolicy: LOAD_POLICY,
      fragLoadPolicy: LOAD_POLICY,
      lowLatencyMode: this.#prefersParts() && !stepDown.isLowered,
      liveSyncDuration: START_DELAYS[session.isAtCdn ? "cdn" : settings.mode],
      liveSyncOnStallIncrease: 0,
      maxLiveSyncPlaybackRate: 1,
      backBufferLength: 10,
      startLevel: this.#variant,
      testBandwidth: false,
    });
    this.#hls = hls;
    hls.on(library.Events.MANIFEST_PARSED, () => (hls.loadLevel = this.#variant));
    hls.on(library.Events.ERROR, (_, { fatal }) => fatal && this.#finish("failed"));
    hls.on(library.Events.FRAG_BUFFERED, (_, { frag, part }) => this.#handleAppend(frag, part));
    cues.restartTimeline();
    this.#collectCues();
    video.addEventListener("ended", () => this.#finish("ended"), { signal });
    video.addEventListener("playing", () => (this.#hasStarted = true), { signal });
    video.addEventListener("canplay", () => startPlaying(video), { signal, once: true });
    hls.loadSource(`${BASE_URL}index.m3u8`);
    hls.attachMedia(video);
    void session.followSteering(signal);
  }

  /** Returns the seconds since the current frame was captured, or NaN. */
  getLatency() {
    return this.#pacer.getLatency(Number(this.#hls.playingDate ?? NaN) / 1000);
  }

  /** Stops every request, and keeps the buffer and the last picture. */
  stopLoading() {
    this.#controller.abort();
    this.#hls.stopLoad();
  }

  close() {
    this.#controller.abort();
    this.#hls.destroy();
  }

  /** Adds the cues that hls.js appends, with their times on the element's timeline. */
  #collectCues() {
    const { library, cues } = this.#context;
    /** @type {Map<number, number>} the media time of the element's time 0, by discontinuity number */
    const origins = new Map();
    this.#hls.on(library.Events.INIT_PTS_FOUND, (_, { frag, initPTS, timescale }) => {
      origins.set(frag.cc, initPTS / timescale);
    });
    this.#hls.on(library.Events.BUFFER_APPENDING, (_, { frag, data }) => {
      for (const cue of parseCues(data)) {
        cues.addCue({ ...cue, time: cue.time - (origins.get(frag.cc) ?? 0) });
      }
    });
  }

  #prefersParts() {
    return this.#context.settings.mode === "realtime" && !this.#session.isAtCdn;
  }

  /**
   * @param {LoaderContext} request
   * @param {AbortSignal} signal
   */
  async #loadResource(request, signal) {
    const { pathname, search } = new URL(request.url);
    const [, directory, name] = pathname.split("/");
    if (name === undefined) {
      return formatMultivariant(this.#session.variants);
    }
    const variant = Number(directory);
    if (name.endsWith(".m3u8")) {
      return (await this.#session.loadPlaylist(variant, search, signal)).text;
    }
    const { stepDown } = this.#context;
    const { bitrate } = this.#session.variants[variant];
    const { frag, part } = /** @type {FragmentLoaderContext} */ (request);
    const startedAt = performance.now();
    /** @type {ReadListener} */
    const onRead = (size, waitSeconds) => {
      if (stepDown.recordRead(size, waitSeconds, bitrate)) {
        this.#stepDown();
      }
    };
    const body = await this.#session.loadMedia(variant, name, onRead, signal);
    if (frag.sn !== "initSegment") {
      const { duration } = part ?? frag;
      stepDown.recordMedia(body.length, duration);
      this.#chooseGranularity(Boolean(part), duration, (performance.now() - startedAt) / 1000);
      // The switch aborts this load, so the new rendition starts with this keyframe and no picture is lost.
      if (!part?.index && stepDown.chooseIndex(this.#session.variants) > variant && startsWithKeyframe(body)) {
        this.#switchVariant();
      }
    }
    return body.buffer;
  }

  #stepDown() {
    this.#hls.lowLatencyMode = false;
    this.#fastSegmentCount = 0;
    if (this.#variant > 0) {
      this.#switchVariant();
    } else if (this.#session.hasMoreVariants) {
      this.#finish("more_variants");
    }
  }

  /** Abandons the running request. hls.js returns to the previous keyframe if the next segment lacks one. */
  #switchVariant() {
    this.#variant = this.#context.stepDown.chooseIndex(this.#session.variants);
    this.#hls.stopLoad();
    this.#hls.loadLevel = this.#variant;
    this.#hls.startLoad(this.#hasStarted ? this.#context.video.currentTime : -1, this.#hasStarted);
  }

  /**
   * Each part costs a round trip, so a long or slow path gets whole segments.
   * @param {boolean} isPart
   * @param {number} duration of the media
   * @param {number} loadSeconds
   */
  #chooseGranularity(isPart, duration, loadSeconds) {
    if (isPart) {
      // A part that was delayed by a failover counts like one that is merely slow.
      this.#partDeficit = Math.max(this.#partDeficit + Math.min(loadSeconds, 2 * duration) - 0.75 * duration, 0);
    } else {
      const isFast = loadSeconds < MAX_FAST_SEGMENT_SECONDS && this.#session.roundTripMs < MAX_FAST_ROUND_TRIP_MS;
      this.#fastSegmentCount = isFast ? this.#fastSegmentCount + 1 : 0;
    }
    if (!this.#prefersParts() || this.#partDeficit > MAX_PART_DEFICIT_SECONDS) {
      this.#hls.lowLatencyMode = false;
      this.#partDeficit = this.#fastSegmentCount = 0;
    } else if (this.#fastSegmentCount >= MIN_FAST_SEGMENT_COUNT) {
      this.#hls.lowLatencyMode = true;
    }
  }

  /**
   * @param {Fragment} frag
   * @param {Part | null} part
   */
  #handleAppend(frag, part) {
    if (frag.sn === "initSegment") {
      return;
    }
    const { start, duration } = part ?? frag;
    if (start < this.#endTime - duration / 2) {
      this.#overlapTime = Math.min(this.#overlapTime, start);
    } else {
      const captureTime = (frag.programDateTime ?? NaN) / 1000 + start - frag.start;
      this.#pacer.recordArrival(start, { index: part?.index ?? 0, last: !part, duration, captureTime });
    }
    this.#endTime = Math.max(this.#endTime, start + duration);
    this.#pacer.handleOverlap(this.#overlapTime);
    this.#overlapTime = Infinity;
    const { settings } = this.#context;
    if (this.#hasStarted) {
      const mode = this.#session.isAtCdn ? "smooth" : settings.mode;
      this.#pacer.adjustPosition({ ...settings, mode, transportMargin: PART_MARGIN_SECONDS });
    }
  }
}
