// The console in a real browser, against a real cluster.
const assert = require("node:assert/strict");
const { after, before, test } = require("node:test");
const { urls, key, launch, signIn, post } = require("./browser.cjs");

const MARKUP = `<img src=x onerror="window.injected=1"></td><script>window.injected=1</script>`;
let browser;

before(async () => {
  browser = await launch();
  const rows = [0, 1, 2].map((id) => ({ id, vector: [[0, 0], [9, 9], [8, 8]][id], title: `lease ${id}` }));
  await post("leases", { upsert_rows: rows, distance_metric: "euclidean_squared" });
  const markup = JSON.stringify(MARKUP);
  await post("hostile", `{"upsert_rows": [{"id": 1},
    {"id": 18446744073709551615, ${markup}: ${markup}, "__proto__": [${markup}], "constructor": "x"}]}`);
});
after(() => browser.close());

/** Runs `body` on a fresh page, which must raise no error, break no policy and call only its node. */
function scenario(name, body) {
  test(name, async () => {
    const page = await browser.newPage();
    page.setDefaultTimeout(60_000);
    const complaints = [];
    page.on("pageerror", (error) => complaints.push(error.message));
    page.on("console", (message) => /Content.Security.Policy|Trusted/i.test(message.text()) && complaints.push(message.text()));
    page.on("request", (request) => {
      if (!request.url().startsWith(`${urls[1]}/`) || request.url().includes(key)) complaints.push(request.url());
    });
    await page.goto(`${urls[1]}/console`);
    await body(page);
    assert.deepEqual(complaints, []);
    assert.equal(await page.evaluate(() => window.injected), undefined);
    await page.close();
  });
}

const cells = (page, table) =>
  page.locator(`${table} tr`).evaluateAll((rows) => rows.map((row) => [...row.cells].map((cell) => cell.textContent)));

async function browse(page, namespace) {
  await signIn(page);
  await page.getByRole("button", { name: namespace }).click({ delay: 1500 }); // Outlasts a redraw.
  await page.waitForSelector("#results table");
}

scenario("nothing is shown without the key, and nothing is kept of it", async (page) => {
  await signIn(page, "wrong");
  await page.getByText("the API key is missing or wrong").waitFor();
  assert.doesNotMatch(await page.content(), /leases|node-0/);
  await browse(page, "leases");
  assert.equal(await page.evaluate(() => localStorage.length + sessionStorage.length + document.cookie.length), 0);
  await page.click("#sign-out");
  assert.doesNotMatch(await page.content(), /lease \d|leases|node-0/);
  assert.equal(await page.inputValue("#key"), "");
});

scenario("nodes, namespaces and latency follow the cluster", async (page) => {
  await signIn(page);
  await page.getByText("3 of 3 nodes ready").waitFor();
  const nodes = (await cells(page, "#nodes")).slice(1).map((row) => row.slice(0, 3));
  assert.deepEqual(nodes, urls.map((url, index) => [`node-${index}`, url, "ready"]));

  await post("later", { upsert_rows: Array.from({ length: 1234 }, (_, id) => ({ id })) });
  await page.fill("#filter", "lat");
  await page.locator("#namespaces").getByText("1,234").waitFor();
  const [, ...shown] = await cells(page, "#namespaces");
  assert.match(shown.join("\n"), /^later,node-\d,–,–,1,234,[\d.]+ KiB,[^\n]*$/);

  const load = setInterval(() => post("leases/query", { top_k: 1 }), 100);
  await page.locator("#queries-now").getByText(/p99 [\d.,]+ ms/).waitFor().finally(() => clearInterval(load));
  assert.match(await page.getAttribute("#queries-chart path.p99_ms", "d"), /^M[\d.]+ [\d.]+/);
});

scenario("a click opens a namespace's page in view, and the back button returns", async (page) => {
  await page.setViewportSize({ width: 1280, height: 720 });
  await browse(page, "leases");
  assert.equal(await page.isVisible("#nodes"), false);
  assert.ok((await page.locator("#results td").first().boundingBox()).y < 720);
  await page.locator("#schema").getByText("title").waitFor();
  assert.deepEqual((await cells(page, "#schema")).slice(1).map((row) => row.slice(0, 2).join()).sort(), ["id,uint", "title,string", "vector,[2]f32"]);
  assert.match(await page.textContent("#facts"), /^Rows3Size.*Ownernode-\d$/);
  await page.reload();
  await signIn(page);
  await page.locator("#results").getByText("lease 2").waitFor();
  await page.goBack();
  await page.waitForSelector("#nodes");
  assert.equal(await page.isVisible("#results"), false);
});

scenario("idle namespaces are listed by their prefix, a page at a time", async (page) => {
  const names = Array.from({ length: 105 }, (_, number) => `matter-${1000 + number}`);
  for (let first = 0; first < names.length; first += 15) {
    await Promise.all(names.slice(first, first + 15).map((name) => post(name, { upsert_rows: [{ id: 1 }, { id: 2 }] })));
  }
  // A namespace takes minutes to fall idle, and then the status lacks it.
  await page.route("**/admin/status", async (route) => {
    const response = await route.fetch();
    const status = await response.json();
    await route.fulfill({ response, json: { ...status, namespaces: status.namespaces.filter(({ name }) => name === names[0]) } });
  });
  await signIn(page);
  await page.fill("#filter", "matter-");
  await page.getByText("99 so far whose names begin with “matter-”.").waitFor();
  await page.click("#idle-more");
  await page.getByText("104 whose names").waitFor();
  assert.deepEqual((await cells(page, "#idle")).slice(1).map(([name]) => name), names.slice(1));
  await page.getByRole("button", { name: names[104] }).click();
  await page.locator("#outcome").getByText("2 rows").waitFor();
  await page.unrouteAll({ behavior: "wait" });
});

scenario("a namespace's slow queries are shown with their longest steps", async (page) => {
  const query = { node: "node-0", time: "2027-01-02T03:04:05.000000000Z", status: 200, total_ms: 612.3, stages: { cpu_ms: 9, bucket_ms: 600, disk_ms: 0 } };
  await page.route("**/admin/status", async (route) => {
    const response = await route.fetch();
    const slow_queries = ["leases", "other"].map((namespace) => ({ namespace, ...query }));
    await route.fulfill({ response, json: { ...(await response.json()), slow_queries } });
  });
  await browse(page, "leases");
  assert.deepEqual((await cells(page, "#slow")).slice(1), [["2027-01-02 03:04:05 UTC", "200", "612 ms", "bucket 600, cpu 9"]]);
  await page.unrouteAll({ behavior: "wait" });
});

scenario("a node that is not fenced is shown with the command that fences it", async (page) => {
  await page.route("**/admin/status", async (route) => {
    const response = await route.fetch();
    await route.fulfill({ response, json: { ...(await response.json()), unfenced: [{ name: "node-7" }] } });
  });
  await signIn(page);
  await page.locator("#health.bad").getByText("1 not fenced").waitFor();
  assert.equal(await page.textContent("#unfenced code"), "freshet fence node-7");
  await page.unrouteAll({ behavior: "wait" });
  await page.waitForSelector("#unfenced code", { state: "detached" });
});

scenario("a query shows its rows, its aggregates or its error", async (page) => {
  await browse(page, "leases");
  await page.getByRole("button", { name: "Find similar" }).nth(1).click();
  await page.locator("#results").getByText("$dist").waitFor();
  const ranked = (await cells(page, "#results")).slice(1).map((row) => row.slice(0, 3).join());
  assert.deepEqual(ranked, ["1,0,lease 1", "2,2,lease 2", "0,162,lease 0"]);

  await page.fill("#query-body", `{"aggregate_by": {"all": ["Count"]}}`);
  await page.click("#query button");
  await page.locator("#results").getByText("all").waitFor();
  assert.deepEqual(await cells(page, "#results"), [["all"], ["3"]]);

  await page.fill("#query-body", JSON.stringify({ top_k: 1, filters: ["<img src=x>", "Eq", 1] }));
  await page.click("#query button");
  assert.match(await page.textContent("#outcome.error"), /<img src=x>.*HTTP 400/);
});

scenario("keywords are highlighted, and with a similar row make a hybrid query", async (page) => {
  const texts = [`😀 Nothing here! ${MARKUP} gave notice.`, "Rent is due."];
  const schema = { text: { type: "string", full_text_search: true } };
  const rows = texts.map((text, id) => ({ id, text, vector: [id, 1] }));
  await post("clauses", { upsert_rows: rows, schema, distance_metric: "euclidean_squared" });
  await browse(page, "clauses");
  await page.fill("#query-words", "Notice");
  await page.press("#query-words", "Enter");
  await page.waitForSelector("#results mark");
  assert.deepEqual(await page.locator("#results mark").allTextContents(), ["notice"]);
  assert.equal(await page.textContent("#results td p"), `${MARKUP} gave notice.`);
  assert.equal((await cells(page, "#results")).length, 2);

  await page.getByRole("button", { name: "Find similar" }).click();
  await page.locator("#results").getByText("Rent is due.").waitFor();
  assert.match(await page.inputValue("#query-body"), /BM25[^]*ANN[^]*RRF/);
  assert.equal(await page.locator("#results mark").count(), 1);

  await page.fill("#query-body", `{"aggregate_by": {"rows": ["Count"]}, "group_by": ["id"]}`);
  await page.click("#query button");
  await page.locator("#results").getByText("rows").waitFor();
  assert.deepEqual(await cells(page, "#results"), [["id", "rows"], ["0", "1"], ["1", "1"]]);
});

scenario("markup in attributes stays text, and large ids keep their digits", async (page) => {
  await browse(page, "hostile");
  const [names, plain, hostile] = await cells(page, "#results");
  const expected = [[MARKUP, MARKUP], ["__proto__", JSON.stringify([MARKUP])], ["constructor", "x"], ["id", "18446744073709551615"]];
  assert.deepEqual(names.map((name, index) => [name, hostile[index]]).sort(), expected.sort());
  assert.deepEqual(plain, ["1", "–", "–", "–"]);
});

scenario("markup in the names of nodes stays text, and an outage is shown", async (page) => {
  await page.route("**/admin/status", async (route) => {
    const response = await route.fetch();
    await route.fulfill({ response, body: (await response.text()).replaceAll(/(node|indexer)-\d/g, JSON.stringify(MARKUP).slice(1, -1)) });
  });
  await signIn(page);
  for (const part of ["#nodes", "#namespaces", "#indexers"]) await page.locator(part).getByText(MARKUP).first().waitFor();
  await page.unrouteAll({ behavior: "wait" });
  await page.context().setOffline(true);
  await page.waitForSelector("main.stale");
  await page.context().setOffline(false);
  await page.getByText("3 of 3 nodes ready").waitFor();
});

test("the policy stops markup, scripts and calls to other hosts", async () => {
  const page = await browser.newPage();
  await page.goto(`${urls[1]}/console`);
  await assert.rejects(page.evaluate((markup) => (document.body.innerHTML = markup), MARKUP), /TrustedHTML/);
  await assert.rejects(page.evaluate(() => (document.createElement("script").text = "1")), /TrustedScript/);
  await assert.rejects(page.evaluate((url) => fetch(`${url}/livez`, { mode: "no-cors" }), urls[0]), /Failed to fetch/);
});
