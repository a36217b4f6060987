// Puts made-up data and a light load on the cluster, and saves pictures of the console and of a namespace's page.
// After `scripts/test console`, run:
//   FRESHET_TEST_CHROMIUM=$(which chromium) NODE_PATH=target/tools/browser/node_modules \
//     tests/clients/run target/release/freshet --latency 100-200 -- node tests/clients/console/screenshot.cjs docs/console.png docs/console-namespace.png
const { setTimeout: sleep } = require("node:timers/promises");
const { urls, launch, signIn, post } = require("./browser.cjs");

const ROWS = {
  "acme.contracts": 60_000, "globex.discovery": 34_000, "acme.case-law": 21_000, "initech.tickets": 12_500,
  "hooli.patents": 8_200, "umbrella.filings": 5_100, "globex.email": 2_900, "initech.wiki": 1_400,
  "wayne.board-minutes": 640, "stark.policies": 210, "hooli.sandbox": 35,
};
const TITLES = ["Master services agreement", "Mutual non-disclosure", "Office lease", "Data processing addendum", "Software licence"];
const BATCH_ROWS = 2000;

const names = Object.keys(ROWS);
const below = (limit) => Math.floor(Math.random() * limit);
const vector = () => Array.from({ length: 128 }, () => (below(2000) - 1000) / 1000);
const row = (id) => ({ id, vector: vector(), title: TITLES[below(TITLES.length)], year: 2015 + below(12) });
const write = (name, first, rows, url) =>
  post(name, { upsert_rows: Array.from({ length: rows }, (_, n) => row(first + n)), distance_metric: "cosine_distance" }, url);
const query = (top_k) => ({ top_k, filters: ["year", "Gte", 2022], include_attributes: true, rank_by: ["vector", "ANN", vector()] });

async function main() {
  await Promise.all(names.map(async (name) => {
    for (let first = 0; first < ROWS[name]; first += BATCH_ROWS) await write(name, first, Math.min(BATCH_ROWS, ROWS[name] - first));
  }));
  const [popular, anyNode] = [() => names[below(1 + below(names.length))], () => urls[below(urls.length)]];
  setInterval(() => post(`${popular()}/query`, query(10), anyNode()), 8);
  setInterval(() => { const name = names[below(4)]; write(name, ROWS[name] + below(5000), 10, anyNode()); }, 80);
  await sleep(10_000);

  const browser = await launch();
  const page = await browser.newPage({ viewport: { width: 1280, height: 900 } });
  await page.goto(`${urls[0]}/console`);
  await signIn(page);
  await sleep(60_000);
  await page.screenshot({ path: process.argv[2], fullPage: true });
  await page.getByRole("button", { name: names[0] }).click();
  await page.getByRole("button", { name: "Find similar" }).first().click();
  await page.locator("#results").getByText("$dist").waitFor();
  await page.screenshot({ path: process.argv[3], fullPage: true });
  await browser.close();
  process.exit();
}

main();
