// A time-series chart in SVG. The legend shows the latest values, or those under the pointer.

import { createElement, formatClock } from "./elements.js";

/**
 * @typedef {import("./api.js").Sample} Sample
 * @typedef {object} Series
 * @property {string} label
 * @property {string} color name of a CSS variable
 * @property {"area" | "line" | "dashed"} style areas are stacked in their order
 * @property {(sample: Sample) => number} getValue NaN, for no measurement, leaves a gap in a line
 * @typedef {{series: Series[], format: (value: number) => string, minimumRange: number}} ChartOptions
 */

const MARGIN = { left: 40, top: 8, bottom: 16 };
// A longer pause between samples is an outage of the directory, and is drawn as a gap.
const MAX_SAMPLE_GAP_MS = 3500;

/** @param {string} tag @param {Record<string, string | number>} attributes @param {string} text */
function createShape(tag, attributes, text = "") {
  const shape = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) {
    shape.setAttribute(name, String(value));
  }
  shape.textContent = text;
  return shape;
}

/** Returns the least round number that is at least value, and whose half is round too. @param {number} value */
function roundUp(value) {
  const magnitude = 10 ** Math.floor(Math.log10(value));
  return magnitude * ([1, 1.2, 1.6, 2, 3, 4, 6, 8].find((step) => step * magnitude >= value) ?? 10);
}

/** Returns the index ranges of times that have no gap. @param {number[]} times @param {number[]} values */
function splitAtGaps(times, values) {
  const starts = times.flatMap((time, index) => (index === 0 || Math.abs(time - times[index - 1]) > MAX_SAMPLE_GAP_MS
    || Number.isNaN(values[index]) !== Number.isNaN(values[index - 1]) ? [index] : []));
  return starts.map((start, index) => [start, starts[index + 1] ?? times.length]).filter(([start]) => !Number.isNaN(values[start]));
}

export class Chart {
  #options;
  #legend = createElement("div", "legend");
  #svg = createShape("svg", { role: "img" });
  /** @type {Sample[]} */
  #samples = [];
  #windowMs = 0;
  /** @type {number | undefined} */
  #pointerX;

  /** @param {HTMLElement} container @param {ChartOptions} options */
  constructor(container, options) {
    this.#options = options;
    this.#svg.setAttribute("aria-label", container.previousElementSibling?.textContent ?? "");
    container.append(this.#legend, this.#svg);
    this.#svg.addEventListener("pointermove", (event) => this.#movePointer(event.clientX - this.#svg.getBoundingClientRect().left));
    this.#svg.addEventListener("pointerleave", () => this.#movePointer(undefined));
  }

  /** @param {Sample[]} samples oldest first, within windowMs of the last @param {number} windowMs */
  setSamples(samples, windowMs) {
    this.#samples = samples;
    this.#windowMs = windowMs;
    this.#drawChart();
  }

  /** @param {number | undefined} x */
  #movePointer(x) {
    this.#pointerX = x;
    this.#drawChart();
  }

  #drawChart() {
    const { series, format, minimumRange } = this.#options;
    const times = this.#samples.map((sample) => Date.parse(sample.time));
    if (times.length === 0) {
      return;
    }
    const { width, height } = this.#svg.getBoundingClientRect();
    let stack = times.map(() => 0);
    const layers = series.map(({ style, getValue }) => {
      const base = stack;
      const top = this.#samples.map((sample, index) => getValue(sample) + (style === "area" ? base[index] : 0));
      stack = style === "area" ? top : stack;
      return { base, top };
    });
    const range = roundUp(Math.max(minimumRange, ...layers.map(({ top }) => Math.max(...top.filter(Number.isFinite)))));
    const endTime = times[times.length - 1];
    const spanMs = Math.min(this.#windowMs, Math.max(endTime - times[0], 30_000));
    const getX = (/** @type {number} */ time) => width - ((endTime - time) / spanMs) * (width - MARGIN.left);
    const getY = (/** @type {number} */ value) => MARGIN.top + (1 - value / range) * (height - MARGIN.top - MARGIN.bottom);
    const toPoints = (/** @type {number[]} */ values) => values.map((value, index) => `${getX(times[index]).toFixed(1)},${getY(value).toFixed(1)}`);

    const shapes = [0, range / 2, range].flatMap((value) => [
      createShape("line", { x1: MARGIN.left, x2: width, y1: getY(value), y2: getY(value) }),
      createShape("text", { x: MARGIN.left - 6, y: getY(value) + 3, "text-anchor": "end" }, value === 0 ? "0" : format(value)),
    ]);
    for (const [index, anchor] of ["end", "middle", "start"].entries()) {
      const time = endTime - (index * spanMs) / 2;
      shapes.push(createShape("text", { x: getX(time), y: height - 2, "text-anchor": anchor }, formatClock(time)));
    }
    for (const [index, { color, style }] of series.entries()) {
      const [top, base] = [toPoints(layers[index].top), toPoints(layers[index].base)];
      const outlines = splitAtGaps(times, layers[index].top).map(([start, end]) => [...top.slice(start, end), ...(style === "area" ? base.slice(start, end).reverse() : [])]);
      const path = createShape("path", { d: outlines.map((points) => `M${points.join(" ")}`).join(""), "stroke-dasharray": style === "dashed" ? "5 3" : "none" });
      Object.assign(path.style, style === "area" ? { fill: `var(--${color})`, opacity: 0.55 } : { stroke: `var(--${color})` });
      shapes.push(path);
    }
    const pointerX = this.#pointerX;
    const pointedIndex = pointerX === undefined ? -1 : times.findIndex((time) => getX(time) >= pointerX);
    if (pointedIndex >= 0) {
      const x = getX(times[pointedIndex]);
      shapes.push(createShape("line", { x1: x, x2: x, y1: MARGIN.top, y2: getY(0) }));
      shapes.push(createShape("text", { x: width, y: MARGIN.top + 12, "text-anchor": "end" }, `values at ${formatClock(times[pointedIndex])}`));
    }
    this.#svg.replaceChildren(...shapes);
    this.#drawLegend(this.#samples[pointedIndex] ?? this.#samples[times.length - 1]);
  }

  /** @param {Sample} sample */
  #drawLegend(sample) {
    this.#legend.replaceChildren(...this.#options.series.map(({ label, color, style, getValue }) => {
      const marker = createElement("span", "", { area: "■", line: "—", dashed: "- -" }[style]);
      marker.style.color = `var(--${color})`;
      const value = getValue(sample);
      return createElement("span", "", marker, createElement("span", "muted", ` ${label} `), Number.isNaN(value) ? "–" : this.#options.format(value));
    }));
  }
}
