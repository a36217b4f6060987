use freshet_model::Name;

use super::*;

fn prefixes(prefixes: &[&str]) -> Scope {
    Scope::Prefixes(prefixes.iter().map(ToString::to_string).collect())
}

fn grant(keys: &Keys, header: &str) -> Option<Arc<Grant>> {
    keys.authenticate(&HeaderMap::from_iter([(AUTHORIZATION, header.parse().unwrap())]), || 0).ok()
}

fn access(keys: &Keys, header: &str) -> Option<Access> {
    grant(keys, header).map(|grant| grant.access)
}

#[test]
fn a_new_key_file_replaces_the_last_and_spares_the_keys_given_as_settings() {
    let keys = Keys::new(Some("root"), Some("scraper")).unwrap();
    let reader = Grant::new("acme", Access::Read, prefixes(&["acme-"])).unwrap();
    assert!(keys.load(&reader.entry_for("old")).is_empty());
    assert_eq!(access(&keys, "bearer old"), Some(Access::Read));
    assert_eq!(access(&keys, "Digest old"), None);
    assert!(keys.load(&reader.entry_for("new")).is_empty());
    assert_eq!(access(&keys, "Bearer old"), None);
    assert_eq!(access(&keys, "Bearer new"), Some(Access::Read));
    assert!(keys.load("").is_empty());
    assert_eq!(access(&keys, "Bearer new"), None);
    assert_eq!(access(&keys, "Bearer root"), Some(Access::Admin));
    assert_eq!(access(&keys, "Bearer scraper"), Some(Access::Metrics));
}

#[test]
fn the_admin_key_cannot_double_as_the_metrics_key() {
    assert!(Keys::new(Some("same"), Some("same")).is_err());
}

#[test]
fn a_file_that_is_not_toml_admits_no_key_and_no_mistake_is_quoted() {
    let keys = Keys::new(None, None).unwrap();
    let writer = Grant::new("a", Access::Write, Scope::AllNamespaces).unwrap();
    assert!(keys.load(&writer.entry_for("kept")).is_empty());
    assert!(!keys.load("hunter2")[0].to_string().contains("hunter2"));
    assert_eq!(access(&keys, "Bearer kept"), None);
    for text in ["hunter2 = 1", "[[key]]\nhunter2 = 1", "[[key]]\naccess = 'hunter2'"] {
        assert!(!keys.load(text)[0].to_string().contains("hunter2"));
    }
}

#[test]
fn an_unsound_entry_loses_its_key_and_holds_up_no_other_edit() {
    let entry =
        |key| Grant::new(key, Access::Read, prefixes(&["a-", "b-"])).unwrap().entry_for(key);
    for unsound in [
        entry("edited").replace("\"a-\",", ""),
        entry("edited").replace("access", "acces"),
        entry("edited").repeat(2),
        entry("root"),
    ] {
        let keys = Keys::new(Some("root"), None).unwrap();
        assert!(keys.load(&["edited", "leaked", "kept"].map(entry).concat()).is_empty());
        let problems = keys.load(&[unsound, entry("kept")].concat());
        let accesses =
            ["edited", "leaked", "kept", "root"].map(|key| access(&keys, &format!("Bearer {key}")));
        assert_eq!(accesses, [None, None, Some(Access::Read), Some(Access::Admin)]);
        assert_eq!(problems.len(), 1);
    }
}

#[test]
fn a_mistake_of_syntax_costs_only_its_own_entry_and_keeps_no_revoked_key() {
    let entry = |key| Grant::new(key, Access::Read, prefixes(&["a-"])).unwrap().entry_for(key);
    for unsound in [
        entry("edited") + "[\n",
        entry("edited").replace("[[key]]", "[[key]"),
        entry("edited").replace("\"edited\"", "\"edited"),
        entry("edited").replace("\"a-\"]", "\"a-\""),
        entry("edited") + "name = '''\n",
    ] {
        let keys = Keys::new(None, None).unwrap();
        keys.load(&["before", "edited", "leaked", "after"].map(entry).concat());
        let problems = keys.load(&[entry("before"), unsound, entry("after")].concat());
        let works = ["before", "edited", "leaked", "after"]
            .map(|key| access(&keys, &format!("Bearer {key}")).is_some());
        assert_eq!((works, problems.len()), ([true, false, false, true], 1));
    }
}

/// Which of `names` work under `text`, where each key is the same as its name.
fn working<const N: usize>(text: &str, names: [&str; N]) -> [bool; N] {
    let keys = Keys::new(None, None).unwrap();
    keys.load(text);
    names.map(|key| access(&keys, &format!("Bearer {key}")).is_some())
}

#[test]
fn a_stray_header_takes_no_limit_off_a_key() {
    let entry = |key| Grant::new(key, Access::Read, prefixes(&["a-"])).unwrap().entry_for(key);
    for header in ["[[key]]", "[[key]", "[key]", "[key limits]", "[limits]", "[[limits]]"] {
        let (before, edited, after) = (entry("before"), entry("edited"), entry("after"));
        let text = format!("{before}{edited}{header}\nmax_namespaces = 3\n{after}");
        assert_eq!(working(&text, ["before", "edited", "after"]), [true, false, true], "{header}");
    }
}

#[test]
fn no_entry_inside_a_block_comment_is_admitted() {
    let entry = |key| Grant::new(key, Access::Read, prefixes(&["a-"])).unwrap().entry_for(key);
    let names = ["before", "first", "second", "after"];
    let [before, first, second, after] = names.map(entry);
    for (opener, closer) in [("/*", "*/"), ("<!--", "-->"), ("'''", "'''"), ("\"\"\"", "\"\"\"")] {
        let text = format!("{before}{opener}\n{first}{second}{closer}\n{after}");
        assert_eq!(working(&text, names)[1..], [false, false, true], "{opener}");
        let reopened =
            format!("{opener}\n{before}{closer} {opener}\n{first}{second}{closer}\n{after}");
        assert_eq!(working(&reopened, names), [false, false, false, true], "{opener}");
    }
    let mixed = format!("/*\n{before}*/ <!--\n{first}{second}-->\n{after}");
    assert_eq!(working(&mixed, names), [false, false, false, true]);
}

#[test]
fn between_tenants_the_longest_prefix_decides_unless_an_entry_allows_the_overlap() {
    let entry = |name, own: &[&str], allow_overlap| {
        let grant = Grant::new(name, Access::Write, prefixes(own)).unwrap();
        grant.allowing_overlap(allow_overlap).entry_for(name)
    };
    let keys = Keys::new(Some("root"), None).unwrap();
    let reach = |key| {
        let grant = grant(&keys, &format!("Bearer {key}")).unwrap();
        ["a-1", "a-b-", "a-b-c-1"].map(|name| u8::from(grant.covers(&Name::new(name).unwrap())))
    };
    let (outer, inner) = (entry("a", &["a-"], false), entry("b", &["a-b-"], false));
    for (entries, of_outer, of_inner) in [
        ([&*outer, &inner, ""], [1, 0, 0], [0, 1, 1]),
        ([&entry("a", &["a-"], true), &inner, ""], [1, 1, 1], [0, 1, 1]),
        ([&outer, &entry("b", &["a-b-"], true), ""], [1, 1, 1], [0, 1, 1]),
        ([&outer, &inner, &entry("c", &["a-b-", "a-b-c-"], true)], [1, 0, 0], [0, 1, 1]),
        ([&entry("a", &["a-", "a-b-"], false), &inner, ""], [1, 1, 1], [0, 1, 1]),
        ([&entry("a", &["a-", "a-b-c-"], false), &inner, ""], [1, 0, 1], [0, 1, 0]),
    ] {
        assert!(keys.load(&entries.concat()).is_empty());
        assert_eq!(["a", "b", "root"].map(reach), [of_outer, of_inner, [1; 3]], "{entries:?}");
    }
    keys.load(&format!("{outer}{inner}"));
    keys.load("");
    assert_eq!(keys.load(&format!("{outer}{inner}oops")).len(), 1);
    assert_eq!(reach("a"), [1, 0, 0]);
    for cut in 0..inner.len() {
        keys.load(&format!("{outer}{}", &inner[..cut]));
        assert!(grant(&keys, "Bearer a").is_none() || reach("a") == [1, 0, 0], "cut at {cut}");
    }
    keys.load(&entry("a", &["a-", "a-b-"], false));
    assert_eq!(reach("a"), [1, 1, 1]);
}

#[test]
fn an_empty_list_of_prefixes_covers_nothing() {
    let grant = Grant::new("a", Access::Write, prefixes(&[])).unwrap();
    assert!(!grant.covers(&Name::new("a").unwrap()));
}

#[test]
fn an_empty_prefix_is_refused_rather_than_taken_for_every_namespace() {
    assert!(Grant::new("acme", Access::Write, prefixes(&["acme-", ""])).is_err());
}

/// A key file with a key of each kind, where narrow keys have wide neighbours on both sides.
/// Each key is the same as its name.
struct Sample {
    grants: Vec<Grant>,
    text: String,
}

impl Sample {
    fn new() -> Self {
        let grants = [
            ("acme", Access::Read, prefixes(&["acme-eu-", "acme-us-"])),
            ("loader", Access::Write, Scope::AllNamespaces),
            ("scraper", Access::Metrics, Scope::Unstated),
            ("operator", Access::Admin, Scope::Unstated),
            ("rival", Access::Write, prefixes(&["rival-"])),
            ("auditor", Access::Read, Scope::AllNamespaces),
        ];
        let grants = grants.map(|(name, access, scope)| Grant::new(name, access, scope).unwrap());
        let text = grants.iter().map(|grant| format!("\n{}", grant.entry_for(&grant.name)));
        let sample = Self { text: text.collect(), grants: grants.into() };
        assert_eq!(sample.keys_that_survive(&sample.text), sample.grants.len());
        sample
    }

    /// As someone would write it by hand.
    fn without_checksums(self) -> Self {
        let lines = self.text.split_inclusive('\n').filter(|line| !line.starts_with("checksum"));
        let sample = Self { text: lines.collect(), ..self };
        assert_eq!(sample.keys_that_survive(&sample.text), sample.grants.len());
        sample
    }

    /// Asserts that `damaged` gives each key either nothing or exactly the rights that it had.
    fn keys_that_survive(&self, damaged: &str) -> usize {
        let keys = Keys::new(None, None).unwrap();
        keys.load(damaged);
        let survives = |meant: &&Grant| {
            let Some(got) = grant(&keys, &format!("Bearer {}", meant.name)) else { return false };
            assert_eq!((got.access, &got.prefixes), (meant.access, &meant.prefixes), "{damaged}");
            true
        };
        self.grants.iter().filter(survives).count()
    }

    fn drop_runs_of_lines(&self, longest_run: usize) {
        let lines: Vec<_> = self.text.split_inclusive('\n').collect();
        for start in 0..lines.len() {
            for end in start + 1..=lines.len().min(start + longest_run) {
                self.keys_that_survive(&[&lines[..start], &lines[end..]].concat().concat());
            }
        }
    }
}

#[test]
fn a_key_file_cut_at_any_byte_or_missing_any_line_widens_no_key() {
    for sample in [Sample::new(), Sample::new().without_checksums()] {
        for cut in 0..sample.text.len() {
            sample.keys_that_survive(&sample.text[..cut]);
            sample.keys_that_survive(&sample.text[cut..]);
        }
        sample.drop_runs_of_lines(1);
    }
}

#[test]
fn a_gap_or_a_wrong_bit_anywhere_in_a_key_file_widens_no_key() {
    let sample = Sample::new();
    let text = &sample.text;
    sample.drop_runs_of_lines(usize::MAX / 2);
    for start in 0..text.len() {
        for end in start + 1..=text.len().min(start + 12) {
            sample.keys_that_survive(&[&text[..start], &text[end..]].concat());
        }
        for bit in 0..7 {
            let mut bytes = text.clone().into_bytes();
            bytes[start] ^= 1 << bit;
            sample.keys_that_survive(&String::from_utf8(bytes).unwrap());
        }
    }
}

fn revoked(key_file: &str, key: &str) -> String {
    revoke_key(key_file, &KeyId::of(&digest(key.as_bytes())).to_string()).unwrap()
}

#[test]
fn no_gap_in_a_key_file_revives_a_revoked_key() {
    for sample in [Sample::new(), Sample::new().without_checksums()] {
        let text = revoked(&sample.text, "acme");
        let lines = Vec::from_iter(text.split_inclusive('\n'));
        for start in 0..lines.len() {
            for end in start..=lines.len() {
                let damaged = [&lines[..start], &lines[end..]].concat().concat();
                assert_eq!(working(&damaged, ["acme"]), [false], "{damaged}");
            }
        }
    }
}

#[test]
fn no_key_opens_another_tenants_prefix_to_the_other_keys_of_its_name() {
    let entry = |name, access, prefix, key| {
        Grant::new(name, access, prefixes(&[prefix])).unwrap().entry_for(key)
    };
    let text = entry("a", Access::Write, "a-", "writer")
        + &entry("b", Access::Write, "a-b-", "b")
        + &entry("a", Access::Read, "a-b-", "reader");
    for text in [revoked(&text, "reader"), text] {
        let keys = Keys::new(None, None).unwrap();
        assert!(keys.load(&text).is_empty());
        assert!(!grant(&keys, "Bearer writer").unwrap().covers(&Name::new("a-b-1").unwrap()));
    }
}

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
