// Draws a query's supersteps: time runs to the right, and each worker has a lane.

import { element, shape } from "../dom.js";
import { bytes, count, counted, duration } from "../format.js";
import { card, legend, note, placeholder } from "../widgets.js";
import { lanesOf, takeOverOf } from "./lanes.js";

/** @import { Progress, Stats, Superstep } from "../types.js" */
/** @import { Bar, Lane } from "./lanes.js" */

const WIDTH = 900;
const LEFT = 76;
const RIGHT = WIDTH - 28;
const TOP = 24;
const LANE = 24;
const MOST_LANES = 16;
const MARKS = { hedge: "l7 7-7 7-7-7z", relief: "l7 13h-14z" };

/** @param {Progress} progress */
export function liveTimeline({ queued, superstep, doneTasks, tasks, millis, timeline }) {
  const state = queued
    ? "waiting for its turn"
    : `superstep ${superstep} · ${count(doneTasks)} of ${counted(tasks, "task")}`;
  return card(
    "Timeline",
    note(`${state} · ${duration(millis)}`),
    element("progress", { max: tasks || 1, value: tasks > 0 && doneTasks, "aria-label": "Tasks" }),
    chart(timeline, millis, true),
  );
}

/** @param {Stats} stats */
export function finishedTimeline(stats) {
  const facts = [
    duration(stats.millis),
    stats.queuedMillis > 0 && `${duration(stats.queuedMillis)} queued`,
    stats.reused && "the answer of an equal query",
    counted(stats.supersteps, "superstep"),
    counted(stats.tasks, "task"),
    `${count(stats.hedgedTasks)} hedged`,
    stats.relievedTasks > 0 && `${count(stats.relievedTasks)} relieved`,
    `${count(stats.retriedTasks)} retried`,
    `${bytes(stats.summaryBytes)} of summaries`,
    stats.diskBytes > 0 && `${bytes(stats.diskBytes)} from disk`,
    stats.diskWaitMillis > 0 && `tasks waited ${duration(stats.diskWaitMillis)} for disks`,
  ];
  const summary = note(facts.filter(Boolean).join(" · "));
  return card("Timeline", summary, chart(stats.timeline, stats.millis, false));
}

/**
 * @param {Superstep[]} timeline
 * @param {number} millis
 * @param {boolean} live
 */
function chart(timeline, millis, live) {
  const all = lanesOf(timeline, live);
  if (all.length === 0) return placeholder(live ? "No task has started." : "It needed no tasks.");
  const lanes = all
    .slice(0, MOST_LANES)
    .sort((a, b) => a.worker.localeCompare(b.worker, "en", { numeric: true }));
  const end = Math.max(1, millis, ...timeline.map((each) => each.startMillis + each.millis));
  /** @param {number} time */
  const x = (time) => LEFT + (Math.min(time, end) / end) * (RIGHT - LEFT);
  const bottom = TOP + lanes.length * LANE + 4;
  const plot = shape(
    "svg",
    { class: "chart", viewBox: `0 0 ${WIDTH} ${bottom + 20}`, role: "img", "aria-label": "Lanes" },
    ...timeline.map((superstep) => band(superstep, x, bottom)),
    ...ticks(end).map((time) =>
      shape("text", { x: x(time), y: bottom + 16, "text-anchor": "middle" }, duration(time)),
    ),
    ...lanes.map((lane, i) => laneView(lane, x, TOP + i * LANE)),
  );
  const keys = legend({
    work: "on time",
    straggler: "straggler",
    failure: "tasks failed",
    hedge: "was sent hedges",
    relief: "relieved busy workers",
    retry: "was sent retries",
  });
  keys.append(note("gaps are the coordinator's supersteps"));
  const workers = Math.max(all.length, ...timeline.map((each) => each.workerCount));
  if (workers > lanes.length) keys.append(note(`${lanes.length} of ${workers} workers shown`));
  return element("div", {}, plot, keys);
}

/**
 * @param {Superstep} superstep
 * @param {(time: number) => number} x
 * @param {number} height
 */
function band({ superstep, startMillis, millis, tasks }, x, height) {
  const left = x(startMillis);
  const width = x(startMillis + millis) - left;
  const label = width > 80 ? `superstep ${superstep}` : String(superstep);
  return shape(
    "g",
    {},
    shape("title", {}, `superstep ${superstep}: ${counted(tasks, "task")} in ${duration(millis)}`),
    shape("rect", { class: "band", x: left, y: 0, width, height, rx: 4 }),
    width > 16 && shape("text", { x: left + 6, y: 15 }, label),
  );
}

/**
 * @param {Lane} lane
 * @param {(time: number) => number} x
 * @param {number} y
 */
function laneView({ worker, bars }, x, y) {
  const name = worker.length > 10 ? `…${worker.slice(-9)}` : worker;
  const label = shape("text", { x: LEFT - 10, y: y + 15, "text-anchor": "end" }, name);
  return shape("g", { "data-worker": worker }, label, ...bars.map((bar) => barView(bar, x, y)));
}

/**
 * @param {Bar} bar
 * @param {(time: number) => number} x
 * @param {number} y
 */
function barView({ superstep, share, verdict }, x, y) {
  const left = x(superstep.startMillis);
  const width = Math.max(2, x(superstep.startMillis + share.millis) - left - 1);
  const facts = [
    `${share.worker}: ${counted(share.tasks, "task")} in ${duration(share.millis)}`,
    `${counted(share.results, "result")} used`,
    `${counted(share.hedges, "task")} taken over`,
    counted(share.retries, "retry", "retries"),
    counted(share.failures, "failure"),
  ];
  const right = left + width;
  const taking = takeOverOf(share, superstep);
  const retryAt = right - (share.hedges > 0 ? 24 : 9);
  return shape(
    "g",
    {},
    shape("title", {}, facts.join(", ")),
    shape("rect", { class: verdict, x: left, y: y + 3, width, height: LANE - 8, rx: 3 }),
    taking && shape("path", { class: taking, d: `M${right - 9} ${y + 4}${MARKS[taking]}` }),
    share.retries > 0 && shape("circle", { class: "retry", cx: retryAt, cy: y + 11, r: 5 }),
  );
}

/**
 * Round times from 0 to the end, about six of them.
 *
 * @param {number} end
 */
function ticks(end) {
  const unit = 10 ** Math.floor(Math.log10(end / 8));
  const step = unit * ([1, 2, 5].find((factor) => end / (unit * factor) <= 8) ?? 10);
  return Array.from({ length: Math.floor(end / step) + 1 }, (_, i) => i * step);
}
