import { pause, persistently } from "../api.js";
import { element, show } from "../dom.js";
import { bytes, count } from "../format.js";
import { badge, card, note, placeholder, problem, recovering, table } from "../widgets.js";

/** @import { PageContext, Projection } from "../types.js" */

const REFRESH_MILLIS = 2000;
const HEADINGS = ["ID", "State", "Rows", "Key", "Row count", "Size", "Uses", "Chosen by"];

/**
 * A document's projections, which the cluster may build or drop at any time.
 *
 * @param {Pick<PageContext, "api" | "signal">} context
 * @param {string} document
 */
export function projectionsCard({ api, signal }, document) {
  const body = element("div", {}, placeholder("Loading…"));
  const ask = () =>
    api.call("GET", `documents/${encodeURIComponent(document)}/projections`, signal);
  const follow = async () => {
    for (let drawn = ""; ; await pause(REFRESH_MILLIS, signal)) {
      /** @type {{projections: Projection[]}} */
      const { projections } = await persistently(ask, signal, (error) => {
        drawn = "";
        show(body, recovering(error));
      });
      // Drawing the same again would undo a selection.
      if (drawn === JSON.stringify(projections)) continue;
      drawn = JSON.stringify(projections);
      show(
        body,
        projections.length === 0
          ? placeholder("None. The cluster builds those that its queries would gain from.")
          : table(HEADINGS, [4, 5, 6], projections.map(row)),
      );
    }
  };
  follow().catch((error) => show(body, problem(error)));
  return card("Projections", note("of the latest version"), body);
}

/** @param {Projection} projection */
function row({ id, state, failure, rows, key, columns, rowCount, storedBytes, uses, automatic }) {
  return [
    element("code", { title: `Columns: ${columns.join(" ")}` }, id),
    element("div", {}, badge(state), failure && note(` ${failure}`)),
    element("code", {}, rows),
    element("code", {}, key),
    rowCount !== undefined && count(rowCount),
    storedBytes !== undefined && bytes(storedBytes),
    count(uses),
    automatic ? "the cluster" : "a user",
  ];
}
