// Turns a query's supersteps into a lane for each worker, and says who held it up.

/** @import { Share, Superstep } from "../types.js" */

/**
 * @typedef {"work" | "straggler" | "failure"} Verdict
 * @typedef {{superstep: Superstep, share: Share, verdict: Verdict}} Bar
 * @typedef {{worker: string, bars: Bar[]}} Lane
 */

const NOTICEABLE_MILLIS = 50;

/**
 * @param {Superstep[]} timeline
 * @param {boolean} live whether the last superstep is still running
 * @returns {Lane[]} those with trouble first, then the slowest
 */
export function lanesOf(timeline, live) {
  /** @type {Map<string, Bar[]>} */
  const bars = new Map();
  for (const superstep of timeline) {
    const running = live && superstep === timeline.at(-1);
    const times = superstep.workers.map((share) => share.millis).sort((a, b) => a - b);
    const median = times[(times.length - 1) >> 1] ?? 0;
    for (const share of superstep.workers) {
      const bar = { superstep, share, verdict: verdictOn(share, superstep, median, running) };
      bars.set(share.worker, [...(bars.get(share.worker) ?? []), bar]);
    }
  }
  return Array.from(bars, ([worker, bars]) => ({ worker, bars })).sort(
    (a, b) => Number(hadTrouble(b)) - Number(hadTrouble(a)) || busyMillis(b) - busyMillis(a),
  );
}

/**
 * A worker that takes over tasks ends late through no fault of its own, so time alone won't do.
 *
 * @param {Share} share
 * @param {Superstep} superstep
 * @param {number} median
 * @param {boolean} running
 * @returns {Verdict}
 */
function verdictOn(share, superstep, median, running) {
  if (share.failures > 0) return "failure";
  const helped = share.hedges + share.retries > 0;
  const overtaken =
    superstep.hedgedTasks > 0 && share.results < share.tasks && !(running && helped);
  const slow = !helped && share.millis > Math.max(2 * median, median + NOTICEABLE_MILLIS);
  return overtaken || slow ? "straggler" : "work";
}

/**
 * A worker's count has all the tasks that it took over. Only the superstep tells the hedges of a
 * late worker's from the relief of a sound one.
 *
 * @param {Pick<Share, "hedges">} share
 * @param {Pick<Superstep, "hedgedTasks">} superstep
 */
export function takeOverOf(share, superstep) {
  if (share.hedges === 0) return null;
  return superstep.hedgedTasks > 0 ? "hedge" : "relief";
}

/** @param {Lane} lane */
function hadTrouble(lane) {
  return lane.bars.some((bar) => bar.verdict !== "work");
}

/** @param {Lane} lane */
function busyMillis(lane) {
  return lane.bars.reduce((sum, bar) => sum + bar.share.millis, 0);
}
