//! Turns a copy of a cluster's objects into a cluster of its own, by one swap of the copy's roster.
//!
//! Adoption writes only to the location that it is given. Run by mistake where a cluster is live,
//! it would lose no data, because it amounts to evicting every member. But those members would stop
//! serving until restarted, so it first asks them, and refuses if one runs on this store.

use std::time::Duration;

use freshet_bucket::{Bucket, Swapped, Unreachable};
use freshet_format::{DecodeError, Unsupported, envelope};
use freshet_host::Host;
use futures::future::join_all;

use super::challenge::{self, Verdict};
use crate::{ROSTER_KEY, Roster, Secret, Transport};

/// How long each member of the copied roster has to answer.
const MAX_WAIT: Duration = Duration::from_secs(5);

/// Why a location was not adopted.
#[derive(Debug, thiserror::Error)]
pub enum AdoptError {
    /// There is nothing to adopt.
    #[error("it has no readable `roster` object: check the URL, and that the copy is complete")]
    NoRoster,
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

/// Gives the copy in `bucket` a new secret and no members. With `force`, members that do not
/// answer are taken to be dead or to run elsewhere.
pub async fn adopt(
    host: &Host,
    bucket: &Bucket,
    transport: &dyn Transport,
    force: bool,
) -> Result<(), AdoptError> {
    let object = bucket.get(ROSTER_KEY).await?.ok_or(AdoptError::NoRoster)?;
    let copied = Roster::decode(&object.body).map_err(|error| match error {
        DecodeError::Damaged(_) => AdoptError::NoRoster,
        DecodeError::Unsupported(reason) => AdoptError::Unsupported(reason),
    })?;

    let challenge = host.random();
    challenge::write(bucket, challenge).await?;
    let questions = copied.members.iter().map(|member| {
        host.timeout(MAX_WAIT, challenge::ask(transport, member, &copied.secret, challenge))
    });
    let verdicts = join_all(questions).await;
    challenge::delete(bucket, challenge).await;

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

    let adopted = copied.adopted(bucket.location(), Secret::random(host), host.random());
    match bucket.swap(ROSTER_KEY, Some(&object.tag), envelope::encode(&adopted)).await {
        Swapped::Saved(_) => Ok(()),
        Swapped::NotSaved => Err(AdoptError::Changed),
        Swapped::Unknown(error) => Err(error.into()),
    }
}
