// The script of the /watch/STREAM page. Its query takes token, rewind, rendition and mode.
// The page has its own controls, since the element's full screen would hide the status.

import { describeStatus, Player } from "./player.js";
import { Rewind } from "./rewind.js";

const RENDER_INTERVAL_MS = 500;
const IDLE_TIMEOUT_MS = 3000;

/** @param {string} selector */
const findElement = (selector) => /** @type {HTMLElement} */ (document.querySelector(selector));
const stage = findElement("main");
const liveVideo = /** @type {HTMLVideoElement} */ (findElement("video"));
const quality = /** @type {HTMLSelectElement} */ (findElement("#quality"));
const stream = decodeURIComponent(location.pathname.split("/")[2]);
const query = new URLSearchParams(location.search);

export const player = new Player(liveVideo, {
  relays: [location.origin],
  stream,
  token: query.get("token") ?? "",
  rendition: query.get("rendition") ?? "",
  mode: query.get("mode") === "realtime" ? "realtime" : "smooth",
});

export const rewind = new Rewind(player, liveVideo, findElement("#seek"), query.get("rewind") ?? "", render);

/** @type {{title?: unknown, price?: unknown}} the live picture's latest product cue */
let liveProduct = {};
let statusAt = 0;
let lastInputAt = performance.now();
let hasChosenSound = false;
/** The picture is of a show that is over, perhaps because a moderator has ended it. */
let isPictureOver = false;

/**
 * A screen reader announces every assignment to a live region, so only changes are assigned.
 * @param {string} selector
 * @param {string} text
 */
function setText(selector, text) {
  const element = findElement(selector);
  if (element.textContent !== text) {
    element.textContent = text;
  }
}

/**
 * @param {string} selector
 * @param {boolean} isOn
 * @param {string} label
 */
function setToggle(selector, isOn, label) {
  findElement(selector).dataset.on = String(isOn);
  findElement(selector).setAttribute("aria-label", label);
}

function render() {
  const { status } = rewind.player ?? player;
  const { video } = rewind;
  const isLive = status.state === "live";
  const hasPicture = video.readyState >= HTMLMediaElement.HAVE_CURRENT_DATA || video.played.length > 0;
  // The estimate counts down between refusals, which may be many seconds apart.
  const estimatedWaitMs =
    status.estimatedWaitMs && Math.max(status.estimatedWaitMs - (performance.now() - statusAt), 1);
  setText("#status", describeStatus(isLive && !hasPicture ? { state: "connecting" } : { ...status, estimatedWaitMs }));
  const latency = player.getLatency();
  const details = [
    latency > 0 && `${latency.toFixed(1)} s behind`,
    player.renditions.length > 1 && player.rendition?.name,
  ];
  setText("#details", isLive && hasPicture && !rewind.player ? details.filter(Boolean).join(" · ") : "");
  if (player.status.state === "ended" || player.status.state === "error") {
    liveProduct = {}; // the next show has its own products
  }
  renderCard((rewind.player ? rewind.findCueData("product") : liveProduct) ?? {});
  const isMoving = !video.paused && !video.ended && video.readyState >= HTMLMediaElement.HAVE_FUTURE_DATA;
  isPictureOver = !isLive && (isPictureOver || (status.state === "ended" && !isMoving));
  video.classList.toggle("over", isPictureOver);
  findElement("#live").hidden = !isLive || rewind.player !== null;
  findElement("#live").classList.toggle("paused", video.paused);

  // The player mutes the element when autoplay with sound is refused. If it is paused too, muted autoplay was refused.
  setText("#prompt", video.paused ? "Tap to play" : "Tap for sound");
  findElement("#prompt").hidden = !isLive || !hasPicture || !video.muted || hasChosenSound;
  findElement("nav").hidden = (!hasPicture || status.state === "error") && !rewind.player;
  quality.disabled = rewind.player !== null;
  rewind.render();
  setToggle("#play", !video.paused, video.paused ? "Play" : "Pause");
  setToggle("#sound", !video.muted, video.muted ? "Unmute" : "Mute");
  findElement("#mode").setAttribute("aria-pressed", String(player.mode === "realtime"));
  stage.classList.toggle("idle", !video.paused && !rewind.player && performance.now() - lastInputAt > IDLE_TIMEOUT_MS);
}

function renderQuality() {
  quality.replaceChildren(
    new Option("Auto", ""),
    ...player.renditions.map(({ name }) => new Option(name, name)).reverse(),
  );
  quality.value = player.renditions.some(({ name }) => name === player.preferredRendition)
    ? player.preferredRendition
    : "";
  quality.hidden = player.renditions.length < 2;
}

/**
 * A product cue with a title shows a card, and one without removes it.
 * @param {{title?: unknown, price?: unknown}} product
 */
function renderCard({ title, price }) {
  setText("#card-title", typeof title === "string" ? title : "");
  setText("#card-price", typeof price === "string" || typeof price === "number" ? String(price) : "");
  findElement("#card").hidden = findElement("#card-title").textContent === "";
}

/** Cues of other types are only marks on the seek bar. */
function handleLiveCue() {
  liveProduct = player.cue?.data?.type === "product" ? player.cue.data : liveProduct;
  render();
}

function recordInput() {
  lastInputAt = performance.now();
  rewind.refreshShow();
  render();
}

/** @param {boolean} isMuted */
function chooseSound(isMuted) {
  hasChosenSound = true;
  rewind.video.muted = isMuted;
}

function resumePlayback() {
  rewind.video.play().catch(() => {}); // the controls show that it is still paused
}

function togglePlayback() {
  if (rewind.video.paused) {
    resumePlayback();
  } else {
    rewind.video.pause();
  }
}

function acceptPrompt() {
  chooseSound(false);
  resumePlayback();
}

/** A control that has the focus takes Space itself. @param {KeyboardEvent} event */
function handleKey(event) {
  if (event.key === " " && event.target === document.body && !event.repeat && !findElement("nav").hidden) {
    event.preventDefault();
    togglePlayback();
  }
}

document.title = `${stream} · Vokalo`;
setText("#stream", stream);
findElement("#mode").hidden = player.transport !== "native";
// An iPhone has full screen only for a video element, and the page fills its screen already.
findElement("#fullscreen").hidden = !document.fullscreenEnabled;

for (const [selector, handleClick] of Object.entries({
  "#prompt": acceptPrompt,
  "#sound": () => chooseSound(!rewind.video.muted),
  "#play": togglePlayback,
  "#mode": () => player.setMode(player.mode === "smooth" ? "realtime" : "smooth"),
  "#fullscreen": () => (document.fullscreenElement ? document.exitFullscreen() : stage.requestFullscreen()),
})) {
  findElement(selector).addEventListener("click", handleClick);
}
stage.addEventListener("click", ({ target }) => {
  if (target instanceof HTMLVideoElement && !findElement("nav").hidden) {
    (findElement("#prompt").hidden ? togglePlayback : acceptPrompt)();
  }
});
document.addEventListener("keydown", handleKey);
// A control that a pointer has pressed must not keep the focus, or Space would press it again.
stage.addEventListener("click", ({ detail, target }) => detail > 0 && /** @type {Element} */ (target).closest("button")?.blur());
quality.addEventListener("change", () => player.setRendition(quality.value));
// A touch wakes the controls only at its click, so it cannot also press one that was invisible.
stage.addEventListener("click", recordInput);
findElement("#seek").addEventListener("input", recordInput);
stage.addEventListener("pointermove", ({ pointerType }) => pointerType === "mouse" && recordInput());
player.addEventListener("status", () => ((statusAt = performance.now()), render()));
player.addEventListener("renditions", renderQuality);
player.addEventListener("cue", handleLiveCue);
for (const type of ["loadeddata", "play", "pause", "volumechange"]) {
  liveVideo.addEventListener(type, render);
}
setInterval(render, RENDER_INTERVAL_MS);
