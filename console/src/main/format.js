// Quantities and names as people read them. Answers never pass through here: they keep every digit.

const THREE_DIGITS = new Intl.NumberFormat("en", { maximumSignificantDigits: 3 });
const COMPACT = new Intl.NumberFormat("en", { notation: "compact" });

/** @param {number} value */
export function count(value) {
  return value.toLocaleString("en");
}

/** @param {number} value */
export function compact(value) {
  return COMPACT.format(value);
}

/**
 * @param {number} value
 * @param {string} noun
 * @param {string} plural
 */
export function counted(value, noun, plural = `${noun}s`) {
  return `${count(value)} ${value === 1 ? noun : plural}`;
}

/** @param {number} value */
export function bytes(value) {
  const power = Math.min(5, Math.floor(Math.log10(Math.max(1, value)) / 3));
  const unit = ["B", "KB", "MB", "GB", "TB", "PB"][power];
  return `${THREE_DIGITS.format(value / 1000 ** power)} ${unit}`;
}

/** @param {number} millis */
export function duration(millis) {
  if (millis < 1000) return `${THREE_DIGITS.format(millis)} ms`;
  if (millis < 120_000) return `${THREE_DIGITS.format(millis / 1000)} s`;
  return `${THREE_DIGITS.format(millis / 60_000)} min`;
}

/** @param {string} time in ISO 8601 */
export function moment(time) {
  return new Date(time).toLocaleString(undefined, { dateStyle: "medium", timeStyle: "short" });
}

/**
 * A node's name as a query would write it.
 *
 * @param {{kind: string, name: string}} node
 */
export function nodeTest({ kind, name }) {
  if (kind === "element") return name;
  if (kind === "attribute") return `@${name}`;
  return kind === "document" ? "/" : `${kind}(${name})`;
}
