import { persistently } from "../api.js";
import { element, show } from "../dom.js";
import { count } from "../format.js";
import { card, note, placeholder, problem, recovering, table } from "../widgets.js";

/** @import { Outline, OutlineEntry, PageContext, Version } from "../types.js" */

/**
 * Which names lie under which. It needs the workers, so it comes after the rest of the page.
 *
 * @param {Pick<PageContext, "api" | "signal">} context
 * @param {Version} version
 */
export function outlineCard({ api, signal }, { document, version }) {
  const scope = element("span");
  const body = element("div", {}, placeholder("Loading…"));
  /** @param {Outline} outline */
  const draw = ({ entries, complete, nodes }) => {
    show(scope, !complete && note(`of the first ${count(nodes)} nodes`));
    show(body, table(["Name", "Count", "Types", "Sample"], [1], entries.map(row)));
  };
  const path = `documents/${encodeURIComponent(document)}/outline?version=${version}`;
  const ask = () => api.call("GET", path, signal);
  persistently(ask, signal, (error) => show(body, recovering(error))).then(draw, (error) =>
    show(body, problem(error)),
  );
  return card("Outline", scope, body);
}

/** @param {OutlineEntry} entry */
function row(entry) {
  const name = entry.name === null ? note("other names") : element("code", {}, entry.name);
  const again = entry.repeatsLevel !== undefined && note(" (as above)");
  return [
    element("span", { class: "indented" }, "    ".repeat(entry.level), name, again),
    count(entry.count),
    note(entry.types.join(", ")),
    element("span", { class: "value" }, entry.sample),
  ];
}
