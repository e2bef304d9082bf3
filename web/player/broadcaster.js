// Publishes a MediaStream by WHIP, and keeps it on air through drains, lost relays and changes of network.
// docs/guides/whip.md describes its use.

import { RefusalError, WhipSession } from "./whipsession.js";

const POLL_INTERVAL_MS = 250;
const STATUS_INTERVAL_MS = 1000;
/** How long an ICE restart may take to bring media back, before another session is opened. */
const RESTART_TIMEOUT_MS = 3000;
/** The pause after every relay has been tried is between one and two of these, for each such round up to a limit. */
const RETRY_DELAY_MS = 1000;
const MAX_COUNTED_ROUNDS = 4;
const MAX_RELAY_COUNT = 16;
const DEFAULT_BITRATE = 2_500_000;
/** Another attempt would get the same answer, or would take the stream from its next seller. */
const FINAL_CODES = ["unauthorized", "bad_request", "superseded", "ended"];

/**
 * @typedef {"connecting" | "queued" | "live" | "reconnecting" | "stopped" | "failed"} State
 * @typedef {object} Options
 * @property {string} stream
 * @property {string} token a publish token
 * @property {MediaStream} media its first audio and video tracks are sent
 * @property {string[]} [relays] base URLs; the default is the relay that served this module
 * @property {number} [bitrate] of the video, at most, in bit/s
 * @property {boolean} [simulcast] also sends the picture at a half and a quarter of its size
 * @property {boolean} [opus] keeps a relay that has ffmpeg from converting the audio to AAC
 */

/** @param {number} milliseconds */
function sleep(milliseconds) {
  return new Promise((resolve) => setTimeout(resolve, milliseconds));
}

/**
 * @param {number} bitrate
 * @param {boolean} simulcast
 * @returns {RTCRtpEncodingParameters[]}
 */
function listEncodings(bitrate, simulcast) {
  if (!simulcast) {
    return [{ maxBitrate: bitrate }];
  }
  return [
    { rid: "low", scaleResolutionDownBy: 4, maxBitrate: Math.round(bitrate / 12) },
    { rid: "middle", scaleResolutionDownBy: 2, maxBitrate: Math.round(bitrate / 4) },
    { rid: "high", maxBitrate: bitrate },
  ];
}

/** It starts at once, and dispatches "change" when its properties may have changed. */
export class Broadcaster extends EventTarget {
  /** @type {State} */
  state = "connecting";
  /** @type {import("./whipsession.js").Refusal | undefined} why it is queued, has failed, or finds no relay */
  refusal;
  viewerCount = 0;
  warning = "";
  /** @type {import("./whipsession.js").Uplink | undefined} */
  uplink;
  /** @type {string | undefined} the base URL of the relay in use */
  relay;

  #options;
  #tracks;
  #relays;
  /** @type {WhipSession | undefined} */
  #current;
  /** @type {WhipSession | undefined} sends beside #current until it is on air */
  #successor;
  /** @type {WhipSession | undefined} the latest that a relay has accepted, so no epoch of this page is above its own */
  #latest;
  #isOpening = false;
  #failedRoundCount = 0;
  #hasBeenLive = false;
  /** @type {number | undefined} until when the ICE restart of #current's present silence is waited for */
  #restartDeadline;

  /** @param {Options} options */
  constructor(options) {
    super();
    this.#options = options;
    this.#tracks = [...options.media.getAudioTracks().slice(0, 1), ...options.media.getVideoTracks().slice(0, 1)];
    this.#relays = options.relays?.map((relay) => relay.replace(/\/+$/, "")) ?? [new URL(import.meta.url).origin];
    this.#run().catch((error) => this.#fail(error));
  }

  /** Ends the broadcast. It does not stop the tracks. */
  stop() {
    this.#finish("stopped");
  }

  /**
   * Sends track in place of the one of its kind, as after a switch of camera.
   * @param {MediaStreamTrack} track
   */
  async replaceTrack(track) {
    this.#tracks = this.#tracks.map((sent) => (sent.kind === track.kind ? track : sent));
    await Promise.all(this.#listSessions().map((session) => session.replaceTrack(track)));
  }

  /** @param {unknown} error of the browser */
  #fail(error) {
    this.#finish("failed", { code: "internal", message: String(error) });
  }

  #listSessions() {
    return [this.#current, this.#successor].filter((session) => session !== undefined);
  }

  #isFinished() {
    return this.state === "stopped" || this.state === "failed";
  }

  /**
   * @param {State} state
   * @param {import("./whipsession.js").Refusal} [refusal]
   */
  #finish(state, refusal) {
    if (this.#isFinished()) {
      return;
    }
    this.#listSessions().forEach((session) => session.close());
    this.#current = this.#successor = this.uplink = undefined;
    this.state = state;
    this.refusal = refusal;
    this.dispatchEvent(new Event("change"));
  }

  async #run() {
    while (!this.#isFinished()) {
      await Promise.allSettled(this.#listSessions().map((session) => session.pollConnection()));
      this.#reviewSessions();
      if (!this.#isFinished()) {
        this.#publishState();
        await sleep(POLL_INTERVAL_MS);
      }
    }
  }

  #reviewSessions() {
    const [current, successor] = [this.#current, this.#successor];
    const refusal = current?.status.state === "ended" ? current.status.refusal : undefined;
    const isOwnTakeover = refusal?.code === "superseded" && current?.hasSuccessor;
    if (refusal && FINAL_CODES.includes(refusal.code) && !isOwnTakeover) {
      this.#finish("failed", refusal);
    } else if (successor && (!current || current.isSilent || successor.status.state === "live")) {
      this.#replaceCurrent(successor);
    } else if (current?.status.state === "ended") {
      if (isOwnTakeover && successor?.status.state === "connecting") {
        successor.status = { state: "live" }; // its own status has yet to say so
      }
      this.#replaceCurrent(successor);
    } else if (successor && (successor.isSilent || successor.status.state === "ended")) {
      this.#postponeRelay(successor.relay);
      successor.close();
      this.#successor = undefined;
    } else if (!successor && !this.#isFinished() && this.#needsSuccessor()) {
      this.#openSuccessor().catch((error) => this.#fail(error));
    }
  }

  /** @param {WhipSession | undefined} session */
  #replaceCurrent(session) {
    this.#current?.close();
    this.#current = session;
    this.#successor = this.#restartDeadline = undefined;
  }

  /** It also starts the ICE restart that may make a successor needless. */
  #needsSuccessor() {
    const current = this.#current;
    if (!current?.isSilent) {
      this.#restartDeadline = undefined;
      return !current || Boolean(current.status.draining);
    }
    if (this.#restartDeadline === undefined) {
      this.#restartDeadline = performance.now() + RESTART_TIMEOUT_MS;
      current.restartIce().then((isAgreed) => {
        if (!isAgreed && current === this.#current) {
          this.#restartDeadline = 0;
        }
      });
    }
    return performance.now() > this.#restartDeadline;
  }

  /** @param {string} relay */
  #postponeRelay(relay) {
    this.#relays = [...this.#relays.filter((other) => other !== relay), relay];
  }

  /** @param {WhipSession} session */
  #learnRelays({ relay, otherRelays }) {
    const isAllowed = (/** @type {string} */ other) => other.startsWith("https:") || !relay.startsWith("https:");
    const unknown = otherRelays.filter((other) => isAllowed(other) && !this.#relays.includes(other));
    this.#relays = [...this.#relays, ...unknown].slice(0, Math.max(MAX_RELAY_COUNT, this.#relays.length));
  }

  /** Tries each relay once, unless that is under way. */
  async #openSuccessor() {
    if (this.#isOpening) {
      return;
    }
    this.#isOpening = true;
    if (this.#current) {
      this.#postponeRelay(this.#current.relay);
    }
    const tried = new Set();
    const findUntried = () => this.#relays.find((relay) => !tried.has(relay));
    for (let relay = findUntried(); relay && !this.#isFinished(); relay = findUntried()) {
      tried.add(relay);
      const hasRecovered = this.#current && !this.#current.isSilent && !this.#current.status.draining;
      if (hasRecovered || (await this.#openSession(relay))) {
        break;
      }
    }
    await sleep(RETRY_DELAY_MS * Math.min(++this.#failedRoundCount, MAX_COUNTED_ROUNDS) * (1 + Math.random()));
    this.#isOpening = false;
  }

  /**
   * Resolves to whether relay has given a successor.
   * @param {string} relay
   */
  async #openSession(relay) {
    const { stream, token, bitrate = DEFAULT_BITRATE, simulcast = false, opus = false } = this.#options;
    const session = new WhipSession(relay, token);
    try {
      const target = `/v1/streams/${encodeURIComponent(stream)}/whip${opus ? "?audio=opus" : ""}`;
      await session.open(target, this.#tracks, listEncodings(bitrate, simulcast), this.#latest?.lastEpoch ?? 0);
      await Promise.all(this.#tracks.map((track) => session.replaceTrack(track))); // one may have changed meanwhile
    } catch (error) {
      session.close();
      this.#handleFailedOffer(error);
      return false;
    } finally {
      this.#learnRelays(session);
    }
    if (this.#isFinished()) {
      session.close();
      return false;
    }
    if (this.#current) {
      this.#current.hasSuccessor = true;
    }
    this.#successor = this.#latest = session;
    this.#failedRoundCount = 0;
    this.#followStatus(session);
    return true;
  }

  /** @param {unknown} error */
  #handleFailedOffer(error) {
    const isOnAir = this.#current && !this.#current.isSilent;
    if (isOnAir || this.#isFinished() || !(error instanceof RefusalError)) {
      return;
    }
    this.refusal = { code: error.code, message: error.message };
    if (FINAL_CODES.includes(error.code)) {
      this.#finish("failed", this.refusal);
    }
  }

  /** @param {WhipSession} session */
  async #followStatus(session) {
    while (this.#listSessions().includes(session) && session.status.state !== "ended") {
      await session.pollStatus();
      this.#learnRelays(session);
      await sleep(session.status.state === "connecting" ? POLL_INTERVAL_MS : STATUS_INTERVAL_MS);
    }
  }

  #publishState() {
    const current = this.#current;
    const sessionState = current && !current.isSilent ? current.status.state : "";
    if (sessionState === "live" || sessionState === "queued") {
      this.state = sessionState;
      this.refusal = current?.status.refusal;
      this.#hasBeenLive ||= sessionState === "live";
    } else {
      this.state = this.#hasBeenLive ? "reconnecting" : "connecting";
    }
    this.warning = current?.status.warning ?? "";
    this.relay = current?.relay;
    this.uplink = current?.uplink;
    this.viewerCount = current?.status.viewer_count ?? this.viewerCount;
    this.dispatchEvent(new Event("change"));
  }
}
