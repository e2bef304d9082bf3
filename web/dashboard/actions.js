// The changes that an operator can make. Each is confirmed in one dialog, which also shows its failure.
// Each names the state that its dialog showed, so that the directory refuses it if that has changed meanwhile.

import { ApiError, callApi } from "./api.js";
import { formatQuantity, getElement, getInput } from "./elements.js";

/**
 * @typedef {object} Action
 * @property {string} title
 * @property {string} text
 * @property {string} verb the label of the button
 * @property {string} [option] the label of a checkbox
 * @property {(isChecked: boolean) => Promise<{warning?: string}>} perform
 */

const dialog = /** @type {HTMLDialogElement} */ (getElement("confirmation"));
const acceptButton = getInput("confirmation-accept");
const cancelButton = getInput("confirmation-cancel");
/** Dispatches "change" after each action that has succeeded. */
export const actionEvents = new EventTarget();

/** @param {string} text @param {string} severity */
function showResult(text, severity = "") {
  Object.assign(getElement("confirmation-result"), { textContent: text, className: severity });
}

/** A request that has been sent cannot be taken back, so its dialog stays open until it is answered.
 * @param {boolean} isPending */
function setPending(isPending) {
  acceptButton.disabled = isPending;
  cancelButton.disabled = isPending;
  dialog.setAttribute("closedby", isPending ? "none" : "closerequest");
}

/** Returns status 424, whose change is in force, as a warning, and throws any other error. @param {unknown} error */
function convertUnsavedChange(error) {
  if (error instanceof ApiError && error.status === 424) {
    return { warning: error.message };
  }
  throw error;
}

/** @param {Action} action */
async function performAction(action) {
  setPending(true);
  showResult("Sent. It can no longer be cancelled; waiting for the directory…");
  try {
    const { warning } = await action.perform(getInput("confirmation-checkbox").checked).catch(convertUnsavedChange);
    actionEvents.dispatchEvent(new Event("change"));
    if (!warning) {
      dialog.close();
      return;
    }
    showResult(`Done, with a warning: ${warning}`, "warning");
    acceptButton.hidden = true;
    cancelButton.textContent = "Close";
  } catch (error) {
    const isRefused = error instanceof ApiError && error.status < 500;
    showResult(isRefused ? `Refused: ${error.message}` : "The directory did not confirm this. It may still take effect; check before you repeat it.", "bad");
  } finally {
    setPending(false);
  }
}

/** @param {Action} action */
export function confirmAction(action) {
  getElement("confirmation-title").textContent = action.title;
  getElement("confirmation-text").textContent = action.text;
  getElement("confirmation-label").textContent = action.option ?? "";
  getElement("confirmation-option").hidden = !action.option;
  getInput("confirmation-checkbox").checked = false;
  cancelButton.textContent = "Cancel";
  Object.assign(acceptButton, { textContent: action.verb, hidden: false, onclick: () => performAction(action) });
  showResult("");
  dialog.showModal();
}

/** @param {import("./api.js").ClusterNode} node */
export function confirmDrain({ id, incarnation, tier, last_report: report }) {
  const clients = `${formatQuantity(report?.viewer_count ?? 0, "viewer")} and ${formatQuantity(report?.broadcaster_count ?? 0, "broadcaster")}`;
  const encoders = report?.encoder_count ? ` It waits for ${formatQuantity(report.encoder_count, "stock encoder")}, which cannot be moved.` : "";
  confirmAction({
    title: `Drain ${id}?`, verb: "Drain",
    perform: () => callApi(`nodes/${encodeURIComponent(id)}/drain?if_incarnation=${incarnation}`, "POST"),
    text: `It admits nobody, and hands off its ${clients}.${encoders} Once it is empty, ${tier === "cloud" ? "it is terminated" : "it returns only by a restart"}.`,
  });
}

/** @param {import("./api.js").ClusterNode} node */
export function confirmUndrain({ id, incarnation }) {
  confirmAction({
    title: `Cancel the drain of ${id}?`, text: "It admits clients again.", verb: "Undrain",
    perform: () => callApi(`nodes/${encodeURIComponent(id)}/undrain?if_incarnation=${incarnation}`, "POST"),
  });
}

/** @param {import("./api.js").Stream} stream */
export function confirmEnd({ name, epoch, viewer_count: viewerCount }) {
  confirmAction({
    title: `End the broadcast of ${name}?`, verb: "End broadcast", option: "Also revoke its stream keys",
    text: `The video stops for ${formatQuantity(viewerCount, "viewer")}, and the recording is kept. Unless its keys are revoked, the seller's encoder can start again.`,
    perform: (isRevoked) => callApi(`streams/${encodeURIComponent(name)}/end?revoke=${isRevoked}&if_epoch=${epoch}`, "POST"),
  });
}

cancelButton.onclick = () => dialog.close();
dialog.oncancel = () => !cancelButton.disabled; // for browsers without the attribute closedby
