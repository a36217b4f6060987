//! Whose a new key is, and what a tenant's key reaches.

use freshet_model::TenantId;

use super::*;

/// A key file, changed as the commands change it. Each key is the number of the command that made it.
#[derive(Default)]
struct File {
    text: String,
    made: u64,
}

impl File {
    fn add(&mut self, name: &str, scope: Scope, owner: Owner<'_>) -> Result<Grant, KeyError> {
        self.made += 1;
        let directory = Directory::new(&self.text, 1);
        let grant =
            directory.grant((name, Access::Write, scope), owner, TenantId::new(self.made))?;
        self.text += &grant.entry_for(&self.made.to_string());
        Ok(grant)
    }

    /// The tenant of a new key to the prefix `a.`, unless that is refused.
    fn tenant(&mut self, name: &str, owner: Owner<'_>) -> Option<TenantId> {
        self.add(name, prefixes(&["a."]), owner).ok().map(|it| it.tenant_id.unwrap())
    }

    fn revoke(&mut self, key: u64) {
        self.text = revoked(&self.text, &key.to_string());
    }
}

#[test]
fn a_name_stands_for_its_tenant_only_while_one_of_its_keys_is_in_force() {
    let mut file = File::default();
    let first = file.tenant("smith", Owner::ByName).unwrap();
    assert_eq!(file.tenant("smith", Owner::ByName), Some(first));
    file.revoke(1);
    file.revoke(2);
    assert_eq!(file.tenant("smith", Owner::ByName), None);
    let second = file.tenant("smith", Owner::NewTenant).unwrap();
    assert_ne!(second, first);
    assert_eq!(file.tenant("smith", Owner::NewTenant), None);
    assert_eq!(file.tenant("desk", Owner::Tenant("smith")), Some(second));
    file.revoke(4);
    assert_eq!(file.tenant("smith", Owner::Tenant("smith")), None, "two tenants have had the name");
    assert_eq!(file.tenant("smith", Owner::Tenant(&first.to_string())), Some(first));
    assert_eq!(file.tenant("jones", Owner::Tenant("nobody")), None);
}

#[test]
fn an_expired_key_is_renewed_only_on_purpose() {
    let id = TenantId::new(99);
    let old = Grant::new("smith", Access::Read, Scope::Unstated.within(id).unwrap()).unwrap();
    let text = old.until(Some(jiff::Timestamp::UNIX_EPOCH)).entry_for("old");
    let mut file = File { text, made: 0 };
    assert_eq!(file.tenant("smith", Owner::ByName), None);
    assert_eq!(file.tenant("smith", Owner::Tenant("smith")), Some(id));
}

#[test]
fn the_old_name_does_not_reach_an_heir_that_changed_its_key_before_the_handover() {
    let mut file = File::default();
    let old = file.tenant("old", Owner::ByName);
    assert_eq!(file.tenant("heir", Owner::Tenant("old")), old);
    assert_eq!(file.tenant("heir", Owner::ByName), old);
    file.revoke(1);
    assert_eq!(file.tenant("old", Owner::ByName), None);
    file.text.clear();
    assert!(file.tenant("old", Owner::ByName).is_some_and(|again| Some(again) != old));
}

#[test]
fn an_old_name_that_came_back_beside_its_heir_keeps_the_prefix_when_that_leaves() {
    let mut file = File::default();
    let id = file.tenant("old", Owner::ByName);
    file.tenant("heir", Owner::Tenant("old"));
    file.revoke(1);
    file.tenant("old", Owner::Tenant("heir"));
    let keys = Keys::new(None, None).unwrap();
    keys.load(&file.text);
    file.revoke(2);
    keys.load(&file.text);
    assert!(grant(&keys, "Bearer 3").unwrap().covers(&Name::within(id, "a.1").unwrap()));
}

#[test]
fn renaming_a_reader_closes_nothing_to_new_tenants() {
    let mut file = File::default();
    for desk in ["desk", "support"] {
        file.add(desk, prefixes(&["a."]), Owner::SharedSpace).unwrap();
    }
    let keys = Keys::new(None, None).unwrap();
    keys.load(&file.text);
    file.revoke(1);
    let id = file.tenant("new", Owner::ByName);
    assert_eq!(file.tenant("auditor", Owner::Tenant("new")), id);
    assert!(keys.load(&file.text).is_empty());
    for key in ["Bearer 3", "Bearer 4"] {
        assert!(grant(&keys, key).unwrap().covers(&Name::within(id, "a.1").unwrap()));
    }
}

#[test]
fn an_earlier_customers_new_key_reaches_no_more_than_its_others() {
    let entry = |name, prefix| {
        Grant::new(name, Access::Write, prefixes(&[prefix])).unwrap().entry_for(name)
    };
    let mut file = File { text: entry("acme", "a-") + &entry("labs", "a-b-"), made: 0 };
    for (prefix, is_made) in [("a-", true), ("a-c-", true), ("a-b-", false), ("a", false)] {
        let made = file.add("acme", prefixes(&[prefix]), Owner::ByName);
        assert_eq!(made.ok().map(|it| it.tenant_id), is_made.then_some(None), "{prefix}");
    }
    assert!(file.add("acme", Scope::Unstated, Owner::ByName).is_err());
    let part = || prefixes(&["a-reports-"]);
    assert!(file.add("auditor", part(), Owner::Tenant("acme")).is_err(), "acme would lose it");
    file.add("acme", part(), Owner::ByName).unwrap();
    file.add("heir", prefixes(&["a-"]), Owner::Tenant("acme")).unwrap();
    assert_eq!(file.add("heir", prefixes(&["a-"]), Owner::ByName).unwrap().inherits, ["acme"]);
}

#[test]
fn no_key_to_all_tenants_is_made_under_one_tenants_name() {
    let mut file = File::default();
    file.add("acme", Scope::Unstated, Owner::ByName).unwrap();
    assert!(file.add("acme", Scope::AllNamespaces, Owner::ByName).is_err());
    assert!(file.add("desk", Scope::AllNamespaces, Owner::Tenant("acme")).is_err());
    assert!(file.add("desk", Scope::AllNamespaces, Owner::ByName).is_ok());
}

#[test]
fn no_gap_in_a_tenants_entry_gives_it_another_tenants_names_though_it_has_no_checksum() {
    let entry =
        File::default().add("acme", Scope::Unstated, Owner::ByName).unwrap().entry_for("key");
    let text =
        String::from_iter(entry.split_inclusive('\n').filter(|it| !it.starts_with("checksum")));
    let others = [None, Some(TenantId::new(2))].map(|it| Name::within(it, "a").unwrap());
    for start in 0..text.len() {
        for end in start..=text.len() {
            let keys = Keys::new(None, None).unwrap();
            keys.load(&[&text[..start], &text[end..]].concat());
            let reaches = |name| grant(&keys, "Bearer key").is_some_and(|it| it.covers(name));
            assert!(!others.iter().any(reaches), "{start}..{end}");
        }
    }
    let (one, two) = (TenantId::new(1), TenantId::new(2));
    for mixed in [[one.prefix(), two.prefix()], [one.prefix(), "a-"]] {
        assert!(Grant::new("acme", Access::Read, prefixes(&mixed)).is_err());
    }
}

#[test]
fn a_further_key_allows_overlaps_just_if_all_its_customers_keys_do() {
    let entry = |name, prefix| {
        Grant::new(name, Access::Write, prefixes(&[prefix])).unwrap().entry_for(name)
    };
    let mut file = File { text: entry("outer", "a-") + &entry("mixed", "b-"), made: 0 };
    file.add("labs", prefixes(&["a-b-"]), Owner::SharedSpace).unwrap();
    file.add("labs", prefixes(&["a-b-"]), Owner::ByName).unwrap();
    file.revoke(1);
    let keys = Keys::new(None, None).unwrap();
    assert!(keys.load(&file.text).is_empty());
    assert!(grant(&keys, "Bearer outer").unwrap().covers(&Name::new("a-b-1").unwrap()));

    file.add("mixed", prefixes(&["b-"]), Owner::SharedSpace).unwrap();
    assert!(!file.add("mixed", prefixes(&["b-"]), Owner::ByName).unwrap().allow_overlap);
}

#[test]
fn no_name_is_resolved_while_an_entry_is_unsound() {
    let mut file = File::default();
    file.tenant("smith", Owner::ByName).unwrap();
    file.revoke(1);
    let second = file.tenant("smith", Owner::NewTenant).unwrap();
    file.text += "max_namespaces = 5\n";
    for (name, owner) in
        [("smith", Owner::ByName), ("x", Owner::ByName), ("x", Owner::Tenant("smith"))]
    {
        let refusal = file.add(name, prefixes(&["a."]), owner).unwrap_err().to_string();
        assert!(refusal.contains("does not match its checksum"), "{refusal}");
    }
    assert_eq!(file.tenant("smith", Owner::Tenant(&second.to_string())), Some(second));
}

#[test]
fn no_name_keeps_another_key_from_being_revoked_even_beside_a_mistake() {
    for name in [r#"O'Neil "Labs""#, "a /* b */", "<!-- c -->", r#"'''""#] {
        for mistake in ["", "[[key]]\nname = \n"] {
            let mut file = File::default();
            for name in [name, "leaked", name] {
                file.tenant(name, Owner::ByName).unwrap();
            }
            file.text += mistake;
            file.revoke(2);
            file.revoke(3);
            let keys = Keys::new(None, None).unwrap();
            keys.load(&file.text);
            let works = |key| grant(&keys, &format!("Bearer {key}")).is_some();
            assert_eq!([1, 2, 3].map(works), [true, false, false], "{}", file.text);
        }
    }
    assert_eq!(File::default().tenant("two\nlines", Owner::ByName), None);
}
