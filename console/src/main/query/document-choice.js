import { element, show } from "../dom.js";
import { problem } from "../widgets.js";

/** @import { Version } from "../types.js" */

/** The list of documents to query. A name that is gone stays chosen, and is marked. */
export class DocumentChoice {
  #list;
  element = element("select", { "aria-label": "Document" });
  warning = element("div", { class: "stack" });

  /**
   * @param {Version[]} documents
   * @param {() => Promise<Version[]>} list fetches them again
   * @param {() => void} onChange
   */
  constructor(documents, list, onChange) {
    this.#list = list;
    this.#draw(documents, documents[0]?.document ?? "");
    this.element.addEventListener("change", () => {
      show(this.warning);
      onChange();
    });
  }

  get name() {
    return this.element.value;
  }

  set name(name) {
    show(this.warning);
    this.element.value = name;
    if (this.element.value === name && !this.element.selectedOptions[0]?.disabled) return;
    this.element.append(element("option", { value: name }, name));
    this.element.value = name;
    // It may be newer than the list. If this request fails, running the query tells as much.
    this.#list().then(
      (documents) => this.#draw(documents, this.name),
      () => {},
    );
  }

  /**
   * @param {Version[]} documents
   * @param {string} chosen
   */
  #draw(documents, chosen) {
    const options = documents.map(({ document }) => element("option", {}, document));
    const gone = !documents.some(({ document }) => document === chosen);
    const marked = element("option", { value: chosen, disabled: true }, `${chosen} (deleted)`);
    show(this.element, gone && marked, ...options);
    this.element.value = chosen;
    show(this.warning, gone && problem(`There is no document named ${chosen}. Choose another.`));
  }
}
