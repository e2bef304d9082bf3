// The feed: a card with a thumbnail for each live show and each clip. Titles reach the page only as text.

import { callShop, getElement } from "./api.js";
import { openViewer } from "./watch.js";

/** @import {Feed, Item} from "./api.js" */

const FEED_INTERVAL_MS = 2000;
const THUMBNAIL_INTERVAL_MS = 10_000;

/** @type {Feed} */
let feed = { relays: [], shows: [], clips: [], news: [] };
/** @type {Map<string, {element: HTMLElement, updateCard: (item: Item) => void}>} */
let cards = new Map();

/** @param {Item} item */
const getKey = ({ stream, id }) => `${stream}/${id ?? ""}`;

/** @param {Item} item @param {"thumbnail.jpg" | "preview.mp4"} name */
function formatPictureUrl({ stream, token, id }, name) {
  const streamUrl = `${feed.relays[0]}/v1/streams/${stream}`;
  return id ? `${streamUrl}/recordings/${token}/clip-${id}/${name}` : `${streamUrl}/${name}?token=${token}`;
}

/** @param {Item} item */
function createCard(item) {
  const element = Object.assign(document.createElement("button"), { className: "card" });
  const image = Object.assign(document.createElement("img"), { alt: "", loading: "lazy" });
  const preview = Object.assign(document.createElement("video"), { muted: true, playsInline: true, hidden: true });
  const [title, badge] = [document.createElement("strong"), document.createElement("span")];
  element.append(image, preview, title, badge);
  element.onclick = () => openViewer(feed, item);
  let reloadAt = 0;
  image.onload = () => (preview.hidden = true);
  image.onerror = () => {
    // The preview needs no ffmpeg in the cluster.
    Object.assign(preview, { src: formatPictureUrl(item, "preview.mp4"), hidden: false });
    reloadAt = Math.min(reloadAt, performance.now() + THUMBNAIL_INTERVAL_MS / 2);
  };
  const updateCard = (/** @type {Item} */ latest) => {
    item = latest;
    title.textContent = item.title;
    badge.textContent = item.id ? "Clip" : `Live · ${item.viewerCount} watching`;
    if (performance.now() >= reloadAt) {
      image.src = formatPictureUrl(item, "thumbnail.jpg"); // a live show's has a new token each time
      reloadAt = item.id ? Infinity : performance.now() + THUMBNAIL_INTERVAL_MS;
    }
  };
  return { element, updateCard };
}

/** Keeps the cards that remain where they are, so that none moves under a finger. */
function renderFeed() {
  const previous = cards;
  cards = new Map();
  for (const item of [...feed.shows, ...feed.clips]) {
    const card = previous.get(getKey(item)) ?? createCard(item);
    card.updateCard(item);
    cards.set(getKey(item), card);
    if (!card.element.isConnected) {
      getElement(item.id ? "clips" : "shows").append(card.element);
    }
  }
  previous.forEach((card, key) => cards.has(key) || card.element.remove());
  const lines = feed.news.map(({ text }) => Object.assign(document.createElement("li"), { textContent: text }));
  getElement("news").replaceChildren(...lines);
}

async function pollFeed() {
  try {
    feed = await callShop("feed");
    renderFeed();
    getElement("feed-status").textContent = feed.shows.length > 0 ? "" : "Nobody is live right now.";
  } catch (error) {
    getElement("feed-status").textContent = `The feed cannot be updated. ${/** @type {Error} */ (error).message}`;
  }
  setTimeout(pollFeed, FEED_INTERVAL_MS);
}

pollFeed();
