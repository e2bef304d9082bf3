// The full-screen viewer: one Player for all shows, with swiping and the product card.

import { describeStatus, Player } from "/player/player.js";
import { callShop, getElement } from "./api.js";

/** @import {Feed, Item} from "./api.js" */

const MIN_SWIPE_PIXELS = 50;

/** @type {Player | undefined} */
export let player;
/** @type {Item[]} */
let items = [];
let index = 0;

/** @param {Item} item */
const getOptions = ({ token, id }) => ({ token, replay: id && `clip-${id}` });

/** @param {Feed} feed @param {Item} item one of its shows or clips */
export function openViewer(feed, item) {
  items = item.id ? feed.clips : feed.shows;
  index = items.indexOf(item);
  getElement("viewer").showModal();
  player = new Player(getElement("video"), { relays: feed.relays, stream: item.stream, ...getOptions(item) });
  player.addEventListener("status", showStatus);
  player.addEventListener("cue", showCue);
  showItem();
}

function showItem() {
  getElement("viewer-title").textContent = items[index].title;
  getElement("product").hidden = true;
}

function showStatus() {
  const status = /** @type {Player} */ (player).status;
  getElement("viewer-status").textContent = describeStatus(status);
  const next = items[(index + 1) % items.length];
  if (status.state === "live" && !next.id && next !== items[index]) {
    player?.preloadStream(next.stream, { token: next.token });
  }
}

/** A cue fires with its picture, live and in a clip. */
function showCue() {
  const { type, title, price } = /** @type {Record<string, string>} */ (player?.cue?.data ?? {});
  const isSold = type === "sold";
  getElement("product").hidden = type !== "product" && !isSold;
  getElement("product-title").textContent = isSold ? "Sold!" : title;
  getElement("product-price").textContent = isSold ? "" : price;
  Object.assign(getElement("buy"), { hidden: isSold || Boolean(items[index].id), disabled: false });
}

/** @param {1 | -1} step */
function swipe(step) {
  index = (index + step + items.length) % items.length;
  player?.setStream(items[index].stream, getOptions(items[index]));
  showItem();
}

async function buyProduct() {
  getElement("buy").disabled = true;
  try {
    await callShop(`shows/${items[index].stream}/purchase`, {});
  } catch (error) {
    getElement("product-price").textContent = /** @type {Error} */ (error).message;
    getElement("buy").disabled = false;
  }
}

let swipeStartY = 0;
getElement("video").onpointerdown = (/** @type {PointerEvent} */ event) => (swipeStartY = event.clientY);
getElement("video").onpointerup = (/** @type {PointerEvent} */ event) => {
  const distance = swipeStartY - event.clientY;
  if (Math.abs(distance) >= MIN_SWIPE_PIXELS) {
    swipe(distance > 0 ? 1 : -1);
  }
};
getElement("next").onclick = () => swipe(1);
getElement("previous").onclick = () => swipe(-1);
getElement("buy").onclick = buyProduct;
getElement("close-viewer").onclick = () => getElement("viewer").close();
getElement("viewer").onclose = () => player?.close();
