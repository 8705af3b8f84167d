/**
 * The address of one of the console's pages.
 *
 * @param {"query" | "documents" | "cluster"} page
 * @param {Record<string, string>} parameters
 */
export function link(page, parameters = {}) {
  const search = new URLSearchParams(parameters).toString();
  return search ? `#${page}?${search}` : `#${page}`;
}

/** The page that the address bar names. */
export function currentLink() {
  const [page = "", ...search] = location.hash.slice(1).split("?");
  return { page, parameters: new URLSearchParams(search.join("?")) };
}
