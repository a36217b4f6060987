//! Namespace names. A [`Name`] is always safe to use as one part of a bucket key.
//!
//! A tenant's namespace has a *full name*: `@`, the tenant's id, a dot, and then the name by which the tenant
//! knows it. No plain name has an `@`, and ids have one length, so no tenant's names lie among another's.

use std::borrow::Cow;
use std::fmt;
use std::str::FromStr;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::Error;

const MAX_NAME_BYTES: usize = 128;
/// Digits, since some file systems ignore case.
const ID_DIGITS: usize = 20;
/// An id with its `@` and its dot.
const TENANT_PREFIX_BYTES: usize = ID_DIGITS + 2;

/// A tenant. It is drawn at random, so it is never given to another.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct TenantId([u8; TENANT_PREFIX_BYTES]);

impl TenantId {
    /// The id that has this `number`.
    pub fn new(number: u64) -> Self {
        format!("{number:0ID_DIGITS$}").parse().expect("64 bits have at most 20 digits")
    }

    /// How the full names of its namespaces begin.
    pub fn prefix(&self) -> &str {
        str::from_utf8(&self.0).expect("it is ASCII")
    }

    /// The tenant whose [prefix](Self::prefix) begins `text`, if any, and the rest of the text.
    pub fn split(text: &str) -> (Option<Self>, &str) {
        match text.as_bytes().first_chunk::<TENANT_PREFIX_BYTES>() {
            Some(prefix @ [b'@', digits @ .., b'.']) if digits.iter().all(u8::is_ascii_digit) => {
                (Some(Self(*prefix)), &text[TENANT_PREFIX_BYTES..])
            }
            _ => (None, text),
        }
    }

    /// The reverse, for a prefix or a cursor, which need not be a valid name. Unlike [`Name::within`], it keeps
    /// even a text that has an id within `tenant`.
    pub fn join(tenant: Option<Self>, text: &str) -> String {
        [tenant.as_ref().map_or("", Self::prefix), text].concat()
    }

    /// Refuses a `prefix` that has only part of an id, and so stands for many tenants.
    pub fn check_whole(prefix: &str) -> Result<(), Error> {
        if prefix.starts_with('@') && Self::split(prefix).0.is_none() {
            return Err(Error::Invalid("give the whole of a tenant's id, as in `@ID.`".into()));
        }
        Ok(())
    }

    /// `message` with every full name cut to its tenant's own name for it, also where a store has quoted a URL.
    pub fn remove_all_from(message: &str) -> Cow<'_, str> {
        let mut message = Cow::from(message);
        for at_sign in ["@", "%40"] {
            if !message.contains(at_sign) {
                continue;
            }
            let mut pieces = message.split(at_sign);
            let mut kept = String::from_iter(pieces.next());
            for piece in pieces {
                match piece.split_at_checked(ID_DIGITS) {
                    Some((id, rest)) if rest.starts_with('.') && id.parse::<Self>().is_ok() => {
                        kept += &rest[1..];
                    }
                    _ => kept.extend([at_sign, piece]),
                }
            }
            message = kept.into();
        }
        message
    }
}

impl FromStr for TenantId {
    type Err = Error;
    fn from_str(digits: &str) -> Result<Self, Error> {
        match Self::split(&format!("@{digits}.")) {
            (Some(id), "") => Ok(id),
            _ => Err(Error::Invalid(format!("a tenant's id has {ID_DIGITS} digits"))),
        }
    }
}

impl TryFrom<String> for TenantId {
    type Error = Error;
    fn try_from(digits: String) -> Result<Self, Error> {
        digits.parse()
    }
}

impl From<TenantId> for String {
    fn from(id: TenantId) -> Self {
        id.to_string()
    }
}

impl fmt::Display for TenantId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&self.prefix()[1..=ID_DIGITS])
    }
}

impl fmt::Debug for TenantId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, formatter)
    }
}

/// A valid namespace name, which is a full name if the namespace is a tenant's. Cheap to clone.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(try_from = "String")]
pub struct Name(Arc<str>);

impl Name {
    /// Checks a name, which may be a full name.
    pub fn new(name: &str) -> Result<Self, Error> {
        Self::within(None, name)
    }

    /// Checks a name that `tenant` gave, and makes it a full name unless it is one.
    pub fn within(tenant: Option<TenantId>, name: &str) -> Result<Self, Error> {
        let (stated, plain) = TenantId::split(name);
        let allowed = |byte: u8| byte.is_ascii_alphanumeric() || b"-_.".contains(&byte);
        let sized = (1..=MAX_NAME_BYTES).contains(&plain.len());
        if !sized || !plain.bytes().all(allowed) || plain == "." || plain == ".." {
            return Err(Error::Invalid(format!(
                "invalid namespace name: use 1 to {MAX_NAME_BYTES} of A-Z a-z 0-9 - _ . (not `.` or `..`)"
            )));
        }
        let (Some(TenantId(prefix)), None) = (tenant, stated) else { return Ok(Self(name.into())) };
        // Each query comes this way, so it is joined on the stack.
        let mut room = [0; TENANT_PREFIX_BYTES + MAX_NAME_BYTES];
        let full = &mut room[..TENANT_PREFIX_BYTES + plain.len()];
        full[..TENANT_PREFIX_BYTES].copy_from_slice(&prefix);
        full[TENANT_PREFIX_BYTES..].copy_from_slice(plain.as_bytes());
        Ok(Self(str::from_utf8(full).expect("it is ASCII").into()))
    }

    /// The name's text.
    pub fn as_str(&self) -> &str {
        &self.0
    }

    /// The tenant whose namespace it is, if it is a full name.
    pub fn tenant(&self) -> Option<TenantId> {
        TenantId::split(&self.0).0
    }

    /// The name by which its tenant knows it.
    pub fn plain(&self) -> Self {
        match TenantId::split(&self.0) {
            (Some(_), plain) => Self(plain.into()),
            (None, _) => self.clone(),
        }
    }
}

impl TryFrom<String> for Name {
    type Error = Error;
    fn try_from(name: String) -> Result<Self, Error> {
        Self::new(&name)
    }
}

impl fmt::Display for Name {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&self.0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_tenant_has_the_same_names_as_anyone_and_only_a_whole_id_begins_a_full_name() {
        let (id, longest) = (TenantId::new(7), "n".repeat(MAX_NAME_BYTES));
        let full = Name::within(Some(id), &longest).unwrap();
        assert_eq!(full.as_str(), format!("@00000000000000000007.{longest}"));
        assert_eq!((full.tenant(), full.plain().as_str()), (Some(id), &*longest));
        assert_eq!(Name::within(Some(TenantId::new(8)), full.as_str()), Ok(full));
        for wrong in ["", ".", "..", "a/b", "@7.a", "é", &format!("{longest}n"), id.prefix()] {
            assert!(Name::within(Some(id), wrong).is_err(), "{wrong}");
            assert!(Name::new(&format!("{}{wrong}", id.prefix())).is_err(), "{wrong}");
        }
    }

    #[test]
    fn a_message_loses_its_ids_and_nothing_else() {
        let id = TenantId::new(u64::MAX);
        let message = format!("a@b.c: '@{id}.x' at /%40{id}.x/log, not {id}. @{id}é @");
        let cut = format!("a@b.c: 'x' at /x/log, not {id}. @{id}é @");
        assert_eq!(TenantId::remove_all_from(&message), cut);
    }
}
