//! The customers from before tenants had ids reach what they did, and no more.

use super::super::grant::tenant_named;
use super::*;

fn writer(name: &str, all: &[&str]) -> Grant {
    Grant::new(name, Access::Write, prefixes(all)).unwrap()
}

fn heir(name: &str, of: &str, all: &[&str]) -> Grant {
    writer(name, all).inheriting(vec![of.into()])
}

/// Whether the last of `grants` reaches `name`. Each note is a prefix, a customer, and the note's ending.
fn last_reaches(notes: &[(&str, &str, &str)], grants: &[&Grant], name: &str) -> bool {
    let keys = Keys::new(None, None).unwrap();
    let entries = grants.iter().rev().zip(0..).map(|(it, key)| it.entry_for(&format!("{key}")));
    assert!(keys.load(&String::from_iter(entries)).is_empty());
    let note =
        |(prefix, name, end): &(_, &str, _)| format!("{prefix}-{:016x}{end}", tenant_named(name).0);
    keys.learn(Vec::from_iter(notes.iter().map(note)).iter().map(String::as_str));
    grant(&keys, "Bearer 0").unwrap().covers(&Name::new(name).unwrap())
}

#[test]
fn a_departed_customers_names_stay_closed_to_all_but_its_heir() {
    let notes = [("a-", "outer", ""), ("a-b-", "old", ""), ("a-b-c-", "labs", "")];
    for (grant, reach) in [
        (writer("outer", &["a-"]), [true, false, false]),
        (writer("outer", &["a-", "a-b-"]), [true, false, false]),
        (writer("old", &["a-b-"]), [false, true, false]),
        (writer("new", &["a-b-"]), [false; 3]),
        (writer("new", &["a-b-1"]), [false; 3]),
        (heir("new", "old", &["a-b-"]), [false, true, false]),
        (heir("new", "labs", &["a-b-"]), [false; 3]),
        (writer("new", &["a-"]).allowing_overlap(true), [true; 3]),
    ] {
        let reaches = |name| last_reaches(&notes, &[&grant], name);
        assert_eq!(["a-1", "a-b-1", "a-b-c-1"].map(reaches), reach, "{grant:?}");
    }
}

#[test]
fn a_handover_stands_without_the_entry_that_made_it() {
    let notes = [
        ("a.", "old", ""),
        ("a.", "heir", ".1"),
        ("a.b.", "old", ""),
        ("a.b.", "heir", ".1.shared"),
    ];
    for name in ["a.1", "a.b.1"] {
        assert!(last_reaches(&notes, &[&writer("heir", &["a."])], name));
        assert!(!last_reaches(&notes, &[&writer("old", &["a."])], name));
        assert!(!last_reaches(&notes, &[&heir("third", "old", &["a."])], name));
    }
    assert!(!last_reaches(&notes, &[&writer("stranger", &["a"])], "a.b.1"));
}

#[test]
fn only_a_customer_who_still_writes_keeps_its_prefix_open_to_an_equal_one() {
    let notes = [("a.", "old", ""), ("a.", "desk", "")];
    let (old, new) = (writer("old", &["a."]), writer("new", &["a."]));
    let desk = Grant::new("desk", Access::Read, prefixes(&["a."])).unwrap();
    let expired = old.clone().until(Some(jiff::Timestamp::UNIX_EPOCH));
    assert!(last_reaches(&notes, &[&old, &new], "a.1"));
    assert!(last_reaches(&notes, &[&desk], "a.1"));
    assert!(!last_reaches(&notes, &[&desk, &new], "a.1"));
    assert!(!last_reaches(&notes, &[&expired, &new], "a.1"));
}

#[test]
fn an_entry_that_is_shut_out_of_a_prefix_closes_it_to_nobody() {
    let (desk, new) =
        (Grant::new("desk", Access::Read, prefixes(&["a."])).unwrap(), writer("new", &["a.b."]));
    let notes = [("a.", "old", ""), ("a.", "desk", "")];
    assert!(!last_reaches(&notes, &[&desk, &new], "a.b.1"));
    assert!(last_reaches(&notes, &[&new, &desk], "a.b.1"));
}

#[test]
fn a_reader_passes_on_nothing_of_the_customer_whose_names_it_reads() {
    let notes = [("a.", "old", ""), ("a.b.", "desk", "")];
    let desk = Grant::new("desk", Access::Read, prefixes(&["a.b."])).unwrap();
    assert!(!last_reaches(&notes, &[&desk, &heir("new", "desk", &["a.b."])], "a.b.1"));
}

#[test]
fn an_overlap_that_was_allowed_stays_open() {
    let (outer, labs) =
        (writer("outer", &["a-"]), writer("labs", &["a-b-"]).allowing_overlap(true));
    assert!(last_reaches(&[("a-b-", "labs", ".shared")], &[&outer], "a-b-1"));
    assert!(last_reaches(&[("a-b-", "labs", "")], &[&labs, &outer], "a-b-1"));
}

/// The entry was made by the last release before ids.
#[test]
fn an_entry_with_an_heirs_checksum_is_still_sound() {
    let entry = include_str!("heirs_entry.toml");
    assert!(entry.contains("checksum") && entry.contains("inherits"));
    assert!(Keys::new(None, None).unwrap().load(entry).is_empty());
}
