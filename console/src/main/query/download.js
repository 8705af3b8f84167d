// Saves every row of a table. The file is put together in the browser, a page at a time.

import { element, show } from "../dom.js";
import { bytes, count } from "../format.js";
import { button, notice, problem, retrying } from "../widgets.js";
import { cellText, cellType } from "./cells.js";
import { pageOf } from "./requests.js";

/** @import { Api } from "../api.js" */
/** @import { Done, Table } from "../types.js" */

const ROWS_PER_REQUEST = 10_000;
const MOST_ROWS = 1_000_000;
const MOST_BYTES = 500_000_000;
const FORMATS = [
  { label: "CSV", extension: "csv", write: csv },
  { label: "JSON Lines", extension: "jsonl", write: jsonLines },
];

/** The downloads of one session, which go on whatever page or query is shown. */
export class Downloads {
  #api;
  #signal;
  element = element("aside", { class: "stack downloads", "aria-label": "Downloads" });

  /**
   * @param {Api} api
   * @param {AbortSignal} signal fires when the user signs out
   */
  constructor(api, signal) {
    this.#api = api;
    this.#signal = signal;
  }

  /** @param {Done} done */
  buttons(done) {
    return FORMATS.map((format) => {
      const start = button(`Download ${format.label}`, async () => {
        start.disabled = true;
        await this.#download(done, format);
        start.disabled = false;
      });
      return start;
    });
  }

  /**
   * @param {Done} done
   * @param {(typeof FORMATS)[number]} format
   */
  async #download(done, { extension, write }) {
    const name = `${done.document}-v${done.version}.${extension}`;
    const stopped = new AbortController();
    const signal = AbortSignal.any([this.#signal, stopped.signal]);
    const progress = element("span", {}, `Downloading ${name}…`);
    const trouble = element("div");
    const stop = button("Stop", () => {
      stopped.abort();
      entry.remove();
    });
    const entry = this.element.appendChild(notice(progress, stop, trouble));
    try {
      const parts = [];
      let size = 0;
      for await (const page of pages(this.#api, done, signal, (cause) =>
        show(trouble, retrying(cause)),
      )) {
        const part = new Blob([write(page)]);
        size += part.size;
        if (size > MOST_BYTES) throw tooLarge(bytes(MOST_BYTES));
        parts.push(part);
        const rows = count(page.offset + page.rows.length);
        show(progress, `Downloading ${name}: ${rows} of ${count(page.total)} rows…`);
        show(trouble);
      }
      save(new Blob(parts), name);
      entry.remove();
    } catch (error) {
      show(progress, `${name} was not saved.`);
      show(stop, "Dismiss");
      show(trouble, problem(error));
    }
  }
}

/**
 * @param {Api} api
 * @param {Done} done
 * @param {AbortSignal} signal
 * @param {(cause: Error) => void} onRetry
 */
async function* pages(api, done, signal, onRetry) {
  const first = /** @type {Table} */ (done.answer);
  if (first.total > MOST_ROWS) throw tooLarge(`${count(MOST_ROWS)} rows`);
  const isCut = first.rows.flat().some((cell) => typeof cell === "object" && cell?.cut);
  let offset = isCut ? 0 : first.rows.length;
  if (offset > 0) yield first;
  while (offset < first.total) {
    const rows = { offset, limit: ROWS_PER_REQUEST, whole: true };
    const page = await pageOf(api, done.id, rows, signal, onRetry);
    yield page;
    offset += page.rows.length;
  }
}

/** @param {string} limit */
function tooLarge(limit) {
  return new Error(`A download holds at most ${limit}. Use: spinecut query --output csv`);
}

/** @param {Table} page */
function csv(page) {
  const records = page.rows.map((row) => row.map(cellText));
  if (page.offset === 0) records.unshift(page.columns);
  /** @param {string} text */
  const field = (text) => (/[",\r\n]/.test(text) ? `"${text.replaceAll('"', '""')}"` : text);
  // A lone empty field is quoted, or readers would skip the line.
  return records.map((record) => `${record.map(field).join(",") || '""'}\n`).join("");
}

/**
 * Numbers are copied as text, since a JavaScript number would round them.
 *
 * @param {Table} page
 */
function jsonLines(page) {
  const lines = page.rows.map((cells, row) => {
    const members = cells.map((cell, column) => {
      const type = cellType(page, row, column);
      const bare = type === "boolean" || (type === "number" && cell !== "NaN");
      return `${JSON.stringify(page.columns[column])}:${bare ? cell : JSON.stringify(cell)}`;
    });
    return `{${members.join(",")}}\n`;
  });
  return lines.join("");
}

/**
 * @param {Blob} content
 * @param {string} name
 */
function save(content, name) {
  const href = URL.createObjectURL(content);
  element("a", { href, download: name }).click();
  setTimeout(() => URL.revokeObjectURL(href), 60_000);
}
