// Operations on a video element that every transport needs.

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
