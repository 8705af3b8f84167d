// A real cluster on loopback, in a folder of its own.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { randomUUID } from "node:crypto";
import { mkdtempSync, readFileSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { setTimeout } from "node:timers/promises";
import { fileURLToPath } from "node:url";

const LAUNCHER = fileURLToPath(new URL("../../spinecut", import.meta.url));
const MOST_REPEATS = 10;

export class Cluster {
  #folder = mkdtempSync(join(tmpdir(), "spinecut-console-"));
  url = "";
  /** @type {string[]} */
  urls = [];
  token = "";
  /** @type {{id: string, pid: number, role: string}[]} */
  workers = [];
  /** @type {{id: string, pid: number, role: string}[]} in the order of their URLs */
  coordinators = [];

  /** Starts the nodes that aren't running. */
  up() {
    this.#run("up", "--workers=3", "--port=0", "--cores=3", "--no-warmup");
    const facts = JSON.parse(readFileSync(join(this.#folder, "cluster.json"), "utf8"));
    this.url = facts.urls[0];
    this.urls = facts.urls;
    this.token = facts.token;
    /** @type {typeof this.workers} */
    const nodes = facts.nodes;
    this.workers = nodes.filter((node) => node.role === "worker");
    this.coordinators = nodes.filter((node) => node.role !== "worker");
  }

  destroy() {
    this.#run("down");
    rmSync(this.#folder, { recursive: true });
  }

  /** @param {string[]} command */
  #run(...command) {
    execFileSync(LAUNCHER, [...command, `--dir=${this.#folder}`]);
  }

  /**
   * A request by the administrator, which must succeed. As the protocol asks, it is repeated under
   * its key, on the next coordinator, for as long as its error is retryable.
   *
   * @param {string} method
   * @param {string} path below /v1
   * @param {string} [body]
   */
  async call(method, path, body) {
    const headers = { Authorization: `Bearer ${this.token}`, "Idempotency-Key": randomUUID() };
    for (let tries = 0; ; tries++) {
      const url = `${this.urls[tries % this.urls.length]}/v1/${path}`;
      const response = await fetch(url, { method, headers, body });
      const reply = await response.json();
      if (response.ok) return reply;
      const failure = `${method} ${url} got ${response.status}: ${JSON.stringify(reply)}`;
      console.error(failure);
      assert.ok(reply.error.retryable && tries < MOST_REPEATS, failure);
      await setTimeout(1000);
    }
  }

  /**
   * A removal, a purge or a retention, which needs a ticket.
   * @param {string} method
   * @param {string} path
   * @param {string} [body]
   */
  async change(method, path, body) {
    const { ticket } = await this.call("GET", "ticket");
    return this.call(method, `${path}?ticket=${ticket}`, body);
  }
}

/**
 * @template Outcome
 * @param {{pid: number}[]} nodes
 * @param {() => Promise<Outcome>} meanwhile
 */
export async function frozen(nodes, meanwhile) {
  for (const { pid } of nodes) process.kill(pid, "SIGSTOP");
  try {
    return await meanwhile();
  } finally {
    for (const { pid } of nodes) process.kill(pid, "SIGCONT");
  }
}
