// Signs the user in and out, and shows the page that the address names.

import { Api, ApiError } from "./api.js";
import { clusterPage } from "./cluster/page.js";
import { documentsPage } from "./documents/page.js";
import { element, show } from "./dom.js";
import { currentLink, link } from "./links.js";
import { Downloads } from "./query/download.js";
import { queryPage } from "./query/page.js";
import { brand, signInForm } from "./sign-in.js";
import { button, note, placeholder, problem } from "./widgets.js";

const TOKEN = "spinecut.token";
const RETRY_MILLIS = 2000;
const PAGES = /** @type {const} */ ([
  { name: "query", title: "Query", build: queryPage },
  { name: "documents", title: "Documents", build: documentsPage },
  { name: "cluster", title: "Cluster", build: clusterPage },
]);

let session = new AbortController();
let visit = new AbortController();

/** @param {string} token */
async function signIn(token) {
  session.abort();
  session = new AbortController();
  const { signal } = session;
  const api = new Api(token, signOut);
  try {
    const caller = await api.call("GET", "whoami", signal);
    sessionStorage.setItem(TOKEN, token);
    const downloads = new Downloads(api, signal);
    window.onhashchange = () => showPage(api, caller, downloads);
    await showPage(api, caller, downloads);
  } catch (error) {
    if (signal.aborted || !(error instanceof ApiError)) return;
    if (sessionStorage.getItem(TOKEN) !== token) return signOut(error);
    // Only a refusal of the token ends a session, and takes its drafts with it.
    const wait = element("div", { class: "card sign-in" }, brand(), problem(error));
    wait.append(
      note("Trying again…"),
      button("Sign out", () => signOut()),
    );
    show(document.body, wait);
    setTimeout(() => signal.aborted || signIn(token), RETRY_MILLIS);
  }
}

/** @param {Error} [reason] */
function signOut(reason) {
  session.abort();
  visit.abort();
  window.onhashchange = null;
  sessionStorage.clear();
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
    button("Sign out", () => signOut()),
  );
  const main = element("main", {}, placeholder("Loading…"));
  document.title = `${page.title} · Spinecut`;
  show(document.body, bar, downloads.element, main);
  try {
    show(main, await page.build({ api, parameters, downloads, signal }));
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
else signOut();
