//! Writing one process's change notes. [`Ledger`] decides what they say.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use freshet_bucket::{Bucket, Swapped, Tag};
use freshet_host::{Host, Instant};
use freshet_model::Name;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::{Notify, watch};

use super::ledger::Ledger;
use super::{NOTE_SPAN_MS, Note, Version, key};

/// Between two versions of an open note.
const INTERVAL: Duration = Duration::from_secs(5);
/// The same after a failure, or if a marker's deletion is waiting. Some stores take no quicker rewrites of one key.
const SHORT_INTERVAL: Duration = Duration::from_secs(1);

/// The names that a process has changed. An idle one makes no request for it. Cheap to clone.
#[derive(Clone)]
pub struct ChangeLog(Arc<Shared>);

/// The changes of one process that may be in no note yet.
#[derive(Debug, Serialize, Deserialize)]
pub struct Unstored {
    pub(super) process: u64,
    pub(super) names: Vec<(Name, i64)>,
    /// The last that it has stored. Earlier builds do not say.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(super) stored: Option<Version>,
}

struct Shared {
    host: Host,
    bucket: Bucket,
    process: u64,
    state: Mutex<State>,
    /// Sent whenever a note has been stored.
    stored: watch::Sender<()>,
    hurry: Notify,
    closing: Notify,
}

#[derive(Default)]
struct State {
    ledger: Ledger,
    stored: Option<Version>,
    is_running: bool,
    /// The last note while none is being stored, and when it may be rewritten.
    resting: Option<(Current, Instant)>,
}

/// The note that is being rewritten.
struct Current {
    key: String,
    began: i64,
    tag: Option<Tag>,
    previous: Option<Version>,
    names: BTreeMap<Name, i64>,
    rewritten: BTreeMap<Name, i64>,
}

impl ChangeLog {
    /// For the process that has this id.
    pub fn new(host: Host, bucket: Bucket, process: u64) -> Self {
        let (state, stored, hurry, closing) = Default::default();
        Self(Arc::new(Shared { host, bucket, process, state, stored, hurry, closing }))
    }

    /// Call it as a change is sent to the bucket, so that an open note is stored beside that.
    pub fn expect_change(&self) {
        self.record(Ledger::expect_change);
    }

    /// Call it once the change can be seen, and while the namespace has a marker.
    pub fn note(&self, name: &Name) {
        self.record(|ledger, now| ledger.note(name, now));
    }

    /// The same for a change of objects that no client can see, but that takes deleted rows out of the bucket.
    pub fn note_rewrite(&self, name: &Name) {
        self.record(|ledger, now| {
            ledger.note_rewrite(name, now);
            false
        });
    }

    /// `add` says whether the next note is urgent.
    fn record(&self, add: impl FnOnce(&mut Ledger, i64) -> bool) {
        let now = self.0.bucket.time_of_day();
        let mut state = self.0.state.lock();
        let is_urgent = add(&mut state.ledger, now);
        if !std::mem::replace(&mut state.is_running, true) {
            let resting = state.resting.take().filter(|(_, from)| *from <= self.0.host.now());
            self.0.host.detach(self.0.clone().store_until_idle(resting.map(|it| it.0)));
        } else if is_urgent {
            self.0.hurry.notify_one();
        }
    }

    /// Waits until a reader would find every change of `name` that has been noted, even if this process died.
    /// `None` if that is so already, as it nearly always is.
    pub fn await_cover(&self, name: &Name) -> Option<impl Future<Output = ()>> {
        let is_needed = self.0.state.lock().ledger.is_exposed(name);
        is_needed.then(|| self.wait_for(move |state| !state.ledger.is_exposed(name)))
    }

    /// Waits until the changes of `name` so far are in a note. Only then may its marker be deleted.
    pub async fn await_stored(&self, name: &Name) {
        let Some((_, last)) = self.0.state.lock().ledger.unstored_span(name) else { return };
        self.0.hurry.notify_one();
        let is_stored = |(first, _)| last < first;
        self.wait_for(|state| state.ledger.unstored_span(name).is_none_or(is_stored)).await;
    }

    /// For a command that is about to end. Waits until all is stored, and no reader will take it for a lost node.
    pub async fn close(&self) {
        self.0.state.lock().ledger.end_activity();
        self.0.closing.notify_one();
        self.wait_for(|state| !state.is_running).await;
    }

    async fn wait_for(&self, holds: impl Fn(&State) -> bool) {
        let holds = |_: &()| holds(&self.0.state.lock());
        let _ = self.0.stored.subscribe().wait_for(holds).await;
    }

    /// For a reader, which must read the notes afterwards.
    pub fn unstored(&self) -> Unstored {
        let now = self.0.bucket.time_of_day();
        let mut state = self.0.state.lock();
        let names = state.ledger.tell(now);
        Unstored { process: self.0.process, names, stored: state.stored.clone() }
    }
}

impl Shared {
    async fn store_until_idle(self: Arc<Self>, mut current: Option<Current>) {
        loop {
            let began = self.host.now();
            let Some(is_open) = self.store(&mut current).await else {
                self.host.sleep(self.host.jitter(SHORT_INTERVAL)).await;
                continue;
            };
            // Only a later note can show that this one was lost, so the last must have no names.
            if !is_open && current.take_if(|it| !it.names.is_empty()).is_some() {
                continue;
            }
            let is_covered = {
                let mut state = self.state.lock();
                if !is_open && state.ledger.is_idle() {
                    state.resting = current.map(|it| (it, self.host.now() + SHORT_INTERVAL));
                    state.is_running = false;
                    break;
                }
                state.ledger.is_covered()
            };
            let pause = async {
                self.host.sleep_until(began + SHORT_INTERVAL).await;
                let _ = self.host.until(began + INTERVAL, self.hurry.notified()).await;
            };
            if is_covered {
                tokio::select! {
                    biased;
                    () = pause => {}
                    // Another key can be written at once.
                    () = self.closing.notified() => current = None,
                }
            }
        }
        self.stored.send_replace(());
    }

    /// Stores the next version of the note, and says whether that is open. `None` if it may have failed.
    async fn store(&self, current: &mut Option<Current>) -> Option<bool> {
        let now = self.bucket.time_of_day();
        let (mut note, previous) = {
            let mut state = self.state.lock();
            (state.ledger.cut(self.process, now), state.stored.clone())
        };
        let through = note.through;
        let mut next =
            current.take().filter(|it| through <= it.began + NOTE_SPAN_MS).unwrap_or_else(|| {
                let (key, (names, rewritten)) =
                    (key(through, self.host.random()), Default::default());
                Current { key, began: through, tag: None, previous, names, rewritten }
            });
        next.complete(&mut note);
        // A PUT that lands late must not put back an older version. After a failure, the key is left alone.
        let swapped = self.bucket.swap(&next.key, next.tag.as_ref(), note.encode()).await;
        let Swapped::Saved(tag) = swapped else { return None };
        let now = self.bucket.time_of_day();
        {
            let mut state = self.state.lock();
            state.ledger.land(&note, now);
            state.stored = Some(Version { key: next.key.clone(), through });
        }
        *current = Some(Current { tag: Some(tag), ..next });
        self.stored.send_replace(());
        Some(note.is_open)
    }
}

impl Current {
    /// Adds to the `note` what its earlier versions had.
    fn complete(&mut self, note: &mut Note) {
        self.names.extend(note.names.drain(..));
        self.rewritten.extend(note.rewritten.drain(..));
        note.names.extend(self.names.clone());
        note.rewritten.extend(self.rewritten.clone());
        note.previous.clone_from(&self.previous);
    }
}
