//! Asks the head whether an owner has been replaced, when the roster may have hidden that.
//!
//! A node that was evicted finds itself in the roster again if an older one is put back. The roster's
//! floor shows that, unless it is lost or goes back too. But a successor claims the head before it
//! acknowledges anything. So after each of the process's [blind spots](freshet_cluster::Cluster::blind_spots),
//! an owner takes the roster for a proof only once it has read its own claim there. All who wait share that read.
//! A roll call needs none, so the end of an outage sends no owner to its heads.

use std::sync::atomic::{AtomicU64, Ordering};

use freshet_model::{Error, Name};
use freshet_storage::errors::missing;
use freshet_storage::head::Head;
use freshet_storage::head::claims::Claims;
use freshet_storage::lineage::current_head::read_current_head;
use freshet_storage::paths;
use freshet_storage::position::Epoch;
use tokio::sync::Mutex as AsyncMutex;

use crate::context::Context;

/// Who made the head's latest claim.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Owner {
    Us,
    /// The head records our claim, and a later one.
    Successor,
    /// The head may be what is wrong, so this says nothing of the roster.
    Stranger,
}

pub(crate) struct HeadCheck {
    /// Our claim began this epoch, and is the latest of these claims.
    epoch: Epoch,
    claims: Claims,
    /// The blind spots that came before the claim, or before a read that showed it.
    covered: AtomicU64,
    turn: AsyncMutex<()>,
}

impl HeadCheck {
    pub fn new(head: &Head, covered: u64) -> Self {
        let (epoch, claims) = (head.epoch, head.claims.clone());
        Self { epoch, claims, covered: covered.into(), turn: AsyncMutex::default() }
    }

    pub fn is_due(&self, context: &Context) -> bool {
        self.covered.load(Ordering::SeqCst) < context.cluster.blind_spots()
    }

    pub async fn run(&self, context: &Context, name: &Name) -> Result<Owner, Error> {
        let wanted = context.cluster.blind_spots();
        let _turn = self.turn.lock().await;
        if self.covered.load(Ordering::SeqCst) >= wanted {
            return Ok(Owner::Us);
        }
        let before_read = context.cluster.blind_spots();
        // An old copy of the bucket would show our claim too.
        let (saved, ()) =
            futures::try_join!(read_current_head(&context.bucket, name), context.check_store())?;
        let head = saved.ok_or_else(|| missing(&paths::head(name)))?.head;
        if head.claims.stamp_of(self.epoch) != self.claims.stamp() {
            return Ok(Owner::Stranger);
        }
        if head.epoch != self.epoch {
            return Ok(Owner::Successor);
        }
        self.covered.store(before_read, Ordering::SeqCst);
        Ok(Owner::Us)
    }
}
