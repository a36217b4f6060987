//! The names that a prefix stands for. If it is a tenant's, those leave out the other tenants within it.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, bail};
use freshet_api::PrefixHolder;
use freshet_model::Name;
use serde::Deserialize;

use crate::remote::{NOT_A_NODE, Remote, accepted};

/// A prefix, as a tenant's key would see it.
pub struct Scope {
    pub(crate) prefix: String,
    /// The prefixes of other tenants within it.
    pub others: Vec<String>,
    /// The prefixes among or within those, under which its own tenant may have names too.
    doubtful: Vec<String>,
}

#[derive(Default, Deserialize)]
struct Claims {
    prefixes: Vec<PrefixHolder>,
}

impl Scope {
    pub(crate) async fn of(remote: &Remote, prefix: String) -> Result<Self> {
        let reply = remote.get("/admin/prefixes").await?;
        let Claims { prefixes } = if reply.status == 404 {
            Claims::default()
        } else {
            let body = accepted(reply).context("asking for the tenants' prefixes")?;
            serde_json::from_slice(&body).context(NOT_A_NODE)?
        };
        Ok(Self::new(prefix, &prefixes))
    }

    /// That of `prefix`. A longer one is part of it only if one tenant alone holds both.
    pub fn new(prefix: String, holders: &[PrefixHolder]) -> Self {
        let mut within = BTreeMap::<&String, (BTreeSet<u64>, bool)>::new();
        for holder in holders.iter().filter(|it| it.prefix.starts_with(&prefix)) {
            let (tenants, allows_overlap) = within.entry(&holder.prefix).or_default();
            tenants.insert(holder.tenant);
            *allows_overlap |= holder.allows_overlap;
        }
        let (mut others, mut doubtful) = (Vec::new(), Vec::new());
        if let Some((own, reaches_all)) = within.remove(&prefix) {
            for (inner, (tenants, allows_overlap)) in within {
                others.extend((tenants != own || own.len() > 1).then(|| inner.clone()));
                let is_spared = others.iter().rev().any(|it| inner.starts_with(it));
                if is_spared && (reaches_all || allows_overlap || !tenants.is_disjoint(&own)) {
                    doubtful.push(inner.clone());
                }
            }
        }
        Self { prefix, others, doubtful }
    }

    /// Fails if one of the names that are `left` after an erasure may be the erased tenant's.
    pub fn check_none_is_doubtful<'a>(
        &self,
        left: impl IntoIterator<Item = &'a Name>,
    ) -> Result<()> {
        for name in left {
            if let Some(inner) = self.doubtful.iter().rfind(|it| name.as_str().starts_with(*it)) {
                bail!(
                    "{name} was spared, since it may belong to this tenant or to another: to erase \
                     it too, give --prefix {inner}"
                );
            }
        }
        Ok(())
    }

    /// The prefix of another tenant within it that has `name`, if any.
    pub fn other_tenant_of(&self, name: &Name) -> Option<&String> {
        self.others.iter().find(|it| name.as_str().starts_with(*it))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_inner_prefix_is_spared_though_the_outer_tenant_has_had_it_too() {
        let claims = [("a-", 1), ("a-b-", 1), ("a-b-", 2), ("a-c-", 1)]
            .map(|(it, tenant)| PrefixHolder { prefix: it.into(), tenant, allows_overlap: false });
        assert_eq!(Scope::new("a-".into(), &claims).others, ["a-b-"]);
    }

    #[test]
    fn an_inner_prefix_is_in_doubt_if_one_of_its_tenants_has_had_the_outer_one() {
        let claims = [("a-", 1), ("a-", 2), ("a-b-", 2), ("a-c-", 3), ("a-c-d-", 1), ("a-c-d-", 2)]
            .map(|(it, tenant)| PrefixHolder { prefix: it.into(), tenant, allows_overlap: false });
        let scope = Scope::new("a-".into(), &claims);
        assert_eq!(scope.others, ["a-b-", "a-c-", "a-c-d-"]);
        assert_eq!(scope.doubtful, ["a-b-", "a-c-d-"]);
    }

    #[test]
    fn so_is_one_that_two_tenants_both_have_had_or_that_the_outer_one_overlaps() {
        for (claims, is_open) in [
            (&[("a-", 1), ("a-", 2), ("a-b-", 1), ("a-b-", 2)][..], false),
            (&[("a-", 1), ("a-b-", 2)], true),
        ] {
            let holder = |&(it, tenant): &(&str, u64)| PrefixHolder {
                prefix: it.into(),
                tenant,
                allows_overlap: is_open && it == "a-",
            };
            assert_eq!(
                Scope::new("a-".into(), &Vec::from_iter(claims.iter().map(holder))).doubtful,
                ["a-b-"]
            );
        }
    }
}
