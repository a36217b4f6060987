//! The bugs of `planted.toml`, and the search for seeds that fail with each.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::LazyLock;

use freshet_host::planting;
use parking_lot::Mutex;

use crate::{FIRST_SEED_FOLLOWED, FIRST_SEED_WITH_BACKUPS, Failure, run_seeds};

/// Each bug's name, and what it does.
static BUGS: LazyLock<BTreeMap<String, String>> = LazyLock::new(|| {
    toml::from_str(include_str!("../planted.toml")).expect("the list maps names to descriptions")
});

/// The seed that last caught each bug.
static LAST_CATCHES: LazyLock<BTreeMap<String, u64>> = LazyLock::new(|| {
    toml::from_str(include_str!("../caught.toml")).expect("the list maps names to seeds")
});

/// Every bug's name.
pub fn names() -> impl Iterator<Item = &'static str> {
    BUGS.keys().map(String::as_str)
}

/// Those that seeds must catch, since `staged.toml` has no scenario for them.
pub fn unstaged() -> Vec<&'static str> {
    let staged: BTreeMap<String, String> =
        toml::from_str(include_str!("../staged.toml")).expect("the list maps names to tests");
    names().filter(|name| !staged.contains_key(*name)).collect()
}

/// The listed bug of this name.
pub fn find(name: &str) -> Result<&'static str, &'static str> {
    names().find(|listed| *listed == name).ok_or("planted.toml lists no such bug")
}

/// As many as `seeds`, of the kind that can catch `bug`.
fn seeds_for(bug: &str, seeds: &Range<u64>) -> Range<u64> {
    let first = match bug.split('-').next() {
        Some("backup") => FIRST_SEED_WITH_BACKUPS,
        Some("cursor") => FIRST_SEED_FOLLOWED,
        _ => 0,
    };
    let offset = if seeds.start < first { first } else { 0 };
    seeds.start + offset..seeds.end + offset
}

/// Runs `seeds` with `bug` planted, until `wanted` of them have failed. Gives the number that ran,
/// and the failures in order of seed.
pub fn hunt(
    bug: &'static str,
    seeds: Range<u64>,
    threads: usize,
    wanted: usize,
) -> (usize, Vec<Failure>) {
    planting::plant(Some(bug));
    let mut tried = 0;
    let outcomes = run_seeds(seeds_for(bug, &seeds), threads).inspect(|_| tried += 1);
    let mut failures: Vec<_> = outcomes
        .filter_map(Result::err)
        .filter(|it| passes_without_bugs(it.seed))
        .take(wanted)
        .collect();
    planting::plant(None);
    failures.sort();
    (tried, failures)
}

/// A seed that fails anyway would seem to catch every bug.
fn passes_without_bugs(seed: u64) -> bool {
    let bug = planting::current();
    planting::plant(None);
    let passes = run_seeds(seed..seed + 1, 1).all(|outcome| outcome.is_ok());
    planting::plant(bug);
    passes
}

/// Runs each of `bugs` on the seed that last caught it, if that is among `seeds`. Gives those that fail again.
pub fn catch_again(
    bugs: &[&'static str],
    seeds: &Range<u64>,
    threads: usize,
) -> BTreeMap<&'static str, Failure> {
    let untried = Mutex::new(bugs.iter().copied());
    let catch = |bug: &'static str| {
        let seed = *LAST_CATCHES.get(bug).filter(|seed| seeds_for(bug, seeds).contains(seed))?;
        Some((bug, hunt(bug, seed..seed + 1, 1, 1).1.pop()?))
    };
    let work = || Vec::from_iter(std::iter::from_fn(|| untried.lock().next()).filter_map(catch));
    std::thread::scope(|scope| {
        let workers = Vec::from_iter((0..threads).map(|_| scope.spawn(work)));
        workers.into_iter().flat_map(|it| it.join().expect("a seed's panic is caught")).collect()
    })
}
