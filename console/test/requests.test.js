import assert from "node:assert/strict";
import { test } from "node:test";
import { newQueryId } from "../src/main/query/requests.js";

test("a query's ID is a UUID that says when it was made", () => {
  const before = Date.now();
  const id = newQueryId();
  assert.match(id, /^[\da-f]{8}-[\da-f]{4}-7[\da-f]{3}-[89ab][\da-f]{3}-[\da-f]{12}$/);
  const made = Number.parseInt(id.replace("-", "").slice(0, 12), 16);
  assert.ok(before <= made && made <= Date.now());
  assert.notEqual(newQueryId(), id);
});
