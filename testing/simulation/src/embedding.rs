//! Runs in which a model makes the vectors.
//!
//! Requests are changed on their way out, and mean what they did. So the checker holds every vector that a model has
//! made, through whatever faults, to the one that the client would have sent.

use bytes::Bytes;
use serde_json::{Value, json};

use crate::reference::Space;
use crate::wire::marks;
use crate::world::World;

/// Makes the models slow and unreliable.
pub(crate) fn begin(world: &World) {
    metrics::counter!("runs with embedding").increment(1);
    let (servers, dice) = (&world.model_servers, &world.dice);
    *servers.latency_ms.lock() = dice.pick(&[1..=5, 5..=50, 20..=400]);
    *servers.failure_chance.lock() = dice.pick(&[0.0, 0.02, 0.1]);
    *servers.decoder.lock() = |text| {
        let (born, id) = marks(text.as_bytes()).next()?;
        Some(Space::First.vector(born, id).iter().map(|it| *it as f64).collect())
    };
}

/// The same request, with texts in the place of its vectors.
pub(crate) fn with_texts(body: Bytes) -> Bytes {
    let Ok(mut request @ Value::Object(_)) = serde_json::from_slice(&body) else { return body };
    let upserts = request.get_mut("upsert_rows").and_then(Value::as_array_mut);
    if let Some(rows) = upserts.filter(|rows| rows.iter().all(|row| row["mark"].is_string())) {
        // Now and then a row keeps its own.
        let embedded =
            rows.iter_mut().filter(|row| row["id"].as_u64().is_some_and(|it| it % 5 > 0));
        embedded.filter_map(Value::as_object_mut).for_each(|row| drop(row.remove("vector")));
        request["schema"]["vector"] = json!({"type": "[4]f32", "ann": true});
        request["schema"]["mark"] = json!({"embed": {"model": "plain", "attribute": "vector"}});
        metrics::counter!("writes sent as texts").increment(1);
    // One with no filter is answered even before the first upsert, when there is nothing to embed for.
    } else if request["rank_by"][0] == "vector" && request["filters"].is_array() {
        let numbers = request["rank_by"][2].as_array().into_iter().flatten().map(Value::to_string);
        request["rank_by"][2] = json!(["Embed", Vec::from_iter(numbers).join(" ")]);
        request["rank_by"][0] = "mark".into();
        metrics::counter!("queries sent as texts").increment(1);
    } else {
        return body;
    }
    request.to_string().into()
}
