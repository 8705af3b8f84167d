import { element, show } from "../dom.js";
import { button, notice } from "../widgets.js";

/** @typedef {{document: string, version: string, query: string, parameters: string}} Form */

const STORE = "spinecut.drafts";

/**
 * What the form holds, and the texts that another pushed out of it before they were run. Of a query
 * that the ledger has it keeps only the ID, since a purge can't reach the tab.
 */
export class Drafts {
  #restore;
  /** @type {{current: Form | null, id?: string, aside: Form[]}} */
  #state = JSON.parse(sessionStorage.getItem(STORE) ?? '{"current":null,"aside":[]}');
  element = element("div", { class: "stack" });

  /** @param {(form: Form) => void} restore */
  constructor(restore) {
    this.#restore = restore;
    this.#changed();
  }

  get current() {
    return this.#state.current;
  }

  /** Under which the current form was sent, if it was. */
  get id() {
    return this.#state.id;
  }

  /**
   * @param {Form} form
   * @param {string} [id] under which it is being sent
   */
  keep(form, id) {
    this.#state.current = form;
    this.#state.id = id;
    this.#changed();
  }

  /**
   * @param {Form} form
   * @param {string} id under which the ledger has it
   */
  keepRecorded(form, id) {
    this.keep({ ...form, query: "", parameters: "" }, id);
  }

  /**
   * @param {Form} form what is about to take the current one's place
   * @param {string} [id] its ID, if the ledger has it
   */
  makeWayFor(form, id) {
    const { current, aside } = this.#state;
    if (!current || current.query.trim() === "" || (id && id === this.id)) return;
    const losesParameters =
      current.parameters.trim() !== "" && current.parameters !== form.parameters;
    if (current.query !== form.query || losesParameters) aside.unshift(current);
  }

  #changed() {
    sessionStorage.setItem(STORE, JSON.stringify(this.#state));
    show(this.element, ...this.#state.aside.map((form) => this.#entry(form)));
  }

  /** @param {Form} form */
  #entry(form) {
    const discard = () => {
      this.#state.aside = this.#state.aside.filter((other) => other !== form);
      this.#changed();
    };
    const restore = () => {
      discard();
      this.#restore(form);
    };
    const text = element("code", {}, form.query);
    return notice("Not run yet:", text, button("Restore", restore), button("Discard", discard));
  }
}
