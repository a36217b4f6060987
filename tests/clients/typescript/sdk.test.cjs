// The official TypeScript SDK, unmodified. NODE_PATH says where it is installed.

const assert = require("node:assert/strict");
const { randomUUID } = require("node:crypto");
const { test } = require("node:test");
const { Turbopuffer } = require("@turbopuffer/turbopuffer");

const urls = process.env.FRESHET_URLS.split(",");
// With no retries, a refusal cannot pass unseen.
const clients = urls.map((baseURL) => new Turbopuffer({ baseURL, maxRetries: 0 }));
const rows = [
  { id: 1, vector: [0.7, 0.1], court: "appeals", year: 2019, tags: ["tax"] },
  { id: 2, vector: [1, 1], court: "supreme", year: 2024, tags: ["tax", "land"] },
  { id: 3, vector: [0, 1] },
];

async function filled() {
  const name = `node-${randomUUID()}`;
  await clients[0].namespace(name).write({ upsert_rows: rows, distance_metric: "euclidean_squared" });
  return { name, namespace: clients.at(-1).namespace(name) };
}

test("a change through one node is found at once through every other", async () => {
  const { name } = await filled();
  for (const [index, writer] of clients.entries()) {
    await writer.namespace(name).write({ patch_rows: [{ id: 3, year: index }] });
    for (const reader of clients) {
      const reply = await reader.namespace(name).query({ rank_by: ["year", "asc"], limit: 1, include_attributes: ["year"] });
      assert.deepEqual(reply.rows, [{ id: 3, year: index }]);
    }
  }
});

test("vector, aggregate and multiple queries", async () => {
  const { namespace } = await filled();
  const nearest = { rank_by: ["vector", "ANN", [0.7, 0.1]], top_k: 1, filters: ["tags", "Contains", "tax"], include_attributes: true };
  assert.deepEqual((await namespace.query(nearest)).rows, [{ ...rows[0], $dist: 0 }]);
  const { results } = await namespace.multiQuery({ queries: [nearest, { aggregate_by: { n: ["Count"] } }] });
  assert.deepEqual([results[0].rows[0].id, results[1].aggregations], [1, { n: 3 }]);
});

test("conditional and by-filter writes", async () => {
  const { namespace } = await filled();
  const reply = await namespace.write({
    upsert_columns: { id: [1, 2], vector: [[0, 0], [1, 2]], year: [2020, 2020] },
    upsert_condition: ["year", "Lt", { $ref_new: "year" }],
    delete_by_filter: ["year", "Eq", null],
    return_affected_ids: true,
  });
  assert.deepEqual([reply.rows_affected, reply.upserted_ids, reply.deleted_ids], [2, [1], [3]]);
});

test("a recall target for an attribute and for a query", async () => {
  const { namespace } = await filled();
  await namespace.updateSchema({ schema: { vector: { type: "[2]f32", ann: { recall_target: 0.98 } } } });
  assert.equal((await namespace.metadata()).recall.vector.target, 0.98);
  const nearest = { rank_by: ["vector", "ANN", [0, 1]], top_k: 1 };
  assert.equal((await namespace.query({ ...nearest, recall_target: 0.99 })).rows[0].id, 3);
  await assert.rejects(namespace.query({ ...nearest, recall_target: 1 }), { status: 400, message: /recall_target/ });
});

test("managing a namespace", async () => {
  const { name, namespace } = await filled();
  const schema = await namespace.updateSchema({ schema: { court: { type: "string", filterable: false } } });
  assert.deepEqual([schema.court.filterable, schema], [false, await namespace.schema()]);
  assert.equal((await namespace.metadata()).approx_row_count, 3);
  assert.equal((await namespace.hintCacheWarm()).status, "ACCEPTED");
  assert.equal((await namespace.recall({ num: 2, top_k: 2 })).avg_recall, 1);
  await clients[0].namespace(`${name}-copy`).copyFrom({ source_namespace: name });
  const listed = [];
  for await (const { id } of clients[0].namespaces({ prefix: name, page_size: 1 })) listed.push(id);
  assert.deepEqual(listed, [name, `${name}-copy`]);
  assert.equal(await namespace.exists(), true);
  await namespace.deleteAll();
  assert.equal(await namespace.exists(), false);
});

test("a legal hold is a branch made read-only", async () => {
  const { name, namespace } = await filled();
  const hold = clients[0].namespace(`${name}-hold`);
  assert.equal((await hold.branchFrom({ source_namespace: name })).rows_affected, 0);
  assert.equal((await hold.updateMetadata({ read_only: true })).read_only, true);
  await namespace.deleteAll();
  await assert.rejects(hold.deleteAll(), /This namespace is read-only/);
  assert.equal((await hold.metadata()).approx_row_count, 3);
});

test("errors become the right exceptions", async () => {
  const { name, namespace } = await filled();
  const stranger = new Turbopuffer({ baseURL: urls[0], apiKey: "wrong" });
  await assert.rejects(stranger.namespace(name).schema(), Turbopuffer.AuthenticationError);
  await assert.rejects(clients[0].namespace(`${name}-not`).metadata(), Turbopuffer.NotFoundError);
  await assert.rejects(namespace.write({ upsert_rows: [{ id: 4, vector: [NaN, 1] }] }), Turbopuffer.BadRequestError);
  await assert.rejects(
    namespace.query({ rank_by: ["id", "asc"], top_k: 1, filters: ["tags", "ContainsAny", "tax"] }),
    /filter error in key `tags`: type mismatch, ContainsAny expects \[\]string, but got/,
  );
});

test("compression and a hard-coded region", async () => {
  const client = new Turbopuffer({ region: "gcp-us-central1", baseURL: `${urls[0]}/{region}/..`, compression: true });
  const namespace = client.namespace(`node-${randomUUID()}`);
  const long = [{ id: 1, text: "long ".repeat(1000) }];
  await namespace.write({ upsert_rows: long });
  assert.deepEqual((await namespace.query({ rank_by: ["id", "asc"], top_k: 1, include_attributes: true })).rows, long);
});

test("a page follows the last row of the one before", async () => {
  const { namespace } = await filled();
  const query = { rank_by: ["vector", "ANN", [1, 0]], top_k: 1 };
  const [{ $dist, id }] = (await namespace.query(query)).rows;
  const next = await namespace.query({ ...query, after: { $dist, id } });
  assert.deepEqual([id, next.rows[0].id], [1, 2]);
});
