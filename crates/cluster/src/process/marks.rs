//! Sends [marks](crate::marks), asks for them, and has the floors raised of those that are due.

use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use freshet_model::Name;
use futures::future::join_all;
use futures::{StreamExt, stream};

use super::calls::ask;
use super::messages::{Reply, Request};
use super::state::{Shared, Trust};
use crate::marks::Note;
use crate::{FORMAT_8, Incarnation, LogEnd, Mark, Member};

/// Floors that one process raises at once.
const CONCURRENT_RAISES: usize = 32;
/// The pause after a failure doubles from the first to the last.
const FIRST_PAUSE: Duration = Duration::from_millis(200);
const LAST_PAUSE: Duration = Duration::from_secs(5);
/// A follower probes when peers are hard to reach, so it waits no longer for them than for a quick bucket.
const QUESTION_LIMIT: Duration = Duration::from_millis(100);
/// The floors may well catch up sooner than a silent nominee answers.
const NOMINEE_LIMIT: Duration = Duration::from_millis(200);
/// How long a process that is stopping tries to raise floors.
const STOP_LIMIT: Duration = Duration::from_secs(3);

/// Where marks go for good.
#[async_trait]
pub trait Floors: Send + Sync + 'static {
    /// Makes sure that any later claim goes by the `mark` that `node` has made. False if it must be tried again.
    async fn raise(&self, node: Incarnation, mark: &Mark) -> bool;
}

/// A mark that the next roll calls carry.
#[derive(Clone, Copy)]
pub struct SentMark(Incarnation, u64);

/// This process's way to marks.
#[derive(Clone, Copy)]
pub struct MarksHandle<'a> {
    pub(super) shared: &'a Shared,
}

impl MarksHandle<'_> {
    /// Whether this node has sponsors that would hold a mark, and would not all end with its process.
    pub fn can_be_sent(self) -> bool {
        let view = self.shared.view.load();
        let Some(me) = view.me.and_then(|me| view.member(me)) else { return false };
        let is_apart = |it: &Member| !crate::freshness::are_one_process(it, me);
        let (state, _) = self.shared.lock();
        view.roster.is_on(FORMAT_8)
            && state.freshness.has_quorum_of_sponsors()
            && state.freshness.counted().0.filter_map(|it| view.member(it)).any(is_apart)
    }

    /// Has the roll call for any later ticket carry `mark`, unless that would be of no use.
    pub fn send(self, node: Incarnation, mark: Mark) -> Option<SentMark> {
        let serial = self.can_be_sent().then(|| self.shared.lock().0.marks.put(node, mark))??;
        Some(SentMark(node, serial))
    }

    /// Whether enough sponsors hold the mark for a write to be acknowledged ahead of its floor.
    pub fn rely_on(self, SentMark(node, serial): SentMark) -> bool {
        let state = &mut *self.shared.lock().0;
        let (sponsors, quorum) = state.freshness.counted();
        state.marks.rely_on((node, serial), sponsors, quorum)
    }

    /// The floor has reached `mark`, so this node's own marks up to there need no holding.
    pub fn settle(self, mark: &Mark) {
        self.shared.lock().0.marks.settle(mark);
    }

    /// This node's last tenure of `namespace` will raise its floor no more.
    pub fn abandon(self, namespace: &Name) {
        if self.shared.lock().0.marks.abandon(namespace) {
            self.shared.marks_wanted.notify_one();
        }
    }

    /// The mark of `node`, which is this process or is [fenced](crate::Cluster::fence). If there is none, a read of the floor
    /// that is sent after the call shows every write that it has acknowledged.
    pub fn inherited(self, node: Incarnation, namespace: &Name) -> Option<LogEnd> {
        self.shared.lock().0.marks.unsettled_end(node, namespace)
    }

    /// The furthest mark of `node` among those of its sponsors that answer promptly.
    pub async fn ask_sponsors(self, node: Incarnation, namespace: &Name) -> Option<LogEnd> {
        let (shared, view) = (self.shared, self.shared.view.load_full());
        let record = view.roster.sponsorship(node).filter(|_| view.roster.is_on(FORMAT_8));
        let question = &Request::LastMark { node, namespace: namespace.clone() };
        let ask_one = async |sponsor| match ask(shared, sponsor, question, QUESTION_LIMIT).await? {
            Reply::LastMark(end) => end,
            _ => None,
        };
        let sponsors = record.into_iter().flat_map(|it| it.sponsors.iter().copied());
        let others = Vec::from_iter(sponsors.filter(|it| Some(*it) != view.me));
        let own = shared.lock().0.marks.last_end(node, namespace);
        join_all(others.into_iter().map(ask_one)).await.into_iter().fold(own, Option::max)
    }
}

/// One call of a roll call, with whatever marks `sponsor` lacks. Says whether it has said yes.
pub(super) async fn call(
    shared: &Shared,
    node: Incarnation,
    sponsor: Incarnation,
    limit: Duration,
) -> bool {
    let (notes, serial) = shared.lock().0.marks.news_for(node, sponsor);
    let has_notes = !notes.is_empty();
    let request =
        if has_notes { Request::MarkedRollCall { node, notes } } else { Request::RollCall(node) };
    let reply = ask(shared, sponsor, &request, limit).await;
    match reply {
        Some(Reply::Accepted) if has_notes => shared.lock().0.marks.on_told(node, sponsor, serial),
        Some(Reply::Declined) => shared.lock().0.doubts.refusals += 1,
        _ => {}
    }
    reply == Some(Reply::Accepted)
}

/// Answers a roll call. The marks are taken under the same lock, so any later word of ours has them.
pub(super) fn answer_roll_call(shared: &Shared, node: Incarnation, notes: Vec<Note>) -> Reply {
    let (mut state, now) = shared.lock();
    if !state.freshness.says_yes(&shared.view.load(), node, now) {
        return Reply::Declined;
    }
    if !notes.is_empty() {
        state.marks.hold(node, notes);
    }
    Reply::Accepted
}

/// Gives our word that we will never say yes for `node` again.
pub(super) fn give_word(shared: &Shared, node: Incarnation) -> Reply {
    let (mut state, _) = shared.lock();
    state.freshness.fencing.disown(node);
    let notes = state.marks.hand_over(node);
    if notes.is_empty() {
        return Reply::Accepted;
    }
    shared.marks_wanted.notify_one();
    Reply::AcceptedWithMarks(notes)
}

/// Asks `sponsor` for its word about the evicted `node`, and takes the marks that come with it.
pub(super) async fn collect_word(
    shared: &Shared,
    node: Incarnation,
    sponsor: Incarnation,
    limit: Duration,
) {
    let reply = ask(shared, sponsor, &Request::Disown(node), limit).await;
    let (mut state, _) = shared.lock();
    match reply {
        Some(Reply::Accepted) => {}
        Some(Reply::AcceptedWithMarks(notes)) => {
            metrics::counter!("freshet_marks_handed_over_total").increment(notes.len() as u64);
            state.marks.take_over(node, notes);
            shared.marks_wanted.notify_one();
        }
        _ => return,
    }
    state.freshness.fencing.on_word(node, sponsor);
}

/// Waits a moment for the marks that are due. Any that are left keep this process's end out of the roster.
pub(super) async fn await_raised(shared: &Shared) {
    shared.marks_wanted.notify_one();
    let raised = async {
        loop {
            let progress = shared.marks_raised.notified();
            if shared.lock().0.marks.due().next().is_none() {
                return;
            }
            progress.await;
        }
    };
    let _ = shared.host.timeout(STOP_LIMIT, raised).await;
}

pub(super) async fn keep_raising(shared: Arc<Shared>, floors: impl Floors) {
    let mut pause = FIRST_PAUSE;
    loop {
        if !shared.lock().0.marks.has_work() {
            pause = FIRST_PAUSE;
            shared.marks_wanted.notified().await;
            continue;
        }
        let (has_told, has_raised) =
            futures::join!(tell_nominees(&shared), Box::pin(raise_due(&shared, &floors)));
        if !has_raised {
            pause = LAST_PAUSE.min(pause * 2);
        }
        if !has_told || !has_raised {
            shared.host.sleep(shared.host.jitter(pause)).await;
        }
        shared.write_wanted.notify_one();
        shared.marks_raised.notify_waiters();
    }
}

/// Says whether a quorum of them may now hold our marks, or none were waiting.
async fn tell_nominees(shared: &Shared) -> bool {
    let Some((me, mut nominees)) = shared.lock().0.marks.take_nominees() else { return true };
    nominees.retain(|it| *it != me);
    let answers =
        join_all(nominees.into_iter().map(|it| call(shared, me, it, NOMINEE_LIMIT))).await;
    !answers.is_empty() && !answers.contains(&false)
}

/// Says whether all were raised. It stops at the first failure, so as not to press a store that struggles,
/// and begins anywhere, so that no one floor holds up the others for good.
async fn raise_due(shared: &Shared, floors: &impl Floors) -> bool {
    let mut due = {
        let (state, _) = shared.lock();
        let due = Vec::from_iter(state.marks.due().map(|(node, note)| (node, note.clone())));
        // The floors of a copy would be of use to nobody.
        if due.is_empty() || state.trust == Trust::Lost {
            return due.is_empty();
        }
        due
    };
    let first = shared.host.random() as usize % due.len();
    due.rotate_left(first);
    let has_failed = &std::sync::OnceLock::new();
    let raise = |(node, note): (Incarnation, Note)| async move {
        if has_failed.get().is_none() && floors.raise(node, &note.mark).await {
            shared.lock().0.marks.on_raised(node, &note);
        } else {
            let _ = has_failed.set(());
        }
    };
    stream::iter(due).for_each_concurrent(CONCURRENT_RAISES, raise).await;
    has_failed.get().is_none()
}
