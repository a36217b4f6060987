//! Decides whose a new key is. It reaches rows that exist only if the operator has said whose they are, by the
//! name of a key that is in force or by [`Owner`]. A name that has fallen out of use stands for nobody.

use freshet_model::TenantId;

use super::file;
use super::grant::{Access, Grant, KeyError, Scope};
use super::shared_space::Holders;

/// Whose namespaces a new key is to reach.
#[derive(Clone, Copy, Debug)]
pub enum Owner<'a> {
    /// Those of the keys that have its name, or a new tenant's if none has.
    ByName,
    /// A new tenant's.
    NewTenant,
    /// Those of the tenant that has this id, or of the keys that have this name.
    Tenant(&'a str),
    /// Those with plain names, whoever else reaches them.
    SharedSpace,
}

/// The entries of a key file that reach namespaces, or did.
pub struct Directory {
    grants: Vec<Grant>,
    /// What is wrong with the first of the others, which could have any name.
    unsound: Option<KeyError>,
    wall_time_ms: i64,
}

impl Directory {
    /// Reads the sound entries of `key_file`.
    pub fn new(key_file: &str, wall_time_ms: i64) -> Self {
        let entries = file::parse(key_file);
        let unsound = entries.iter().find_map(|entry| entry.as_ref().err().cloned());
        let grants = entries.into_iter().flatten().map(|(_, grant)| grant);
        Self {
            grants: grants.filter(|it| !it.prefixes.is_empty()).collect(),
            unsound,
            wall_time_ms,
        }
    }

    /// The grant for a key of `owner`, whose `scope` is in the owner's own names. A new tenant gets the id `fresh`.
    pub fn grant(
        &self,
        (name, access, scope): (&str, Access, Scope),
        owner: Owner<'_>,
        fresh: TenantId,
    ) -> Result<Grant, KeyError> {
        let refuse = |reason: &str| Err(KeyError(format!("key `{name}`: {reason}")));
        if name.contains(char::is_control) {
            // Its further lines could pass for entries, once the file has a mistake.
            return Err(KeyError(
                "a key's name must be one line, with no control character".into(),
            ));
        }
        let in_force = self.in_force(name);
        if !matches!(access, Access::Read | Access::Write) || scope == Scope::AllNamespaces {
            let grant = Grant::new(name, access, scope)?;
            return match owner {
                Owner::NewTenant | Owner::Tenant(_) => refuse("such a key belongs to no tenant"),
                _ if !grant.prefixes.is_empty()
                    && in_force.iter().any(|it| it.tenant_id.is_some()) =>
                {
                    refuse(
                        "that name is a tenant's, and this key would reach all tenants. For all of \
                         its own namespaces, give --access read or write and nothing more",
                    )
                }
                _ => Ok(grant),
            };
        }
        let of_tenant = |id| Grant::new(name, access, scope.clone().within(id)?);
        let known = match owner {
            Owner::SharedSpace => {
                return Ok(Grant::new(name, access, scope)?.allowing_overlap(true));
            }
            Owner::NewTenant if in_force.is_empty() => return of_tenant(fresh),
            Owner::NewTenant => return refuse("a key of that name is in force: choose another"),
            Owner::Tenant(tenant) if let Ok(id) = tenant.parse() => return of_tenant(id),
            _ if let Some(problem) = &self.unsound => {
                return refuse(&format!(
                    "the key file cannot say whose a name is while an entry is unsound ({problem}). \
                     Mend that, or add --new-tenant, or --tenant with an id"
                ));
            }
            Owner::ByName if self.named(name).is_empty() => return of_tenant(fresh),
            Owner::ByName if in_force.is_empty() => {
                return refuse(&format!(
                    "all keys of that name are revoked or have expired. Add --tenant {name} for \
                     the same customer and its namespaces, or --new-tenant for another"
                ));
            }
            Owner::ByName => in_force,
            Owner::Tenant(tenant) if self.in_force(tenant).is_empty() => self.named(tenant),
            Owner::Tenant(tenant) => self.in_force(tenant),
        };
        match known.first().map(|it| it.tenant_id) {
            None => refuse("--tenant takes a name that `freshet keys list` shows, or an id"),
            Some(id) if known.iter().any(|it| it.tenant_id != id) => refuse(
                "several tenants have had that name: give --tenant an id from `freshet keys list`",
            ),
            Some(Some(id)) => of_tenant(id),
            Some(None) => self.beside(&known, Grant::new(name, access, scope)?),
        }
    }

    /// `grant` as a further key of the customer in the shared space who has the `known` ones. It may reach no
    /// more than they do, since any other prefix may have been someone else's.
    fn beside(&self, known: &[&Grant], mut grant: Grant) -> Result<Grant, KeyError> {
        let mut holders = Holders::default();
        holders.update(&Vec::from_iter(&self.grants), true, self.wall_time_ms);
        let judged = |it: &&Grant| Grant { exceptions: holders.exceptions_to(it), ..(*it).clone() };
        let known = Vec::from_iter(known.iter().map(judged));
        let is_new = |prefix: &&String| !known.iter().any(|it| it.covers_text(prefix));
        if let Some(prefix) = grant.shared_prefixes().find(is_new) {
            return Err(KeyError(format!(
                "key `{}`: the keys of `{}` are in the shared space, and none reaches `{prefix}`. \
                 Add --shared to reach it all the same, with whatever others have put there",
                grant.name, known[0].name
            )));
        }
        // Another name's longer prefix is closed to the shorter one, so it would be taken from them.
        let is_theirs = |prefix: &&String| known.iter().any(|it| it.prefixes.contains(prefix));
        if known.iter().all(|it| it.name != grant.name)
            && let Some(prefix) = grant.prefixes.iter().find(|it| !is_theirs(it))
        {
            return Err(KeyError(format!(
                "key `{}`: `{1}` is in the shared space, and would lose `{prefix}` to a key of another \
                 name. Call this key `{1}` too",
                grant.name, known[0].name
            )));
        }
        let names = known.iter().flat_map(|it| it.inherits.iter().chain([&it.name]));
        grant.inherits = names.filter(|name| **name != grant.name).cloned().collect();
        grant.inherits.sort();
        grant.inherits.dedup();
        // One entry that does not allow overlaps would close the customer's prefix to those who share it.
        Ok(grant.allowing_overlap(known.iter().all(|it| it.allow_overlap)))
    }

    fn named(&self, name: &str) -> Vec<&Grant> {
        self.grants.iter().filter(|it| it.name == name).collect()
    }

    fn in_force(&self, name: &str) -> Vec<&Grant> {
        self.named(name).into_iter().filter(|it| it.is_in_force(|| self.wall_time_ms)).collect()
    }
}
