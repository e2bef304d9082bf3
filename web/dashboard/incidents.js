// The problems that have ended, of the cluster and of one stream.

import { createElement, formatClock, formatQuantity, setContent } from "./elements.js";

/** @typedef {import("./api.js").Incident} Incident */

const MAX_SHOWN_COUNT = 100;

/** @param {Incident} incident @param {string} reach what it touched */
function createIncident({ since, until, severity, summary }, reach) {
  const period = `${formatClock(since ?? "")} to ${until ? formatClock(until) : "now"} `;
  return createElement("p", "", createElement("span", "muted", period), createElement("span", severity, summary),
    createElement("span", "muted", reach && ` ${reach}`));
}

/** @param {Incident} incident */
function describeReach({ stream_count: streamCount, viewer_count: viewerCount, streams = [] }) {
  if (streamCount === 0) {
    return "";
  }
  const names = streams.map((stream) => stream.name).join(", ") + (streamCount > streams.length ? ", …" : "");
  return `It had ${formatQuantity(viewerCount, "viewer")} and ${formatQuantity(streamCount, "stream")}: ${names}.`;
}

/** @param {Incident} incident of one stream */
export function createStreamIncident(incident) {
  const [{ duties, viewer_count: viewerCount }] = incident.streams ?? [];
  const audience = viewerCount ? `, for ${formatQuantity(viewerCount, "viewer")}` : "";
  return createIncident(incident, `It was this stream's ${duties.join(" and ").replace("encoder", "encoder's relay")}${audience}.`);
}

/** @param {Incident[]} incidents the latest first */
export function renderIncidents(incidents) {
  const ended = incidents.filter((incident) => incident.until).slice(0, MAX_SHOWN_COUNT);
  const lines = ended.map((incident) => createIncident(incident, describeReach(incident)));
  setContent("incidents", ...(lines.length > 0 ? lines : [createElement("p", "muted", "No problem has ended.")]));
}
