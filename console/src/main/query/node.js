// A node in a result. An element opens to its attributes and children, and to its ancestors.

import { element, show } from "../dom.js";
import { count } from "../format.js";
import { button, note, problem } from "../widgets.js";
import { shownValue, startTag } from "./cells.js";
import { followUp } from "./requests.js";

/** @import { NodeCell, Table } from "../types.js" */

/**
 * The query that a node is from.
 *
 * @typedef {{api: import("../api.js").Api, id: string, signal: AbortSignal}} Source
 */

/** @type {Record<string, (self: string) => string>} */
const RELATIVES = {
  Children: (self) => `${self}/(@* | * | text()[normalize-space()])`,
  Ancestors: (self) => `reverse(${self}/ancestor::*)`,
};

/**
 * @param {NodeCell} node
 * @param {Source | null} source null if it can't be opened
 * @returns {HTMLElement}
 */
export function nodeView(node, source) {
  const value = element("span", { class: "value" }, shownValue(node));
  const tag = element("code", {}, startTag(node));
  const view = element(
    "div",
    { class: "node" },
    tag,
    note(`position ${count(node.position)} · depth ${count(node.depth)}`),
    value,
  );
  if (!source || node.kind !== "element") return view;
  const buttons = view.appendChild(element("div", { class: "row" }));
  for (const [label, queryOf] of Object.entries(RELATIVES)) {
    const list = element("ul", { "aria-label": label, hidden: true });
    const query = queryOf(pathTo(node));
    const flip = () => {
      list.hidden = !list.hidden;
      toggle.setAttribute("aria-expanded", String(!list.hidden));
      if (list.childElementCount === 0) extend(list, source, query, 0);
    };
    const toggle = buttons.appendChild(button(label, flip, { "aria-expanded": "false" }));
    view.append(list);
  }
  if (node.cut) buttons.append(button("Whole text", () => showWhole(node, source, tag, value)));
  return view;
}

/** @param {NodeCell} node */
function pathTo({ position }) {
  return `//*[has-position(., ${position})]`;
}

/**
 * @param {NodeCell} node
 * @param {Source} source
 * @param {HTMLElement} tag
 * @param {HTMLElement} value
 */
async function showWhole(node, { api, id, signal }, tag, value) {
  const textOf = node.jsonType === "array" || node.jsonType === "object" ? "serialize" : "string";
  try {
    if (Object.keys(node.attributes).length > 0) {
      const whole = await followUp(api, id, { query: pathTo(node), whole: true }, signal);
      const { rows } = /** @type {Table} */ (whole);
      show(tag, startTag(/** @type {NodeCell} */ (rows[0]?.[0])));
    }
    if (node.text.endsWith("…")) {
      const answer = await followUp(api, id, { query: `${textOf}(${pathTo(node)})` }, signal);
      show(value, shownValue({ ...node, text: String(answer) }));
    }
  } catch (error) {
    show(value, shownValue(node), problem(error));
  }
}

/**
 * Adds the next page of a query's nodes to a list.
 *
 * @param {HTMLElement} list
 * @param {Source} source
 * @param {string} query
 * @param {number} offset
 */
async function extend(list, source, query, offset) {
  const { api, id, signal } = source;
  const last = list.appendChild(element("li", {}, note("Loading…")));
  /** @type {(label: string, from: number) => HTMLElement} */
  const goOn = (label, from) =>
    button(label, () => {
      last.remove();
      extend(list, source, query, from);
    });
  try {
    const page = /** @type {Table} */ (await followUp(api, id, { query, offset }, signal));
    for (const [cell] of page.rows) {
      last.before(element("li", {}, nodeView(/** @type {NodeCell} */ (cell), source)));
    }
    const end = offset + page.rows.length;
    if (end < page.total) show(last, goOn("More", end), note(` of ${count(page.total)}`));
    else if (end === 0) show(last, note("None."));
    else last.remove();
  } catch (error) {
    show(last, problem(error), goOn("Try again", offset));
  }
}
