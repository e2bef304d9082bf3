// Plays the page's `stream` parameter with the unmodified player that `player` names, and posts what the picture shows.
/* global Hls, shaka */
const STAMP_BIT_COUNT = 20;
const parameters = new URLSearchParams(location.search);
const video = document.querySelector("video");
const context = new OffscreenCanvas(STAMP_BIT_COUNT * 8, 16).getContext("2d", { willReadFrequently: true });
const report = (name, value) => fetch(`report?${new URLSearchParams({ [name]: value })}`, { method: "POST" });

const players = {
  "hls.js"(url) {
    const hls = new Hls();
    hls.on(Hls.Events.ERROR, (_, error) => report("message", `${error.fatal ? "fatal " : ""}${error.details}`));
    hls.attachMedia(video);
    hls.loadSource(url);
  },
  async shaka(url) {
    shaka.polyfill.installAll();
    const player = new shaka.Player();
    player.addEventListener("error", (event) => report("message", `error ${event.detail.code} ${event.detail.data}`));
    await player.attach(video);
    await player.load(url);
  },
  element(url) {
    video.src = url;
  },
};

addEventListener("unhandledrejection", (event) => report("message", `${event.reason.code} ${event.reason.data ?? event.reason}`));
addEventListener("error", (event) => report("message", event.message));
video.addEventListener("error", () => report("message", video.error.message));
players[parameters.get("player")](parameters.get("stream"));
setInterval(() => {
  if (video.videoHeight > 0) {
    context.drawImage(video, 0, 0, STAMP_BIT_COUNT * 8, 16);
    const { data } = context.getImageData(0, 1, STAMP_BIT_COUNT * 8, 1);
    let stamp = 0;
    for (let bit = 0; bit < STAMP_BIT_COUNT; bit++) {
      stamp += data[4 * (8 * bit + 4)] > 128 ? 2 ** bit : 0;
    }
    report("stamp", stamp);
  }
}, 100);
