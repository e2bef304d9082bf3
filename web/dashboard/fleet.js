// The relays, one cell each, and the two halls.

import { sumBy } from "./api.js";
import { createElement, createTable, formatCount, formatShare, formatSI, setContent } from "./elements.js";

/** @typedef {import("./api.js").ClusterNode} ClusterNode */

const CELL_LABELS = { low: "under 50%", medium: "50 to 95%", full: "full", booting: "booting", draining: "draining", removable: "removable", silent: "silent" };

/** @param {ClusterNode} node @returns {keyof CELL_LABELS} */
function classifyRelay({ state, live, last_report: report }) {
  if (state === "ordered") {
    return "booting";
  } else if (state === "sealed" || state === "barred") {
    return "removable";
  } else if (!live || !report) {
    return "silent";
  } else if (state === "draining") {
    return "draining";
  }
  const share = report.reserved / report.limit;
  return share >= 0.95 ? "full" : share >= 0.5 ? "medium" : "low";
}

/** Sums a field of the live nodes' reports.
 * @param {ClusterNode[]} nodes @param {"viewer_count" | "limit" | "reserved" | "ack_backlog"} field */
function sumReports(nodes, field) {
  return sumBy(nodes, (node) => (node.live ? node.last_report?.[field] : 0));
}

/** @param {ClusterNode[]} nodes */
function formatReserved(nodes) {
  return formatShare(sumReports(nodes, "reserved"), sumReports(nodes, "limit"));
}

/** @param {ClusterNode[]} nodes */
function describeLoad(nodes) {
  return `${formatCount(sumReports(nodes, "viewer_count"))} viewers, ${formatReserved(nodes)}`;
}

/** @param {ClusterNode} node */
function createCell(node) {
  const cell = createElement("span", `cell ${classifyRelay(node)}`);
  cell.title = `${node.id}: ${node.state}${node.live ? `, ${describeLoad([node])}` : ", no report"}`;
  return cell;
}

/** Groups edges by region and other relays by tier, in order of name.
 * @template {{tier: string, region?: string}} Relay @param {Relay[]} relays */
export function groupRelays(relays) {
  /** @type {Map<string, Relay[]>} */
  const groups = new Map();
  for (const relay of relays) {
    const name = relay.tier === "edge" && relay.region ? `edge ${relay.region}` : relay.tier;
    groups.set(name, groups.get(name) ?? []).get(name)?.push(relay);
  }
  return [...groups].sort(([a], [b]) => a.localeCompare(b, "en", { numeric: true }));
}

/** @param {ClusterNode[]} nodes */
export function renderRelays(nodes) {
  const relays = nodes.filter((node) => node.tier !== "origin");
  const legend = Object.entries(CELL_LABELS).map(([kind, label]) => createElement("span", "",
    createElement("span", `cell ${kind}`), createElement("span", "muted", ` ${label} `), String(sumBy(relays, (relay) => Number(classifyRelay(relay) === kind)))));
  const rows = groupRelays(relays).map(([name, members]) => createElement("div", "fleet-row",
    createElement("span", "", `${name} (${members.length})`), createElement("div", "cells", ...members.map(createCell)), createElement("span", "muted", describeLoad(members))));
  setContent("relays", createElement("p", "legend", ...legend), ...rows);
}

/** @param {ClusterNode[]} origins the live origins of one hall @param {number} shardCount */
function createHallState(origins, shardCount) {
  const downCount = shardCount - new Set(origins.map((origin) => origin.shard)).size;
  const repairingCount = sumBy(origins, (origin) => Number(origin.last_report?.repairing ?? false));
  if (downCount > 0) {
    return createElement("span", "bad", `${downCount} of ${shardCount} down`);
  }
  return repairingCount > 0 ? createElement("span", "warning", `${repairingCount} of ${shardCount} not in sync`) : createElement("span", "good", `${shardCount} in sync`);
}

/** @param {ClusterNode[]} nodes @param {number} shardCount */
export function renderHalls(nodes, shardCount) {
  const rows = ["a", "b"].map((hall) => {
    const origins = nodes.filter((node) => node.hall === hall && node.live);
    const diskFree = Math.min(...origins.map((origin) => origin.last_report?.disk_free_bytes ?? 0));
    return [hall, createHallState(origins, shardCount), formatReserved(origins), formatCount(sumReports(origins, "ack_backlog")), origins.length > 0 ? formatSI(diskFree, "B") : "–"];
  });
  setContent("halls", createTable(["Hall", "Shards", "Ingest", "Not synced", "Least disk"], rows, ""));
}
