import assert from "node:assert/strict";
import { test } from "node:test";
import { Api } from "../src/main/api.js";

/**
 * Asks for a file whose bytes come one by one, after these pauses.
 *
 * @param {import("node:test").TestContext} t
 * @param {number[]} pausesInSeconds
 */
async function download(t, pausesInSeconds) {
  t.mock.timers.enable({ apis: ["setTimeout"] });
  t.mock.method(AbortSignal, "timeout", (/** @type {number} */ millis) => {
    const controller = new AbortController();
    setTimeout(() => controller.abort(), millis);
    return controller.signal;
  });
  t.mock.method(
    globalThis,
    "fetch",
    async (/** @type {string} */ _, /** @type {RequestInit} */ { signal }) => {
      const pauses = [...pausesInSeconds];
      const pull = async (/** @type {ReadableStreamDefaultController} */ out) => {
        await new Promise(setImmediate);
        const seconds = pauses.shift();
        if (seconds === undefined) return out.close();
        t.mock.timers.tick(1000 * seconds);
        signal?.throwIfAborted();
        out.enqueue(new Uint8Array(1));
      };
      return new Response(new ReadableStream({ pull }));
    },
  );
  return new Api("token", () => {}).bytes("rows", new AbortController().signal);
}

test("a download may take any time while its bytes keep coming", async (t) => {
  assert.equal((await download(t, [100, 100, 100, 100])).size, 4);
});

test("a download that falls silent is given up", async (t) => {
  await assert.rejects(download(t, [1, 121]), { code: "UNREACHABLE" });
});
