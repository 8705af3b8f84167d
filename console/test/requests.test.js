import assert from "node:assert/strict";
import { test } from "node:test";
import { ApiError } from "../src/main/api.js";
import { answerOf, newQueryId } from "../src/main/query/requests.js";

test("a query's ID is a UUID that says when it was made", () => {
  const before = Date.now();
  const id = newQueryId();
  assert.match(id, /^[\da-f]{8}-[\da-f]{4}-7[\da-f]{3}-[89ab][\da-f]{3}-[\da-f]{12}$/);
  const made = Number.parseInt(id.replace("-", "").slice(0, 12), 16);
  assert.ok(before <= made && made <= Date.now());
  assert.notEqual(newQueryId(), id);
});

test("a query that runs and fails in turn is given up", async (t) => {
  let calls = 0;
  t.mock.method(performance, "now", () => calls * 10_000);
  const api = /** @type {any} */ ({
    async call() {
      if (++calls % 2 === 1) return { state: calls < 20 ? "running" : "done" };
      throw new ApiError({ code: "CHUNK_UNAVAILABLE", message: "why", retryable: true });
    },
  });
  const answer = answerOf(api, "id", null, () => {}, new AbortController().signal);
  await assert.rejects(answer, { code: "CHUNK_UNAVAILABLE" });
  assert.equal(calls, 6);
});
