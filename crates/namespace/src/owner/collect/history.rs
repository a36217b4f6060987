//! Checking by a listing that a tenure did not begin from an old head, or from none where there was one.
//!
//! An owner checks as it begins, and in full before it deletes an orphan or anything that it inherited. It gives
//! the namespace up if its head is ruled out.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use freshet_bucket::Listed;
use freshet_model::Error;
use freshet_storage::errors::missing;
use freshet_storage::head::{Head, SavedHead};
use freshet_storage::lineage::current_head::read_current_head;
use freshet_storage::lineage::newer_objects::{check_none_is_newer, refuse_every_head};
use freshet_storage::list::list_abridged;
use freshet_storage::log::Room;
use freshet_storage::paths;
use freshet_storage::position::Position;

use crate::failure::no_longer_owner;
use crate::owner::ending::Ending;
use crate::owner::tenure::Tenure;

/// What one tenure knows of the head that it began from.
pub(super) struct History {
    tenure: Arc<Tenure>,
    /// Whether a listing has shown no object that rules it out.
    is_checked: AtomicBool,
}

impl History {
    pub(super) fn new(tenure: Arc<Tenure>) -> Self {
        Self { tenure, is_checked: AtomicBool::new(false) }
    }

    /// Fails unless a listing has shown that the tenure did not begin from an old head. The tenure may be
    /// over, so this goes by the bucket's head, which continues our history.
    pub(super) async fn check_once(&self) -> Result<(), Error> {
        if self.is_checked.load(Ordering::SeqCst) {
            return Ok(());
        }
        let Tenure { context, name, .. } = &*self.tenure;
        let listed = list_abridged(&context.bucket, name).await?.listed;
        let saved = read_current_head(&context.bucket, name).await?;
        let head = saved.ok_or_else(|| missing(&paths::head(name)))?.head;
        self.judge(&head, &listed, |position| head.has_filled(position)).await?;
        self.note_checked();
        Ok(())
    }

    /// A listing of all the namespace's objects has passed.
    pub(super) fn note_checked(&self) {
        self.is_checked.store(true, Ordering::SeqCst);
    }

    /// Fails if what was `listed` rules out `head`. That is a [revision](Tenure::revise) which was made
    /// afterwards, at the same moment as the `tail` was read.
    pub(super) async fn check_head(
        &self,
        head: Head,
        listed: &[Listed],
        tail: &BTreeSet<Position>,
    ) -> Result<(), Error> {
        // Our claim has held the head against its floor, or else against a listing.
        let head = Head { stored: Some(head.position), ..head };
        let ours = head.epoch.start()..head.confirmed_end();
        self.judge(&head, listed, |it| tail.contains(&it) || ours.contains(&it)).await
    }

    /// If `head` is ruled out, our answers lack acknowledged writes. So the tenure ends, and the floor is
    /// made to refuse every head from now on.
    async fn judge(
        &self,
        head: &Head,
        listed: &[Listed],
        is_replayed: impl Fn(Position) -> bool,
    ) -> Result<(), Error> {
        let Tenure { context, name, claims, .. } = &*self.tenure;
        let (host, bucket) = (&context.host, &context.bucket);
        let room = &Room::new(host, &context.memory);
        // An entry there came after our claim. The bucket lost the seal, and a deposed owner wrote on.
        let is_replayed = |it| is_replayed(it) || self.tenure.has_sealed(it);
        let checked =
            check_none_is_newer(host, bucket, name, (head, listed), is_replayed, room).await;
        if let Err(damage @ Error::Damaged(_)) = &checked {
            // An owner that has been replaced cannot judge what its successors have made.
            let latest = SavedHead::read(bucket, name).await?;
            if latest.is_none_or(|latest| latest.head.claims.stamp() != claims.stamp()) {
                return Err(no_longer_owner());
            }
            refuse_every_head(bucket, name, damage).await?;
            self.tenure.end(Ending::Untidy);
        }
        checked
    }
}
