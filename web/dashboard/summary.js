// The header, the totals, the autoscaler and the sale calendar.

import { getWorstDelay, sumRelays } from "./api.js";
import { createElement, createTable, formatClock, formatCount, formatRate, formatSeconds, formatShare, getElement, setContent } from "./elements.js";

/** @typedef {import("./api.js").Status} Status */

// Capture takes 1 s of the 4 s by which a viewer may lag.
const DELAY_LIMIT_SECONDS = 3;
const DELAY_WARNING_SECONDS = 2;
const MAX_SALE_ROWS = 6;

/** @param {string} label @param {string} value @param {string} detail @param {string} severity */
function createTotal(label, value, detail, severity = "") {
  return createElement("div", "panel", createElement("span", "muted", label), createElement("strong", severity, value), createElement("span", "muted", detail));
}

/** @param {Status} status */
export function renderTotals(status) {
  const readiness = getElement("readiness");
  readiness.hidden = false;
  readiness.className = `badge ${status.ready ? "good" : "bad"}`;
  readiness.textContent = status.ready ? "Ready" : `Not ready: ${status.not_ready_reason}`;
  getElement("leader").textContent = `Leader ${status.leader}, term ${status.term}`;

  const sumField = (/** @type {keyof import("./api.js").Tier} */ field) => sumRelays(status, field);
  const delay = getWorstDelay(status);
  const delaySeverity = delay > DELAY_LIMIT_SECONDS ? "bad" : delay > DELAY_WARNING_SECONDS ? "warning" : "";
  setContent("totals",
    createTotal("Viewers", formatCount(sumField("viewer_count")), `on ${formatCount(status.stream_count)} streams`),
    createTotal("Queued viewers", formatCount(sumField("queued_viewer_count")), formatRate(sumField("queued")), sumField("queued_viewer_count") > 0 ? "warning" : ""),
    createTotal("Broadcasters", formatCount(sumField("broadcaster_count")), `${formatCount(sumField("queued_broadcaster_count"))} queued`, sumField("queued_broadcaster_count") > 0 ? "warning" : ""),
    createTotal("Demand", formatRate(status.demand), `${formatShare(status.demand, sumField("limit"))} of capacity`, status.demand > sumField("limit") ? "warning" : ""),
    createTotal("Live relays", formatCount(sumField("live_count")), `${sumField("booting_count")} booting, ${sumField("draining_count")} draining`),
    createTotal("Worst delay", formatSeconds(delay), `of ${DELAY_LIMIT_SECONDS} s after capture`, delaySeverity),
  );
}

/** @param {import("./api.js").Autoscaler | undefined} autoscaler */
export function renderAutoscaler(autoscaler) {
  if (!autoscaler) {
    setContent("autoscaler", createElement("p", "muted", "Off: no cloud quota is configured."));
    return;
  }
  const booting = autoscaler.booting ?? [];
  const arrival = booting.length > 0 ? `; ${booting.length} booting, the next in about ${Math.ceil(booting[0].ready_in_ns / 1e9)} s` : "";
  const lines = [createElement("p", "", `Target: ${autoscaler.target_count} instances${arrival}.`)];
  if (autoscaler.last_action_at) {
    lines.push(createElement("p", "", createElement("span", "muted", `Last action, ${formatClock(autoscaler.last_action_at)}: `), autoscaler.last_action ?? ""));
  } else {
    lines.push(createElement("p", "muted", "This leader has taken no action."));
  }
  if (autoscaler.provider_error) {
    lines.push(createElement("p", "bad", `Provider: ${autoscaler.provider_error}`));
  }
  setContent("autoscaler", ...lines);
}

/** @param {import("./api.js").Sale[]} sales in order of opening */
export function renderSales(sales) {
  const now = Date.now();
  const current = sales.filter((sale) => Date.parse(sale.ends) > now);
  const rows = current.slice(0, MAX_SALE_ROWS).map((sale) => [
    sale.id,
    sale.stream,
    Date.parse(sale.opens) <= now ? createElement("span", "good", "open") : new Date(sale.opens).toLocaleString("en-GB", { day: "numeric", month: "short", hour: "2-digit", minute: "2-digit" }),
    formatCount(sale.expected_viewers),
  ]);
  const remainder = current.length > rows.length ? [createElement("p", "muted", `and ${current.length - rows.length} later`)] : [];
  const warned = current.find((sale) => sale.warning);
  const warning = warned ? [createElement("p", "warning", `${warned.id}: ${warned.warning}`)] : [];
  setContent("sales", createTable(["Sale", "Stream", "Opens", "Expected"], rows, "No sale is announced."), ...remainder, ...warning);
}
