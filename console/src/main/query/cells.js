import { nodeTest } from "../format.js";

/** @param {import("../types.js").NodeCell} node */
export function startTag({ kind, name, attributes }) {
  if (kind !== "element") return nodeTest({ kind, name });
  const pairs = Object.entries(attributes).map(([key, text]) => ` ${key}=${JSON.stringify(text)}`);
  return `<${name}${pairs.join("")}>`;
}
