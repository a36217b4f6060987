//! Times top-10 keyword search on one thread, in one segment from which every tenth row is deleted.
//!
//! It reads `{"texts": [...], "queries": {kind: [...]}}` from standard input, with `full_text_search`
//! if that is not to be `true`. It prints the size of the text index, the time to index the texts in
//! memory and, for each query, its time in each of three passes, in milliseconds. A query's time runs
//! from the request's JSON to the rows' ids. `benchmarks/against_tantivy.py` runs it beside tantivy.

use std::error::Error;
use std::sync::Arc;

use freshet_format::{Block, BlockKey, BlockMap, BlockSource, ObjectId, Outline, Reader};
use freshet_model::{Changes, Id, Name, Scalar, Schema};
use freshet_search::{Built, Checkpoint, Chunk, IdLookups, Search, Segment, Snapshot, fold};
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use serde_json::{Value, json};

type Result<T> = std::result::Result<T, Box<dyn Error>>;

/// As in a node.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const DIMENSIONS: usize = 16;
const BATCH_ROWS: usize = 10_000;
const PASSES: usize = 3;

/// One segment's blocks, lent as a node's cache lends those that are wholly in memory.
struct InMemory(Arc<BlockMap>);

impl BlockSource for InMemory {
    fn get(&self, key: BlockKey) -> Option<Block> {
        self.0.get(key.offset).cloned()
    }

    fn outline(&self, _: ObjectId) -> Outline {
        Outline { block_map: Some(self.0.clone()), ..Outline::default() }
    }
}

/// Each row gets a random vector. Clustering then scatters a word's rows, which is the worst case.
fn bind(texts: &[&str], setting: &Value) -> Result<(Arc<Schema>, Vec<Changes>)> {
    let mut random = SmallRng::seed_from_u64(2);
    let (mut schema, mut changes) = (None, Vec::new());
    for (batch, first) in texts.chunks(BATCH_ROWS).zip((0..).step_by(BATCH_ROWS)) {
        let row = |(text, id): (&&str, usize)| {
            let vector: [f32; DIMENSIONS] = random.random();
            json!({"id": id, "text": text, "n": random.random_range(0..100), "vector": vector})
        };
        let text = json!({"type": "string", "filterable": false, "full_text_search": setting});
        let body = json!({
            "upsert_rows": Vec::from_iter(batch.iter().zip(first..).map(row)),
            "schema": {"text": text},
            "distance_metric": "euclidean_squared",
        });
        let write = freshet_api::parse_write(body.to_string().as_bytes())?;
        let freshet_api::Write::Batch(request) = write else { return Err("not a batch".into()) };
        let batch = request.bind(&Name::new("texts")?, schema.as_ref())?.ok_or("no rows")?;
        schema = Some(batch.schema);
        changes.push(Changes { upserts: batch.upserts, deletes: Vec::new() });
    }
    Ok((schema.ok_or("no texts")?, changes))
}

fn build(texts: &[&str], setting: &Value) -> Result<(Arc<Schema>, Built)> {
    let (schema, changes) = bind(texts, setting)?;
    let built = fold(ObjectId(1), &schema, changes, false)?.ok_or("no segment")?;
    Ok((schema, built))
}

fn open(schema: Arc<Schema>, built: &Built) -> Result<(Snapshot, Arc<InMemory>)> {
    let blocks = Block::split(BlockKey { object: built.info.contents, offset: 0 }, &built.bytes)?;
    let by_offset = blocks.into_iter().map(|(key, block)| (key.offset, block));
    let source = Arc::new(InMemory(Arc::new(by_offset.collect())));
    let reader = Reader::new(source.clone());
    let deleted = (0..u64::from(built.info.rows)).step_by(10).map(|id| Id(Scalar::Uint(id)));
    let deletes = Chunk::new(&schema, Changes { upserts: Vec::new(), deletes: deleted.collect() })?;
    let segments = vec![Segment::open(&built.info, &reader)?];
    let whole = Snapshot::open(
        &Checkpoint::default(),
        schema.clone(),
        &segments,
        &mut IdLookups::unbounded(),
        &reader,
    )?;
    Ok((whole.append(schema, &[deletes], &mut IdLookups::unbounded(), &reader)?, source))
}

/// A kind such as `heading, 10%` has a filter that so many of the rows pass.
fn request(kind: &str, text: &str) -> String {
    let percent = kind.split_once(", ").and_then(|it| it.1.strip_suffix('%')?.parse::<u32>().ok());
    let filters = match (kind, percent) {
        ("phrase", _) => json!(["text", "ContainsTokenSequence", text]),
        ("prefix", _) => json!(["text", "ContainsAllTokens", text, {"last_as_prefix": true}]),
        ("near", _) => json!(["text", "ContainsNear", [{"prefix": text}, "shall"], {"within": 5}]),
        (_, Some(percent)) => json!(["n", "Lt", percent]),
        _ => Value::Null,
    };
    json!({"rank_by": ["text", "BM25", text], "filters": filters, "top_k": 10}).to_string()
}

#[allow(clippy::disallowed_methods, reason = "a benchmark reads the real clock")]
fn milliseconds(request: &str, snapshot: &Snapshot, source: &Arc<InMemory>) -> Result<f64> {
    let start = std::time::Instant::now();
    let (parsed, _) = freshet_api::parse_query(request.as_bytes())?;
    let query = parsed.bind(snapshot.schema())?.pop().ok_or("no query")?;
    Search::new(snapshot.clone(), query).run(&Reader::new(source.clone()))?;
    Ok(start.elapsed().as_secs_f64() * 1000.0)
}

#[allow(clippy::disallowed_methods, reason = "a benchmark reads the real clock")]
fn indexing_milliseconds(texts: &[&str], setting: &Value) -> Result<f64> {
    let (schema, changes) = bind(texts, setting)?;
    let start = std::time::Instant::now();
    changes.into_iter().try_for_each(|changes| Chunk::new(&schema, changes).map(drop))?;
    Ok(start.elapsed().as_secs_f64() * 1000.0)
}

fn strings(list: &Value) -> Vec<&str> {
    list.as_array().into_iter().flatten().filter_map(Value::as_str).collect()
}

fn main() -> Result<()> {
    let input: Value = serde_json::from_reader(std::io::stdin().lock())?;
    let texts = strings(&input["texts"]);
    let setting = input.get("full_text_search").unwrap_or(&Value::Bool(true));
    // The text index's size is what it adds to a segment of the same rows without one.
    let (plain_bytes, searched) = std::thread::scope(|scope| {
        let plain = scope.spawn(|| build(&texts, &json!(false)).map(|it| it.1.info.bytes).ok());
        let searched = build(&texts, setting);
        (plain.join().ok().flatten(), searched)
    });
    let (schema, built) = searched?;
    let mut report = json!({"bytes": built.info.bytes - plain_bytes.ok_or("no plain segment")?});
    report["indexing"] = json!(indexing_milliseconds(&texts, setting)?);
    let (snapshot, source) = open(schema, &built)?;
    for (kind, queries) in input["queries"].as_object().ok_or("no queries")? {
        let requests = Vec::from_iter(strings(queries).iter().map(|text| request(kind, text)));
        let pass = |_| requests.iter().map(|it| milliseconds(it, &snapshot, &source)).collect();
        report[kind] = json!((0..PASSES).map(pass).collect::<Result<Vec<Vec<f64>>>>()?);
    }
    println!("{report}");
    Ok(())
}
