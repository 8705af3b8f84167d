import { element } from "../dom.js";
import { bytes, compact, count, moment } from "../format.js";
import { link } from "../links.js";
import { card, figures, note, placeholder } from "../widgets.js";
import { depthPlot } from "./depth-plot.js";
import { namesCard } from "./names.js";
import { outlineCard } from "./outline.js";
import { projectionsCard } from "./projections.js";

/** @import { Description, PageContext, Version } from "../types.js" */

/**
 * The list of documents, and what one version holds.
 *
 * @param {PageContext} context
 */
export async function documentsPage({ api, parameters, signal }) {
  /** @type {{documents: Version[]}} */
  const { documents } = await api.call("GET", "documents", signal);
  const name = parameters.get("document") ?? documents[0]?.document;
  if (name === undefined) return noDocuments();
  const version = parameters.get("version");
  const search = new URLSearchParams(version ? { version } : {});
  const described = await api.call(
    "GET",
    `documents/${encodeURIComponent(name)}?${search}`,
    signal,
  );
  const entries = documents.map((each) => entry(each, each.document === name));
  const list = card("Documents", null, element("div", { class: "list" }, ...entries));
  return element("div", { class: "columns list-first" }, list, details({ api, signal }, described));
}

export function noDocuments() {
  const command = element("code", {}, "spinecut ingest NAME FILE");
  return card("No documents yet", null, placeholder("Store one with ", command, "."));
}

/**
 * @param {Version} latest
 * @param {boolean} current
 */
function entry({ document, format, nodes, depth }, current) {
  return element(
    "a",
    { href: link("documents", { document }), "aria-current": current && "true" },
    element("strong", {}, document),
    note(`${format} · ${compact(nodes)} nodes · ${compact(depth)} deep`),
  );
}

/**
 * @param {Pick<PageContext, "api" | "signal">} context
 * @param {Description} described
 */
function details(context, described) {
  const { document, version } = described;
  const options = described.versions.map((each) =>
    element("option", { value: each, selected: each === version }, `version ${each}`),
  );
  const versions = element("select", { "aria-label": "Version" }, ...options);
  versions.addEventListener("change", () => {
    location.hash = link("documents", { document, version: versions.value });
  });
  const isLatest = described.versions.every((each) => each <= version);
  const target = link("query", isLatest ? { document } : { document, version: String(version) });
  const actions = element(
    "div",
    { class: "row" },
    note(`stored ${moment(described.created)}`),
    versions,
    element("a", { class: "button primary", href: target }, "Query it"),
  );
  const sizes = figures({
    Nodes: count(described.nodes),
    Depth: count(described.depth),
    Chunks: count(described.chunks),
    Source: bytes(described.sourceBytes),
    "One stored copy": bytes(described.storedBytes),
  });
  return element(
    "div",
    { class: "stack" },
    card(document, actions, sizes),
    outlineCard(context, described),
    projectionsCard(context, document),
    card("Depth profile", note("elements per level, by depth"), depthPlot(described.depths)),
    namesCard(described),
  );
}
