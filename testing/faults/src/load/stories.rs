//! The clients of [stories](crate::story). They play the network's part too, by sending a first
//! attempt last, or by throwing its reply away.

use futures::future::join_all;
use tokio::time::sleep;

use super::Clients;
use crate::check::rows_seen;
use crate::record::{Exchange, Micros, SECOND};
use crate::request::Request;
use crate::session::{BACKOFF, PATIENCE, Session};
use crate::story::{Attempt, Change, Header, Mishap, Part};

/// The SDKs' default.
const RESENDS: u32 = 4;
/// An older story gets no late attempt, since insisting on one could outlast a receipt's five minutes.
const OLDEST: Micros = 120 * SECOND;

struct Plot {
    mishap: Mishap,
    opening: Option<Change>,
    change: Change,
    undoing: Change,
}

const fn plot(mishap: Mishap, opening: Option<Change>, change: Change, undoing: Change) -> Plot {
    Plot { mishap, opening, change, undoing }
}

const HELD_BACK: &[Plot] = {
    use Change::*;
    use Mishap::*;
    &[
        plot(HeldBackFromMissing, None, Delete, Upsert),
        plot(HeldBack, Some(Create), Upsert, Delete),
        plot(HeldBackFromMissing, None, Drop, Upsert),
        plot(HeldBack, None, Upsert, Drop),
        plot(HeldBack, Some(Upsert), Drop, Upsert),
        plot(HeldBack, Some(Create), Delete, Upsert),
    ]
};
/// A change that alters nothing is left out: nobody could see that it had been applied.
const LOST_REPLIES: &[Plot] = {
    use Change::*;
    use Mishap::*;
    &[
        plot(LostReply, Some(Create), Upsert, Delete),
        plot(LostReply, Some(Upsert), Drop, Upsert),
        plot(LostReply, None, Upsert, Drop),
        plot(LostReply, Some(Upsert), Delete, Upsert),
    ]
};

pub(super) async fn run(clients: &Clients<'_>) {
    let kinds = [HELD_BACK, LOST_REPLIES].into_iter().flat_map(|it| [(it, true), (it, false)]);
    join_all(kinds.map(|(plots, is_keyed)| tell_in_turn(clients, plots, is_keyed))).await;
}

/// Tries each plot again until it has been told to its end, so that faults starve none.
async fn tell_in_turn(clients: &Clients<'_>, plots: &[Plot], is_keyed: bool) {
    let (session, mut told) = (clients.session, 0);
    while clients.go_on_after(0..500).await {
        let stamp = session.stamp();
        let name = format!("{}-story-{stamp}", session.setup.run);
        let story = Story { session, name, key: is_keyed.then_some(stamp) };
        told += usize::from(story.tell(clients, &plots[told % plots.len()]).await.is_some());
        session.insist(None, &story.name, &Request::Drop, Exchange::answered).await;
    }
}

struct Story<'a> {
    session: &'a Session,
    name: String,
    /// Of its change. Without one, the attempts are numbered as the SDKs number them.
    key: Option<u64>,
}

impl Story<'_> {
    /// Stops as soon as it cannot tell whether a change was applied.
    async fn tell(&self, clients: &Clients<'_>, plot: &Plot) -> Option<()> {
        if let Some(opening) = plot.opening {
            self.apply(Part::Opening, opening).await?;
        }
        let began = self.session.now();
        let late_count = if plot.mishap == Mishap::LostReply {
            self.lose_reply(plot.change).await.map(|()| 1)?
        } else {
            self.resend(plot.change).await.map(|()| 0)?
        };
        self.apply(Part::Undoing, plot.undoing).await?;
        // Often long enough for a fault, or for the idle namespace to be released.
        clients.go_on_after(0..6000).await;
        (self.session.now() - began < OLDEST).then_some(())?;
        let late = self.attempt(Part::Late(plot.mishap), plot.change, late_count);
        self.insist(&late, |exchange| exchange.reply.is_some()).await?;
        self.insist(&Request::Look, Exchange::answered).await
    }

    async fn lose_reply(&self, change: Change) -> Option<()> {
        self.session.send_and_lose_reply(&self.name, &self.attempt(Part::Change, change, 0)).await;
        let look = self.session.send(&self.name, &Request::Look, PATIENCE).await;
        (look.answered() && rows_seen(&look).ok()? == change.leaves()).then_some(())
    }

    async fn resend(&self, change: Change) -> Option<()> {
        for count in 1..=RESENDS {
            let request = self.attempt(Part::Change, change, count);
            if self.session.send(&self.name, &request, PATIENCE).await.answered() {
                return Some(());
            }
            sleep(BACKOFF * 2u32.pow(count - 1)).await;
        }
        None
    }

    fn attempt(&self, part: Part, change: Change, count: u32) -> Request {
        let header = self.key.map_or(Header::RetryCount(count), Header::Key);
        Request::Story(Attempt { part, change, header })
    }

    async fn apply(&self, part: Part, change: Change) -> Option<()> {
        let header = Header::Key(self.session.stamp());
        self.insist(&Request::Story(Attempt { part, change, header }), Exchange::answered).await
    }

    async fn insist(&self, request: &Request, done: fn(&Exchange) -> bool) -> Option<()> {
        self.session.insist(None, &self.name, request, done).await.then_some(())
    }
}
