// Saves every row of a table. The cluster formats them, and the browser keeps each range as a blob.

import { element, show } from "../dom.js";
import { count } from "../format.js";
import { button, notice, problem, retrying } from "../widgets.js";
import { rangeOf, storedRows } from "./requests.js";

/** @import { Api } from "../api.js" */
/** @import { Done } from "../types.js" */

const FORMATS = [
  { label: "CSV", format: "csv", extension: "csv" },
  { label: "JSON Lines", format: "jsonl", extension: "jsonl" },
  { label: "Arrow", format: "arrow", extension: "arrows" },
  { label: "Parquet", format: "parquet", extension: "parquet" },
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
  async #download(done, { format, extension }) {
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
      /** @param {Error} cause */
      const onRetry = (cause) => show(trouble, retrying(cause));
      const { rows, ...stored } = await storedRows(this.#api, done.id, signal, onRetry);
      // A Parquet file can't be joined from ranges.
      const ranges = format === "parquet" ? [0] : stored.ranges;
      const parts = [];
      for (const [at, offset] of ranges.entries()) {
        show(progress, `Downloading ${name}: ${count(offset)} of ${count(rows)} rows…`);
        show(trouble);
        const range = { format, offset, limit: (ranges[at + 1] ?? rows) - offset };
        parts.push(await rangeOf(this.#api, done.id, range, signal, onRetry));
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
 * @param {Blob} content
 * @param {string} name
 */
function save(content, name) {
  const href = URL.createObjectURL(content);
  element("a", { href, download: name }).click();
  setTimeout(() => URL.revokeObjectURL(href), 60_000);
}
