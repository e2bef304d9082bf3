// Loads the playlists and media of one HLS session from whichever of its pathways answers. The caller sees a single
// pathway, so a move resets no decoder and needs no keyframe.

import { Answer } from "./body.js";
import { HedgeBudget, sleep } from "./damping.js";
import { formatSegmentKey, parseMediaPlaylist, parseMultivariant } from "./m3u8.js";
import { getRelay, raceCandidates, sendRequest } from "./race.js";

/** @import {ReadListener} from "./body.js" */
/** @import {MediaPlaylist} from "./m3u8.js" */
/** @import {Refusal} from "./race.js" */

/**
 * @typedef {object} SessionListener
 * @property {(relay: string, cause: string) => void} onMove
 * @property {(playlist: MediaPlaylist) => void} onPlaylist
 *
 * @typedef {{"BASE-ID": string, ID: string, "URI-REPLACEMENT": {"PER-VARIANT-URIS"?: Record<string, string>}}} Clone
 * @typedef {{"PATHWAY-PRIORITY": string[], "PATHWAY-CLONES"?: Clone[]}} SteeringManifest
 */

const CDN_PATHWAY_ID = "cdn";
/** This long after the last advance, a reload is repeated without blocking, which a live relay answers at once. */
const SEGMENT_BLOCK_TIMEOUT_MS = 1450;
const PART_BLOCK_TIMEOUT_MS = 600;
/** The next pathway is tried in parallel after this, plus three times the usual wait for an answer. */
const MIN_STAGGER_MS = 300;
const REQUEST_TIMEOUT_MS = 4000;
/** A session's first playlist waits for a keyframe, for up to 9 s. */
const FIRST_PLAYLIST_TIMEOUT_MS = 10_000;
const SILENCE_TIMEOUT_MS = 1000;
const BACKLOG_ROUND_TRIP_MS = 800;
const ROUND_TRIP_GAIN = 0.25;
/** A relay announces its drain in the playlist's status, so steering only has to replace redundant pathways. */
const RELAY_STEERING_INTERVAL_MS = 60_000;
/** By then the other relays know that the last one has gone. */
const STEERING_DELAY_AFTER_MOVE_MS = 5000;
/** The CDN's answer changes this often. A longer TTL assumes that the return succeeds. */
const CDN_STEERING_INTERVAL_MS = 10_000;
const STEERING_POLL_MS = 1000;

/** A request that no pathway has answered with media or a playlist. */
export class SessionError extends Error {
  /** @param {Refusal} refusal the most informative one */
  constructor(refusal) {
    super(refusal.message ?? refusal.code);
    this.refusal = refusal;
  }
}

export class HlsSession {
  variants;
  startBitrate;
  /** The smoothed time until the head of a response that does not block. */
  roundTripMs = 0;
  /** The shortest such time, or 0 before the first. */
  minRoundTripMs = 0;
  #listener;
  #pathways;
  /** Pathway IDs in the order to try them, the current one first. */
  #order;
  /** The pathway that steering prefers to the current one, or "". It gets one attempt. */
  #steeredId = "";
  #cdnSteeringUrl;
  #nextSteeringAt;
  #hedges = new HedgeBudget();
  /** @type {Map<string, Map<string, string>>} MediaPlaylist.urls of the latest playlist at each URL, and earlier parts */
  #mediaUrls = new Map();
  /** @type {MediaPlaylist[]} the furthest playlist of each variant */
  #playlists = [];
  #hasListed = false;
  #advancedAt = 0;
  /** @type {Map<string, Uint8Array<ArrayBuffer>>} what came with the multivariant playlist and is unused, by URL */
  #inlineBodies = new Map();

  /**
   * @param {string} text of the multivariant playlist
   * @param {string} url that answered
   * @param {SessionListener} listener
   */
  constructor(text, url, listener) {
    const { variants, pathways, steeringUrl, startBitrate } = parseMultivariant(text, url);
    this.variants = variants;
    this.startBitrate = startBitrate;
    this.#listener = listener;
    this.#pathways = pathways;
    this.#order = [...pathways.keys()];
    this.#cdnSteeringUrl = this.isAtCdn ? steeringUrl : "";
    this.#nextSteeringAt = performance.now() + (this.isAtCdn ? 0 : RELAY_STEERING_INTERVAL_MS);
  }

  /** @param {Map<string, Uint8Array<ArrayBuffer>>} resources from parseInline */
  addInlineResources(resources) {
    let base = new URL("..", this.getPlaylistUrl(0));
    for (const [name, body] of [...resources].slice(1)) {
      const url = new URL(name, base);
      this.#inlineBodies.set(url.href, body);
      base = name.endsWith(".m3u8") ? url : base;
    }
  }

  /**
   * Returns the answer that came with the multivariant playlist, once, or else null.
   * @param {string} url
   */
  #takeInlineAnswer(url) {
    const body = this.#inlineBodies.get(url);
    this.#inlineBodies.delete(url);
    return body ? new Answer(url, url, new Response(body), new AbortController()) : null;
  }

  get isAtCdn() {
    return this.#order[0] === CDN_PATHWAY_ID;
  }

  /** Base URL of the relay or CDN that serves the playlists. */
  get relay() {
    return getRelay(this.getPlaylistUrl(0));
  }

  /** A download was abandoned on a slow link, so the next answers wait behind its bytes, and that is no failure. */
  expectDelay() {
    this.roundTripMs = Math.max(this.roundTripMs, BACKLOG_ROUND_TRIP_MS);
  }

  get hasEnded() {
    return this.#playlists.some(({ text }) => text.includes("#EXT-X-ENDLIST"));
  }

  /** The highest media sequence number that has been listed, or NaN. */
  get lastNumber() {
    const numbers = this.#playlists.flatMap(({ segments }) => segments.slice(-1).map(({ number }) => number));
    return numbers.length > 0 ? Math.max(...numbers) : NaN;
  }

  get hasMoreVariants() {
    return this.#playlists.some((playlist) => playlist.hasMoreVariants);
  }

  /**
   * @param {number} variant
   * @param {number} number of a segment
   */
  findSegment(variant, number) {
    return this.#playlists[variant]?.segments.find((segment) => segment.number === number);
  }

  /**
   * @param {number} variant
   * @param {string} [pathwayId] default: the current one
   */
  getPlaylistUrl(variant, pathwayId = this.#order[0]) {
    return /** @type {string[]} */ (this.#pathways.get(pathwayId))[variant];
  }

  /**
   * Returns this session with its current variants and pathways, which needs no token. Rejects with a SessionError.
   * @param {string} rendition name of the highest one to list, or "" for the stream's highest
   * @param {AbortSignal} signal
   * @param {string[]} [otherRelays] base URLs to try after the pathways. Any owned relay lists the session, which thus
   *   stays ahead of the queue when all of its holders have failed
   */
  async renew(rendition, signal, otherRelays = []) {
    if (this.isAtCdn) {
      await this.loadPlaylist(0, "", signal);
      return this;
    }
    const ids = this.#order.filter((id) => id !== CDN_PATHWAY_ID);
    const target = `../index.m3u8?rendition=${encodeURIComponent(rendition)}`;
    const urls = ids.map((id) => new URL(target, this.getPlaylistUrl(0, id)).href);
    const path = urls[0].slice(getRelay(urls[0]).length);
    const candidates = new Set([...urls, ...otherRelays.map((relay) => relay + path)]);
    const answer = await this.#race([...candidates], (url) => url, signal);
    const session = new HlsSession(await answer.readText(SILENCE_TIMEOUT_MS), answer.url, this.#listener);
    session.#hasListed = this.#hasListed;
    return session;
  }

  /**
   * Returns a playlist that ends no earlier than the variant's previous one.
   * @param {number} variant
   * @param {string} directives query of a blocking reload, with its "?"; or ""
   * @param {AbortSignal} signal
   */
  async loadPlaylist(variant, directives, signal) {
    /** @type {Answer | Refusal | null} */
    let answer = this.#hasListed ? null : this.#takeInlineAnswer(this.getPlaylistUrl(variant));
    if (directives !== "" && this.#steeredId === "" && !this.isAtCdn) {
      const limitMs = directives.includes("_HLS_part") ? PART_BLOCK_TIMEOUT_MS : SEGMENT_BLOCK_TIMEOUT_MS;
      const timeoutMs = Math.max(this.#advancedAt + limitMs - performance.now(), MIN_STAGGER_MS);
      answer = await sendRequest(this.getPlaylistUrl(variant) + directives, timeoutMs + this.roundTripMs, signal);
    }
    /** @param {Answer} source */
    const read = (source) => this.#readPlaylist(source, this.#getSilenceTimeoutMs());
    let playlist = answer instanceof Answer ? await read(answer).catch(() => null) : null;
    if (!playlist) {
      const steeredIds = this.#steeredId === "" ? [] : [this.#steeredId];
      this.#steeredId = "";
      // Without this, a relay holds the first playlist until a keyframe is where a stock player would start.
      const query = this.#hasListed || this.isAtCdn ? "" : "?start=any";
      playlist = await this.#load(steeredIds, (id) => this.getPlaylistUrl(variant, id) + query, read, signal);
    }
    this.#hasListed = true;
    if (playlist.endPosition !== this.#playlists[variant]?.endPosition) {
      this.#advancedAt = performance.now();
    }
    // A relay that takes over, and a CDN's cache, may be slightly behind. An ended playlist may have only gaps.
    const isBehind = playlist.endPosition < this.#playlists[variant]?.endPosition;
    const hasLostMedia = this.#playlists[variant] && playlist.text.includes("-GAP\n") && !playlist.text.includes("-MAP:");
    if ((isBehind || hasLostMedia) && playlist.text.includes("#EXT-X-ENDLIST")) {
      throw new SessionError({ code: "ended" });
    } else if (!isBehind) {
      this.#playlists[variant] = playlist;
    }
    this.#listener.onPlaylist(this.#playlists[variant]);
    return this.#playlists[variant];
  }

  /**
   * @param {number} variant
   * @param {string} key of MediaPlaylist.urls
   * @param {ReadListener} onRead
   * @param {AbortSignal} signal
   */
  loadMedia(variant, key, onRead, signal) {
    const inlined = this.#takeInlineAnswer(this.#mediaUrls.get(this.getPlaylistUrl(variant))?.get(key) ?? "");
    if (inlined) {
      return inlined.readAll(SILENCE_TIMEOUT_MS);
    }
    /**
     * @param {string} id
     * @param {AbortSignal} attemptSignal
     */
    const findUrl = async (id, attemptSignal) => {
      const playlistUrl = this.getPlaylistUrl(variant, id);
      if (id !== this.#order[0] || !this.#mediaUrls.get(playlistUrl)?.has(key)) {
        const answer = await sendRequest(playlistUrl, REQUEST_TIMEOUT_MS, attemptSignal);
        await (answer instanceof Answer && this.#readPlaylist(answer, SILENCE_TIMEOUT_MS));
      }
      const url = this.#mediaUrls.get(playlistUrl)?.get(key);
      if (!url) {
        throw new Error(`pathway ${id} does not list ${key}`);
      }
      return url;
    };
    return this.#load([], findUrl, (answer) => answer.readAll(this.#getSilenceTimeoutMs(), onRead), signal);
  }

  #getSilenceTimeoutMs() {
    return this.isAtCdn ? REQUEST_TIMEOUT_MS : SILENCE_TIMEOUT_MS + this.roundTripMs;
  }

  /**
   * @param {Answer} answer whose candidate is a pathway's ID or a playlist's URL
   * @param {number} silenceTimeoutMs
   */
  async #readPlaylist(answer, silenceTimeoutMs) {
    const playlist = parseMediaPlaylist(await answer.readText(silenceTimeoutMs), answer.url);
    const playlistUrl = answer.requestedUrl.split("?")[0];
    // hls.js finishes a segment that it began in parts, even if the playlist has since stopped listing them.
    const previousUrls = [...(this.#mediaUrls.get(playlistUrl) ?? [])];
    const partUrls = previousUrls.filter(([key]) => playlist.urls.has(formatSegmentKey(parseInt(key))));
    this.#mediaUrls.set(playlistUrl, new Map([...partUrls, ...playlist.urls]));
    return playlist;
  }

  /**
   * Makes the pathway that answers first the current one, and tries the others if its body breaks off.
   * @template T
   * @param {string[]} steeredIds are tried before the current pathway
   * @param {(pathwayId: string, signal: AbortSignal) => string | Promise<string>} getUrl
   * @param {(answer: Answer) => Promise<T>} read
   * @param {AbortSignal} signal
   */
  async #load(steeredIds, getUrl, read, signal) {
    // If a CDN's audience left whenever it is slow, all of it would reach the relays at once.
    let ids = [...steeredIds, ...(this.isAtCdn ? [CDN_PATHWAY_ID] : this.#order)];
    for (;;) {
      const startedAt = performance.now();
      const currentId = this.#order[0];
      const answer = await this.#race(ids, getUrl, signal);
      if (answer.candidate !== currentId) {
        this.#moveTo(answer.candidate, steeredIds.includes(answer.candidate));
      } else if (this.#hasListed) {
        const elapsedMs = performance.now() - startedAt;
        this.roundTripMs += ROUND_TRIP_GAIN * (elapsedMs - this.roundTripMs);
        this.minRoundTripMs = Math.min(this.minRoundTripMs || Infinity, elapsedMs);
      }
      try {
        return await read(answer);
      } catch {
        ids = ids.filter((id) => id !== answer.candidate);
      }
    }
  }

  /**
   * @param {string[]} ids
   * @param {(pathwayId: string, signal: AbortSignal) => string | Promise<string>} getUrl
   * @param {AbortSignal} signal
   */
  async #race(ids, getUrl, signal) {
    const timeoutMs = this.#hasListed ? REQUEST_TIMEOUT_MS : FIRST_PLAYLIST_TIMEOUT_MS;
    const result = await raceCandidates({
      candidates: ids,
      getUrl,
      staggerMs: this.#hasListed ? MIN_STAGGER_MS + 3 * this.roundTripMs : timeoutMs,
      hedges: this.#hedges,
      timeoutMs,
      finalCodes: [],
      cache: "default", // "no-store" would send request headers that make some CDNs bypass their cache
      signal,
    });
    if (!(result instanceof Answer)) {
      throw new SessionError(result);
    }
    return result;
  }

  /**
   * @param {string} id
   * @param {boolean} isSteered
   */
  #moveTo(id, isSteered) {
    const [previousId, ...otherIds] = this.#order;
    if (id === previousId || !this.#pathways.has(id)) {
      return;
    }
    const wasAtCdn = this.isAtCdn;
    this.#order = [id, ...otherIds.filter((other) => other !== id), previousId];
    this.#nextSteeringAt = performance.now() + STEERING_DELAY_AFTER_MOVE_MS;
    const relayCause = isSteered ? "steering" : "resume";
    const cause = wasAtCdn ? "return" : relayCause;
    this.#listener.onMove(this.relay, this.isAtCdn ? "overflow" : cause);
  }

  /**
   * Follows content steering until signal aborts.
   * @param {AbortSignal} signal
   */
  async followSteering(signal) {
    for (; !signal.aborted && this.#pathways.size > 1; await sleep(STEERING_POLL_MS)) {
      if (performance.now() < this.#nextSteeringAt) {
        continue;
      }
      const id = this.#order[0];
      const relayUrl = new URL(`../steering.json?_HLS_pathway=${id}`, this.getPlaylistUrl(0)).href;
      this.#nextSteeringAt = performance.now() + STEERING_DELAY_AFTER_MOVE_MS;
      const url = this.isAtCdn ? this.#cdnSteeringUrl : relayUrl;
      const answer = await sendRequest(url, REQUEST_TIMEOUT_MS, signal, "default");
      try {
        const text = answer instanceof Answer ? await answer.readText(SILENCE_TIMEOUT_MS) : "";
        if (text !== "" && id === this.#order[0]) {
          this.#applySteering(JSON.parse(text));
        }
      } catch {
        // The pathways stay as they are until the next attempt.
      }
    }
  }

  /** @param {SteeringManifest} manifest */
  #applySteering(manifest) {
    for (const clone of manifest["PATHWAY-CLONES"] ?? []) {
      const urls = this.variants.map(({ stableId }) => clone["URI-REPLACEMENT"]["PER-VARIANT-URIS"]?.[stableId] ?? "");
      if (!urls.includes("") && !this.#pathways.has(clone.ID)) {
        this.#pathways.set(clone.ID, urls);
      }
    }
    const priority = manifest["PATHWAY-PRIORITY"].filter((id) => this.#pathways.has(id));
    const currentId = this.#order[0];
    const cdnIds = this.#pathways.has(CDN_PATHWAY_ID) ? [CDN_PATHWAY_ID] : [];
    this.#order = [...new Set([currentId, ...priority, ...cdnIds])];
    this.#steeredId = priority.length > 0 && priority[0] !== currentId ? priority[0] : "";
    this.#nextSteeringAt = performance.now() + (this.isAtCdn ? CDN_STEERING_INTERVAL_MS : RELAY_STEERING_INTERVAL_MS);
  }
}
