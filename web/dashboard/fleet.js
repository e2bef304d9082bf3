// The relays, one cell each, the table of nodes, and the two halls.

import { confirmDrain, confirmUndrain } from "./actions.js";
import { sumBy } from "./api.js";
import { createButton, createElement, createPager, createTable, formatCount, formatQuantity, formatShare, formatSI, getInput, setContent } from "./elements.js";

/** @typedef {import("./api.js").ClusterNode} ClusterNode */

const CELL_LABELS = { low: "under 50%", medium: "50 to 95%", full: "full", booting: "booting", draining: "draining", removable: "sealed", faulty: "faulty", silent: "silent" };
const PAGE_SIZE = 8;
const nameCollator = new Intl.Collator("en", { numeric: true });

/** @type {ClusterNode[]} */
let allNodes = [];
/** The most severe problem of each node, by its ID. @type {Map<string, import("./api.js").Problem>} */
let problemsByNode = new Map();
let pageIndex = 0;

/** @param {ClusterNode} node @returns {keyof CELL_LABELS} */
function classifyRelay({ id, state, live, last_report: report }) {
  if (state === "ordered") {
    return "booting";
  } else if (state === "sealed" || state === "barred") {
    return "removable";
  } else if (!live || !report) {
    return "silent";
  } else if (problemsByNode.has(id)) {
    return "faulty";
  } else if (state === "draining") {
    return "draining";
  }
  const share = report.reserved / report.limit;
  return share >= 0.95 ? "full" : share >= 0.5 ? "medium" : "low";
}

/** Sums a field of the live nodes' reports.
 * @param {ClusterNode[]} nodes @param {"viewer_count" | "limit" | "reserved" | "ack_backlog"} field */
function sumReports(nodes, field) {
  return sumBy(nodes, (node) => (node.live && node.state !== "sealed" ? node.last_report?.[field] : 0));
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
  cell.onclick = () => {
    getInput("node-search").value = node.id;
    showNodePage(0);
  };
  return cell;
}

/** Groups edges by region and other relays by tier, in order of name.
 * @param {ClusterNode[]} relays */
function groupRelays(relays) {
  /** @type {Map<string, ClusterNode[]>} */
  const groups = new Map();
  for (const relay of relays) {
    const name = relay.tier === "edge" && relay.region ? `edge ${relay.region}` : relay.tier;
    groups.set(name, groups.get(name) ?? []).get(name)?.push(relay);
  }
  return [...groups].sort(([a], [b]) => nameCollator.compare(a, b));
}

/** @param {ClusterNode[]} nodes */
function renderRelays(nodes) {
  const relays = nodes.filter((node) => node.tier !== "origin");
  const legend = Object.entries(CELL_LABELS).map(([kind, label]) => createElement("span", "",
    createElement("span", `cell ${kind}`), createElement("span", "muted", ` ${label} `), String(sumBy(relays, (relay) => Number(classifyRelay(relay) === kind)))));
  const rows = groupRelays(relays).map(([name, members]) => createElement("div", "fleet-row",
    createElement("span", "", `${name} (${members.length})`), createElement("div", "cells", ...members.map(createCell)), createElement("span", "muted", describeLoad(members))));
  setContent("relays", createElement("p", "legend", ...legend), ...rows);
}

/** @param {ClusterNode} node */
function createNodeRow(node) {
  const problem = problemsByNode.get(node.id);
  const isSilent = !node.live && (node.state === "active" || node.state === "draining");
  const state = createElement("span", isSilent ? "bad" : problem?.severity ?? "", isSilent ? "silent" : problem?.kind.replaceAll("_", " ") ?? node.state);
  const isOrigin = node.tier === "origin";
  const action = isOrigin ? "" : { active: createButton("Drain", () => confirmDrain(node), "needs-admin"), draining: createButton("Undrain", () => confirmUndrain(node), "needs-admin") }[node.state] ?? "";
  const formatField = (/** @type {"viewer_count" | "broadcaster_count"} */ field) => (node.live ? formatCount(node.last_report?.[field] ?? 0) : "–");
  const area = node.hall ? `hall ${node.hall}` : node.region ?? "";
  const location = isOrigin ? `${area}, shard ${node.shard}` : `${node.tier} ${area}`;
  const viewers = isOrigin ? "–" : formatField("viewer_count");
  const encoderCount = node.live ? node.last_report?.encoder_count : 0;
  // An encoder stays on its relay when another one is its gateway, so it is shown where a phone shows it too.
  const encoders = encoderCount ? [createElement("span", "warning", `, ${formatQuantity(encoderCount, "encoder")}`)] : [];
  const stateCell = createElement("span", "", state, ...encoders);
  return [node.id, location, stateCell, viewers, formatField("broadcaster_count"), formatReserved([node]), action];
}

/** Lists the nodes that match the search: an exact match, those that need attention, and then the rest by name. @param {number} index */
export function showNodePage(index) {
  const search = getInput("node-search").value.trim().toLowerCase();
  const getRank = (/** @type {ClusterNode} */ node) => (node.id === search ? 0 : problemsByNode.has(node.id) ? 1 : node.state === "active" ? 3 : 2);
  const matches = allNodes.filter((node) => `${node.id} ${node.tier} ${node.region ?? ""}`.toLowerCase().includes(search))
    .sort((a, b) => getRank(a) - getRank(b) || nameCollator.compare(a.id, b.id));
  pageIndex = Math.max(Math.min(index, Math.ceil(matches.length / PAGE_SIZE) - 1), 0);
  const [start, end] = [pageIndex * PAGE_SIZE, Math.min((pageIndex + 1) * PAGE_SIZE, matches.length)];
  const table = createTable(["Node", "Location", "State", "Viewers", "Broadcasters", "Load", ""], matches.slice(start, end).map(createNodeRow),
    "No node matches.", ["Location", "Broadcasters", "Load"]);
  const pager = createPager(`${start + 1} to ${end} of ${formatCount(matches.length)}`,
    start > 0 ? () => showNodePage(pageIndex - 1) : undefined, end < matches.length ? () => showNodePage(pageIndex + 1) : undefined);
  setContent("nodes", table, ...(matches.length > PAGE_SIZE ? [pager] : []));
}

/** @param {ClusterNode[]} origins the live origins of one hall @param {number} shardCount */
function createHallState(origins, shardCount) {
  const downCount = shardCount - new Set(origins.map((origin) => origin.shard)).size;
  const problems = origins.flatMap((origin) => problemsByNode.get(origin.id) ?? []);
  if (downCount > 0) {
    return createElement("span", "bad", `${downCount} of ${shardCount} down`);
  }
  return problems.length > 0 ? createElement("span", problems[0].severity, `${problems.length} of ${shardCount} faulty`) : createElement("span", "good", `${shardCount} up`);
}

/** @param {ClusterNode[]} nodes @param {number} shardCount */
function renderHalls(nodes, shardCount) {
  const rows = ["a", "b"].map((hall) => {
    const origins = nodes.filter((node) => node.tier === "origin" && node.hall === hall && node.live);
    const diskFree = Math.min(...origins.map((origin) => origin.last_report?.disk_free_bytes ?? 0));
    const figures = origins.length > 0 ? [formatReserved(origins), formatCount(sumReports(origins, "ack_backlog")), formatSI(diskFree, "B")] : ["–", "–", "–"];
    return [hall, createHallState(origins, shardCount), ...figures];
  });
  setContent("halls", createTable(["Hall", "Shards", "Ingest", "Not synced", "Least disk"], rows, ""));
}

/** @param {ClusterNode[]} nodes @param {import("./api.js").Status} status */
export function renderFleet(nodes, status) {
  allNodes = nodes;
  problemsByNode = new Map([...status.problems].reverse().flatMap((problem) => problem.node?.split(",").map((id) => [id, problem]) ?? []));
  renderRelays(nodes);
  renderHalls(nodes, status.shard_count);
  showNodePage(pageIndex);
}
