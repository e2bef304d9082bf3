// Signs in, polls the admin API and redraws the page.

import { ApiError, fetchJson, hasToken, storeToken } from "./api.js";
import { createCharts } from "./charts.js";
import { getElement } from "./elements.js";
import { renderHalls, renderRelays } from "./fleet.js";
import { clearTree, renderStreams, renderTree } from "./streams.js";
import { renderAutoscaler, renderSales, renderTotals } from "./summary.js";

const POLL_INTERVAL_MS = 1000;
const MAX_SAMPLE_COUNT = 3600;
const TOP_STREAM_COUNT = 10;

const charts = createCharts();
const getInput = (/** @type {string} */ id) => /** @type {HTMLInputElement} */ (getElement(id));
/** The samples outlive a change of leader, although the new leader's history starts empty.
 * @type {import("./api.js").Sample[]} */
let samples = [];
let cursor = { term: 0, after: 0 };
/** "" follows the stream with the most viewers. */
let selectedStream = "";
let skipPollDelay = () => {};

function drawCharts() {
  const windowMs = Number(getInput("window").value) * 1000;
  const endTime = Date.parse(samples.at(-1)?.time ?? "");
  const visible = samples.filter((sample) => endTime - Date.parse(sample.time) <= windowMs);
  charts.forEach((chart) => chart.setSamples(visible, windowMs));
}

/** @param {import("./api.js").History} history */
function appendHistory(history) {
  const [first, last] = [history.samples[0], history.samples.at(-1)];
  if (last) {
    samples = [...samples.filter((sample) => Date.parse(sample.time) < Date.parse(first.time)), ...history.samples].slice(-MAX_SAMPLE_COUNT);
    cursor = { term: history.term, after: last.index };
  }
}

/** @param {string | undefined} name @param {import("./api.js").ClusterNode[]} nodes */
async function refreshTree(name, nodes) {
  if (!name) {
    clearTree("No stream is open.");
    return;
  }
  try {
    const path = `streams/${encodeURIComponent(name)}`;
    const [stream, relays] = await Promise.all([fetchJson(path), fetchJson(`${path}/relays`)]);
    renderTree(stream, relays, nodes);
  } catch (error) {
    if (!(error instanceof ApiError) || error.status !== 404) {
      throw error;
    }
    clearTree(`No stream is named “${name}”.`);
  }
}

async function refreshPage() {
  const paths = ["status", `history?term=${cursor.term}&after=${cursor.after}`, "nodes", `streams?order=viewers&limit=${TOP_STREAM_COUNT}`, "sales"];
  const [status, history, nodes, { streams }, sales] = await Promise.all(paths.map(fetchJson));
  getElement("main").hidden = false;
  appendHistory(history);
  renderTotals(status);
  renderAutoscaler(status.autoscaler);
  renderRelays(nodes);
  renderHalls(nodes, status.shard_count);
  renderSales(sales);
  renderStreams(streams);
  drawCharts();
  await refreshTree(selectedStream || streams[0]?.name, nodes);
}

/** @param {string} message "" hides the banner */
function showError(message) {
  getElement("error").textContent = message;
  getElement("error").hidden = !message;
  getElement("readiness").hidden = Boolean(message);
  getElement("main").classList.toggle("stale", Boolean(message));
}

async function pollOnce() {
  try {
    await refreshPage();
    showError("");
  } catch (error) {
    const cause = error instanceof Error ? error.message : String(error);
    if (error instanceof ApiError && error.status === 401) {
      storeToken("");
      getElement("main").hidden = true;
      showError(cause);
    } else {
      showError(`The directory does not answer, so these figures are stale. Viewers do not depend on it. Cause: ${cause}`);
    }
  }
}

function takeTokenFromLink() {
  const token = new URLSearchParams(location.hash.slice(1)).get("token");
  if (token) {
    storeToken(token);
    history.replaceState(null, "", location.pathname);
  }
}

/** @param {string} name */
function selectStream(name) {
  selectedStream = getInput("stream-name").value = name;
  skipPollDelay();
}

getElement("sign-in").addEventListener("submit", (event) => {
  event.preventDefault();
  storeToken(getInput("token").value.trim());
  getInput("token").value = "";
  skipPollDelay();
});
getElement("find-stream").addEventListener("submit", (event) => {
  event.preventDefault();
  selectStream(getInput("stream-name").value.trim());
});
getElement("streams").addEventListener("click", ({ target }) => {
  if (target instanceof HTMLElement && target.dataset.stream) {
    selectStream(target.dataset.stream);
  }
});
getElement("window").addEventListener("change", drawCharts);
addEventListener("resize", drawCharts);

for (;;) {
  takeTokenFromLink();
  if (hasToken() && !document.hidden) {
    await pollOnce();
  }
  getElement("sign-in").hidden = hasToken();
  await new Promise((resolve) => {
    skipPollDelay = () => resolve(undefined);
    setTimeout(resolve, POLL_INTERVAL_MS);
  });
}
