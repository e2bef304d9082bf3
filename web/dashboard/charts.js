// What each chart plots.

import { RELAY_TIERS, sumRelays } from "./api.js";
import { Chart } from "./chart.js";
import { formatCompact, formatSeconds, formatSI, getElement } from "./elements.js";

/** @typedef {import("./chart.js").Series} Series @typedef {import("./chart.js").ChartOptions} ChartOptions */

/** @type {Record<string, string>} */
const TIER_COLORS = { edge: "blue", cloud: "green", central: "violet" };

/** @param {string} label @param {string} color @param {Series["style"]} style @param {Series["getValue"]} getValue @returns {Series} */
function createSeries(label, color, style, getValue) {
  return { label, color, style, getValue };
}

/** Plots bits, so that the axis has round numbers. @param {Series[]} series in bytes per second @returns {ChartOptions} */
function describeRateChart(...series) {
  return {
    series: series.map((entry) => ({ ...entry, getValue: (sample) => 8 * entry.getValue(sample) })),
    format: (value) => formatSI(value, "").replace(" ", ""),
    minimumRange: 1e6,
  };
}

/** @param {Series[]} series @returns {ChartOptions} */
function describeCountChart(...series) {
  return { series, format: formatCompact, minimumRange: 4 };
}

/** @param {string} name */
function describeTierChart(name) {
  const queued = createSeries("queued", "amber", "area", (sample) => sample.tiers[name].queued);
  return describeRateChart(
    createSeries("admitted", TIER_COLORS[name] ?? "muted", "area", (sample) => sample.tiers[name].reserved),
    ...(name === "origin" ? [] : [queued]),
    createSeries("limit", "text", "dashed", (sample) => sample.tiers[name].limit),
  );
}

/** @param {Series["style"]} style @param {keyof import("./api.js").Tier} field */
function createTierSeries(style, field) {
  return RELAY_TIERS.map((name) => createSeries(name, TIER_COLORS[name], style, (sample) => sample.tiers[name][field] ?? NaN));
}

export function createCharts() {
  /** @type {Record<string, ChartOptions>} */
  const options = {
    demand: describeRateChart(
      ...createTierSeries("area", "reserved"),
      createSeries("queued", "amber", "area", (sample) => sumRelays(sample, "queued")),
      createSeries("demand", "red", "line", (sample) => sample.demand),
      createSeries("capacity", "text", "dashed", (sample) => sumRelays(sample, "limit")),
    ),
    viewers: describeCountChart(
      ...createTierSeries("area", "viewer_count"),
      createSeries("queued", "amber", "area", (sample) => sumRelays(sample, "queued_viewer_count")),
    ),
    ...Object.fromEntries([...RELAY_TIERS, "origin"].map((name) => [name, describeTierChart(name)])),
    delay: { series: createTierSeries("line", "delivery_delay_s"), format: formatSeconds, minimumRange: 2 },
    instances: describeCountChart(
      createSeries("active", "green", "area", ({ tiers: { cloud } }) => Math.max(0, cloud.live_count - cloud.draining_count)),
      createSeries("draining", "violet", "area", ({ tiers: { cloud } }) => cloud.draining_count),
      createSeries("booting", "muted", "area", ({ tiers: { cloud } }) => cloud.booting_count),
    ),
    backlog: describeCountChart(
      createSeries("not acked", "amber", "line", (sample) => sumRelays(sample, "ack_backlog")),
      createSeries("not synced", "blue", "line", (sample) => sample.tiers.origin.ack_backlog),
    ),
  };
  return Object.entries(options).map(([name, chartOptions]) => new Chart(getElement(`chart-${name}`), chartOptions));
}
