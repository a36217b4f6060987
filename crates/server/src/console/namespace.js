// The page of one namespace. Its name is in the address, after the `#`, so links and the back button work.
/// <reference path="page.js" />
/// <reference path="status.js" />
/// <reference path="query.js" />

/** @typedef {{name: string, owner: string, rows: number, logical_bytes: number, backlog_bytes: number, segments: number, recall: object}} Open */
/** @typedef {{namespace: string, node: string, time: string, status: number, total_ms: number, stages: Record<string, number>}} Slow */

const MOST_SLOW_QUERIES_SHOWN = 20;
const MOST_STAGES_SHOWN = 3;

/** @param {string} id */
const part = (id) => /** @type {HTMLElement} */ (byId(id));
const shownNamespace = () => new URLSearchParams(location.hash.slice(1)).get("namespace") ?? "";
/** @returns {Open[]} */
const openNamespaces = () => samples.at(-1)?.namespaces ?? [];
/** @param {string | undefined} time */
const dateAndTime = (time) => (time ? `${time.slice(0, 10)} ${time.slice(11, 19)} UTC` : NONE);

/**
 * The last metadata of the namespace that is shown. The status has newer figures while that is open.
 * @type {{approx_row_count: number, approx_logical_bytes: number, recall?: object, index: {unindexed_bytes?: number}} | undefined}
 */
let metadata;

/** @param {string} name */
function namespaceButton(name) {
  const onclick = () => (location.hash = `${new URLSearchParams({ namespace: name })}`);
  return element("button", { className: "quiet", onclick }, name);
}

function followLink() {
  const name = shownNamespace();
  forgetNamespace();
  if (!samples.length) return;
  [part("overview").hidden, part("namespace").hidden] = [Boolean(name), !name];
  if (!name) return;
  part("namespace-name").textContent = name;
  part("namespace-name").focus();
  scrollTo(0, 0);
  showNamespace();
  readMetadata(name);
  browse();
}

function forgetNamespace() {
  metadata = undefined;
  queriesRun++;
  for (const id of ["namespace-name", "facts", "schema", "schema-note", "slow", "outcome", "results"]) part(id).replaceChildren();
  /** @type {HTMLFormElement} */ (byId("query")).reset();
}

/** @param {string} name */
async function readMetadata(name) {
  const ownSession = session;
  Object.assign(part("schema-note"), { className: "", textContent: "Reading…" });
  const reply = await call(`v2/namespaces/${encodeURIComponent(name)}/metadata`).catch((error) => error);
  if (ownSession !== session || name !== shownNamespace()) return;
  if (reply instanceof Error) {
    Object.assign(part("schema-note"), { className: "error", textContent: reply.message });
    return;
  }
  metadata = reply;
  part("schema-note").textContent = `Created ${dateAndTime(reply.created_at)}`;
  showSchema(reply.schema);
  showNamespace();
}

/** @param {Record<string, Record<string, any>>} schema */
function showSchema(schema) {
  /** @param {Record<string, any>} attribute */
  const options = ({ type: _, ...rest }) => {
    const chosen = Object.entries(rest).filter(([, value]) => value);
    return element("span", { title: JSON.stringify(Object.fromEntries(chosen), null, 2) }, chosen.map(([name]) => name).join(", ") || NONE);
  };
  /** @type {[string, (name: string) => Node | string][]} */
  const columns = [["Attribute", (name) => name], ["Type", (name) => schema[name].type], ["Options", (name) => options(schema[name])]];
  fillTable(byId("schema"), columns, Object.keys(schema));
}

function showNamespace() {
  const name = shownNamespace();
  if (!name) return;
  const open = openNamespaces().find((line) => line.name === name);
  const [rows, bytes] = [open?.rows ?? metadata?.approx_row_count, open?.logical_bytes ?? metadata?.approx_logical_bytes];
  const backlog = open?.backlog_bytes ?? (metadata && (metadata.index.unindexed_bytes ?? 0));
  part("facts").replaceChildren(
    figureCard("Rows", rows === undefined ? NONE : count(rows)),
    figureCard("Size", bytes === undefined ? NONE : size(bytes)),
    figureCard("Backlog", backlog === undefined ? NONE : size(backlog)),
    figureCard("Segments", open ? count(open.segments) : NONE),
    figureCard("Recall", measuredRecall({ recall: open?.recall ?? metadata?.recall ?? {} })),
    figureCard("Owner", open?.owner ?? "none"),
  );
  showSlowQueries(name);
}

/** @param {string} name */
function showSlowQueries(name) {
  /** @type {Slow[]} */
  const all = samples.at(-1).slow;
  const slow = all.filter((query) => query.namespace === name).sort((left, right) => right.time.localeCompare(left.time));
  /** @param {Slow} query */
  const longestStages = ({ stages }) => {
    const longest = Object.entries(stages).filter(([, time]) => time >= 1).sort(([, left], [, right]) => right - left);
    return longest.slice(0, MOST_STAGES_SHOWN).map(([stage, time]) => `${stage.replace(/_ms$/, "")} ${count(time)}`).join(", ") || NONE;
  };
  /** @type {[string, (query: Slow) => string][]} */
  const columns = [
    ["When", (query) => dateAndTime(query.time)],
    ["Status", (query) => `${query.status}`],
    ["Took", (query) => milliseconds(query.total_ms)],
    ["Longest steps, ms", longestStages],
  ];
  fillTable(byId("slow"), columns, slow.slice(0, MOST_SLOW_QUERIES_SHOWN));
  part("slow-note").textContent = slow.length ? "The latest at each node" : "None lately";
}

addEventListener("hashchange", followLink);
