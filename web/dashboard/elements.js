// DOM and number helpers. Text reaches the page only as text nodes; the content security policy forbids HTML strings.

/** @typedef {Node | string} Content */

/** @param {string} id */
export function getElement(id) {
  return /** @type {HTMLElement} */ (document.getElementById(id));
}

/** @param {string} tag @param {string} className @param {Content[]} children */
export function createElement(tag, className, ...children) {
  const element = document.createElement(tag);
  element.className = className;
  element.append(...children);
  return element;
}

/** Leaves equal content in place, so that focus, selection and tooltips survive a refresh.
 * @param {string} id @param {Node[]} children */
export function setContent(id, ...children) {
  const element = getElement(id);
  if (element.childNodes.length !== children.length || children.some((child, index) => !child.isEqualNode(element.childNodes[index]))) {
    element.replaceChildren(...children);
  }
}

/** @param {string[]} headings @param {Content[][]} rows @param {string} emptyText */
export function createTable(headings, rows, emptyText) {
  if (rows.length === 0) {
    return createElement("p", "muted", emptyText);
  }
  /** @param {string} tag @param {Content[]} cells */
  const createRow = (tag, cells) => createElement("tr", "", ...cells.map((cell) => createElement(tag, "", cell)));
  return createElement("table", "", createRow("th", headings), ...rows.map((row) => createRow("td", row)));
}

const countFormat = new Intl.NumberFormat("en", { maximumFractionDigits: 0 });
const compactFormat = new Intl.NumberFormat("en", { notation: "compact", maximumSignificantDigits: 3 });

/** @param {number} count */
export function formatCount(count) {
  return countFormat.format(count);
}

/** @param {number} count */
export function formatCompact(count) {
  return compactFormat.format(count);
}

/** @param {number} value @param {string} unit */
export function formatSI(value, unit) {
  const prefixes = ["", "k", "M", "G", "T", "P"];
  const exponent = Math.min(Math.max(Math.floor(Math.log10(value * 1.0005) / 3), 0), prefixes.length - 1);
  return `${Number((value / 1000 ** exponent).toPrecision(3))} ${prefixes[exponent]}${unit}`;
}

/** @param {number} bytesPerSecond */
export function formatRate(bytesPerSecond) {
  return formatSI(bytesPerSecond * 8, "bit/s");
}

/** @param {number} seconds */
export function formatSeconds(seconds) {
  return `${Number(seconds.toFixed(2))} s`;
}

/** @param {number} part @param {number} whole */
export function formatShare(part, whole) {
  return whole > 0 ? `${Math.round((100 * part) / whole)}%` : "–";
}

/** @param {string | number} time */
export function formatClock(time) {
  return new Date(time).toLocaleTimeString("en-GB");
}
