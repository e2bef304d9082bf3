// Signs in, polls the admin API and redraws the page. The status is polled apart from the larger answers, so that a
// slow network does not delay the problems.

import { actionEvents } from "./actions.js";
import { ApiError, callApi, fetchStatus, getOtherHost, getTokenScope, hasToken, storeToken } from "./api.js";
import { createCharts } from "./charts.js";
import { getElement, getInput } from "./elements.js";
import { refreshExperience } from "./experience.js";
import { renderFleet, showNodePage } from "./fleet.js";
import { renderIncidents } from "./incidents.js";
import { renderHealth, renderProblems, setBadge } from "./problems.js";
import { renderSales } from "./sales.js";
import { refreshStreams } from "./streams.js";
import { renderAutoscaler, renderReplicas, renderTotals } from "./summary.js";

const STATUS_INTERVAL_MS = 500;
const DETAILS_INTERVAL_MS = 1000;
const INCIDENTS_INTERVAL_MS = 5000;
const EXPERIENCE_INTERVAL_MS = 2500;
const MIN_PAUSE_MS = 200;
/** Figures are marked as stale at these ages, whether or not a request has failed yet. */
const MAX_STATUS_AGE_MS = 2500;
const MAX_DETAILS_AGE_MS = 6000;
const MAX_SAMPLE_COUNT = 3600;

const charts = createCharts();
/** The samples outlive a change of leader, although the new leader's history starts empty.
 * @type {import("./api.js").Sample[]} */
let samples = [];
let cursor = { term: 0, after: 0 };
/** @type {import("./api.js").Status | undefined} */
let status;
/** By Date.now, which unlike performance.now advances while a phone sleeps. */
let [statusAt, detailsAt] = [0, 0];
/** What the replicas said at the latest poll, if it failed. @type {import("./api.js").Problem[] | undefined} */
let outageProblems;
/** @type {Set<() => void>} */
const sleepers = new Set();

function pollNow() {
  sleepers.forEach((wake) => wake());
}

function drawCharts() {
  const windowMs = Number(getInput("window").value) * 1000;
  const endTime = Date.parse(samples.at(-1)?.time ?? "");
  const visible = samples.filter((sample) => endTime - Date.parse(sample.time) <= windowMs);
  charts.forEach((chart) => chart.setSamples(visible, windowMs));
}

async function pollHistory() {
  /** @type {import("./api.js").History} */
  const history = await callApi(`history?term=${cursor.term}&after=${cursor.after}`);
  const [first, last] = [history.samples[0], history.samples.at(-1)];
  if (last) {
    samples = [...samples.filter((sample) => Date.parse(sample.time) < Date.parse(first.time)), ...history.samples].slice(-MAX_SAMPLE_COUNT);
    cursor = { term: history.term, after: last.index };
  }
  drawCharts();
}

async function pollDetails() {
  const [nodes, sales] = await Promise.all([callApi("nodes"), callApi("sales")]);
  if (status && !status.partial) {
    renderFleet(nodes, status);
    renderSales(sales, Boolean(status.autoscaler));
    await refreshStreams(nodes);
    detailsAt = Date.now();
  }
}

/** @param {string} message "" hides the banner */
function showError(message) {
  const banner = getElement("error");
  if (banner.textContent !== message) { // a screen reader announces each change
    Object.assign(banner, { textContent: message, hidden: !message });
  }
}

function showSession() {
  document.body.dataset.scope = getTokenScope();
  getElement("sign-in").hidden = hasToken();
  getElement("navigation").hidden = !hasToken();
  getElement("main").hidden = !status;
}

/** Marks the page as stale or current. */
function showFreshness() {
  if (!hasToken() || !status && !outageProblems) {
    return;
  }
  const isStatusStale = Boolean(outageProblems) || Date.now() - statusAt > MAX_STATUS_AGE_MS;
  const isStale = isStatusStale || Date.now() - detailsAt > MAX_DETAILS_AGE_MS;
  getElement("main").classList.toggle("stale", isStale || Boolean(status?.partial));
  if (isStatusStale) {
    setBadge(outageProblems?.length ? "Critical: no leader" : "No current data", "bad");
    renderProblems(outageProblems ?? []);
    getElement("leader").textContent = "";
    const age = status ? `The figures below are stale, from ${new Date(statusAt).toLocaleTimeString("en-GB")}. ` : "";
    showError(`${age}No directory leader answers; trying every replica. Viewers do not depend on it.`);
  } else if (status?.partial) {
    showError("A new leader is collecting the nodes' reports. The figures below are from before.");
  } else {
    showError(isStale ? "The nodes and streams below are stale: they load slowly." : "");
  }
}

/** @param {string} reason */
function signOut(reason) {
  storeToken("");
  [status, outageProblems] = [undefined, undefined];
  document.querySelectorAll("dialog").forEach((dialog) => dialog.close());
  getElement("leader").textContent = "";
  setBadge("");
  renderProblems([]);
  showError(reason);
  showSession();
}

async function pollStatus() {
  try {
    const latest = await fetchStatus((problems) => (outageProblems = problems));
    const isFirst = !status;
    if (!hasToken()) {
      return;
    }
    [status, statusAt, outageProblems] = [latest, Date.now(), undefined];
    getElement("leader").textContent = `Leader ${status.leader}, term ${status.term}${getOtherHost() && `; moved to ${getOtherHost()}`}`;
    renderHealth(status);
    if (!status.partial) {
      renderTotals(status);
    }
    renderAutoscaler(status.autoscaler);
    renderReplicas(status);
    if (isFirst) {
      detailsAt = statusAt;
      showSession();
      pollNow();
    }
  } catch (error) {
    if (error instanceof ApiError && error.status === 401) {
      signOut(error.message);
    } else {
      outageProblems = error instanceof ApiError ? error.problems : [];
    }
  }
  showFreshness();
}

/** Calls poll once per interval while isEnabled. A failure shows as stale figures.
 * @param {() => Promise<void>} poll @param {() => boolean} isEnabled @param {number} intervalMs */
async function runPoller(poll, isEnabled, intervalMs) {
  for (;;) {
    const startedAt = performance.now();
    if (isEnabled() && !document.hidden) {
      await poll().catch(console.warn);
    }
    await new Promise((resolve) => {
      const wake = () => resolve(sleepers.delete(wake));
      sleepers.add(wake);
      setTimeout(wake, Math.max(startedAt + intervalMs - performance.now(), MIN_PAUSE_MS));
    });
  }
}

/** @param {string} token */
function signIn(token) {
  storeToken(token);
  showError("");
  showSession();
  pollNow();
}

function takeTokenFromLink() {
  const token = new URLSearchParams(location.hash.slice(1)).get("token");
  if (token) {
    history.replaceState(null, "", location.pathname);
    signIn(token);
  }
}

getElement("sign-in").onsubmit = (event) => {
  event.preventDefault();
  signIn(getInput("token").value.trim());
  getInput("token").value = "";
};
getElement("sign-out").onclick = () => signOut("");
getElement("node-search").oninput = () => showNodePage(0);
getElement("window").onchange = drawCharts;
actionEvents.addEventListener("change", pollNow);
document.addEventListener("visibilitychange", pollNow);
addEventListener("hashchange", takeTokenFromLink);
addEventListener("resize", drawCharts);

takeTokenFromLink();
showSession();
setInterval(showFreshness, MIN_PAUSE_MS);
runPoller(pollStatus, hasToken, STATUS_INTERVAL_MS);
runPoller(pollDetails, () => Boolean(status), DETAILS_INTERVAL_MS);
runPoller(pollHistory, () => Boolean(status), DETAILS_INTERVAL_MS);
runPoller(async () => renderIncidents(await callApi("incidents")), () => Boolean(status), INCIDENTS_INTERVAL_MS);
runPoller(refreshExperience, () => Boolean(status), EXPERIENCE_INTERVAL_MS);
