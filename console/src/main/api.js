// Longer than any wait that the console asks for, so only a frozen coordinator reaches it.
const SILENCE_MILLIS = 30_000;
// A range of rows may have to be read from several workers before its first byte.
const RANGE_SILENCE_MILLIS = 120_000;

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

  end() {
    clearTimeout(this.#timer);
  }

  #restart() {
    this.end();
    this.#timer = setTimeout(() => this.#controller.abort(), this.#millis);
  }
}

/** A refusal from the server, or a failure to reach it. */
export class ApiError extends Error {
  /** @param {{code: string, message: string, retryable: boolean}} error */
  constructor({ code, message, retryable }) {
    super(message);
    this.code = code;
    this.retryable = retryable;
  }
}

/** Calls the coordinator that served the page, with one user's token. */
export class Api {
  #token;
  #onRefused;

  /**
   * @param {string} token
   * @param {(error: ApiError) => void} onRefused told when the token is unknown or revoked
   */
  constructor(token, onRefused) {
    this.#token = token;
    this.#onRefused = onRefused;
  }

  /**
   * Makes one attempt, and returns the reply's JSON. Once the signal has fired, it only throws.
   *
   * @param {string} method
   * @param {string} path below /v1
   * @param {AbortSignal} [signal]
   * @param {object} [body]
   * @returns {Promise<any>}
   */
  call(method, path, signal, body) {
    return this.#attempt(method, path, false, signal, body);
  }

  /**
   * The same for a reply that is a part of a file.
   *
   * @param {string} path
   * @param {AbortSignal} signal
   * @returns {Promise<Blob>}
   */
  bytes(path, signal) {
    return this.#attempt("GET", path, true, signal);
  }

  /**
   * @param {string} method
   * @param {string} path
   * @param {boolean} isFile
   * @param {AbortSignal} [signal]
   * @param {object} [body]
   */
  async #attempt(method, path, isFile, signal, body) {
    const silence = new Silence(isFile ? RANGE_SILENCE_MILLIS : SILENCE_MILLIS);
    let response;
    let reply;
    try {
      response = await fetch(`v1/${path}`, {
        method,
        headers: { Authorization: `Bearer ${this.#token}`, "Content-Type": "application/json" },
        body: body && JSON.stringify(body),
        signal: signal ? AbortSignal.any([signal, silence.signal]) : silence.signal,
      });
      const watched = silence.watch(response);
      reply = await (isFile && response.ok ? watched.blob() : watched.json());
    } catch {
      signal?.throwIfAborted();
      const message = "this coordinator is out of reach";
      throw new ApiError({ code: "UNREACHABLE", message, retryable: true });
    } finally {
      silence.end();
    }
    signal?.throwIfAborted();
    if (response.ok) return reply;
    const error = new ApiError(
      reply.error ?? { code: "UNREACHABLE", message: `HTTP ${response.status}`, retryable: true },
    );
    if (response.status === 401) this.#onRefused(error);
    throw error;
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
