//! Bulk loads, which bypass the log. A row is stored twice: in a staged part, and in its segment.
//!
//! A client sends parts side by side. Each is bound like a write, but to the load's own schema, and is then stored
//! apart. The [`draft`] puts them in order and cuts them into runs, of which indexers [`build`] segments. A commit
//! swaps all those in as a copy is, so until then no query, follower or backup sees any of it.
//!
//! One rule orders a load among other changes: **it commits only if the name has not been written, deleted or purged
//! since it began**. That is tested while writes are paused, so no write is ever lost to a load, and none waits for one.
//!
//! A load lives in its owner's memory, and its objects are that owner's open outputs. So whatever ends it leaves only
//! ordinary garbage. A successor knows only [what it began after](freshet_storage::head::loads).

mod build;
mod draft;
mod table;

use std::sync::Arc;
use std::time::Duration;

use freshet_cluster::FORMAT_8;
use freshet_governor::Pool;
use freshet_host::{Instant, Lane, Share};
use freshet_model::request::{LoadId, LoadPart, LoadRefusal, LoadStatus, LoadTerms};
use freshet_model::{Affected, Changes, Error, ScalarType, Schema, WriteOutcome};
use freshet_storage::errors::{unavailable, unreachable};
use freshet_storage::head::Head;
use freshet_storage::head::loads::{Basis, Beginning};
use freshet_storage::indexer::{Indexer, write_limit_bytes};
use freshet_storage::paths::Part;
use freshet_storage::staged::encode_staged;
use parking_lot::Mutex;

use self::build::{Builder, run_limits};
use self::draft::{Draft, Measure, Staged};
use self::table::{Load, Table};
use crate::call::Call;
use crate::failure::Failure;
use crate::owner::collect::{Collector, Output};
use crate::owner::tenure::Tenure;
use crate::owner::write::{Writer, bind};
use crate::owner::{deletion, load_notes};
use crate::receipts::identity::Identity;
use crate::replica::Freshness;
use crate::state::{Documents, State};

/// How long the request to finish waits before it reports progress instead.
const FINISH_WAIT: Duration = Duration::from_secs(2);
/// A part is bound again for each change of schema that overtakes it.
const MAX_BINDINGS: usize = 8;
/// The most that one part may hold, as the backlog counts it.
const MAX_PART_BYTES: u64 = 256 << 20;

/// One owner's loads.
pub struct Loads {
    tenure: Arc<Tenure>,
    collector: Arc<Collector>,
    /// Never held while the replica is read, since a commit takes it inside that.
    table: Mutex<Table>,
}

/// What a load that began now would begin after.
fn basis(state: &State) -> Result<Basis, Error> {
    let since = state.documents.existing()?.map_or(0, |live| live.updated_at);
    Ok(Basis { since, erasures: state.erasures })
}

fn writable_basis(state: &State) -> Result<Basis, Error> {
    state.properties.check_writable().and(basis(state))
}

/// The schema that a load's first part finds. A replacement keeps only the customer's key.
fn first_schema(documents: &Documents, replaces: bool) -> Result<Option<Arc<Schema>>, Error> {
    let Some(live) = documents.existing()? else { return Ok(None) };
    let schema = live.snapshot.schema();
    if !replaces {
        let is_empty = live.snapshot.size().rows == 0;
        return if is_empty { Ok(Some(schema.clone())) } else { Err(LoadRefusal::HasRows.into()) };
    }
    let (encryption, blank) =
        (schema.encryption.clone(), Schema::new(ScalarType::Uint, Vec::new(), Vec::new()));
    let has_key = encryption.is_some();
    Ok(has_key.then(|| Schema { encryption, unsettled: true, untyped_id: true, ..blank }.into()))
}

impl Loads {
    pub(crate) fn new(tenure: Arc<Tenure>, collector: Arc<Collector>) -> Self {
        Self { tenure, collector, table: Mutex::default() }
    }

    /// Begins a load, or takes up one that was left. With no indexer in the cluster, `fallback` builds its segments.
    /// Every attempt with one idempotency `key` gives the same load.
    pub async fn begin(
        self: &Arc<Self>,
        call: &Call,
        (terms, key): (LoadTerms, Option<u128>),
        fallback: &Indexer,
    ) -> Result<LoadStatus, Failure> {
        let tenure = &self.tenure;
        if !tenure.context.cluster.view().roster.is_on(FORMAT_8) {
            return Err(Error::from(LoadRefusal::FeatureOff).into());
        }
        tenure.read(&tenure.replica, call.deadline, writable_basis).await??;
        // Its jobs take their turns at the indexers as this key's.
        tenure.backlog.lock().set_tenant(Share::current().tenant);
        let builder = Builder::new(tenure.clone(), self.collector.clone(), fallback.clone());
        let begun = Box::pin(self.clone().note_and_keep(terms, key, builder));
        Ok(load_notes::detached(tenure, call.deadline, begun).await?)
    }

    /// The head's lock orders a beginning among its duplicates, and among deletions and purges.
    async fn note_and_keep(
        self: Arc<Self>,
        terms: LoadTerms,
        key: Option<u128>,
        builder: Builder,
    ) -> Result<LoadStatus, Error> {
        let (tenure, context) = (&self.tenure, &self.tenure.context);
        let mut saved = tenure.head.lock().await;
        if let Some(id) = key.and_then(|key| self.table.lock().begun_under(key)) {
            return self.with(id, |load| Ok(load.status(id)));
        }
        let look = |it: &State| (writable_basis(it), first_schema(&it.documents, terms.replaces));
        let (present, schema) = tenure.replica.read(look)?;
        let (id, since) = (LoadId(context.host.random()), present?.since);
        let beginning = Beginning { id, terms: &terms, key, now: context.bucket.time_of_day() };
        let note = |head: &mut Head| {
            let basis = head.loads.begin(beginning, since)?;
            let schema = schema.inspect_err(|_| head.loads.end(id))?;
            head.note_staging();
            Ok::<_, Error>((basis, Draft::new(schema)))
        };
        let (basis, draft) =
            load_notes::edit_head(tenure, &self.collector, &mut saved, note).await??;
        let terms = LoadTerms { since: Some(since), ..terms };
        let fresh = Load { terms, basis, draft, builder, offer: None };
        Ok(self.table.lock().begin((id, key), fresh, context.host.now()).status(id))
    }

    /// Stores a part, unless that has been done. `admit` may refuse it, given the logical size of the load so far.
    pub async fn stage(
        &self,
        call: &Call,
        (id, part): (LoadId, &LoadPart),
        admit: impl Fn(u64) -> Result<(), Error>,
    ) -> Result<LoadStatus, Error> {
        let is_new = self.with(id, |load| {
            let is_new = load.draft.lacks(&part.span)?;
            if is_new {
                load.builder.check_room()?;
                admit(load.draft.logical_bytes())?;
            }
            Ok(is_new)
        })?;
        if is_new {
            let stored = Box::pin(self.store(call, id, part));
            let stored = self.tenure.context.cluster.wait_for_bucket(call.deadline, stored).await;
            let staged = stored.ok_or_else(|| unavailable("the part could not be stored"))??;
            let limits = run_limits(&self.tenure);
            self.with(id, |load| {
                load.draft.add(part.span.clone(), part.digest.clone(), staged)?;
                while let Some(run) = load.draft.take_run(limits) {
                    load.builder.start(run);
                }
                Ok(())
            })?;
        }
        self.with(id, |load| Ok(load.status(id)))
    }

    async fn store(
        &self,
        call: &Call,
        id: LoadId,
        part: &LoadPart,
    ) -> Result<Staged<Output>, Error> {
        let (tenure, collector, context) = (&self.tenure, &self.collector, &self.tenure.context);
        let memory = context.memory.reserve(Pool::Requests, Share::current().tenant);
        let memory = memory.beside(call.held_bytes);
        memory.grow(part.rows.logical_bytes())?;
        let (schema, changes, measure) = self.bind(call, id, part).await?;
        tenure.check_may_encrypt(&schema.encryption).await?;
        let output = collector.new_output(Part::Staged);
        let (object, key) = (output.id(), Part::Staged(output.id()).key(&tenure.name));
        let body = context.host.compute(Lane::Write, move || encode_staged(object, changes)).await;
        collector.ensure_marker().await?;
        let put = |bucket: freshet_bucket::Bucket| async move {
            bucket.put(&key, body).await.map_err(unreachable)
        };
        collector.put_watched(&schema.encryption, put).await?;
        Ok(Staged { object: output, measure })
    }

    /// Binds a part to the load's schema, and makes the result the load's schema.
    async fn bind(
        &self,
        call: &Call,
        id: LoadId,
        part: &LoadPart,
    ) -> Result<(Arc<Schema>, Changes, Measure), Error> {
        let Tenure { context, name, .. } = &*self.tenure;
        let indexer_bytes = context.cluster.view().indexer_memory_bytes();
        let limit_bytes = indexer_bytes.map_or(u64::MAX, write_limit_bytes).min(MAX_PART_BYTES);
        for _ in 0..MAX_BINDINGS {
            let before = self.with(id, |load| Ok(load.draft.schema().clone()))?;
            let bound = bind(context, name, &part.rows, &before, call.held_bytes).await?;
            let empty = || Error::Invalid("a load's first part needs rows or a `schema`".into());
            let batch = bound.ok_or_else(empty)?.batch;
            let survey = move || {
                let (measure, extremes) = draft::survey(&batch);
                (Arc::unwrap_or_clone(batch), measure, extremes)
            };
            let (batch, measure, extremes) = context.host.compute(Lane::Write, survey).await;
            if measure.bytes > limit_bytes {
                let reason =
                    format!("a part may hold at most {limit_bytes} bytes: send fewer rows");
                return Err(Error::TooLarge(reason));
            }
            let adopt =
                |load: &mut Load| load.draft.adopt(&before, &batch, extremes, part.span.end);
            if self.with(id, adopt)? {
                let changes = Changes { upserts: batch.upserts, deletes: Vec::new() };
                return Ok((batch.schema, changes, measure));
            }
        }
        Err(unavailable("the load's schema keeps changing"))
    }

    /// Has the last parts indexed, which must reach exactly to `end`, and waits a little for that.
    pub async fn finish(&self, id: LoadId, end: u64) -> Result<LoadStatus, Error> {
        let results = self.with(id, |load| {
            if let Some(schema) = load.draft.close(end)? {
                load.draft.take_last_run().into_iter().for_each(|run| load.builder.start(run));
                load.builder.close(schema, load.draft.total());
            }
            Ok(load.builder.results())
        })?;
        let _ = self.tenure.context.host.timeout(FINISH_WAIT, results.settled()).await;
        self.with(id, |load| Ok(load.status(id)))
    }

    /// Swaps a finished load in. A resend is answered by its receipt, whichever owner it meets.
    pub(crate) async fn commit(
        &self,
        writer: &Writer,
        call: &Call,
        (id, identity): (LoadId, Identity),
        may_replace: Result<(), Error>,
    ) -> Result<WriteOutcome, Failure> {
        let room = self.make_room(id, may_replace, call.deadline).await;
        if let Err(refusal @ Error::Forbidden(_)) = room {
            // That is no answer to the commit, which a key with the right may yet make.
            return Err(refusal.into());
        }
        let (now, approved) = (self.tenure.context.host.now(), Mutex::new(None));
        let allowed = |state: &State| {
            let mut table = self.table.lock();
            let load = table.get(id, writable_basis(state)?, now)?;
            let Some(offer) = load.offer(id) else {
                return Err(Error::Invalid("the load is not ready: `finish` it first".into()));
            };
            room.clone()?;
            let rows = state.documents.snapshot().map_or(0, |it| it.size().rows);
            let deleted = load.terms.replaces.then(|| Affected { rows, ids: Vec::new() });
            offer.with(|replacement| replacement.outcome.deleted = deleted);
            *approved.lock() = Some(offer);
            Ok(())
        };
        let offer = || approved.lock().take().expect("it has been allowed");
        let outcome = writer.replace(call, identity, allowed, offer).await?;
        self.table.lock().end(id);
        if outcome.deleted.is_some() {
            // What it has replaced had readers.
            self.tenure.replica.start_warming();
        }
        Ok(outcome)
    }

    /// What a load replaces is kept for undoing, on the same conditions as what is deleted.
    async fn make_room(
        &self,
        id: LoadId,
        may_replace: Result<(), Error>,
        deadline: Instant,
    ) -> Result<(), Error> {
        if self.with(id, |load| Ok(load.terms.replaces))? {
            may_replace?;
            Box::pin(deletion::prepare(&self.tenure, deadline)).await?;
        }
        Ok(())
    }

    /// Gives a load up, if it is there. The next with its label is then a new one.
    pub async fn abort(&self, call: &Call, id: LoadId) -> Result<(), Error> {
        self.table.lock().end(id);
        let owner = (&self.tenure, &self.collector);
        load_notes::edit(owner, call.deadline, move |notes| notes.end(id)).await
    }

    /// Abandons the loads that cannot commit or that nobody has come back for, and says whether any is under way.
    pub fn expire_or_are_under_way(&self, now: Instant) -> bool {
        if self.table.lock().is_empty() {
            return false;
        }
        let present = self.tenure.replica.read(basis).ok().and_then(Result::ok);
        self.table.lock().expire(present, now, self.tenure.context.settings.collect_within())
    }

    /// Runs `work` on a load that can still commit.
    fn with<T>(
        &self,
        id: LoadId,
        work: impl FnOnce(&mut Load) -> Result<T, Error>,
    ) -> Result<T, Error> {
        let present = self.tenure.replica.read(writable_basis)??;
        work(self.table.lock().get(id, present, self.tenure.context.host.now())?)
    }
}
