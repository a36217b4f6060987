//! The names that a prefix stands for. If it is a tenant's, those leave out the other tenants within it.

use anyhow::{Context, Result};
use freshet_model::Name;
use serde::Deserialize;

use crate::remote::{NOT_A_NODE, Remote, accepted};

/// A prefix, as a tenant's key would see it.
pub struct Scope {
    pub(crate) prefix: String,
    /// The prefixes of other tenants within it.
    pub others: Vec<String>,
}

#[derive(Default, Deserialize)]
struct Claims {
    prefixes: Vec<Claim>,
}

#[derive(Deserialize)]
struct Claim {
    prefix: String,
    tenant: u64,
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
        Ok(Self::new(
            prefix,
            &Vec::from_iter(prefixes.into_iter().map(|it| (it.prefix, it.tenant))),
        ))
    }

    /// That of `prefix`, given each prefix that a tenant has had to itself.
    pub fn new(prefix: String, claims: &[(String, u64)]) -> Self {
        let tenants =
            |of: &String| Vec::from_iter(claims.iter().filter(|it| it.0 == *of).map(|it| it.1));
        let own = tenants(&prefix);
        let is_others = |inner: &String| {
            !own.is_empty()
                && inner.starts_with(&prefix)
                && !tenants(inner).iter().all(|it| own.contains(it))
        };
        let mut others = Vec::from_iter(claims.iter().map(|it| it.0.clone()).filter(is_others));
        others.dedup();
        Self { prefix, others }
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
            .map(|(it, tenant)| (it.into(), tenant));
        assert_eq!(Scope::new("a-".into(), &claims).others, ["a-b-"]);
    }
}
