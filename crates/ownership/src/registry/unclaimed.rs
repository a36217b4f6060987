//! Serving a query from a [released head](super::released_heads), without waiting for a claim.
//!
//! The query starts an ordinary opening, and shares its read of the head. So a wrong guess costs no round trip.

use std::sync::Arc;

use freshet_model::Name;
use freshet_model::request::QueryRequest;
use freshet_namespace::{Call, Released, list_segments};
use freshet_search::Purpose;
use freshet_storage::head::Head;
use tokio::sync::mpsc;

use super::Registry;
use super::intent::{Guess, Intent};

impl Registry {
    /// `None` if the query has to wait for an owner.
    pub async fn open_unclaimed(
        self: &Arc<Self>,
        call: &Call,
        request: &QueryRequest,
        purpose: Purpose,
    ) -> Option<Released> {
        let name = &call.name;
        if !call.may_claim || self.follower(name).is_some() {
            return None;
        }
        let remembered = self.released_heads.recall(name, self.context.host.now());
        let (head, spares_claim) =
            remembered.filter(|(head, _)| Released::fits(&self.context, head))?;
        let (confirm, mut confirmed) = mpsc::channel(1);
        let guess = Some(Guess { token: head.token, spares_claim, confirm });
        let intent = Intent { purpose, guess, ..Intent::existing(true) };
        if !self.find_or_start(name, &{ intent }).is_ok_and(|(_, is_new)| is_new) {
            return None;
        }
        let is_current = async move { confirmed.recv().await.is_some() };
        Released::open(&self.context, (call, request, purpose), &head, is_current).await
    }

    /// Holds `guess` against the `head` that its opening has read. Gives it back if it was right.
    pub(super) fn check_guess(
        &self,
        name: &Name,
        guess: Option<Guess>,
        head: &Head,
    ) -> Option<Guess> {
        let guess = guess.filter(|guess| guess.is_right(head));
        if !guess.as_ref().is_some_and(|guess| guess.spares_claim) {
            self.released_heads.forget(name);
        }
        guess.inspect(|guess| {
            list_segments(&self.context, name, head.segments());
            let _ = guess.confirm.try_send(());
        })
    }
}
