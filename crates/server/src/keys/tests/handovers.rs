//! Who reaches the prefix of a tenant that has left.

use super::*;

#[test]
fn a_revoked_tenants_prefix_is_refused_to_another_tenant() {
    let writer = |name| Grant::new(name, Access::Write, prefixes(&["smith."])).unwrap();
    let text = revoked(&writer("old").entry_for("old"), "old");
    assert!(writer("new").check_apart_from(&text).is_err());
    assert!(writer("old").check_apart_from(&text).is_ok());
    assert!(
        writer("partner").check_apart_from(&(text + &writer("partner").entry_for("p"))).is_ok()
    );
}

#[test]
fn an_expired_tenants_prefix_is_refused_to_another_tenant() {
    let writer = |name| Grant::new(name, Access::Write, prefixes(&["smith."])).unwrap();
    let until = |end| writer("old").until(Some(end)).entry_for("old");
    assert!(writer("new").check_apart_from(&until(jiff::Timestamp::UNIX_EPOCH)).is_err());
    assert!(writer("new").check_apart_from(&until(jiff::Timestamp::MAX)).is_ok());
}

#[test]
fn a_departed_tenants_names_go_only_to_its_heir_who_gets_no_others() {
    let writer = |name, all: &[&str]| Grant::new(name, Access::Write, prefixes(all)).unwrap();
    let reach = |old: &Grant, kept: &str, new: Grant| {
        let keys = Keys::new(None, None).unwrap();
        let labs = writer("labs", &["a-b-c-"]).entry_for("labs");
        assert!(keys.load(&(old.entry_for("old") + &labs)).is_empty());
        assert!(keys.load(&(new.entry_for("new") + &labs + kept)).is_empty());
        let new = grant(&keys, "Bearer new").unwrap();
        ["a-b-1", "a-b-c-1"].map(|name| new.covers(&Name::new(name).unwrap()))
    };
    let (old, new) = (writer("old", &["a-b-"]), || writer("new", &["a-b-"]));
    assert_eq!(reach(&old, "", new().inheriting(vec!["old".into()])), [true, false]);
    assert_eq!(reach(&old, "", new().inheriting(vec!["labs".into()])), [false; 2]);
    assert_eq!(reach(&old, "", writer("new", &["a-", "a-b-"])), [false; 2]);
    assert_eq!(reach(&old.clone().allowing_overlap(true), "", new()), [false; 2]);
    let expired = old.clone().until(Some(jiff::Timestamp::UNIX_EPOCH)).entry_for("old");
    assert_eq!(reach(&old, &expired, new()), [false; 2]);
}

#[test]
fn a_tenant_that_handed_its_prefix_over_cannot_have_it_back_or_pass_it_on() {
    let writer = |name: &str, from: &[&str]| {
        let from = from.iter().map(|it| it.to_string()).collect();
        Grant::new(name, Access::Write, prefixes(&["a-"])).unwrap().inheriting(from)
    };
    for restarts in [false, true] {
        let keys = Keys::new(None, None).unwrap();
        for (name, from, is_let_in) in [
            ("first", &[][..], true),
            ("second", &["first"], true),
            ("first", &[], false),
            ("third", &["first"], false),
            ("second", &[], true),
            ("first", &["second"], true),
            ("second", &[], false),
        ] {
            assert!(keys.load(&writer(name, from).entry_for(name)).is_empty());
            if restarts {
                keys.start_from(&keys.claims().into_iter().flatten().collect());
            }
            let grant = grant(&keys, &format!("Bearer {name}")).unwrap();
            assert_eq!(grant.covers(&Name::new("a-1").unwrap()), is_let_in, "{name} {from:?}");
        }
    }
    let text = writer("first", &[]).entry_for("1") + &writer("second", &["first"]).entry_for("2");
    let text = revoked(&revoked(&text, "1"), "2");
    assert!(writer("first", &[]).check_apart_from(&text).is_err());
    assert!(writer("third", &["first"]).check_apart_from(&text).is_err());
    assert!(writer("third", &["second"]).check_apart_from(&text).is_ok());
    assert!(writer("second", &[]).check_apart_from(&text).is_ok());
}

#[test]
fn a_handover_to_a_shorter_prefix_or_by_an_overlap_counts_too() {
    let writer = |name, prefix| Grant::new(name, Access::Write, prefixes(&[prefix])).unwrap();
    let wider = writer("heir", "a-").inheriting(vec!["old".into()]);
    let sharer =
        |access| Grant::new("heir", access, prefixes(&["a-b-"])).unwrap().allowing_overlap(true);
    for heir in [wider, sharer(Access::Write), sharer(Access::Read)] {
        let (keys, old) = (Keys::new(None, None).unwrap(), writer("old", "a-b-"));
        let reach = [&old, &heir, &old, &heir].map(|it| {
            assert!(keys.load(&it.entry_for("key")).is_empty());
            grant(&keys, "Bearer key").unwrap().covers(&Name::new("a-b-1").unwrap())
        });
        assert_eq!(reach, [true, true, heir.access == Access::Read, true]);
    }
}

/// Whether the last of `grants` reaches `name`, once they are the whole key file.
fn last_reaches(keys: &Keys, grants: &[&Grant], name: &str) -> bool {
    let entries = grants.iter().rev().zip(0..).map(|(it, key)| it.entry_for(&format!("{key}")));
    assert!(keys.load(&String::from_iter(entries)).is_empty());
    grant(keys, "Bearer 0").unwrap().covers(&Name::new(name).unwrap())
}

#[test]
fn a_reader_keeps_no_departed_tenants_prefix_open() {
    let key = |name, access| Grant::new(name, access, prefixes(&["a."])).unwrap();
    let (keys, support) = (Keys::new(None, None).unwrap(), key("support", Access::Read));
    let (old, new) = (key("old", Access::Write), key("new", Access::Write));
    assert!(last_reaches(&keys, &[&support], "a.1"));
    assert!(last_reaches(&keys, &[&support, &old], "a.1"));
    assert!(!last_reaches(&keys, &[&support, &new], "a.1"));
    assert!(last_reaches(&keys, &[&support], "a.1"));
    assert!(last_reaches(&keys, &[&support, &new.inheriting(vec!["old".into()])], "a.1"));
}

#[test]
fn a_reader_that_inherits_opens_no_departed_tenants_prefix_to_others() {
    let key = |name, access, prefix| Grant::new(name, access, prefixes(&[prefix])).unwrap();
    let (old, new) = (key("old", Access::Write, "a.b."), key("new", Access::Write, "a.b."));
    for from in ["desk", "old"] {
        let keys = Keys::new(None, None).unwrap();
        let reader = key("reader", Access::Read, "a.b.").inheriting(vec![from.into()]);
        assert!(last_reaches(&keys, &[&old, &key("desk", Access::Read, "a.b.")], "a.b.1"));
        assert!(last_reaches(&keys, &[&reader], "a.b.1"));
        assert!(!last_reaches(&keys, &[&reader, &new], "a.b.1"));
        assert!(!last_reaches(&keys, &[&reader, &key("reader", Access::Write, "a.")], "a.b.1"));
        assert!(last_reaches(&keys, &[&key("reader", Access::Read, "a.b.")], "a.b.1"));
        let heir = new.clone().inheriting(vec!["old".into()]);
        assert!(last_reaches(&keys, &[&reader, &heir], "a.b.1"));
        let text = revoked(&old.entry_for("old"), "old") + &reader.entry_for("reader");
        assert!(new.check_apart_from(&text).is_err() && heir.check_apart_from(&text).is_ok());
    }
}

fn grant_to(name: &str, access: Access, prefix: &str) -> Grant {
    Grant::new(name, access, prefixes(&[prefix])).unwrap()
}

#[test]
fn a_reader_of_a_shorter_prefix_takes_over_nothing_that_it_inherits() {
    let keys = Keys::new(None, None).unwrap();
    let desk = grant_to("desk", Access::Read, "a.").inheriting(vec!["old".into()]);
    let heir = grant_to("heir", Access::Write, "a.b.").inheriting(vec!["old".into()]);
    assert!(last_reaches(&keys, &[&grant_to("old", Access::Write, "a.b.")], "a.b.1"));
    assert!(last_reaches(&keys, &[&desk], "a.b.1"));
    assert!(!last_reaches(&keys, &[&desk, &grant_to("desk", Access::Write, "a.")], "a.b.1"));
    assert!(last_reaches(&keys, &[&desk, &heir], "a.b.1"));
}

#[test]
fn a_readers_revoked_entry_is_no_handover_though_no_node_saw_it_in_force() {
    let keys = Keys::new(None, None).unwrap();
    let reader = grant_to("reader", Access::Read, "a.").inheriting(vec!["old".into()]);
    let first = Grant { access: Access::None, ..reader.clone() };
    assert!(last_reaches(&keys, &[&grant_to("old", Access::Write, "a.")], "a.1"));
    assert!(last_reaches(&keys, &[&first, &reader], "a.1"));
    assert!(!last_reaches(&keys, &[&first, &reader, &grant_to("new", Access::Write, "a.")], "a.1"));
}

#[test]
#[should_panic(expected = "known bug renamed_desk_shuts_out_new_tenants")]
fn renaming_a_reader_closes_nothing_to_new_tenants() {
    let keys = Keys::new(None, None).unwrap();
    let reader = |name| Grant { allow_overlap: true, ..grant_to(name, Access::Read, "a.") };
    let renamed = reader("support").inheriting(vec!["desk".into()]);
    assert!(last_reaches(&keys, &[&reader("desk")], "a.b.1"));
    assert!(last_reaches(&keys, &[&renamed], "a.b.1"));
    let is_open =
        last_reaches(&keys, &[&renamed, &grant_to("new", Access::Write, "a.b.")], "a.b.1");
    assert!(is_open, "known bug renamed_desk_shuts_out_new_tenants");
}

fn sharer(name: &str, access: Access, prefix: &str, inherits: &[&str]) -> Grant {
    let inherits = inherits.iter().map(ToString::to_string).collect();
    grant_to(name, access, prefix).allowing_overlap(true).inheriting(inherits)
}

fn restart(keys: &Keys) {
    keys.start_from(&keys.claims().into_iter().flatten().collect());
}

#[test]
fn renaming_a_reader_opens_nothing_of_a_tenant_that_has_left() {
    let (desk, new) =
        (sharer("desk", Access::Read, "a.b.", &[]), grant_to("new", Access::Write, "a.b."));
    let support = sharer("support", Access::Read, "a.b.", &["desk", "old"]);
    let (shared, reading) =
        (sharer("old", Access::Write, "a.b.", &[]), sharer("old", Access::Read, "a.b.", &[]));
    for (case, earlier_files) in [
        &[&grant_to("old", Access::Write, "a.")][..],
        &[&grant_to("old", Access::Read, "a.b.")],
        &[&sharer("other", Access::Read, "a.b.", &[])],
        &[&shared],
        &[&shared, &reading],
    ]
    .into_iter()
    .enumerate()
    {
        for restarts in [false, true] {
            let keys = Keys::new(None, None).unwrap();
            for old in earlier_files {
                assert!(last_reaches(&keys, &[&desk, old], "a.b.1"));
            }
            assert!(last_reaches(&keys, &[&desk], "a.b.1"));
            if restarts {
                restart(&keys);
            }
            assert!(last_reaches(&keys, &[&support], "a.b.1"));
            assert!(!last_reaches(&keys, &[&support, &new], "a.b.1"), "{case} {restarts}");
        }
    }
}

#[test]
fn a_readers_revoked_entry_opens_nothing_though_its_next_key_comes_later() {
    let keys = Keys::new(None, None).unwrap();
    let reader = grant_to("reader", Access::Read, "a.").inheriting(vec!["old".into()]);
    assert!(last_reaches(&keys, &[&grant_to("old", Access::Write, "a.")], "a.1"));
    assert!(keys.load(&revoked(&reader.entry_for("first"), "first")).is_empty());
    assert!(last_reaches(&keys, &[&reader], "a.1"));
    assert!(!last_reaches(&keys, &[&reader, &grant_to("new", Access::Write, "a.")], "a.1"));
}

/// The tenant `old` has left, and its heir has come. It no longer says that it inherits.
fn with_heir(first_files: &[String]) -> Keys {
    let keys = Keys::new(None, None).unwrap();
    assert!(last_reaches(&keys, &[&grant_to("old", Access::Write, "a.")], "a.1"));
    assert!(first_files.iter().all(|file| keys.load(file).is_empty()));
    assert!(last_reaches(&keys, &[&grant_to("heir", Access::Write, "a.")], "a.1"));
    keys
}

fn entry_of_heir() -> String {
    grant_to("heir", Access::Write, "a.").inheriting(vec!["old".into()]).entry_for("first")
}

#[test]
fn the_old_name_does_not_reach_an_heir_whose_first_key_no_node_saw_in_force() {
    let keys = with_heir(&[revoked(&entry_of_heir(), "first")]);
    assert!(!last_reaches(&keys, &[&grant_to("old", Access::Write, "a.")], "a.1"));
}

#[test]
#[should_panic(expected = "known bug heirs_second_key_is_no_handover")]
fn the_old_name_does_not_reach_an_heir_that_changed_its_key_before_the_handover() {
    let old = grant_to("old", Access::Write, "a.");
    let keys = with_heir(&[old.entry_for("old") + &entry_of_heir()]);
    assert!(!last_reaches(&keys, &[&old], "a.1"), "known bug heirs_second_key_is_no_handover");
}

#[test]
fn an_heir_that_only_reads_opens_nothing_of_an_old_name_that_came_back_and_left() {
    let keys = with_heir(&[entry_of_heir()]);
    let reader = grant_to("heir", Access::Read, "a.");
    assert!(last_reaches(&keys, &[&reader, &sharer("old", Access::Write, "a.", &[])], "a.1"));
    assert!(!last_reaches(&keys, &[&reader, &grant_to("new", Access::Write, "a.")], "a.1"));
}

#[test]
#[should_panic(expected = "known bug returned_name_leaves_rows_open")]
fn an_old_name_that_came_back_beside_its_heir_keeps_the_prefix_when_that_leaves() {
    let keys = with_heir(&[entry_of_heir()]);
    let old = grant_to("old", Access::Write, "a.");
    assert!(last_reaches(&keys, &[&grant_to("heir", Access::Write, "a."), &old], "a.1"));
    assert!(last_reaches(&keys, &[&old], "a.1"), "known bug returned_name_leaves_rows_open");
}

#[test]
#[should_panic(expected = "known bug renamed_desk_shuts_out_new_tenants")]
fn a_renamed_reader_keeps_no_further_key_from_a_prefix_whose_tenant_is_there() {
    let reader = |name| grant_to(name, Access::Read, "a.");
    let text = grant_to("acme", Access::Write, "a.").entry_for("acme")
        + &reader("desk").entry_for("desk")
        + &reader("support").inheriting(vec!["desk".into()]).entry_for("support");
    let text = revoked(&text, "desk");
    assert!(reader("auditor").check_apart_from(&revoked(&text, "acme")).is_err());
    let is_allowed = reader("auditor").check_apart_from(&text).is_ok();
    assert!(is_allowed, "known bug renamed_desk_shuts_out_new_tenants");
}

#[test]
fn an_heir_that_no_node_saw_in_force_can_come_back_or_pass_the_prefix_on() {
    let heir = |name, of: &str| grant_to(name, Access::Write, "a.").inheriting(vec![of.into()]);
    let old = grant_to("old", Access::Write, "a.");
    for next in [heir("second", "old"), heir("third", "second")] {
        let keys = Keys::new(None, None).unwrap();
        assert!(last_reaches(&keys, &[&old], "a.1"));
        assert!(keys.load(&revoked(&heir("second", "old").entry_for("key"), "key")).is_empty());
        assert!(last_reaches(&keys, &[&next], "a.1"));
        assert!(!last_reaches(&keys, &[&old], "a.1"));
    }
}

#[test]
fn an_heirs_revoked_entry_still_says_whom_it_inherits_from() {
    let (old, heir) = (grant_to("old", Access::Write, "a."), grant_to("heir", Access::Write, "a."));
    let rotated = revoked(&entry_of_heir(), "first") + &heir.entry_for("second");
    let keys = with_heir(&[
        old.entry_for("old") + &entry_of_heir(),
        old.entry_for("old") + &rotated,
        revoked(&old.entry_for("old"), "old") + &rotated,
    ]);
    assert!(!last_reaches(&keys, &[&old], "a.1"));
}

#[test]
fn heirs_keep_an_inherited_inner_prefix_through_rotations_and_handovers() {
    let writer = |name, prefix| Grant::new(name, Access::Write, prefixes(&[prefix])).unwrap();
    let heir = |name, of: &str| writer(name, "a.").inheriting(vec![of.into()]);
    let keys = Keys::new(None, None).unwrap();
    let (one, two) = (writer("one", "a."), writer("two", "a."));
    for grants in [
        &[&writer("old", "a."), &writer("old", "a.b.")][..],
        &[&heir("one", "old"), &heir("two", "old")],
        &[&one, &two],
        &[&two, &one],
        &[&heir("third", "one")],
    ] {
        assert!(last_reaches(&keys, grants, "a.b.1"), "{}", grants[0].name);
    }
    assert!(!last_reaches(&keys, &[&writer("old", "a.")], "a.b.1"));
    assert!(!last_reaches(&keys, &[&writer("stranger", "a")], "a.b.1"));
}

#[test]
fn a_handover_by_an_overlap_takes_the_old_tenants_inner_prefixes_too() {
    let writer = |name, prefix| Grant::new(name, Access::Write, prefixes(&[prefix])).unwrap();
    let (keys, inner, labs) =
        (Keys::new(None, None).unwrap(), writer("old", "a.b."), writer("labs", "a.c."));
    assert!(last_reaches(&keys, &[&labs, &writer("old", "a."), &inner], "a.b.1"));
    assert!(last_reaches(&keys, &[&writer("heir", "a.").allowing_overlap(true)], "a.b.1"));
    assert!(!last_reaches(&keys, &[&inner], "a.b.1"));
    assert!(last_reaches(&keys, &[&labs], "a.c.1"));
}

#[test]
fn an_heir_gets_no_inner_prefix_that_another_tenant_had_too() {
    let key = |name, access, prefix| Grant::new(name, access, prefixes(&[prefix])).unwrap();
    let (keys, labs) = (Keys::new(None, None).unwrap(), key("labs", Access::Write, "a.b."));
    let heir = key("heir", Access::Write, "a.").inheriting(vec!["old".into()]);
    let old = [key("old", Access::Write, "a."), key("old", Access::Read, "a.b.")];
    assert!(last_reaches(&keys, &[&old[0], &old[1], &labs], "a.b.1"));
    assert!(!last_reaches(&keys, &[&heir], "a.b.1"));
    assert!(last_reaches(&keys, &[&heir, &labs], "a.b.1"));
}

#[test]
fn a_reader_of_a_longer_prefix_keeps_none_of_a_departed_tenants_names_open() {
    let key = |name, access, prefix| Grant::new(name, access, prefixes(&[prefix])).unwrap();
    let guest = key("guest", Access::Read, "a.b.").allowing_overlap(true);
    let keys = Keys::new(None, None).unwrap();
    assert!(last_reaches(&keys, &[&key("old", Access::Write, "a."), &guest], "a.b.1"));
    assert!(!last_reaches(&keys, &[&guest, &key("new", Access::Write, "a.b.")], "a.b.1"));
}

#[test]
fn a_tenant_that_shares_an_inner_prefix_still_holds_it_after_a_handover_between_its_keys() {
    let writer = |name, prefix| Grant::new(name, Access::Write, prefixes(&[prefix])).unwrap();
    let (keys, labs) =
        (Keys::new(None, None).unwrap(), writer("labs", "a.b.").allowing_overlap(true));
    let heir = writer("heir", "a.").inheriting(vec!["old".into()]);
    for grants in
        [&[&writer("old", "a."), &writer("old", "a.b."), &labs][..], &[&heir], &[&heir, &labs]]
    {
        assert!(last_reaches(&keys, grants, "a.b.1"));
    }
    let inner = keys.claims().into_iter().flatten().filter(|it| it.prefix == "a.b.");
    let latest = inner.filter(|it| it.handovers == 1).map(|it| it.tenant);
    assert_eq!(BTreeSet::from_iter(latest), [labs.tenant, heir.tenant].into());
}
