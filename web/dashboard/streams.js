// The list of streams, and the health and the tree of one.

import { confirmEnd } from "./actions.js";
import { ApiError, callApi } from "./api.js";
import { createButton, createElement, createPager, createTable, formatClock, formatCount, formatQuantity, formatRate, formatSeconds, formatSI, getElement, getInput, setContent } from "./elements.js";
import { createRegionTable } from "./experience.js";
import { createStreamIncident } from "./incidents.js";

/** @typedef {import("./api.js").Stream} Stream @typedef {import("./api.js").ClusterNode} ClusterNode */

const PAGE_SIZE = 15;
const LONG_KEYFRAME_INTERVAL_SECONDS = 4.1;
/** @type {Record<string, string>} */
const STATE_SEVERITIES = { live: "good", interrupted: "warning", queued: "warning", no_origin: "bad" };

/** "" selects the stream whose name is the search, or else the first of the next list. The panel then stays on it, so that its button keeps its target. */
let selectedName = "";
/** The parameter "after" of each page before this one, and of this one. */
let cursors = [""];
/** Rises with each refresh, so that a slower, earlier one draws nothing. */
let refreshCount = 0;
/** @type {ClusterNode[]} */
let allNodes = [];

/** @param {Stream} stream */
function createState({ state }) {
  return createElement("span", STATE_SEVERITIES[state] ?? "muted", state.replace("_", " "));
}

/** A failure shows at the next poll. @param {() => void} change */
function refreshAfter(change) {
  change();
  refreshStreams(allNodes).catch(() => {});
}

/** @param {string} name */
function selectStream(name) {
  refreshAfter(() => (selectedName = name));
  getElement("stream").scrollIntoView({ block: "nearest" });
}

/** @param {import("./api.js").StreamPage} page */
function renderList({ streams, match_count: matchCount, next }) {
  const rows = streams.map((stream) => [createButton(stream.name, () => selectStream(stream.name), "link"), createState(stream), formatCount(stream.viewer_count)]);
  const start = (cursors.length - 1) * PAGE_SIZE;
  const pager = createPager(`${formatCount(start + 1)} to ${formatCount(start + rows.length)} of ${formatCount(matchCount)}`,
    start > 0 ? () => refreshAfter(() => cursors.pop()) : undefined, next ? () => refreshAfter(() => cursors.at(-1) === next || cursors.push(next)) : undefined);
  setContent("streams", createTable(["Stream", "State", "Viewers"], rows, "No open stream matches."), ...(matchCount > PAGE_SIZE || start > 0 ? [pager] : []));
}

/** @param {string} label @param {string | number | undefined} value @param {string} severity */
function createFact(label, value, severity = "") {
  return createElement("div", "", createElement("span", "muted", label), createElement("strong", severity, String(value ?? "–")));
}

/** @param {import("./api.js").Ingest | undefined} ingest */
function createIngest(ingest) {
  if (!ingest || ingest.queue_reason) {
    return createElement("div", ingest ? "warning" : "muted", ingest ? `Waiting at ${ingest.gateway}: ${ingest.queue_reason}` : "No broadcaster is connected.");
  }
  const { bitrate, keyframe_interval_s: interval, silence_s: silence } = ingest;
  return createElement("div", "facts", createFact("Gateway", ingest.gateway),
    silence ? createFact("No input for", formatSeconds(silence), "bad") : createFact("Bitrate", bitrate && formatSI(bitrate, "bit/s")),
    ...(ingest.slow_speed ? [createFact("Too slow", `${ingest.slow_speed} × real time`, "bad")] : []),
    createFact("Frames/s", ingest.frame_rate),
    createFact("Keyframe interval", interval && formatSeconds(interval), (interval ?? 0) > LONG_KEYFRAME_INTERVAL_SECONDS ? "warning" : ""),
    createFact("Unacked segments", ingest.ack_backlog));
}

/** @param {import("./api.js").StreamEvent} event */
function createEvent({ time, node, warning, message, detail }) {
  return createElement("p", "", createElement("span", "muted", `${formatClock(time)} ${node} `), createElement("span", warning ? "warning" : "", message),
    createElement("span", "muted", ` ${detail ?? ""}`));
}

/** @param {string} title @param {string} detail @param {string} severity */
function createBox(title, detail, severity = "") {
  return createElement("div", `box ${severity}`, title, createElement("small", "", detail));
}

/** @param {string} name @param {HTMLElement[]} items @param {string} className */
function createLevel(name, items, className = "boxes") {
  return createElement("div", "tree-level", createElement("span", "muted", name), createElement("div", className, ...(items.length > 0 ? items : ["none"])));
}

/**
 * @typedef {[Stream, import("./api.js").StreamRelay[], import("./experience.js").ExperienceSummary | undefined]} Details
 * @param {Details} details
 */
function renderStream([stream, relays, experience]) {
  const origins = allNodes.filter((node) => node.tier === "origin" && node.shard === stream.shard)
    .map((node) => createBox(node.id, `hall ${node.hall}, ${node.live ? "live" : "silent"}`, node.live ? "" : "bad"));
  const holders = stream.holders.map(({ slot, node, token }) => createBox(node,
    `slot ${slot}, token ${token}, ${formatRate(relays.find((relay) => relay.node === node)?.parent_rate ?? 0)}`,
    allNodes.some(({ id, live }) => id === node && live) ? "" : "bad"));
  const carriers = relays.filter((relay) => relay.viewer_count > 0).map((relay) => createBox(relay.node, formatQuantity(relay.viewer_count, "viewer")));
  const title = createElement("span", "", createElement("strong", "", stream.name), " ", createState(stream),
    `, epoch ${stream.epoch}, shard ${stream.shard}, ${formatQuantity(stream.viewer_count, "viewer")}`);
  setContent("stream",
    createElement("div", "toolbar", title, ...(stream.state === "ended" ? [] : [createButton("End broadcast", () => confirmEnd(stream), "needs-moderator")])),
    createIngest(stream.ingest),
    ...(experience?.regions.length ? [createRegionTable(experience)] : []),
    createLevel("Node problems", (stream.incidents ?? []).map(createStreamIncident), "events"),
    createLevel("Events", (stream.events ?? []).map(createEvent), "events"),
    createLevel("Origins", origins), createLevel(`Holders (${holders.length})`, holders), createLevel(`Relays (${carriers.length})`, carriers));
}

/** Of the latest stream only. @type {Map<string, import("./experience.js").ExperienceSummary>} */
let experiences = new Map();

/** Nothing waits for it, since another replica answers, which may be slow. @param {string} name @param {string} path */
function refreshStreamExperience(name, path) {
  callApi(`${path}/experience`).then((summary) => (experiences = new Map([[name, summary]])), () => experiences.clear());
}

/** Returns undefined for an unknown stream. @param {string} name @returns {Promise<Details | undefined>} */
async function fetchStream(name) {
  const path = `streams/${encodeURIComponent(name)}`;
  try {
    if (/^\.*$/.test(name)) {
      return undefined;
    }
    const [stream, relays] = await Promise.all([callApi(path), callApi(`${path}/relays`)]);
    refreshStreamExperience(name, path);
    return [stream, relays, experiences.get(name)];
  } catch (error) {
    if (error instanceof ApiError && error.status === 404) {
      return undefined;
    }
    throw error;
  }
}

/** A stream that has ended is not listed, but is found by its whole name. @param {ClusterNode[]} nodes */
export async function refreshStreams(nodes) {
  const [number, search] = [++refreshCount, getInput("stream-search").value.trim()];
  allNodes = nodes;
  const query = new URLSearchParams({ search, order: getInput("stream-order").value, limit: String(PAGE_SIZE), after: cursors.at(-1) ?? "" });
  const page = await callApi(`streams?${query}`);
  const firstName = selectedName ? "" : (page.streams[0]?.name ?? "");
  const details = (await fetchStream(selectedName || search)) ?? (await fetchStream(firstName));
  if (number !== refreshCount) {
    return;
  }
  renderList(page);
  selectedName = details?.[0].name ?? "";
  if (details) {
    renderStream(details);
  } else {
    setContent("stream", createElement("p", "muted", search ? `No stream is named “${search}”.` : "No stream is open."));
  }
}

for (const id of ["stream-search", "stream-order"]) {
  getElement(id).oninput = () => refreshAfter(() => ([cursors, selectedName] = [[""], ""]));
}
