// @ts-nocheck
// Signing in, and everything that is drawn from /admin/status.

const POLL_INTERVAL_MS = 1000;
const HISTORY_MS = 60_000;
/** A chart's line breaks where samples are further apart than this. */
const GAP_MS = 5000;
const MOST_NAMESPACES_SHOWN = 200;
const QUANTILES = ["p50_ms", "p99_ms"];

/** The last minute's replies, oldest first. Only the newest keeps its namespaces. */
let samples = /** @type {any[]} */ ([]);
/** Goes up when the key changes, so that replies to the old one are dropped. */
let session = 0;

async function watch(key) {
  const own = ++session;
  apiKey = key;
  while (own === session) {
    const outcome = document.hidden ? null : await call("admin/status").catch((error) => error);
    if (own !== session) return;
    if (outcome?.status === 401 || outcome?.status === 403) return signOut(key && outcome.message);
    if (outcome instanceof Error) showHealth(false, `No status: ${outcome.message}`);
    else if (outcome) showStatus(outcome);
    byId("console").classList.toggle("stale", outcome instanceof Error);
    await new Promise((resolve) => setTimeout(resolve, POLL_INTERVAL_MS));
  }
}

function signOut(reason) {
  const wasSignedIn = samples.length > 0;
  session++;
  [apiKey, samples] = ["", []];
  for (const id of ["totals", "nodes", "unfenced", "indexers", "namespaces"]) byId(id).replaceChildren();
  forgetIdle();
  forgetNamespace();
  // A link to a namespace still leads there after the first signing in.
  if (wasSignedIn) location.hash = "";
  byId("sign-in-error").textContent = reason;
  showConsole(false);
  byId("key").focus();
}

function showConsole(shown) {
  byId("console").hidden = byId("health").hidden = !shown;
  byId("sign-in").hidden = shown;
  byId("sign-out").hidden = !apiKey;
}

function showHealth(good, text) {
  Object.assign(byId("health"), { hidden: false, className: good ? "good" : "bad", textContent: text });
}

function showStatus({ nodes, indexers, namespaces, unfenced = [], slow_queries: slow = [] }) {
  const isFirst = byId("console").hidden;
  const now = performance.now();
  const loads = nodes.map((node) => node.load).filter(Boolean);
  samples = samples.filter(({ at }) => now - at < HISTORY_MS).map((sample) => ({ ...sample, namespaces: [], slow: [] }));
  samples.push({ at: now, nodes, loads, namespaces, slow });
  const ready = loads.filter((load) => load.ready).length;
  showConsole(true);
  const lost = unfenced.length ? `, ${unfenced.length} not fenced` : "";
  const outage = loads.some((load) => load.bucket_outage) ? ", the bucket is unreachable" : "";
  showHealth(ready === nodes.length && !lost && !outage, `${ready} of ${nodes.length} nodes ready${lost}${outage}`);
  byId("unfenced").replaceChildren(...unfenced.map(adviseFencing));
  byId("indexers").className = indexers.length ? "" : "bad";
  byId("indexers").textContent = indexers.length
    ? `Indexers: ${indexers.map((indexer) => indexer.name).join(", ")}`
    : "No indexer: backlogs grow until writes are refused";
  showTotals(loads);
  showNodes(nodes);
  showNamespaces();
  for (const kind of ["queries", "writes"]) showLatency(kind);
  if (isFirst) {
    listIdle();
    followLink();
  }
  showIdle();
  showNamespace();
}

/** @param {{name: string}} node */
function adviseFencing({ name }) {
  const advice = `${name} is lost and not fenced, so its namespaces take no writes. Once you know that its process has ended, run `;
  return element("p", { className: "error" }, advice, element("code", {}, `freshet fence ${name}`));
}

const failures = (load) => load.queries.failed_per_second + load.writes.failed_per_second;

const figureCard = (label, figure) => element("div", { className: "card" }, element("small", {}, label), element("strong", {}, figure));

function showTotals(loads) {
  const totals = [
    ["Queries a second", count, (load) => load.queries.per_second],
    ["Writes a second", count, (load) => load.writes.per_second],
    ["Failures a second", count, failures],
    ["Open namespaces", count, (load) => load.open_namespaces],
    ["Rows in them", count, (load) => load.rows],
    ["Backlog", size, (load) => load.backlog_bytes],
  ];
  byId("totals").replaceChildren(...totals.map(([label, format, measure]) => figureCard(label, format(sum(loads, measure)))));
}

function searchingCores(load, name) {
  const [before, now] = [samples.at(-2), samples.at(-1)];
  const earlier = before?.nodes.find((node) => node.name === name)?.load;
  const seconds = load.search_seconds_total - earlier?.search_seconds_total;
  return seconds >= 0 ? ((seconds * 1000) / (now.at - before.at)).toFixed(2) : NONE;
}

function showNodes(nodes) {
  const state = ({ load }) =>
    element("span", { className: load?.ready ? "good" : "bad" }, !load ? "silent" : load.ready ? "ready" : "not ready");
  const figure = (heading, cell) => [heading, ({ load, name }) => (load ? cell(load, name) : NONE), "number"];
  fillTable(byId("nodes"), [
    ["Node", (node) => element("b", {}, node.name)],
    ["Address", (node) => node.address],
    ["State", state],
    figure("Namespaces", (load) => count(load.open_namespaces)),
    figure("Follows", (load) => count(load.followed_namespaces)),
    figure("Rows", (load) => count(load.rows)),
    figure("Backlog", (load) => size(load.backlog_bytes)),
    figure("Cores searching", searchingCores),
    figure("In flight", (load) => count(load.requests_in_flight)),
    figure("Queued", (load) => count(load.queued_searches)),
    figure("Search wait", (load) => milliseconds(load.search_delay_ms)),
    figure("Queries/s", (load) => count(load.queries.per_second)),
    figure("Query p99", (load) => milliseconds(load.queries.p99_ms)),
    figure("Writes/s", (load) => count(load.writes.per_second)),
    figure("Failures/s", (load) => count(failures(load))),
  ], nodes.toSorted((left, right) => left.name.localeCompare(right.name, "en", { numeric: true })));
}

// Of several vector attributes, the cell shows the worst, and its tooltip shows all.
function measuredRecall({ recall }) {
  const audited = Object.entries(recall).filter(([, { measured }]) => measured !== null);
  if (audited.length === 0) return NONE;
  const [, worst] = audited.toSorted(([, left], [, right]) => left.measured - right.measured)[0];
  const describe = ([name, { measured, target, audits }]) => `${name}: ${measured} from ${count(audits)} audits; the target is ${target}`;
  return element("span", { title: audited.map(describe).join("\n") }, `${worst.measured.toFixed(3)} `, element("small", {}, `(${count(worst.audits)} audits)`));
}

function showNamespaces() {
  const [{ namespaces, loads }, wanted] = [samples.at(-1), byId("filter").value];
  const shown = namespaces
    .filter(({ name, owner }) => name.includes(wanted) || owner.includes(wanted))
    .sort((left, right) => right.logical_bytes - left.logical_bytes)
    .slice(0, MOST_NAMESPACES_SHOWN);
  const sized = ({ logical_bytes: bytes }) => {
    const fill = element("span", {});
    fill.style.width = `${(100 * bytes) / Math.max(shown[0].logical_bytes, 1)}%`;
    return element("span", {}, size(bytes), element("span", { className: "meter" }, fill));
  };
  fillTable(byId("namespaces"), [
    ["Name", ({ name }) => namespaceButton(name)],
    ["Owner", (line) => line.owner],
    ["Followers", (line) => (line.followers.join(", ") || NONE) + (line.pinned_replicas ? ` (pinned to ${line.pinned_replicas})` : "")],
    ["Parts", (line) => line.parts?.map((part) => `${part.node ?? "lost"}: ${size(part.bytes)} (${part.state})`).join(", ") || NONE],
    ["Rows", (line) => count(line.rows), "number"],
    ["Size", sized, "number"],
    ["Segments", (line) => count(line.segments), "number"],
    ["Backlog", (line) => (line.backlog_bytes ? size(line.backlog_bytes) : NONE), "number"],
    ["Recall", measuredRecall, "number"],
  ], shown);
  const open = count(sum(loads, (load) => load.open_namespaces));
  byId("shown").textContent = `${shown.length} of ${open} shown.`;
}

function shape(tag, attributes, ...children) {
  const made = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) made.setAttribute(name, value);
  made.append(...children);
  return made;
}

/** Nodes' quantiles cannot be added up, so each point is that of the slowest node. */
function showLatency(kind) {
  const slowest = ({ loads }, quantile) => Math.max(0, ...loads.map((load) => load[kind][quantile])) || null;
  const now = samples.at(-1);
  const highest = Math.max(1, ...samples.map((sample) => slowest(sample, "p99_ms")));
  const top = [1, 2, 4, 6, 10].map((step) => step * 10 ** Math.floor(Math.log10(highest))).find((top) => top >= highest);
  const [x, y] = [(at) => 596 - (536 * (now.at - at)) / HISTORY_MS, (value) => 112 - (104 * value) / top];
  const grid = [0, top / 2, top].flatMap((value) => [
    shape("line", { x1: 60, x2: 596, y1: y(value), y2: y(value) }),
    shape("text", { x: 52, y: y(value) + 4 }, `${count(value)} ms`),
  ]);
  const times = [45, 30, 15, 0].map((ago) => shape("text", { x: x(now.at - ago * 1000), y: 129 }, ago ? `−${ago} s` : "now"));
  const curve = (quantile) => {
    const points = samples.filter((sample) => slowest(sample, quantile));
    const step = (sample, index) =>
      `${sample.at - points[index - 1]?.at < GAP_MS ? "L" : "M"}${x(sample.at)} ${y(slowest(sample, quantile))}h0`;
    return shape("path", { class: quantile, d: points.map(step).join("") });
  };
  byId(`${kind}-chart`).replaceChildren(...grid, ...times, ...QUANTILES.map(curve));
  const legend = (quantile) =>
    element("span", { className: quantile }, `${quantile.slice(0, 3)} ${milliseconds(slowest(now, quantile))}`);
  byId(`${kind}-now`).replaceChildren("slowest node", ...QUANTILES.map(legend));
}

byId("sign-in").onsubmit = (event) => {
  event.preventDefault();
  watch(byId("key").value.trim());
  event.target.reset();
};
byId("sign-out").onclick = () => signOut("");
byId("filter").oninput = () => {
  showNamespaces();
  listIdleSoon();
};
// A node on loopback may have no keys.
watch("");

