// Adapts an asynchronous function to the loader interface of hls.js.

/** @import {Loader, LoaderCallbacks, LoaderConfiguration, LoaderContext, LoaderStats} from "hls.js" */
/** @typedef {(context: LoaderContext, signal: AbortSignal) => Promise<string | ArrayBuffer>} LoadFunction */

/**
 * Returns a class for the option `loader`. Timeouts and hedges are left to loadResource.
 * @param {LoadFunction} loadResource
 * @returns {new () => Loader<LoaderContext>}
 */
export function createLoaderClass(loadResource) {
  return class {
    /** @type {LoaderContext | null} */
    context = null;
    /** @type {LoaderStats} */
    stats = {
      aborted: false,
      loaded: 0,
      total: 0,
      retry: 0,
      chunkCount: 0,
      bwEstimate: 0,
      loading: { start: 0, first: 0, end: 0 },
      parsing: { start: 0, end: 0 },
      buffering: { start: 0, first: 0, end: 0 },
    };
    /** @type {LoaderCallbacks<LoaderContext> | null} null unless a load is running */
    #callbacks = null;
    #controller = new AbortController();

    /**
     * @param {LoaderContext} context
     * @param {LoaderConfiguration} _
     * @param {LoaderCallbacks<LoaderContext>} callbacks
     */
    load(context, _, callbacks) {
      const { stats } = this;
      this.context = context;
      this.#callbacks = callbacks;
      stats.loading.start = performance.now();
      loadResource(context, this.#controller.signal).then(
        (data) => {
          stats.loading.first = stats.loading.end = performance.now();
          stats.loaded = stats.total = typeof data === "string" ? data.length : data.byteLength;
          this.#takeCallbacks()?.onSuccess({ url: context.url, data, code: 200 }, stats, context, null);
        },
        (error) => this.#takeCallbacks()?.onError({ code: 503, text: error.message }, context, null, stats),
      );
    }

    abort() {
      const callbacks = this.#takeCallbacks();
      this.#controller.abort();
      if (callbacks && this.context) {
        this.stats.aborted = true;
        callbacks.onAbort?.(this.stats, this.context, null);
      }
    }

    destroy() {
      this.#callbacks = null;
      this.#controller.abort();
    }

    #takeCallbacks() {
      const callbacks = this.#callbacks;
      this.#callbacks = null;
      return callbacks;
    }
  };
}
