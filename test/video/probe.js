// Measures the page's video element from outside, so that it serves any player.
// The fields are described in browser_test.go.
(() => {
  const STAMP_BIT_COUNT = 20;
  const video = document.querySelector("video");
  const context = new OffscreenCanvas(STAMP_BIT_COUNT * 8, 16).getContext("2d", { willReadFrequently: true });
  const newMeasurement = () => ({ playedSeconds: 0, frameCount: 0, stallCount: 0, latencySeconds: 0, heights: [], error: "" });
  let measurement = newMeasurement();
  let previousTime = video.currentTime;
  let previousFrameCount = 0;

  function readLatency() {
    context.drawImage(video, 0, 0, STAMP_BIT_COUNT * 8, 16);
    const { data } = context.getImageData(0, 1, STAMP_BIT_COUNT * 8, 1);
    let stamp = 0;
    for (let bit = 0; bit < STAMP_BIT_COUNT; bit++) {
      stamp += data[4 * (8 * bit + 4)] > 128 ? 2 ** bit : 0;
    }
    return ((Date.now() - stamp) % 2 ** STAMP_BIT_COUNT) / 1000;
  }

  video.addEventListener("waiting", () => measurement.stallCount++);
  video.addEventListener("error", () => (measurement.error = video.error.message));
  video.addEventListener("seeking", () => (previousTime = video.currentTime));
  setInterval(() => {
    const frameCount = video.getVideoPlaybackQuality().totalVideoFrames;
    measurement.frameCount += Math.max(frameCount - previousFrameCount, 0);
    measurement.playedSeconds += video.seeking ? 0 : Math.max(video.currentTime - previousTime, 0);
    [previousTime, previousFrameCount] = [video.currentTime, frameCount];
    if (video.videoHeight > 0 && !video.paused) {
      measurement.latencySeconds = Math.max(measurement.latencySeconds, readLatency());
      if (measurement.heights.at(-1) !== video.videoHeight) {
        measurement.heights.push(video.videoHeight);
      }
    }
  }, 100);

  globalThis.getMeasurement = () => measurement;
  globalThis.resetMeasurement = () => void (measurement = newMeasurement());
})();
