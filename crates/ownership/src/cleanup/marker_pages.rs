//! Divides the listing of a large folder of markers among the nodes.
//!
//! Placement goes by a hash of the name, so a node's markers are spread over all pages. Each page is therefore listed by
//! one node, which the key before it picks, and handed to the others that ask for it soon after. They do ask for the same
//! pages, since a [walk](freshet_storage::list::Walk) depends only on what it has been given.
//!
//! Nothing rests on that. A node that gets no page from a peer lists it itself.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use freshet_bucket::Listed;
use freshet_cluster::{Incarnation, Role, View};
use freshet_host::Task;
use freshet_model::Error;
use freshet_namespace::Context;
use freshet_storage::errors::unreachable;
use freshet_storage::list::PAGE_KEYS;
use freshet_storage::paths;
use futures::FutureExt;
use futures::future::Shared;
use parking_lot::Mutex;

use crate::peer::{self, Message, Reply};

/// A page is handed out for this share of the grace period. Every sweep pauses for a whole one first, so none gets a
/// page from before the loss or the visits that it follows.
const KEPT_ONE_IN: u32 = 2;
/// About 100 KB each.
const MAX_KEPT: usize = 256;
const PEER_LIMIT: Duration = Duration::from_secs(15);

type Page = Result<Arc<Vec<String>>, Error>;

pub(crate) struct MarkerPages {
    context: Arc<Context>,
    /// By the key before each.
    kept: Mutex<BTreeMap<Option<String>, Shared<Task<Page>>>>,
    were_many: AtomicBool,
}

impl MarkerPages {
    pub fn new(context: Arc<Context>) -> Arc<Self> {
        Arc::new(Self { context, kept: Mutex::default(), were_many: AtomicBool::new(false) })
    }

    /// How long to wait for a sweep that is due within `interval`. If there are many markers, all nodes sweep together.
    pub fn time_to_sweep(&self, interval: Duration) -> Duration {
        if !self.were_many.load(Relaxed) {
            return interval;
        }
        let interval_ms = (interval.as_millis() as i64).max(1);
        let passed_ms = self.context.bucket.time_of_day().rem_euclid(interval_ms);
        Duration::from_millis((interval_ms - passed_ms) as u64)
    }

    /// The page of markers that follows a key.
    pub async fn get(self: &Arc<Self>, after: Option<String>) -> Result<Vec<Listed>, Error> {
        if after.is_none() {
            // Most clusters have just this one, and need no peer for it.
            let first = list(&self.context, None).await?;
            self.were_many.store(first.len() == PAGE_KEYS, Relaxed);
            if first.len() < PAGE_KEYS {
                return Ok(first);
            }
        }
        let view = self.context.cluster.view();
        let lister = lister(&view, after.as_deref()).filter(|node| Some(*node) != view.me);
        let keys = match lister {
            Some(node) => {
                let asked = peer::ask(&self.context, node, Message::Markers(after.clone()));
                match self.context.host.timeout(PEER_LIMIT, asked).await {
                    Ok(Ok(Reply::Markers(keys))) => keys,
                    _ => return list(&self.context, after.as_deref()).await,
                }
            }
            None => self.share(after).await?,
        };
        Ok(keys.into_iter().map(|key| Listed { key, bytes: 0 }).collect())
    }

    /// The keys of that page, as this node has just listed them, or does now.
    pub async fn share(self: &Arc<Self>, after: Option<String>) -> Result<Vec<String>, Error> {
        let page = {
            let (mut kept, host) = (self.kept.lock(), &self.context.host);
            kept.get(&after).cloned().unwrap_or_else(|| {
                let (context, from) = (self.context.clone(), after.clone());
                let listing = host.spawn(async move {
                    let listed = list(&context, from.as_deref()).await?;
                    Ok(Arc::new(listed.into_iter().map(|it| it.key).collect()))
                });
                let page = listing.shared();
                if kept.len() < MAX_KEPT {
                    kept.insert(after.clone(), page.clone());
                    host.detach(self.clone().forget_later(after));
                }
                page
            })
        };
        page.await.map(|keys: Arc<Vec<String>>| keys.to_vec())
    }

    async fn forget_later(self: Arc<Self>, after: Option<String>) {
        self.context.host.sleep(self.context.settings.grace / KEPT_ONE_IN).await;
        self.kept.lock().remove(&after);
    }
}

async fn list(context: &Context, after: Option<&str>) -> Result<Vec<Listed>, Error> {
    context.bucket.list(paths::MARKERS, after, PAGE_KEYS).await.map_err(unreachable)
}

/// The node that lists the page `after` a key.
fn lister(view: &View, after: Option<&str>) -> Option<Incarnation> {
    let nodes = view.roster.members.iter().filter(|it| it.role == Role::Node && it.weight > 0);
    let add = |hash: usize, byte| hash.wrapping_mul(1_000_003).wrapping_add(usize::from(byte));
    let hash = after.unwrap_or_default().bytes().fold(0, add);
    nodes.clone().nth(hash.checked_rem(nodes.count())?).map(|node| node.incarnation)
}
