import { element, show } from "../dom.js";
import { moment } from "../format.js";
import { badge, card, note, placeholder, problem } from "../widgets.js";

/** @import { Api } from "../api.js" */
/** @import { PastQuery } from "../types.js" */

const REFRESH_MILLIS = 2000;

/** The user's recent queries, from the ledger, so those sent by other clients too. */
export class QueryHistory {
  #api;
  #signal;
  #open;
  #refreshes = 0;
  #timer = 0;
  /** What is drawn. Drawing the same again would take the focus from an entry. */
  #drawn = "";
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
    clearTimeout(this.#timer);
    const again = () => {
      if (this.#signal.aborted || refresh !== this.#refreshes) return;
      const due = () => (document.hidden ? again() : this.refresh(currentId));
      this.#timer = window.setTimeout(due, REFRESH_MILLIS);
    };
    try {
      /** @type {{queries: PastQuery[]}} */
      const { queries } = await this.#api.call("GET", "queries", this.#signal);
      const current = queries.find((past) => past.id === currentId);
      if (refresh !== this.#refreshes) return current;
      if (queries.some((past) => stateOf(past) === "running")) again();
      const drawing = JSON.stringify([queries, currentId]);
      if (drawing === this.#drawn) return current;
      this.#drawn = drawing;
      const entries = queries.map((past) => this.#entry(past, past === current));
      show(this.#list, ...entries, entries.length === 0 && placeholder("No queries yet."));
      return current;
    } catch (error) {
      this.#drawn = "";
      show(this.#list, problem(error));
      again();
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
      stateOf(past) !== "done" && badge(stateOf(past)),
    );
  }
}

/** @param {PastQuery} past */
function stateOf({ error, unattended, state }) {
  if (error) return "failed";
  return unattended ? "interrupted" : state;
}
