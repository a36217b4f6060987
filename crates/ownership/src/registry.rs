//! The namespaces that this node owns or is opening. An unopened namespace costs nothing here.
//!
//! One name has at most one opening or owner at a time, and concurrent requests share an opening.

use std::collections::BTreeMap;
use std::sync::Arc;

use freshet_cluster::Incarnation;
use freshet_host::{Instant, planted};
use freshet_model::{Error, Name};
use freshet_namespace::context::Context;
use freshet_namespace::failure::{Failure, no_longer_owner};
use freshet_namespace::tenure::{Ending, Namespace};
use freshet_search::Snapshot;
use freshet_storage::errors::unavailable;
use freshet_storage::head::{Head, SavedHead};
use futures::FutureExt;
use futures::future::Shared;
use parking_lot::{Mutex, RwLock};
use tokio::sync::oneshot;

use crate::claim::{self, Intent};
use crate::handover::Handovers;
use crate::shedding::Offers;
use crate::standby::Standbys;
use crate::sweep::FirstVisits;

/// Openings and endings that one call waits through before it goes back to its router.
const MAX_WAITS: usize = 4;

type Opened = Result<Arc<Namespace>, Failure>;

#[derive(Clone)]
enum Held {
    Opening(Opening),
    Owned(Arc<Namespace>),
}

#[derive(Clone)]
struct Opening {
    /// What any of the waiting requests permits.
    intent: Arc<Mutex<Intent>>,
    preview: Arc<Mutex<Option<oneshot::Receiver<Snapshot>>>>,
    result: Shared<oneshot::Receiver<Opened>>,
}

pub(crate) struct Registry {
    pub context: Arc<Context>,
    held: RwLock<BTreeMap<Name, Held>>,
    pub(crate) handovers: Handovers,
    pub(crate) standbys: Standbys,
    pub(crate) offers: Offers,
    pub first_visits: FirstVisits,
}

impl Registry {
    pub fn new(context: Context) -> Arc<Self> {
        let (held, handovers, standbys, offers, first_visits) = Default::default();
        Arc::new(Self {
            context: Arc::new(context),
            held,
            handovers,
            standbys,
            offers,
            first_visits,
        })
    }

    pub fn holds(&self, name: &Name) -> bool {
        self.held.read().contains_key(name)
    }

    pub fn is_empty(&self) -> bool {
        self.held.read().is_empty()
    }

    /// Sweeps have places beyond the setting, or on a busy node they would never finish.
    pub(crate) fn places_with_sweeps(&self) -> usize {
        let places = self.context.settings.max_open_namespaces;
        places.saturating_add(places.div_ceil(2))
    }

    pub fn has_room_for_sweep(&self) -> bool {
        self.held.read().len() < self.places_with_sweeps()
    }

    pub fn serving(&self, name: &Name) -> Option<Arc<Namespace>> {
        match self.held.read().get(name)? {
            Held::Owned(namespace) if namespace.is_serving() => Some(namespace.clone()),
            _ => None,
        }
    }

    pub fn all_serving(&self) -> Vec<Arc<Namespace>> {
        let held = self.held.read();
        let serving = held.values().filter_map(|held| match held {
            Held::Owned(namespace) if namespace.is_serving() => Some(namespace.clone()),
            _ => None,
        });
        serving.collect()
    }

    /// The namespace, opened if need be. "Not found" rests on a head read sent after the call began.
    pub async fn open(self: &Arc<Self>, name: &Name, intent: Intent, deadline: Instant) -> Opened {
        if let Some(namespace) = self.serving(name) {
            return Ok(namespace);
        }
        let opened =
            self.context.host.until(deadline, Box::pin(self.wait_until_open(name, intent))).await;
        opened.unwrap_or_else(|_| Err(unavailable("the namespace is still opening").into()))
    }

    /// The indexed part of a namespace that is opening but cannot be served yet. It may lack
    /// acknowledged writes, so it is good only for learning what to fetch. One caller gets it.
    pub async fn preview(&self, name: &Name) -> Option<Snapshot> {
        let preview = match self.held.read().get(name)? {
            Held::Opening(opening) => opening.preview.lock().take()?,
            Held::Owned(_) => return None,
        };
        preview.await.ok()
    }

    async fn wait_until_open(self: &Arc<Self>, name: &Name, intent: Intent) -> Opened {
        for waits in 0..MAX_WAITS {
            let (held, is_new) = self.find_or_start(name, intent)?;
            let opening = match held {
                Held::Opening(opening) => opening,
                Held::Owned(namespace) if namespace.is_serving() => return Ok(namespace),
                Held::Owned(namespace) => {
                    namespace.ended().await;
                    self.remove(&namespace);
                    continue;
                }
            };
            let opened = opening.result.await.unwrap_or_else(|_| Err(no_longer_owner().into()));
            // An opening that we merely joined may have read the head before we arrived.
            let is_ours = is_new || waits > 0 || planted("joined-not-found");
            match opened {
                Err(Failure::Error(Error::NotFound(_))) if !is_ours || intent.may_create => {}
                Err(Failure::Elsewhere(None)) if intent.may_claim => {}
                opened => return opened,
            }
        }
        Err(no_longer_owner().into())
    }

    /// What is held under `name`, and whether this call started it.
    fn find_or_start(
        self: &Arc<Self>,
        name: &Name,
        intent: Intent,
    ) -> Result<(Held, bool), Failure> {
        let mut held = self.held.write();
        if let Some(found) = held.get(name) {
            if let Held::Opening(opening) = found {
                let mut shared = opening.intent.lock();
                shared.may_claim |= intent.may_claim;
                shared.may_create |= intent.may_create;
            }
            return Ok((found.clone(), false));
        }
        if let Some(successor) = self.handovers.recent_successor(&self.context, name) {
            return Err(Failure::Elsewhere(Some(successor)));
        }
        // Releases normally keep the count near the setting; this is the hard bound.
        if held.len() >= 2 * self.context.settings.max_open_namespaces {
            return Err(unavailable("this node has too many namespaces open").into());
        }
        let (sender, receiver) = oneshot::channel();
        let (show, preview) = oneshot::channel();
        let (intent, preview) = (Arc::new(Mutex::new(intent)), Arc::new(Mutex::new(Some(preview))));
        let opening = Opening { intent: intent.clone(), preview, result: receiver.shared() };
        held.insert(name.clone(), Held::Opening(opening.clone()));
        drop(held);
        // In its own task, so that no client's hang-up abandons a claim.
        self.context.host.detach(self.clone().hold(name.clone(), intent, show, sender));
        Ok((Held::Opening(opening), true))
    }

    /// Opens the namespace, and keeps its place until ownership ends.
    async fn hold(
        self: Arc<Self>,
        name: Name,
        intent: Arc<Mutex<Intent>>,
        preview: oneshot::Sender<Snapshot>,
        sender: oneshot::Sender<Opened>,
    ) {
        let opening = std::panic::AssertUnwindSafe(Box::pin(self.acquire(&name, &intent, preview)))
            .catch_unwind();
        let opened = opening.await.unwrap_or_else(|_| Err(no_longer_owner().into()));
        match &opened {
            Ok(namespace) => self.held.write().insert(name, Held::Owned(namespace.clone())),
            Err(_) => self.held.write().remove(&name),
        };
        let _ = sender.send(opened.clone());
        let Ok(namespace) = opened else { return };
        tokio::select! {
            biased;
            _ = namespace.ended() => {}
            () = self.evicted(namespace.incarnation) => namespace.end(Ending::Untidy),
        }
        self.remove(&namespace);
    }

    async fn evicted(&self, incarnation: Incarnation) {
        let _ = self.context.cluster.watch().wait_for(|view| view.me != Some(incarnation)).await;
    }

    async fn acquire(
        &self,
        name: &Name,
        intent: &Mutex<Intent>,
        preview: oneshot::Sender<Snapshot>,
    ) -> Opened {
        let context = &self.context;
        if let Some(namespace) = self.handovers.adopt(context, name, None) {
            return Ok(namespace);
        }
        let found = SavedHead::read(&context.bucket, name).await?;
        if let Some(namespace) = self.handovers.adopt(context, name, found.as_ref()) {
            return Ok(namespace);
        }
        let unwritten = Head::unwritten();
        let head = found.as_ref().map_or(&unwritten, |saved| &saved.head);
        let intent = *intent.lock();
        let claim = claim::decide(name, head, &context.cluster.view(), intent, context.host.now())?;
        // What was prepared for a handover is out of date once we claim.
        self.handovers.cancel(name);
        Ok(claim::take(context, name, found, claim, preview).await?)
    }

    fn remove(&self, ended: &Arc<Namespace>) {
        let mut held = self.held.write();
        if matches!(held.get(&ended.name), Some(Held::Owned(namespace)) if Arc::ptr_eq(namespace, ended))
        {
            held.remove(&ended.name);
            if let Some(Ending::HandedTo(successor)) = ended.ending() {
                self.handovers.note_successor(&self.context, &ended.name, successor);
            }
        }
    }
}
