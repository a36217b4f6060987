//! Taking a namespace that was released, or whose owner was evicted.
//!
//! An evicted owner may be alive and unaware, so it has to be stopped from outside, in two ways.
//!
//! - Its *writes* are stopped by a seal in the first empty slot of its log. Without that, it could
//!   acknowledge a write that we never replayed.
//! - Its *reads* are stopped by its eviction, and the fence that comes before a claim. Without
//!   those, it could answer without a write that we have acknowledged.
//!
//! So the steps are to read the head, [`decide`], swap our name in, and replay and seal the earlier
//! epochs. Only then does the replica become an [`Owner`].

use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::Poll;
use std::time::Duration;

use freshet_bucket::{Swapped, Tag};
use freshet_cluster::{Incarnation, Standing, View};
use freshet_governor::Load;
use freshet_host::Instant;
use freshet_model::{Error, Name};
use freshet_namespace::state::State;
use freshet_namespace::{Context, Failure, FirstFloor, Owner, Replica, no_longer_owner};
use freshet_search::Purpose;
use freshet_storage::errors::{not_found, report_damage, unavailable, unreachable};
use freshet_storage::head::{Aspect, Head, SavedHead};
use freshet_storage::lineage::current_head::note_used;
use freshet_storage::lineage::marks::marked_end;
use freshet_storage::lineage::newer_objects::check_epoch_is_new;
use freshet_storage::log::{Replay, Room, short_of_memory};
use freshet_storage::paths;
use freshet_storage::position::Epoch;
use freshet_storage::retention::marker::put_marker;
use futures::future::{BoxFuture, OptionFuture, Shared};
use tokio::sync::oneshot;

use super::listing::Listing;
use super::unserved::UnservedClaims;

/// How long a claimant waits to see itself in the roster. No request waits for longer.
const PROOF_LIMIT: Duration = Duration::from_secs(25);

/// What a node that holds nothing of a namespace knows after reading its head.
#[derive(Clone, Copy)]
pub(crate) struct Facts {
    pub now: Instant,
    /// Our incarnation, if the roster shows it.
    pub me: Option<Incarnation>,
    /// Who the head names, and what that same version of the roster says of it.
    pub owner: Option<(Incarnation, Standing)>,
    /// See [`View::wait_for_lease`].
    pub wait_for_lease: Duration,
    pub leases_end: Instant,
    /// Placement chose this node.
    pub may_claim: bool,
    /// The namespace holds nothing, and no waiting request would create it.
    pub is_unwanted: bool,
}

#[derive(Debug, PartialEq, Eq)]
pub(crate) enum Decision {
    Claim(Claim),
    NotFound,
    /// Ask this owner, or with `None` the node that placement prefers.
    Redirect(Option<Incarnation>),
    NotAMember,
}

/// Leave to claim a head.
#[derive(Debug, PartialEq, Eq)]
pub(crate) struct Claim {
    me: Incarnation,
    serves_from: Instant,
}

impl Facts {
    pub fn gather(
        head: &Head,
        view: &View,
        may_claim: bool,
        is_unwanted: bool,
        now: Instant,
    ) -> Self {
        let me = view.me;
        Self {
            now,
            me,
            owner: head.owner.map(|owner| (owner, view.standing(owner))),
            wait_for_lease: view.wait_for_lease(),
            leases_end: view.leases_end(),
            may_claim,
            is_unwanted,
        }
    }
}

pub(crate) fn decide(
    Facts { now, me, owner, wait_for_lease, leases_end, may_claim, is_unwanted }: Facts,
) -> Decision {
    let is_ours = me.is_some() && owner.map(|(owner, _)| owner) == me;
    let serves_from = match owner {
        None if is_unwanted => return Decision::NotFound,
        // The last owner stopped before it released the namespace.
        None => now,
        Some((_, Standing::Evicted)) => leases_end,
        // An opening of ours failed, and we no longer know whom it was replacing.
        Some(_) if is_ours => now + wait_for_lease,
        // An owner that is too new for our roster to show may well be serving.
        Some((owner, Standing::Member | Standing::Unseen)) => {
            return Decision::Redirect(Some(owner));
        }
    };
    // Our own eviction must come after the owner's, so that whoever replaces us knows of both.
    let Some(me) = me else { return Decision::NotAMember };
    if !may_claim && !is_ours {
        return Decision::Redirect(None);
    }
    Decision::Claim(Claim { me, serves_from })
}

impl Decision {
    pub fn into_claim(self, name: &Name) -> Result<Claim, Failure> {
        match self {
            Self::Claim(claim) => Ok(claim),
            Self::NotFound => Err(not_found(name).into()),
            Self::Redirect(owner) => Err(Failure::Elsewhere(owner)),
            Self::NotAMember => Err(unavailable("this node is not in the roster").into()),
        }
    }
}

/// What the registry lends to a claim.
pub(crate) struct Aids<'a> {
    /// Gets a replica of the indexed part alone, while the claim or a seal is still awaited.
    pub preview: oneshot::Sender<Replica>,
    pub listing: Option<&'a Listing>,
    pub is_sweep: bool,
    pub unserved: &'a UnservedClaims,
    /// Set if the head was only guessed. Its swap is then all that may be written until the guess is upheld.
    pub verdict: Option<Shared<BoxFuture<'a, Verdict>>>,
}

/// What the reads beside an early claim say of its guess.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Verdict {
    /// The name has its note, and the floor agrees, or for a new name there is none.
    Upheld {
        ahead_of_floor: Option<Aspect>,
    },
    Refused,
}

/// Claims the head that was `found`, loads `replica`, and promotes it once it may be served. If this
/// node `held` a state as a follower, it goes on from there.
pub(crate) async fn take(
    replica: Replica,
    held: Option<State>,
    found: Option<SavedHead>,
    Claim { me, serves_from }: Claim,
    purpose: Purpose,
    aids: Aids<'_>,
) -> Result<Owner, Error> {
    let (context, name) = (replica.context(), replica.name());
    let (found, expected) =
        found.map_or((Head::unwritten(), None), |saved| (saved.head, Some(saved.tag)));
    let (mut head, unserved) = (found.revised(context.host.random()), aids.unserved);
    if found.owner != Some(me) || !unserved.has(name, &found) {
        head = head.claimed_by(me);
        unserved.note(name, &head);
    }
    // The fence may have brought a mark that no floor has yet. From here on the head has it.
    let mark = |node| marked_end(&found, node, context.cluster.marks().inherited(node, name)?);
    head.applied = head.applied.max(found.owner.and_then(mark));
    head.name = Some(name.clone());
    head.origin.get_or_insert(head.token);
    head.begin_mirroring();
    // A follower has opened the namespace already, and we have outlived any attempt of our own.
    let was_follower = held.is_some();
    let is_untried = !was_follower && found.owner != Some(me);
    let time_aside = if is_untried { count_attempt(context, &found, &mut head) } else { None };
    // A namespace that was not released was in use, and its queries will follow.
    let purpose = if found.owner.is_some() { Purpose::Query } else { purpose };
    // Before the swap, so that waiting leaves no epoch behind.
    let turns =
        context.load_turns.take(head.epoch.0.saturating_sub(found.position.epoch.0).max(1)).await;
    let floor = FirstFloor::read(context, name, head.epoch);
    let verdict = aids.verdict.clone();
    let mut memory = found.has_open_log().then(|| context.memory.begin_load());
    let loaded = match time_aside {
        Some(time) => Box::pin(set_aside(context, name, (&found, expected), &head, time)).await,
        None => {
            // A node that was frozen, and has not heard of its eviction, must not apply the writes that
            // it held. Had it been frozen after this proof, nobody could have written without a claim.
            let proof = context.cluster.prove(me, context.host.now() + PROOF_LIMIT);
            let found = (&found, expected);
            let mut load =
                pin!(Some(swap_and_load(context, name, found, (&head, held), purpose, aids)));
            // The backlogs of several nodes may have fallen to this one. Giving up is like a failure
            // of the bucket: the head may name us, and the next request tries again.
            let load = poll_fn(|task| match load.as_mut().as_pin_mut() {
                Some(load) if !memory.as_mut().is_some_and(Load::gives_way) => load.poll(task),
                _ => {
                    load.set(None);
                    Poll::Ready(Err(short_of_memory()))
                }
            });
            let (loaded, proof) = futures::join!(load, proof);
            proof.map_err(unavailable).and(loaded)
        }
    };
    drop(turns);
    if let Err(Error::Damaged(_)) = loaded {
        Box::pin(check_not_overtaken(context, name, &head)).await?;
    }
    let (tag, state) = loaded?;
    if let Some(Verdict::Upheld { ahead_of_floor }) = OptionFuture::from(verdict).await {
        head.ahead_of_floor = ahead_of_floor;
    }
    let floor = match found.owner {
        Some(_) => Box::pin(floor.check(context, &state, &head)).await?,
        None => floor,
    };
    tracing::debug!(namespace = %name, segments = head.segments().len(), entries = state.tail.len(), "claimed");
    if context.host.now() < serves_from {
        context.host.sleep_until(serves_from).await;
    }
    let how = if found.owner.is_some() { "takeover" } else { "free" };
    metrics::counter!("freshet_claims_total", "kind" => how).increment(1);
    unserved.forget(name);
    if found.owner.is_some() && found.has_open_log() {
        // Its last owner may have stored a change that nobody has seen yet.
        context.note_change(name);
    }
    let owner = Owner::start(replica.with_state(state), SavedHead { head, tag }, floor, None);
    drop(memory);
    if was_follower {
        owner.check_inherited_keys();
    }
    owner.finish_creation().await.map_err(|_| no_longer_owner())?;
    owner.record_opening().await.map_err(|_| no_longer_owner())?;
    Ok(owner)
}

/// Counts the coming attempt in `head`, in case it kills us. If the namespace is set aside there is to
/// be none, and this says for how much longer.
fn count_attempt(context: &Context, found: &Head, head: &mut Head) -> Option<Duration> {
    let (process, now) = (context.process_id, context.host.wall_time());
    let mut failed = found.failed_opens.seen_by(process);
    if found.stored.is_some() && found.ahead_of_floor.is_none() {
        failed = failed.with_floor_raised();
    }
    // A namespace's first write is in its log before its creation is in the head.
    if found.contents.is_none() && !found.has_open_log() {
        return None;
    }
    let time_aside = failed.time_aside(now, context.host.now() - context.started);
    if time_aside.is_none() && (found.owner.is_some() || !found.failed_opens.is_none()) {
        head.failed_opens = failed.and_another(process, now, |it| context.host.jitter(it));
    }
    time_aside
}

/// Swaps `head` in for `found` and seals the earlier epochs, but loads nothing, for `time` more.
async fn set_aside(
    context: &Context,
    name: &Name,
    (found, expected): (&Head, Option<Tag>),
    head: &Head,
    time: Duration,
) -> Result<(Tag, State), Error> {
    let claim = swap(context, name, expected, head);
    let (tag, ()) = futures::try_join!(claim, leave_traces(context, name, found, head))?;
    let has_entries = Replay::seal_unread(&context.host, &context.bucket, name, head).await?;
    if head.contents.is_none() && !has_entries {
        return Ok((
            tag,
            State::replay(context, name, head, None, (Vec::new(), &Room::default())).await?,
        ));
    }
    let failures = head.failed_opens.count;
    tracing::error!(namespace = %name, failures, ?time, "a namespace is set aside");
    metrics::counter!("freshet_set_aside_total", "what" => "namespace").increment(1);
    let reason = format!(
        "the namespace is set aside, because {failures} nodes in a row stopped while opening it. \
         It will be tried again within about {} minutes, and can be deleted meanwhile",
        time.as_secs().div_ceil(60)
    );
    Ok((tag, State::damaged(head, Error::SetAside { reason, lacks_memory: false })))
}

async fn swap(
    context: &Context,
    name: &Name,
    expected: Option<Tag>,
    head: &Head,
) -> Result<Tag, Error> {
    match context.bucket.swap(&paths::head(name), expected.as_ref(), head.encode()).await {
        Swapped::Saved(tag) => Ok(tag),
        Swapped::NotSaved => Err(no_longer_owner()),
        Swapped::Unknown(error) => Err(unreachable(error)),
    }
}

/// Saves what leads others to the namespace: its name, unless its floor shows that this was done, and a
/// marker, since an owner that did not release it may have PUTs under way.
async fn leave_traces(
    context: &Context,
    name: &Name,
    found: &Head,
    head: &Head,
) -> Result<(), Error> {
    let Context { host, bucket, .. } = context;
    let before = Epoch(head.epoch.0 - 1);
    let used = OptionFuture::from(found.stored.is_none().then(|| note_used(bucket, name)));
    let marker = OptionFuture::from(found.owner.map(|_| put_marker(host, bucket, name, before)));
    let (used, marker) = futures::join!(used, marker);
    used.transpose().and(marker.transpose()).map(drop)
}

/// The state of a namespace that we have claimed with `head`, from the bucket alone.
async fn load_sealed(
    context: &Context,
    name: &Name,
    head: &Head,
    purpose: Purpose,
    room: &Arc<Room>,
) -> Result<State, Error> {
    let Context { host, bucket, .. } = context;
    let replay =
        Replay::read_within(host, bucket, name, (head.position, head), room.clone()).await?;
    let log = replay.seal_all(host, bucket, name).await?;
    let indexed = State::load_segments(context, name, head, purpose).await?;
    State::replay(context, name, head, indexed, (log, room)).await
}

/// Swaps `head` in for `found`, seals the earlier epochs, and gives all that they committed.
async fn swap_and_load(
    context: &Arc<Context>,
    name: &Name,
    (found, expected): (&Head, Option<Tag>),
    (head, held): (&Head, Option<State>),
    purpose: Purpose,
    Aids { preview, listing, is_sweep, verdict, .. }: Aids<'_>,
) -> Result<(Tag, State), Error> {
    let Context { host, bucket, .. } = &**context;
    let is_guess = verdict.is_some();
    let claim = async {
        match futures::join!(swap(context, name, expected, head), OptionFuture::from(verdict)) {
            (_, Some(Verdict::Refused)) => Err(no_longer_owner()),
            (swapped, _) => swapped,
        }
    };
    let claim = Box::pin(check_epoch_is_new(host, bucket, (name, head), claim));
    let room = &Arc::new(Room::new(host, &context.memory));
    let is_claimed = AtomicBool::new(false);
    let is_takeover = found.owner.is_some() && found.owner != head.owner;
    // Reading runs beside the claim: if the claim succeeds the head had not changed, so nothing
    // that it needs had been collected. Sealing waits, since only a claim gives leave to write.
    let log = async {
        let from = held.as_ref().map_or(head.position, State::end);
        let replay = Replay::read_within(host, bucket, name, (from, head), room.clone());
        let (tag, mut replay) = futures::try_join!(claim, replay)?;
        is_claimed.store(true, Ordering::Relaxed);
        // The floor, by which the replay went, may have been put back while the cluster was stopped.
        match listing.filter(|it| it.is_awaited() && is_takeover && replay.has_open_end()) {
            // Sweeps go a few at a time, so a later seal would hold up every purge behind this one.
            Some(_) if is_sweep => Box::pin(replay.look_far(host, bucket, name)).await?,
            Some(listing) => {
                let listed = listing.awaited(host).await.unwrap_or_default();
                Box::pin(replay.look_as_far_as(host, bucket, name, &listed)).await?;
            }
            None => {}
        }
        Ok::<_, Error>((tag, replay.seal_all(host, bucket, name).await?))
    };
    let segments = async {
        if held.is_some() {
            return Ok(Ok(None));
        }
        let indexed = State::load_segments(context, name, head, purpose).await;
        // If nothing else is left to wait for, a dry run would only be in the real search's way.
        if let (Ok(Some(live)), false) =
            (&indexed, is_claimed.load(Ordering::Relaxed) && found.is_closed())
        {
            let state =
                State::replay(context, name, head, Some(live.clone()), (vec![], room)).await?;
            let replica = Replica::new(context.clone(), name.clone()).with_state(state);
            let _ = preview.send(replica);
        }
        Ok(indexed)
    };
    let marker =
        async { if is_guess { Ok(()) } else { leave_traces(context, name, found, head).await } };
    let ((tag, log), indexed, ()) = futures::try_join!(log, segments, marker)?;
    let state = match held {
        Some(held) => match held.resume(context, name, head, (log, room)).await {
            // A follower that had fallen behind may hold segments that have been collected. Only
            // what the head needs can show that the namespace is damaged.
            Err(Error::Damaged(_)) => {
                Box::pin(load_sealed(context, name, head, purpose, room)).await
            }
            resumed => resumed,
        },
        None => async { State::replay(context, name, head, indexed?, (log, room)).await }.await,
    };
    match state {
        // It can be deleted, and is opened afresh once the store accepts its key.
        Err(error @ Error::KeyRefused(_)) => Ok((tag, State::damaged(head, error))),
        // Like a damaged one, it can be deleted, and is tried again ever less often.
        Err(_) if room.has_run_out() => {
            tracing::error!(namespace = %name, "a backlog does not fit this node's memory");
            metrics::counter!("freshet_set_aside_total", "what" => "namespace").increment(1);
            let reason = "the namespace is set aside, because its unindexed writes do not fit its \
                node's --memory. It needs a larger node until they are indexed, and can be deleted meanwhile";
            let error = Error::SetAside { reason: reason.into(), lacks_memory: true };
            Ok((tag, State::damaged(head, error)))
        }
        Err(error @ Error::SetAside { .. }) => {
            tracing::error!(namespace = %name, %error, "a namespace is set aside");
            metrics::counter!("freshet_set_aside_total", "what" => "namespace").increment(1);
            Ok((tag, State::damaged(head, error)))
        }
        // It is still owned, so that it can be deleted.
        Err(error @ Error::Damaged(_)) => {
            Box::pin(check_not_overtaken(context, name, head)).await?;
            report_damage(name, &error);
            Ok((tag, State::damaged(head, error)))
        }
        state => Ok((tag, state?)),
    }
}

/// Fails if another head has been saved after `head`, or in its place. What looks like damage may then
/// be what a later owner has made or collected. Call it after the damage was met.
pub(crate) async fn check_not_overtaken(
    context: &Context,
    name: &Name,
    head: &Head,
) -> Result<(), Error> {
    let is_later = |latest: &Head| latest.revision >= head.revision && latest.token != head.token;
    match SavedHead::read(&context.bucket, name).await {
        Ok(Some(latest)) if is_later(&latest.head) => Err(no_longer_owner()),
        Ok(_) | Err(Error::Damaged(_)) => Ok(()),
        Err(error) => Err(error),
    }
}

#[cfg(test)]
mod tests {
    use freshet_cluster::RosterVersion;

    use super::*;

    const ME: Incarnation = Incarnation { admitted: RosterVersion(1), token: 1 };
    const OTHER: Incarnation = Incarnation { admitted: RosterVersion(2), token: 2 };

    fn at(second: u64) -> Instant {
        Instant::after_boot(Duration::from_secs(second))
    }

    fn facts(owner: Option<(Incarnation, Standing)>) -> Facts {
        let wait_for_lease = Duration::from_secs(5);
        Facts {
            now: at(10),
            me: Some(ME),
            owner,
            wait_for_lease,
            leases_end: at(12),
            may_claim: true,
            is_unwanted: false,
        }
    }

    fn serve_from(second: u64) -> Decision {
        Decision::Claim(Claim { me: ME, serves_from: at(second) })
    }

    #[test]
    fn a_released_namespace_is_claimed_at_once_but_only_by_the_preferred_node() {
        assert_eq!(decide(facts(None)), serve_from(10));
        assert_eq!(decide(Facts { may_claim: false, ..facts(None) }), Decision::Redirect(None));
    }

    #[test]
    fn a_name_that_nobody_would_create_gets_no_head() {
        assert_eq!(decide(Facts { is_unwanted: true, ..facts(None) }), Decision::NotFound);
    }

    #[test]
    fn only_an_evicted_owner_is_replaced_and_only_by_a_member() {
        for standing in [Standing::Member, Standing::Unseen] {
            assert_eq!(decide(facts(Some((OTHER, standing)))), Decision::Redirect(Some(OTHER)));
        }
        let evicted = facts(Some((OTHER, Standing::Evicted)));
        assert_eq!(decide(evicted), serve_from(12));
        assert_eq!(decide(Facts { me: None, ..evicted }), Decision::NotAMember);
    }

    #[test]
    fn a_node_that_finds_its_own_name_waits_out_any_lease_whatever_placement_says() {
        let ours = Facts { may_claim: false, ..facts(Some((ME, Standing::Member))) };
        assert_eq!(decide(ours), serve_from(15));
    }
}
