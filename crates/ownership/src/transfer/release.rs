//! Giving a namespace up to nobody, so that the next claim needs no fence.
//!
//! [`Leaving`] keeps the steps in their safe order. If all of the log is indexed, the release also
//! closes the epoch, and the next claim needs no seal either.

use std::time::Duration;

use freshet_model::Error;
use freshet_namespace::{Leaving, Owner};

/// Writes that do not settle in this time keep the namespace here for now.
pub(crate) const PAUSE_LIMIT: Duration = Duration::from_secs(5);

pub(crate) async fn release(owner: &Owner) -> Result<(), Error> {
    let deadline = owner.replica().context().host.now() + PAUSE_LIMIT;
    finish_release(owner, owner.begin_leaving(deadline).await?).await
}

pub(crate) async fn finish_release(owner: &Owner, mut leaving: Leaving<'_>) -> Result<(), Error> {
    // Asked first, since a replica that has stopped cannot say.
    let ending = leaving.ending_by_release();
    leaving.release().await?;
    owner.tenure().end(ending);
    metrics::counter!("freshet_releases_total", "kind" => "free").increment(1);
    Ok(())
}
