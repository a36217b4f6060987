//! Taking a namespace: read the head, claim it, replay and seal earlier epochs, sit out the quarantine.

use std::sync::Arc;

use freshet_bucket::Swapped;
use freshet_cluster::{Incarnation, Standing, View};
use freshet_host::{Instant, planted};
use freshet_model::{Error, Name};
use freshet_namespace::context::Context;
use freshet_namespace::failure::{Failure, no_longer_owner};
use freshet_namespace::state::{Documents, State};
use freshet_namespace::tenure::Namespace;
use freshet_search::Snapshot;
use freshet_storage::errors::{not_found, unavailable, unreachable};
use freshet_storage::head::{Head, SavedHead};
use freshet_storage::log::Replay;
use freshet_storage::marker::put_marker;
use freshet_storage::paths;
use tokio::sync::oneshot;

/// What a request permits an open to do.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Intent {
    /// Placement chose this node.
    pub may_claim: bool,
    /// A namespace that does not exist is worth owning.
    pub may_create: bool,
}

/// Leave to claim a head.
pub(crate) struct Claim {
    me: Incarnation,
    quarantine_ends: Instant,
}

/// Whether to claim `head`, judged by one version of the roster. We hold nothing of the namespace.
pub(crate) fn decide(
    name: &Name,
    head: &Head,
    view: &View,
    intent: Intent,
    now: Instant,
) -> Result<Claim, Failure> {
    let quarantine_ends = match head.owner {
        None if head.is_blank() && !intent.may_create => {
            return Err(not_found(name).into());
        }
        None => now,
        Some(owner) if Some(owner) == view.me && planted("reclaim-no-quarantine") => now,
        // An open of ours failed, and we no longer know whose quarantine it was sitting out.
        Some(owner) if Some(owner) == view.me => now + view.quarantine(),
        Some(owner) => match view.standing(owner) {
            Standing::Unseen if planted("old-roster") => now,
            Standing::Member | Standing::Unseen => return Err(Failure::Elsewhere(Some(owner))),
            Standing::Evicted { quarantine_ends } => quarantine_ends,
        },
    };
    // Our own eviction must come after the owner's, so that a quarantine for us covers it too.
    let me = if planted("claim-while-evicted") { view.latest_me } else { view.me };
    let me = me.ok_or_else(|| unavailable("this node is not in the roster"))?;
    if !intent.may_claim && head.owner != Some(me) {
        return Err(Failure::Elsewhere(None));
    }
    Ok(Claim { me, quarantine_ends })
}

/// Claims the head that was `found`, and gives the namespace once it may be served. If there
/// is a log to seal first, `preview` gets the indexed part meanwhile, which must answer nobody.
pub(crate) async fn take(
    context: &Arc<Context>,
    name: &Name,
    found: Option<SavedHead>,
    Claim { me, quarantine_ends }: Claim,
    preview: oneshot::Sender<Snapshot>,
) -> Result<Arc<Namespace>, Error> {
    let (found, expected) =
        found.map_or((Head::unwritten(), None), |saved| (saved.head, Some(saved.tag)));
    let head = found.revised(context.host.random()).claimed_by(me);
    let claim = async {
        match context.bucket.swap(&paths::head(name), expected.as_ref(), head.encode()).await {
            Swapped::Saved(tag) => Ok(tag),
            Swapped::NotSaved => Err(no_longer_owner()),
            Swapped::Unknown(error) => Err(unreachable(error)),
        }
    };
    // Reading runs beside the claim: if the claim succeeds the head had not changed, so nothing
    // that it needs had been collected.
    let log = async {
        let (tag, replay) = futures::try_join!(
            claim,
            Replay::read(&context.host, &context.bucket, name, head.position, head.epoch)
        )?;
        Ok::<_, Error>((tag, replay.seal_all(&context.host, &context.bucket, name).await?))
    };
    let segments = async {
        let indexed = State::load_segments(context, name, &head).await;
        if let (Ok(Some(live)), true) = (&indexed, found.has_open_log()) {
            let _ = preview.send(live.snapshot.clone());
        }
        Ok(indexed)
    };
    // An owner that did not release the namespace may have PUTs under way, and no marker for them.
    let marker = async {
        if found.owner.is_some() {
            put_marker(&context.host, &context.bucket, name, found.epoch).await?;
        }
        Ok(())
    };
    let ((tag, log), indexed, ()) = futures::try_join!(log, segments, marker)?;
    let state = match async { State::replay(context, name, &head, indexed?, log).await }.await {
        Err(error @ Error::Damaged(_)) => {
            tracing::error!(namespace = %name, %error, "a namespace is damaged");
            metrics::counter!("freshet_damaged_namespaces_total").increment(1);
            State {
                documents: Documents::Damaged(error),
                tail: Default::default(),
                end: head.epoch.start(),
            }
        }
        state => state?,
    };
    tracing::debug!(namespace = %name, segments = head.segments().len(), entries = state.tail.len(), "claimed");
    if planted("early-release") {
        freshet_namespace::planted::release_if_unwanted(
            context,
            name,
            &head,
            &tag,
            quarantine_ends,
        )
        .await?;
    }
    if context.host.now() < quarantine_ends && !planted("no-quarantine") {
        context.host.sleep_until(quarantine_ends).await;
    }
    let how = if found.owner.is_some() { "takeover" } else { "free" };
    metrics::counter!("freshet_claims_total", "kind" => how).increment(1);
    let created =
        state.documents.existing().ok().flatten().cloned().filter(|_| head.contents.is_none());
    let namespace = Namespace::start(context.clone(), name.clone(), SavedHead { head, tag }, state);
    if let Some(live) = created {
        // The creator died between its first entry and the head.
        let mut saved = namespace.head.lock().await;
        if saved.head.contents.is_none() && !planted("takeover-skips-creation") {
            namespace.record_creation(&mut saved, &live).await.map_err(|_| no_longer_owner())?;
        }
    }
    Ok(namespace)
}
