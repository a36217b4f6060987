//! Writes, the copies that share their address and their answers, and the fetches of deferred changes.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use freshet_api as api;
use freshet_governor::Reservation;
use freshet_host::{Lane, apart};
use freshet_model::request::WriteRequest;
use freshet_model::{CopyKind, CopyRequest, Error, Schema, WriteOutcome};
use freshet_namespace::{Call, CopyStart, Failure, Identity, KeyOrigin};
use freshet_ownership::Background;
use freshet_storage::receipts::Refusal;

use super::embedding::Embedder;
use super::load::Loading;
use super::{Owner, Work};
use crate::bodies::Found;
use crate::endpoint::Operation;
use crate::facts::Facts;
use crate::forward::Request;
use crate::holders::Holders;
use crate::keys::Quotas;
use crate::keys::quotas::exceeded;
use crate::limits::sized;
use crate::reply::{Reply, forbidden, may_not_delete};
use crate::{copy_start, identity, listing};

/// About what an id or a number takes in JSON.
const VALUE_BYTES: usize = 12;
/// For a held body. The router then tries again, by when a silent holder may have been evicted.
const TIME_TO_COLLECT: Duration = Duration::from_secs(15);

impl Owner {
    pub(super) async fn write(&self, work: &Work<'_>, facts: &mut Facts) -> Result<Reply, Failure> {
        let (write, parsed) = match self.read_write(work, facts).await {
            Ok(read) => read,
            Err(refusal) => return Err(apart(|| self.refuse_unread(work, refusal)).await),
        };
        let is_forbidden = matches!(&write, api::Write::Copy(it) if !work.request.may_copy(it));
        let payer = self.records.payer(work.request);
        facts.is_charged = payer.is_some();
        let call = &Call { held_bytes: parsed.request_bytes(), payer, ..work.call.clone() };
        if let api::Write::Load(step) = write {
            facts.is_load_step = true;
            return apart(|| Loading { owner: self, work, call }.answer(step, facts)).await;
        }
        let (namespaces, identity) = (&self.namespaces, self.identity(work).await);
        let refusal =
            if is_forbidden { Some(forbidden()) } else { self.check_quotas(work, &write).await? };
        self.check_writable(work)?;
        let kind = if let api::Write::Copy(request) = &write { Some(request.kind) } else { None };
        let (mut finished_at, mut usage) = (None, None);
        let outcome = match (refusal, write) {
            (refusal, api::Write::Copy(copy)) if copy.kind == CopyKind::Background => {
                let copied =
                    || self.copy_in_background(work.request, (call, &copy), identity, refusal);
                let (outcome, stamp) = apart(copied).await?;
                if work.request.starts.is_some() {
                    facts.details().note_outcome(&outcome);
                    return Ok(Reply::ok(copy_start::render(CopyStart::of(&outcome))));
                }
                finished_at = Some(stamp);
                outcome
            }
            (refusal, api::Write::Copy(copy)) => {
                apart(|| namespaces.copy(call, &copy, identity, refusal)).await?
            }
            (_, api::Write::Load(_)) => unreachable!("it has been answered above"),
            // It may be an earlier attempt at this very write that reached the limit.
            (Some(refusal), _) => apart(|| namespaces.refuse(call, identity, refusal)).await?,
            (None, api::Write::Batch(batch)) => {
                match namespaces.write(call, batch.clone(), identity).await {
                    Err(Failure::Error(Error::Unembedded(wanted))) => {
                        let mut embedder = Embedder::new(self, work);
                        let outcome =
                            apart(|| embedder.write((call, identity), batch, wanted)).await;
                        usage = Some(embedder.usage);
                        facts.details().embedding_tokens = embedder.usage.embedding.map(|it| it.1);
                        outcome?
                    }
                    outcome => outcome?,
                }
            }
        };
        facts.details().note_outcome(&outcome);
        let total = work.attempt.waited + (self.host.now() - work.began);
        let kinds = [&outcome.upserted, &outcome.patched, &outcome.deleted];
        let ids: usize = kinds.into_iter().flatten().map(|affected| affected.ids.len()).sum();
        let finished_at = finished_at.unwrap_or_else(|| self.host.wall_time());
        let render = move || match kind {
            None if let Some(usage) = usage => {
                usage.added_to(&api::render_write(&outcome, total), total)
            }
            None | Some(CopyKind::Copy) => api::render_write(&outcome, total),
            Some(CopyKind::Branch) => api::render_branch(&outcome, total),
            Some(CopyKind::Undelete) => api::render_delete(),
            Some(CopyKind::Background) => {
                api::render_ending(200, &api::render_write(&outcome, total), finished_at)
            }
        };
        Ok(Reply::ok(sized(&self.host, Lane::Write, ids * VALUE_BYTES, render).await))
    }

    /// Parses a write, and refuses what its API key may not ask for.
    async fn read_write(
        &self,
        work: &Work<'_>,
        facts: &mut Facts,
    ) -> Result<(api::Write, Reservation), Error> {
        let request = work.request;
        let (mut write, parsed) = match request.operation {
            Operation::Write => self.parse(request, api::parse_write).await?,
            _ => apart(|| self.parse_other_copy(work)).await?,
        };
        match &mut write {
            api::Write::Batch(batch) => {
                facts.details().note_batch(batch, request.lists_ids);
                if !request.may_delete() && batch.removes() {
                    return Err(may_not_delete());
                }
            }
            api::Write::Load(_) => {}
            api::Write::Copy(copy) => {
                request.resolve_source(copy);
                copy.may_drop = request.may_delete();
                facts.details().note_copy(copy);
                // For a copy in the background that is an ending, which must be recorded.
                if !request.may_copy(copy) && request.operation != Operation::StartCopy {
                    return Err(forbidden());
                }
            }
        }
        Ok((write, parsed))
    }

    /// Such a refusal follows from the body, so every attempt that brings that gets it. But a held body is
    /// freed once it is answered, and a receipt must then answer in its place.
    async fn refuse_unread(&self, work: &Work<'_>, refusal: Error) -> Failure {
        let Request { held, operation, .. } = work.request;
        if held.is_none() || *operation != Operation::Write || Refusal::of(&refusal).is_none() {
            return refusal.into();
        }
        // A body that was not parsed may inflate without end, and a token's key needs no hash of it.
        let bodiless = Request { body: Bytes::new(), gzipped: false, ..work.request.clone() };
        let identity = identity::of(&self.host, &self.cluster, &bodiless).await;
        // It may also have named a customer's key.
        let stored = Refusal::without_values(&refusal).unwrap_or_else(|| refusal.clone());
        match self.namespaces.refuse(&work.call, identity, stored.clone()).await {
            Err(Failure::Error(answer)) if answer == stored => refusal.into(),
            answer => answer.err().unwrap_or(Error::Ambiguous.into()),
        }
    }

    /// Applies a write that has only a schema, and gives the schema after it.
    pub(super) async fn update_schema(
        &self,
        work: &Work<'_>,
        identity: Identity,
        update: WriteRequest,
    ) -> Result<Arc<Schema>, Failure> {
        Embedder::new(self, work).update_schema(identity, Arc::new(update)).await
    }

    /// The fetch of a deferred change whose body was left with its `holders`.
    pub(super) async fn change_with_held_body(
        &self,
        work: &Work<'_>,
        holders: Holders,
    ) -> Result<Reply, Failure> {
        let Request { tenant, operation, .. } = *work.request;
        let mut memory = self.body_memory(tenant);
        let (body, in_use) = match self.bodies.held.find((tenant, holders.id)) {
            Some(Found::Answer(reply)) => return Ok(*reply),
            Some(Found::Body(body, in_use)) => (body, Some(in_use)),
            None => {
                let deadline = work.call.deadline.min(work.began + TIME_TO_COLLECT);
                match self.bodies.collect_body(tenant, holders, deadline).await {
                    Ok(Some(body)) => memory.grow_to(body.len()).map(|()| (body, None))?,
                    Ok(None) => {
                        return self.answer_without_body(work, Error::BodyLost.into()).await;
                    }
                    Err(silence) => return self.answer_without_body(work, silence.into()).await,
                }
            }
        };
        let request = &Request { body, ..work.request.clone() };
        let answer = self.change(&mut Work { request, call: work.call.clone(), ..*work }).await;
        let (bodies, bytes) = (&self.bodies, request.body.len());
        match &answer {
            // The reply to anything but a write takes more than a receipt, so its body stays until it expires.
            _ if operation != Operation::Write => {}
            Ok(reply) if !reply.is_final && matches!(reply.status, 429 | 500..) => {}
            Ok(reply) if reply.facts.is_load_step => {
                if bodies.held.keep_answer((tenant, holders.id), reply) {
                    bodies.release_on_peers(tenant, holders, bytes);
                }
            }
            Ok(_) | Err(Failure::Error(Error::KeyRefused(_))) => {
                bodies.release_body(tenant, holders, bytes);
            }
            // A model may be down for long, and the other holder cannot tell when the fetches have ceased.
            Err(Failure::Lasting(_)) if in_use.is_some() => {
                bodies.release_on_peers(tenant, holders, bytes);
            }
            Err(_) => {}
        }
        answer
    }

    /// Repeats the answer that an earlier fetch got, and `otherwise` fails.
    async fn answer_without_body(
        &self,
        work: &Work<'_>,
        otherwise: Failure,
    ) -> Result<Reply, Failure> {
        if work.request.operation != Operation::Write {
            return Err(otherwise);
        }
        match self.namespaces.recall_answer(&work.call, self.identity(work).await).await {
            Ok(outcome) => {
                let mut facts = Facts::default();
                let details = facts.details();
                details.note_outcome(&outcome);
                (details.from_receipt, details.removes) = (true, outcome.deleted.is_some());
                let total = work.attempt.waited + (self.host.now() - work.began);
                Ok(Reply { facts, ..Reply::ok(api::render_write(&outcome, total)) })
            }
            Err(Failure::Error(Error::Ambiguous)) => Err(otherwise),
            Err(failure) => Err(failure),
        }
    }

    /// Starts that copy, or attempts to finish it.
    async fn copy_in_background(
        &self,
        request: &Request,
        (call, copy): (&Call, &CopyRequest),
        identity: Identity,
        refusal: Option<Error>,
    ) -> Result<(WriteOutcome, i64), Failure> {
        let (mut identity, starter) = match request.starts.as_deref() {
            Some(key) => (
                identity::of(&self.host, &self.cluster, &request.of_copy(*key)).await,
                Some(identity),
            ),
            None => (identity, None),
        };
        if let Identity::Keyed { origin, .. } = &mut identity {
            *origin = KeyOrigin::Copy;
        }
        let snapshot = request.snapshot.as_deref().copied().unwrap_or_default();
        let background =
            Background { starter, may_begin: !request.is_token_old, refusal, snapshot };
        self.namespaces.copy_in_background(call, copy, identity, background).await
    }

    /// Parses a call that is a copy, but has an address of its own.
    async fn parse_other_copy(&self, work: &Work<'_>) -> Result<(api::Write, Reservation), Error> {
        let (request, parsed) = if work.request.operation == Operation::Undelete {
            let ((), parsed) = self.parse(work.request, api::check_undeletion).await?;
            (CopyRequest::new(work.call.name.clone(), CopyKind::Undelete), parsed)
        } else {
            self.parse(work.request, api::parse_background_copy).await?
        };
        Ok((api::Write::Copy(request), parsed))
    }

    /// The refusal, if `write` would take the store or its key further past a limit. Writes that are
    /// under way are not counted, so several at once can overshoot.
    async fn check_quotas(
        &self,
        work: &Work<'_>,
        write: &api::Write,
    ) -> Result<Option<Error>, Failure> {
        let effects = match write {
            api::Write::Batch(batch) => (batch.may_add(), batch.creates()),
            api::Write::Copy(_) | api::Write::Load(_) => (true, true),
        };
        self.check_limits(work, effects).await
    }

    /// The refusal of anything that adds rows, if the store has no room.
    pub(super) fn check_drive(&self) -> Option<Error> {
        self.namespaces.context().bucket.check_room(0).err()
    }

    /// As [`Self::check_quotas`], for a request that may add to its namespace, or would create it.
    pub(super) async fn check_limits(
        &self,
        work: &Work<'_>,
        (may_add, creates): (bool, bool),
    ) -> Result<Option<Error>, Failure> {
        if may_add && let Some(refusal) = self.check_drive() {
            return Ok(Some(refusal));
        }
        let Some(grant) = &work.request.grant else { return Ok(None) };
        let Quotas { max_namespaces, max_namespace_bytes, .. } = grant.quotas;
        let max_namespaces = max_namespaces.filter(|_| creates);
        let max_namespace_bytes = max_namespace_bytes.filter(|_| may_add);
        if max_namespaces.is_none() && max_namespace_bytes.is_none() {
            return Ok(None);
        }
        match apart(|| self.namespaces.size(&work.call)).await {
            Ok(size) => {
                let Some(limit) = max_namespace_bytes.map(|it| it.get()) else { return Ok(None) };
                let is_full = size.logical_bytes >= limit;
                Ok(is_full.then(|| exceeded("max_namespace_bytes", limit, "delete some rows")))
            }
            Err(Failure::Error(Error::NotFound(_))) => {
                let Some(limit) = max_namespaces.map(|limit| limit.get() as usize) else {
                    return Ok(None);
                };
                let existing = apart(|| listing::count(&self.namespaces, grant, limit)).await?;
                let refusal = || exceeded("max_namespaces", limit as u64, "delete a namespace");
                Ok((existing >= limit).then(refusal))
            }
            Err(failure) => Err(failure),
        }
    }
}
