// Receives the lowest rendition of a stream that the viewer may swipe to. To the relays it is an ordinary viewer.

import { Viewer } from "./viewer.js";

/** @import {JoinOptions} from "./entrance.js" */
/** @import {Broadcast, Part, Rendition} from "./records.js" */
/** @import {ViewerListener} from "./viewer.js" */

/** A preload that is not played by then gives up its capacity. */
const PRELOAD_TIMEOUT_MS = 30_000;

export class Preload {
  #controller = new AbortController();
  stream;
  #isPlayable;
  #viewer;
  /** @type {Promise<void>} */
  #running;
  #timer;
  /** @type {ViewerListener | null} set by adopt */
  #listener = null;
  #relay = "";
  /** @type {Broadcast | null} */
  #broadcast = null;
  /** @type {[Part, Rendition][]} from the latest keyframe */
  #parts = [];

  /**
   * @param {JoinOptions} options whose rendition is a guess of the lowest one's name
   * @param {(broadcast: Broadcast) => boolean} isPlayable
   */
  constructor(options, isPlayable) {
    this.stream = options.stream;
    this.#isPlayable = isPlayable;
    /** @type {ViewerListener} */
    const buffering = {
      // It takes no position in a queue, and no bytes from a CDN.
      onStatus: ({ state }) => ["live", "host_reconnecting"].includes(state) || this.close(),
      onConnect: (relay, cause) => (cause === "overflow" ? this.close() : (this.#relay = relay)),
      onBroadcast: (broadcast) => this.#setBroadcast(broadcast),
      onPart: (part, rendition) => this.#addPart(part, rendition),
    };
    const getListener = () => this.#listener ?? buffering;
    /** @type {ViewerListener} */
    const forwarding = {
      onStatus: (status) => getListener().onStatus(status),
      onConnect: (relay, cause) => getListener().onConnect(relay, cause),
      onBroadcast: (broadcast) => getListener().onBroadcast(broadcast),
      onPart: (part, rendition) => getListener().onPart(part, rendition),
    };
    this.#viewer = new Viewer(options, forwarding, this.#controller.signal);
    this.#running = this.#viewer.run();
    this.#running.catch(() => this.#listener || this.close());
    this.#timer = setTimeout(() => this.close(), PRELOAD_TIMEOUT_MS);
  }

  get isOpen() {
    return !this.#controller.signal.aborted;
  }

  get viewer() {
    return this.#viewer;
  }

  close() {
    clearTimeout(this.#timer);
    this.#parts = [];
    this.#controller.abort();
  }

  /**
   * Passes what has arrived, and all that follows, to listener. Returns the promise of Viewer.run.
   * @param {ViewerListener} listener
   * @param {string} rendition name of the preferred one
   */
  adopt(listener, rendition) {
    clearTimeout(this.#timer);
    this.#listener = listener;
    this.#viewer.setRendition(rendition);
    if (this.#relay !== "") {
      listener.onConnect(this.#relay, "join");
    }
    if (this.#broadcast) {
      listener.onBroadcast(this.#broadcast);
    }
    const parts = this.#parts.splice(0);
    parts.forEach(([part, partRendition]) => listener.onPart(part, partRendition));
    if (parts.length > 0) {
      listener.onStatus({ state: "live" });
    }
    return this.#running;
  }

  /** @param {Broadcast} broadcast */
  #setBroadcast(broadcast) {
    if (!this.#isPlayable(broadcast)) {
      this.close();
    }
    this.#broadcast = broadcast;
    this.#viewer.setRendition(broadcast.renditions[0].name);
    return "";
  }

  /**
   * @param {Part} part
   * @param {Rendition} rendition
   */
  #addPart(part, rendition) {
    if (part.index === 0 && part.independent) {
      this.#parts = [];
    }
    this.#parts.push([part, rendition]);
  }
}
