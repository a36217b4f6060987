//! Writing one node's change notes.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use freshet_bucket::{Bucket, Swapped, Tag};
use freshet_host::Host;
use freshet_model::Name;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::{Notify, watch};

use super::{COVER_MS, NOTE_SPAN_MS, Note, key};

/// Between two versions of an open note.
const INTERVAL: Duration = Duration::from_secs(5);
/// The same after a failure, or if a marker's deletion is waiting.
const SHORT_INTERVAL: Duration = Duration::from_secs(1);
/// A note is closed if the node has changed nothing for this long.
const IDLE_MS: i64 = 2_500;

/// The names that a node has changed. An idle node makes no request for it. Cheap to clone.
#[derive(Clone)]
pub struct ChangeLog(Arc<Shared>);

/// The changes of one process that may be in no note yet.
#[derive(Debug, Serialize, Deserialize)]
pub struct Unstored {
    pub(super) process: u64,
    pub(super) names: Vec<(Name, i64)>,
}

struct Shared {
    host: Host,
    bucket: Bucket,
    process: u64,
    state: Mutex<State>,
    /// Sent whenever a note has been stored.
    stored: watch::Sender<()>,
    hurry: Notify,
}

#[derive(Default)]
struct State {
    /// Each with the time of its latest change. It is bounded by the namespaces that the node can change while its
    /// last note covers it.
    unstored: BTreeMap<Name, i64>,
    /// When a change was last made or expected.
    active_at: i64,
    /// The `through` of the last note that was sent, and of the last that was stored.
    sent_through: i64,
    stored_through: i64,
    /// Changes up to this time may be acknowledged: they are stored, or an open note covers them.
    covered_until: i64,
    is_running: bool,
}

/// The note that is being rewritten.
struct Current {
    key: String,
    began: i64,
    tag: Option<Tag>,
    names: BTreeMap<Name, i64>,
}

impl ChangeLog {
    /// For the process that has this id.
    pub fn new(host: Host, bucket: Bucket, process: u64) -> Self {
        let (state, stored, hurry) = Default::default();
        Self(Arc::new(Shared { host, bucket, process, state, stored, hurry }))
    }

    /// Call it as a change is sent to the bucket, so that an open note is stored beside that.
    pub fn expect_change(&self) {
        self.record(None);
    }

    /// Call it once the change can be seen, and while the namespace has a marker.
    pub fn note(&self, name: &Name) {
        self.record(Some(name));
    }

    fn record(&self, name: Option<&Name>) {
        let now = self.0.bucket.time_of_day();
        let mut state = self.0.state.lock();
        let time = now.max(state.active_at).max(state.sent_through + 1);
        state.active_at = time;
        if let Some(name) = name {
            state.unstored.insert(name.clone(), time);
        }
        if !std::mem::replace(&mut state.is_running, true) {
            self.0.host.detach(self.0.clone().store_until_idle());
        } else if time > state.covered_until {
            self.0.hurry.notify_one();
        }
    }

    /// Waits until a reader would find every change that has been noted, even if this node died. `None` if that is
    /// so already, as it nearly always is.
    pub fn await_cover(&self) -> Option<impl Future<Output = ()>> {
        let state = self.0.state.lock();
        let time = state.active_at;
        let is_needed = !state.unstored.is_empty() && time > state.covered_until;
        is_needed.then(|| self.wait_for(move |state| time <= state.covered_until))
    }

    /// Waits until the changes of `name` so far are in a note. Only then may its marker be deleted.
    pub async fn await_stored(&self, name: &Name) {
        let Some(time) = self.0.state.lock().unstored.get(name).copied() else { return };
        self.0.hurry.notify_one();
        self.wait_for(|state| time <= state.stored_through).await;
    }

    async fn wait_for(&self, holds: impl Fn(&State) -> bool) {
        let holds = |_: &()| holds(&self.0.state.lock());
        let _ = self.0.stored.subscribe().wait_for(holds).await;
    }

    /// For a reader, which must read the notes afterwards.
    pub fn unstored(&self) -> Unstored {
        let names = self.0.state.lock().unstored.clone().into_iter().collect();
        Unstored { process: self.0.process, names }
    }
}

impl Shared {
    async fn store_until_idle(self: Arc<Self>) {
        let mut current = None;
        loop {
            let began = self.host.now();
            let Some(is_open) = self.store(&mut current).await else {
                self.host.sleep(self.host.jitter(SHORT_INTERVAL)).await;
                continue;
            };
            let is_covered = {
                let mut state = self.state.lock();
                if !is_open && state.active_at <= state.stored_through {
                    state.is_running = false;
                    return;
                }
                state.active_at <= state.covered_until
            };
            if is_covered {
                self.host.sleep_until(began + SHORT_INTERVAL).await;
                let _ = self.host.until(began + INTERVAL, self.hurry.notified()).await;
            }
        }
    }

    /// Stores the next version of the note, and says whether that is open. `None` if it may have failed.
    async fn store(&self, current: &mut Option<Current>) -> Option<bool> {
        let (through, is_open, unstored) = self.cut();
        let mut next =
            current.take().filter(|it| through <= it.began + NOTE_SPAN_MS).unwrap_or_else(|| {
                let key = key(through, self.host.random());
                Current { key, began: through, tag: None, names: BTreeMap::new() }
            });
        next.names.extend(unstored);
        let names = next.names.clone().into_iter().collect();
        let body = Note { process: self.process, through, is_open, names }.encode();
        // A PUT that lands late must not put back an older version. After a failure, the key is left alone.
        let Swapped::Saved(tag) = self.bucket.swap(&next.key, next.tag.as_ref(), body).await else {
            return None;
        };
        *current = Some(Current { tag: Some(tag), ..next });
        {
            let mut state = self.state.lock();
            state.unstored.retain(|_, time| *time > through);
            state.stored_through = through;
            state.covered_until = if is_open { through + COVER_MS } else { through };
        }
        self.stored.send_replace(());
        Some(is_open)
    }

    /// What the next version says. Any later change gets a later time.
    fn cut(&self) -> (i64, bool, BTreeMap<Name, i64>) {
        let now = self.bucket.time_of_day();
        let mut state = self.state.lock();
        let through = now.max(state.active_at).max(state.sent_through + 1);
        let is_open = through < state.active_at + IDLE_MS;
        state.sent_through = through;
        if !is_open {
            // From the moment that it is sent, a reader may find it closed.
            state.covered_until = state.stored_through;
        }
        (through, is_open, state.unstored.clone())
    }
}
