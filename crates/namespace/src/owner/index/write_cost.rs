//! A model of what indexing uploads, with the real [`Schedule`] and sizes measured on 768-d rows with 1 KB
//! of text. Each overwrite hits a live row at random, which is the worst case for purging.
//!
//! `cargo test -p freshet-namespace write_cost -- --nocapture` prints the figures.

use std::collections::VecDeque;
use std::time::Duration;

use freshet_format::ObjectId;
use freshet_host::Instant;
use freshet_search::share_count;
use freshet_storage::age::{Age, AgeClock};
use freshet_storage::position::Epoch;
use freshet_storage::retention::purging::Purging;

use super::policy::Shape;
use super::schedule::{Facts, NewJob, Schedule};
use crate::settings::Settings;
use crate::state::TailEntry;

const ROWS: f64 = 10e6;
/// A row's bytes in the log and in a segment, and the memory that merging it takes besides.
const LOGGED_BYTES: f64 = 3_800.0;
const STORED_BYTES: f64 = 4_353.0;
const MERGE_BYTES: f64 = 4_468.0;
/// That of an indexer with 8 GiB.
const MERGE_LIMIT_BYTES: u64 = 5 << 30;
const MERGED_BYTES_PER_SECOND: f64 = 200e6;
const DAY_SECONDS: u64 = 86_400;

#[derive(Clone, Copy)]
struct Segment {
    id: ObjectId,
    rows: f64,
    live: f64,
    family: Option<u64>,
    /// The second at which the merge that it is an input of ends, and a number that names that merge.
    merge: Option<(u64, u64)>,
}

#[derive(Default)]
struct Namespace {
    segments: Vec<Segment>,
    tail: VecDeque<TailEntry>,
    purging: Purging,
    names_used: u64,
    uploaded_bytes: f64,
}

impl Segment {
    fn shape(&self) -> (ObjectId, Shape) {
        let shape = Shape {
            bytes: (self.rows * STORED_BYTES) as u64,
            rows: self.rows as u32,
            hidden: (self.rows - self.live) as u32,
            merge_bytes: (self.rows * STORED_BYTES + self.live * MERGE_BYTES) as u64,
            family: self.family,
            merging: self.merge.is_some(),
            ..Shape::default()
        };
        (self.id, shape)
    }
}

impl Namespace {
    fn new_name(&mut self) -> u64 {
        self.names_used += 1;
        self.names_used
    }

    /// Uploads `rows` rows as `count` segments.
    fn build(&mut self, rows: f64, count: usize, family: Option<u64>) -> Vec<Segment> {
        self.uploaded_bytes += rows * STORED_BYTES;
        let rows = rows / count as f64;
        let ids = (0..count).map(|_| ObjectId(self.new_name().into()));
        ids.map(|id| Segment { id, rows, live: rows, family, merge: None }).collect()
    }

    fn overwrite(&mut self, rows: f64, now: Instant) {
        self.segments.iter_mut().for_each(|segment| segment.live *= 1.0 - rows / ROWS);
        self.tail.push_back(TailEntry {
            old_checksum: None,
            other_fields: Default::default(),
            text_bytes: 0,
            position: Epoch(1).start(),
            backlog_bytes: (rows * LOGGED_BYTES) as u64,
            upserts: rows as usize,
            may_add_vector: false,
            vectors: None,
            committed_at: now,
            written_at: 0,
            receipts: [].into(),
        });
    }

    /// A fold is done at once. A merge takes time, in which its inputs are not merged again.
    fn start(&mut self, job: NewJob, second: u64) {
        match job {
            NewJob::Fold { entries, .. } => {
                let rows: usize = self.tail.drain(..entries.len()).map(|it| it.upserts).sum();
                let built = self.build(rows as f64, 1, None);
                self.segments.extend(built);
            }
            NewJob::Merge { run, .. } => {
                let rows: f64 = self.segments[run.clone()].iter().map(|it| it.live).sum();
                let ends = second + 1 + (rows * STORED_BYTES / MERGED_BYTES_PER_SECOND) as u64;
                let merge = Some((ends, self.new_name()));
                self.segments[run].iter_mut().for_each(|segment| segment.merge = merge);
            }
            NewJob::Checkpoint | NewJob::FinishPurge => {}
        }
    }

    fn publish_merges(&mut self, second: u64) {
        let is_done = |it: &Segment| it.merge.is_some_and(|(ends, _)| ends <= second);
        while let Some(start) = self.segments.iter().position(is_done) {
            let merge = self.segments[start].merge;
            let inputs = Vec::from_iter(self.segments.extract_if(.., |it| it.merge == merge));
            let memory_bytes = inputs.iter().map(|it| it.shape().1.merge_bytes).sum();
            let shares = share_count(memory_bytes, MERGE_LIMIT_BYTES);
            let has_members =
                |family: &u64| self.segments.iter().any(|it| it.family == Some(*family));
            let kept_family = inputs.iter().filter_map(|it| it.family).find(has_members);
            let family = kept_family.or((shares > 1).then(|| self.new_name()));
            let built = self.build(inputs.iter().map(|it| it.live).sum(), shares, family);
            self.segments.splice(start..start, built);
        }
    }
}

/// The bytes of segments that are uploaded for each byte of log, on each of four days.
fn daily_cost(overwrites_per_second: f64, purge_within: Duration) -> [f64; 4] {
    let (settings, start) = (Settings { purge_within, ..Settings::default() }, Instant::default());
    let (clock, backlog_limit_bytes) =
        (AgeClock::resume(Age::default(), start), settings.backlog_limit_bytes);
    let mut schedule = Schedule::new(settings, Epoch(1), clock, start, start, 0);
    let mut namespace = Namespace::default();
    for family in [u64::MAX, u64::MAX - 1] {
        let loaded = namespace.build(ROWS / 2.0, 11, Some(family));
        namespace.segments.extend(loaded);
    }
    std::array::from_fn(|day| {
        namespace.uploaded_bytes = 0.0;
        for second in day as u64 * DAY_SECONDS..(day as u64 + 1) * DAY_SECONDS {
            let (now, wall_time) = (start + Duration::from_secs(second), second as i64 * 1000);
            namespace.overwrite(overwrites_per_second, now);
            namespace.publish_merges(second);
            let segments = &Vec::from_iter(namespace.segments.iter().map(Segment::shape));
            let hiding = segments.iter().filter(|(_, shape)| shape.hidden > 0).map(|(id, _)| *id);
            namespace.purging.hidden_since =
                namespace.purging.dates_of(&Vec::from_iter(hiding), wall_time);
            let merges = namespace.segments.chunk_by(|left, right| left.merge == right.merge);
            let plan = schedule.plan(&Facts {
                indexers: &[],
                now,
                wall_time,
                purging: &namespace.purging,
                merges_know_of: Epoch(1).start(),
                tail: &namespace.tail,
                segments,
                receipts: &[],
                running_folds: &[],
                running_merges: merges.filter(|inputs| inputs[0].merge.is_some()).count(),
                is_checkpointing: true,
                is_finishing_purge: false,
                backlog_limit_bytes,
                merge_limit_bytes: MERGE_LIMIT_BYTES,
                is_retiring: false,
            });
            plan.jobs.into_iter().for_each(|job| namespace.start(job, second));
        }
        namespace.uploaded_bytes / (overwrites_per_second * LOGGED_BYTES * DAY_SECONDS as f64)
    })
}

#[test]
fn a_day_to_purge_keeps_the_write_cost_of_scattered_overwrites_low() {
    let mean_cost = |hours: u64| {
        let days = daily_cost(100.0, Duration::from_secs(hours * 3600));
        println!("purging within {hours} h: {days:.1?} bytes uploaded for each byte of log");
        days.iter().sum::<f64>() / days.len() as f64
    };
    let (hourly, daily) = (mean_cost(1), mean_cost(24));
    assert!(daily < hourly / 4.0, "{daily} against {hourly}");
}
