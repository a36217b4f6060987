// @ts-nocheck
// The form for trying a query. Its text is sent as it was typed. Keywords and "Find similar" write that text.

const MOST_ROWS_SHOWN = 200;
const MOST_CELL_CHARACTERS = 1000;
const MOST_HIGHLIGHTS = 8;
const FIRST_ROWS = { rank_by: ["id", "asc"], top_k: 10, include_attributes: true };

/** Goes up with each query, so that a slow reply cannot replace a later one. */
let queriesRun = 0;

/** Keeps the digits of integers that a JavaScript number would round, such as large ids. */
const keepDigits = (_, value, context) =>
  Number.isInteger(value) && !Number.isSafeInteger(value) && context ? JSON.rawJSON(context.source) : value;

function queryText(query) {
  const lines = Object.entries(query).map(([name, value]) => `  "${name}": ${JSON.stringify(value)}`);
  return `{\n${lines.join(",\n")}\n}`;
}

function browse(query = FIRST_ROWS) {
  byId("query-body").value = queryText(query);
  runQuery();
}

/** A query for the keywords in every attribute that has `full_text_search`, unless there are none of either. */
function keywordQuery(schema) {
  const words = byId("query-words").value.trim();
  const isSplit = (options) => options && options.tokenizer !== "pre_tokenized_array";
  const texts = Object.keys(schema).filter((name) => isSplit(schema[name].full_text_search));
  if (!words || !texts.length) return undefined;
  const highlight = (name) => [`${name} (matches)`, ["Highlight", name, { include_offsets: "utf-16" }]];
  return {
    ...FIRST_ROWS,
    rank_by: ["Sum", texts.map((name) => [name, "BM25", words])],
    compute_attributes: Object.fromEntries(texts.slice(0, MOST_HIGHLIGHTS).map(highlight)),
  };
}

async function searchKeywords() {
  const [ownSession, namespace] = [session, shownNamespace()];
  try {
    const { schema } = await call(`v2/namespaces/${encodeURIComponent(namespace)}/metadata`);
    const query = keywordQuery(schema);
    if (!query) throw new Error("Keywords need some words, and an attribute with full_text_search.");
    if (ownSession === session && namespace === shownNamespace()) browse(query);
  } catch (error) {
    if (ownSession === session) Object.assign(byId("outcome"), { className: "error", textContent: error.message });
  }
}

async function runQuery() {
  const [own, ownSession, namespace] = [++queriesRun, session, shownNamespace()];
  const path = `v2/namespaces/${encodeURIComponent(namespace)}`;
  const show = (className, textContent, tables) => {
    if (own !== queriesRun || ownSession !== session) return;
    Object.assign(byId("outcome"), { className, textContent });
    byId("results").replaceChildren(...tables);
  };
  show("", "Running…", []);
  try {
    const reply = await call(`${path}/query`, byId("query-body").value, keepDigits);
    const { schema } = await call(`${path}/metadata`);
    const answers = (reply.results ?? [reply]).map((answer) => answer.rows ?? answer.aggregation_groups ?? [answer.aggregations]);
    const { server_total_ms: took, cache_temperature: cache } = reply.performance;
    const cut = answers.some((rows) => rows.length > MOST_ROWS_SHOWN) ? `; the first ${MOST_ROWS_SHOWN} are shown` : "";
    const tables = answers.map((rows) => resultTable(schema, rows.slice(0, MOST_ROWS_SHOWN)));
    show("", `${count(answers.flat().length)} rows in ${took} ms, from a ${cache} cache${cut}`, tables);
  } catch (error) {
    show("error", error.message, []);
  }
}

/** One fragment of a highlight. Its matches are marked only if its offsets count as JavaScript does. */
function fragmentLine({ text, fragment_range: [first, last] = [0, 0], match_ranges: matches = [] }) {
  const parts = [];
  let shown = 0;
  for (const [start, end] of last - first === text.length ? matches : []) {
    parts.push(text.slice(shown, start - first), element("mark", {}, text.slice(start - first, end - first)));
    shown = end - first;
  }
  const line = element("p", {});
  for (const part of [...parts, text.slice(shown)]) line.append(part);
  return line;
}

function resultTable(schema, rows) {
  const vectors = Object.keys(schema).filter((name) => schema[name].ann);
  // An attribute may be named like something that every object inherits.
  const valueOf = (row, name) => (Object.hasOwn(row, name) ? row[name] : undefined);
  const cell = (name, value) => {
    // A stored `json` value may look just like a highlight.
    const mayBeHighlight = !Object.hasOwn(schema, name) || schema[name].type !== "json";
    if (mayBeHighlight && Array.isArray(value) && typeof value[0]?.text === "string") return element("div", {}, ...value.map(fragmentLine));
    const text = (typeof value === "string" ? value : (JSON.stringify(value) ?? NONE)).slice(0, MOST_CELL_CHARACTERS);
    return element("span", { title: text }, text);
  };
  const similar = (vector) => (row) => {
    const onclick = () => {
      const nearest = { ...FIRST_ROWS, rank_by: [vector, "ANN", row[vector]] };
      const keywords = keywordQuery(schema);
      browse(keywords ? { queries: [keywords, nearest], rerank_by: ["RRF"], limit: FIRST_ROWS.top_k } : nearest);
    };
    return element("button", { className: "quiet", onclick }, "Find similar");
  };
  const names = [...new Set(rows.flatMap(Object.keys))];
  const columns = names.filter((name) => !vectors.includes(name)).map((name) => [name, (row) => cell(name, valueOf(row, name))]);
  columns.push(...names.filter((name) => vectors.includes(name)).map((name) => [name, similar(name)]));
  return fillTable(element("table", {}), columns, rows);
}

byId("query-body").defaultValue = queryText(FIRST_ROWS);
byId("query-words").onkeydown = (event) => {
  if (event.key !== "Enter") return;
  event.preventDefault();
  searchKeywords();
};
byId("query").onsubmit = (event) => {
  event.preventDefault();
  runQuery();
};
