//! The steps of a bulk load before its commit. They change nothing, and so are not recorded.

use std::sync::Arc;

use serde_json::{Value, json};
use tokio::time::sleep;

use super::{Attempt, CALM_PATIENCE, Client, RESEND_LIMIT};
use crate::reference::{Answer, Batch, Operation, State};
use crate::wire::{Call, write_body};
use crate::world::ms;

/// The status and the reason with which a step was refused.
pub type Refusal = (u16, String);

/// One attempt at a load.
pub struct Load<'a> {
    client: &'a Client,
    namespace: &'a str,
    id: String,
    /// The commit stamp that it began after.
    pub since: i64,
    /// How many parts it had when it was begun or taken up.
    pub end: u64,
}

/// Sends a step to any node until it is answered.
async fn insist(client: &Client, namespace: &str, body: Value) -> Result<Value, Refusal> {
    let (world, call) =
        (&client.fleet.world, Call::post(format!("/v2/namespaces/{namespace}"), body));
    let give_up = world.now() + RESEND_LIMIT;
    loop {
        let patience = world.dice.span(CALM_PATIENCE / 4) + ms(300);
        match client.send(client.any_node(), call.clone(), None, patience).await {
            Attempt::Answered((200, mut reply)) => return Ok(reply["load"].take()),
            Attempt::Answered((status, reply)) => {
                let reason = reply["error"].as_str().expect("a refusal has a reason");
                let is_expected = matches!(status, 409 | 424) || reason.contains("is read-only");
                assert!(is_expected, "`{namespace}` replied to {call:?} with {status} {reason}");
                return Err((status, reason.into()));
            }
            Attempt::Refused(_) | Attempt::Unknown => {}
        }
        assert!(world.now() < give_up, "stuck: `{namespace}` never answered {call:?}");
        sleep(world.dice.span(ms(500))).await;
    }
}

impl<'a> Load<'a> {
    /// `terms` are the other fields of that step.
    pub async fn begin(
        client: &'a Client,
        namespace: &'a str,
        mut terms: Value,
    ) -> Result<Self, Refusal> {
        terms["step"] = "begin".into();
        let begun = insist(client, namespace, json!({"load": terms})).await?;
        let (id, since, end) =
            (begun["id"].as_str(), begun["since"].as_i64(), begun["end"].as_u64());
        let ((id, since), end) = id.zip(since).zip(end).expect("the reply has them");
        Ok(Self { client, namespace, id: id.into(), since, end })
    }

    /// Sends the part with this `number`, from 0.
    pub async fn stage(&self, number: u64, part: &Batch) -> Result<(), Refusal> {
        self.stage_body(number, write_body(part)).await
    }

    /// The same for any body of a write.
    pub async fn stage_body(&self, number: u64, mut body: Value) -> Result<(), Refusal> {
        body["return_affected_ids"] = Value::Null;
        body["load"] = self.step("stage");
        (body["load"]["start"], body["load"]["end"]) = (number.into(), (number + 1).into());
        body["load"]["digest"] = number.to_string().into();
        insist(self.client, self.namespace, body).await.map(drop)
    }

    /// Waits until its so many `parts` are indexed.
    pub async fn finish(&self, parts: u64) -> Result<(), Refusal> {
        let (world, mut step) = (&self.client.fleet.world, self.step("finish"));
        let give_up = world.now() + 3 * RESEND_LIMIT;
        step["end"] = parts.into();
        while insist(self.client, self.namespace, json!({"load": step})).await?["ready"] != true {
            assert!(world.now() < give_up, "stuck: a load of `{}` is not indexed", self.namespace);
        }
        Ok(())
    }

    /// The `load` field of a step, with only its id.
    pub fn step(&self, name: &str) -> Value {
        json!({"step": name, "id": self.id})
    }

    /// Its commit. `seen` is what a read has found since it began.
    pub fn commit(&self, seen: &Answer, parts: &[Batch]) -> Operation {
        let mut loaded = State::None;
        parts.iter().for_each(|part| _ = Operation::Write(part.clone()).apply(&mut loaded));
        let seen = (*seen != Answer::Absent).then(|| Arc::new(seen.rows().into_iter().collect()));
        Operation::Load { id: self.id.clone(), seen, contents: loaded.unwrap_or_default() }
    }
}
