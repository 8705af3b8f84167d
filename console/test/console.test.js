import assert from "node:assert/strict";
import { after, afterEach, before, beforeEach, describe, test } from "node:test";
import { setTimeout } from "node:timers/promises";
import { Cluster, frozen } from "./cluster.js";
import { launchBrowser, Tab } from "./tab.js";

const MARKUP = `<img src=x onerror=alert(1)><script>x</script><b>&amp;`;
const LONG = "12345678901234567890123456789.000000001";
const POSTS = 10_250;

describe("the console, on a real cluster", () => {
  const cluster = new Cluster();
  /** @type {import("playwright-core").Browser} */
  let browser;
  /** @type {Tab} */
  let tab;
  /** @type {{id: string, token: string}} */
  let reader;
  let users = 0;

  before(async () => {
    cluster.up();
    const posts = Array.from({ length: POSTS }, (_, i) => `<post n="${i}">a "b", c</post>`);
    await cluster.call("PUT", "documents/forum", `<forum big="${LONG}">${posts.join("")}</forum>`);
    await cluster.call("PUT", "documents/chain", "<v/>");
    await cluster.call("PUT", "documents/chain", "<v>".repeat(1000) + "</v>".repeat(1000));
    const escaped = MARKUP.replaceAll("&", "&amp;").replaceAll("<", "&lt;");
    await cluster.call("PUT", "documents/markup", `<r><a t='${escaped}'>${escaped}</a><a/></r>`);
    const keys = { [MARKUP]: [1, 2], alike: [null, "", [], {}, 1, "1", 'a"\\\n'] };
    await cluster.call("PUT", "documents/keys?format=json", JSON.stringify(keys));
    browser = await launchBrowser();
  });

  after(async () => {
    await browser?.close();
    cluster.destroy();
  });

  beforeEach(async () => {
    const user = JSON.stringify({ user: `analyst${++users}`, role: "read" });
    reader = await cluster.call("POST", "admin/tokens", user);
    tab = new Tab(await browser.newPage({ viewport: { width: 1280, height: 720 } }), cluster.urls);
    await tab.signIn(reader.token);
    await tab.editor.waitFor();
  });

  afterEach(async () => {
    await tab.page.close();
    assert.deepEqual(tab.faults, []);
  });

  test("signing out forgets the token and the draft, and a wrong token is refused", async () => {
    await tab.editor.fill("count(//secret)");
    await tab.press("Sign out");
    assert.equal(await tab.page.evaluate(() => sessionStorage.length + localStorage.length), 0);
    await tab.signIn("wrong");
    await tab.page.getByText("TOKEN_INVALID").waitFor();
    await tab.photograph("sign-in");
  });

  test("Back doesn't bring a session back after signing out", async () => {
    await tab.page.goto(`${cluster.url}/health`);
    await tab.page.goto(cluster.url);
    await tab.press("Sign out");
    // Playwright loses track of a page that comes from the back/forward cache.
    const browserSide = await tab.page.context().newCDPSession(tab.page);
    /** @param {string} expression */
    const evaluate = (expression) =>
      browserSide.send("Runtime.evaluate", { expression }).then(
        ({ result }) => String(result.value),
        () => "",
      );
    await evaluate("window.left = true; history.go(-2)");
    let text = "";
    while (!/Sign (in|out)/.test(text)) {
      await setTimeout(50);
      text = await evaluate("window.left ? '' : document.body.innerText");
    }
    assert.match(text, /Sign in/);
  });

  test("a reload that can't reach the coordinator at first keeps the session", async () => {
    await tab.editor.fill("count(//draft)");
    await tab.page.route("**/v1/whoami", (route) => route.abort(), { times: 1 });
    await tab.page.reload();
    assert.equal(await tab.editor.inputValue(), "count(//draft)");
  });

  test("the page needs no token, and may load only from its own coordinator", async () => {
    const { headers } = await fetch(cluster.url);
    assert.match(headers.get("Content-Security-Policy") ?? "", /^default-src 'self'/);
  });

  test("a revoked token ends the session", async () => {
    await tab.go("Cluster");
    await tab.card("Nodes").waitFor();
    await cluster.call("DELETE", `admin/tokens/${reader.id}`);
    await tab.page.getByLabel("Token").waitFor();
    assert.equal(await tab.card("Nodes").count(), 0);
  });

  test("documents show their names, depths and versions", async () => {
    await tab.go("Documents");
    await tab.go("forum");
    await tab.card("forum").waitFor();
    await tab.page.getByLabel("Filter names").fill("@n");
    const cells = await tab.card("Names").locator("td").allTextContents();
    assert.deepEqual(cells, ["@n", "attribute", "10,250", "10,250", "0", "10249"]);
    await tab.go("chain");
    await tab.card("chain").waitFor();
    const bars = tab.card("Depth profile").locator("rect");
    assert.equal(await bars.last().textContent(), "489 elements at depths 512 to 1,000");
    assert.equal(
      await bars.last().getAttribute("height"),
      await bars.first().getAttribute("height"),
    );
    await tab.photograph("documents");
    await tab.page.getByLabel("Version").selectOption("1");
    await bars.nth(1).waitFor({ state: "detached" });
    await tab.go("Query it");
    await tab.editor.fill("count(//v)");
    await tab.press("Run");
    assert.equal(await tab.scalar(), "1");
  });

  test("an answer keeps every digit, and survives a reload", async () => {
    await tab.run("forum", "sum(//@big)");
    assert.equal(await tab.scalar(), LONG);
    await tab.page.reload();
    assert.equal(await tab.scalar(), LONG);
  });

  test("an error is marked in place as it is typed, and goes when it is fixed", async () => {
    await tab.editor.fill(`count(\n//post[. = "😀😀😀😀"][nonesuch(.)])`);
    assert.equal(await tab.page.locator("mark").textContent(), "nonesuch");
    await tab.photograph("error");
    await tab.editor.fill("count(//post)");
    assert.equal(await tab.page.locator("mark, [role=alert]").count(), 0);
    await tab.press("Explain");
    await tab.card("Plan").getByText("superstep").waitFor();
  });

  test("a table is paged, and downloaded whole", async () => {
    await tab.run("forum", "for $p in //post return [number($p/@n), $p/text()]");
    await tab.press("Next");
    await tab.page.getByText("Rows 101 to 200 of 10,250").waitFor();
    assert.equal(await tab.card("Result").locator("td").first().textContent(), "100");
    await tab.photograph("table");
    await tab.press("Previous");
    await tab.page.getByText("Rows 1 to 100 of 10,250").waitFor();
    const records = Array.from({ length: POSTS }, (_, i) => `${i},"a ""b"", c"\n`);
    assert.equal(await tab.download("CSV"), `n,value\n${records.join("")}`);
  });

  test("a download holds the whole of each long value", async () => {
    const text = `${"long ".repeat(200)}end`;
    await cluster.call("PUT", "documents/long", `<r><p t="${text}"/><p t="1">${text}</p></r>`);
    await tab.page.reload();
    await tab.run("long", "//p/@t");
    const records = (await tab.download("CSV")).split("\n").slice(1, -1);
    assert.deepEqual(
      records.map((record) => record.split(",").at(-1)),
      [text, "1"],
    );
    await tab.run("long", "//p[@t = '1']");
    assert.ok((await tab.download("JSON Lines")).includes(text));
  });

  test("JSON Lines keeps the digits and the type of each cell", async () => {
    await tab.run("forum", "//*[@big or @n = 7]/(if (@big) then number(@big) else string(@n))");
    assert.equal(await tab.download("JSON Lines"), `${LONG}\n"7"\n`);
  });

  test("a sorted download of many ranges goes on after one is lost, and says so", async () => {
    const numbers = Array.from({ length: 1_100_000 }, (_, i) => i);
    await cluster.call("PUT", "documents/many?format=jsonl", numbers.join("\n"));
    await tab.page.reload();
    await tab.run("many", "for $n in /json/_ order by $n descending return number($n)");
    const second = /rows\?format=csv&offset=[1-9]/;
    const lost = new Promise((resolve) => tab.page.route(second, resolve, { times: 1 }));
    const saved = tab.download("CSV");
    const request = /** @type {import("playwright-core").Route} */ (await lost);
    const held = new Promise((resolve) => tab.page.route(second, resolve, { times: 1 }));
    await request.abort();
    await tab.page.getByLabel("Downloads").getByText("this coordinator is out of reach").waitFor();
    await /** @type {import("playwright-core").Route} */ (await held).continue();
    assert.ok((await saved) === `value\n${numbers.reverse().join("\n")}\n`);
  });

  test("history brings back a query with its answer", async () => {
    await tab.run("chain", "count(//v)");
    assert.equal(await tab.scalar(), "1000");
    await tab.run("forum", "count(//post)");
    assert.equal(await tab.scalar(), String(POSTS));
    await tab.card("History").getByText("count(//post)").waitFor();
    await tab.card("History").getByText("count(//v)").click();
    assert.equal(await tab.scalar(), "1000");
    assert.equal(await tab.editor.inputValue(), "count(//v)");
  });

  test("an answer that came without a first page is shown from its first row", async () => {
    const headers = { Authorization: `Bearer ${reader.token}` };
    const body = JSON.stringify({ document: "markup", query: "/r/a", limit: 0 });
    const path = `${cluster.url}/v1/queries/no-first-page`;
    while ((await fetch(path, { method: "PUT", headers, body })).status === 202);
    await tab.page.reload();
    await tab.card("History").getByText("/r/a").click();
    const place = tab.card("Result").getByText(/^Rows /);
    assert.equal(await place.textContent(), "Rows 1 to 2 of 2");
    assert.ok(await tab.page.getByRole("button", { name: "Previous" }).isDisabled());
  });

  test("an empty string is named", async () => {
    await tab.run("keys", "string(/json/alike/_[2])");
    await tab.card("Result").getByText("The answer is an empty string.").waitFor();
    assert.equal(await tab.card("Result").locator("output").count(), 0);
  });

  test("a number stays on one line beside a long text", async () => {
    await tab.run("keys", `for $a in /json/alike return [5775.95, '${"word ".repeat(400)}']`);
    const number = tab.card("Result").locator("td.number .value");
    assert.equal(await number.evaluate((value) => value.getClientRects().length), 1);
  });

  test("JSON values that have the same text look different", async () => {
    await tab.run("keys", "/json/alike/_");
    const values = tab.card("Result").locator(".node .value");
    await values.first().waitFor();
    const expected = ["null", '""', "[]", "{}", "1", '"1"', String.raw`"a\"\\\n"`];
    assert.deepEqual(await values.allTextContents(), expected);
  });

  test("text from a document or a query is never markup", async () => {
    /** @param {import("playwright-core").Locator} place */
    const expectText = async (place) => {
      await place.getByText(MARKUP).first().waitFor();
      assert.equal(await tab.page.locator("main :is(img, script, b)").count(), 0);
    };
    for (const query of [
      "string(//@t)",
      "//a",
      "//@t",
      "//a/string()",
      `concat('${MARKUP}', '')`,
    ]) {
      await tab.run("markup", query);
      await expectText(tab.card("Result"));
    }
    await expectText(tab.card("History"));
    await tab.run("markup", `'${MARKUP}' ]`);
    await expectText(tab.page.getByRole("alert"));
    await tab.run("keys", "//*");
    await expectText(tab.card("Result"));
    await tab.photograph("markup");
    await tab.go("Documents");
    await tab.go("keys");
    await expectText(tab.card("Names"));
    assert.deepEqual(tab.faults, []);
    await assert.rejects(tab.page.evaluate("document.body.innerHTML = '<b></b>'"), /TrustedHTML/);
    tab.faults = [];
  });

  test("a query whose reply is lost is sent again under its ID", async () => {
    /** @type {string[]} */
    const sent = [];
    await tab.page.route("**/v1/queries/*", async (route) => {
      if (sent.push(route.request().url()) > 1) return route.continue();
      await route.fetch();
      await route.abort();
    });
    await tab.run("chain", "count(//v[v])");
    assert.equal(await tab.scalar(), "999");
    assert.ok(sent.length > 1);
    assert.equal(new Set(sent).size, 1);
  });

  test("a retry is announced", async () => {
    await tab.page.route("**/v1/queries/*", (route) => route.abort());
    await tab.run("chain", "count(//v)");
    await tab.page.getByText(/Trying again.*out of reach/).waitFor();
    await tab.page.unrouteAll();
    assert.equal(await tab.scalar(), "1000");
    assert.equal(await tab.page.getByText("Trying again").count(), 0);
  });

  test("an answer never stands under another text, after an edit, a reload or Back", async () => {
    await tab.run("chain", "count(//v)");
    assert.equal(await tab.scalar(), "1000");
    await tab.go("Cluster");
    await tab.card("Nodes").waitFor();
    await tab.go("Query");
    await tab.run("forum", "count(//post)");
    assert.equal(await tab.scalar(), String(POSTS));
    await tab.editor.fill("count(//draft)");
    await tab.page.getByText("Shown below, from forum:count(//post)").waitFor();
    await tab.page.reload();
    await tab.card("History").getByText("count(//post)").waitFor();
    assert.equal(await tab.editor.inputValue(), "count(//draft)");
    assert.equal(await tab.card("Result").count(), 0);
    await tab.page.goBack();
    await tab.page.goBack();
    assert.equal(await tab.scalar(), "1000");
    assert.equal(await tab.editor.inputValue(), "count(//v)");
    assert.equal(await tab.document.inputValue(), "chain");
    await tab.page.getByText("Not run yet:count(//draft)").waitFor();
  });

  test("a reload keeps the chosen version, before and after a run", async () => {
    await tab.document.selectOption("chain");
    await tab.editor.fill("count(//v)");
    await tab.page.getByLabel("Version").fill("1");
    await tab.page.reload();
    await tab.press("Run");
    assert.equal(await tab.scalar(), "1");
    await tab.page.reload();
    assert.equal(await tab.scalar(), "1");
    assert.equal(await tab.page.getByLabel("Version").inputValue(), "1");
  });

  test("a deleted document stays chosen, and is marked", async () => {
    await cluster.call("PUT", "documents/passing", "<v/>");
    await tab.page.reload();
    await tab.document.selectOption("passing");
    await tab.editor.fill("count(//v)");
    await cluster.change("DELETE", "documents/passing");
    await tab.page.reload();
    await tab.page.getByText("There is no document named passing").waitFor();
    await tab.press("Run");
    await tab.page.getByText("NO_SUCH_DOCUMENT").waitFor();
  });

  test("choosing from the history keeps a draft that wasn't run", async () => {
    await tab.run("chain", "count(//v)");
    assert.equal(await tab.scalar(), "1000");
    await tab.document.selectOption("forum");
    await tab.editor.fill("count(//draft)");
    await tab.card("History").getByText("count(//v)").click();
    assert.equal(await tab.scalar(), "1000");
    await tab.editor.fill("count(//v[v])");
    await tab.press("Restore");
    assert.equal(await tab.editor.inputValue(), "count(//draft)");
    assert.equal(await tab.document.inputValue(), "forum");
    await tab.page.getByText("Not run yet:count(//v[v])").waitFor();
    await tab.photograph("drafts");
  });

  test("choosing from the history keeps a text that was refused", async () => {
    await tab.run("chain", "count(//v)");
    assert.equal(await tab.scalar(), "1000");
    await tab.run("chain", "count(//v[");
    await tab.page.getByRole("alert").waitFor();
    await tab.card("History").getByText("count(//v)").click();
    await tab.page.getByText("Not run yet:count(//v[").waitFor();
  });

  test("a plan that comes late doesn't show under a newer text", async () => {
    await tab.editor.fill("count(//v)");
    /** @type {import("playwright-core").Route[]} */
    const held = [];
    await tab.page.route("**/v1/explain", (route) => held.push(route));
    const asked = tab.page.waitForRequest("**/v1/explain");
    await tab.press("Explain");
    await asked;
    await tab.editor.fill("count(//v[v])");
    await tab.page.waitForRequest("**/v1/explain");
    for (const route of held) await route.fulfill({ json: { plan: "late" } });
    await tab.press("Run");
    await tab.scalar();
    assert.equal(await tab.card("Plan").count(), 0);
  });

  test("an answer shows the parameters that another client gave it", async () => {
    const query = "declare variable $n external; count(//post[@n = $n])";
    await fetch(`${cluster.url}/v1/queries/given`, {
      method: "PUT",
      headers: { Authorization: `Bearer ${reader.token}` },
      body: JSON.stringify({ document: "forum", query, parameters: { n: [1, 2, 3, 4, 5, 6] } }),
    });
    await tab.page.goto(`${cluster.url}/#query?id=given`);
    await tab.card("Result").getByText("$n := (1, 2, 3, 4, 5, … 6 in all)").waitFor();
  });

  test("parameters are sent with every digit", async () => {
    await tab.page.getByLabel("Parameters").fill(`{"n": ${LONG}}`);
    await tab.run("forum", "declare variable $n external; count(/forum[@big = $n])");
    assert.equal(await tab.scalar(), "1");
  });

  test("a past query comes back with its own parameters", async () => {
    const query = "declare variable $least external; $least + 1";
    for (const least of [900, 5]) {
      await tab.page.getByLabel("Parameters").fill(`{"least": ${least}}`);
      await tab.run("forum", query);
      await tab.card("Result").getByText(`$least := ${least}`).waitFor();
    }
    await tab.page.reload();
    await tab.card("History").getByRole("button", { name: query }).nth(1).click();
    await tab.card("Result").getByText("$least := 900").waitFor();
    assert.equal(await tab.page.getByLabel("Parameters").inputValue(), '{"least": 900}');
  });

  test("a past query by position keeps its version", async () => {
    const query = "count(//*[has-position(., 7)]) + 40";
    await tab.run("chain", query);
    await tab.scalar();
    await tab.card("History").getByRole("button", { name: query }).click();
    assert.equal(await tab.page.getByLabel("Version", { exact: true }).inputValue(), "2");
  });

  test("so does one that a reload brings back", async () => {
    await tab.run("chain", "count(//*[has-position(., 7)]) + 41");
    await tab.scalar();
    await tab.page.reload();
    await tab.scalar();
    assert.equal(await tab.page.getByLabel("Version", { exact: true }).inputValue(), "2");
  });

  test("choosing from the history keeps parameters that weren't run", async () => {
    const query = "declare variable $least external; $least + 2";
    await tab.page.getByLabel("Parameters").fill('{"least": 1}');
    await tab.run("forum", query);
    assert.equal(await tab.scalar(), "3");
    await tab.page.getByLabel("Parameters").fill('{"least": 77}');
    await tab.card("History").getByRole("button", { name: query }).click();
    await tab.press("Restore");
    assert.equal(await tab.page.getByLabel("Parameters").inputValue(), '{"least": 77}');
  });

  test("the form gets its last query from the ledger, and nothing after a purge", async () => {
    const query = "declare variable $who external; count(//p[@by = ($who, 'erased-text')])";
    await cluster.call("PUT", "documents/erasable", "<r><p by='erased-value'/></r>");
    await tab.page.reload();
    await tab.page.getByLabel("Parameters").fill('{"who": "erased-value"}');
    await tab.run("erasable", query);
    assert.equal(await tab.scalar(), "1");
    const { url } = cluster;
    const address = tab.page.url();
    await tab.go("Cluster");
    await tab.card("Nodes").waitFor();
    await tab.go("Query");
    await tab.page.waitForFunction(() => document.querySelector("textarea")?.value);
    assert.equal(await tab.editor.inputValue(), query);
    assert.equal(await tab.page.getByLabel("Parameters").inputValue(), '{"who": "erased-value"}');

    await cluster.change("DELETE", "documents/erasable");
    let purge = await cluster.change("POST", "documents/erasable/purge");
    while (purge.state !== "done")
      purge = await cluster.call("POST", "documents/erasable/purge/wait");
    for (const place of [`${url}/#query`, address]) {
      await tab.page.goto(place);
      await tab.page.reload();
      await tab.card("History").getByText("No queries yet.").waitFor();
      const values = await tab.page.evaluate(() => [
        ...Object.values(sessionStorage),
        ...Array.from(document.querySelectorAll("textarea, input"), (it) =>
          Reflect.get(it, "value"),
        ),
      ]);
      assert.doesNotMatch(values.join(), /erased/);
    }
  });

  test("a string that spells doc( doesn't close its nodes", async () => {
    await tab.run("markup", "//a[@t != 'doc (']");
    await tab.press("Children");
    await tab.page.getByRole("list", { name: "Children" }).getByText("@t").waitFor();
  });

  test("the latest version is queried as the latest", async () => {
    await tab.go("Documents");
    await tab.go("Query it");
    await tab.editor.waitFor();
    assert.equal(await tab.page.getByLabel("Version", { exact: true }).inputValue(), "");
  });

  test("a long leaf can be read to its end", async () => {
    await cluster.call("PUT", "documents/novel", `<r><p>${"word ".repeat(100)}finis</p></r>`);
    await tab.page.reload();
    await tab.run("novel", "//p");
    await tab.press("Whole text");
    await tab.card("Result").getByText("finis").waitFor();
    await cluster.change("DELETE", "documents/novel");
  });

  test("a long array stays JSON when it is read to its end", async () => {
    const numbers = JSON.stringify(Array.from({ length: 100 }, (_, at) => at));
    await cluster.call("PUT", "documents/series?format=json", `{"xs":${numbers}}`);
    await tab.page.reload();
    await tab.run("series", "//xs");
    await tab.press("Whole text");
    await tab.card("Result").getByText(numbers).waitFor();
    await cluster.change("DELETE", "documents/series");
  });

  test("a long attribute can be read to its end", async () => {
    await cluster.call("PUT", "documents/titled", `<r><p t="${"word ".repeat(100)}finis"/></r>`);
    await tab.page.reload();
    await tab.run("titled", "//p");
    await tab.press("Whole text");
    await tab.card("Result").getByText("finis").waitFor();
    await cluster.change("DELETE", "documents/titled");
  });

  test("opening a node adds nothing to the history", async () => {
    await tab.run("markup", "//a[@t]");
    await tab.press("Children");
    await tab.page.getByRole("list", { name: "Children" }).getByText("@t").waitFor();
    await tab.page.reload();
    const entries = tab.card("History").getByRole("button");
    await entries.first().waitFor();
    assert.equal(await entries.count(), 1);
  });

  test("paging goes to any row, and back from there", async () => {
    await tab.run("forum", "//post/number(@n)");
    await tab.page.getByLabel("Go to row").fill("10201");
    await tab.page.getByLabel("Go to row").press("Enter");
    await tab.page.getByText("Rows 10,201 to 10,250 of 10,250").waitFor();
    await tab.press("Previous");
    await tab.page.getByText("Rows 10,101 to 10,200 of 10,250").waitFor();
    assert.equal(await tab.card("Result").locator("td").first().textContent(), "10100");
  });

  test("a table on the screen outlasts its version's retention", async () => {
    await cluster.call("PUT", "documents/kept", `<r>${"<a/>".repeat(150)}</r>`);
    await cluster.change("PUT", "documents/kept/retention", '{"keepVersions": 1}');
    await tab.page.reload();
    const renewal = tab.page.waitForResponse(
      (reply) => reply.request().method() === "GET" && reply.url().endsWith("hold=true"),
    );
    await tab.run("kept", "//a");
    await tab.page.getByText("Rows 1 to 100 of 150").waitFor();
    await cluster.call("PUT", "documents/kept", "<r/>");
    assert.ok((await renewal).ok());
    await tab.press("Next");
    await tab.page.getByText("Rows 101 to 150 of 150").waitFor();
    await cluster.change("DELETE", "documents/kept");
  });

  test("a refused text leaves nothing to be labelled as shown", async () => {
    await tab.run("forum", "count(");
    await tab.page.locator("mark").waitFor({ state: "attached" });
    await tab.editor.fill("count(//post)");
    assert.equal(await tab.page.getByText("Shown below").count(), 0);
  });

  test("a node opens to its children and ancestors, at any depth", async () => {
    /** @param {string} name */
    const list = (name) => tab.page.getByRole("list", { name });
    await tab.run("chain", "(//v)[900]");
    await tab.press("Ancestors");
    await list("Ancestors").getByText("depth 899").waitFor();
    await tab.press("More");
    const far = list("Ancestors").getByRole("listitem").filter({ hasText: "depth 700" });
    await far.getByRole("button", { name: "Children" }).click();
    await list("Children").getByText("depth 701").waitFor();
    await tab.run("markup", "//a[@t]");
    await tab.card("Result").getByText("markup v1").waitFor();
    await tab.press("Children");
    await list("Children").getByText("@t").waitFor();
    assert.deepEqual(await list("Children").locator(".value").allTextContents(), [MARKUP, MARKUP]);
    await tab.photograph("node");
  });

  test("an outline folds a recursion, and shows samples as text", async () => {
    await tab.go("Documents");
    await tab.go("chain");
    await tab.card("Outline").getByText("(as above)").waitFor();
    assert.deepEqual(await tab.card("Outline").locator("td.number").allTextContents(), [
      "1",
      "1",
      "998",
    ]);
    await tab.go("markup");
    await tab.card("Outline").getByText("@t").waitFor();
    assert.deepEqual(await tab.card("Outline").locator(".value").allTextContents(), [
      "",
      MARKUP,
      MARKUP,
    ]);
    await tab.photograph("outline");
  });

  test("a reload keeps a recorded error", async () => {
    await tab.run("forum", "sum(//post)");
    await tab.card("History").getByText("failed").waitFor();
    await tab.page.reload();
    await tab.page.getByText("NOT_A_NUMBER").waitFor();
  });

  test("a key keeps its spaces", async () => {
    await cluster.call("PUT", "documents/spaces?format=json", '{"a  b": 1}');
    await tab.page.reload();
    await tab.run("spaces", "/*/*");
    assert.match(await tab.page.locator(".node code").innerText(), /a {2}b/);
    await cluster.change("DELETE", "documents/spaces");
  });

  test("the history marks a query that failed", async () => {
    await tab.run("chain", "count(//v)");
    assert.equal(await tab.scalar(), "1000");
    await tab.run("forum", "sum(//post)");
    const failed = tab.card("History").getByRole("button", { name: "failed" });
    assert.match((await failed.textContent()) ?? "", /^sum\(\/\/post\)/);
  });

  test("a download goes on through another query and another page", async () => {
    await tab.run("forum", "//post/string(@n)");
    const held = new Promise((resolve) => tab.page.route(/offset=/, resolve, { times: 1 }));
    const saved = tab.download("CSV");
    const request = /** @type {import("playwright-core").Route} */ (await held);
    await tab.run("chain", "count(//v)");
    assert.equal(await tab.scalar(), "1000");
    await tab.go("Cluster");
    await tab.card("Nodes").waitFor();
    await tab.page.getByText("Downloading forum-v1.csv: 0 of 10,250 rows").waitFor();
    await tab.photograph("download");
    await request.continue();
    assert.equal((await saved).trim().split("\n").length, 1 + POSTS);
  });

  test("the cluster page doesn't stay green while its coordinator hangs", async () => {
    await tab.go("Cluster");
    await tab.page.getByText("no data is at risk").waitFor();
    const held = new Promise((resolve) => tab.page.route("**/v1/status", resolve, { times: 1 }));
    await tab.page.getByText("the cluster's state is unknown").waitFor();
    assert.equal(await tab.page.locator(".verdict.good").count(), 0);
    await /** @type {import("playwright-core").Route} */ (await held).continue();
    await tab.page.getByText("no data is at risk").waitFor();
  });

  test("a running query shows a live timeline, and can be cancelled", async () => {
    await frozen(cluster.workers, async () => {
      await tab.run("forum", "count(//post[@n > 5])");
      await tab.card("Timeline").getByText("superstep 1 · 0 of").waitFor();
      await tab.photograph("running");
      await tab.press("Cancel");
      await tab.page.getByText("QUERY_CANCELLED").waitFor();
    });
    await tab.card("History").getByText("cancelled").waitFor();
  });

  test("the timeline shows a frozen worker as a straggler, and who took over", async () => {
    // The scheduler chooses the copy, so every worker stays frozen until it has hedged the task.
    const chosen = await frozen(cluster.workers, async () => {
      await tab.run("forum", "count(//post[@n > 7])");
      await tab.page.locator("[data-worker] .hedge").first().waitFor();
      const id = await tab.page
        .locator("[data-worker]:has(.straggler)")
        .getAttribute("data-worker");
      for (const worker of cluster.workers) {
        if (worker.id !== id) process.kill(worker.pid, "SIGCONT");
      }
      assert.equal(await tab.scalar(), String(POSTS - 8));
      return id;
    });
    assert.ok(await tab.page.locator(`[data-worker="${chosen}"] .straggler`).count());
    assert.match((await tab.card("Timeline").textContent()) ?? "", /[1-9]\d* hedged/);
    await tab.photograph("straggler");
  });

  test("a page may connect to the cluster's coordinators, and nowhere else", async () => {
    const policy = (await fetch(cluster.url)).headers.get("Content-Security-Policy") ?? "";
    assert.equal(policy.split("connect-src 'self' ")[1], cluster.urls.toSorted().join(" "));
  });

  test("a result's nodes open after an append has pushed its version out", async () => {
    await cluster.call("PUT", "documents/log", "<r><e><old/></e></r>");
    await cluster.change("PUT", "documents/log/retention", '{"keepVersions": 1}');
    await tab.page.reload();
    await tab.run("log", "//e");
    await tab.page.getByText("Rows 1 to 1 of 1").waitFor();
    await cluster.call("POST", "documents/log/append?under=//e", "<r><new/></r>");
    await tab.press("Children");
    const children = tab.page.getByRole("list", { name: "Children" });
    await children.getByText("<old>").waitFor();
    assert.equal(await children.getByRole("listitem").count(), 1);
    await cluster.change("DELETE", "documents/log");
  });

  test("another client's parameters come back whole, with every digit", async () => {
    const query = "declare variable $n external; declare variable $s external; count(($n, $s))";
    const parameters = `{"n": [1, 2, 3, 4, 5, ${LONG}], "s": "a,\\"b:c"}`;
    await fetch(`${cluster.url}/v1/queries/whole`, {
      method: "PUT",
      headers: { Authorization: `Bearer ${reader.token}` },
      body: `{"document": "chain", "query": "${query}", "parameters": ${parameters}}`,
    });
    await tab.page.goto(`${cluster.url}/#query?id=whole`);
    assert.equal(await tab.scalar(), "7");
    assert.equal(await tab.page.getByLabel("Parameters").inputValue(), parameters);
    assert.equal(await tab.page.getByText("Shown below").count(), 0);
  });

  test("an error goes when any field corrects it", async () => {
    await tab.run("chain", "declare variable $n external; $n");
    await tab.page.getByRole("alert").waitFor();
    await tab.page.getByLabel("Parameters").fill('{"n": 1}');
    assert.equal(await tab.page.getByRole("alert").count(), 0);
    await tab.page.getByLabel("Parameters").fill("");
    await tab.page.getByLabel("Version", { exact: true }).fill("99");
    await tab.editor.fill("count(//v)");
    await tab.press("Run");
    await tab.page.getByText("NO_SUCH_VERSION").waitFor();
    await tab.page.getByLabel("Version", { exact: true }).fill("1");
    assert.equal(await tab.page.getByRole("alert").count(), 0);
  });

  test("the history learns that a query which nobody watches has ended", async () => {
    const running = tab.card("History").getByText("running");
    await frozen(cluster.workers, async () => {
      await tab.run("forum", "count(//post[@n > 11])");
      await running.waitFor();
      await tab.go("Query");
      await tab.card("Timeline").waitFor({ state: "detached" });
      await running.waitFor();
    });
    await running.waitFor({ state: "detached" });
  });

  test("drafts outlast a token, but only for the same user", async () => {
    await tab.editor.fill("count(//draft)");
    let { id } = reader;
    for (const [user, draft] of [
      [`analyst${users}`, "count(//draft)"],
      ["stranger", ""],
    ]) {
      await cluster.call("DELETE", `admin/tokens/${id}`);
      await tab.page.reload();
      await tab.page.getByText("TOKEN_INVALID").waitFor();
      const next = await cluster.call(
        "POST",
        "admin/tokens",
        JSON.stringify({ user, role: "read" }),
      );
      id = next.id;
      await tab.signIn(next.token);
      assert.equal(await tab.editor.inputValue(), draft);
    }
  });

  test("a value keeps its spaces, and a word stays whole beside a long text", async () => {
    await cluster.call("PUT", "documents/wide", "<r><p>a  b</p></r>");
    await tab.page.reload();
    await tab.run("wide", "//p");
    assert.equal(await tab.page.locator(".node .value").innerText(), "a  b");
    await tab.run("wide", `for $p in //p return ['Amsterdam', '${"word ".repeat(400)}']`);
    const word = tab.card("Result").getByText("Amsterdam", { exact: true }).last();
    assert.equal(await word.evaluate((value) => value.getClientRects().length), 1);
    await cluster.change("DELETE", "documents/wide");
  });

  test("the documents come back after a network cut", async () => {
    await tab.page.context().setOffline(true);
    await tab.go("Documents");
    await tab.page.getByText("UNREACHABLE").waitFor();
    await tab.page.context().setOffline(false);
    await tab.card("Outline").getByRole("table").waitFor();
    assert.equal(await tab.page.getByRole("alert").count(), 0);
  });

  test("a projection is listed, and named by the query that read it and by its analysis", async () => {
    const rows = "<p by='b' n='2'/><p by='a' n='1'/><p by='b' n='3'/>";
    await cluster.call("PUT", "documents/keyed", `<r>${rows}</r>`);
    const definition = '{"rows": "//p", "key": "@by"}';
    await tab.page.goto(`${cluster.url}/#documents?document=keyed`);
    await tab.card("Projections").getByText("None.").waitFor();
    const { id } = await cluster.call("POST", "documents/keyed/projections", definition);
    const row = tab.card("Projections").getByRole("row", { name: `${id} ready` });
    assert.match(await row.innerText(), /\/\/p\s+@by\s+3\s+[\d.]+ K?B\s+0\s+a user/);
    await tab.photograph("projections");
    await tab.go("Query it");
    await tab.editor.fill("count(distinct-values(//p[@n > 1]/@by))");
    await tab.press("Analyze");
    assert.equal(await tab.scalar(), "1");
    await tab.card("Result").getByRole("link", { name: id }).waitFor();
    await tab.card("Analysis").getByText(id).waitFor();
    await tab.photograph("analysis");
    await cluster.change("DELETE", "documents/keyed");
  });

  test("a query goes on through another coordinator when the page's is frozen", async () => {
    await frozen(cluster.coordinators.slice(0, 1), async () => {
      await tab.run("chain", "count(//v) + 1");
      assert.equal(await tab.scalar(), "1001");
      await tab.page.getByText("It goes on through").waitFor();
    });
  });

  test("a running query, its pages and its download outlast the page's coordinator", async () => {
    await frozen(cluster.workers, async () => {
      await tab.run("forum", "//post[@n > 49]/number(@n)");
      await tab.card("Timeline").getByText("superstep 1 · 0 of").waitFor();
      const [victim] = cluster.coordinators;
      assert.ok(victim);
      process.kill(victim.pid, "SIGKILL");
    });
    await tab.press("Next");
    await tab.page.getByText("Rows 101 to 200 of 10,200").waitFor();
    assert.equal((await tab.download("CSV")).trim().split("\n").length, 1 + 10_200);
    await tab.photograph("failover");
    await tab.go("Documents");
    await tab.card("Outline").getByRole("table").waitFor();
    cluster.up();
  });

  test("the cluster page follows a worker's death and return", async () => {
    await tab.go("Cluster");
    await tab.page.getByText("no data is at risk").waitFor();
    const victim = cluster.workers[0];
    assert.ok(victim);
    process.kill(victim.pid, "SIGKILL");
    await tab.page.getByRole("row", { name: `${victim.id} down` }).waitFor();
    await tab.page.getByText("fewer than three copies").waitFor();
    await tab
      .card("Copies and repair")
      .getByText(/^0 of \d+ chunks restored/)
      .waitFor();
    await tab.photograph("cluster");
    cluster.up();
    await tab.page.getByText("nothing to repair").waitFor();
  });
});
