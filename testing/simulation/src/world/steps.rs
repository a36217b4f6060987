//! The steps of the protocol as the bucket and the network see them, so that faults can be aimed.
//!
//! A swap takes a few milliseconds of a run, so a fault at a random time almost never meets one.
//! Instead, a trap catches the next request of a chosen kind, just before or just after it takes
//! effect, and holds it while the fault strikes. An obstruction holds or fails every such request.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use freshet_cluster::{PULSES_PREFIX, ROSTER_FLOOR_KEY, ROSTER_KEY};
use freshet_storage::head::{Head, HeadSummary};
use freshet_storage::log::SEAL_BYTES;
use parking_lot::Mutex;
use tokio::sync::{Notify, oneshot};

use super::{Verb, World, mirror_of};

/// The address of the commands that back up and restore. A trap strikes a member, so theirs spring none.
pub(crate) const OPERATOR: usize = 1_000;

/// What a request is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Step {
    RosterRead,
    RosterSwap,
    /// A process's own object, or its reading by a peer. Also a swap of the roster's floor.
    Pulse,
    HeadRead,
    /// A read of a head that shows no namespace.
    HeadMiss,
    Claim,
    Handover,
    Release,
    /// A swap of the head after which the namespace exists: its first write, or a copy.
    Creation,
    Deletion,
    /// Any other swap of a head.
    Publish,
    /// A read or a write of a floor, or of the note that a name is in use.
    Floor,
    /// Only for obstructions: those of [`Self::Floor`] that write.
    FloorWrite,
    Append,
    Seal,
    LogRead,
    /// A PUT of a segment or of receipts.
    Upload,
    /// A read of a segment.
    Download,
    ReceiptsRead,
    /// Any request for an object that belongs to no namespace's state, such as a marker.
    Marker,
    List,
    Delete,
    /// The call that has a successor load the final state of a handover.
    Prepare,
    /// A follower asking how far the owner has applied the log.
    Question,
    /// A follower reading the owner's feed.
    Feed,
    /// Any other call between nodes about a namespace.
    PeerCall,
    Forward,
    Job,
}

impl Step {
    #[rustfmt::skip]
    pub(crate) const ALL: [Self; 27] = [
        Self::RosterRead, Self::RosterSwap, Self::HeadRead, Self::HeadMiss, Self::Claim,
        Self::Handover, Self::Release, Self::Creation, Self::Deletion, Self::Publish, Self::Append,
        Self::Seal, Self::LogRead, Self::Upload, Self::Download, Self::Marker, Self::List,
        Self::Delete, Self::PeerCall, Self::Forward, Self::Job, Self::ReceiptsRead, Self::Prepare,
        Self::Question, Self::Feed, Self::Floor, Self::Pulse,
    ];
}

/// Where a request is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Phase {
    /// It has been sent, and has had no effect yet.
    Before,
    /// It has taken effect, and its sender does not know.
    After,
}

/// One request on its way.
#[derive(Clone, Debug)]
pub(crate) struct Passage {
    pub(crate) sender: usize,
    pub(crate) step: Step,
    /// Empty for a call to a peer.
    pub(crate) key: String,
    pub(crate) sent: Duration,
    pub(crate) is_put: bool,
}

impl Passage {
    fn is(&self, step: Step) -> bool {
        step == self.step || step == Step::FloorWrite && self.step == Step::Floor && self.is_put
    }

    /// The namespace that its key belongs to, if any.
    pub(crate) fn namespace(&self) -> Option<&str> {
        self.key.split('/').nth(1)
    }
}

/// A request in a trap. Dropping this lets it go on.
pub(crate) struct Caught {
    pub(crate) passage: Passage,
    fails: oneshot::Sender<()>,
}

impl Caught {
    /// Gives the sender an error instead.
    pub(crate) fn fail(self) {
        let _ = self.fails.send(());
    }
}

/// What happens to one process's requests of some kinds.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Obstruction {
    pub(crate) sender: usize,
    pub(crate) steps: Vec<Step>,
    /// If given, requests for other keys pass.
    /// One that begins with a slash stands for every key that contains it.
    pub(crate) key: Option<String>,
    pub(crate) phase: Phase,
    /// Otherwise they are held until the obstruction ends.
    pub(crate) fails: bool,
}

/// Keeps an obstruction in place.
pub(crate) struct Obstructed(Arc<World>, Obstruction);

impl Drop for Obstructed {
    fn drop(&mut self) {
        let mut obstructions = self.0.hazards.obstructions.lock();
        if let Some(index) = obstructions.iter().position(|it| *it == self.1) {
            obstructions.remove(index);
        }
        self.0.hazards.cleared.notify_waiters();
    }
}

/// Says which requests a trap is for.
type Trigger = Box<dyn Fn(&Passage) -> bool + Send>;

/// The traps and obstructions that are in place.
#[derive(Default)]
pub(super) struct Hazards {
    traps: Mutex<Vec<(Trigger, Phase, oneshot::Sender<Caught>)>>,
    obstructions: Mutex<Vec<Obstruction>>,
    cleared: Notify,
}

impl World {
    /// Catches the next request that `is_wanted`. Dropping the future removes the trap.
    pub(crate) async fn trap(
        &self,
        phase: Phase,
        is_wanted: impl Fn(&Passage) -> bool + Send + 'static,
    ) -> Option<Caught> {
        let (sender, caught) = oneshot::channel();
        self.hazards.traps.lock().push((Box::new(is_wanted), phase, sender));
        caught.await.ok()
    }

    pub(crate) fn obstruct(self: &Arc<Self>, obstruction: Obstruction) -> Obstructed {
        self.hazards.obstructions.lock().push(obstruction.clone());
        Obstructed(self.clone(), obstruction)
    }

    /// Whether the process at `address` is being kept from writing the roster.
    pub(crate) fn is_barred_from_roster(&self, address: usize) -> bool {
        let bars = |it: &Obstruction| it.sender == address && it.steps.contains(&Step::RosterSwap);
        self.hazards.obstructions.lock().iter().any(bars)
    }

    /// Fails every PUT of a segment or receipts by the process at `sender`, until the result is dropped.
    pub fn refuse_uploads(self: &Arc<Self>, sender: usize) -> impl Sized + use<> {
        let steps = vec![Step::Upload];
        self.obstruct(Obstruction { sender, steps, key: None, phase: Phase::Before, fails: true })
    }

    /// Fails every PUT of a log entry by the process at `sender`, until the result is dropped.
    pub fn refuse_appends(self: &Arc<Self>, sender: usize) -> impl Sized + use<> {
        let steps = vec![Step::Append];
        self.obstruct(Obstruction { sender, steps, key: None, phase: Phase::Before, fails: true })
    }

    /// The same, for one `namespace` alone.
    pub fn refuse_appends_to(
        self: &Arc<Self>,
        sender: usize,
        namespace: &str,
    ) -> impl Sized + use<> {
        let (steps, key) = (vec![Step::Append], Some(format!("/{namespace}/log/")));
        self.obstruct(Obstruction { sender, steps, key, phase: Phase::Before, fails: true })
    }

    /// Fails every request to the bucket by the process at `sender` but its reads of the roster, likewise.
    pub fn refuse_all_but_the_roster(self: &Arc<Self>, sender: usize) -> impl Sized + use<> {
        let passes = [
            Step::RosterRead,
            Step::Prepare,
            Step::Question,
            Step::Feed,
            Step::PeerCall,
            Step::Forward,
            Step::Job,
        ];
        let steps = Step::ALL.into_iter().filter(|step| !passes.contains(step)).collect();
        self.obstruct(Obstruction { sender, steps, key: None, phase: Phase::Before, fails: true })
    }

    /// Fails every PUT of a marker by the process at `sender`, until the result is dropped.
    pub fn refuse_markers(self: &Arc<Self>, sender: usize) -> impl Sized + use<> {
        let steps = vec![Step::Marker];
        self.obstruct(Obstruction { sender, steps, key: None, phase: Phase::Before, fails: true })
    }

    /// Fails its listings, so that it sweeps nothing, likewise.
    pub fn refuse_listings(self: &Arc<Self>, sender: usize) -> impl Sized + use<> {
        let steps = vec![Step::List];
        self.obstruct(Obstruction { sender, steps, key: None, phase: Phase::Before, fails: true })
    }

    /// Fails its reads and swaps of floors, likewise.
    pub fn refuse_floors(self: &Arc<Self>, sender: usize) -> impl Sized + use<> {
        let steps = vec![Step::Floor];
        self.obstruct(Obstruction { sender, steps, key: None, phase: Phase::Before, fails: true })
    }

    /// Fails those of the one floor at `key`, likewise.
    pub fn refuse_floor(self: &Arc<Self>, sender: usize, key: &str) -> impl Sized + use<> {
        let (steps, key) = (vec![Step::Floor], Some(key.into()));
        self.obstruct(Obstruction { sender, steps, key, phase: Phase::Before, fails: true })
    }

    /// Fails only its swaps of that floor, likewise.
    pub fn refuse_floor_swaps(self: &Arc<Self>, sender: usize, key: &str) -> impl Sized + use<> {
        let (steps, key) = (vec![Step::FloorWrite], Some(key.into()));
        self.obstruct(Obstruction { sender, steps, key, phase: Phase::Before, fails: true })
    }

    /// Holds those swaps up instead, likewise.
    pub fn hold_floor_swaps(self: &Arc<Self>, sender: usize, key: &str) -> impl Sized + use<> {
        let (steps, key) = (vec![Step::FloorWrite], Some(key.into()));
        self.obstruct(Obstruction { sender, steps, key, phase: Phase::Before, fails: false })
    }

    /// Holds up its swaps, as an owner, of the head or the floor at `key`.
    pub fn hold_swaps(self: &Arc<Self>, sender: usize, key: &str) -> impl Sized + use<> {
        let (steps, key) =
            (vec![Step::FloorWrite, Step::Deletion, Step::Publish], Some(key.into()));
        self.obstruct(Obstruction { sender, steps, key, phase: Phase::Before, fails: false })
    }

    /// Lets its reads and swaps of floors take effect, and loses their replies, likewise.
    pub fn lose_floor_replies(self: &Arc<Self>, sender: usize) -> impl Sized + use<> {
        let steps = vec![Step::Floor];
        self.obstruct(Obstruction { sender, steps, key: None, phase: Phase::After, fails: true })
    }

    /// Holds back every read of a log entry by the process at `sender`, until the result is dropped.
    pub fn hold_log_reads(self: &Arc<Self>, sender: usize) -> impl Sized + use<> {
        let steps = vec![Step::LogRead];
        self.obstruct(Obstruction { sender, steps, key: None, phase: Phase::Before, fails: false })
    }

    /// The same, but only those of the one entry at `key`.
    pub fn hold_log_read(self: &Arc<Self>, sender: usize, key: String) -> impl Sized + use<> {
        let (steps, key) = (vec![Step::LogRead], Some(key));
        self.obstruct(Obstruction { sender, steps, key, phase: Phase::Before, fails: false })
    }

    /// Holds back every PUT or copy of a segment or receipts by the process at `sender`, likewise.
    pub fn hold_uploads(self: &Arc<Self>, sender: usize) -> impl Sized + use<> {
        let steps = vec![Step::Upload];
        self.obstruct(Obstruction { sender, steps, key: None, phase: Phase::Before, fails: false })
    }

    /// The same, but not its receipts.
    pub fn hold_segments(self: &Arc<Self>, sender: usize) -> impl Sized + use<> {
        let (steps, key) = (vec![Step::Upload], Some("/segments/".into()));
        self.obstruct(Obstruction { sender, steps, key, phase: Phase::Before, fails: false })
    }

    /// Likewise holds back its log entries, but not its seals.
    pub fn hold_appends(self: &Arc<Self>, sender: usize) -> impl Sized + use<> {
        let steps = vec![Step::Append];
        self.obstruct(Obstruction { sender, steps, key: None, phase: Phase::Before, fails: false })
    }

    /// Likewise holds back the one entry at `key`, and at its mirror.
    pub fn hold_append(self: &Arc<Self>, sender: usize, key: String) -> impl Sized + use<> {
        [mirror_of(&key).unwrap_or(key.clone()), key].map(|key| {
            let (steps, key) = (vec![Step::Append], Some(key));
            self.obstruct(Obstruction { sender, steps, key, phase: Phase::Before, fails: false })
        })
    }

    /// Likewise holds back its requests for markers.
    pub fn hold_markers(self: &Arc<Self>, sender: usize) -> impl Sized + use<> {
        let steps = vec![Step::Marker];
        self.obstruct(Obstruction { sender, steps, key: None, phase: Phase::Before, fails: false })
    }

    /// Likewise holds back its listings.
    pub fn hold_listings(self: &Arc<Self>, sender: usize) -> impl Sized + use<> {
        let steps = vec![Step::List];
        self.obstruct(Obstruction { sender, steps, key: None, phase: Phase::Before, fails: false })
    }

    /// The same, but only those of a namespace's objects.
    pub fn hold_listings_of(self: &Arc<Self>, sender: usize, name: &str) -> impl Sized + use<> {
        let (steps, key) = (vec![Step::List], Some(format!("/{name}/")));
        self.obstruct(Obstruction { sender, steps, key, phase: Phase::Before, fails: false })
    }

    /// Likewise holds back its reads of segments.
    pub fn hold_downloads(self: &Arc<Self>, sender: usize) -> impl Sized + use<> {
        let steps = vec![Step::Download];
        self.obstruct(Obstruction { sender, steps, key: None, phase: Phase::Before, fails: false })
    }

    /// Likewise holds back its reads of the one segment at `key`.
    pub fn hold_download(self: &Arc<Self>, sender: usize, key: String) -> impl Sized + use<> {
        let (steps, key) = (vec![Step::Download], Some(key));
        self.obstruct(Obstruction { sender, steps, key, phase: Phase::Before, fails: false })
    }

    /// Likewise holds back its reads of receipts.
    pub fn hold_receipt_reads(self: &Arc<Self>, sender: usize) -> impl Sized + use<> {
        let steps = vec![Step::ReceiptsRead];
        self.obstruct(Obstruction { sender, steps, key: None, phase: Phase::Before, fails: false })
    }

    /// Likewise holds back its claims.
    pub fn hold_claims(self: &Arc<Self>, sender: usize) -> impl Sized + use<> {
        let steps = vec![Step::Claim];
        self.obstruct(Obstruction { sender, steps, key: None, phase: Phase::Before, fails: false })
    }

    /// Holds back the swaps by which a head comes to say that its namespace exists.
    pub fn hold_creations(self: &Arc<Self>, sender: usize) -> impl Sized + use<> {
        let steps = vec![Step::Creation];
        self.obstruct(Obstruction { sender, steps, key: None, phase: Phase::Before, fails: false })
    }

    /// Likewise holds back its swaps of heads that hand a namespace over.
    pub fn hold_handovers(self: &Arc<Self>, sender: usize) -> impl Sized + use<> {
        let steps = vec![Step::Handover];
        self.obstruct(Obstruction { sender, steps, key: None, phase: Phase::Before, fails: false })
    }

    /// Lets those swaps land, but keeps it from learning that they have.
    pub fn hide_handovers(self: &Arc<Self>, sender: usize) -> impl Sized + use<> {
        let steps = vec![Step::Handover, Step::HeadRead];
        self.obstruct(Obstruction { sender, steps, key: None, phase: Phase::After, fails: false })
    }

    /// Lets its reads of heads take effect, and holds their replies back.
    pub fn hold_head_replies(self: &Arc<Self>, sender: usize) -> impl Sized + use<> {
        let steps = vec![Step::HeadRead, Step::HeadMiss];
        self.obstruct(Obstruction { sender, steps, key: None, phase: Phase::After, fails: false })
    }

    /// Likewise holds back its calls as a follower, so that it hears nothing more from owners.
    pub fn hold_feed(self: &Arc<Self>, sender: usize) -> impl Sized + use<> {
        let steps = vec![Step::Feed, Step::Question];
        self.obstruct(Obstruction { sender, steps, key: None, phase: Phase::Before, fails: false })
    }

    /// Waits for the swap by which `node` changes its sponsors. Holds it back or, if it `has_landed`, its reply.
    pub async fn catch_change_of_sponsors(
        &self,
        node: usize,
        has_landed: bool,
    ) -> impl Sized + use<> {
        let (before, phase) =
            (self.sponsors_of(node), if has_landed { Phase::After } else { Phase::Before });
        // A peer may make the swap for it.
        let is_swap =
            move |it: &Passage| it.step == Step::RosterSwap && (has_landed || it.sender == node);
        loop {
            let caught = self.trap(phase, is_swap).await;
            if !has_landed || self.sponsors_of(node) != before {
                return caught;
            }
        }
    }

    /// Keeps the process at `sender` from changing the roster, until the result is dropped.
    pub fn refuse_roster_swaps(self: &Arc<Self>, sender: usize) -> impl Sized + use<> {
        let steps = vec![Step::RosterSwap];
        self.obstruct(Obstruction { sender, steps, key: None, phase: Phase::Before, fails: true })
    }

    /// Likewise fails every question that it asks as a follower, so that it has to probe.
    pub fn refuse_questions(self: &Arc<Self>, sender: usize) -> impl Sized + use<> {
        let steps = vec![Step::Question];
        self.obstruct(Obstruction { sender, steps, key: None, phase: Phase::Before, fails: true })
    }

    /// Takes a request past any trap or obstruction. False if it is to fail.
    pub(super) async fn pass(&self, passage: &Passage, phase: Phase) -> bool {
        if let Some(trap) = self.spring_trap(passage, phase) {
            let (fails, failed) = oneshot::channel();
            let _ = trap.send(Caught { passage: passage.clone(), fails });
            if failed.await.is_ok() {
                return false;
            }
        }
        let applies = |it: &&Obstruction| {
            it.sender == passage.sender
                && it.phase == phase
                && it.steps.iter().any(|step| passage.is(*step))
                && it.key.as_ref().is_none_or(|key| {
                    *key == passage.key || key.starts_with('/') && passage.key.contains(key)
                })
        };
        loop {
            let cleared = self.hazards.cleared.notified();
            let fails = self.hazards.obstructions.lock().iter().find(applies).map(|it| it.fails);
            match fails {
                Some(false) => cleared.await,
                _ => return fails.is_none(),
            }
        }
    }

    fn spring_trap(&self, passage: &Passage, phase: Phase) -> Option<oneshot::Sender<Caught>> {
        if passage.sender == OPERATOR {
            return None;
        }
        let mut traps = self.hazards.traps.lock();
        traps.retain(|(.., trap)| !trap.is_closed());
        let index =
            traps.iter().position(|(is_wanted, at, _)| *at == phase && is_wanted(passage))?;
        Some(traps.remove(index).2)
    }

    /// Says what a request to the bucket is for. Only a PUT has a `body`.
    pub(super) fn classify(&self, sender: usize, verb: Verb, key: &str, body: &[u8]) -> Passage {
        let mut folders = key.split('/');
        let (top, kind) = (folders.next(), folders.nth(1));
        let step = match (verb, top, kind) {
            (Verb::List, ..) => Step::List,
            (Verb::Delete, ..) => Step::Delete,
            (Verb::Get, ..) if key == ROSTER_KEY || key == ROSTER_FLOOR_KEY => Step::RosterRead,
            (Verb::Put, ..) if key == ROSTER_KEY => Step::RosterSwap,
            _ if key.starts_with(PULSES_PREFIX) || key == ROSTER_FLOOR_KEY => Step::Pulse,
            (Verb::Get, Some("heads"), _) if self.head(key).exists => Step::HeadRead,
            (Verb::Get, Some("heads"), _) => Step::HeadMiss,
            (Verb::Put, Some("heads"), _) => self.classify_swap(sender, key, body),
            (_, Some("floors" | "names"), _) => Step::Floor,
            (Verb::Get, Some("namespaces"), Some("log")) => Step::LogRead,
            (Verb::Put, Some("namespaces"), Some("log")) if body.len() as u64 == SEAL_BYTES => {
                Step::Seal
            }
            (Verb::Put, Some("namespaces"), Some("log")) => Step::Append,
            (Verb::Get, Some("namespaces"), Some("receipts")) => Step::ReceiptsRead,
            (Verb::Get, Some("namespaces"), _) => Step::Download,
            (Verb::Put, Some("namespaces"), _) => Step::Upload,
            _ => Step::Marker,
        };
        Passage { sender, step, key: key.into(), sent: self.now(), is_put: verb == Verb::Put }
    }

    fn classify_swap(&self, sender: usize, key: &str, body: &[u8]) -> Step {
        let (old, new) = (self.head(key), HeadSummary::decode(body).unwrap_or_default());
        // A swap in a later epoch may only be meeting a head that was put back. It is judged if it is saved.
        let is_claim = Head::decode(body).is_ok_and(|it| it.claims.began_at(it.revision));
        if new.epoch == old.epoch || is_claim {
            check_generation(&old, &new);
        }
        let Some(owner) = new.owner else { return Step::Release };
        if new.epoch != old.epoch {
            let mut members = self.storage.roster().into_iter().flat_map(|roster| roster.members);
            let named = members.find(|member| member.incarnation == owner);
            let names_another = named.is_some_and(|member| member.address != sender.to_string());
            return if names_another { Step::Handover } else { Step::Claim };
        }
        match (old.exists, new.exists) {
            (false, true) => Step::Creation,
            (true, false) => Step::Deletion,
            _ => Step::Publish,
        }
    }

    fn head(&self, key: &str) -> HeadSummary {
        let body: Option<Bytes> = self.storage.read(key);
        body.and_then(|body| HeadSummary::decode(&body)).unwrap_or_default()
    }
}

pub(super) fn check_generation(old: &HeadSummary, new: &HeadSummary) {
    if new.revision == old.revision + 1 {
        let least = old.generation.0 + u64::from(new.exists != old.exists);
        assert!(new.generation.0 >= least, "creation and deletion raise the generation");
    }
}
