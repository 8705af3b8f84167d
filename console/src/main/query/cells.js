import { nodeTest } from "../format.js";

/** @import { Cell, Table } from "../types.js" */

/**
 * A cell as text. A node is written as its start tag, followed by its text.
 *
 * @param {Cell} cell
 */
export function cellText(cell) {
  if (cell === null || typeof cell === "string") return cell ?? "";
  if (cell.kind !== "element") return cell.text;
  return `${startTag(cell)}${cell.text}`;
}

/** @param {import("../types.js").NodeCell} node */
export function startTag({ kind, name, attributes }) {
  if (kind !== "element") return nodeTest({ kind, name });
  const pairs = Object.entries(attributes).map(([key, text]) => ` ${key}=${JSON.stringify(text)}`);
  return `<${name}${pairs.join("")}>`;
}

/**
 * @param {Table} page
 * @param {number} row
 * @param {number} column
 */
export function cellType(page, row, column) {
  return page.cellTypes?.[row]?.[column] ?? page.types[column];
}
