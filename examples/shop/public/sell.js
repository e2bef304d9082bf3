// The seller's studio: going live from the camera, and showing a product.

import { Broadcaster } from "/player/broadcaster.js";
import { callShop, getElement } from "./api.js";

/** @type {MediaStream | undefined} */
let media;
/** @type {Broadcaster | undefined} */
let broadcaster;
let show = { stream: "", sellerKey: "", token: "" };

/** Returns an event handler that shows the error of action. @param {() => Promise<void>} action */
function createHandler(action) {
  return (/** @type {Event} */ event) => {
    event.preventDefault();
    action().catch((error) => (getElement("studio-status").textContent = error.message));
  };
}

async function openStudio() {
  getElement("studio-status").textContent = "Preview";
  getElement("show-form").hidden = getElement("product-form").hidden = true;
  getElement("studio").showModal();
  media = await navigator.mediaDevices.getUserMedia({ audio: true, video: { width: 640, height: 360 } });
  getElement("camera").srcObject = media;
  getElement("show-form").hidden = false;
  if (!getElement("studio").open) {
    closeStudio();
  }
}

async function startShow() {
  getElement("show-form").hidden = true;
  try {
    show = await callShop("shows", { title: getElement("show-title").value });
  } catch (error) {
    getElement("show-form").hidden = false;
    throw error;
  }
  if (media) {
    broadcaster = new Broadcaster({ stream: show.stream, token: show.token, media });
    broadcaster.addEventListener("change", showState);
  }
}

function showState() {
  const { state, viewerCount, refusal } = /** @type {Broadcaster} */ (broadcaster);
  const text = state === "live" ? `Live · ${viewerCount} watching` : (refusal?.message ?? `${state}…`);
  getElement("studio-status").textContent = text;
  getElement("product-form").hidden = state !== "live";
}

async function showProduct() {
  const product = { title: getElement("new-title").value, price: getElement("new-price").value };
  await callShop(`shows/${show.stream}/product`, { ...product, sellerKey: show.sellerKey });
  getElement("product-form").reset();
}

function closeStudio() {
  broadcaster?.stop();
  media?.getTracks().forEach((track) => track.stop());
  media = undefined;
}

getElement("open-studio").onclick = createHandler(openStudio);
getElement("show-form").onsubmit = createHandler(startShow);
getElement("product-form").onsubmit = createHandler(showProduct);
getElement("close-studio").onclick = () => getElement("studio").close();
getElement("studio").onclose = closeStudio;
