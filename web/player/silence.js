// Races a resume against a connection that has fallen silent. The viewer's own radio may be the cause, so the
// connection is read on, and whichever delivers first is kept.

import { Answer } from "./body.js";

/** @import {Refusal} from "./race.js" */

/** After a second silence within this time, the connection is closed at once: its relay may stall repeatedly. */
const MIN_RECOVERY_INTERVAL_MS = 20_000;

export class SilenceRace {
  #signal;
  /** @type {{controller: AbortController, result: Promise<Answer | Refusal>} | null} */
  #resume = null;
  #mayRecoverAt = 0;

  /** @param {AbortSignal} signal */
  constructor(signal) {
    this.#signal = signal;
  }

  /**
   * Closes connection as soon as the resume has a result, unless cancel is called first.
   * @param {{close(): void}} connection
   * @param {(signal: AbortSignal) => Promise<Answer | Refusal>} requestResume
   */
  start(connection, requestResume) {
    if (performance.now() < this.#mayRecoverAt || this.#signal.aborted) {
      connection.close();
      return;
    }
    const controller = new AbortController();
    this.#signal.addEventListener("abort", () => controller.abort(), { signal: controller.signal });
    const result = requestResume(controller.signal);
    this.#resume = { controller, result };
    void result.then((settled) => {
      if (!controller.signal.aborted) {
        connection.close();
      } else if (settled instanceof Answer) {
        settled.close();
      }
    });
  }

  /** Follows any input of the connection, which outdates the cursor of a running resume. */
  cancel() {
    if (this.#resume) {
      this.#resume.controller.abort();
      this.#resume = null;
      this.#mayRecoverAt = performance.now() + MIN_RECOVERY_INTERVAL_MS;
    }
  }

  /** Returns the result of the running resume once, or undefined. */
  takeResult() {
    const result = this.#resume?.result;
    this.#resume = null;
    return result;
  }
}
