// The top streams, and the tree of one stream.

import { sumBy } from "./api.js";
import { createElement, createTable, formatCount, formatRate, setContent } from "./elements.js";
import { groupRelays } from "./fleet.js";

/** @typedef {import("./api.js").Stream} Stream */

/** @param {Stream} stream */
function createState(stream) {
  if (stream.interrupted) {
    return createElement("span", "warning", "interrupted");
  }
  return stream.open ? createElement("span", "good", "live") : createElement("span", "muted", "ended");
}

/** @param {Stream[]} streams */
export function renderStreams(streams) {
  const rows = streams.map((stream) => {
    const button = createElement("button", "link", stream.name);
    button.dataset.stream = stream.name;
    return [button, createState(stream), String(stream.holders.length), formatCount(stream.viewer_count)];
  });
  setContent("streams", createTable(["Stream", "State", "Holders", "Viewers"], rows, "No stream is open."));
}

/** @param {string} title @param {string} detail @param {string} severity */
function createBox(title, detail, severity = "") {
  return createElement("div", `box ${severity}`, title, createElement("small", "", detail));
}

/** @param {string} name @param {HTMLElement[]} boxes */
function createLevel(name, boxes) {
  return createElement("div", "tree-level", createElement("span", "muted", name), createElement("div", "boxes", ...(boxes.length > 0 ? boxes : ["none"])));
}

/** @param {Stream} stream @param {import("./api.js").StreamRelay[]} relays @param {import("./api.js").ClusterNode[]} nodes */
export function renderTree(stream, relays, nodes) {
  const origins = nodes.filter((node) => node.tier === "origin" && node.shard === stream.shard)
    .map((node) => createBox(node.id, `hall ${node.hall}, ${node.live ? "live" : "silent"}`, node.live ? "" : "bad"));
  const holders = stream.holders.map(({ slot, node, token }) => createBox(node,
    `slot ${slot}, token ${token}, ${formatRate(relays.find((relay) => relay.node === node)?.parent_rate ?? 0)}`,
    nodes.some(({ id, live }) => id === node && live) ? "" : "bad"));
  const groups = groupRelays(relays.filter((relay) => relay.viewer_count > 0))
    .map(([name, members]) => createBox(name, `${formatCount(sumBy(members, (relay) => relay.viewer_count))} viewers on ${members.length}`));
  setContent("tree",
    createElement("p", "", createElement("strong", "", stream.name), " ", createState(stream), `, epoch ${stream.epoch}, shard ${stream.shard}, ${formatCount(stream.viewer_count)} viewers`),
    createLevel("Origins", origins), createLevel(`Holders (${holders.length})`, holders), createLevel("Relays", groups));
}

/** @param {string} message */
export function clearTree(message) {
  setContent("tree", createElement("p", "muted", message));
}
