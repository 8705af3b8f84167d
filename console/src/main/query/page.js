import { noDocuments } from "../documents/page.js";
import { element, show } from "../dom.js";
import { link } from "../links.js";
import { button, card, note, problem } from "../widgets.js";
import { Editor } from "./editor.js";
import { QueryHistory } from "./history.js";
import { answerOf, newQueryId } from "./requests.js";
import { resultCard } from "./result.js";
import { finishedTimeline, liveTimeline } from "./timeline.js";

/** @import { Heading, PageContext, Running, Version } from "../types.js" */

const DRAFT = "spinecut.draft";
const DOCUMENT = "spinecut.document";
const CHECK_AFTER_MILLIS = 800;

/** @param {PageContext} context */
export async function queryPage(context) {
  /** @type {{documents: Version[]}} */
  const { documents } = await context.api.call("GET", "documents", context.signal);
  return documents.length === 0 ? noDocuments() : new QueryPage(context, documents).element;
}

/** Ties the editor, the history and the query being watched together. */
class QueryPage {
  #api;
  #signal;
  #history;
  #editor = new Editor({ onEdit: () => this.#edited(), onRun: () => this.#run() });
  #document = element("select", { "aria-label": "Document", change: () => this.#switched() });
  #version = element("input", {
    type: "number",
    min: 1,
    placeholder: "latest",
    "aria-label": "Version",
  });
  #runButton = button("Run", () => this.#run(), { class: "primary", title: "Ctrl+Enter" });
  #cancelButton = button("Cancel", () => this.#cancel(), { hidden: true });
  #plan = element("div", { class: "stack" });
  #output = element("div", { class: "stack" });
  #watch = new AbortController();
  #id = "";
  #checkTimer = 0;

  /**
   * @param {PageContext} context
   * @param {Version[]} documents
   */
  constructor({ api, parameters, signal }, documents) {
    this.#api = api;
    this.#signal = signal;
    this.#history = new QueryHistory(api, signal, (past) => this.#reopen(past));
    const chosen = parameters.get("document") ?? sessionStorage.getItem(DOCUMENT);
    const options = documents.map(({ document }) =>
      element("option", { selected: document === chosen }, document),
    );
    show(this.#document, ...options);
    this.#version.value = parameters.get("version") ?? "";
    this.#editor.text = sessionStorage.getItem(DRAFT) ?? "";
    const controls = element(
      "div",
      { class: "row" },
      this.#document,
      element("label", { class: "row" }, note("version"), this.#version),
      button("Explain", () => this.#explain()),
      this.#cancelButton,
      this.#runButton,
    );
    const editing = card("Query", controls, this.#editor.element);
    const work = element("div", { class: "stack" }, editing, this.#plan, this.#output);
    this.element = element("div", { class: "columns" }, work, this.#history.element);
    const id = parameters.get("id");
    if (id) this.#follow(id, null);
    else this.#history.refresh("");
  }

  #switched() {
    this.#version.value = "";
    this.#edited();
  }

  #edited() {
    this.#keepDraft();
    show(this.#plan);
    const query = this.#editor.text;
    if (query.trim() === "") return;
    this.#checkTimer = window.setTimeout(() => {
      this.#planOf(query).catch((error) => this.#editor.showError(error, query));
    }, CHECK_AFTER_MILLIS);
  }

  #keepDraft() {
    clearTimeout(this.#checkTimer);
    sessionStorage.setItem(DRAFT, this.#editor.text);
    sessionStorage.setItem(DOCUMENT, this.#document.value);
  }

  /** @param {string} query */
  async #planOf(query) {
    const request = { query, document: this.#document.value };
    return (await this.#api.call("POST", "explain", this.#signal, request)).plan;
  }

  async #explain() {
    const query = this.#editor.text;
    try {
      const plan = element("pre", { class: "body" }, await this.#planOf(query));
      const close = button("Close", () => show(this.#plan));
      show(this.#plan, card("Plan", close, plan));
    } catch (error) {
      show(this.#plan, !this.#editor.showError(error, query) && problem(error));
    }
  }

  #run() {
    if (this.#runButton.disabled || !this.#version.reportValidity()) return;
    this.#keepDraft();
    this.#editor.clearError();
    const version = this.#version.value ? Number(this.#version.value) : undefined;
    this.#follow(newQueryId(), {
      document: this.#document.value,
      query: this.#editor.text,
      version,
    });
  }

  async #cancel() {
    try {
      await this.#api.call("DELETE", `queries/${encodeURIComponent(this.#id)}`, this.#signal);
    } catch (error) {
      show(this.#plan, problem(error));
    }
  }

  /** @param {Heading} past */
  #reopen(past) {
    this.#load(past);
    this.#follow(past.id, null);
  }

  /** @param {Heading} query */
  #load({ document, query }) {
    this.#document.value = document;
    this.#version.value = "";
    this.#editor.text = query;
    this.#keepDraft();
    show(this.#plan);
  }

  /**
   * Shows a query from its first superstep to its answer. The one watched before runs on.
   *
   * @param {string} id
   * @param {Parameters<typeof answerOf>[2]} request
   */
  async #follow(id, request) {
    this.#watch.abort();
    this.#watch = new AbortController();
    const signal = AbortSignal.any([this.#signal, this.#watch.signal]);
    this.#id = id;
    history.replaceState(null, "", link("query", { id }));
    this.#runButton.disabled = true;
    this.#cancelButton.hidden = true;
    show(this.#output);
    /** @param {Running} running */
    const onProgress = (running) => {
      if (this.#cancelButton.hidden) {
        this.#cancelButton.hidden = false;
        if (this.#editor.text === "") this.#load(running);
        this.#history.refresh(id);
      }
      show(this.#output, liveTimeline(running.progress));
    };
    try {
      const done = await answerOf(this.#api, id, request, onProgress, signal);
      if (this.#editor.text === "") this.#load(done);
      show(this.#output, resultCard(this.#api, done, signal), finishedTimeline(done.stats));
    } catch (error) {
      if (signal.aborted) return;
      history.replaceState(null, "", link("query"));
      const inPlace = this.#editor.showError(error, request?.query ?? "");
      show(this.#output, !inPlace && problem(error));
    }
    this.#runButton.disabled = false;
    this.#cancelButton.hidden = true;
    this.#history.refresh(id);
  }
}
