import { element, show } from "../dom.js";
import { count } from "../format.js";
import { button, card, note, placeholder, problem, retrying, table } from "../widgets.js";
import { shownValue, startTag } from "./cells.js";
import { PAGE_ROWS, pageOf } from "./requests.js";

/** @import { Api } from "../api.js" */
/** @import { Cell, Done, Table } from "../types.js" */

/**
 * A finished query's answer: a scalar, or a table to page through and download.
 *
 * @param {Api} api
 * @param {Done} done
 * @param {import("./download.js").Downloads} downloads
 * @param {AbortSignal} signal
 */
export function resultCard(api, done, downloads, signal) {
  const { answer } = done;
  const source = note(`${done.document} v${done.version}`);
  const given = Object.entries(done.abridgedParameters ?? {}).map(([name, values]) =>
    element("p", { class: "hint" }, "With ", element("code", {}, `$${name} := ${values}`)),
  );
  const hints = [...given, ...done.hints.map((hint) => element("p", { class: "hint" }, hint))];
  if (done.type === "empty" || (typeof answer !== "string" && answer.total === 0)) {
    return card("Result", source, placeholder("The answer is an empty sequence."), ...hints);
  }
  if (answer === "") {
    return card("Result", source, placeholder("The answer is an empty string."), ...hints);
  }
  if (typeof answer === "string") {
    return card(
      "Result",
      source,
      element("output", { class: `scalar ${done.type}` }, answer),
      ...hints,
    );
  }
  const actions = element("div", { class: "row" }, source, ...downloads.buttons(done));
  return card("Result", actions, pager(api, done.id, answer, signal), ...hints);
}

/**
 * @param {Api} api
 * @param {string} id
 * @param {Table} first
 * @param {AbortSignal} signal
 */
function pager(api, id, first, signal) {
  const view = element("div");
  /**
   * Pages of large rows come short, so the way back is remembered and not worked out.
   *
   * @param {Table} page
   * @param {Table[]} earlier
   */
  const draw = (page, earlier) => {
    const end = page.offset + page.rows.length;
    const previous = earlier.at(-1);
    const goBack = () => previous && draw(previous, earlier.slice(0, -1));
    const goOn = async () => {
      back.disabled = next.disabled = true;
      const trouble = view.appendChild(element("div"));
      try {
        const rows = { offset: end, limit: PAGE_ROWS };
        const more = await pageOf(api, id, rows, signal, (cause) => show(trouble, retrying(cause)));
        draw(more, page.rows.length > 0 ? [...earlier, page] : earlier);
      } catch (error) {
        draw(page, earlier);
        view.append(problem(error));
      }
    };
    const back = button("Previous", goBack, { disabled: !previous });
    const next = button("Next", goOn, { disabled: end >= page.total });
    const range = `Rows ${count(page.offset + 1)} to ${count(end)}`;
    const place = note(`${page.rows.length > 0 ? range : "No rows yet"} of ${count(page.total)}`);
    const numeric = page.types.flatMap((type, i) => (type === "number" ? [i] : []));
    const rows = page.rows.map((row) => row.map(cellView));
    show(view, table(page.columns, numeric, rows), element("footer", {}, place, back, next));
    return goOn;
  };
  // A query from another client may have a first page of any size.
  const goOn = draw({ ...first, rows: first.rows.slice(0, PAGE_ROWS) }, []);
  if (first.rows.length === 0) goOn();
  return view;
}

/** @param {Cell} cell */
function cellView(cell) {
  if (cell === null) return note("–");
  if (typeof cell === "string") return element("span", { class: "value" }, cell);
  return element(
    "div",
    { class: "node" },
    element("code", {}, startTag(cell)),
    note(`position ${count(cell.position)} · depth ${count(cell.depth)}`),
    element("span", { class: "value" }, shownValue(cell)),
  );
}
