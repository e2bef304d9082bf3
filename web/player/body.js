// Reads response bodies with a silence timeout, and reports how long each read waited.

/**
 * Gets the reads that measure the link. The first of a body or record does not, since the link may have been idle.
 * @typedef {(size: number, waitSeconds: number) => void} ReadListener
 */

/**
 * A timeout that fires this late shows that the page was paused. It is postponed once, so that waiting input is read
 * first.
 */
const LATE_TIMER_MS = 100;

/** A response with a 2xx status, whose body is unread. */
export class Answer {
  #reader;
  #controller;

  /**
   * @param {string} candidate that was asked
   * @param {string} requestedUrl
   * @param {Response} response
   * @param {AbortController} controller aborts the request
   * @param {number} [elapsedMs] from the request until the response's head
   */
  constructor(candidate, requestedUrl, response, controller, elapsedMs = 0) {
    this.elapsedMs = elapsedMs;
    this.candidate = candidate;
    this.requestedUrl = requestedUrl;
    /** The URL that answered, after redirects. */
    this.url = response.redirected ? response.url : requestedUrl;
    this.#reader = /** @type {ReadableStream<Uint8Array<ArrayBuffer>>} */ (response.body).getReader();
    this.#controller = controller;
  }

  close() {
    this.#controller.abort();
  }

  /**
   * Returns the next bytes, or undefined at the end. Rejects after silenceTimeoutMs without a byte.
   * @param {number} silenceTimeoutMs
   * @param {() => void} [onSilence] is called instead, and the read goes on until the answer is closed
   */
  async readChunk(silenceTimeoutMs, onSilence = () => this.close()) {
    const deadline = performance.now() + silenceTimeoutMs;
    let timer = setTimeout(() => {
      if (performance.now() - deadline > LATE_TIMER_MS) {
        timer = setTimeout(onSilence, LATE_TIMER_MS);
      } else {
        onSilence();
      }
    }, silenceTimeoutMs);
    const { value } = await this.#reader.read().finally(() => clearTimeout(timer));
    return value;
  }

  /**
   * @param {number} silenceTimeoutMs
   * @param {ReadListener} [onRead]
   */
  async readAll(silenceTimeoutMs, onRead) {
    const chunks = [];
    for (;;) {
      const start = performance.now();
      const chunk = await this.readChunk(silenceTimeoutMs);
      if (!chunk) {
        break;
      }
      if (chunks.push(chunk) > 1) {
        onRead?.(chunk.length, (performance.now() - start) / 1000);
      }
    }
    this.close(); // releases the listener on the caller's signal; the connection stays open
    const body = new Uint8Array(chunks.reduce((size, chunk) => size + chunk.length, 0));
    let offset = 0;
    for (const chunk of chunks) {
      body.set(chunk, offset);
      offset += chunk.length;
    }
    return body;
  }

  /** @param {number} silenceTimeoutMs */
  async readText(silenceTimeoutMs) {
    return new TextDecoder().decode(await this.readAll(silenceTimeoutMs));
  }
}
