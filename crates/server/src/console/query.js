// The form for trying a query. Its text is sent as it was typed.

const MOST_ROWS_SHOWN = 200;
const MOST_CELL_CHARACTERS = 1000;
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

function browse(namespace, query = FIRST_ROWS) {
  byId("query-namespace").value = namespace;
  byId("query-body").value = queryText(query);
  runQuery();
}

async function runQuery() {
  const [own, ownSession, namespace] = [++queriesRun, session, byId("query-namespace").value.trim()];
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
    const vectors = Object.keys(schema).filter((name) => schema[name].ann);
    const answers = (reply.results ?? [reply]).map((answer) => answer.rows ?? [answer.aggregations]);
    const { server_total_ms: took, cache_temperature: cache } = reply.performance;
    const cut = answers.some((rows) => rows.length > MOST_ROWS_SHOWN) ? `; the first ${MOST_ROWS_SHOWN} are shown` : "";
    const tables = answers.map((rows) => resultTable(namespace, vectors, rows.slice(0, MOST_ROWS_SHOWN)));
    show("", `${count(answers.flat().length)} rows in ${took} ms, from a ${cache} cache${cut}`, tables);
  } catch (error) {
    show("error", error.message, []);
  }
}

function resultTable(namespace, vectors, rows) {
  // An attribute may be named like something that every object inherits.
  const valueOf = (row, name) => (Object.hasOwn(row, name) ? row[name] : undefined);
  const cell = (value) => {
    const text = (typeof value === "string" ? value : (JSON.stringify(value) ?? NONE)).slice(0, MOST_CELL_CHARACTERS);
    return element("span", { title: text }, text);
  };
  const similar = (vector) => (row) => {
    const onclick = () => browse(namespace, { ...FIRST_ROWS, rank_by: [vector, "ANN", row[vector]] });
    return element("button", { className: "quiet", onclick }, "Find similar");
  };
  const names = [...new Set(rows.flatMap(Object.keys))];
  const columns = names.filter((name) => !vectors.includes(name)).map((name) => [name, (row) => cell(valueOf(row, name))]);
  columns.push(...names.filter((name) => vectors.includes(name)).map((name) => [name, similar(name)]));
  return fillTable(element("table", {}), columns, rows);
}

byId("query-body").defaultValue = queryText(FIRST_ROWS);
byId("query").onsubmit = (event) => {
  event.preventDefault();
  runQuery();
};
