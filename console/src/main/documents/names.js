import { element, show } from "../dom.js";
import { count, counted, nodeTest } from "../format.js";
import { card, note, placeholder, table } from "../widgets.js";

/** @import { Description, Name } from "../types.js" */

const MOST_ROWS = 200;

/**
 * A version's names, with a filter.
 *
 * @param {Description} described
 */
export function namesCard({ names, unlistedNodes }) {
  const label = "Filter names";
  const filter = element("input", { type: "search", placeholder: label, "aria-label": label });
  const body = element("div");
  const draw = () => {
    const wanted = filter.value.toLowerCase();
    const found = names.filter((name) => nodeTest(name).toLowerCase().includes(wanted));
    const rows = found.slice(0, MOST_ROWS).map(row);
    show(
      body,
      table(["Name", "Kind", "Count", "Numbers", "Minimum", "Maximum"], [2, 3, 4, 5], rows),
      found.length === 0 && placeholder("No name matches."),
      found.length > MOST_ROWS && placeholder("Filter to see the other names."),
      unlistedNodes > 0 &&
        placeholder(`Too many names: ${counted(unlistedNodes, "node")} left out.`),
    );
  };
  filter.addEventListener("input", draw);
  draw();
  return card("Names", filter, body);
}

/** @param {Name} name */
function row(name) {
  return [
    element("code", {}, nodeTest(name)),
    note(name.kind),
    (name.complete ? "" : "≥ ") + count(name.count),
    name.numbers > 0 && count(name.numbers),
    name.minimum,
    name.maximum,
  ];
}
