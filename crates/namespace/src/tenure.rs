//! One namespace, for one epoch of this node's ownership.
//!
//! A [`Namespace`] exists only once the claim has succeeded, earlier epochs are sealed and the
//! quarantine is over. Stopping is final: to serve again, the node must claim a new epoch.
//!
//! Locks are taken in this order: `sequencer`, `head`, `applying`.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::Duration;

use freshet_bucket::Swapped;
use freshet_cluster::Incarnation;
use freshet_host::{Instant, planted};
use freshet_model::{Error, Name};
use freshet_storage::age::{Age, AgeClock};
use freshet_storage::errors::unreachable;
use freshet_storage::head::{Head, SavedHead};
use freshet_storage::paths;
use freshet_storage::position::Epoch;
use parking_lot::{Mutex, RwLock};
use tokio::sync::{Mutex as AsyncMutex, Notify, mpsc, watch};

use crate::collect::{self, Chores};
use crate::context::Context;
use crate::failure::{Failure, no_longer_owner, unsettled};
use crate::index;
use crate::loader::Loader;
use crate::replica::shared_scan::Passes;
use crate::replica::usage::Usage;
use crate::state::{Documents, State};
use crate::write::{self, Backlog, LastResend, Sequencer, Submission};

/// A namespace that does not fit the caches must not be warmed over and over.
const WARMING_INTERVAL: Duration = Duration::from_secs(60);

/// How ownership ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Ending {
    /// Given up in good order, with nothing left to index or purge.
    Tidy,
    /// Given up, lost or abandoned.
    Untidy,
    HandedTo(Incarnation),
}

pub struct Namespace {
    pub context: Arc<Context>,
    pub name: Name,
    /// The incarnation that claimed it, which every answer's proof must show.
    pub incarnation: Incarnation,
    pub epoch: Epoch,
    pub clock: AgeClock,
    /// `None` once we have stopped taking snapshots.
    state: RwLock<Option<State>>,
    ending: watch::Sender<Option<Ending>>,
    pub inbox: mpsc::Sender<Submission>,
    /// Whoever holds this decides what is written next.
    pub sequencer: Arc<AsyncMutex<Sequencer>>,
    pub last_resend: LastResend,
    /// Held across a swap and the change of state that follows it.
    pub head: AsyncMutex<SavedHead>,
    /// Held while the next snapshot is derived from the current one.
    pub applying: AsyncMutex<()>,
    pub backlog: Mutex<Backlog>,
    pub chores: Chores,
    /// Wakes the publisher.
    pub changed: Notify,
    /// Asks the publisher to purge at once, because the namespace is about to be released.
    pub retiring: AtomicBool,
    pub usage: Usage,
    pub passes: Passes,
    warming_allowed_from: Mutex<Instant>,
}

impl Namespace {
    /// Starts serving `state`. `head` names this node.
    pub fn start(context: Arc<Context>, name: Name, head: SavedHead, state: State) -> Arc<Self> {
        let (inbox, submissions) = mpsc::channel(write::MAX_WAITING_BATCHES);
        let issued = state.tail_receipts().map(|receipt| receipt.issued);
        let clock = AgeClock::resume(issued.fold(head.head.age, Ord::max), context.host.now());
        let sequencer = Sequencer::new(&state, context.settings.idempotency_window);
        let namespace = Arc::new(Self {
            name,
            incarnation: head.head.owner.expect("a claimed head has an owner"),
            epoch: head.head.epoch,
            inbox,
            clock,
            last_resend: LastResend::inherit(&head.head, state.tail_receipts()),
            sequencer: Arc::new(AsyncMutex::new(sequencer)),
            backlog: Mutex::new(Backlog::new(&context, &state.tail)),
            state: RwLock::new(Some(state)),
            ending: watch::Sender::new(None),
            head: AsyncMutex::new(head),
            applying: AsyncMutex::new(()),
            chores: Chores::default(),
            changed: Notify::new(),
            retiring: AtomicBool::new(false),
            usage: Usage::default(),
            passes: Passes::default(),
            warming_allowed_from: Mutex::default(),
            context,
        });
        namespace.run_until_ended(write::run(namespace.clone(), submissions));
        namespace.run_until_ended(index::run(namespace.clone()));
        namespace.context.host.detach(collect::run(namespace.clone()));
        namespace
    }

    /// Runs a task that the namespace cannot do without: however it stops, ownership ends.
    fn run_until_ended(self: &Arc<Self>, task: impl Future<Output = Error> + Send + 'static) {
        let guard = EndOnDrop(self.clone());
        let task = Box::pin(task);
        self.context.host.detach(async move {
            let namespace = &guard.0;
            tokio::select! {
                biased;
                _ = namespace.ended() => {}
                error = task => if namespace.is_serving() {
                    tracing::warn!(namespace = %namespace.name, %error, "giving a namespace up");
                },
            }
            drop(guard);
        });
    }

    /// Looks at the current state. What it sees may be told to a client only after [`Self::prove`].
    pub fn read<T>(&self, look: impl FnOnce(&State) -> T) -> Result<T, Error> {
        self.state.read().as_ref().map(look).ok_or_else(no_longer_owner)
    }

    /// Changes the state atomically. The caller holds `applying`.
    pub fn update<T>(&self, change: impl FnOnce(&mut State) -> T) -> Result<T, Error> {
        let output = self.state.write().as_mut().map(change).ok_or_else(no_longer_owner)?;
        self.changed.notify_one();
        Ok(output)
    }

    /// The current documents, not yet proved fresh.
    pub fn documents(&self) -> Result<Documents, Error> {
        self.read(|state| state.documents.clone())
    }

    /// The freshness rule, for whatever was read before the call.
    pub async fn prove(&self, deadline: Instant) -> Result<(), Failure> {
        if planted("no-proof") {
            return Ok(());
        }
        Ok(self.context.cluster.prove(self.incarnation, deadline).await?)
    }

    /// The documents, with every acknowledged write.
    pub async fn fresh_documents(&self, deadline: Instant) -> Result<Documents, Failure> {
        let documents = self.documents()?;
        self.prove(deadline).await?;
        Ok(documents)
    }

    pub fn is_serving(&self) -> bool {
        self.state.read().is_some()
    }

    /// Stops taking snapshots, for good.
    pub fn stop_serving(&self) -> Option<State> {
        self.state.write().take()
    }

    /// Stops everything. Only the first ending counts.
    pub fn end(&self, ending: Ending) {
        self.stop_serving();
        self.ending
            .send_if_modified(|current| current.is_none() && current.replace(ending).is_none());
        self.backlog.lock().close();
    }

    pub fn ending(&self) -> Option<Ending> {
        *self.ending.borrow()
    }

    pub async fn ended(&self) -> Ending {
        let mut ending = self.ending.subscribe();
        let ending = ending.wait_for(Option::is_some).await.ok().and_then(|ending| *ending);
        ending.expect("the sender is ours, and has sent an ending")
    }

    pub fn age(&self) -> Age {
        self.clock.age_at(self.context.host.now())
    }

    /// A revision of the head to edit and pass to [`Self::swap_head`].
    pub fn revise(&self, saved: &SavedHead) -> Head {
        Head { age: self.age(), ..saved.head.revised(self.context.host.random()) }
    }

    /// Swaps the head. If that fails or cannot be settled, we no longer know the head, so
    /// ownership ends and nothing is cleaned up.
    pub async fn swap_head(&self, saved: &mut SavedHead, head: Head) -> Result<(), Error> {
        let (key, body) = (paths::head(&self.name), head.encode());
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
        *saved = SavedHead { head, tag };
        Ok(())
    }

    /// Brings the segments into the caches in the background, unless that was done lately.
    pub fn start_warming(self: &Arc<Self>) {
        let now = self.context.host.now();
        let mut allowed_from = self.warming_allowed_from.lock();
        if now < *allowed_from {
            return;
        }
        *allowed_from = now + WARMING_INTERVAL;
        let namespace = self.clone();
        self.context.host.detach(async move {
            let Self { context, name, .. } = &*namespace;
            let _turn = context.warming.acquire().await;
            let segments = namespace.read(|state| state.documents.segments()).unwrap_or_default();
            if let Err(error) = Loader::new(context, name).warm(&segments).await {
                tracing::debug!(namespace = %name, %error, "warming stopped");
            }
        });
    }
}

/// Ends ownership when a task stops, even by a panic, so that no half-done change is served.
struct EndOnDrop(Arc<Namespace>);

impl Drop for EndOnDrop {
    fn drop(&mut self) {
        self.0.end(Ending::Untidy);
    }
}
