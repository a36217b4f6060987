//! A refactoring must not disarm a planted bug unnoticed.

use std::collections::BTreeSet;
use std::fs;
use std::io::Result;
use std::path::Path;

/// Adds the names of the switch points in the Rust files under `path`.
fn find_switch_points(path: &Path, names: &mut BTreeSet<String>) -> Result<()> {
    if path.is_dir() {
        return fs::read_dir(path)?.try_for_each(|entry| find_switch_points(&entry?.path(), names));
    }
    if path.extension().is_some_and(|extension| extension == "rs") {
        let text = fs::read_to_string(path)?;
        let code = text.lines().filter(|line| !line.trim_start().starts_with("//"));
        let calls = code.flat_map(|line| line.split("planted(\"").skip(1));
        names.extend(calls.filter_map(|rest| Some(rest.split_once('"')?.0.to_owned())));
    }
    Ok(())
}

#[test]
fn every_listed_bug_has_a_switch_point_and_every_switch_point_is_listed() {
    let mut in_code = BTreeSet::new();
    for member in fs::read_dir(Path::new(env!("CARGO_MANIFEST_DIR")).join("../../crates")).unwrap()
    {
        find_switch_points(&member.unwrap().path().join("src"), &mut in_code).unwrap();
    }
    let listed: BTreeSet<_> = freshet_simulation::planted::names().map(String::from).collect();
    let unmatched: Vec<_> = listed.symmetric_difference(&in_code).collect();
    assert!(unmatched.is_empty(), "only in planted.toml, or only in the code: {unmatched:?}");
}
