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

/** @param {string} id */
export function getInput(id) {
  return /** @type {HTMLInputElement} */ (getElement(id));
}

/** The handler is a property, so that setContent can replace it.
 * @param {string} label @param {() => void} handleClick @param {string} className */
export function createButton(label, handleClick, className = "") {
  return Object.assign(createElement("button", className, label), { onclick: handleClick });
}

/** Changes element's descendants in place, so that focus, a click in progress, scroll positions and open details survive a refresh.
 * @param {Element} element @param {Node[]} children */
function patchChildren(element, children) {
  for (const [index, child] of children.entries()) {
    const previous = element.childNodes[index];
    if (previous?.nodeName !== child.nodeName) {
      element.insertBefore(child, previous ?? null);
      previous?.remove();
    } else if (previous instanceof HTMLElement && child instanceof HTMLElement) {
      for (const name of ["class", "title", "disabled"].filter((attribute) => previous.getAttribute(attribute) !== child.getAttribute(attribute))) {
        previous.removeAttribute(name);
        if (child.hasAttribute(name)) {
          previous.setAttribute(name, child.getAttribute(name) ?? "");
        }
      }
      previous.onclick = child.onclick;
      patchChildren(previous, [...child.childNodes]);
    } else if (previous.nodeValue !== child.nodeValue) {
      previous.nodeValue = child.nodeValue;
    }
  }
  while (element.childNodes.length > children.length) {
    element.lastChild?.remove();
  }
}

/** @param {string} id @param {Node[]} children */
export function setContent(id, ...children) {
  patchChildren(getElement(id), children);
}

/** @param {string[]} headings @param {Content[][]} rows @param {string} emptyText @param {string[]} optionalHeadings hidden on a phone */
export function createTable(headings, rows, emptyText, optionalHeadings = []) {
  if (rows.length === 0) {
    return createElement("p", "muted", emptyText);
  }
  /** @param {string} tag @param {Content[]} cells */
  const createRow = (tag, cells) => createElement("tr", "",
    ...cells.map((cell, index) => createElement(tag, optionalHeadings.includes(headings[index]) ? "optional" : "", cell)));
  return createElement("table", "", createRow("th", headings), ...rows.map((row) => createRow("td", row)));
}

/** @param {string} summary @param {(() => void) | undefined} showPrevious @param {(() => void) | undefined} showNext */
export function createPager(summary, showPrevious, showNext) {
  /** @param {string} label @param {(() => void) | undefined} show */
  const createStep = (label, show) => Object.assign(createButton(label, () => show?.()), { disabled: !show });
  const steps = showPrevious || showNext ? [createStep("Previous", showPrevious), createStep("Next", showNext)] : [];
  return createElement("div", "toolbar", createElement("span", "muted", summary), ...steps);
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

/** @param {string | number} time */
export function formatDate(time) {
  return new Date(time).toLocaleString("en-GB", { day: "numeric", month: "short", year: "numeric", hour: "2-digit", minute: "2-digit", timeZoneName: "short" });
}

/** @param {number} count @param {string} noun in the singular */
export function formatQuantity(count, noun) {
  return `${formatCount(count)} ${noun}${count === 1 ? "" : "s"}`;
}
