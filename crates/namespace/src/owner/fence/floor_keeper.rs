//! Keeps a namespace's [floor](freshet_storage::lineage::floor) just behind its head and its log.
//!
//! It is told only of what is already in the bucket, so its writes stay right after ownership has ended.
//! One is in flight at a time, and serves all who waited when it was sent. While nobody waits, they are
//! as far apart as lets each entry reach the floor within a second.

use std::sync::Arc;
use std::time::Duration;

use freshet_cluster::Mark;
use freshet_host::{Instant, Task};
use freshet_model::{Error, Name};
use freshet_storage::errors::{report_damage, unavailable};
use freshet_storage::head::{Aspect, Head};
use freshet_storage::lineage::floor::{Floor, SavedFloor};
use freshet_storage::paths;
use freshet_storage::position::{Epoch, Position};
use tokio::sync::watch;

use crate::context::Context;
use crate::failure::unsettled;
use crate::state::State;

/// Once the floor is further behind than this, writes wait for it. That bounds what only sponsors know of.
const MAX_LAG: Duration = Duration::from_secs(1);
/// After a write has failed, in spite of its own retries.
const RETRY_PAUSE: Duration = Duration::from_millis(200);

/// The read that a tenure's first swap of the floor needs. It can run beside the claim.
pub struct FirstFloor(Task<SavedFloor>);

impl FirstFloor {
    /// Starts it, for the owner of `epoch`. If it fails, it is repeated before that swap.
    pub fn read(context: &Context, name: &Name, epoch: Epoch) -> Self {
        let (bucket, name) = (context.bucket.clone(), name.clone());
        Self(context.host.spawn(async move {
            let mut floor = SavedFloor::for_owner(epoch);
            let _ = floor.read(&bucket, &name).await;
            floor
        }))
    }

    /// Fails if it shows more of the log than the claim of `head` has found. The last owner or a sponsor may have raised
    /// it between the first read and the fence. The next opening then reports the loss.
    pub async fn check(self, context: &Context, state: &State, head: &Head) -> Result<Self, Error> {
        let mut floor = self.0.await;
        floor.note_inherited_end(inherited_ends(state, head).1);
        floor.check_inherited_end()?;
        Ok(Self(context.host.spawn(std::future::ready(floor))))
    }
}

/// Where the log ends that the claim of `head` has found, and the same if the floor can be held against that.
pub(crate) fn inherited_ends(state: &State, head: &Head) -> (Position, Option<Position>) {
    let end = state.tail.back().map_or(head.position, |last| last.position.next());
    (end, Some(end).filter(|it| state.documents.existing().is_ok() && head.mirrors(it.epoch)))
}

/// What the floor must have before an acknowledgment, besides the tenure's claim and the log that it inherited.
#[derive(Clone, Copy)]
pub(crate) enum Needed {
    /// Every change of the contents and the settings.
    Settings,
    /// Every head that has been saved.
    LatestHead,
    /// Those, and every entry that has been noted.
    Everything,
}

/// One tenure's handle. The task makes a last write once this is dropped.
pub(crate) struct FloorKeeper {
    context: Arc<Context>,
    wanted: watch::Sender<Wanted>,
    progress: watch::Receiver<Progress>,
    /// The first slot of the tenure's epoch that is not known to be stored.
    first_gap: watch::Sender<Position>,
}

#[derive(Clone, Copy, Default)]
struct Wanted {
    floor: Option<Floor>,
    /// The latest that somebody has waited for.
    awaited: Option<Floor>,
    /// The revision that the floor must reach before the contents are shown.
    for_contents: u64,
    /// Likewise for the settings. It is never the lower.
    for_settings: u64,
    /// When the floor last fell behind, having had everything.
    behind_since: Instant,
}

#[derive(Clone, Copy, Default)]
struct Progress {
    saved: Option<Floor>,
    /// That has all that was noted before this moment.
    as_of: Instant,
    failures: u64,
    has_gone_back: bool,
    is_overtaken: bool,
}

impl Progress {
    fn covers(&self, floor: Option<Floor>) -> bool {
        floor.is_none_or(|floor| self.saved.is_some_and(|saved| saved.covers(floor)))
    }
}

impl FloorKeeper {
    /// Writes nothing until it is told of a head. For `inherited_end`, see [`SavedFloor::note_inherited_end`].
    pub fn start(
        context: Arc<Context>,
        name: Name,
        epoch: Epoch,
        first: FirstFloor,
        inherited_end: Option<Position>,
    ) -> Self {
        let ((wanted, wishes), (report, progress)) =
            (watch::channel(Wanted::default()), watch::channel(Progress::default()));
        let shared = context.clone();
        context.host.detach(async move {
            run(&shared, &name, first, inherited_end, wishes, report).await;
            shared.cluster.marks().abandon(&name);
        });
        Self { context, wanted, progress, first_gap: watch::Sender::new(epoch.start()) }
    }

    /// Whether it has been told of a head.
    pub fn is_active(&self) -> bool {
        self.wanted.borrow().floor.is_some()
    }

    /// That of the last floor which it has saved.
    pub fn saved_revision(&self) -> Option<u64> {
        self.progress.borrow().saved.map(|floor| floor.revision)
    }

    /// The last floor which it has saved.
    pub fn saved(&self) -> Option<Floor> {
        self.progress.borrow().saved
    }

    /// As [`Self::note_head`], for a head with which the inherited log is final up to `applied`.
    /// Every floor that has that head has both.
    pub fn note_claim(&self, head: &Head, applied: Position, change: Option<Aspect>) {
        let floor = Floor::of(head);
        self.note(head, floor.merged(Floor { applied, ..floor }), change);
    }

    /// `head` has been saved. Its `change` is not to be shown until the floor has reached it.
    pub fn note_head(&self, head: &Head, change: Option<Aspect>) {
        self.note(head, Floor::of(head), change);
    }

    fn note(&self, head: &Head, floor: Floor, change: Option<Aspect>) {
        self.modify(|wanted| {
            wanted.floor = Some(wanted.floor.map_or(floor, |it| it.merged(floor)));
            if change.is_some() {
                wanted.for_settings = head.revision;
            }
            if change == Some(Aspect::Contents) {
                wanted.for_contents = head.revision;
            }
        });
    }

    fn modify(&self, change: impl FnOnce(&mut Wanted)) {
        let (progress, now) = (*self.progress.borrow(), self.context.host.now());
        self.wanted.send_modify(|wanted| {
            if progress.covers(wanted.floor) {
                wanted.behind_since = now;
            }
            change(wanted);
        });
    }

    /// Waits until the floor has what is `needed` and is no more than a second behind, or a write of it has failed.
    pub async fn reach(&self, needed: Needed) -> Result<(), Error> {
        let wanted = *self.wanted.borrow();
        let revision = match needed {
            Needed::Settings => wanted.for_settings,
            Needed::LatestHead => wanted.floor.map_or(0, |floor| floor.revision),
            Needed::Everything => return self.catch_up().await,
        };
        self.catch_up_until(|progress| {
            let is_timely =
                self.context.host.now() <= wanted.behind_since.max(progress.as_of) + MAX_LAG;
            is_timely && progress.saved.is_some_and(|it| it.revision >= revision)
        })
        .await
    }

    /// Whether the bucket's floor has reached every change of `aspect` that was noted.
    fn has_reached(&self, aspect: Aspect) -> bool {
        let needed = match aspect {
            Aspect::Contents => self.wanted.borrow().for_contents,
            Aspect::Settings => self.wanted.borrow().for_settings,
        };
        needed <= self.saved_revision().unwrap_or(0)
    }

    /// Waits until the floor has reached the contents, and with [`Aspect::Settings`] the settings too,
    /// as they were *before* the call. Unless they have just changed, it is there already.
    pub async fn await_aspect(&self, aspect: Aspect, deadline: Instant) -> Result<(), Error> {
        if self.has_reached(aspect) {
            return Ok(());
        }
        self.catch_up_by(deadline).await
    }

    /// As [`Self::catch_up`], for a request. It fails at once in an outage.
    pub async fn catch_up_by(&self, deadline: Instant) -> Result<(), Error> {
        let raised = Box::pin(self.context.cluster.wait_for_bucket(deadline, self.catch_up()));
        raised.await.unwrap_or_else(|| Err(unavailable("the namespace's floor is being saved")))
    }

    /// The entry at `position` is in the bucket. Waits until all before it are, since it would not
    /// count beyond a gap.
    pub async fn note_stored(&self, position: Position) {
        // We hold the sender, so the channel cannot close.
        let _ = self.first_gap.subscribe().wait_for(|gap| *gap == position).await;
        self.first_gap.send_replace(position.next());
    }

    /// The tenure's last entry that is known to be stored, like all before it.
    pub fn last_stored(&self) -> Option<Position> {
        let gap = *self.first_gap.borrow();
        gap.slot.0.checked_sub(1).map(|slot| gap.epoch.start().advance(slot))
    }

    /// The log is in the bucket up to `applied`, without a gap.
    pub fn note_log_end(&self, applied: Position) {
        self.modify(|wanted| {
            wanted.floor = wanted.floor.map(|floor| floor.merged(Floor { applied, ..floor }));
        });
    }

    /// Waits until the bucket's floor has all that was noted before the call, or a write of it has failed.
    pub async fn catch_up(&self) -> Result<(), Error> {
        self.catch_up_until(|_| false).await
    }

    async fn catch_up_until(&self, is_enough: impl Fn(&Progress) -> bool) -> Result<(), Error> {
        let (floor, mut progress) = (self.wanted.borrow().floor, self.progress.clone());
        let before = *progress.borrow();
        let is_done = |progress: &Progress| progress.covers(floor) || is_enough(progress);
        if is_done(&before) {
            return Ok(());
        }
        self.wanted.send_modify(|wanted| wanted.awaited = wanted.floor);
        match progress.wait_for(|it| is_done(it) || it.failures > before.failures).await {
            Ok(after) if is_done(&after) => Ok(()),
            _ => Err(unavailable("the namespace's floor could not be saved")),
        }
    }

    /// Raises the floor that the bucket has now to all that was noted, even if that has been saved before.
    pub async fn restore(&self, name: &Name) -> Result<(), Error> {
        let Some(floor) = self.wanted.borrow().floor else { return Ok(()) };
        let mut found = SavedFloor::for_owner(self.first_gap.borrow().epoch);
        found.raise(&self.context.bucket, name, floor).await
    }

    /// Whether a later owner's floor was met. That covers any entry of ours, even one that its claim missed.
    pub fn is_overtaken(&self) -> bool {
        self.progress.borrow().is_overtaken
    }

    /// Returns if the floor shows that the claim missed an entry. The tenure must then end, and the next
    /// claim reports that.
    pub async fn await_damage(&self) -> Error {
        // Nothing else ends the task while this handle lives.
        self.wanted.closed().await;
        unsettled()
    }

    /// See [`SavedFloor::raise_watching`].
    pub fn has_gone_back(&self) -> bool {
        self.progress.borrow().has_gone_back
    }
}

async fn run(
    context: &Context,
    name: &Name,
    first: FirstFloor,
    inherited_end: Option<Position>,
    mut wishes: watch::Receiver<Wanted>,
    report: watch::Sender<Progress>,
) {
    let (Context { host, bucket, cluster, .. }, mut known) = (context, first.0.await);
    known.note_inherited_end(inherited_end);
    loop {
        // Before the floor is chosen, which would otherwise be out of date when it was sent.
        bucket.await_turn_to_swap(&paths::floor(name)).await;
        let progress = *report.borrow();
        let wanted = wishes.wait_for(|it| !progress.covers(it.floor)).await.map(|it| it.floor);
        let Ok(Some(floor)) = wanted else { return };
        let (began, is_last) = (host.now(), wishes.has_changed().is_err());
        let on_gone_back = || report.send_modify(|it| it.has_gone_back = true);
        let raised = Box::pin(known.raise_watching(bucket, name, floor, on_gone_back)).await;
        if let Err(error @ Error::Damaged(_)) = &raised {
            return report_damage(name, error);
        }
        let is_saved = raised.is_ok();
        report.send_modify(|it| {
            if is_saved {
                (it.saved, it.as_of) = (Some(floor), began);
            }
            it.is_overtaken |= known.has_overtaken(floor);
            it.failures += u64::from(!is_saved);
        });
        // This leaves the next write twice as long as this one took.
        let mut pause = MAX_LAG.saturating_sub((host.now() - began) * 3);
        if is_saved {
            cluster.marks().settle(&Mark { namespace: name.clone(), end: floor.applied.into() });
        } else if is_last {
            return;
        } else {
            host.sleep(host.jitter(RETRY_PAUSE)).await;
            pause = MAX_LAG;
        }
        let progress = *report.borrow();
        let _ = host.timeout(pause, wishes.wait_for(|it| !progress.covers(it.awaited))).await;
    }
}
