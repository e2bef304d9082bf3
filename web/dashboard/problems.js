// The badge and the list of active problems at the top of the page.

import { createElement, formatClock, formatQuantity, getElement, setContent } from "./elements.js";

/** @typedef {import("./api.js").Problem} Problem */

/** Of one kind, this many are described, and the nodes of MAX_NAMED_COUNT more are named. */
const MAX_DESCRIBED_COUNT = 2;
const MAX_NAMED_COUNT = 8;

/** @param {Problem} problem */
function createSummary({ summary, since }) {
  return createElement("p", "", createElement("strong", "", summary), ...(since ? [createElement("span", "muted", ` since ${formatClock(since)}`)] : []));
}

/** @param {Problem[]} group the problems of one kind */
function createGroup(group) {
  const [{ severity, effect, runbook }] = group;
  const lines = group.slice(0, MAX_DESCRIBED_COUNT).map(createSummary);
  const others = group.slice(MAX_DESCRIBED_COUNT);
  if (others.length > 0) {
    const names = others.slice(0, MAX_NAMED_COUNT).flatMap((problem) => problem.node ?? []).join(", ");
    lines.push(createElement("details", "", createElement("summary", "", `and ${others.length} more: ${names}${others.length > MAX_NAMED_COUNT ? ", …" : ""}`),
      createElement("div", "", ...others.map(createSummary))));
  }
  return createElement("div", `problem ${severity}`, ...lines, createElement("p", "", `${effect} `, createElement("span", "muted", `Runbook: ${runbook}`)));
}

/** @param {string} text "" hides the badge @param {string} severity */
export function setBadge(text, severity = "") {
  Object.assign(getElement("readiness"), { textContent: text, className: `badge ${severity}`, hidden: !text });
}

/** @param {Problem[]} problems with each kind contiguous */
export function renderProblems(problems) {
  const kinds = [...new Set(problems.map((problem) => problem.kind))];
  setContent("problems", ...kinds.map((kind) => createGroup(problems.filter((problem) => problem.kind === kind))));
}

/** @param {import("./api.js").Status} status */
export function renderHealth({ health, problems, ready, not_ready_reason: reason }) {
  if (problems.length > 0) {
    setBadge(`${health === "critical" ? "Critical" : "Degraded"}: ${formatQuantity(problems.length, "problem")}`, health);
  } else {
    setBadge(ready ? "Healthy" : `Settling: ${reason}`, ready ? "good" : "warning");
  }
  renderProblems(problems);
}
