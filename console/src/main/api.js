// Longer than any wait that the console asks for, so only a frozen coordinator reaches it.
const TIMEOUT_MILLIS = 30_000;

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
  async call(method, path, signal, body) {
    const timeout = AbortSignal.timeout(TIMEOUT_MILLIS);
    let response;
    let reply;
    try {
      response = await fetch(`v1/${path}`, {
        method,
        headers: { Authorization: `Bearer ${this.#token}`, "Content-Type": "application/json" },
        body: body && JSON.stringify(body),
        signal: signal ? AbortSignal.any([signal, timeout]) : timeout,
      });
      reply = await response.json();
    } catch {
      signal?.throwIfAborted();
      const message = "this coordinator is out of reach";
      throw new ApiError({ code: "UNREACHABLE", message, retryable: true });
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
