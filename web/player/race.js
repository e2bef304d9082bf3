// Sends one watch request to several relays and keeps the first that accepts it.

import { Connection } from "./records.js";

/** @import {HedgeBudget} from "./damping.js" */

/**
 * @typedef {{code: string, message?: string, retry_after_ms?: number, estimated_wait_ms?: number, ticket?: string, relay?: string}} Refusal
 * @typedef {object} Race
 * @property {string[]} relays base URLs, in the order to try them; not empty
 * @property {string} target path and query
 * @property {number} staggerMs until the next relay is tried in parallel
 * @property {HedgeBudget} hedges limits those parallel attempts
 * @property {number} timeoutMs of each attempt
 * @property {string[]} finalCodes refusals after which no other relay is tried
 * @property {AbortSignal} signal also closes the resulting connection
 */

/** @type {Refusal} */
const UNREACHABLE = { code: "unavailable", message: "no relay answered" };

/**
 * @param {string} relay
 * @param {Race} race
 * @param {AbortController} controller
 * @returns {Promise<Connection | Refusal>}
 */
async function sendRequest(relay, race, controller) {
  const abort = () => controller.abort();
  const timer = setTimeout(abort, race.timeoutMs);
  race.signal.addEventListener("abort", abort, { signal: controller.signal });
  try {
    const response = await fetch(relay + race.target, { signal: controller.signal, cache: "no-store", credentials: "omit" });
    const answeringRelay = response.redirected ? new URL(response.url).origin : relay;
    if (response.ok && response.body) {
      race.hedges.addTokens(Infinity);
      return new Connection(answeringRelay, response.body, controller);
    }
    race.hedges.addTokens(1);
    const refusal = await response.json();
    return typeof refusal.code === "string" ? { ...refusal, relay: answeringRelay } : UNREACHABLE;
  } catch {
    return UNREACHABLE;
  } finally {
    clearTimeout(timer);
  }
}

/**
 * Resolves to the first connection or final refusal; failing that, to the most informative refusal.
 * @param {Race} race
 * @returns {Promise<Connection | Refusal>}
 */
export function raceRelays(race) {
  const untried = [...new Set(race.relays)];
  /** @type {Set<AbortController>} */
  const running = new Set();
  let best = UNREACHABLE;
  let staggerTimer = 0;
  return new Promise((resolve) => {
    /** @param {Connection | Refusal} result */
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
      const relay = race.signal.aborted ? undefined : untried.shift();
      if (relay === undefined) {
        if (running.size === 0) {
          finish(best);
        }
        return;
      }
      const controller = new AbortController();
      running.add(controller);
      staggerTimer = setTimeout(startAttempt, race.staggerMs);
      const result = await sendRequest(relay, race, controller);
      if (!running.delete(controller)) {
        return; // another attempt has won
      }
      if (result instanceof Connection) {
        finish(result);
        return;
      }
      controller.abort();
      if (race.finalCodes.includes(result.code)) {
        finish(result);
        return;
      }
      if (best === UNREACHABLE || result.code === "queued" || (best.code === "unavailable" && result !== UNREACHABLE)) {
        best = result;
      }
      void startAttempt();
    };
    void startAttempt();
  });
}
