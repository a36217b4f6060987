//! Compares two ways for a router to remember owners: `quick_cache`, and the pair of hash maps that
//! it replaced. A forwarded request looks its namespace up once, and confirms the owner once.
//!
//! `cargo run --release -p freshet-bench --example owner_hints`
#![allow(clippy::disallowed_methods, reason = "it measures real threads")]

#[allow(dead_code, reason = "the router uses the rest")]
#[path = "../../../crates/server/src/remembered.rs"]
mod remembered;

use std::hint::black_box;
use std::time::Instant;

use foldhash::HashMap;
use freshet_cluster::{Incarnation, RosterVersion};
use freshet_model::Name;
use parking_lot::RwLock;

const OWNER: Incarnation = Incarnation { admitted: RosterVersion(1), token: 7 };
const GENERATION_NAMES: usize = 32_768;
const REQUESTS: usize = 2_000_000;
/// A prime, so that stepping by it visits every name, out of order.
const STRIDE: usize = 7_919;

/// The young generation, then the old.
#[derive(Default)]
struct Generations(RwLock<[HashMap<Name, Incarnation>; 2]>);

impl Generations {
    fn route(&self, name: &Name) {
        black_box(self.0.read().iter().find_map(|generation| generation.get(name).copied()));
        if self.0.read()[0].get(name) == Some(&OWNER) {
            return;
        }
        let [young, old] = &mut *self.0.write();
        if young.len() >= GENERATION_NAMES {
            *old = std::mem::take(young);
        }
        young.insert(name.clone(), OWNER);
    }
}

fn nanoseconds_a_request(names: &[Name], threads: usize, route: impl Fn(&Name) + Sync) -> u128 {
    let (began, route) = (Instant::now(), &route);
    std::thread::scope(|scope| {
        for thread in 0..threads {
            let requests = thread * REQUESTS..(thread + 1) * REQUESTS;
            scope.spawn(move || requests.for_each(|it| route(&names[it * STRIDE % names.len()])));
        }
    });
    began.elapsed().as_nanos() / REQUESTS as u128
}

fn main() -> Result<(), freshet_model::Error> {
    println!("| Names | Threads | Two maps, ns a request | quick_cache |");
    for (count, threads) in [(1_000, 1), (1_000, 4), (60_000, 1), (60_000, 4)] {
        let names = (0..count).map(|number| Name::new(&format!("tenant-{number}")));
        let names = names.collect::<Result<Vec<_>, _>>()?;
        let (maps, cache) = (Generations::default(), remembered::RememberedOwners::default());
        for _ in 0..3 {
            let maps = nanoseconds_a_request(&names, threads, |name| maps.route(name));
            let cache = nanoseconds_a_request(&names, threads, |name| {
                black_box(cache.get(name));
                cache.set(name, OWNER);
            });
            println!("| {count} | {threads} | {maps} | {cache} |");
        }
    }
    Ok(())
}
