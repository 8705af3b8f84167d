// The requests that run a query and read its pages. A retry keeps the query's ID.

import { ApiError, pause } from "../api.js";

/** @import { Api } from "../api.js" */
/** @import { Done, Running, Table } from "../types.js" */

export const PAGE_ROWS = 100;
const POLL_MILLIS = 250;
const PATIENCE_MILLIS = 30_000;
const RENEW_HOLD_MILLIS = 10_000;
const LONGEST_HOLD_MILLIS = 3_600_000;

/** A UUID of version 7: a restored catalog takes only IDs that show they are newer than it. */
export function newQueryId() {
  const time = Date.now().toString(16).padStart(12, "0");
  // crypto.randomUUID is missing where the browser doesn't count the page as secure.
  const digits = Array.from(crypto.getRandomValues(new Uint8Array(18)), (byte) =>
    (byte & 15).toString(16),
  );
  const rest = "7xxx-8xxx-xxxxxxxxxxxx".replaceAll("x", () => digits.pop() ?? "0");
  return `${time.slice(0, 8)}-${time.slice(8)}-${rest}`;
}

/**
 * Waits for a query's answer.
 *
 * @param {Api} api
 * @param {string} id
 * @param {{document: string, query: string, version?: number, parameters?: object,
 *   analyze?: boolean} | null} request null for a query that was submitted earlier
 * @param {(running: Running) => void} onProgress
 * @param {AbortSignal} signal
 * @param {(cause: Error) => void} [onRetry]
 * @returns {Promise<Done>}
 */
export async function answerOf(api, id, request, onProgress, signal, onRetry) {
  const path = `queries/${encodeURIComponent(id)}?wait=${POLL_MILLIS}`;
  const { analyze, ...body } = request ?? {};
  const flags = analyze ? "&hold=true&analyze=true" : "&hold=true";
  const submit = () => api.call("PUT", path + flags, signal, { ...body, limit: PAGE_ROWS });
  // Polling with GET keeps the audit log to a line at each end of the query.
  const poll = () => api.call("GET", path, signal);
  const deadlines = new Map();
  let reply = await patiently(request ? submit : poll, deadlines, signal, onRetry);
  while (reply.state === "running") {
    onProgress(reply);
    reply = await patiently(poll, deadlines, signal, onRetry);
  }
  return reply;
}

/**
 * Keeps a table's versions from retention while it is shown, but not for a tab that was forgotten.
 *
 * @param {Api} api
 * @param {string} id
 * @param {AbortSignal} signal
 */
export function holdVersions(api, id, signal) {
  const end = Date.now() + LONGEST_HOLD_MILLIS;
  const path = `queries/${encodeURIComponent(id)}?hold=true`;
  const timer = setInterval(() => {
    if (signal.aborted || Date.now() > end) clearInterval(timer);
    // The next renewal is the retry.
    else api.call("GET", path, signal).catch(() => undefined);
  }, RENEW_HOLD_MILLIS);
}

/**
 * A page of a finished table. It may hold fewer rows than the limit.
 *
 * @param {Api} api
 * @param {string} id
 * @param {{offset: number, limit: number}} rows
 * @param {AbortSignal} signal
 * @param {(cause: Error) => void} onRetry
 * @returns {Promise<Table>}
 */
export async function pageOf(api, id, { offset, limit }, signal, onRetry) {
  const path = `queries/${encodeURIComponent(id)}?offset=${offset}&limit=${limit}`;
  return (await whenDone(api, path, signal, onRetry)).answer;
}

/**
 * The answer to another text on the version that a query read, which a retention may have removed.
 *
 * @param {Api} api
 * @param {string} id
 * @param {{query: string, offset?: number, whole?: boolean}} request
 * @param {AbortSignal} signal
 * @returns {Promise<string | Table>}
 */
export async function followUp(api, id, request, signal) {
  const path = `queries/${encodeURIComponent(id)}/follow-up`;
  const ask = () => api.compute(path, signal, { ...request, limit: PAGE_ROWS });
  return (await patiently(ask, new Map(), signal)).answer;
}

/**
 * A query's parameters as a user would type them. They stay text, which keeps every digit.
 *
 * @param {Api} api
 * @param {string} id
 * @param {AbortSignal} signal
 */
export async function parametersOf(api, id, signal) {
  const ask = () => api.bytes(`queries/${encodeURIComponent(id)}/parameters`, signal);
  const json = await (await patiently(ask, new Map(), signal)).text();
  // Strings are matched whole, so that only the punctuation between them gets a space.
  const spaced = json.replace(/"(?:[^"\\]|\\.)*"|[:,]/g, (it) => (it.length === 1 ? `${it} ` : it));
  return json === "{}" ? "" : spaced;
}

/**
 * Has every row of a finished table stored, and tells where its ranges start.
 *
 * @param {Api} api
 * @param {string} id
 * @param {AbortSignal} signal
 * @param {(cause: Error) => void} onRetry
 * @returns {Promise<{rows: number, ranges: number[]}>}
 */
export function storedRows(api, id, signal, onRetry) {
  return whenDone(api, `queries/${encodeURIComponent(id)}/result`, signal, onRetry);
}

/**
 * A whole range of stored rows. The ranges in turn make a file.
 *
 * @param {Api} api
 * @param {string} id
 * @param {{format: string, offset: number, limit: number}} range
 * @param {AbortSignal} signal
 * @param {(cause: Error) => void} onRetry
 */
export function rangeOf(api, id, { format, offset, limit }, signal, onRetry) {
  const range = `format=${format}&offset=${offset}&limit=${limit}&heading=${offset === 0}`;
  const path = `queries/${encodeURIComponent(id)}/rows?${range}`;
  return patiently(() => api.bytes(path, signal), new Map(), signal, onRetry);
}

/**
 * @param {Api} api
 * @param {string} path
 * @param {AbortSignal} signal
 * @param {(cause: Error) => void} onRetry
 */
async function whenDone(api, path, signal, onRetry) {
  const deadlines = new Map();
  for (;;) {
    const reply = await patiently(() => api.call("GET", path, signal), deadlines, signal, onRetry);
    if (reply.state === "done") return reply;
  }
}

/**
 * An error starts a query again, so its polls share their deadlines. A lost connection doesn't.
 *
 * @template Reply
 * @param {() => Promise<Reply>} attempt
 * @param {Map<string, number>} deadlines by the code of each error so far
 * @param {AbortSignal} signal
 * @param {(cause: Error) => void} [onRetry]
 */
async function patiently(attempt, deadlines, signal, onRetry) {
  deadlines.delete("UNREACHABLE");
  for (let delay = 100; ; delay = Math.min(2 * delay, 2000)) {
    try {
      return await attempt();
    } catch (error) {
      const retryable = error instanceof ApiError && error.retryable;
      if (!retryable || error.code === "DEADLINE_EXCEEDED") throw error;
      const deadline = deadlines.get(error.code) ?? performance.now() + PATIENCE_MILLIS;
      if (performance.now() > deadline) throw error;
      deadlines.set(error.code, deadline);
      onRetry?.(error);
      await pause(delay, signal);
    }
  }
}
