//! A holder's end: it caches what the layout gives it, and searches whatever a call describes.
//!
//! It keeps a segment only while layouts that name it keep coming. Once they stop, what it has cached is like
//! any closed namespace's, which is [checked against the head](crate::warming::audit_cache). Either way,
//! purged and deleted rows leave its caches.

use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use freshet_cache::{State, Whereabouts};
use freshet_cluster::{Ack, Wire};
use freshet_host::Instant;
use freshet_model::request::QueryRequest;
use freshet_model::{Error, Name, Query, Selected};
use freshet_search::{Purpose, Snapshot};
use freshet_storage::errors::unavailable;
use parking_lot::Mutex;

use crate::context::Context;
use crate::loader::{Loader, segment_ref};
use crate::replica::subqueries::next_stage;
use crate::replica::work::Site;
use crate::replica::{bind, named};
use crate::settings::audit_interval;
use crate::spread::layout::{Layout, Placement};
use crate::spread::messages::{CacheCall, Described, PartCall, PartReply, Report};
use crate::spread::{Spread, blocks};
use crate::task::{Found, Task};

/// A layout outlasts a change of owner, unless purges are to be prompter than that.
const MAX_LAYOUT_AGE: Duration = Duration::from_secs(30);
const MIN_LAYOUT_AGE: Duration = Duration::from_secs(3);
/// Within this time an owner has seen that a holder is stopping, and has told it what will move.
const TIME_TO_BE_NOTICED: Duration = Duration::from_secs(2);

/// Whether `body` is for [`answer_cache_call`].
pub fn is_cache_call(body: &[u8]) -> bool {
    body.starts_with(CacheCall::PREFIX)
}

/// Answers a call about what this node caches of a spread namespace.
pub async fn answer_cache_call(context: &Arc<Context>, body: Bytes) -> Bytes {
    match CacheCall::decode(&body) {
        Ok(CacheCall::Layout(name, layout)) => adopt(context, &name, layout).encode(),
        Ok(CacheCall::Prepare(name, contents)) => {
            let layout = context.spreads.layout(&name);
            if let Some(Placement { info, .. }) = layout.as_ref().and_then(|it| it.get(contents)) {
                // A failure leaves it cold, which its next report shows.
                let _ = context.cache.namespace(&name).prepare(&segment_ref(&name, info)).await;
            }
            Ack.encode()
        }
        Ok(CacheCall::Read(name, pieces)) => {
            blocks::supply(&context.cache.namespace(&name), pieces)
                .await
                .unwrap_or_default()
                .encode()
        }
        Err(_) => Ack.encode(),
    }
}

/// Goes by `layout` from now on, unless a later one has come.
pub(crate) fn adopt(context: &Arc<Context>, name: &Name, layout: Arc<Layout>) -> Report {
    let ((spread, is_new), cache) =
        (context.spreads.get_or_insert(name), context.cache.namespace(name));
    context.keys.note(name, &layout.encryption, layout.segments.iter().map(|it| &it.info));
    let view = context.cluster.view();
    let whereabouts = |it: &Placement| match it.holder {
        Some(_) if view.me.is_none() || ![it.holder, it.next].contains(&view.me) => {
            Whereabouts::Elsewhere
        }
        // Beside the segments that it is to replace, a new one might not fit.
        Some(_) if it.is_published => Whereabouts::Here,
        _ => Whereabouts::WithReplicas,
    };
    let segments = layout.segments.iter().map(|it| (segment_ref(name, &it.info), whereabouts(it)));
    let segments = Vec::from_iter(segments);

    let mut current = spread.layout.lock();
    if layout.serial > current.0.serial {
        let (before, _) = std::mem::replace(&mut *current, (layout.clone(), context.host.now()));
        cache.set_whereabouts(&segments, &(Arc::<Layout>::downgrade(&layout) as _));
        drop(current);
        layout.heat.inspect(|heat| cache.keep_warm(*heat));
        // A version keeps its segments in the caches. It outlasts them by one layout, as a base for the next.
        let is_live =
            |id| [&before, &layout].iter().any(|it| it.get(id).is_some_and(|it| it.is_published));
        let is_recent =
            |part: &Snapshot| part.segments().all(|(it, _)| is_live(it.info().contents));
        spread.received.lock().retain(is_recent);
        spread.sent.lock().retain(is_recent);
        spread.sent.lock().retain_holders(|holder| view.member(holder).is_some());
    }
    if is_new {
        context.host.detach(expire(Arc::downgrade(context), name.clone(), spread.clone()));
    }
    let cached = segments.iter().map(|(it, _)| (it.id, cache.state_of(it.id)));
    let cached = cached.filter(|(_, state)| *state > State::Cold).collect();
    Report { capacity: context.capacity(), cached }
}

/// Drops all that this node caches of the namespace, and whatever parts of it it has open.
pub fn wipe_caches(context: &Context, name: &Name) {
    if let Some(spread) = context.spreads.get(name) {
        spread.received.lock().retain(|_| false);
        spread.sent.lock().retain(|_| false);
    }
    let cache = context.cache.namespace(name);
    cache.forget_whereabouts();
    cache.set_segments(&[]);
    cache.purge();
}

/// Forgets the namespace once no layout has come for a while.
async fn expire(context: Weak<Context>, name: Name, spread: Arc<Spread>) {
    while let Some(context) = context.upgrade() {
        let age = audit_interval(&context.settings).clamp(MIN_LAYOUT_AGE, MAX_LAYOUT_AGE);
        let due = {
            let mut current = spread.layout.lock();
            if current.1 + age <= context.host.now() {
                // A layout that is being adopted at this moment must not be left with nothing to end it.
                current.0 = Arc::new(Layout { serial: (u32::MAX, u64::MAX), ..Layout::default() });
                (*spread.sent.lock(), *spread.received.lock()) = Default::default();
                context.cache.namespace(&name).forget_whereabouts();
                return context.spreads.remove(&name);
            }
            current.1 + age
        };
        let sleep = context.host.sleep_until(due);
        drop(context);
        sleep.await;
    }
}

/// Whether a node that has been stopping `since` then should stay, because its segments are being moved.
pub fn is_handing_parts_over(context: &Context, since: Instant) -> bool {
    let (now, Some(me)) = (context.host.now(), context.cluster.view().me) else { return false };
    context.spreads.all().iter().any(|spread| {
        let (layout, heard) = spread.layout.lock().clone();
        let may_move = |it: &Placement| it.next.is_some() || heard < since + TIME_TO_BE_NOTICED;
        now < heard + MIN_LAYOUT_AGE
            && layout.segments.iter().any(|it| it.holder == Some(me) && may_move(it))
    })
}

/// The segments that a [`PartCall`] describes, opened, with its task.
pub struct HeldPart {
    name: Name,
    snapshot: Snapshot,
    task: Task,
    selected: Option<Arc<Selected>>,
    shown_name: Option<Name>,
}

impl HeldPart {
    /// Fails with the reply to send.
    pub async fn open(context: &Context, call: PartCall) -> Result<Self, PartReply> {
        let PartCall { name, part: Described { version, delta }, task, text, .. } = call;
        let (selected, shown_name) = (text.selected, text.namespace);
        let spread = context.spreads.get(&name).ok_or(PartReply::Failed)?;
        let known = |number| spread.received.lock().get(number).ok_or(PartReply::UnknownVersion);
        if let Ok(snapshot) = known(version) {
            return Ok(Self { name, snapshot, task, selected, shown_name });
        }
        let (base, delta) = delta.ok_or(PartReply::UnknownVersion)?;
        let base = base.map(known).transpose()?;
        let (mut opened, mut unopened) = (Vec::new(), Vec::new());
        for info in delta.new_segments() {
            match spread.received.lock().opened(info) {
                Some(segment) => opened.push(segment),
                None => unopened.push(info.clone()),
            }
        }
        if !unopened.is_empty() {
            let mut loader = Loader::new(context, &name).without_holders();
            opened.extend(loader.open(&unopened, Purpose::Write, |opened, _| Ok(opened)).await?);
        }
        let snapshot = delta.apply(base.as_ref(), &opened).map_err(unavailable)?;
        spread.received.lock().insert(version, snapshot.clone());
        Ok(Self { name, snapshot, task, selected, shown_name })
    }

    /// Does the task for `request`, which is parsed from the call's text.
    pub async fn run(
        &self,
        context: &Context,
        request: &QueryRequest,
    ) -> Result<(Found, f64), Error> {
        let Self { name, snapshot, task, selected, shown_name } = self;
        let request = &*named(context, request, shown_name.as_ref()).await?;
        // The replica has bound it, so a failure is only a difference between two builds.
        let mut queries = bind(context, request, snapshot).await.map_err(unavailable)?;
        if queries.iter().any(Query::has_subqueries) {
            let selected = selected.clone().unwrap_or_default();
            queries = next_stage(&context.host, &selected, &queries, snapshot).await.into_queries();
        }
        let cache = context.cache.namespace(name);
        if task.is_search() {
            cache.note_query();
        }
        let is_profiled = request.is_profiled();
        let site = Site { context, name, cache: &cache, usage: &Arc::default(), is_profiled };
        site.perform(snapshot.clone(), &Mutex::default(), queries, task).await
    }
}
