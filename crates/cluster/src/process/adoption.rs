//! Turns a copy of a cluster's objects into a cluster of its own, by one swap of the copy's roster.
//!
//! It is also the repair for a roster that is lost, damaged or rolled back.
//!
//! Adoption writes only to the location that it is given. Run by mistake where a cluster is live,
//! it would lose no data, because it amounts to evicting every member. But those members would stop
//! serving until restarted, so it first asks them, and refuses if one runs on this store.

use std::collections::BTreeSet;
use std::time::Duration;

use freshet_bucket::{Bucket, Swapped, Unreachable};
use freshet_format::{DecodeError, Feature, Unsupported, envelope};
use freshet_host::Host;
use futures::future::join_all;

use super::first_contact::{self, Verdict};
use super::{pulse, roster_floor};
use crate::{ROSTER_KEY, Roster, RosterVersion, Secret, Transport};

/// How long each member of the copied roster has to answer.
const MAX_WAIT: Duration = Duration::from_secs(5);

/// Why a location was not adopted.
#[derive(Debug, thiserror::Error)]
pub enum AdoptError {
    /// There is nothing to adopt.
    #[error("it has no readable `roster` object: check the URL, and that the copy is complete")]
    NoRoster,
    /// There are namespaces, and nothing says who may be serving them.
    #[error(
        "it holds namespaces, but its `roster` object is missing or damaged. Stop every process \
         that runs on it, and add --force to write a new one"
    )]
    RosterLost,
    /// Another version must adopt it.
    #[error("its roster was {0}")]
    Unsupported(Unsupported),
    /// The named member runs on this very location.
    #[error("it is not a copy: {0} is running on it")]
    InUse(String),
    /// It may be a live cluster's own location.
    #[error(
        "it may not be a copy: its roster was made for this URL, and none of its members answers. \
         If you are sure that no process is running on it, add --force"
    )]
    MayBeInUse,
    /// Something else wrote the roster meanwhile.
    #[error("its roster has just changed: stop whatever writes to it, and try again")]
    Changed,
    /// It may or may not have been adopted. Trying again is safe.
    #[error(transparent)]
    Unreachable(#[from] Unreachable),
}

/// What the operator and the rest of the bucket say.
#[derive(Default)]
pub struct Adoption {
    /// Members that do not answer are taken to be dead or to run elsewhere, and a lost roster is replaced.
    pub force: bool,
    /// The newest version that admitted the owner of any head. `None` if there is no head.
    pub newest_owner: Option<RosterVersion>,
    /// What to turn on if the roster is lost, since any of them may have been on.
    pub features: &'static [Feature],
    /// The features that heads show to have been on, whatever an old roster says.
    pub in_use: BTreeSet<String>,
}

/// Gives the copy in `bucket` a new secret and no members.
pub async fn adopt(
    host: &Host,
    bucket: &Bucket,
    transport: &dyn Transport,
    Adoption { force, newest_owner, features, in_use }: Adoption,
) -> Result<(), AdoptError> {
    let object = bucket.get(ROSTER_KEY).await?;
    let mut copied = match object.as_ref().map(|object| Roster::decode(&object.body)) {
        Some(Ok(copied)) => {
            check_not_in_use(host, bucket, transport, &copied, force).await?;
            copied
        }
        Some(Err(DecodeError::Unsupported(reason))) => return Err(AdoptError::Unsupported(reason)),
        None if newest_owner.is_none() => return Err(AdoptError::NoRoster),
        _ if !force => return Err(AdoptError::RosterLost),
        _ => Roster {
            features: features.iter().map(|feature| feature.name.into()).collect(),
            was_upgraded: true,
            ..Roster::empty(Secret::random(host), bucket.location())
        },
    };
    // The floor stays until a process replaces it, and must not make the new roster look old.
    let (floor, were_on) = roster_floor::read_any(bucket).await?.unzip();
    let named = newest_owner.max(floor).unwrap_or(copied.version);
    copied.features.extend(were_on.into_iter().flatten().chain(in_use));
    let adopted = copied.adopted(named, bucket.location(), Secret::random(host), host.random());
    let tag = object.map(|object| object.tag);
    match bucket.swap(ROSTER_KEY, tag.as_ref(), envelope::encode(&adopted)).await {
        Swapped::Saved(_) => Ok(()),
        Swapped::NotSaved => Err(AdoptError::Changed),
        Swapped::Unknown(error) => Err(error.into()),
    }
}

async fn check_not_in_use(
    host: &Host,
    bucket: &Bucket,
    transport: &dyn Transport,
    copied: &Roster,
    force: bool,
) -> Result<(), AdoptError> {
    let token = host.random();
    bucket.put(&pulse::key(token), pulse::body(0, None)).await?;
    let questions = copied.members.iter().map(|member| {
        host.timeout(MAX_WAIT, first_contact::ask(transport, (member, &copied.secret), token, None))
    });
    let verdicts = join_all(questions).await;
    pulse::delete(host, bucket, token).await;

    let mut is_copy = copied.location != bucket.location();
    for (member, verdict) in copied.members.iter().zip(verdicts) {
        match verdict {
            Ok(Ok(Verdict::SameStore { .. })) => {
                return Err(AdoptError::InUse(member.name.clone()));
            }
            Ok(Ok(Verdict::OtherStore)) => is_copy = true,
            Ok(Err(_)) | Err(_) => {}
        }
    }
    if !(is_copy || copied.members.is_empty() || force) {
        return Err(AdoptError::MayBeInUse);
    }
    Ok(())
}
