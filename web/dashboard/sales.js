// The sale calendar, and the form that adds to it.

import { confirmAction } from "./actions.js";
import { callApi } from "./api.js";
import { createButton, createElement, formatDate, formatQuantity, getElement, getInput, setContent } from "./elements.js";

/** @typedef {import("./api.js").Sale} Sale */

const MAX_SALE_COUNT = 100;
const dialog = /** @type {HTMLDialogElement} */ (getElement("sale-dialog"));
let hasAutoscaler = false;

/** @param {Sale} sale */
function createSale({ id, digest, stream, opens, expected_viewers: viewerCount, warning }) {
  const confirmRemoval = () => confirmAction({
    title: `Remove the sale ${id}?`, verb: "Remove", text: `No capacity will be ordered ahead for ${stream} on ${formatDate(opens)}.`,
    perform: () => callApi(`sales/${encodeURIComponent(id)}${digest ? `?if_digest=${digest}` : ""}`, "DELETE"),
  });
  const title = createElement("span", "", createElement("strong", "", stream), `, ${formatQuantity(viewerCount, "viewer")} `,
    createElement("span", "good", Date.parse(opens) <= Date.now() ? "open" : ""));
  return createElement("div", "sale", createElement("div", "toolbar", title, createButton("Remove", confirmRemoval, "needs-admin")),
    createElement("p", "", formatDate(opens), createElement("span", "muted", ` · ${id}`)), ...(warning ? [createElement("p", "warning", warning)] : []));
}

/** @param {Sale[]} sales in order of opening @param {boolean} isAutoscalerOn */
export function renderSales(sales, isAutoscalerOn) {
  hasAutoscaler = isAutoscalerOn;
  const current = sales.filter((sale) => Date.parse(sale.ends) > Date.now());
  const remainder = current.length > MAX_SALE_COUNT ? `and ${current.length - MAX_SALE_COUNT} later` : "";
  setContent("sales", ...current.slice(0, MAX_SALE_COUNT).map(createSale), createElement("p", "muted", current.length > 0 ? remainder : "No sale is announced."));
}

/** @param {string} id of an input whose pattern permits the suffixes k and M */
function readCount(id) {
  return Math.round(Number(getInput(id).value.replace(/k/i, "e3").replace("M", "e6")));
}

/** @param {SubmitEvent} event */
function reviewSale(event) {
  event.preventDefault();
  const opens = new Date(getInput("sale-opens").value);
  const ends = new Date(opens.getTime() + Number(getInput("sale-minutes").value) * 60_000);
  if (ends.getTime() < Date.now()) {
    getInput("sale-opens").setCustomValidity("This sale would already have ended.");
    getInput("sale-opens").reportValidity();
    return;
  }
  const bitrate = readCount("sale-bitrate");
  const sale = { stream: getInput("sale-stream").value.trim(), opens, ends, expected_viewers: readCount("sale-viewers"), bitrates: bitrate > 0 ? [bitrate] : [] };
  const rental = hasAutoscaler ? "Cloud relays are rented for it about 100 s earlier." : "The autoscaler is off, so no relay is rented for it.";
  dialog.close();
  confirmAction({
    title: `Announce a sale on ${sale.stream}?`, verb: "Announce", perform: () => callApi("sales", "POST", sale),
    text: `It opens on ${formatDate(opens.getTime())}, for ${formatQuantity(sale.expected_viewers, "viewer")}. ${rental}`,
  });
}

getElement("announce-sale").onclick = () => {
  getElement("sale-zone").textContent = Intl.DateTimeFormat().resolvedOptions().timeZone;
  dialog.showModal();
};
getElement("sale-cancel").onclick = () => dialog.close();
getElement("sale-form").oninput = () => getInput("sale-opens").setCustomValidity("");
getElement("sale-form").onsubmit = reviewSale;
