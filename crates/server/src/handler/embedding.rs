//! A write whose schema has a model make its vectors.
//!
//! The owner embeds before the write joins any queue, and the log holds the vectors. So a replay, a follower or a
//! copy calls no model, and a failing one leaves nothing behind. The write keeps the identity of the bytes that its
//! client sent, so its resends are recognised whatever numbers the model gives them.

use std::sync::Arc;
use std::time::Duration;

use freshet_api::ModelUsage;
use freshet_cluster::FORMAT_8;
use freshet_governor::{Pool, Reservation};
use freshet_model::request::WriteRequest;
use freshet_model::request::limits::MAX_EMBEDDED_VECTORS;
use freshet_model::{Error, Schema, Wanted, WriteOutcome, refuse};
use freshet_namespace::{Call, Failure, Identity};
use freshet_storage::receipts::Refusal;

use super::{Owner, Work};
use crate::models::Caller;

/// Each model's length, then the vectors, and those once more for each change of schema in between.
const MAX_ROUNDS: usize = 2 * MAX_EMBEDDED_VECTORS + 1;
/// The models must be done this long before the write's deadline, so that it gets a definite answer.
const TIME_TO_COMMIT: Duration = Duration::from_secs(5);
/// As the model gave it, and as it is stored.
const BYTES_PER_NUMBER: u64 = 2 * size_of::<f32>() as u64;

/// Whether a key's receipt gives this `error` to every attempt.
fn is_final(error: &Error) -> bool {
    Refusal::of(error).is_some() || matches!(error, Error::KeyReused | Error::KeyRefused(_))
}

pub(super) struct Embedder<'a> {
    owner: &'a Owner,
    work: &'a Work<'a>,
    memory: Reservation,
    rounds: usize,
    pub usage: ModelUsage,
}

impl<'a> Embedder<'a> {
    pub fn new(owner: &'a Owner, work: &'a Work<'a>) -> Self {
        let memory = owner.namespaces.memory().reserve(Pool::Requests, work.request.tenant);
        Self { owner, work, memory, rounds: 0, usage: ModelUsage::default() }
    }

    /// Applies `request`, whose first attempt has `wanted` these.
    pub async fn write(
        &mut self,
        (call, identity): (&Call, Identity),
        mut request: Arc<WriteRequest>,
        mut wanted: Arc<[Wanted]>,
    ) -> Result<WriteOutcome, Failure> {
        let namespaces = &self.owner.namespaces;
        // A write that would find no room is not worth a model's time.
        let (tenant, bytes) = (self.work.request.tenant, request.logical_bytes());
        let mut room = namespaces.check_backlog(&call.name, tenant, bytes);
        loop {
            if room.is_ok() {
                room = self.supply(&mut request, &wanted).await;
            }
            if let Err(error) = room {
                return self.give_up(call, identity, error).await;
            }
            self.owner.check_writable(self.work)?;
            match namespaces.write(call, request.clone(), identity).await {
                Err(Failure::Error(Error::Unembedded(more))) => wanted = more,
                outcome => return outcome,
            }
        }
    }

    /// Applies an update of the schema alone, which needs a model only to turn it on.
    pub async fn update_schema(
        &mut self,
        identity: Identity,
        mut update: Arc<WriteRequest>,
    ) -> Result<Arc<Schema>, Failure> {
        loop {
            match self
                .owner
                .namespaces
                .update_schema(&self.work.call, update.clone(), identity)
                .await
            {
                Err(Failure::Error(Error::Unembedded(wanted))) => {
                    self.supply(&mut update, &wanted).await.map_err(Failure::Lasting)?;
                    self.owner.check_writable(self.work)?;
                }
                outcome => return outcome,
            }
        }
    }

    /// An earlier attempt may have been applied, while the model was well. This one then gets its answer.
    async fn give_up(
        &self,
        call: &Call,
        identity: Identity,
        error: Error,
    ) -> Result<WriteOutcome, Failure> {
        let namespaces = &self.owner.namespaces;
        if Refusal::of(&error).is_some() {
            return namespaces.refuse(call, identity, error).await;
        }
        if identity.may_be_resend() {
            match namespaces.recall_answer(call, identity).await {
                Err(Failure::Error(first)) if is_final(&first) => return Err(first.into()),
                Err(_) => {}
                first => return first,
            }
        }
        // Otherwise the router would try again at once, and keep a struggling model down.
        Err(Failure::Lasting(error))
    }

    pub async fn supply(
        &mut self,
        request: &mut Arc<WriteRequest>,
        wanted: &[Wanted],
    ) -> Result<(), Error> {
        let Owner { host, cluster, models, namespaces, .. } = self.owner;
        self.rounds += 1;
        if self.rounds > MAX_ROUNDS {
            return Err(Error::Unavailable("the namespace's models keep changing".into()));
        }
        let time_left = self.work.attempt.time_left.saturating_sub(TIME_TO_COMMIT);
        let (tenant, deadline) = (self.work.request.tenant, self.work.began + time_left);
        let caller = Caller { host, memory: namespaces.memory(), tenant, is_write: true, deadline };
        for wanted in wanted {
            match wanted {
                // An older owner would store texts without their vectors.
                Wanted::Dimensions { .. } if !cluster.view().roster.is_on(FORMAT_8) => {
                    let name = FORMAT_8.name;
                    refuse!(
                        "`embed` needs a feature that is off: run `freshet features --enable {name}`"
                    );
                }
                Wanted::Dimensions { model } => {
                    let dimensions = models.embedding(model)?.dimensions(caller).await?;
                    Arc::make_mut(request).supplied().add_dimensions(model, dimensions);
                }
                Wanted::Vectors { model, dimensions, texts } => {
                    self.memory
                        .grow(texts.len() as u64 * u64::from(*dimensions) * BYTES_PER_NUMBER)?;
                    let (borrowed, began) =
                        (Vec::from_iter(texts.iter().map(|it| &**it)), host.now());
                    let (vectors, tokens) =
                        models.embedding(model)?.embed(caller, &borrowed, *dimensions).await?;
                    self.usage.note_embedding(host.now() - began, tokens);
                    Arc::make_mut(request).supplied().add_vectors(model, texts, vectors);
                }
            }
        }
        Ok(())
    }
}
