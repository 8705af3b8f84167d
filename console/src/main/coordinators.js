// Which coordinator the page talks to: the one that served it, until that one is lost.

const PROBE_MILLIS = 2000;

export class Coordinators {
  /** Each ends in a slash, but the page's own is empty, so that its paths are relative. */
  #bases = [""];
  /** @type {Promise<void> | null} */
  #search = null;
  #onChange;
  current = "";

  /** @param {(base: string, answers: boolean) => void} onChange told of the one in use */
  constructor(onChange = () => {}) {
    this.#onChange = onChange;
  }

  get count() {
    return this.#bases.length;
  }

  /** @param {string[]} urls of all the cluster's coordinators */
  learn(urls) {
    this.#bases = ["", ...urls.filter((url) => url !== location.origin).map((url) => `${url}/`)];
  }

  /**
   * Looks for another if this one isn't ready, and tells whether another is now in use.
   *
   * @param {string} base
   */
  async leaveIfLost(base) {
    if (base === this.current) {
      this.#search ??= this.#choose().finally(() => {
        this.#search = null;
      });
      await this.#search;
    }
    return base !== this.current;
  }

  /** @param {string} base which has just given a reply */
  heardFrom(base) {
    if (base === this.current) this.#onChange(base, true);
  }

  async #choose() {
    try {
      await whenReady(this.current);
    } catch {
      this.#onChange(this.current, false);
      const others = this.#bases.filter((base) => base !== this.current);
      this.current = await Promise.any(others.map(whenReady)).catch(() => this.current);
    }
  }
}

/** @param {string} base */
async function whenReady(base) {
  const reply = await fetch(`${base}ready`, { signal: AbortSignal.timeout(PROBE_MILLIS) });
  if (!reply.ok) throw new Error("not ready");
  return base;
}
