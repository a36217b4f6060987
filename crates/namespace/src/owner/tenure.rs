//! One node's ownership of one namespace, for one epoch.
//!
//! A tenure begins only once the claim has succeeded, and earlier epochs are sealed.
//! Its end is final: to serve again, the node must claim a new epoch.
//!
//! A follower may read a head before the owner hears that it was saved. So from sending a swap that
//! raises the generation until it has applied it, the owner is *silent*: it gives no reply that is
//! drawn from its state. Otherwise a client could see a namespace deleted, and then find it again.
//!
//! Whatever is shown or acknowledged first passes the tenure's [fence](super::fence).
//!
//! Locks are taken in this order: the sequencer's, then the head's, then any other.

use std::sync::atomic::{AtomicU16, AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use freshet_bucket::Swapped;
use freshet_cluster::Incarnation;
use freshet_host::{Instant, Share};
use freshet_model::{Encryption, Error, Name};
use freshet_storage::age::{Age, AgeClock};
use freshet_storage::errors::{unavailable, unreachable};
use freshet_storage::head::claims::{Claims, LogEnds};
use freshet_storage::head::failed_opens::FailedOpens;
use freshet_storage::head::hints::SizeHint;
use freshet_storage::head::old_entries::OldEntries;
use freshet_storage::head::past::Positions;
use freshet_storage::head::{Aspect, Head, SavedHead, Unloaded};
use freshet_storage::paths;
use freshet_storage::position::{Epoch, Position};
use freshet_storage::retention::purging::{AT_ONCE, wait_ms};
use parking_lot::Mutex;
use tokio::sync::Mutex as AsyncMutex;

use crate::context::Context;
use crate::failure::{Failure, unsettled};
use crate::feed::Feed;
use crate::owner::backlog::Backlog;
use crate::owner::early_receipts::EarlyReceipts;
use crate::owner::ending::{EndSignal, Ending};
use crate::owner::fence::Fence;
use crate::owner::fence::floor_keeper::{FirstFloor, FloorKeeper, inherited_ends};
use crate::owner::live_keys::LiveKeys;
use crate::owner::renewals::Renewals;
use crate::owner::spreader::Spreader;
use crate::receipts::digesting::Digesting;
use crate::replica::{Freshness, Replica};
use crate::state::{Documents, State, TailEntry};

/// The right to change a namespace, and the little that an owner's parts share.
pub struct Tenure {
    pub(crate) context: Arc<Context>,
    /// The namespace.
    pub name: Name,
    /// The incarnation that claimed it, which every answer's proof must show.
    pub incarnation: Incarnation,
    /// The epoch that the claim started.
    pub epoch: Epoch,
    /// The earlier epochs that the claim had to replay and seal.
    pub replayed_epochs: u32,
    /// Those of the head that began the tenure.
    pub(crate) claims: Claims,
    /// The end of the log that the claim found. `None` if the namespace is damaged.
    inherited_end: Option<Position>,
    /// Those of the earlier epochs.
    log_ends: LogEnds,
    /// If the claim could not load the namespace: the age since which no owner has added to its log.
    pub(crate) unloaded_since: Age,
    /// And the places of that log's entries, once a deletion has looked for them.
    pub(crate) unloaded_log: OnceLock<Positions>,
    /// A deletion has waited for the purging of what was deleted before this time of day.
    pub(crate) hastened: tokio::sync::watch::Sender<i64>,
    /// When a copy filled the namespace, while writes wait for the rewriting of its overdue rows.
    pub(crate) filled_overdue: parking_lot::Mutex<Option<Instant>>,
    pub(crate) clock: AgeClock,
    /// The [date](freshet_storage::head::Deletion::dated) of the last deletion before this tenure.
    earlier_deletion: Option<(Age, i64)>,
    /// When the receipts of the head that began the tenure may go, whatever the age.
    pub(crate) inherited_expiry: Instant,
    pub(crate) replica: Arc<Replica>,
    /// Held across a swap and the update of the replica that follows it.
    pub(crate) head: AsyncMutex<SavedHead>,
    pub(crate) backlog: Mutex<Backlog>,
    pub(crate) feed: Feed,
    pub(crate) live_keys: LiveKeys,
    pub(crate) floor: Arc<FloorKeeper>,
    pub(crate) fence: Fence,
    pub(crate) renewals: Renewals,
    pub(super) spreader: Spreader,
    pub(crate) digesting: Digesting,
    /// Until the earlier owners' receipts are loaded.
    pub(crate) early_receipts: Mutex<Option<EarlyReceipts>>,
    /// The generation of the last head that was sent to the bucket.
    sent_generation: AtomicU64,
    end: EndSignal,
    /// As in the saved head, whose lock may be held for a long time.
    pinned_replicas: AtomicU16,
    purge_within: Mutex<Option<Duration>>,
}

impl Tenure {
    /// `saved` names this node, and `state` is the replica's.
    pub(crate) fn new(
        replica: Arc<Replica>,
        state: &State,
        (mut saved, floor): (SavedHead, FirstFloor),
        handed_over_at: Option<Position>,
    ) -> Self {
        assert_eq!(state.end, saved.head.epoch.start(), "a tenure starts with an empty log");
        assert_eq!(state.generation, saved.head.generation, "the replica follows the head");
        let context = replica.context().clone();
        let now = context.host.now();
        // A head that was handed over has not been read from the bucket.
        saved.head.convert_spares();
        let (age, inherited_expiry) = inherit_age(&context, &mut saved.head, state, now);
        let (end, mirrored_end) = inherited_ends(state, &saved.head);
        let (name, epoch) = (replica.name().clone(), saved.head.epoch);
        let floor = FloorKeeper::start(context.clone(), name, epoch, floor, mirrored_end);
        // The head may be what is damaged, and a floor would then refuse the one that repairs it.
        if state.documents.existing().is_ok() {
            // Until a swap records it, we may be deposed by one who ends the log before an entry that has lost a key.
            let is_final = handed_over_at.is_some() || !saved.head.has_unrecorded_ends();
            // An earlier owner may have stored entries that no floor mentions, and we answer their resends.
            let applied = if is_final { end } else { saved.head.stored_end() };
            floor.note_claim(&saved.head, applied, saved.head.ahead_of_floor);
        }
        let mut backlog = Backlog::new(&context.settings, &context.memory, &state.tail, now);
        backlog.set_excess(state.excess_tail_bytes());
        let mut log_ends = saved.head.log_ends.clone();
        state.tail.iter().for_each(|entry| log_ends.note(entry.position.next()));
        let unloaded = saved.head.unloaded.filter(|it| it.epoch.next() == saved.head.epoch);
        let (floor, signal) = (Arc::new(floor), EndSignal::new(replica.clone()));
        let incarnation = saved.head.owner.expect("a claimed head has an owner");
        Self {
            spreader: Spreader::new(replica.clone(), incarnation, saved.head.epoch.0),
            fence: Fence::new(replica.clone(), &saved.head, floor.clone(), signal.clone()),
            floor,
            log_ends,
            unloaded_since: unloaded.map_or(saved.head.age, |it| it.since),
            unloaded_log: OnceLock::new(),
            hastened: Default::default(),
            filled_overdue: Default::default(),
            claims: saved.head.claims.clone(),
            inherited_end: state.documents.existing().is_ok().then_some(end),
            name: replica.name().clone(),
            incarnation,
            epoch: saved.head.epoch,
            live_keys: LiveKeys::new(
                replica.context().clone(),
                replica.name().clone(),
                &saved.head,
            ),
            replayed_epochs: saved.head.epoch.0.saturating_sub(saved.head.position.epoch.0),
            clock: AgeClock::resume(age, now),
            earlier_deletion: saved.head.deletion.and_then(|it| it.dated),
            inherited_expiry,
            renewals: Renewals::new(&saved.head.copies, age),
            digesting: Digesting::new(&saved.head),
            early_receipts: Mutex::default(),
            feed: Feed::new(replica.clone(), &saved.head, handed_over_at),
            sent_generation: AtomicU64::new(saved.head.generation.0),
            replica,
            pinned_replicas: saved.head.pinned_replicas.into(),
            purge_within: Mutex::new(saved.head.purging.within),
            head: AsyncMutex::new(saved),
            backlog: Mutex::new(backlog),
            end: signal,
            context,
        }
    }

    /// Runs a task that the owner cannot do without: however it stops, the tenure ends.
    pub(crate) fn run_until_ended(
        self: &Arc<Self>,
        task: impl Future<Output = Error> + Send + 'static,
    ) {
        let guard = EndOnDrop(self.clone());
        let task = Box::pin(self.share().scope(task));
        self.context.host.detach(async move {
            let tenure = &guard.0;
            tokio::select! {
                biased;
                _ = tenure.ended() => {}
                error = task => if tenure.replica.is_serving() {
                    tracing::warn!(namespace = %tenure.name, %error, "giving a namespace up");
                },
            }
            drop(guard);
        });
    }

    /// The share of the node's threads for the namespace's own tasks.
    pub(crate) fn share(&self) -> Share {
        Share::new(self.backlog.lock().tenant(), self.name.as_str())
    }

    /// Brings the backlog's charge in line with the tail, after that has changed.
    pub(crate) fn charge_excess(&self) {
        let mut backlog = self.backlog.lock();
        backlog.set_excess(self.replica.read(State::excess_tail_bytes).unwrap_or(0));
    }

    /// Shows that whatever was read of the replica *before* the call was fresh, and may be shown.
    pub async fn before_reply(&self, aspect: Aspect, deadline: Instant) -> Result<(), Error> {
        self.fence.before_reply(aspect, self.context.cluster.draw_ticket(), deadline).await
    }

    /// Waits until the floor has reached the contents and the settings, as they were before the call.
    pub async fn await_floor(&self, deadline: Instant) -> Result<(), Error> {
        self.floor.await_aspect(Aspect::Settings, deadline).await
    }

    /// Waits until this tenure has saved a floor. The list call believes a head that has none at all, so a new
    /// name needs one before it is filled.
    pub async fn await_first_floor(&self, deadline: Instant) -> Result<(), Error> {
        if self.floor.saved().is_some() { Ok(()) } else { self.floor.catch_up_by(deadline).await }
    }

    /// As [`Self::await_floor`], for the reply to a change, which may show a later change too.
    pub(crate) async fn await_floor_after_change(&self, deadline: Instant) -> Result<(), Error> {
        let raised = self.await_floor(deadline).await;
        raised.map_err(|_| Error::Unsettled("the change could not be read back".into()))
    }

    /// Whether the claim that began this tenure found an earlier epoch's log to end at `slot`.
    pub(crate) fn has_sealed(&self, slot: Position) -> bool {
        let is_end = |end| slot == end || slot > end && slot == slot.epoch.start();
        slot.epoch < self.epoch && self.inherited_end.is_some_and(is_end)
    }

    /// Fails while the owner must be silent. Call it *before* reading the state for a reply.
    pub(crate) fn check_not_silent(&self) -> Result<(), Error> {
        let sent = self.sent_generation.load(Ordering::SeqCst);
        let applied = self.replica.read(|state| state.generation.0)?;
        if applied < sent {
            return Err(unavailable("the namespace is being created, replaced or deleted"));
        }
        Ok(())
    }

    /// Looks at the state once the owner need not be silent. A reply still needs a proof.
    pub(crate) async fn look<T>(
        &self,
        deadline: Instant,
        look: fn(&State) -> T,
    ) -> Result<T, Error> {
        if let Err(silent) = self.check_not_silent() {
            let mut updates = self.replica.watch();
            let may_speak = |_: &()| !self.replica.is_serving() || self.check_not_silent().is_ok();
            let wait = async { updates.wait_for(may_speak).await.map(drop) };
            let wait = Box::pin(self.context.cluster.wait_for_bucket(deadline, wait));
            let _ = wait.await.ok_or(silent)?;
        }
        self.replica.read(look)
    }

    /// The documents, with every acknowledged write.
    pub async fn fresh_documents(&self, deadline: Instant) -> Result<Documents, Failure> {
        self.read(&self.replica, deadline, |state| state.documents.clone()).await
    }

    /// Stops everything. Only the first ending counts.
    pub fn end(&self, ending: Ending) {
        self.end.send(ending);
        self.backlog.lock().close();
    }

    /// `None` while the tenure lasts.
    pub fn ending(&self) -> Option<Ending> {
        self.end.get()
    }

    /// Waits for the tenure to end.
    pub async fn ended(&self) -> Ending {
        self.end.wait().await
    }

    /// The least number of replicas to keep warm, or zero if the namespace is not pinned.
    pub fn pinned_replicas(&self) -> usize {
        self.pinned_replicas.load(Ordering::SeqCst).into()
    }

    /// The namespace's own time for purging, if it has one.
    pub(crate) fn purge_within(&self) -> Option<Duration> {
        *self.purge_within.lock()
    }

    pub(crate) fn age(&self) -> Age {
        self.clock.age_at(self.context.host.now())
    }

    /// At least this much time has passed since the namespace had that `age`. The age never gains on real time,
    /// but it loses what an owner that died had not saved. The date of a later deletion makes up for that.
    pub(crate) fn least_time_since(&self, age: Age) -> Duration {
        /// The store tells its time in whole seconds, to each of two nodes.
        const ERROR_MS: i64 = 3_000;
        let date = self.earlier_deletion.filter(|(then, _)| age <= *then).map(|(_, date)| date);
        let by_date_ms = date.map_or(0, |date| self.context.bucket.time_of_day() - date - ERROR_MS);
        self.age().0.saturating_sub(age.0).max(Duration::from_millis(by_date_ms.max(0) as u64))
    }

    /// What the head should record of the tail. `None` if that has not been read.
    pub(crate) fn old_entries(&self) -> Option<OldEntries> {
        let of = |state: &State| {
            state.documents.existing().is_ok().then(|| TailEntry::old_among(&state.tail))
        };
        self.replica.read(of).ok()?
    }

    /// A revision of the head to edit and pass to [`Self::swap_head`].
    pub(crate) fn revise(&self, saved: &SavedHead) -> Head {
        // The owner of a damaged namespace has applied nothing, and must not hide what is missing.
        let end = |state: &State| state.documents.existing().is_ok().then_some(state.end);
        let end = self.replica.read(end);
        let unloaded = Unloaded { since: self.unloaded_since, epoch: self.epoch };
        let unloaded = matches!(end, Ok(None)).then_some(unloaded);
        let applied = end.ok().flatten().or(saved.head.applied);
        // We have outlived opening it, unless we never tried.
        let is_aside =
            |state: &State| matches!(state.documents, Documents::Damaged(Error::SetAside { .. }));
        let is_opened = self.replica.read(is_aside) == Ok(false);
        let size = |state: &State| match &state.documents {
            Documents::Live(live) => Some(SizeHint::new(live.snapshot.size(), live.updated_at)),
            _ => None,
        };
        let mut claims = saved.head.claims.clone();
        claims.note_inherited_end(self.inherited_end);
        let mut log_ends = self.log_ends.clone();
        applied.into_iter().for_each(|end| log_ends.note(end));
        let mut head = Head {
            claims,
            log_ends,
            old_entries: self.old_entries().unwrap_or_else(|| saved.head.old_entries.clone()),
            floor_revision: self.floor.saved_revision().or(saved.head.floor_revision),
            failed_opens: if is_opened {
                FailedOpens::default()
            } else {
                saved.head.failed_opens.clone()
            },
            size: self.replica.read(size).ok().flatten().or(saved.head.size),
            age: self.age(),
            applied,
            unloaded,
            stored: None,
            ahead_of_floor: None,
            effort_hint: None,
            ..saved.head.revised(self.context.host.random())
        };
        if self.inherited_end.is_some() {
            head.record_ends_before(self.epoch);
        }
        head.loads.expire(self.context.bucket.time_of_day());
        head
    }

    /// Swaps the head. If that fails or cannot be settled, we no longer know the head, so
    /// the tenure ends and nothing is cleaned up.
    pub(crate) async fn swap_head(&self, saved: &mut SavedHead, head: Head) -> Result<(), Error> {
        if head.contents.is_some() && head.replacements() != saved.head.replacements() {
            self.live_keys.store_next().await.inspect_err(|_| self.end(Ending::Untidy))?;
        }
        assert_eq!(head.revision, saved.head.revision.wrapping_add(1), "it revises the saved head");
        let (key, body) = (paths::head(&self.name), head.encode());
        // Its first entry has created the namespace, so this head changes nothing that a client can see.
        let is_shown_already = saved.head.is_new()
            && self.replica.read(|state| state.documents.snapshot().is_some()) == Ok(true);
        if !is_shown_already {
            self.sent_generation.store(head.generation.0, Ordering::SeqCst);
        }
        let is_change = !is_shown_already && head.change_since(&saved.head).is_some();
        if is_change {
            self.context.expect_change();
        }
        let swap = || async {
            match self.context.bucket.swap(&key, Some(&saved.tag), body.clone()).await {
                Swapped::Saved(tag) => Ok(tag),
                Swapped::Unknown(error) if self.ending().is_none() => Err(unreachable(error)),
                Swapped::Unknown(_) | Swapped::NotSaved => Err(unsettled()),
            }
        };
        let Ok(tag) = self.context.persist(swap).await else {
            self.end(Ending::Untidy);
            return Err(unsettled());
        };
        // First, so that whoever reads any of the change waits for the floor.
        let change = head.change_since(&saved.head).filter(|_| !is_shown_already);
        if let Some(end) = self.inherited_end.filter(|_| saved.head.has_unrecorded_ends()) {
            // Every acknowledgment waits for the settings, and so for that end.
            self.floor.note_claim(&head, end, change.or(Some(Aspect::Settings)));
        } else if self.floor.is_active() || head.generation != saved.head.generation {
            self.floor.note_head(&head, change);
        }
        if is_change {
            self.context.note_change(&self.name);
        }
        self.digesting.note_head(&head);
        self.pinned_replicas.store(head.pinned_replicas, Ordering::SeqCst);
        *self.purge_within.lock() = head.purging.within;
        self.live_keys.note_swap(&saved.head, &head, &self.floor);
        *saved = SavedHead { head, tag };
        Ok(())
    }

    /// That of the namespace as it is now. It fails once the tenure has ended.
    pub(crate) fn encryption(&self) -> Result<Encryption, Error> {
        self.replica.read(|state| state.documents.encryption())
    }

    /// Fails unless rows can be stored under `encryption`.
    pub(crate) async fn check_may_encrypt(&self, encryption: &Encryption) -> Result<(), Error> {
        let Some(key) = encryption else { return Ok(()) };
        self.context.keys.check_writable(&self.name, key).await
    }

    /// The last head that this owner is known to have saved.
    pub async fn saved_head(&self) -> SavedHead {
        self.head.lock().await.clone()
    }

    /// When to look next whether a retention is over, as a time of day. A sweep takes a reminder that is further
    /// ahead than any purge for a clock's mistake, so a long retention is waited out in steps.
    pub(crate) fn next_expiry(&self, head: &Head) -> Option<i64> {
        let now = self.context.host.wall_time();
        let latest = now.saturating_add(wait_ms(self.context.settings.purge_within).max(1_000));
        let by_store = self.context.bucket.time_of_day();
        let by_own_clock = |expiry: i64| {
            if expiry <= by_store { AT_ONCE } else { now.saturating_add(expiry - by_store) }
        };
        head.restore_points.next_expiry(by_store).map(|expiry| by_own_clock(expiry).min(latest))
    }

    /// When a purge or the end of a retention is next due, as a time of day. The caller holds the head's lock.
    pub(crate) fn purge_due(&self, head: &Head) -> Result<Option<i64>, Error> {
        let (ceiling, now) = (self.context.settings.purge_within, self.context.host.wall_time());
        let for_rows = self.replica.read(|state| state.purge_due(&head.purging, ceiling, now))?;
        Ok(for_rows.into_iter().chain(self.next_expiry(head)).min())
    }

    /// When the last of the head's receipts expires, as a time of day.
    fn receipts_due(&self, head: &Head) -> Option<i64> {
        let Context { host, settings, .. } = &*self.context;
        let last_issued = head.receipts.iter().map(|info| info.last_issued).max()?;
        let left = self.clock.time_of(last_issued + settings.idempotency_window) - host.now();
        Some(host.wall_time().saturating_add(left.as_millis() as i64))
    }

    /// How the tenure would end if the namespace were released now. The caller holds the head's lock.
    pub(crate) fn ending_by_release(&self, head: &Head) -> Ending {
        let is_indexed = self.backlog.lock().is_empty()
            && self.replica.read(|state| state.tail.is_empty()) == Ok(true);
        match self.purge_due(head) {
            Ok(purge_due) if is_indexed && !head.restore_points.serve_copies() => {
                Ending::Tidy { due: purge_due.into_iter().chain(self.receipts_due(head)).min() }
            }
            _ => Ending::Untidy,
        }
    }
}

/// The age with which a tenure begins `now`, and its [`Tenure::inherited_expiry`].
///
/// The age takes in the time for which this node has known the head's receipts, so that no restart loses that.
fn inherit_age(context: &Context, head: &mut Head, state: &State, now: Instant) -> (Age, Instant) {
    let saved = state.tail_receipts().map(|receipt| receipt.issued).fold(head.age, Ord::max);
    head.skip_to_age(saved);
    let known = context.inherited_receipts.clock(head, AgeClock::resume(saved, now));
    // Whatever else is dated by the age may be newer than those receipts, and would end early.
    let dates_only_receipts = state.documents.existing().is_ok()
        && state.tail.is_empty()
        && head.copies.is_empty()
        && !head.restore_points.serve_copies();
    let age = if dates_only_receipts { saved.max(known.age_at(now)) } else { saved };
    (age, known.started() + context.settings.idempotency_window)
}

impl Freshness for Tenure {
    async fn read<T: Send>(
        &self,
        replica: &Replica,
        deadline: Instant,
        look: fn(&State) -> T,
    ) -> Result<T, Failure> {
        assert!(
            std::ptr::eq(replica, &*self.replica),
            "a tenure vouches only for the owner's replica"
        );
        let seen = self.look(deadline, look).await?;
        self.before_reply(Aspect::Contents, deadline).await?;
        Ok(seen)
    }
}

/// Ends the tenure when a task stops, even by a panic, so that no half-done change is served.
struct EndOnDrop(Arc<Tenure>);

impl Drop for EndOnDrop {
    fn drop(&mut self) {
        self.0.end(Ending::Untidy);
    }
}
