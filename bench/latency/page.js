// Starts the player that the query names, and measures its video element from outside. The fields are described in page.go.
/* global Hls, mpegts */
import { Player } from "/player/player.js";

const STAMP_BIT_COUNT = 20;
const MIN_FREEZE_SECONDS = 0.3;
const video = document.querySelector("video");
const { player: playerName, source, stream } = Object.fromEntries(new URLSearchParams(location.search));
const context = new OffscreenCanvas(STAMP_BIT_COUNT * 8, 16).getContext("2d", { willReadFrequently: true });
const newMeasurement = () => ({ delays: [], bufferTimes: [], stallCount: 0, longestFrame: 0, frozenTime: 0 });
const startedAt = performance.now();
let measuredSince = startedAt;
let firstPictureSeconds = 0;
let measurement = newMeasurement();
let previousDisplayTime = performance.now();
/** The end of the buffer after each append, oldest first. */
const appends = [];

const { addSourceBuffer } = MediaSource.prototype;
MediaSource.prototype.addSourceBuffer = function (type) {
  const buffer = addSourceBuffer.call(this, type);
  buffer.addEventListener("updateend", () => {
    const { buffered } = video;
    appends.push({ time: performance.now(), end: buffered.length > 0 ? buffered.end(buffered.length - 1) : 0 });
  });
  return buffer;
};

function readStamp() {
  context.drawImage(video, 0, 0, STAMP_BIT_COUNT * 8, 16);
  const { data } = context.getImageData(0, 1, STAMP_BIT_COUNT * 8, 1);
  let stamp = 0;
  for (let bit = 0; bit < STAMP_BIT_COUNT; bit++) {
    stamp += data[4 * (8 * bit + 4)] > 128 ? 2 ** bit : 0;
  }
  return stamp;
}

function recordFrame(_, { expectedDisplayTime, mediaTime }) {
  // If this callback is late, the element may hold a later frame, which is then not on the screen before now.
  const displayTime = Math.max(expectedDisplayTime, performance.now());
  measurement.delays.push(((Date.now() + displayTime - performance.now() - readStamp()) % 2 ** STAMP_BIT_COUNT) / 1000);
  while (appends.length > 1 && appends[0].end <= mediaTime) {
    appends.shift();
  }
  measurement.bufferTimes.push((displayTime - (appends[0]?.time ?? displayTime)) / 1000);
  const frameSeconds = (displayTime - previousDisplayTime) / 1000;
  measurement.longestFrame = Math.max(measurement.longestFrame, frameSeconds);
  measurement.frozenTime += frameSeconds > MIN_FREEZE_SECONDS ? frameSeconds : 0;
  firstPictureSeconds ||= (displayTime - startedAt) / 1000;
  previousDisplayTime = displayTime;
  video.requestVideoFrameCallback(recordFrame);
}

video.requestVideoFrameCallback(recordFrame);
video.addEventListener("emptied", () => appends.splice(0));
video.addEventListener("waiting", () => measurement.stallCount++);
globalThis.firstPicture = new Promise((resolve) => video.requestVideoFrameCallback(() => resolve(true)));
globalThis.takeMeasurement = () => {
  const taken = { ...measurement, longestFrame: Math.max(measurement.longestFrame, (performance.now() - previousDisplayTime) / 1000) };
  const duration = (performance.now() - measuredSince) / 1000;
  measurement = newMeasurement();
  measuredSince = performance.now();
  return { ...taken, duration, firstPicture: firstPictureSeconds };
};
globalThis.measureSwipe = async (name, isPreloaded, delayMs) => {
  if (isPreloaded) {
    globalThis.player.preloadStream(name);
  }
  await new Promise((resolve) => setTimeout(resolve, delayMs));
  const swipedAt = performance.now();
  globalThis.player.setStream(name);
  await new Promise((resolve) => video.addEventListener("loadstart", resolve, { once: true }));
  return new Promise((resolve) => {
    video.requestVideoFrameCallback((_, { expectedDisplayTime }) => resolve((expectedDisplayTime - swipedAt) / 1000));
  });
};

const startPlayer = (options) => (globalThis.player = new Player(video, { relays: source.split(","), stream, ...options }));
({
  smooth: () => startPlayer({}),
  realtime: () => startPlayer({ mode: "realtime" }),
  "smooth-hls": () => startPlayer({ Hls }),
  hls: () => startPlayer({ mode: "realtime", Hls }),
  // The settings of MediaMTX's own page.
  "peer-hls": () => {
    const hls = new Hls({ maxLiveSyncPlaybackRate: 1.5 });
    hls.on(Hls.Events.MANIFEST_PARSED, () => video.play());
    hls.attachMedia(video);
    hls.loadSource(source);
  },
  // No stash buffer, and the margin of the realtime mode.
  "peer-flv": () => {
    const flv = mpegts.createPlayer({ type: "flv", isLive: true, url: source }, {
      enableStashBuffer: false, liveSync: true, liveSyncTargetLatency: 0.15, liveSyncMaxLatency: 0.25, liveSyncPlaybackRate: 1.1,
    });
    flv.attachMediaElement(video);
    flv.load();
    flv.play();
  },
})[playerName]();
