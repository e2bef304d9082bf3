// The embedding recipe of docs/hls.md, followed by what the tests observe.
/* global Hls */
function playHLS(video, url) {
  const isLowLatency = url.searchParams.get("latency") === "low";
  const hls = new Hls({
    liveSyncDuration: isLowLatency ? 0.9 : 2.5,
    liveMaxLatencyDuration: isLowLatency ? 2.5 : 4.5,
    maxLiveSyncPlaybackRate: 1.1,
    liveSyncOnStallIncrease: 0,
    fragLoadPolicy: {
      default: {
        maxTimeToFirstByteMs: 1500,
        maxLoadTimeMs: 3000,
        timeoutRetry: { maxNumRetry: 2, retryDelayMs: 0, maxRetryDelayMs: 0 },
        errorRetry: { maxNumRetry: 2, retryDelayMs: 200, maxRetryDelayMs: 500 },
      },
    },
  });
  hls.on(Hls.Events.ERROR, (_, error) => {
    if (error.fatal && error.details === Hls.ErrorDetails.MANIFEST_LOAD_ERROR && error.networkDetails?.responseText) {
      const refusal = JSON.parse(error.networkDetails.responseText);
      if (refusal.ticket) url.searchParams.set("ticket", refusal.ticket);
      if (refusal.retry_after_ms) setTimeout(() => hls.loadSource(url.href), refusal.retry_after_ms);
    }
  });
  hls.on(Hls.Events.MANIFEST_PARSED, () => video.play());
  hls.attachMedia(video);
  hls.loadSource(url.href);
  return hls;
}

globalThis.observed = { relay: "", steeringRelay: "", errors: [], fatalError: "" };
globalThis.startPlayer = (address) => {
  const hls = playHLS(document.querySelector("video"), new URL(address));
  hls.on(Hls.Events.FRAG_LOADED, (_, { frag, part }) => (observed.relay = new URL((part ?? frag).url).origin));
  hls.on(Hls.Events.STEERING_MANIFEST_LOADED, (_, { url }) => (observed.steeringRelay = new URL(url).origin));
  hls.on(Hls.Events.ERROR, (_, error) => {
    observed.errors.push(`${error.details} ${error.response?.code ?? ""}`.trim());
    if (error.fatal && error.details !== Hls.ErrorDetails.MANIFEST_LOAD_ERROR) observed.fatalError = error.error.message;
  });
};
