//! A sample of seeds. `scripts/test simulation` runs more, some of them new each time.

use freshet_simulation::{run_seed, run_seeds};

#[test]
fn the_first_seeds_pass() {
    let threads = std::thread::available_parallelism().map_or(1, |cores| cores.get().min(8));
    let tallies: Vec<_> = run_seeds(0..50, threads).map(|outcome| outcome.unwrap().tally).collect();
    assert_eq!(tallies.len(), 50);
    for what in ["faults", "writes answered", "writes of unknown outcome", "reads answered"] {
        assert!(tallies.iter().filter(|tally| tally.contains_key(what)).count() > 8, "{what}");
    }
    for (what, least) in [("runs with sponsors", 25), ("runs without sponsors", 5)] {
        assert!(tallies.iter().filter(|tally| tally.contains_key(what)).count() > least, "{what}");
    }
}

#[test]
fn queries_across_namespaces_show_each_one_fresh_and_whole_under_faults() {
    let threads = std::thread::available_parallelism().map_or(1, |cores| cores.get().min(8));
    let runs = run_seeds((freshet_simulation::FIRST_SEED_ACROSS..).take(50), threads);
    let answered = runs.filter_map(|it| it.unwrap().tally.remove("queries across namespaces"));
    assert!(answered.sum::<u64>() > 1_000);
}

#[test]
fn backups_under_faults_restore_states_that_the_history_allows() {
    let threads = std::thread::available_parallelism().map_or(1, |cores| cores.get().min(8));
    let runs = run_seeds((freshet_simulation::FIRST_SEED_WITH_BACKUPS + 1..).take(16), threads);
    let restored = runs.filter_map(|it| it.unwrap().tally.remove("restores from a backup"));
    assert!(restored.sum::<u64>() > 16);
}

#[test]
fn a_following_backup_has_all_that_it_vouches_for() {
    let threads = std::thread::available_parallelism().map_or(1, |cores| cores.get().min(8));
    let runs = run_seeds((freshet_simulation::FIRST_SEED_FOLLOWED..).take(16), threads);
    let tallies = Vec::from_iter(runs.map(|it| it.unwrap().tally));
    for what in [
        "restores from a following backup",
        "change notes lost",
        "nodes killed beside a following backup",
    ] {
        assert!(tallies.iter().filter_map(|it| it.get(what)).sum::<u64>() > 16, "{what}");
    }
}

#[test]
fn loads_under_faults_lose_no_write_and_leave_nothing() {
    let threads = std::thread::available_parallelism().map_or(1, |cores| cores.get().min(8));
    let runs = run_seeds((1_000_004..).step_by(7).take(24), threads);
    let committed = runs.filter_map(|it| it.unwrap().tally.remove("loads committed"));
    assert!(committed.sum::<u64>() > 24);
}

#[test]
fn a_seed_replays_exactly() {
    for seed in 100..108 {
        let elsewhere = std::thread::spawn(move || run_seed(seed));
        assert_eq!(run_seed(seed), elsewhere.join().unwrap());
    }
}

#[test]
fn a_panic_in_any_task_fails_the_run() {
    use freshet_simulation::world::{Computer, Temper, ms, run};
    let outcome = run(0, async |world| {
        let host = Computer::new(&world, "node", Temper::default()).host();
        let _never_awaited = host.spawn(async { panic!("canary") });
        host.sleep(ms(10)).await;
    });
    assert!(outcome.unwrap_err().contains("canary"));
}
