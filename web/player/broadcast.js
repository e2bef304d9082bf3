// The page at /broadcast/STREAM.

import { Broadcaster } from "./broadcaster.js";

const PICTURE = { width: { ideal: 1280 }, height: { ideal: 720 }, frameRate: { ideal: 30, max: 30 } };
// An uplink is weak from these values on.
const WEAK_LOSS_SHARE = 0.05;
const WEAK_ROUND_TRIP_SECONDS = 0.4;
const WEAK_BITRATE = 800_000;

/** @type {Record<string, string>} by the name of getUserMedia's error */
const DEVICE_MESSAGES = {
  NotAllowedError: "The camera or microphone is blocked. Allow both for this site in your browser, and try again.",
  NotFoundError: "No camera or microphone was found. Connect one, and try again.",
  NotReadableError: "Another app is using the camera or microphone. Close it, and try again.",
};
/** @type {Record<string, string>} by refusal code */
const FAILURE_MESSAGES = {
  unauthorized: "This link is wrong or has expired. Ask for a new one.",
  superseded: "Another device has taken over this stream.",
  ended: "An operator has ended this broadcast.",
};

/** @param {string} id */
const getElement = (id) => /** @type {HTMLElement} */ (document.getElementById(id));
const video = /** @type {HTMLVideoElement} */ (document.querySelector("video"));
const startButton = /** @type {HTMLButtonElement} */ (getElement("start"));
/** @type {Record<string, HTMLSelectElement>} by the kind of track */
const deviceMenus = {
  video: /** @type {HTMLSelectElement} */ (getElement("camera")),
  audio: /** @type {HTMLSelectElement} */ (getElement("microphone")),
};

const stream = decodeURIComponent(location.pathname.split("/")[2]);
// The fragment keeps a token out of the logs of proxies.
const parameters = new URLSearchParams(`${location.hash.slice(1)}&${location.search.slice(1)}`);
const token = parameters.get("token") ?? "";

const media = new MediaStream();
/** @type {Broadcaster | undefined} */
let broadcaster;
let deviceMessage = "";
let isMuted = false;
/** @type {WakeLockSentinel | undefined} */
let wakeLock;

function isBroadcasting() {
  return broadcaster !== undefined && broadcaster.state !== "stopped" && broadcaster.state !== "failed";
}

/** @param {Broadcaster} source */
function describeState({ state, refusal, warning }) {
  const waitSeconds = Math.ceil((refusal?.estimated_wait_ms ?? 0) / 1000);
  switch (state) {
    case "connecting":
      return refusal?.message ? `Connecting… (${refusal.message})` : "Connecting…";
    case "reconnecting":
      return "Reconnecting…";
    case "queued":
      return `You are not live yet: waiting for capacity${waitSeconds > 0 ? `, about ${waitSeconds} s` : ""}.`;
    case "failed":
      return FAILURE_MESSAGES[refusal?.code ?? ""] ?? `The broadcast has failed: ${refusal?.message}`;
    case "stopped":
      return "Your broadcast has ended.";
    default:
      return warning && `You are live, but ${warning}.`;
  }
}

/** @param {import("./whipsession.js").Uplink} uplink */
function isWeak({ lossShare, roundTripSeconds, bitrate, isLimited }) {
  const isSlow = isLimited && bitrate < WEAK_BITRATE;
  return isSlow || lossShare >= WEAK_LOSS_SHARE || roundTripSeconds >= WEAK_ROUND_TRIP_SECONDS;
}

/**
 * A screen reader announces each assignment, so an equal text is not assigned.
 * @param {HTMLElement} element
 * @param {string} text
 */
function setText(element, text) {
  if (element.textContent !== text) {
    element.textContent = text;
  }
}

function renderUplink() {
  const uplink = broadcaster?.state === "live" ? broadcaster.uplink : undefined;
  const element = getElement("uplink");
  element.hidden = !uplink;
  if (uplink) {
    const quality = isWeak(uplink) ? "Weak" : "Good";
    const picture = uplink.height > 0 ? ` · ${uplink.height}p` : "";
    element.dataset.quality = quality;
    setText(element, `${quality} connection · ${(uplink.bitrate / 1e6).toFixed(1)} Mbit/s${picture}`);
  }
}

function render() {
  const isLive = broadcaster?.state === "live";
  const hasDevices = media.getTracks().filter(({ readyState }) => readyState === "live").length === 2;
  const linkMessage = token ? "" : "This link has no publish token. Ask for a link that ends in #token=…";
  setText(getElement("status"), linkMessage || deviceMessage || (broadcaster ? describeState(broadcaster) : ""));
  getElement("live").hidden = getElement("viewers").hidden = !isLive;
  const count = broadcaster?.viewerCount ?? 0;
  setText(getElement("viewers"), `${count.toLocaleString()} watching`);
  getElement("retry").hidden = !deviceMessage || !navigator.mediaDevices;
  getElement("muted").hidden = !isMuted;
  getElement("mute").setAttribute("aria-pressed", String(isMuted));
  setText(startButton, isBroadcasting() ? "End broadcast" : "Go live");
  startButton.dataset.on = String(isBroadcasting());
  startButton.disabled = !isBroadcasting() && !(token && hasDevices);
  renderUplink();
  if (!isBroadcasting()) {
    wakeLock?.release();
    wakeLock = undefined;
  }
}

async function listDevices() {
  const devices = await navigator.mediaDevices.enumerateDevices();
  for (const [kind, menu] of Object.entries(deviceMenus)) {
    const name = kind === "video" ? "Camera" : "Microphone";
    const inputs = devices.filter((device) => device.kind === `${kind}input` && device.deviceId);
    const options = inputs.map(({ label, deviceId }, index) => new Option(label || `${name} ${index + 1}`, deviceId));
    menu.replaceChildren(...options);
    menu.value = media.getTracks().find((track) => track.kind === kind)?.getSettings().deviceId ?? "";
    menu.hidden = options.length === 0;
  }
}

/** @param {MediaStreamConstraints} constraints says which kinds of track to replace */
async function openDevices(constraints) {
  // A phone opens only one camera at a time.
  for (const track of media.getTracks().filter(({ kind }) => kind in constraints)) {
    track.stop();
    media.removeTrack(track);
  }
  try {
    for (const track of (await navigator.mediaDevices.getUserMedia(constraints)).getTracks()) {
      await useTrack(track);
    }
    deviceMessage = "";
  } catch (error) {
    const { name, message } = /** @type {Error} */ (error);
    deviceMessage = DEVICE_MESSAGES[name] ?? `The camera or microphone did not start: ${message || name}`;
  }
  video.srcObject = media;
  render();
  await listDevices();
}

/** @param {MediaStreamTrack} track */
async function useTrack(track) {
  track.enabled = track.kind === "video" || !isMuted;
  track.addEventListener("ended", () => {
    deviceMessage = `The ${track.kind === "video" ? "camera" : "microphone"} has stopped.`;
    render();
  });
  if (track.kind === "video") {
    video.classList.toggle("mirrored", track.getSettings().facingMode === "user");
  }
  media.addTrack(track);
  await broadcaster?.replaceTrack(track);
}

function openDefaultDevices() {
  return openDevices({ audio: true, video: { ...PICTURE, facingMode: "user" } });
}

/** A screen that turns off stops the camera. A browser releases the lock whenever the page is hidden. */
async function keepScreenOn() {
  if (isBroadcasting() && document.visibilityState === "visible") {
    wakeLock = await navigator.wakeLock?.request("screen").catch(() => undefined);
  }
}

function toggleBroadcast() {
  if (isBroadcasting()) {
    broadcaster?.stop();
    return;
  }
  const simulcast = parameters.get("simulcast") === "1";
  broadcaster = new Broadcaster({ stream, token, media, simulcast, opus: parameters.get("audio") === "opus" });
  broadcaster.addEventListener("change", render);
  render();
  keepScreenOn();
}

function toggleMute() {
  isMuted = !isMuted;
  media.getAudioTracks().forEach((track) => (track.enabled = !isMuted));
  render();
}

document.title = `Go live: ${stream}`;
getElement("stream").textContent = stream;
startButton.addEventListener("click", toggleBroadcast);
getElement("mute").addEventListener("click", toggleMute);
getElement("retry").addEventListener("click", openDefaultDevices);
for (const [kind, menu] of Object.entries(deviceMenus)) {
  const picture = kind === "video" ? PICTURE : {};
  menu.addEventListener("change", () => openDevices({ [kind]: { ...picture, deviceId: { exact: menu.value } } }));
}
document.addEventListener("visibilitychange", keepScreenOn);
addEventListener("beforeunload", (event) => isBroadcasting() && event.preventDefault());
addEventListener("pagehide", () => broadcaster?.stop());
addEventListener("hashchange", () => location.reload());
if (!navigator.mediaDevices) {
  deviceMessage = "This browser allows the camera only on an https:// page.";
} else if (token) {
  navigator.mediaDevices.addEventListener("devicechange", listDevices);
  openDefaultDevices();
}
render();
