import { element, show } from "../dom.js";
import { moment } from "../format.js";
import { badge, card, note, placeholder, problem } from "../widgets.js";

/** @import { Api } from "../api.js" */
/** @import { PastQuery } from "../types.js" */

/** The user's recent queries, from the ledger, so those sent by other clients too. */
export class QueryHistory {
  #api;
  #signal;
  #open;
  #refreshes = 0;
  #list = element("div", { class: "list" });
  element = card("History", null, this.#list);

  /**
   * @param {Api} api
   * @param {AbortSignal} signal
   * @param {(past: PastQuery) => void} open
   */
  constructor(api, signal, open) {
    this.#api = api;
    this.#signal = signal;
    this.#open = open;
  }

  /**
   * Returns the current query's entry, if it is among them.
   *
   * @param {string} currentId
   */
  async refresh(currentId) {
    const refresh = ++this.#refreshes;
    try {
      /** @type {{queries: PastQuery[]}} */
      const { queries } = await this.#api.call("GET", "queries", this.#signal);
      const current = queries.find((past) => past.id === currentId);
      if (refresh !== this.#refreshes) return current;
      const entries = queries.map((past) => this.#entry(past, past === current));
      show(this.#list, ...entries, entries.length === 0 && placeholder("No queries yet."));
      return current;
    } catch (error) {
      show(this.#list, problem(error));
      return undefined;
    }
  }

  /**
   * @param {PastQuery} past
   * @param {boolean} current
   */
  #entry(past, current) {
    return element(
      "button",
      { type: "button", click: () => this.#open(past), "aria-current": current && "true" },
      element("code", {}, past.query),
      note(`${past.document} v${past.version} · ${moment(past.submitted)}`),
      past.error ? badge("failed") : past.state !== "done" && badge(past.state),
    );
  }
}
