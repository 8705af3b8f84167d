import assert from "node:assert/strict";
import { test } from "node:test";
import { lanesOf, takeOverOf } from "../src/main/query/lanes.js";

/**
 * Each worker's verdict, in the order of the lanes.
 *
 * @param {Partial<import("../src/main/types.js").Share>[]} shares
 * @param {boolean} live
 */
function verdicts(shares, live = false) {
  const usual = { tasks: 4, results: 4, retries: 0, hedges: 0, failures: 0, millis: 100 };
  const workers = shares.map((share, i) => ({ worker: `w${i}`, ...usual, ...share }));
  const hedgedTasks = workers.reduce((sum, share) => sum + share.hedges, 0);
  const superstep = { superstep: 1, startMillis: 0, millis: 900, tasks: 12, workerCount: 3 };
  return lanesOf([{ ...superstep, hedgedTasks, workers }], live).map(
    (lane) => `${lane.worker} ${lane.bars[0]?.verdict}`,
  );
}

test("a worker that takes far longer than the median is a straggler", () => {
  assert.deepEqual(verdicts([{}, { millis: 150 }, { millis: 900 }]), [
    "w2 straggler",
    "w1 work",
    "w0 work",
  ]);
});

test("the worker whose tasks were taken over is blamed, and not the one that took them", () => {
  const shares = [{ hedges: 4, results: 8, millis: 900 }, { results: 0 }, {}];
  assert.deepEqual(verdicts(shares), ["w1 straggler", "w0 work", "w2 work"]);
});

test("unfinished tasks in a running superstep are no fault", () => {
  assert.deepEqual(verdicts([{ results: 1 }, { failures: 1 }], true), ["w1 failure", "w0 work"]);
});

test("tasks that were taken over are hedges only where some were hedged", () => {
  assert.equal(takeOverOf({ hedges: 2 }, { hedgedTasks: 0 }), "relief");
  assert.equal(takeOverOf({ hedges: 2 }, { hedgedTasks: 2 }), "hedge");
  assert.equal(takeOverOf({ hedges: 0 }, { hedgedTasks: 2 }), null);
});
