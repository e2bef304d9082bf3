// Measures the page's video element from outside, by the frames that it presents, so that it serves any player.
// The fields are described in browser_test.go.
(() => {
  const STAMP_BIT_COUNT = 20;
  /** A larger step between two frames is a jump, and not playback. */
  const MAX_STEP_SECONDS = 1.5;
  const MIN_FREEZE_SECONDS = 0.3;
  const video = document.querySelector("video");
  const context = new OffscreenCanvas(STAMP_BIT_COUNT * 8, 16).getContext("2d", { willReadFrequently: true });
  const newMeasurement = () => ({
    playedSeconds: 0,
    frameCount: 0,
    longestFreezeSeconds: 0,
    frozenSeconds: 0,
    stallCount: 0,
    latencySeconds: 0,
    heights: [],
    error: "",
  });
  let measurement = newMeasurement();
  let previous = null;
  let hasSought = false;
  let nextStampAt = 0;

  function readStamp() {
    context.drawImage(video, 0, 0, STAMP_BIT_COUNT * 8, 16);
    const { data } = context.getImageData(0, 1, STAMP_BIT_COUNT * 8, 1);
    let stamp = 0;
    for (let bit = 0; bit < STAMP_BIT_COUNT; bit++) {
      stamp += data[4 * (8 * bit + 4)] > 128 ? 2 ** bit : 0;
    }
    return stamp;
  }

  // The monotonic clock is used, since a test may falsify Date.
  const readLatency = () => ((performance.timeOrigin + performance.now() - readStamp()) % 2 ** STAMP_BIT_COUNT) / 1000;

  function recordFrame(now, frame) {
    video.requestVideoFrameCallback(recordFrame);
    if (frame.mediaTime === previous?.mediaTime) {
      return;
    }
    const count = Math.max(frame.presentedFrames - (previous?.presentedFrames ?? Infinity), 1);
    const step = frame.mediaTime - previous?.mediaTime;
    const played = !hasSought && step > 0 && step < MAX_STEP_SECONDS * count ? step : 0;
    if (previous) {
      // A busy page misses the callbacks of frames that were presented all the same.
      const seconds = (frame.presentationTime - previous.presentationTime) / 1000 - (played * (count - 1)) / count;
      measurement.longestFreezeSeconds = Math.max(measurement.longestFreezeSeconds, seconds);
      measurement.frozenSeconds += seconds > MIN_FREEZE_SECONDS ? seconds : 0;
    }
    measurement.playedSeconds += played;
    measurement.frameCount += count;
    previous = frame;
    hasSought = false;
    if (measurement.heights.at(-1) !== frame.height) {
      measurement.heights.push(frame.height);
    }
    if (now >= nextStampAt && !video.paused) {
      nextStampAt = now + 100;
      measurement.latencySeconds = Math.max(measurement.latencySeconds, readLatency());
    }
  }

  video.requestVideoFrameCallback(recordFrame);
  video.addEventListener("waiting", () => measurement.stallCount++);
  video.addEventListener("error", () => (measurement.error = video.error.message));
  video.addEventListener("seeking", () => (hasSought = true));

  globalThis.readStamp = readStamp;
  globalThis.readLatency = readLatency;
  globalThis.getMeasurement = () => measurement;
  globalThis.resetMeasurement = () => void (measurement = newMeasurement());
})();
