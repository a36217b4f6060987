//! Queries across namespaces. What a reply shows of each namespace is recorded as a read of that one, so
//! the checker holds it to the same rules as any other.

use std::time::Duration;

use serde_json::{Value, json};

use super::Workload;
use crate::client::Attempt;
use crate::reference::{Answer, Operation, Query, Space};
use crate::wire::{self, Call};

impl Workload {
    /// Asks `query` of `namespace`, and of others too if their shares of the answer can be told apart.
    pub(super) async fn read_across(
        &self,
        node: usize,
        namespace: &str,
        query: Query,
        patience: Duration,
    ) {
        let (client, dice) = (&self.client, self.dice());
        let mut names = vec![namespace];
        let is_divisible = matches!(
            query,
            Query::All | Query::Among(_) | Query::Nearest { space: Space::First, below: None, .. }
        );
        if is_divisible {
            let others = self.namespaces.iter().filter(|it| *it != namespace && dice.chance(0.7));
            names.extend(others.map(String::as_str));
        }
        let (ignore_missing, operation) =
            (dice.chance(0.7) && is_divisible, Operation::Read(query.clone()));
        let mut body = Call::of(namespace, &operation).body.expect("a query has a body");
        (body["namespaces"], body["ignore_missing"]) = (json!(names), ignore_missing.into());

        let began = client.moment();
        let call = Call::post("/v2/query".into(), body);
        let Attempt::Answered((status, reply)) = client.send(node, call, None, patience).await
        else {
            return;
        };
        metrics::counter!("queries across namespaces").increment(1);
        if status == 404 {
            let is_named = |name: &&&str| reply.to_string().contains(&format!("'{name}'"));
            let name = names.iter().find(is_named).filter(|_| !ignore_missing);
            let name = name.unwrap_or_else(|| panic!("{names:?} replied with {reply}"));
            return client.record(name, operation, began, Some(Answer::Absent));
        }
        for name in names {
            let share = share_of(name, reply.clone());
            let count = |reply: &Value| reply["rows"].as_array().map_or(0, Vec::len);
            let mut query = query.clone();
            if let Query::Nearest { limit, .. } = &mut query
                && count(&reply) == *limit
            {
                // Other namespaces' rows have taken the other places.
                *limit = count(&share);
            }
            let operation = Operation::Read(query);
            let answer = wire::answer(name, &operation, status, &share);
            let answer = answer.unwrap_or_else(|| panic!("{operation:?} got {status} {reply}"));
            // A namespace that is missing looks just like one that has no such rows.
            if !(ignore_missing && count(&share) == 0) {
                client.record(name, operation, began, Some(answer));
            }
        }
    }
}

/// `reply` with only the rows of `namespace`, as a query to that one would show them.
fn share_of(namespace: &str, mut reply: Value) -> Value {
    if let Some(results) = reply.get_mut("results").and_then(Value::as_array_mut) {
        results.iter_mut().for_each(|result| *result = share_of(namespace, result.take()));
    }
    if let Some(rows) = reply.get_mut("rows").and_then(Value::as_array_mut) {
        rows.retain_mut(|row| {
            let name = row.as_object_mut().and_then(|row| row.remove("$namespace"));
            name.expect("each row names its namespace") == namespace
        });
    }
    reply
}
