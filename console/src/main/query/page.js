import { noDocuments } from "../documents/page.js";
import { element, show } from "../dom.js";
import { link } from "../links.js";
import { button, card, note, notice, problem, retrying } from "../widgets.js";
import { DocumentChoice } from "./document-choice.js";
import { Drafts } from "./drafts.js";
import { Editor } from "./editor.js";
import { QueryHistory } from "./history.js";
import { faultIn, parametersIn } from "./parameters.js";
import { answerOf, newQueryId, parametersOf } from "./requests.js";
import { resultCard } from "./result.js";
import { finishedTimeline, liveTimeline } from "./timeline.js";

/** @import { Heading, PageContext, Running, Version } from "../types.js" */
/** @import { Form } from "./drafts.js" */

const CHECK_AFTER_MILLIS = 800;

/** @param {PageContext} context */
export async function queryPage(context) {
  const documents = await documentsOf(context);
  return documents.length === 0 ? noDocuments() : new QueryPage(context, documents).element;
}

/**
 * @param {PageContext} context
 * @returns {Promise<Version[]>}
 */
async function documentsOf({ api, signal }) {
  return (await api.call("GET", "documents", signal)).documents;
}

/**
 * Ties the editor, the history and the query being watched together. The address names a query only
 * while the form holds it, and an answer to anything else than the form says whose it is.
 */
class QueryPage {
  #api;
  #signal;
  #downloads;
  #history;
  #document;
  #drafts = new Drafts((form) => this.#restore(form));
  #editor = new Editor({ onEdit: () => this.#edited(), onRun: () => this.#run() });
  #version = element("input", {
    type: "number",
    min: 1,
    placeholder: "latest",
    "aria-label": "Version",
    input: () => this.#edited(),
  });
  #parameters = element("input", {
    placeholder: 'For external variables: {"least": 10}',
    spellcheck: "false",
    "aria-label": "Parameters",
    input: () => this.#edited(),
  });
  #runButton = button("Run", () => this.#run(), { class: "primary", title: "Ctrl+Enter" });
  #analyzeButton = button("Analyze", () => this.#run(true), { title: "Run, and time each step" });
  #cancelButton = button("Cancel", () => this.#cancel(), { hidden: true });
  #plan = element("div", { class: "stack" });
  #caption = element("div", { class: "stack" });
  /** @type {Form | null} the query that the output belongs to, once that is known */
  #shown = null;
  #output = element("div", { class: "stack" });
  #watch = new AbortController();
  #id = "";
  #checkTimer = 0;
  /** Rises whenever a plan that is on its way would no longer be the form's. */
  #plans = 0;

  /**
   * @param {PageContext} context
   * @param {Version[]} documents
   */
  constructor(context, documents) {
    const { api, parameters, downloads, signal } = context;
    this.#api = api;
    this.#signal = signal;
    this.#downloads = downloads;
    this.#history = new QueryHistory(api, signal, (past) => this.#reopen(past));
    this.#document = new DocumentChoice(
      documents,
      () => documentsOf(context),
      () => this.#switched(),
    );
    const kept = this.#drafts.current;
    const named = parameters.has("document") || parameters.has("id");
    this.#fill({
      document: parameters.get("document") ?? kept?.document ?? this.#document.name,
      version: (named ? parameters.get("version") : kept?.version) ?? "",
      query: kept?.query ?? "",
      parameters: kept?.parameters ?? "",
    });
    const controls = element(
      "div",
      { class: "row" },
      this.#document.element,
      element("label", { class: "row" }, note("version"), this.#version),
      button("Explain", () => this.#explain()),
      this.#analyzeButton,
      this.#cancelButton,
      this.#runButton,
    );
    const given = element(
      "label",
      { class: "row parameters" },
      note("parameters"),
      this.#parameters,
    );
    const editing = card("Query", controls, this.#editor.element, given);
    const work = element(
      "div",
      { class: "stack" },
      this.#document.warning,
      editing,
      this.#drafts.element,
      this.#plan,
      this.#caption,
      this.#output,
    );
    this.element = element("div", { class: "columns" }, work, this.#history.element);
    const id = parameters.get("id");
    if (id) this.#follow(id, null);
    else this.#recall(this.#drafts.id ?? "");
  }

  /** @param {string} id of the query that the form last held, whose text the ledger may have */
  async #recall(id) {
    const past = await this.#history.refresh(id);
    if (!past) return;
    const parameters = await this.#parametersOf(past);
    if (this.#signal.aborted || this.#drafts.id !== id || this.#id !== "") return;
    this.#fill({ ...this.#form, query: past.query, parameters });
    this.#drafts.keepRecorded(this.#form, id);
  }

  /** @param {Heading} heading */
  async #parametersOf({ id, query }) {
    // If this fails, so does the request for the answer, which says why.
    return query.includes("external")
      ? parametersOf(this.#api, id, this.#signal).catch(() => "")
      : "";
  }

  /** @returns {Form} */
  get #form() {
    return {
      document: this.#document.name,
      version: this.#version.value,
      query: this.#editor.text,
      parameters: this.#parameters.value,
    };
  }

  /** @param {Form} form */
  #fill({ document, version, query, parameters }) {
    this.#parameters.value = parameters;
    this.#document.name = document;
    this.#version.value = version;
    this.#editor.text = query;
  }

  /** @param {Record<string, string>} parameters */
  #setAddress(parameters) {
    const { version } = this.#form;
    history.replaceState(
      null,
      "",
      link("query", version ? { ...parameters, version } : parameters),
    );
  }

  #switched() {
    this.#version.value = "";
    this.#edited();
  }

  /** An error is of the form as it was, and any field may be the one that corrects it. */
  #dropErrors() {
    this.#editor.clearError();
    this.#parameters.setCustomValidity("");
    for (const place of [this.#plan, this.#output])
      place.querySelector(":scope > .problem")?.remove();
  }

  #edited() {
    this.#dropErrors();
    this.#keep();
    this.#setAddress({ document: this.#document.name });
    this.#dropPlan();
    const query = this.#editor.text;
    if (query.trim() === "") return;
    const asked = this.#plans;
    this.#checkTimer = window.setTimeout(() => {
      this.#planOf(query).catch(
        (error) => asked === this.#plans && this.#editor.showError(error, query),
      );
    }, CHECK_AFTER_MILLIS);
  }

  /** @param {string} [id] under which the form is being sent */
  #keep(id) {
    clearTimeout(this.#checkTimer);
    this.#drafts.keep(this.#form, id);
    this.#label();
  }

  #label() {
    const shown = this.#shown;
    const differs =
      shown && this.#output.hasChildNodes() && JSON.stringify(shown) !== JSON.stringify(this.#form);
    const source = shown?.version ? `${shown.document} v${shown.version}` : shown?.document;
    show(
      this.#caption,
      differs && notice(`Shown below, from ${source}:`, element("code", {}, shown.query)),
    );
  }

  /** @param {string} query */
  async #planOf(query) {
    const request = {
      query,
      document: this.#document.name,
      parameters: parametersIn(this.#parameters.value),
    };
    return (await this.#api.call("POST", "explain", this.#signal, request)).plan;
  }

  #dropPlan() {
    this.#plans++;
    show(this.#plan);
  }

  async #explain() {
    const query = this.#editor.text;
    const asked = ++this.#plans;
    try {
      const plan = element("pre", { class: "body" }, await this.#planOf(query));
      const close = button("Close", () => show(this.#plan));
      if (asked === this.#plans) show(this.#plan, card("Plan", close, plan));
    } catch (error) {
      if (asked !== this.#plans) return;
      show(this.#plan, !this.#editor.showError(error, query) && problem(error));
    }
  }

  #run(analyze = false) {
    const { document, version, query, parameters } = this.#form;
    this.#parameters.setCustomValidity(faultIn(parameters));
    const fields = [this.#version, this.#parameters];
    if (this.#runButton.disabled || !fields.every((field) => field.reportValidity())) return;
    this.#shown = this.#form;
    const id = newQueryId();
    this.#keep(id);
    this.#dropErrors();
    this.#follow(id, {
      document,
      query,
      version: version ? Number(version) : undefined,
      parameters: parametersIn(parameters),
      analyze,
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
    this.#follow(past.id, null, this.#load(past, ""));
  }

  /** @param {Form} form */
  #restore(form) {
    this.#drafts.makeWayFor(form);
    this.#fill(form);
    this.#edited();
  }

  /**
   * @param {Heading} heading
   * @param {string} chosen the version as the user chose it, which may be none
   */
  async #load(heading, chosen) {
    const { id, document, query } = heading;
    // A position means another node in another version.
    const version = query.includes("has-position") ? String(heading.version) : chosen;
    const shown = { document, version, query, parameters: "" };
    this.#shown = shown;
    this.#drafts.makeWayFor(shown, id);
    this.#fill(shown);
    this.#recorded(id);
    this.#dropPlan();
    shown.parameters = await this.#parametersOf(heading);
    if (this.#shown !== shown || this.#parameters.value !== "") return;
    this.#parameters.value = shown.parameters;
    this.#recorded(id);
  }

  /**
   * A text is safe from being pushed out of the form only once the history has it.
   *
   * @param {string} id
   */
  #recorded(id) {
    if (JSON.stringify(this.#shown) !== JSON.stringify(this.#form)) return;
    clearTimeout(this.#checkTimer);
    this.#drafts.keepRecorded(this.#form, id);
    this.#label();
  }

  /**
   * Shows a query from its first superstep to its answer. The one watched before runs on.
   *
   * @param {string} id
   * @param {Parameters<typeof answerOf>[2]} request
   * @param {Promise<void>} [loading] ends once the form has all of the query
   */
  async #follow(id, request, loading) {
    this.#watch.abort();
    this.#watch = new AbortController();
    const signal = AbortSignal.any([this.#signal, this.#watch.signal]);
    this.#id = id;
    this.#setAddress({ id });
    const { version } = this.#form;
    /** @param {Heading} heading */
    const introduce = (heading) => {
      if (this.#shown) this.#recorded(id);
      else loading = this.#load(heading, version);
    };
    this.#runButton.disabled = this.#analyzeButton.disabled = true;
    this.#cancelButton.hidden = true;
    show(this.#output);
    /** @param {Running} running */
    const onProgress = (running) => {
      if (this.#cancelButton.hidden) {
        this.#cancelButton.hidden = false;
        introduce(running);
        this.#history.refresh(id);
      }
      show(this.#output, liveTimeline(running.progress));
      this.#label();
    };
    /** @param {Error} cause */
    const onRetry = (cause) => show(this.#output, retrying(cause));
    try {
      const done = await answerOf(this.#api, id, request, onProgress, signal, onRetry);
      introduce(done);
      await loading;
      signal.throwIfAborted();
      show(
        this.#output,
        resultCard(this.#api, done, this.#downloads, signal),
        done.analysis &&
          card("Analysis", null, element("pre", { class: "body" }, done.analysis.text)),
        finishedTimeline(done.stats),
      );
    } catch (error) {
      // An error doesn't say which text it belongs to.
      const past = await this.#history.refresh(id);
      if (signal.aborted) return;
      if (past) introduce(past);
      if (!this.#shown) show(this.#caption, notice(`Query ${id} can't be shown:`));
      if (!past) this.#setAddress({ document: this.#document.name });
      const inPlace = this.#editor.showError(error, request?.query ?? "");
      show(this.#output, !inPlace && problem(error));
    }
    if (this.#shown) this.#label();
    this.#runButton.disabled = this.#analyzeButton.disabled = false;
    this.#cancelButton.hidden = true;
    this.#history.refresh(id);
  }
}
