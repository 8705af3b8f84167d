// Saves every row of a table. The file is put together in the browser, a page at a time.

import { element } from "../dom.js";
import { bytes, count } from "../format.js";
import { button, note } from "../widgets.js";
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

/**
 * @param {Api} api
 * @param {Done} done
 * @param {AbortSignal} signal
 * @param {(error: unknown) => void} onError
 */
export function downloadButtons(api, done, signal, onError) {
  const progress = note("");
  const buttons = FORMATS.map(({ label, extension, write }) =>
    button(`Download ${label}`, async () => {
      for (const each of buttons) each.disabled = true;
      try {
        const parts = [];
        let size = 0;
        for await (const page of pages(api, done, signal)) {
          const part = new Blob([write(page)]);
          size += part.size;
          if (size > MOST_BYTES) throw tooLarge(bytes(MOST_BYTES));
          parts.push(part);
          progress.textContent = `${count(page.offset + page.rows.length)} rows…`;
        }
        save(new Blob(parts), `${done.document}-v${done.version}.${extension}`);
      } catch (error) {
        onError(error);
      }
      progress.textContent = "";
      for (const each of buttons) each.disabled = false;
    }),
  );
  return element("div", { class: "row" }, progress, ...buttons);
}

/**
 * @param {Api} api
 * @param {Done} done
 * @param {AbortSignal} signal
 */
async function* pages(api, done, signal) {
  let page = /** @type {Table} */ (done.answer);
  if (page.total > MOST_ROWS) throw tooLarge(`${count(MOST_ROWS)} rows`);
  for (;;) {
    if (page.rows.length > 0) yield page;
    const end = page.offset + page.rows.length;
    if (end >= page.total) return;
    page = await pageOf(api, done.id, end, ROWS_PER_REQUEST, signal);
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
