// Signs the user in and out, and shows the page that the address names.

import { Api, ApiError, persistently } from "./api.js";
import { clusterPage } from "./cluster/page.js";
import { Coordinators } from "./coordinators.js";
import { documentsPage } from "./documents/page.js";
import { element, show } from "./dom.js";
import { currentLink, link } from "./links.js";
import { Downloads } from "./query/download.js";
import { queryPage } from "./query/page.js";
import { brand, signInForm } from "./sign-in.js";
import { button, note, notice, placeholder, problem, recovering } from "./widgets.js";

const TOKEN = "spinecut.token";
const OWNER = "spinecut.owner";
const PAGES = /** @type {const} */ ([
  { name: "query", title: "Query", build: queryPage },
  { name: "documents", title: "Documents", build: documentsPage },
  { name: "cluster", title: "Cluster", build: clusterPage },
]);

let session = new AbortController();
let visit = new AbortController();
const connection = element("div", { class: "stack downloads" });
const coordinators = new Coordinators(showConnection);

/**
 * @param {string} base
 * @param {boolean} answers
 */
function showConnection(base, answers) {
  const state = `${base} ${answers}`;
  if (connection.dataset.state === state) return;
  connection.dataset.state = state;
  const there = element("a", { href: base }, base);
  // The address changes with each query.
  there.addEventListener("click", () => there.setAttribute("href", base + location.hash));
  show(
    connection,
    !answers && notice("The coordinator isn't answering. Looking for another…"),
    answers && base && notice("This page's coordinator was lost. It goes on through ", there),
  );
}

/** @param {string} token */
async function signIn(token) {
  session.abort();
  session = new AbortController();
  const { signal } = session;
  const api = new Api(token, endSession, coordinators);
  const introduce = async () => {
    const caller = await api.call("GET", "whoami", signal);
    // A coordinator of an earlier release has no such list.
    const { urls } = await api.call("GET", "coordinators", signal).catch(() => ({ urls: [] }));
    coordinators.learn(urls);
    return caller;
  };
  /** @param {ApiError} error */
  const showWait = (error) => {
    const leave = button("Sign out", signOut);
    show(
      document.body,
      element("div", { class: "card sign-in" }, brand(), recovering(error), leave),
    );
  };
  try {
    const caller = await persistently(introduce, signal, showWait);
    signal.throwIfAborted();
    // Drafts outlast a token, but pass only to the same user's next one.
    if (sessionStorage.getItem(OWNER) !== caller.user) sessionStorage.clear();
    sessionStorage.setItem(OWNER, caller.user);
    sessionStorage.setItem(TOKEN, token);
    const downloads = new Downloads(api, signal);
    window.onhashchange = () => showPage(api, caller, downloads);
    await showPage(api, caller, downloads);
  } catch (error) {
    if (!signal.aborted && error instanceof ApiError) endSession(error);
  }
}

function signOut() {
  sessionStorage.clear();
  endSession();
}

/** @param {Error} [reason] */
function endSession(reason) {
  session.abort();
  visit.abort();
  window.onhashchange = null;
  sessionStorage.removeItem(TOKEN);
  document.title = "Spinecut";
  show(document.body, signInForm(signIn, reason));
  document.querySelector("input")?.focus();
}

/**
 * @param {Api} api
 * @param {import("./types.js").Caller} caller
 * @param {Downloads} downloads
 */
async function showPage(api, caller, downloads) {
  visit.abort();
  visit = new AbortController();
  const { signal } = visit;
  const { page: name, parameters } = currentLink();
  const page = PAGES.find((each) => each.name === name) ?? PAGES[0];
  const tabs = PAGES.map((each) =>
    element("a", { href: link(each.name), "aria-current": each === page && "page" }, each.title),
  );
  const bar = element(
    "header",
    { class: "bar" },
    brand(),
    element("nav", {}, ...tabs),
    note(`${caller.user} · ${caller.role}`),
    button("Sign out", signOut),
  );
  const main = element("main", {}, placeholder("Loading…"));
  document.title = `${page.title} · Spinecut`;
  show(document.body, bar, connection, downloads.element, main);
  try {
    const build = () => page.build({ api, parameters, downloads, signal });
    show(main, await persistently(build, signal, (error) => show(main, recovering(error))));
    main.querySelector("textarea")?.focus();
  } catch (error) {
    if (!signal.aborted) show(main, problem(error));
  }
}

// A page that the browser keeps for Back still has its token, whoever has signed out or in since.
window.addEventListener("pagehide", () => {
  session.abort();
  visit.abort();
  window.onhashchange = null;
  show(document.body);
});
window.addEventListener("pageshow", (event) => event.persisted && location.reload());

const token = sessionStorage.getItem(TOKEN);
if (token) signIn(token);
else endSession();
