//! Times filters, commits and publishes on one core, over a namespace like the headline's busiest:
//! four segments with a million rows, and a tail of 40 entries of 500 changes.
//!
//! `cargo run --release -p freshet-search --example tables [-- <part of a filter's name>]`
#![allow(clippy::disallowed_methods, clippy::unwrap_used, reason = "a benchmark")]

use std::hint::black_box;
use std::ops::Bound;
use std::sync::Arc;
use std::time::Instant;

use freshet_format::{Block, BlockKey, ObjectId, Reader};
use freshet_model::{
    Aggregate, Attribute, AttributeId, Changes, Document, Field, Filter, Id, Metric, Output,
    Precision, Projection, Query, Ranking, Scalar, ScalarType, Schema, Value, Vector,
    VectorAttribute,
};
use freshet_search::{Built, Chunk, Search, Segment, Snapshot, fold, merge};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use rand_distr::StandardNormal;

const DIMENSIONS: usize = 128;
const INTRINSIC_DIMENSIONS: usize = 12;
const SEGMENT_ROWS: [usize; 4] = [800_000, 160_000, 40_000, 20_000];
const TAIL_ENTRIES: usize = 40;
const ENTRY_ROWS: usize = 500;
const TIME_SPAN: i64 = 1 << 40;

const PUBLIC: Field = Field::Attribute(AttributeId(0));
const COURT: Field = Field::Attribute(AttributeId(1));
const CLIENT: Field = Field::Attribute(AttributeId(2));
const FILED: Field = Field::Attribute(AttributeId(3));
const TAGS: Field = Field::Attribute(AttributeId(4));

type Draw = fn(&mut StdRng) -> Filter;

const FILTERS: [(&str, Draw); 13] = [
    ("none", |_| Filter::And(Vec::new())),
    ("bool 50%", |random| Filter::In(PUBLIC, vec![Scalar::Bool(random.random())])),
    ("string 10%", court),
    ("int 0.1%", |random| Filter::In(CLIENT, vec![Scalar::Int(random.random_range(0..1000))])),
    ("range 50%", |random| filed(random, 0.5)),
    ("range 5%", |random| filed(random, 0.05)),
    ("range 1%", |random| filed(random, 0.01)),
    ("range 0.1%", |random| filed(random, 0.001)),
    ("array 10%", |random| tag(random.random_range(0..10))),
    ("array 1%", |random| tag(random.random_range(10..110))),
    ("and 5%", |random| Filter::And(vec![court(random), filed(random, 0.5)])),
    ("and 0.1%", |random| Filter::And(vec![tag(random.random_range(10..110)), filed(random, 0.1)])),
    ("or-not 19%", |random| {
        Filter::Or(vec![court(random), Filter::Not(filed(random, 0.9).into())])
    }),
];

fn court_name(random: &mut StdRng) -> Scalar {
    Scalar::String(format!("court-{}", random.random_range(0..10)).into())
}

fn court(random: &mut StdRng) -> Filter {
    Filter::In(COURT, vec![court_name(random)])
}

fn tag_name(number: u32) -> Scalar {
    Scalar::String(format!("tag-{number}").into())
}

fn tag(number: u32) -> Filter {
    Filter::In(TAGS, vec![tag_name(number)])
}

/// As the API binds `Gte` and `Lt`.
fn filed(random: &mut StdRng, share: f64) -> Filter {
    let width = (TIME_SPAN as f64 * share) as i64;
    let start = random.random_range(0..TIME_SPAN - width);
    let from = Filter::Range(FILED, Bound::Included(Scalar::Datetime(start)), Bound::Unbounded);
    let to =
        Filter::Range(FILED, Bound::Unbounded, Bound::Excluded(Scalar::Datetime(start + width)));
    Filter::And(vec![from, Filter::Or(vec![Filter::IsNull(FILED), to])])
}

fn schema() -> Schema {
    use ScalarType::{Bool, Datetime, Int, String, Uint};
    let attribute = |(element, array)| Attribute {
        name: "".into(),
        element,
        array,
        filterable: true,
        full_text_search: None,
    };
    let types = [(Bool, false), (String, false), (Int, false), (Datetime, false), (String, true)];
    let (dimensions, precision, metric) = (DIMENSIONS as u32, Precision::F32, Metric::Cosine);
    let vector = Some(VectorAttribute { name: "vector".into(), dimensions, precision, metric });
    Schema { id: Uint, vector, attributes: types.map(attribute).into() }
}

struct Data {
    random: StdRng,
    basis: Vec<[f32; DIMENSIONS]>,
    ids: u64,
}

impl Data {
    fn vector(&mut self) -> Vector {
        let mut vector = [0.0; DIMENSIONS];
        for direction in &self.basis {
            let weight: f32 = self.random.sample(StandardNormal);
            vector.iter_mut().zip(direction).for_each(|(sum, part)| *sum += weight * part);
        }
        Vector(vector.into())
    }

    /// Four in ten changes overwrite a row and one deletes one, unless these are the first.
    fn changes(&mut self, count: usize, only_inserts: bool) -> Changes {
        let old = if only_inserts { 0 } else { count / 2 };
        let old = rand::seq::index::sample(&mut self.random, self.ids as usize, old);
        let mut ids: Vec<u64> = old.into_iter().map(|id| id as u64).collect();
        let inserts = (count - ids.len()) as u64;
        let deletes = ids.split_off(ids.len() * 4 / 5);
        ids.extend(self.ids..self.ids + inserts);
        self.ids += inserts;
        let upserts = ids.into_iter().map(|id| self.document(id)).collect();
        Changes { upserts, deletes: deletes.into_iter().map(|id| Id(Scalar::Uint(id))).collect() }
    }

    fn document(&mut self, id: u64) -> Document {
        let random = &mut self.random;
        let values = [
            Value::Scalar(Scalar::Bool(random.random())),
            Value::Scalar(court_name(random)),
            Value::Scalar(Scalar::Int(random.random_range(0..1000))),
            Value::Scalar(Scalar::Datetime(random.random_range(0..TIME_SPAN))),
            Value::Array([0..10, 10..110].map(|tags| tag_name(random.random_range(tags))).into()),
        ];
        let attributes = (0..).map(AttributeId).zip(values).collect();
        Document { id: Id(Scalar::Uint(id)), vector: Some(self.vector()), attributes }
    }
}

/// The median time of `work` on fresh inputs, in microseconds.
fn median<T, R>(times: usize, mut input: impl FnMut() -> T, mut work: impl FnMut(T) -> R) -> f64 {
    let time = |_| {
        let input = input();
        let start = Instant::now();
        drop(black_box(work(input)));
        start.elapsed().as_secs_f64() * 1e6
    };
    let mut times: Vec<f64> = (0..times).map(time).collect();
    times.sort_by(f64::total_cmp);
    times[times.len() / 2]
}

struct Bench {
    data: Data,
    schema: Arc<Schema>,
    blocks: foldhash::HashMap<BlockKey, Block>,
    reader: Reader,
}

impl Bench {
    fn store(&mut self, built: Option<Built>) -> Arc<Segment> {
        let Built { info, bytes } = built.unwrap();
        self.blocks
            .extend(Block::split(BlockKey { object: info.object, offset: 0 }, &bytes).unwrap());
        self.reader = Reader::new(Arc::new(self.blocks.clone()));
        let front: u64 = info.front.iter().map(|range| range.end - range.start).sum();
        let (rows, directory) = (info.rows, info.directory.payload_bytes);
        println!(
            "segment: {rows} rows, {} bytes, front {front}, directory {directory}",
            info.bytes
        );
        Segment::open(&info, &self.reader).unwrap()
    }

    fn fold(&mut self, changes: Vec<Changes>, keep_tombstones: bool) -> Arc<Segment> {
        let (object, start) = (ObjectId(self.data.random.random()), Instant::now());
        let built = fold(object, &self.schema, changes, keep_tombstones).unwrap();
        print!("folded in {:.0?}: ", start.elapsed());
        self.store(built)
    }

    fn append(&self, snapshot: &Snapshot, entries: &[Changes]) -> Snapshot {
        let chunk = |changes: &Changes| Chunk::new(&self.schema, changes.clone()).unwrap();
        let chunks: Vec<_> = entries.iter().map(chunk).collect();
        snapshot.append(self.schema.clone(), &chunks, &self.reader).unwrap()
    }

    fn time(
        &mut self,
        snapshot: &Snapshot,
        times: usize,
        query: impl Fn(&mut Data) -> Query,
    ) -> f64 {
        let run = |query| Search::new(snapshot.clone(), query).run(&self.reader).unwrap();
        median(times, || query(&mut self.data), run)
    }

    fn time_filters(&mut self, [segments, tail, both]: [&Snapshot; 3], only: Option<&str>) {
        println!(
            "{:12} {:>14} {:>10} {:>10}  (us)",
            "filter", "count segments", "count tail", "top 10"
        );
        for (name, draw) in FILTERS.iter().filter(|it| only.is_none_or(|only| it.0.contains(only)))
        {
            let count = |data: &mut Data| count(draw(&mut data.random));
            let counts = [segments, tail].map(|snapshot| self.time(snapshot, 1000, count));
            let nearest = self.time(both, if only.is_some() { 10_000 } else { 1000 }, |data| {
                let ranking = Ranking::Nearest { vector: data.vector(), exact: false };
                rows(draw(&mut data.random), ranking, 10)
            });
            println!("{name:12} {:14.1} {:10.1} {nearest:10.1}", counts[0], counts[1]);
        }
    }

    fn time_orders(&mut self, snapshot: &Snapshot) {
        let export = self.time(snapshot, 200, |data| {
            let last = Bound::Excluded(Scalar::Uint(data.random.random_range(0..data.ids)));
            let ranking = Ranking::Field { field: Field::Id, descending: false };
            rows(Filter::Range(Field::Id, last, Bound::Unbounded), ranking, 1000)
        });
        let newest = self.time(snapshot, 200, |data| {
            rows(court(&mut data.random), Ranking::Field { field: FILED, descending: true }, 10)
        });
        let output = Output::Aggregates(vec![(String::new(), Aggregate::Sum(CLIENT))]);
        let sum = self.time(snapshot, 20, |_| Query { filter: None, output: output.clone() });
        println!(
            "export of 1,000 ids {export:.0} us, newest 10 of 10% {newest:.0} us, sum {sum:.0} us"
        );
    }

    fn time_commits(&mut self, snapshot: &Snapshot, label: &str) {
        let Self { data, schema, reader, .. } = self;
        let chunk = |changes| Chunk::new(schema, changes).unwrap();
        let mut kept = Vec::new();
        let encode = median(100, || data.changes(ENTRY_ROWS, false), |it| kept.push(chunk(it)));
        let append = |chunk| snapshot.append(schema.clone(), &[chunk], reader).unwrap();
        let append = median(100, || kept.pop().unwrap(), |chunk| (append(chunk.clone()), chunk));
        println!("{label}: chunk {encode:.0} us, append {append:.0} us");
    }

    fn time_publishes(&mut self, snapshot: &Snapshot, entries: &[Changes]) {
        let folded = self.fold(entries[..TAIL_ENTRIES / 2].to_vec(), true);
        let publish =
            |segment| snapshot.publish_fold(TAIL_ENTRIES / 2, segment, &self.reader).unwrap();
        println!("publish fold {:.0} us", median(20, || Some(folded.clone()), publish));
        let segments: Vec<_> = snapshot.segments().map(|(segment, _)| segment.clone()).collect();
        let open = |segments| Snapshot::open(self.schema.clone(), segments, &self.reader).unwrap();
        println!("open {:.0} us", median(10, || segments.clone(), open));
        let inputs: Vec<_> =
            (0..2).map(|it| (segments[it].info().clone(), snapshot.hidden(it))).collect();
        let start = Instant::now();
        let built = merge(ObjectId(0), &self.schema, &inputs, false, &self.reader).unwrap();
        print!("merged in {:.0?}: ", start.elapsed());
        let merged = self.store(built);
        let publish = |segment| snapshot.publish_merge(0..2, segment, &self.reader).unwrap();
        println!("publish merge {:.0} us", median(10, || Some(merged.clone()), publish));
    }
}

fn count(filter: Filter) -> Query {
    Query {
        filter: Some(filter),
        output: Output::Aggregates(vec![(String::new(), Aggregate::Count)]),
    }
}

fn rows(filter: Filter, ranking: Ranking, limit: usize) -> Query {
    let output = Output::Rows { ranking, offset: 0, limit, projection: Projection::default() };
    Query { filter: Some(filter), output }
}

fn main() {
    let only = std::env::args().nth(1);
    let mut random = StdRng::seed_from_u64(1);
    let direction = |_| std::array::from_fn(|_| random.sample(StandardNormal));
    let basis = (0..INTRINSIC_DIMENSIONS).map(direction).collect();
    let (schema, blocks) = (Arc::new(schema()), foldhash::HashMap::default());
    let reader = Reader::new(Arc::new(blocks.clone()));
    let mut bench = Bench { data: Data { random, basis, ids: 0 }, schema, blocks, reader };

    let mut segments = Vec::new();
    for rows in SEGMENT_ROWS {
        let changes = bench.data.changes(rows, segments.is_empty());
        segments.push(bench.fold(vec![changes], !segments.is_empty()));
    }
    let open = |segments| Snapshot::open(bench.schema.clone(), segments, &bench.reader).unwrap();
    let (indexed, empty) = (open(segments), open(Vec::new()));
    let entries: Vec<_> =
        (0..TAIL_ENTRIES).map(|_| bench.data.changes(ENTRY_ROWS, false)).collect();
    let (tail, both) = (bench.append(&empty, &entries), bench.append(&indexed, &entries));

    bench.time_filters([&indexed, &tail, &both], only.as_deref());
    if only.is_none() {
        bench.time_orders(&both);
        bench.time_commits(&both, "40 entries");
        bench.time_publishes(&both, &entries);
        let backlog: Vec<_> = (0..4000).map(|_| bench.data.changes(100, false)).collect();
        let stalled = bench.append(&indexed, &backlog);
        bench.time_commits(&stalled, "4,000 entries of 100");
        let count = bench.time(&stalled, 100, |data| count(court(&mut data.random)));
        println!("count of 10% over those entries {count:.0} us");
    }
}
