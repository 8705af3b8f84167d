/**
 * What the field for parameters holds, as a request carries it.
 *
 * @param {string} text a JSON object, or nothing
 * @returns {object | undefined}
 */
export function parametersIn(text) {
  if (text.trim() === "") return undefined;
  /** @type {any} */
  const { rawJSON } = JSON;
  /**
   * Numbers go as they were typed, since a double would round a long id.
   *
   * @param {string} _
   * @param {unknown} value
   * @param {{source: string}} [typed]
   */
  const keep = (_, value, typed) => (typeof value === "number" ? rawJSON(typed?.source) : value);
  return JSON.parse(text, keep);
}

/** @param {string} text */
export function faultIn(text) {
  try {
    parametersIn(text);
    return "";
  } catch (error) {
    return error instanceof SyntaxError
      ? 'Write a JSON object, such as {"least": 10, "by": ["ada", "bo"]}.'
      : "This browser is too old to send exact numbers.";
  }
}
