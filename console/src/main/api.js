import { Coordinators } from "./coordinators.js";

// While a reply is awaited, its coordinator is probed this often, so that a frozen one is left.
const DOUBT_MILLIS = 1500;
// Longer than any wait that the console asks for, so only a lost connection reaches it.
const SILENCE_MILLIS = 30_000;
// A range of rows or a follow-up is worked out before its first byte.
const WORK_SILENCE_MILLIS = 120_000;
const RETRY_MILLIS = 2000;

/** Fires its signal once a reply has brought no bytes for some time, however long it takes in all. */
class Silence {
  #controller = new AbortController();
  #millis;
  /** @type {ReturnType<typeof setTimeout> | undefined} */
  #timer;
  signal = this.#controller.signal;

  /** @param {number} millis */
  constructor(millis) {
    this.#millis = millis;
    this.#restart();
  }

  /** @param {Response} response */
  watch(response) {
    this.#restart();
    const watcher = new TransformStream({
      transform: (bytes, out) => {
        this.#restart();
        out.enqueue(bytes);
      },
    });
    return new Response(response.body?.pipeThrough(watcher), { headers: response.headers });
  }

  giveUp() {
    this.#controller.abort();
  }

  end() {
    clearTimeout(this.#timer);
  }

  #restart() {
    this.end();
    this.#timer = setTimeout(() => this.#controller.abort(), this.#millis);
  }
}

/**
 * @typedef {{method: string, path: string, body?: object, silenceMillis: number,
 *   kind: "json" | "blob"}} Call
 */

/** A refusal from the server, or a failure to reach it. */
export class ApiError extends Error {
  /** @param {{code: string, message: string, retryable: boolean}} error */
  constructor({ code, message, retryable }) {
    super(message);
    this.code = code;
    this.retryable = retryable;
  }
}

/** Calls the cluster with one user's token. Every request of the console is safe to repeat. */
export class Api {
  #token;
  #onRefused;
  #coordinators;

  /**
   * @param {string} token
   * @param {(error: ApiError) => void} onRefused told when the token is unknown or revoked
   * @param {Coordinators} coordinators
   */
  constructor(token, onRefused, coordinators = new Coordinators()) {
    this.#coordinators = coordinators;
    this.#token = token;
    this.#onRefused = onRefused;
  }

  /**
   * Returns the reply's JSON, from another coordinator if this one is lost. Once the signal has
   * fired, it only throws.
   *
   * @param {string} method
   * @param {string} path below /v1
   * @param {AbortSignal} [signal]
   * @param {object} [body]
   * @returns {Promise<any>}
   */
  call(method, path, signal, body) {
    return this.#send({ method, path, body, silenceMillis: SILENCE_MILLIS, kind: "json" }, signal);
  }

  /**
   * The same for a POST that has no reply until its work is done.
   *
   * @param {string} path
   * @param {AbortSignal} signal
   * @param {object} body
   * @returns {Promise<any>}
   */
  compute(path, signal, body) {
    const silenceMillis = WORK_SILENCE_MILLIS;
    return this.#send({ method: "POST", path, body, silenceMillis, kind: "json" }, signal);
  }

  /**
   * The same for a reply that is a part of a file.
   *
   * @param {string} path
   * @param {AbortSignal} signal
   * @returns {Promise<Blob>}
   */
  bytes(path, signal) {
    return this.#send(
      { method: "GET", path, silenceMillis: WORK_SILENCE_MILLIS, kind: "blob" },
      signal,
    );
  }

  /**
   * @param {Call} call
   * @param {AbortSignal} [signal]
   */
  async #send(call, signal) {
    for (let left = this.#coordinators.count; ; left--) {
      const base = this.#coordinators.current;
      try {
        return await this.#attempt(base, call, signal);
      } catch (error) {
        const mayHelp = left > 1 && error instanceof ApiError && error.retryable;
        if (!mayHelp || !(await this.#coordinators.leaveIfLost(base))) throw error;
      }
    }
  }

  /**
   * @param {string} base
   * @param {Call} call
   * @param {AbortSignal} [signal]
   */
  async #attempt(base, { method, path, body, silenceMillis, kind }, signal) {
    const silence = new Silence(silenceMillis);
    const doubt = setInterval(async () => {
      if (await this.#coordinators.leaveIfLost(base)) silence.giveUp();
    }, DOUBT_MILLIS);
    let response;
    let reply;
    try {
      response = await fetch(`${base}v1/${path}`, {
        method,
        headers: { Authorization: `Bearer ${this.#token}`, "Content-Type": "application/json" },
        body: body && JSON.stringify(body),
        signal: signal ? AbortSignal.any([signal, silence.signal]) : silence.signal,
      });
      // Bytes that keep coming are proof enough, and a slow link would fail the probe.
      clearInterval(doubt);
      const watched = silence.watch(response);
      reply = await (kind === "blob" && response.ok ? watched.blob() : watched.json());
    } catch {
      signal?.throwIfAborted();
      const message = "this coordinator is out of reach";
      throw new ApiError({ code: "UNREACHABLE", message, retryable: true });
    } finally {
      clearInterval(doubt);
      silence.end();
    }
    signal?.throwIfAborted();
    this.#coordinators.heardFrom(base);
    if (response.ok) return reply;
    const error = new ApiError(
      reply.error ?? { code: "UNREACHABLE", message: `HTTP ${response.status}`, retryable: true },
    );
    if (response.status === 401) this.#onRefused(error);
    throw error;
  }
}

/**
 * Goes on through retryable errors for as long as the user stays.
 *
 * @template Outcome
 * @param {() => Promise<Outcome>} attempt
 * @param {AbortSignal} signal
 * @param {(error: ApiError) => void} onRetry
 */
export async function persistently(attempt, signal, onRetry) {
  for (;;) {
    try {
      return await attempt();
    } catch (error) {
      if (!(error instanceof ApiError && error.retryable)) throw error;
      onRetry(error);
      await pause(RETRY_MILLIS, signal);
    }
  }
}

/**
 * @param {number} millis
 * @param {AbortSignal} signal
 */
export async function pause(millis, signal) {
  await new Promise((resolve) => setTimeout(resolve, millis));
  signal.throwIfAborted();
}
