//! The listing of a namespace's objects that runs beside its claim, and may rule its head out.

use std::sync::Arc;

use freshet_host::{Host, Instant, Task};
use freshet_model::Error;
use freshet_namespace::Owner;
use futures::future::Shared;

pub(crate) type Listed = Vec<freshet_bucket::Listed>;

/// The listing that runs beside a claim.
pub(crate) struct Listing {
    pub listed: Shared<Task<Option<Arc<Listed>>>>,
    /// `None` if no request waits for it.
    pub wait_until: Option<Instant>,
}

impl Listing {
    pub fn is_awaited(&self) -> bool {
        self.wait_until.is_some()
    }

    /// What was listed, if requests wait for that and it comes in time.
    pub async fn awaited(&self, host: &Host) -> Option<Arc<Listed>> {
        host.until(self.wait_until?, self.listed.clone()).await.ok()?
    }

    /// Ends the tenure, now or later, if the listing rules out the head that it began from.
    pub async fn check(self, owner: &Owner) -> Result<(), Error> {
        // A damaged namespace answers nothing, and its deletion is a repair.
        if !owner.replica().documents().is_ok_and(|it| it.existing().is_ok()) {
            return Ok(());
        }
        let Self { mut listed, wait_until } = self;
        let (host, collector) = (&owner.replica().context().host, owner.collector().clone());
        let judge = async move |listed: Option<Arc<Listed>>| match listed {
            Some(listed) => Box::pin(collector.check_history(&listed)).await,
            None => Ok(()),
        };
        if let Some(deadline) = wait_until
            && let Ok(listed) = host.until(deadline, &mut listed).await
        {
            return only_damage(judge(listed).await);
        }
        let tenure = owner.tenure().clone();
        host.detach(async move {
            tokio::select! {
                biased;
                _ = tenure.ended() => {}
                listed = listed => drop(judge(listed).await),
            }
        });
        Ok(())
    }
}

/// A check that could not be made refuses no request.
pub(crate) fn only_damage(checked: Result<(), Error>) -> Result<(), Error> {
    checked.or_else(|error| if matches!(error, Error::Damaged(_)) { Err(error) } else { Ok(()) })
}
