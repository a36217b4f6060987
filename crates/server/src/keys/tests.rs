mod earlier_customers;
mod tenants;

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
