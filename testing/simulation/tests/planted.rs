//! A refactoring must not disarm a planted bug unnoticed.

use std::collections::BTreeSet;

#[test]
fn every_listed_bug_has_a_switch_point_and_every_switch_point_is_listed() {
    let patches = std::fs::read_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/../planted")).unwrap();
    let patches: String =
        patches.map(|patch| std::fs::read_to_string(patch.unwrap().path()).unwrap()).collect();
    let added = patches.lines().filter_map(|it| it.strip_prefix('+'));
    let code = added.filter(|line| !line.trim_start().starts_with("//"));
    let calls = code.flat_map(|line| line.split("planted(\"").skip(1));
    let in_code = BTreeSet::from_iter(calls.filter_map(|rest| Some(rest.split_once('"')?.0)));
    let listed = BTreeSet::from_iter(freshet_simulation::planted::names());
    let unmatched: Vec<_> = listed.symmetric_difference(&in_code).collect();
    assert!(unmatched.is_empty(), "only in planted.toml, or only in the patch: {unmatched:?}");
}
