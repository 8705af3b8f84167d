import { shape } from "../dom.js";
import { compact, count, counted } from "../format.js";

/** @import { DepthBand } from "../types.js" */

const WIDTH = 900;
const LEFT = 46;
const TOP = 10;
const BASE = 180;
const WIDEST_SLOT = 72;

/**
 * A bar for each band of depths. Bands double in width, so a bar shows the mean for one level:
 * a chain is flat, and a balanced tree is a ramp. The scale is logarithmic.
 *
 * @param {DepthBand[]} bands
 */
export function depthPlot(bands) {
  const decades = Math.max(1, Math.ceil(Math.log10(Math.max(1, ...bands.map(perLevel)))));
  // Half a decade below 1 gives a level of one element a visible bar.
  /** @param {number} value */
  const y = (value) => BASE - ((Math.log10(value) + 0.5) / (decades + 0.5)) * (BASE - TOP);
  const plot = shape("svg", {
    class: "chart",
    viewBox: `0 0 ${WIDTH} ${BASE + 24}`,
    role: "img",
    "aria-label": "Elements per level, by depth",
  });
  for (let decade = 0; decade <= decades; decade++) {
    const at = y(10 ** decade);
    plot.append(
      shape("line", { x1: LEFT, x2: WIDTH, y1: at, y2: at }),
      shape("text", { x: LEFT - 8, y: at + 4, "text-anchor": "end" }, compact(10 ** decade)),
    );
  }
  const slot = Math.min(WIDEST_SLOT, (WIDTH - LEFT) / bands.length);
  bands.forEach((band, i) => {
    const x = LEFT + i * slot;
    const top = y(Math.max(1, perLevel(band)));
    const bar = { class: "work", x: x + 2, y: top, width: slot - 4, height: BASE - top, rx: 2 };
    plot.append(shape("rect", bar, shape("title", {}, describe(band))));
    if (i % Math.ceil(30 / slot) === 0) {
      const label = compact(band.from) + (band.to > band.from ? "+" : "");
      plot.append(shape("text", { x: x + slot / 2, y: BASE + 17, "text-anchor": "middle" }, label));
    }
  });
  return plot;
}

/** @param {DepthBand} band */
function perLevel({ from, to, elements }) {
  return elements / (to - from + 1);
}

/** @param {DepthBand} band */
function describe({ from, to, elements }) {
  const depths = from === to ? `depth ${from}` : `depths ${count(from)} to ${count(to)}`;
  return `${counted(elements, "element")} at ${depths}`;
}
