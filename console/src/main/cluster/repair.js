import { element } from "../dom.js";
import { count, counted } from "../format.js";
import { card, legend, note } from "../widgets.js";

/** @import { Chunks } from "../types.js" */

/** Shows how many chunks lack a copy, against the most that did while the page was open. */
export class RepairProgress {
  #worst = 0;

  /** @param {Chunks} chunks */
  draw({ total, underReplicated, unavailable }) {
    this.#worst = underReplicated === 0 ? 0 : Math.max(this.#worst, underReplicated);
    const parts = {
      work: total - underReplicated,
      straggler: underReplicated - unavailable,
      failure: unavailable,
    };
    const meter = element("div", { class: "meter" });
    for (const [name, chunks] of Object.entries(parts)) {
      const part = meter.appendChild(element("i", { class: name }));
      part.style.flexGrow = String(chunks);
    }
    const progress =
      underReplicated === 0
        ? "nothing to repair"
        : `${count(this.#worst - underReplicated)} of ${counted(this.#worst, "chunk")} restored`;
    const keys = legend({
      work: `${count(parts.work)} with three copies`,
      straggler: `${count(parts.straggler)} with one or two`,
      failure: `${count(parts.failure)} with none in reach`,
    });
    return card(
      "Copies and repair",
      note(progress),
      element("div", { class: "body" }, meter, keys),
    );
  }
}
