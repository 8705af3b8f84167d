// Drives the console in Chromium as a user would.

import { execFileSync } from "node:child_process";
import { readFile } from "node:fs/promises";
import { fileURLToPath } from "node:url";
import { chromium } from "playwright-core";

export function launchBrowser() {
  const executablePath =
    process.env.CHROMIUM ?? execFileSync("which", ["chromium"], { encoding: "utf8" }).trim();
  return chromium.launch({
    executablePath,
    args: ["--disable-gpu", "--disable-quic"],
    ignoreDefaultArgs: ["--disable-back-forward-cache"],
  });
}

export class Tab {
  /**
   * Uncaught errors, broken content policies, dialogs and requests to anything but the cluster.
   *
   * @type {string[]}
   */
  faults = [];

  /**
   * @param {import("playwright-core").Page} page
   * @param {string[]} urls of the coordinators. It opens the first
   */
  constructor(page, urls) {
    this.page = page;
    this.url = urls[0] ?? "";
    page.setDefaultTimeout(60_000);
    page.on("pageerror", (error) => this.faults.push(error.message));
    page.on("dialog", (dialog) => {
      this.faults.push(`dialog: ${dialog.message()}`);
      dialog.dismiss();
    });
    page.on("console", (message) => {
      if (/Content Security Policy|Trusted/.test(message.text())) this.faults.push(message.text());
    });
    page.on("request", (request) => {
      if (!urls.includes(new URL(request.url()).origin)) this.faults.push(request.url());
    });
  }

  /** @param {string} token */
  async signIn(token) {
    await this.page.goto(this.url);
    await this.page.getByLabel("Token").fill(token);
    await this.press("Sign in");
  }

  /** @param {string} name */
  press(name) {
    return this.page.getByRole("button", { name, exact: true }).click();
  }

  /** @param {string} name */
  go(name) {
    return this.page.getByRole("link", { name }).click();
  }

  /** @param {string} name */
  card(name) {
    return this.page.getByRole("region", { name, exact: true });
  }

  get document() {
    return this.page.getByLabel("Document", { exact: true });
  }

  get editor() {
    return this.page.getByLabel("Query text");
  }

  /**
   * @param {string} document
   * @param {string} query
   */
  async run(document, query) {
    await this.document.selectOption(document);
    await this.editor.fill(query);
    await this.editor.press("Control+Enter");
  }

  scalar() {
    return this.page.locator("output").textContent();
  }

  /** @param {string} format */
  async download(format) {
    const started = this.page.waitForEvent("download");
    await this.press(`Download ${format}`);
    return readFile(await (await started).path(), "utf8");
  }

  /**
   * Leaves a screenshot in console/target, for a person to look at.
   *
   * @param {string} name
   */
  async photograph(name) {
    const path = fileURLToPath(new URL(`../target/${name}.png`, import.meta.url));
    await this.page.screenshot({ path, fullPage: true });
  }
}
