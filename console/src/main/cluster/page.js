import { pause } from "../api.js";
import { element, show } from "../dom.js";
import { bytes, count } from "../format.js";
import { badge, card, figures, note, placeholder, problem, table } from "../widgets.js";
import { RepairProgress } from "./repair.js";

/** @import { Member, PageContext, Status } from "../types.js" */

const REFRESH_MILLIS = 2000;
const SILENCE_MILLIS = 3000;

/**
 * The cluster's health, refreshed for as long as the page is open.
 *
 * @param {PageContext} context
 */
export async function clusterPage({ api, signal }) {
  const page = element("div", { class: "stack" }, placeholder("Loading…"));
  const repair = new RepairProgress();
  const refresh = async () => {
    const silence = setTimeout(() => show(page, unknownState()), SILENCE_MILLIS);
    try {
      /** @type {Status} */
      const status = await api.call("GET", "status", signal);
      show(page, ...overview(status), repair.draw(status.chunks), nodes(status.nodes));
    } catch (error) {
      // An old "no data is at risk" must not stay on the screen.
      show(page, problem(error));
    }
    clearTimeout(silence);
  };
  const keepRefreshing = async () => {
    for (;;) {
      await pause(REFRESH_MILLIS, signal);
      if (!document.hidden) await refresh();
    }
  };
  refresh()
    .then(keepRefreshing)
    .catch(() => {});
  return page;
}

function unknownState() {
  const text = "This coordinator isn't answering, so the cluster's state is unknown.";
  return element("p", { class: "verdict bad", role: "status" }, text);
}

/** @param {Status} status */
function overview({ summary, dataAtRisk, acceptsIngest, versions, catalog, queries, nodes }) {
  const workers = nodes.filter((node) => node.role === "worker");
  const up = workers.filter((node) => node.state !== "down");
  const counts = figures({
    "Workers up": `${up.length} of ${workers.length}`,
    "Voters up": `${catalog.votersUp} of ${catalog.voters}`,
    Leader: catalog.leader || "none",
    Versions: count(versions),
    Ingest: acceptsIngest ? "accepted" : "refused",
    "Queries here": `${queries.running} running, ${queries.queued} queued`,
  });
  return [
    element("p", { class: dataAtRisk ? "verdict bad" : "verdict good", role: "status" }, summary),
    card("Cluster", note(`refreshed at ${new Date().toLocaleTimeString()}`), counts),
  ];
}

/** @param {Member[]} members */
function nodes(members) {
  const rows = members
    .toSorted(
      (a, b) =>
        Number(a.state === "up") - Number(b.state === "up") ||
        a.id.localeCompare(b.id, "en", { numeric: true }),
    )
    .map((node) => [
      element("strong", {}, node.id),
      badge(node.state),
      node.voter ? `${node.role} · ${node.voter}` : node.role,
      node.rack ? `${node.machine} · ${node.rack}` : node.machine,
      element("code", {}, node.address),
      node.role === "worker" && node.state !== "down" && bytes(node.freeBytes),
    ]);
  const list = table(["Node", "State", "Role", "Machine", "Address", "Free disk"], [5], rows);
  list.classList.add("whole");
  return card("Nodes", null, list);
}
