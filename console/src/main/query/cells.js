import { nodeTest } from "../format.js";

/** @param {import("../types.js").NodeCell} node */
export function startTag({ kind, name, attributes }) {
  if (kind !== "element") return nodeTest({ kind, name });
  const pairs = Object.entries(attributes).map(([key, text]) => ` ${key}=${JSON.stringify(text)}`);
  return `<${name}${pairs.join("")}>`;
}

/**
 * A JSON value is shown as JSON, since its text alone doesn't tell null from "" or 1 from "1".
 *
 * @param {import("../types.js").NodeCell} node
 */
export function shownValue({ jsonType, text }) {
  if (jsonType === "string") return JSON.stringify(text);
  return jsonType === "null" ? "null" : text;
}
