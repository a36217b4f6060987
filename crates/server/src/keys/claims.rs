//! What a token that carries a filter says.
//!
//! It is sealed under the cluster's secret, so nothing is stored for it. It only narrows the key that asked for
//! it, whose rights are looked up at each use, so revoking that key ends it too.

use freshet_api::Reach;
use freshet_cluster::Secret;
use freshet_host::Host;
use freshet_model::TenantId;
use serde::{Deserialize, Serialize};

use crate::sealing;

/// Begins every token, so that scanners of secrets know it.
const PREFIX: &str = "freshet_token_";
const PURPOSE: &str = "filter\0";

/// A field that a later build adds may narrow the token, so it is never skipped.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Claims {
    /// The key's id.
    pub key: u64,
    /// The tenant whose names its requests use.
    pub tenant_id: Option<TenantId>,
    /// In full names.
    pub reach: Reach,
    /// As JSON.
    pub filter: String,
    /// Since 1970.
    pub expires_ms: i64,
}

impl Claims {
    pub fn seal(&self, host: &Host, secret: &Secret) -> String {
        [PREFIX, &sealing::seal(self, host, secret, PURPOSE)].concat()
    }

    pub(super) fn open(token: &[u8], secret: &Secret) -> Option<Self> {
        sealing::open(str::from_utf8(token).ok()?.strip_prefix(PREFIX)?, secret, PURPOSE)
    }

    /// Whether a legal hold counts as missing, because whoever made the token did not name it.
    pub(crate) fn skips_holds(&self) -> bool {
        matches!(self.reach, Reach::Prefix(_))
    }

    pub(super) fn reaches(&self, full_name: &str) -> bool {
        match &self.reach {
            Reach::Name(name) => name.as_str() == full_name,
            Reach::Prefix(prefix) => full_name.starts_with(prefix),
        }
    }
}
