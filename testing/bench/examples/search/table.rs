//! One namespace's snapshot, with every block in memory.

use std::ops::Range;
use std::sync::Arc;

use anyhow::{Context, Result, bail};
use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use freshet_bench::data::Dataset;
use freshet_bench::data::filter::Filter;
use freshet_format::{Block, BlockKey, BlockMap, BlockSource, ObjectId, Outline, Reader, Tier};
use freshet_model::{Changes, Document, Id, Name, Query, Scalar, Schema};
use freshet_search::{
    Built, Checkpoint, Chunk, IdLookups, Segment, SegmentInfo, Snapshot, fold, merge,
};
use rayon::prelude::*;
use rustix::time::ClockId;

use crate::{Options, kept, timed};

pub const ENTRY_ROWS: u32 = 500;

/// Which namespace of the data set a table holds, and how its rows are divided.
pub struct Shape {
    pub namespace: usize,
    /// The rows of each segment, oldest first.
    pub segments: Vec<u32>,
    pub tail: u32,
    pub tail_entry_rows: u32,
}

pub type Blocks = foldhash::HashMap<BlockKey, Block>;

/// Blocks that are lent an object at a time, as a node's cache lends a segment that is wholly in memory.
pub struct BlockMaps(foldhash::HashMap<ObjectId, Arc<BlockMap>>);

impl BlockMaps {
    fn new(blocks: &Blocks) -> Self {
        let mut block_maps = foldhash::HashMap::<ObjectId, Vec<_>>::default();
        for (key, block) in blocks {
            block_maps.entry(key.object).or_default().push((key.offset, block.clone()));
        }
        Self(
            block_maps
                .into_iter()
                .map(|(object, map)| (object, Arc::new(BlockMap::from_iter(map))))
                .collect(),
        )
    }
}

impl BlockSource for BlockMaps {
    fn get(&self, key: BlockKey) -> Option<Block> {
        self.0.get(&key.object)?.get(key.offset).cloned()
    }

    fn outline(&self, object: ObjectId) -> Outline {
        Outline { block_map: self.0.get(&object).cloned(), ..Outline::default() }
    }

    fn tier(&self, _object: ObjectId, _offset: u64) -> Tier {
        Tier::Memory
    }
}

pub struct Table {
    pub data: Arc<Dataset>,
    pub snapshot: Snapshot,
    pub blocks: Arc<Blocks>,
    pub block_maps: Arc<BlockMaps>,
    /// What a cold open would have fetched.
    pub fronts: Arc<Blocks>,
    has_text: bool,
    cluster_share: Option<f64>,
}

impl Table {
    pub fn load(data: Arc<Dataset>, shape: &Shape, options: &Options) -> Result<Self> {
        let namespace = shape.namespace;
        let (schema, _) = write((&data, namespace), options, 0..1, None)?;
        let entries = |ids: Range<u32>, entry_rows: u32| -> Result<Vec<Changes>> {
            let starts = ids.clone().into_par_iter().step_by(entry_rows as usize);
            let entry = |start: u32| {
                let ids = start..ids.end.min(start + entry_rows);
                let (_, upserts) = write((&data, namespace), options, ids, Some(&schema))?;
                Ok(Changes { upserts, deletes: Vec::new() })
            };
            starts.map(entry).collect()
        };
        let mut blocks = Blocks::default();
        let (mut infos, mut indexed) = (Vec::new(), 0);
        for (number, &rows) in shape.segments.iter().enumerate().filter(|(_, rows)| **rows > 0) {
            let build = || {
                let changes = entries(indexed..indexed + rows, ENTRY_ROWS)?;
                let folding = || fold(ObjectId(number as u128), &schema, changes, false);
                let (built, seconds) = timed(ClockId::ProcessCPUTime, folding);
                let built = built?.context("no rows")?;
                if namespace == 0 {
                    let megabytes = built.info.bytes >> 20;
                    println!("segment of {rows} rows: {megabytes} MB, {seconds:.2} s of CPU");
                }
                Ok(built)
            };
            let built = kept::segment(options, &format!("{namespace}-{number}-{rows}"), build)?;
            infos.push(store(built, &mut blocks)?);
            indexed += rows;
        }
        if let Some(mebibytes) = options.merge_within {
            (infos, blocks) = merge_all(&schema, &infos, blocks, mebibytes << 20)?;
        }
        let mut tail = entries(indexed..indexed + shape.tail, shape.tail_entry_rows)?;
        if options.hide_half {
            let deletes =
                (0..u64::from(indexed)).step_by(2).map(|id| Id(Scalar::Uint(id))).collect();
            tail.push(Changes { upserts: Vec::new(), deletes });
        }
        let chunks: Result<Vec<_>, _> =
            tail.into_par_iter().map(|changes| Chunk::new(&schema, changes)).collect();

        let is_in_front = |key: &BlockKey| {
            let own = infos.iter().filter(|info| info.contents == key.object);
            own.flat_map(|info| &info.front.for_queries).any(|range| range.contains(&key.offset))
        };
        let fronts = blocks.iter().filter(|(key, _)| is_in_front(key));
        let fronts = Arc::new(fronts.map(|(key, block)| (*key, block.clone())).collect());
        let blocks = Arc::new(blocks);
        let reader = Reader::new(blocks.clone());
        let segments: Result<Vec<_>, _> =
            infos.iter().map(|info| Segment::open(info, &reader)).collect();
        let snapshot = Snapshot::open(
            &Checkpoint::default(),
            schema.clone(),
            &segments?,
            &mut IdLookups::unbounded(),
            &reader,
        )?
        .append(schema, &chunks?, &mut IdLookups::unbounded(), &reader)?;
        let block_maps = Arc::new(BlockMaps::new(&blocks));
        let has_text = options.text_bytes > 0;
        Ok(Self {
            data,
            snapshot,
            blocks,
            block_maps,
            fronts,
            has_text,
            cluster_share: options.cluster_share,
        })
    }

    /// The query that a client would make, with `ANN` or `kNN` as its `kind`.
    pub fn query(
        &self,
        kind: &str,
        vector: &[f32],
        filter: &Filter,
        top_k: usize,
    ) -> Result<Query> {
        let filters = match filter {
            Filter::All => String::new(),
            filter => format!(r#","filters":{filter}"#),
        };
        let name = &self.snapshot.schema().vectors.last().context("no vector")?.name;
        let returned = if self.has_text { r#","include_attributes":["text"]"# } else { "" };
        let share = self.cluster_share.filter(|_| kind == "ANN");
        let share = share.map_or(String::new(), |it| format!(r#","cluster_share":{it}"#));
        let body = format!(
            r#"{{"rank_by":["{name}","{kind}",{vector:?}],"top_k":{top_k}{filters}{returned}{share}}}"#
        );
        let (request, _) = freshet_api::parse_query(body.as_bytes())?;
        request.bind(self.snapshot.schema())?.pop().context("no query")
    }
}

fn store(built: Built, blocks: &mut Blocks) -> Result<SegmentInfo> {
    blocks.extend(Block::split(BlockKey { object: built.info.contents, offset: 0 }, &built.bytes)?);
    Ok(built.info)
}

/// The segments that take the place of `infos` after a merge whose jobs may have `job_bytes`.
fn merge_all(
    schema: &Arc<Schema>,
    infos: &[SegmentInfo],
    blocks: Blocks,
    job_bytes: u64,
) -> Result<(Vec<SegmentInfo>, Blocks)> {
    let reader = Reader::new(Arc::new(blocks));
    let segments: Result<Vec<_>, _> =
        infos.iter().map(|info| Segment::open(info, &reader)).collect();
    let whole = Snapshot::open(
        &Checkpoint::default(),
        schema.clone(),
        &segments?,
        &mut IdLookups::unbounded(),
        &reader,
    )?
    .merge_of(0..infos.len());
    let (split, seconds) = timed(ClockId::ProcessCPUTime, || whole.within(job_bytes, 1, &reader));
    let (split, mut outputs, mut blocks) = (split?, Vec::new(), Blocks::default());
    println!("split into {} shares in {seconds:.2} s of CPU", split.count());
    for number in 0..split.count() {
        let (share, object) = (split.share(number), ObjectId((infos.len() + number) as u128));
        let Some(built) = merge(object, schema, &share.inputs, false, &reader)? else { continue };
        println!("share of {} rows: a job of {} MiB", built.info.rows, share.memory_bytes >> 20);
        outputs.push(store(built, &mut blocks)?);
    }
    Ok((outputs, blocks))
}

/// The rows with `ids`, as a client's write would give them, and the schema afterwards.
fn write(
    (data, namespace): (&Dataset, usize),
    options: &Options,
    ids: Range<u32>,
    schema: Option<&Arc<Schema>>,
) -> Result<(Arc<Schema>, Vec<Document>)> {
    let (mut text, mut declared) = (String::new(), Vec::new());
    if options.text_bytes > 0 {
        text = format!(r#","text":"{}""#, "x".repeat(options.text_bytes));
        declared.push(r#""text":{"type":"string","filterable":false}"#);
    }
    declared.extend(options.further.then_some(r#""further":{"ann":true}"#));
    let rows = ids.map(|id| {
        let (vector, attributes) = options.distortions.row(data, namespace, id);
        let vector = in_base64(&vector);
        if !options.further {
            return format!(r#"{{"id":{id},"vector":"{vector}",{attributes}{text}}}"#);
        }
        let unrelated = id.wrapping_mul(0x9e37_79b9) % options.segments[0].max(1);
        let first = in_base64(&options.distortions.row(data, namespace, unrelated).0);
        format!(r#"{{"id":{id},"vector":"{first}","further":"{vector}",{attributes}{text}}}"#)
    });
    let (rows, metric) = (rows.collect::<Vec<_>>().join(","), options.metric.wire_name());
    let declared = declared.join(",");
    let body = format!(
        r#"{{"distance_metric":"{metric}","schema":{{{declared}}},"upsert_rows":[{rows}]}}"#
    );
    let freshet_api::Write::Batch(request) = freshet_api::parse_write(body.as_bytes())? else {
        bail!("not a write of rows");
    };
    let batch = request.bind(&Name::new("search")?, schema)?.context("nothing to write")?;
    Ok((batch.schema, batch.upserts))
}

fn in_base64(vector: &[f32]) -> String {
    BASE64_STANDARD.encode(Vec::from_iter(vector.iter().flat_map(|value| value.to_le_bytes())))
}
