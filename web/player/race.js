// Sends one request to several candidates, in turn and with hedges, and keeps the first that accepts it.

import { Answer } from "./body.js";

/** @import {HedgeBudget} from "./damping.js" */

/**
 * @typedef {object} Refusal
 * @property {string} code
 * @property {string} [message]
 * @property {number} [retry_after_ms]
 * @property {number} [estimated_wait_ms]
 * @property {string} [ticket]
 * @property {string} [cdn] URL of the show's directory at the CDN
 * @property {string} [relay] base URL of the relay that answered; absent if none did
 *
 * @typedef {object} Attempt
 * @property {(candidate: string, signal: AbortSignal) => string | Promise<string>} getUrl may reject
 * @property {number} timeoutMs until the response's head
 * @property {AbortSignal} signal also closes the resulting answer
 * @property {RequestCache} [cache] default: "no-store"
 *
 * @typedef {object} Hedging
 * @property {string[]} candidates in the order to try them
 * @property {number} staggerMs until the next candidate is tried in parallel
 * @property {HedgeBudget} hedges limits those parallel attempts
 * @property {string[]} finalCodes refusals after which no other candidate is tried
 */

/** @type {Refusal} */
export const UNREACHABLE = { code: "unavailable", message: "no relay answered" };

/**
 * @param {string} candidate
 * @param {Attempt} attempt
 * @param {AbortController} controller
 * @returns {Promise<Answer | Refusal>}
 */
async function sendAttempt(candidate, { getUrl, timeoutMs, signal, cache = "no-store" }, controller) {
  const abort = () => controller.abort();
  const timer = setTimeout(abort, timeoutMs);
  signal.addEventListener("abort", abort, { signal: controller.signal });
  try {
    signal.throwIfAborted();
    const requestedUrl = await getUrl(candidate, controller.signal);
    const startedAt = performance.now();
    // With credentials "omit", a browser would not reuse the connection of a watch page.
    const response = await fetch(requestedUrl, { signal: controller.signal, cache });
    if (response.ok && response.body) {
      return new Answer(candidate, requestedUrl, response, controller, performance.now() - startedAt);
    }
    const refusal = await response.json();
    const relay = getRelay(response.redirected ? response.url : requestedUrl);
    abort();
    return typeof refusal.code === "string" ? { ...refusal, relay } : UNREACHABLE;
  } catch {
    abort();
    return UNREACHABLE;
  } finally {
    clearTimeout(timer);
  }
}

/**
 * Returns the base URL of the relay that serves url.
 * @param {string} url
 */
export function getRelay(url) {
  return url.split("/v1/")[0];
}

/**
 * Sends one request, with no hedge.
 * @param {string} url
 * @param {number} timeoutMs
 * @param {AbortSignal} signal
 * @param {RequestCache} [cache]
 */
export function sendRequest(url, timeoutMs, signal, cache) {
  return sendAttempt(url, { getUrl: () => url, timeoutMs, signal, cache }, new AbortController());
}

/**
 * Resolves to the first answer or final refusal; failing that, to the most informative refusal.
 * @param {Attempt & Hedging} race
 * @returns {Promise<Answer | Refusal>}
 */
export function raceCandidates(race) {
  const untried = [...new Set(race.candidates)];
  /** @type {Set<AbortController>} */
  const running = new Set();
  let best = UNREACHABLE;
  let staggerTimer = 0;
  return new Promise((resolve) => {
    /** @param {Answer | Refusal} result */
    const finish = (result) => {
      clearTimeout(staggerTimer);
      running.forEach((controller) => controller.abort());
      running.clear();
      resolve(result);
    };
    const startAttempt = async () => {
      clearTimeout(staggerTimer);
      const delay = running.size > 0 && untried.length > 0 ? race.hedges.takeToken(performance.now()) : 0;
      if (delay > 0) {
        staggerTimer = setTimeout(startAttempt, delay);
        return;
      }
      const candidate = race.signal.aborted ? undefined : untried.shift();
      if (candidate === undefined) {
        if (running.size === 0) {
          finish(best);
        }
        return;
      }
      const controller = new AbortController();
      running.add(controller);
      staggerTimer = setTimeout(startAttempt, race.staggerMs);
      const result = await sendAttempt(candidate, race, controller);
      if (!running.delete(controller)) {
        return; // another attempt has won
      }
      if (result instanceof Answer) {
        race.hedges.addTokens(Infinity);
        finish(result);
        return;
      }
      race.hedges.addTokens(result === UNREACHABLE ? 0 : 1);
      if (race.finalCodes.includes(result.code)) {
        finish(result);
        return;
      }
      const isMoreInformative = result.code === "queued" || best.code === "unavailable";
      if (result !== UNREACHABLE && isMoreInformative) {
        best = result;
      }
      void startAttempt();
    };
    void startAttempt();
  });
}
