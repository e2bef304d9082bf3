// The totals, the autoscaler and the directory replicas.

import { getWorstDelay, sumRelays } from "./api.js";
import { createElement, createTable, formatClock, formatCount, formatQuantity, formatRate, formatSeconds, formatShare, setContent } from "./elements.js";

/** @typedef {import("./api.js").Status} Status */

// Capture takes 1 s of the 4 s by which a viewer may lag.
const DELAY_LIMIT_SECONDS = 3;
const DELAY_WARNING_SECONDS = 2;

/** @param {string} label @param {string} value @param {string} detail @param {string} severity */
function createTotal(label, value, detail, severity = "") {
  return createElement("div", "panel", createElement("span", "muted", label), createElement("strong", severity, value), createElement("span", "muted", detail));
}

/** @param {import("./api.js").SiteLink} link */
function createSiteLinkTotal({ estimate, is_lower_bound, copies, viewers, blocked, waiting_viewer_count }) {
  const use = `copies ${formatRate(copies)}, viewers ${formatRate(viewers)}`;
  const queue = blocked ? `; full for ${blocked.replace("_", " ")}, ${formatCount(waiting_viewer_count)} queued` : "";
  const rate = (is_lower_bound ? "≥ " : "") + formatRate(estimate);
  return createTotal("Site link", rate, use + queue, blocked ? "warning" : "");
}

const LATE_CAUSES = /** @type {const} */ (["paths", "relay", "tree", "seller"]);

/** @typedef {import("./api.js").LateViewers} LateViewers */

/**
 * @param {LateViewers[]} regions
 * @param {readonly (typeof LATE_CAUSES)[number][]} causes
 */
function countLate(regions, causes = LATE_CAUSES) {
  return regions.flatMap((region) => causes.map((cause) => region[cause])).reduce((sum, count) => sum + count, 0);
}

/**
 * Returns each cause with its count, the largest first.
 * @param {LateViewers[]} regions
 */
function listLateCauses(regions) {
  const counts = LATE_CAUSES.map((cause) => ({ cause, count: countLate(regions, [cause]) }));
  const found = counts.filter(({ count }) => count > 0).toSorted((a, b) => b.count - a.count);
  return found.map(({ cause, count }) => `${cause} ${formatCount(count)}`);
}

/**
 * Names the main cause and the worst region. The tooltip has all of them.
 * @param {LateViewers[]} regions not empty
 */
function createLateTotal(regions) {
  const sorted = regions.toSorted((a, b) => countLate([b]) - countLate([a]));
  const detail = `${listLateCauses(regions)[0]}; most in ${sorted[0].region}`;
  const total = createTotal("Late viewers", formatCount(countLate(regions)), detail, "warning");
  total.title = sorted.map((region) => `${region.region}: ${listLateCauses([region]).join(", ")}`).join("\n");
  return total;
}

/** @param {Status} status */
export function renderTotals(status) {
  const sumField = (/** @type {keyof import("./api.js").Tier} */ field) => sumRelays(status, field);
  const [delay, stalledCount] = [getWorstDelay(status), status.stalled_viewer_count];
  const queuedSellerCount = Math.max(sumField("queued_broadcaster_count"), status.queued_stream_count);
  const delaySeverity = delay > DELAY_LIMIT_SECONDS ? "bad" : delay > DELAY_WARNING_SECONDS ? "warning" : "";
  const overflow = status.cdn_viewer_count > 0 ? `, and about ${formatCount(status.cdn_viewer_count)} on the CDN` : "";
  const audience = stalledCount > 0 ? `${formatCount(stalledCount)} without video` : `on ${formatQuantity(status.stream_count, "stream")}`;
  setContent("totals",
    createTotal("Viewers", formatCount(sumField("viewer_count")), audience + overflow, stalledCount > 0 ? "warning" : ""),
    createTotal("Queued viewers", formatCount(sumField("queued_viewer_count")), formatRate(sumField("queued")), sumField("queued_viewer_count") > 0 ? "warning" : ""),
    createTotal("Broadcasters", formatCount(sumField("broadcaster_count")), `${formatCount(queuedSellerCount)} queued`, queuedSellerCount > 0 ? "warning" : ""),
    createTotal("Demand", formatRate(status.demand), `${formatShare(status.demand, sumField("limit"))} of capacity`, status.demand > sumField("limit") ? "warning" : ""),
    createTotal("Live relays", formatCount(sumField("live_count")), `${sumField("booting_count")} booting, ${sumField("draining_count")} draining`),
    delay > 0
      ? createTotal("Worst delay", formatSeconds(delay), `of ${DELAY_LIMIT_SECONDS} s after capture`, delaySeverity)
      : createTotal("Worst delay", stalledCount > 0 ? "No video" : "–", "no delivery measured", stalledCount > 0 ? "bad" : ""),
    ...(status.late_viewers?.length ? [createLateTotal(status.late_viewers)] : []),
    ...(status.site_link ? [createSiteLinkTotal(status.site_link)] : []),
  );
}

/** @param {import("./api.js").Autoscaler | undefined} autoscaler */
export function renderAutoscaler(autoscaler) {
  if (!autoscaler) {
    setContent("autoscaler", createElement("p", "muted", "Off: no cloud quota is configured."));
    return;
  }
  const booting = autoscaler.booting ?? [];
  const isCapped = autoscaler.needed_count > autoscaler.quota;
  const lines = [createElement("p", isCapped ? "warning" : "",
    `Target: ${formatQuantity(autoscaler.target_count, "instance")}${isCapped ? `, capped by the quota; ${autoscaler.needed_count} are needed` : ` of ${autoscaler.quota}`}.`)];
  if (booting.length > 0) {
    const arrival = autoscaler.measured_boot_count > 0 ? `, the next in about ${Math.ceil(booting[0].ready_in_ns / 1e9)} s` : "; no boot has been timed yet";
    lines.push(createElement("p", "", `${booting.length} booting${arrival}.`));
  }
  if (autoscaler.last_action_at) {
    lines.push(createElement("p", "", createElement("span", "muted", `Last action, ${formatClock(autoscaler.last_action_at)}: `), autoscaler.last_action ?? ""));
  } else {
    lines.push(createElement("p", "muted", "This leader has taken no action."));
  }
  setContent("autoscaler", ...lines);
}

/** @param {Status} status */
export function renderReplicas({ replicas, leader }) {
  const rows = replicas.map(({ id, address, phase }) => [id || address, createElement("span",
    { caught_up: "good", unreachable: "bad" }[phase] ?? "warning", id === leader ? "leader" : phase.replace("_", " ") || "unknown")]);
  setContent("replicas", createTable(["Replica", "State"], rows, ""));
}
