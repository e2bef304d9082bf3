// What viewers report, by region and by stream.

import { callApi } from "./api.js";
import { createElement, createTable, formatQuantity, getElement, getInput, setContent } from "./elements.js";

/**
 * @typedef {{p5: number, median: number, p95: number}} Distribution
 * @typedef {{name?: string, report_count: number, first_frame_s?: Distribution, stall_share?: Distribution,
 *   stalls_per_minute?: Distribution, bitrate?: Distribution, delay_s?: Distribution}} Experience
 * @typedef {{total: Experience, regions: Experience[], streams?: Experience[]}} ExperienceSummary
 */

const STREAM_COUNT = 12;
const HEADINGS = ["First frame, s", "Stalled, %", "Stalls a minute", "Mbit/s", "Delay, s"];

/**
 * @param {Distribution | undefined} distribution
 * @param {number} factor
 * @param {"p5" | "p95"} worst
 */
function formatDistribution(distribution, factor = 1, worst = "p95") {
  const format = (/** @type {number} */ value) => Number(Number((factor * value).toPrecision(2)).toFixed(2));
  return distribution ? `${format(distribution.median)}/${format(distribution[worst])}` : "–";
}

/** @param {Experience} experience */
function listCells(experience) {
  const name = experience.name ?? "All";
  const title = `${name}: ${formatQuantity(experience.report_count, "report")}`;
  return [
    Object.assign(createElement("span", "", name), { title }),
    formatDistribution(experience.first_frame_s),
    formatDistribution(experience.stall_share, 100),
    formatDistribution(experience.stalls_per_minute),
    formatDistribution(experience.bitrate, 1e-6, "p5"),
    formatDistribution(experience.delay_s),
  ];
}

/** @param {string} heading @param {Experience[]} rows */
function createExperienceTable(heading, rows) {
  const table = createTable([heading, ...HEADINGS], rows.map(listCells), "No viewer has reported in the last minute.");
  return createElement("div", "experience", table);
}

/** @param {ExperienceSummary} summary */
export function createRegionTable({ total, regions }) {
  return createExperienceTable("Region", regions.length > 1 ? [total, ...regions] : regions);
}

export async function refreshExperience() {
  /** @type {ExperienceSummary} */
  const summary = await callApi(`experience?limit=${STREAM_COUNT}`);
  const isByRegion = getInput("experience-group").value === "region";
  const table = isByRegion ? createRegionTable(summary) : createExperienceTable("Stream", summary.streams ?? []);
  setContent("experience", table);
}

getElement("experience-group").oninput = () => refreshExperience().catch(console.warn);
