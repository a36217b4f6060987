//! Choosing the customer's key under which a namespace is stored in the archive, or restored.
//!
//! That is its own, unless the operator says otherwise. A key serves only one region of one provider, and no folder.

use std::collections::{BTreeMap, BTreeSet};
use std::str::FromStr;

use freshet_bucket::Bucket;
use freshet_model::{CustomerKey, Encryption, Error, refuse};
use freshet_storage::key_trial;
use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use parking_lot::Mutex;

const EVERY_KEY: &str = "*";
const NO_KEY: &str = "default";

/// `OLD=NEW`: what is under the key `OLD` goes under `NEW`. `OLD` may be `*`, and `NEW` may be `default`.
#[derive(Clone, Debug)]
pub struct Rekey {
    old: String,
    new: Encryption,
}

impl FromStr for Rekey {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self, Error> {
        let Some((old, new)) = text.split_once('=') else { refuse!("expected OLD_KEY=NEW_KEY") };
        let new = (new != NO_KEY).then(|| CustomerKey::new(new.into(), None)).transpose()?;
        Ok(Self { old: old.into(), new })
    }
}

/// What the first of the `rules` that applies makes of `encryption`. A context stays as it is.
pub(crate) fn rekey(rules: &[Rekey], encryption: &Encryption) -> Encryption {
    let key = encryption.as_ref()?;
    let Some(rule) = rules.iter().find(|rule| [&key.name, EVERY_KEY].contains(&&*rule.old)) else {
        return encryption.clone();
    };
    Some(CustomerKey { name: rule.new.as_ref()?.name.clone(), context: key.context.clone() }.into())
}

/// The keys that rules name, and that no namespace has been seen to have. Such a name is probably mistyped.
pub(crate) struct UnmatchedKeys(BTreeSet<String>);

impl UnmatchedKeys {
    pub fn of(rules: &[Rekey]) -> Self {
        Self(rules.iter().map(|rule| rule.old.clone()).filter(|old| old != EVERY_KEY).collect())
    }

    pub fn note(&mut self, encryption: &Encryption) {
        if let Some(key) = encryption {
            self.0.remove(&*key.name);
        }
    }

    /// Passes over those that the cluster in `source` once used. A rule stays right when its last namespace is deleted.
    pub async fn without_former(mut self, source: &Bucket) -> Self {
        for name in self.0.clone() {
            if let Ok(key) = CustomerKey::new(name.as_str().into(), None)
                && key_trial::was_tried(source, &key).await == Ok(true)
            {
                self.0.remove(&name);
            }
        }
        self
    }

    /// Fails if any is left.
    pub fn check(&self) -> Result<(), Error> {
        let Some(key) = self.0.first() else { return Ok(()) };
        refuse!("--rekey names the key '{key}', which none of the namespaces has")
    }
}

type Trial = Shared<BoxFuture<'static, Result<(), Error>>>;

/// The keys that a command has tried on one store. Each try rewrites one object, which some stores allow once a second.
#[derive(Default)]
pub(crate) struct TriedKeys(Mutex<BTreeMap<u128, Trial>>);

impl TriedKeys {
    /// `bucket`, writing under this `encryption`. A store that ignores the key shows that only once it has stored something.
    pub async fn encrypting(
        &self,
        bucket: &Bucket,
        encryption: &Encryption,
    ) -> Result<Bucket, Error> {
        let encrypting = bucket.encrypting(encryption)?;
        let Some(key) = encryption.clone() else { return Ok(encrypting) };
        let (id, bucket) = (key_trial::fingerprint(&key), bucket.clone());
        let trial = async move { key_trial::try_key(&bucket, &key).await }.boxed().shared();
        let trial = self.0.lock().entry(id).or_insert(trial).clone();
        let outcome = trial.await;
        if let Err(Error::Unavailable(_)) = outcome {
            self.0.lock().remove(&id);
        }
        outcome.map(|()| encrypting)
    }

    /// Has those that were refused tried again. A customer can enable a key at any time.
    pub fn forget_refusals(&self) {
        self.0.lock().retain(|_, trial| trial.peek().is_none_or(Result::is_ok));
    }
}
