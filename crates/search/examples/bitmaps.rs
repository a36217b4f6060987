//! Compares this crate's plain bitmaps with `roaring`, on the operations that queries and commits do.
//!
//! `cargo run --release -p freshet-search --example bitmaps`. `journal/index-kinds.md` has the figures.
#![allow(dead_code, reason = "it compiles the product's own files, and uses a part of them")]
#![allow(clippy::disallowed_methods, clippy::print_stdout, reason = "a benchmark")]

#[path = "../src/bitmap.rs"]
mod bitmap;
#[path = "../src/hidden.rs"]
mod hidden;

use std::hint::black_box;
use std::ops::Range;
use std::time::Instant;

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use roaring::RoaringBitmap;

use crate::hidden::Hidden;

const ROWS: u32 = 1 << 20;
/// What a top-10 search of that many rows visits, roughly.
const CLUSTER_ROWS: u32 = 512;
const VISITED_CLUSTERS: usize = 64;
const HIDDEN_SHARE: f64 = 0.05;
const COMMIT_ROWS: usize = 64;
const REPEATS: usize = 201;

/// The filter `equal AND range`, less the hidden rows. A range is the difference of two stored sets.
struct Filter<Set, HiddenSet> {
    equal: Set,
    below_start: Set,
    below_end: Set,
    hidden: HiddenSet,
}

impl Filter<Vec<u64>, Hidden> {
    fn list(&self, rows: &Range<u32>, found: &mut Vec<u32>) {
        let words = rows.start as usize / 64..rows.end as usize / 64;
        let (mut mask, mut range) = (vec![0; words.len()], self.below_end[words.clone()].to_vec());
        self.hidden.fill_live(ROWS, words.start, &mut mask);
        bitmap::intersect(&mut mask, &self.equal[words.clone()]);
        bitmap::flip_all(&mut range, &self.below_start[words]);
        bitmap::intersect(&mut mask, &range);
        found.extend(bitmap::ones(&mask).map(|row| rows.start + row));
    }
}

impl Filter<RoaringBitmap, RoaringBitmap> {
    /// The quickest order: the most selective set first, and each step in place.
    fn evaluate(&self) -> RoaringBitmap {
        let mut matches = &self.equal & &self.below_end;
        matches -= &self.below_start;
        matches -= &self.hidden;
        matches
    }

    fn list_by_testing(&self, rows: &Range<u32>, found: &mut Vec<u32>) {
        found.extend(self.equal.range(rows.clone()).filter(|&row| {
            self.below_end.contains(row)
                && !self.below_start.contains(row)
                && !self.hidden.contains(row)
        }));
    }
}

fn main() {
    println!("Median microseconds, as plain / roaring, over {ROWS} rows.\n");
    println!(
        "| Share that is equal | Visited clusters | All rows | Decoding 3 sets | KiB of that set |"
    );
    println!("|---|---|---|---|---|");
    let mut random = StdRng::seed_from_u64(1);
    let hidden = draw(HIDDEN_SHARE, &mut random);
    for share in [0.001, 0.02, 0.1, 0.5] {
        compare_filters(share, &hidden, &mut random);
    }
    compare_commits(&hidden, &mut random);
}

fn compare_filters(share: f64, hidden: &[u32], random: &mut StdRng) {
    let (equal, below_end) = (draw(share, random), draw(0.75, random));
    let below_start =
        Vec::from_iter(below_end.iter().copied().filter(|_| random.random_bool(0.33)));
    let sets = [&equal, &below_start, &below_end];
    let [equal, below_start, below_end] = sets.map(|rows| bitmap::of(ROWS, rows));
    let plain = Filter { equal, below_start, below_end, hidden: hide(Hidden::default(), hidden) };
    let [equal, below_start, below_end] = sets.map(RoaringBitmap::from_iter);
    let stored = [&equal, &below_start, &below_end].map(|set| {
        let mut bytes = Vec::new();
        set.serialize_into(&mut bytes).expect("writing to memory succeeds");
        bytes
    });
    let roaring =
        Filter { equal, below_start, below_end, hidden: RoaringBitmap::from_iter(hidden) };

    let starts = rand::seq::index::sample(random, (ROWS / CLUSTER_ROWS) as usize, VISITED_CLUSTERS);
    let starts = starts.iter().map(|cluster| cluster as u32 * CLUSTER_ROWS);
    let clusters = Vec::from_iter(starts.map(|start| start..start + CLUSTER_ROWS));
    let columns = [&clusters[..], std::slice::from_ref(&(0..ROWS))].map(|ranges| {
        let list = |of_range: &dyn Fn(&Range<u32>, &mut Vec<u32>)| {
            let mut found = Vec::new();
            ranges.iter().for_each(|rows| of_range(rows, &mut found));
            found
        };
        let ours = || list(&|rows, found| plain.list(rows, found));
        let by_testing = || list(&|rows, found| roaring.list_by_testing(rows, found));
        let by_evaluating = || {
            let matches = roaring.evaluate();
            list(&|rows, found| matches.range(rows.clone()).for_each(|row| found.push(row)))
        };
        assert!(ours() == by_testing() && ours() == by_evaluating(), "they list the same rows");
        format!("{:.1} / {:.1}", time(ours), time(by_testing).min(time(by_evaluating)))
    });
    // Plain sets are read where they lie in a cached block.
    let decode = |bytes: &Vec<u8>| RoaringBitmap::deserialize_unchecked_from(&bytes[..]).ok();
    let decoding = time(|| stored.each_ref().map(decode));
    let sizes = format!("{} / {}", size_of_val(&*plain.equal) >> 10, stored[0].len() >> 10);
    println!("| {}% | {} | 0 / {decoding:.1} | {sizes} |", share * 100.0, columns.join(" | "));
}

/// A commit hides a few rows in a copy, since older snapshots keep their own view.
fn compare_commits(hidden: &[u32], random: &mut StdRng) {
    let (plain, roaring) = (hide(Hidden::default(), hidden), RoaringBitmap::from_iter(hidden));
    for count in [0, 1, COMMIT_ROWS] {
        let rows = Vec::from_iter((0..count).map(|_| random.random_range(0..ROWS)));
        let ours = time(|| hide(plain.clone(), &rows));
        let theirs = time(|| {
            let mut copy = roaring.clone();
            copy.extend(&rows);
            copy
        });
        println!("\nHiding {count} rows in a copy: {ours:.2} / {theirs:.2}");
    }
}

fn draw(share: f64, random: &mut StdRng) -> Vec<u32> {
    (0..ROWS).filter(|_| random.random_bool(share)).collect()
}

fn hide(mut hidden: Hidden, rows: &[u32]) -> Hidden {
    rows.iter().for_each(|&row| hidden.hide(row));
    hidden
}

/// The median time of `work`, in microseconds.
fn time<T>(work: impl Fn() -> T) -> f64 {
    let once = |_| {
        let start = Instant::now();
        drop(black_box(work()));
        start.elapsed()
    };
    let mut times = Vec::from_iter((0..REPEATS).map(once));
    times.sort_unstable();
    times[REPEATS / 2].as_secs_f64() * 1e6
}
