//! A namespace's share in a query whose answer is [merged](freshet_search::Partial) from several.
//!
//! Such a query comes back to a namespace up to three times. All of those [`Task`]s use one snapshot,
//! which was proved fresh when the [`Part`] was made. So later ones need no proof, and can be done even
//! if the namespace has a new owner by then.

use std::sync::{Arc, OnceLock, Weak};

use freshet_model::request::QueryRequest;
use freshet_model::{Error, Name, Query, Schema, Selected};
use freshet_search::{Snapshot, check_text_is_indexed};
use parking_lot::Mutex;

use crate::call::Call;
use crate::failure::Failure;
use crate::owner::tenure::Tenure;
use crate::parts::divided::Divided;
use crate::replica::subqueries::{fill_here, next_stage};
use crate::replica::work::{Kept, Site};
use crate::replica::{Freshness, Replica, bind, named};
use crate::state::Live;
use crate::task::{Found, Task};

/// One fresh snapshot of a namespace, and what earlier tasks have found in it.
pub struct Part {
    replica: Arc<Replica>,
    tenure: Weak<Tenure>,
    live: Live,
    /// See [`QueryText::namespace`](crate::QueryText::namespace).
    shown_name: Option<Name>,
    kept: Mutex<Kept>,
    /// Set if the namespace is spread, and so has parts of its own.
    divided: Option<Box<Divided>>,
    /// The values of the request's subqueries in this namespace alone, and what then replaces `divided`.
    filled: OnceLock<(Arc<Selected>, Option<Box<Divided>>)>,
}

impl Part {
    pub(crate) async fn new(tenure: &Arc<Tenure>, call: &Call) -> Result<Self, Failure> {
        let replica = tenure.replica.clone();
        let live = replica.fresh(&**tenure, call.deadline).await?;
        Ok(Self { tenure: Arc::downgrade(tenure), ..Self::without_owner(replica, live, call) })
    }

    /// The caller vouches for `live`. If that turns out to be damaged, the query begins again.
    pub(crate) fn without_owner(replica: Arc<Replica>, live: Live, call: &Call) -> Self {
        replica.note_query();
        let divided = Divided::of(&replica, call);
        Self {
            replica,
            tenure: Weak::new(),
            live,
            shown_name: call.text.namespace.clone(),
            kept: Mutex::default(),
            divided,
            filled: OnceLock::new(),
        }
    }

    /// Its snapshot.
    pub fn live(&self) -> &Live {
        &self.live
    }

    /// Whether its namespace is a legal hold.
    pub fn is_hold(&self) -> Result<bool, Error> {
        let stamps = self.live.created_at..=self.live.updated_at;
        self.replica.read(|state| state.properties.is_hold(stamps))
    }

    /// Does `task`, and also gives the share of the blocks that did not come from the bucket. With a
    /// `joint` schema, the attributes that only other parts have are null here. A task may be repeated.
    pub async fn run(
        &self,
        request: &QueryRequest,
        joint: Option<&Schema>,
        task: &Task,
    ) -> Result<(Found, f64), Error> {
        let (context, own) = (self.replica.context(), &self.live.snapshot);
        if own.size().rows == 0 {
            return Ok((Found::Nothing, 1.0));
        }
        let request = &*named(context, request, self.shown_name.as_ref()).await?;
        let extend = |joint| own.with_schema(Arc::new(own.schema().extended_to(joint)));
        let snapshot = joint.map_or_else(|| own.clone(), extend);
        // Only the joint schema can tell that no namespace has an attribute.
        let strict = joint.is_none().then(|| request.made_strict()).flatten();
        let queries = match bind(context, strict.as_ref().unwrap_or(request), &snapshot).await {
            Err(Error::Invalid(_) | Error::NeedsModels(_)) if joint.is_none() => {
                return Ok((Found::NeedsSchema, 1.0));
            }
            bound => bound?,
        };
        queries.iter().try_for_each(|query| check_text_is_indexed(&snapshot, query))?;

        let _hold = context.holds.for_query(own);
        let site = Site { is_profiled: request.is_profiled(), ..Site::of(&self.replica) };
        let found = match queries.iter().any(Query::has_subqueries) {
            false => self.perform(site, &self.divided, snapshot, queries, task).await,
            true => Box::pin(self.fill_and_perform(site, snapshot, &queries, task)).await,
        };
        if matches!(found, Err(Error::Damaged(_))) {
            let tenure = self.tenure.upgrade().ok_or(Error::SnapshotLost)?;
            self.replica.check_not_collected(&*tenure, context.host.now(), own).await?;
        }
        found
    }

    async fn perform(
        &self,
        site: Site<'_>,
        divided: &Option<Box<Divided>>,
        snapshot: Snapshot,
        queries: Vec<Query>,
        task: &Task,
    ) -> Result<(Found, f64), Error> {
        match divided {
            None => site.perform(snapshot, &self.kept, queries, task).await,
            Some(divided) => Box::pin(divided.perform(site, &snapshot, &queries, task)).await,
        }
    }

    async fn fill_and_perform(
        &self,
        site: Site<'_>,
        snapshot: Snapshot,
        bound: &[Query],
        task: &Task,
    ) -> Result<(Found, f64), Error> {
        if let Some((selected, divided)) = self.filled.get() {
            let queries =
                next_stage(&site.context.host, selected, bound, &snapshot).await.into_queries();
            return self.perform(site, divided, snapshot, queries, task).await;
        }
        let filled = match &self.divided {
            Some(divided) => divided.fill(site, &snapshot, bound).await?,
            None => fill_here(site, &snapshot, bound).await?,
        };
        let divided = self.divided.as_ref().map(|it| it.after(filled.selected.clone()));
        let (_, divided) = self.filled.get_or_init(|| (filled.selected, divided));
        let (found, ratio) = self.perform(site, divided, snapshot, filled.queries, task).await?;
        Ok((found, ratio.min(filled.cache_hit_ratio)))
    }

    /// Roughly the memory that it keeps between tasks, beside its snapshot.
    pub fn resident_bytes(&self) -> u64 {
        let (selected_bytes, divided) = self
            .filled
            .get()
            .map_or((0, &self.divided), |(it, divided)| (it.resident_bytes(), divided));
        let divided_bytes = selected_bytes + divided.as_ref().map_or(0, |it| it.resident_bytes());
        size_of::<Self>() as u64 + self.kept.lock().resident_bytes() + divided_bytes
    }

    /// Frees what it keeps only to save time.
    pub fn forget_blocks(&self) {
        self.kept.lock().blocks = Vec::new();
    }
}

pub(super) async fn is_marked_as_hold(tenure: &Tenure, call: &Call) -> Result<bool, Failure> {
    let read = tenure.read(&tenure.replica, call.deadline, |state| state.properties.clone());
    read.await.map(|properties| properties.read_only && properties.made_as_hold)
}
