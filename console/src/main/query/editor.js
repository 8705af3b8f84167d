import { element, show } from "../dom.js";
import { problem } from "../widgets.js";
import { highlight } from "./highlight.js";

const PLACE = /\nat line (\d+), column (\d+):\n[^\n]*\n *\^$/;

/** A text area over a painted copy of its text, which marks the place of an error. */
export class Editor {
  #input = element("textarea", {
    "aria-label": "Query text",
    placeholder: "count(//*)",
    spellcheck: "false",
    autocapitalize: "off",
  });
  #painted = element("pre", { "aria-hidden": "true" });
  #message = element("div");
  element = element(
    "div",
    {},
    element("div", { class: "editor" }, this.#painted, this.#input),
    this.#message,
  );

  /** @param {{onEdit: () => void, onRun: () => void}} listeners */
  constructor({ onEdit, onRun }) {
    this.#input.addEventListener("input", () => {
      this.clearError();
      onEdit();
    });
    this.#input.addEventListener("keydown", (event) => {
      if (event.key === "Enter" && (event.ctrlKey || event.metaKey)) {
        event.preventDefault();
        onRun();
      }
    });
  }

  get text() {
    return this.#input.value;
  }

  set text(text) {
    this.#input.value = text;
    this.clearError();
  }

  clearError() {
    show(this.#painted, highlight(this.text, -1));
    show(this.#message);
    this.#input.removeAttribute("aria-invalid");
  }

  /**
   * Shows an error if it names a place in this very text, and says whether it did.
   *
   * @param {unknown} error
   * @param {string} text what the server was sent
   */
  showError(error, text) {
    const place = error instanceof Error && text === this.text && PLACE.exec(error.message);
    if (!place) return false;
    show(this.#painted, highlight(text, indexOf(text, Number(place[1]), Number(place[2]))));
    show(this.#message, problem(error));
    this.#input.setAttribute("aria-invalid", "true");
    return true;
  }
}

/**
 * @param {string} text
 * @param {number} line from 1
 * @param {number} column from 1, in code points
 */
function indexOf(text, line, column) {
  const lines = text.split("\n");
  const before = Array.from(lines[line - 1] ?? "").slice(0, column - 1);
  return [...lines.slice(0, line - 1), before.join("")].join("\n").length;
}
