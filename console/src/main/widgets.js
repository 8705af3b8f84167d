// Pieces that several pages share.

import { ApiError } from "./api.js";
import { element } from "./dom.js";

/** @import { Child } from "./dom.js" */

/**
 * @param {string} title
 * @param {Child} beside what stands at the right of the title
 * @param {Child[]} body
 */
export function card(title, beside, ...body) {
  const heading = element("header", {}, element("h2", {}, title), beside);
  return element("section", { class: "card", "aria-label": title }, heading, ...body);
}

/** @param {Record<string, string>} values by their labels */
export function figures(values) {
  const items = Object.entries(values).map(([label, value]) =>
    element("div", {}, element("dt", {}, label), element("dd", {}, value)),
  );
  return element("dl", { class: "figures" }, ...items);
}

/**
 * @param {string[]} headings
 * @param {number[]} numeric the columns to align right
 * @param {Child[][]} rows
 */
export function table(headings, numeric, rows) {
  /**
   * @param {"th" | "td"} tag
   * @param {Child[]} cells
   */
  const line = (tag, cells) =>
    element(
      "tr",
      {},
      ...cells.map((cell, i) => element(tag, { class: numeric.includes(i) && "number" }, cell)),
    );
  const head = element("thead", {}, line("th", headings));
  const body = element("tbody", {}, ...rows.map((row) => line("td", row)));
  return element("div", { class: "scroll", tabindex: 0 }, element("table", {}, head, body));
}

/** @param {string} text */
export function note(text) {
  return element("span", { class: "note" }, text);
}

/** @param {Child[]} children */
export function placeholder(...children) {
  return element("p", { class: "placeholder" }, ...children);
}

/**
 * @param {string} label
 * @param {() => unknown} click
 * @param {import("./dom.js").Attributes} attributes
 */
export function button(label, click, attributes = {}) {
  return element("button", { type: "button", click, ...attributes }, label);
}

/** @param {string} state of a node or a query, which the style sheet colours */
export function badge(state) {
  return element("span", { class: "badge", "data-state": state }, state);
}

/** @param {Record<string, string>} labels by the class that colours each */
export function legend(labels) {
  const keys = Object.entries(labels).map(([name, label]) =>
    element("span", {}, element("i", { class: name }), label),
  );
  return element("div", { class: "legend" }, ...keys);
}

/** @param {Child[]} children */
export function notice(...children) {
  return element("div", { class: "notice", role: "status" }, ...children);
}

/** @param {Error} cause of a request that is being sent again */
export function retrying(cause) {
  return notice(`Trying again for up to 30 seconds, because ${cause.message}`);
}

/** @param {Error} cause of a request that is sent again for as long as it takes */
export function recovering(cause) {
  return element("div", { class: "stack" }, problem(cause), note("Trying again…"));
}

/** @param {unknown} error */
export function problem(error) {
  return element(
    "div",
    { class: "problem", role: "alert" },
    error instanceof ApiError && element("strong", {}, error.code),
    element("pre", {}, error instanceof Error ? error.message : String(error)),
  );
}
