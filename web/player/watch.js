// The script of the /watch/STREAM page. Its query takes token and rendition.

import { describeStatus, Player } from "./player.js";

const video = /** @type {HTMLVideoElement} */ (document.querySelector("video"));
const stream = decodeURIComponent(location.pathname.split("/").at(-1) ?? "");
const query = new URLSearchParams(location.search);

/**
 * @param {string} id
 * @param {string} text
 */
function setText(id, text) {
  /** @type {HTMLElement} */ (document.getElementById(id)).textContent = text;
}

export const player = new Player(video, {
  relays: [location.origin],
  stream,
  token: query.get("token") ?? "",
  rendition: query.get("rendition") ?? "",
});

document.title = `${stream} · Vokalo`;
setText("stream", stream);
player.addEventListener("status", () => setText("status", describeStatus(player.status)));
video.addEventListener("timeupdate", () => {
  const latency = player.getLatency();
  const delay = latency > 0 ? ` · ${latency.toFixed(1)} s behind capture` : "";
  setText("details", `${player.rendition?.name ?? ""}${delay} · ${player.relay}`);
});
