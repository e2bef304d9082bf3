// Plays one HLS session with hls.js. The session chooses the pathway, and the player's own policies the rendition
// and the delay, so that they are the same as over the viewer protocol. hls.js does not notice that an fMP4 segment
// lacks a keyframe, so it is told where to load from at the start and at each change of rendition.

import { delayLeadingVideo, findTimescales, parseCues, startsWithKeyframe } from "./boxes.js";
import { sleep } from "./damping.js";
import { skipHole, startPlaying } from "./element.js";
import { createLoaderClass } from "./hlsloader.js";
import { OverlapFilter } from "./hlsoverlap.js";
import { PartPolicy } from "./hlsparts.js";
import { findStartPosition, formatMultivariant, formatSegmentKey, removeParts } from "./m3u8.js";
import { Pacer } from "./pacer.js";

/** @import Hls from "hls.js" */
/** @import {Fragment, FragmentLoaderContext, LoaderContext, Part} from "hls.js" */
/** @import {ReadListener} from "./body.js" */
/** @import {CueSchedule} from "./cues.js" */
/** @import {DelaySettings} from "./delay.js" */
/** @import {HlsSession} from "./hlssession.js" */
/** @import {MediaPlaylist} from "./m3u8.js" */
/** @import {StepDownPolicy} from "./stepdown.js" */

/**
 * @typedef {object} LibraryContext
 * @property {typeof Hls} library
 * @property {HTMLVideoElement} video
 * @property {DelaySettings} settings read at every segment
 * @property {StepDownPolicy} stepDown
 * @property {CueSchedule} cues
 * @property {boolean} isPaused the viewer has paused the playback that this one replaces
 *
 * @typedef {"failed" | "ended" | "more_variants"} Outcome
 */

/** hls.js sees only URLs under this one, and its loader maps them to the session's. */
const BASE_URL = "https://session.invalid/";
/** How far before the playlist's end playback starts, in seconds. */
const START_DELAYS = { smooth: 2.5, realtime: 0.9, cdn: 3 };
/** hls.js requests a part only after it has appended the previous one. */
const PART_MARGIN_SECONDS = 0.2;
/** With parts the buffer is short, and a slow link shows in only two or three reads of each. */
const MAX_PART_DEFICIT_SECONDS = 0.21;
const POLL_INTERVAL_MS = 50;
const KEYFRAME_POLL_MS = 250;
/** Playback stops about this far before the end of the buffer. */
const BUFFER_END_SECONDS = 0.15;
/** Keeps a seek inside its segment, whose audio may start after its video. */
const SEEK_MARGIN_SECONDS = 0.1;
const BACK_BUFFER_SECONDS = 10;
/** Keeps a removal away from the keyframe that the current frame needs. */
const BACK_BUFFER_MARGIN_SECONDS = 3;
const REMOVAL_TIMEOUT_MS = 200;
const WATCHDOG_INTERVAL_MS = 500;
/** Playback has failed if its position stands still while the playlist advances by this many segments. */
const MAX_STALLED_SEGMENT_COUNT = 10;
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
  #parts = new PartPolicy();
  #overlap = new OverlapFilter();
  /** @type {number[]} the starts of the segments and parts that begin with a keyframe, from the one that is playing */
  #keyframeTimes = [];
  /** The last segment that was appended, wholly or in part, with its start on the element's timeline. */
  #last = { number: NaN, start: 0, isComplete: true };
  #endTime = 0;
  /** @type {Map<string, string | ArrayBuffer>} what was loaded ahead of hls.js, by its path */
  #preloaded = new Map();
  /** @type {Map<number, number>} the media time of the element's time 0, by discontinuity number */
  #origins = new Map();
  /** @type {Promise<number[]>} of the latest initialization segment, which hls.js may load along with its media */
  #timescales = Promise.resolve([]);
  /** NaN unless the element has yet to seek there. */
  #startPosition = NaN;
  #isPositioning = false;
  #hasStarted = false;

  /**
   * @param {LibraryContext} context
   * @param {HlsSession} session
   */
  constructor(context, session) {
    const { library, video, stepDown, cues } = context;
    const { signal } = this.#controller;
    this.#context = context;
    this.#session = session;
    this.#pacer = new Pacer(video, cues, signal);
    stepDown.limitStart(session.startBitrate);
    this.#variant = stepDown.chooseIndex(session.variants);
    const hls = new library({
      loader: createLoaderClass((request, loadSignal) => this.#prepareResource(request, loadSignal)),
      playlistLoadPolicy: LOAD_POLICY,
      fragLoadPolicy: LOAD_POLICY,
      lowLatencyMode: true, // without it, a blocking reload is sent up to a segment late
      autoStartLoad: false,
      maxLiveSyncPlaybackRate: 1,
      backBufferLength: Infinity, // see #trimBackBuffer
      startLevel: this.#variant,
      testBandwidth: false,
    });
    this.#hls = hls;
    hls.on(library.Events.MANIFEST_PARSED, () => this.#position(() => this.#prepareStart()));
    hls.on(library.Events.ERROR, (_, { fatal }) => fatal && this.#finish("failed"));
    hls.on(library.Events.FRAG_BUFFERED, (_, { frag, part }) => this.#handleAppend(frag, part));
    hls.on(library.Events.BUFFER_APPENDED, () => this.#seekToStart());
    hls.on(library.Events.BUFFER_CREATED, (_, { tracks }) => {
      Object.values(tracks).forEach(({ buffer }) => this.#overlap.attachBuffer(buffer));
    });
    cues.restartTimeline();
    this.#collectCues();
    video.addEventListener("ended", () => this.#finish("ended"), { signal });
    video.addEventListener("playing", () => (this.#hasStarted = true), { signal });
    video.addEventListener("canplay", () => context.isPaused || startPlaying(video), { signal, once: true });
    hls.loadSource(`${BASE_URL}index.m3u8`);
    hls.attachMedia(video);
    void session.followSteering(signal);
    void this.#runWatchdog(signal);
  }

  get isPausedByViewer() {
    return this.#context.video.paused && !this.#context.video.ended && (this.#hasStarted || this.#context.isPaused);
  }

  /**
   * Reports what no event does: an end that a paused element never reaches, and a stall without an error.
   * @param {AbortSignal} signal
   */
  async #runWatchdog(signal) {
    const { video } = this.#context;
    let position = NaN;
    let numberAtProgress = NaN;
    for (; !signal.aborted; await sleep(WATCHDOG_INTERVAL_MS)) {
      const isHeld = this.isPausedByViewer || (video.paused && video.readyState >= HTMLMediaElement.HAVE_FUTURE_DATA);
      // hls.js also seeks to its live position when it has nothing to play there.
      const hasMoved = video.currentTime !== position && video.readyState >= HTMLMediaElement.HAVE_CURRENT_DATA;
      position = video.currentTime;
      const { lastNumber } = this.#session;
      if (hasMoved || isHeld || this.#isPositioning || Number.isNaN(numberAtProgress)) {
        numberAtProgress = lastNumber;
      }
      if (isHeld && this.#session.hasEnded) {
        this.#finish("ended");
      } else if (lastNumber - numberAtProgress >= MAX_STALLED_SEGMENT_COUNT) {
        this.#finish("failed");
      }
    }
  }

  /** Returns the seconds since the current frame was captured, or NaN. */
  getLatency() {
    return this.#pacer.getLatency(Number(this.#hls.playingDate ?? NaN) / 1000);
  }

  getBitrate() {
    return this.#session.variants[this.#variant]?.bitrate ?? NaN;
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
    this.#hls.on(library.Events.INIT_PTS_FOUND, (_, { frag, initPTS, timescale }) => {
      this.#origins.set(frag.cc, initPTS / timescale);
    });
    this.#hls.on(library.Events.BUFFER_APPENDING, (_, { frag, data }) => {
      for (const cue of parseCues(data)) {
        cues.addCue({ ...cue, time: cue.time - (this.#origins.get(frag.cc) ?? 0) });
      }
    });
  }

  #prefersParts() {
    // The first part shows a picture sooner than its segment, on any path.
    const isLowered = this.#variant < this.#session.variants.length - 1 && !Number.isNaN(this.#last.number);
    return this.#context.settings.mode === "realtime" && !this.#session.isAtCdn && !isLowered;
  }

  /**
   * Makes audio the first track of each timeline, since hls.js places all its segments by that one. Video can end far
   * beyond its segment, at a still picture. And at a discontinuity, Chromium drops a keyframe that precedes the audio.
   * @param {LoaderContext} request
   * @param {AbortSignal} signal
   */
  async #prepareResource(request, signal) {
    const { frag, part } = /** @type {Partial<FragmentLoaderContext>} */ (request);
    const loading = this.#loadResource(request, signal);
    /** @param {string | ArrayBuffer} body */
    const viewBytes = (body) => new Uint8Array(/** @type {ArrayBuffer} */ (body));
    if (frag?.sn === "initSegment") {
      this.#timescales = loading.then((body) => findTimescales(viewBytes(body))).catch(() => []);
    } else if (frag) {
      const startsSegment = !part?.index;
      const [body] = await Promise.all([loading, startsSegment && this.#trimBackBuffer()]);
      const fragments = viewBytes(body);
      if (!this.#origins.has(frag.cc)) {
        delayLeadingVideo(await this.#timescales, fragments, (part ?? frag).start === 0);
      }
      this.#overlap.recordLoad(frag.sn, Boolean(part));
      this.#recordKeyframe((part ?? frag).start, startsWithKeyframe(fragments));
    }
    return loading;
  }

  /**
   * @param {LoaderContext} request
   * @param {AbortSignal} signal
   */
  async #loadResource(request, signal) {
    const { pathname, search } = new URL(request.url);
    const [, directory, name] = pathname.split("/");
    const variant = Number(directory);
    const preloaded = this.#preloaded.get(pathname);
    if (preloaded !== undefined) {
      this.#preloaded.delete(pathname);
      return preloaded;
    }
    if (name === undefined) {
      return formatMultivariant(this.#session.variants);
    }
    if (name.endsWith(".m3u8")) {
      return this.#formatPlaylist(await this.#session.loadPlaylist(variant, search, signal));
    }
    const { frag, part } = /** @type {FragmentLoaderContext} */ (request);
    if (frag.sn === "initSegment") {
      return this.#loadMedia(variant, name, signal);
    }
    const { stepDown } = this.#context;
    const isAtKeyframe =
      !part && frag.sn === this.#last.number + 1 && this.#session.findSegment(variant, frag.sn)?.isKeyframe;
    if (isAtKeyframe && stepDown.chooseIndex(this.#session.variants) > variant) {
      await null; // hls.js has finished starting this load, and can abort it
      this.#position(() => this.#prepareSwitch());
      signal.throwIfAborted();
    }
    const startedAt = performance.now();
    const body = await this.#loadMedia(variant, name, signal);
    const { duration } = part ?? frag;
    stepDown.setRoundTrip(part ? 0 : this.#session.minRoundTripMs / 1000);
    stepDown.recordMedia(body.byteLength, duration);
    const loadSeconds = (performance.now() - startedAt) / 1000;
    this.#parts.recordLoad(Boolean(part), duration, loadSeconds, this.#session.roundTripMs / 1000);
    if (!part && !this.#session.isAtCdn && stepDown.recordLoad(loadSeconds, duration)) {
      setTimeout(() => this.#controller.signal.aborted || this.#stepDown()); // after hls.js has taken the body
    }
    return body;
  }

  /** @param {MediaPlaylist} playlist */
  #formatPlaylist({ text }) {
    return this.#parts.isSuitable && this.#prefersParts() ? text : removeParts(text);
  }

  /**
   * @param {number} variant
   * @param {string} key
   * @param {AbortSignal} signal
   */
  async #loadMedia(variant, key, signal) {
    const { bitrate } = this.#session.variants[variant];
    const maxDeficit = this.#last.isComplete ? undefined : MAX_PART_DEFICIT_SECONDS;
    /** @type {ReadListener} */
    const onRead = (size, waitSeconds) => {
      if (this.#context.stepDown.recordRead(size, waitSeconds, bitrate, maxDeficit)) {
        this.#stepDown();
      }
    };
    return (await this.#session.loadMedia(variant, key, onRead, signal)).buffer;
  }

  #stepDown() {
    this.#parts.giveUp();
    if (this.#variant > 0) {
      this.#session.expectDelay();
      this.#position(() => (Number.isNaN(this.#last.number) ? this.#prepareStart() : this.#prepareSwitch()));
    } else if (this.#session.hasMoreVariants) {
      this.#finish("more_variants");
    }
  }

  /**
   * Abandons the requests of hls.js, and lets it load the rendition that suits the link from another position.
   * @param {() => Promise<number>} prepare resolves to that position
   */
  async #position(prepare) {
    if (this.#isPositioning) {
      return;
    }
    this.#isPositioning = true;
    this.#hls.stopLoad();
    this.#preloaded.clear();
    this.#variant = this.#context.stepDown.chooseIndex(this.#session.variants);
    try {
      const position = await prepare();
      this.#controller.signal.throwIfAborted();
      this.#hls.levels[this.#variant].details = undefined; // an old playlist would misalign the new one
      this.#hls.loadLevel = this.#variant;
      this.#hls.startLoad(position);
    } catch {
      this.#finish("failed");
    }
    this.#isPositioning = false;
  }

  async #preloadPlaylist() {
    const playlist = await this.#session.loadPlaylist(this.#variant, "", this.#controller.signal);
    this.#preloaded.set(`/${this.#variant}/live.m3u8`, this.#formatPlaylist(playlist));
    return playlist;
  }

  /**
   * Reloads the playlist until it lists a segment with a keyframe. Rejects if it ends without one.
   * @param {() => number} getFirstNumber returns the lowest number of that segment, which a pending append may raise
   */
  async #waitForKeyframe(getFirstNumber) {
    for (; ; await sleep(KEYFRAME_POLL_MS)) {
      const { segments } = await this.#preloadPlaylist();
      const keyframe = segments.find(({ number, isKeyframe }) => isKeyframe && number >= getFirstNumber());
      if (keyframe) {
        return { segments, keyframe };
      }
      if (this.#session.hasEnded) {
        this.#finish("ended");
        throw new Error(`the playlist has ended without a keyframe from segment ${getFirstNumber()}`);
      }
    }
  }

  async #prepareStart() {
    const { segments } = await this.#waitForKeyframe(() => 0);
    const delay = START_DELAYS[this.#session.isAtCdn ? "cdn" : this.#context.settings.mode];
    this.#startPosition = findStartPosition(segments, delay);
    return this.#startPosition;
  }

  /** Shows the first part. hls.js would seek to it only once its whole segment is buffered. */
  #seekToStart() {
    const { video } = this.#context;
    const { buffered } = video;
    if (video.currentTime === 0 && buffered.length > 0 && buffered.end(0) > this.#startPosition) {
      const isNearKeyframe = this.#startPosition - buffered.start(0) < PART_MARGIN_SECONDS;
      video.currentTime = isNearKeyframe ? buffered.start(0) : this.#startPosition;
      this.#startPosition = NaN;
    }
  }

  /**
   * Loads the next segment that has a keyframe while the buffer plays. It then skips any segments before that one, or
   * replaces its parts.
   */
  async #prepareSwitch() {
    const { video } = this.#context;
    const { signal } = this.#controller;
    const { segments, keyframe } = await this.#waitForKeyframe(() => this.#last.number + (this.#last.isComplete ? 1 : 0));
    // A relay that has just begun a rendition may not list the last segment, whose duration is then the usual one.
    const [first] = segments;
    const lastStart = segments[this.#last.number - first.number]?.start ?? this.#last.number - first.number;
    const position = this.#last.start + keyframe.start - lastStart;
    for (const key of [keyframe.initKey, formatSegmentKey(keyframe.number)]) {
      this.#preloaded.set(`/${this.#variant}/${key}`, await this.#loadMedia(this.#variant, key, signal));
    }
    const isPlaying = () => !video.paused && video.readyState >= HTMLMediaElement.HAVE_FUTURE_DATA;
    while (isPlaying() && video.currentTime < this.#endTime - BUFFER_END_SECONDS && !signal.aborted) {
      await sleep(POLL_INTERVAL_MS);
    }
    signal.throwIfAborted();
    if (keyframe.number === this.#last.number) {
      const { BUFFER_FLUSHING } = this.#context.library.Events;
      this.#hls.trigger(BUFFER_FLUSHING, { startOffset: position, endOffset: Infinity, type: null });
      this.#overlap.forgetFrames();
      this.#endTime = position;
      return Math.max(position + SEEK_MARGIN_SECONDS, video.currentTime);
    }
    // Even if no segment is skipped: from the buffer's end, hls.js may load the previous segment again.
    video.currentTime = position + SEEK_MARGIN_SECONDS;
    return video.currentTime;
  }

  /**
   * @param {number} start of media that was loaded
   * @param {boolean} isKeyframe it starts with one
   */
  #recordKeyframe(start, isKeyframe) {
    const times = this.#keyframeTimes;
    if (isKeyframe || times.length === 0) {
      times.push(start);
    }
    while (times[1] < this.#context.video.currentTime - BACK_BUFFER_MARGIN_SECONDS) {
      times.shift();
    }
  }

  /**
   * Removes old media, and must resolve before hls.js gets a segment's first bytes. If a removal ends while a part is
   * loaded and not yet appended, hls.js forgets that segment's earlier parts, and then loads nothing for 2 s.
   * Removal extends to the next keyframe, so it stops short of the one that the current frame needs.
   */
  async #trimBackBuffer() {
    const { library, video } = this.#context;
    const [keyframeTime = 0] = this.#keyframeTimes;
    const endOffset = Math.min(keyframeTime - BACK_BUFFER_MARGIN_SECONDS, video.currentTime - BACK_BUFFER_SECONDS);
    if (video.buffered.length === 0 || endOffset <= video.buffered.start(0)) {
      return;
    }
    const removal = new Promise((resolve) => this.#hls.once(library.Events.BUFFER_FLUSHED, resolve));
    this.#hls.trigger(library.Events.BUFFER_FLUSHING, { startOffset: 0, endOffset, type: null });
    await Promise.race([removal, sleep(REMOVAL_TIMEOUT_MS)]);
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
      return; // a segment that was begun in parts
    }
    if (!part && frag.sn === this.#last.number) {
      this.#pacer.handleOverlap(start);
    }
    this.#endTime = start + duration;
    this.#last = { number: frag.sn, start: frag.start, isComplete: !part };
    const captureTime = (frag.programDateTime ?? NaN) / 1000 + start - frag.start;
    // Filler is late by design, and says nothing about the path.
    if (!this.#session.findSegment(this.#variant, frag.sn)?.isFiller) {
      this.#pacer.recordArrival(start, { index: part?.index ?? 0, last: !part, duration, captureTime });
    }
    const { settings, video } = this.#context;
    if (this.#hasStarted) {
      if (video.readyState < HTMLMediaElement.HAVE_FUTURE_DATA) {
        skipHole(video);
      }
      const mode = this.#session.isAtCdn ? "smooth" : settings.mode;
      this.#pacer.adjustPosition({ ...settings, mode, transportMargin: PART_MARGIN_SECONDS });
    }
  }
}
