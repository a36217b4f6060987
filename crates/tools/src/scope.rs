//! The names that a prefix stands for. If it is a tenant's, those leave out the other tenants within it.

use anyhow::{Context, Result};
use freshet_model::Name;
use serde::Deserialize;

use crate::remote::{NOT_A_NODE, Remote, accepted};

pub struct Scope {
    pub prefix: String,
    others: Vec<String>,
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
    pub async fn of(remote: &Remote, prefix: String) -> Result<Self> {
        let reply = remote.get("/admin/prefixes").await?;
        let Claims { prefixes } = if reply.status == 404 {
            Claims::default()
        } else {
            let body = accepted(reply).context("asking for the tenants' prefixes")?;
            serde_json::from_slice(&body).context(NOT_A_NODE)?
        };
        let own =
            Vec::from_iter(prefixes.iter().filter(|it| it.prefix == prefix).map(|it| it.tenant));
        let is_others = |inner: &String| {
            let is_own = prefixes.iter().any(|it| it.prefix == *inner && own.contains(&it.tenant));
            !own.is_empty() && inner.starts_with(&prefix) && !is_own
        };
        let others = prefixes.iter().map(|it| it.prefix.clone()).filter(is_others).collect();
        Ok(Self { prefix, others })
    }

    /// The prefix of another tenant within it that has `name`, if any.
    pub fn other_tenant_of(&self, name: &Name) -> Option<&String> {
        self.others.iter().find(|it| name.as_str().starts_with(*it))
    }
}
