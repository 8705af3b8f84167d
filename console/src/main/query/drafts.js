import { element, show } from "../dom.js";
import { button, notice } from "../widgets.js";

/** @typedef {{document: string, version: string, query: string, parameters: string}} Form */

const STORE = "spinecut.drafts";

/** What the form holds, and the texts that another pushed out of it before they were run. */
export class Drafts {
  #restore;
  /** @type {{current: Form | null, unrun: boolean, aside: Form[]}} */
  #state = JSON.parse(sessionStorage.getItem(STORE) ?? '{"current":null,"unrun":false,"aside":[]}');
  element = element("div", { class: "stack" });

  /** @param {(form: Form) => void} restore */
  constructor(restore) {
    this.#restore = restore;
    this.#changed();
  }

  get current() {
    return this.#state.current;
  }

  /**
   * @param {Form} form
   * @param {boolean} unrun
   */
  keep(form, unrun) {
    this.#state.current = form;
    this.#state.unrun = unrun;
    this.#changed();
  }

  /** @param {Form} form what is about to take the current one's place */
  makeWayFor(form) {
    const { current, unrun, aside } = this.#state;
    if (current && unrun && current.query.trim() !== "" && current.query !== form.query) {
      aside.unshift(current);
    }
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
