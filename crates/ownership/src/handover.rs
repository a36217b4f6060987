//! Handing a namespace to a chosen successor, with queries held for only one round trip.
//!
//! The successor warms its cache. The owner then pauses writes and seals its own log while the
//! successor loads the final state. Only then does the owner stop serving, and swap in a head that
//! is its release and the successor's claim at once.
//!
//! A prepared state must be adopted at most once, because it lacks whatever is written afterwards.
//! So a `Prepare` must never be resent: a late copy would put the old state back.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use freshet_bucket::Tag;
use freshet_cluster::Incarnation;
use freshet_host::{Instant, planted};
use freshet_model::{Error, Name};
use freshet_namespace::context::Context;
use freshet_namespace::failure::no_longer_owner;
use freshet_namespace::state::State;
use freshet_namespace::tenure::{Ending, Namespace};
use freshet_storage::errors::unavailable;
use freshet_storage::head::{Head, SavedHead};
use freshet_storage::log::{read_entries, seal};
use freshet_storage::position::Position;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::claim::Intent;
use crate::peer::{self, Message};
use crate::registry::Registry;
use crate::release::{PAUSE_LIMIT, release_paused};

/// A successor that cannot warm up in this time takes the namespace partly cold.
const WARMING_LIMIT: Duration = Duration::from_secs(20);

/// How long a prepared state is kept, and how long requests are sent on without reading the head.
const MEMORY: Duration = Duration::from_secs(10);

/// Handovers that a node remembers, of each direction.
const MAX_REMEMBERED: usize = 4096;

/// Everything that a successor needs to load the final state.
#[derive(Serialize, Deserialize)]
pub(crate) struct Prepare {
    /// The head that the owner is about to swap in.
    #[serde(deserialize_with = "freshet_format::lossless")]
    head: Head,
    tail: Vec<Position>,
    /// Placement prefers another node, which is overloaded.
    as_guest: bool,
}

struct Prepared {
    head: Head,
    state: State,
    as_guest: bool,
    /// Known once the owner says that its swap was saved.
    tag: Option<Tag>,
    until: Instant,
}

/// Handovers to this node that are under way, and those from it that have just finished.
#[derive(Default)]
pub(crate) struct Handovers {
    prepared: Mutex<BTreeMap<Name, Prepared>>,
    successors: Mutex<BTreeMap<Name, (Incarnation, Instant)>>,
}

impl Handovers {
    /// Starts serving what was prepared, if the owner or the head that was `found` confirms the swap.
    pub fn adopt(
        &self,
        context: &Arc<Context>,
        name: &Name,
        found: Option<&SavedHead>,
    ) -> Option<Arc<Namespace>> {
        let mut prepared = self.prepared.lock();
        let waiting = prepared.get(name)?;
        let is_prepared = |head: &Head| {
            *head == waiting.head
                || planted("adopt-by-revision") && head.revision == waiting.head.revision
        };
        let confirmed = found.filter(|saved| is_prepared(&saved.head)).map(|saved| &saved.tag);
        let tag = confirmed.or(waiting.tag.as_ref())?.clone();
        let Prepared { head, state, as_guest, .. } = prepared.remove(name)?;
        drop(prepared);
        metrics::counter!("freshet_claims_total", "kind" => "handover").increment(1);
        let namespace =
            Namespace::start(context.clone(), name.clone(), SavedHead { head, tag }, state);
        namespace.usage.record.lock().is_guest = as_guest;
        namespace.usage.note_request();
        Some(namespace)
    }

    pub fn cancel(&self, name: &Name) {
        self.prepared.lock().remove(name);
    }

    pub fn note_successor(&self, context: &Context, name: &Name, successor: Incarnation) {
        let mut successors = self.successors.lock();
        if successors.len() < MAX_REMEMBERED {
            successors.insert(name.clone(), (successor, context.host.now() + MEMORY));
        }
    }

    pub fn recent_successor(&self, context: &Context, name: &Name) -> Option<Incarnation> {
        let (successor, _) = *self.successors.lock().get(name)?;
        let view = context.cluster.view();
        // A successor that is draining or gone may have passed the namespace on, even back to us.
        view.member(successor).filter(|member| member.weight > 0).map(|_| successor)
    }

    pub fn expire(&self, now: Instant) {
        self.prepared.lock().retain(|_, prepared| prepared.until > now);
        self.successors.lock().retain(|_, (_, until)| *until > now);
    }
}

impl Registry {
    /// The successor's part before the swap.
    pub async fn prepare(
        &self,
        name: &Name,
        Prepare { head, tail, as_guest }: Prepare,
    ) -> Result<(), Error> {
        let context = &self.context;
        if head.owner.is_none() || head.owner != context.cluster.view().me {
            return Err(unavailable("the head is for another incarnation"));
        }
        let entries = read_entries(&context.host, &context.bucket, name, tail);
        let (indexed, entries) =
            futures::try_join!(State::load_segments(context, name, &head), entries)?;
        let state =
            State::replay(context, name, &head, indexed, entries.into_iter().map(Ok).collect())
                .await?;
        let mut prepared = self.handovers.prepared.lock();
        if prepared.len() >= MAX_REMEMBERED {
            return Err(unavailable("too many handovers are under way"));
        }
        prepared.insert(
            name.clone(),
            Prepared { head, state, as_guest, tag: None, until: context.host.now() + MEMORY },
        );
        self.handovers.successors.lock().remove(name);
        Ok(())
    }

    /// The successor's part after the swap.
    pub async fn accept(self: &Arc<Self>, name: &Name, saved: SavedHead) -> Result<(), Error> {
        if let Some(prepared) = self.handovers.prepared.lock().get_mut(name)
            && prepared.head == saved.head
        {
            prepared.tag = Some(saved.tag);
        }
        let deadline = self.context.host.now() + PAUSE_LIMIT;
        self.open(name, Intent::default(), deadline).await.map(drop).map_err(|_| no_longer_owner())
    }
}

/// The owner's part. If the successor fails once writes are paused, this is a plain release.
pub(crate) async fn hand_over(
    namespace: &Namespace,
    successor: Incarnation,
    as_guest: bool,
) -> Result<(), Error> {
    let Namespace { context, name, .. } = namespace;
    let host = &context.host;
    let segments =
        namespace.documents()?.segments().iter().map(|segment| segment.info().clone()).collect();
    let warm = peer::tell(context, successor, Message::Warm(name.clone(), segments));
    host.timeout(WARMING_LIMIT, warm).await.unwrap_or(Ok(()))?;

    let (_paused, end) = namespace.pause_writes(host.now() + PAUSE_LIMIT).await?;
    let mut saved = namespace.head.lock().await;
    let released = namespace.revise(&saved).released(end);
    let needs_seal = released.has_open_log();
    let head = released.claimed_by(successor);
    let tail = namespace.read(|state| state.tail.iter().map(|entry| entry.position).collect())?;
    let prepare = peer::tell(
        context,
        successor,
        Message::Prepare(name.clone(), Prepare { head: head.clone(), tail, as_guest }),
    );
    let sealed = async { Ok(!needs_seal || seal(&context.bucket, name, end).await?) };
    let ready = host.timeout(PAUSE_LIMIT, async { futures::try_join!(prepare, sealed) }).await;
    if !matches!(ready, Ok(Ok(((), true)))) {
        return release_paused(namespace, &mut saved, end).await;
    }

    if !planted("handover-serves-through-swap") {
        namespace.stop_serving().ok_or_else(no_longer_owner)?;
    }
    namespace.swap_head(&mut saved, head).await?;
    namespace.stop_serving(); // Done already, unless that bug is planted.
    // Told first, so that the requests we are holding find the successor ready.
    let accept = peer::tell(context, successor, Message::Accept(name.clone(), saved.clone()));
    let _ = host.timeout(PAUSE_LIMIT, accept).await;
    namespace.end(Ending::HandedTo(successor));
    metrics::counter!("freshet_releases_total", "kind" => "handover").increment(1);
    Ok(())
}
