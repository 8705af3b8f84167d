// The parameters of this tab's queries, as they were typed. The API gives them back only abridged.

const STORE = "spinecut.parameters";
const MOST_CHARACTERS = 1_000_000;

/** @returns {[string, string][]} IDs and texts, the newest first */
function kept() {
  return JSON.parse(sessionStorage.getItem(STORE) ?? "[]");
}

/**
 * @param {string} id
 * @param {string} text
 */
export function keepParameters(id, text) {
  if (text === "") return;
  let room = MOST_CHARACTERS;
  const newest = [[id, text], ...kept()].filter((entry) => {
    room -= entry.join("").length;
    return room >= 0;
  });
  sessionStorage.setItem(STORE, JSON.stringify(newest));
}

/** @param {string} id */
export function parametersOf(id) {
  return new Map(kept()).get(id) ?? "";
}
