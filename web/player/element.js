// Operations on a video element that every transport needs.

const HOLE_MARGIN_SECONDS = 0.3;
/** A browser starts by itself across a hole this short. */
const MAX_START_HOLE_SECONDS = 0.01;
const PROGRESS_POLL_MS = 250;
/** Longer than a frame at the lowest frame rates, and than any fault that the player hides. */
const FREEZE_TIMEOUT_MS = 2000;

/**
 * Autoplay with sound needs a gesture, so a refusal is retried muted. If that is refused too, the element stays paused.
 * @param {HTMLVideoElement} video
 */
export function startPlaying(video) {
  video.play().catch((error) => {
    if (error.name === "NotAllowedError" && !video.muted) {
      video.muted = true;
      startPlaying(video);
    }
  });
}

/** @param {HTMLVideoElement} video */
export function detachSource(video) {
  video.removeAttribute("src");
  video.load();
}

/**
 * Jumps to the next buffered range if the current one is used up. Frames between them lacked their keyframe.
 * @param {HTMLVideoElement} video
 */
export function skipHole(video) {
  const { buffered, currentTime } = video;
  for (let index = 0; index < buffered.length; index++) {
    if (buffered.start(index) > Math.max(currentTime, MAX_START_HOLE_SECONDS)) {
      video.currentTime = buffered.start(index) + 0.001;
      return;
    }
    if (buffered.end(index) > currentTime + HOLE_MARGIN_SECONDS) {
      return;
    }
  }
}

/**
 * Calls onChange when the picture of a playing element has frozen, and when it moves again, until signal aborts.
 * The element's clock also advances over a frozen picture, so it counts only where no frames are decoded.
 * @param {HTMLVideoElement} video
 * @param {(isFrozen: boolean) => void} onChange
 * @param {AbortSignal} signal
 */
export function watchPicture(video, onChange, signal) {
  let progress = 0;
  let progressAt = performance.now();
  let isFrozen = false;
  const timer = setInterval(() => {
    const frameCount = document.hidden ? 0 : (video.getVideoPlaybackQuality?.().totalVideoFrames ?? 0);
    const previous = progress;
    progress = frameCount > 0 ? frameCount : video.currentTime;
    const isHeld = video.paused && video.readyState >= HTMLMediaElement.HAVE_METADATA;
    if (progress !== previous || isHeld) {
      progressAt = performance.now();
    }
    if (isFrozen !== performance.now() - progressAt > FREEZE_TIMEOUT_MS) {
      isFrozen = !isFrozen;
      onChange(isFrozen);
    }
  }, PROGRESS_POLL_MS);
  signal.addEventListener("abort", () => clearInterval(timer));
}

/**
 * A browser pauses the element when it suspends the page, and does not restart one that has sound.
 * @param {HTMLVideoElement} video
 * @param {AbortSignal} signal
 */
export function resumeAfterSuspension(video, signal) {
  let wasPlaying = false;
  const recordState = () => (wasPlaying ||= !video.paused);
  const restoreState = () => {
    if (wasPlaying && video.paused) {
      startPlaying(video);
    }
    wasPlaying = false;
  };
  document.addEventListener("freeze", recordState, { signal });
  document.addEventListener("resume", () => setTimeout(() => signal.aborted || restoreState()), { signal });
  addEventListener("pagehide", recordState, { signal });
  addEventListener("pageshow", restoreState, { signal });
}
