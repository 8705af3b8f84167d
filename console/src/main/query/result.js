import { element, show } from "../dom.js";
import { count } from "../format.js";
import { link } from "../links.js";
import { button, card, note, placeholder, problem, retrying, table } from "../widgets.js";
import { nodeView } from "./node.js";
import { holdVersions, PAGE_ROWS, pageOf } from "./requests.js";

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
  const read = (done.stats.projections ?? []).map((id) => {
    const href = link("documents", { document: done.document });
    return element("p", { class: "hint" }, "Read from the projection ", element("a", { href }, id));
  });
  const advice = done.hints.map((hint) => element("p", { class: "hint" }, hint));
  const hints = [...given, ...read, ...advice];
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
  holdVersions(api, done.id, signal);
  const actions = element("div", { class: "row" }, source, ...downloads.buttons(done));
  return card("Result", actions, pager(api, done, answer, signal), ...hints);
}

/**
 * @param {Api} api
 * @param {Done} done
 * @param {Table} first
 * @param {AbortSignal} signal
 */
function pager(api, { id, versions }, first, signal) {
  // A node doesn't say which of several documents it is from.
  const source = versions ? null : { api, id, signal };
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
    const goBack = () =>
      previous
        ? draw(previous, earlier.slice(0, -1))
        : goTo(Math.max(0, page.offset - PAGE_ROWS), []);
    const goOn = () => goTo(end, page.rows.length > 0 ? [...earlier, page] : earlier);
    /** @type {(offset: number, before: Table[]) => Promise<void>} */
    const goTo = async (offset, before) => {
      back.disabled = wanted.disabled = next.disabled = true;
      const trouble = view.appendChild(element("div"));
      try {
        const rows = { offset, limit: PAGE_ROWS };
        const more = await pageOf(api, id, rows, signal, (cause) => show(trouble, retrying(cause)));
        draw(more, before);
      } catch (error) {
        draw(page, earlier);
        view.append(problem(error));
      }
    };
    const back = button("Previous", goBack, { disabled: page.offset === 0 });
    const next = button("Next", goOn, { disabled: end >= page.total });
    const wanted = element("input", {
      type: "number",
      min: 1,
      max: page.total,
      placeholder: "Go to row",
      "aria-label": "Go to row",
      hidden: page.rows.length === page.total,
    });
    wanted.addEventListener("keydown", ({ key }) => {
      if (key === "Enter" && wanted.value && wanted.reportValidity())
        goTo(Number(wanted.value) - 1, []);
    });
    const range = `Rows ${count(page.offset + 1)} to ${count(end)}`;
    const place = note(`${page.rows.length > 0 ? range : "No rows yet"} of ${count(page.total)}`);
    const numeric = page.types.flatMap((type, i) => (type === "number" ? [i] : []));
    const rows = page.rows.map((row) => row.map((cell) => cellView(cell, source)));
    show(
      view,
      table(page.columns, numeric, rows),
      element("footer", {}, place, wanted, back, next),
    );
    return goOn;
  };
  // A query from another client may have a first page of any size.
  const goOn = draw({ ...first, rows: first.rows.slice(0, PAGE_ROWS) }, []);
  if (first.rows.length === 0) goOn();
  return view;
}

/**
 * @param {Cell} cell
 * @param {import("./node.js").Source | null} source
 */
function cellView(cell, source) {
  if (cell === null) return note("–");
  if (typeof cell === "string") return element("span", { class: "value" }, cell);
  return nodeView(cell, source);
}
