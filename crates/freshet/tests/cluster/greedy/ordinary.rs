//! The limits that keep a small node alive refuse no ordinary batch.

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use serde_json::json;

use super::site::{NAME, Site};
use crate::fixture::{settled, until};

/// Words are as frequent as in prose, and each passage cites a case of its own.
fn passage(id: usize, dice: &mut StdRng) -> String {
    let word = |_| format!("w{:x}", 200_000f64.powf(dice.random()) as u32);
    let words = Vec::from_iter((0..200).map(word)).join(" ");
    format!("{words}. See {} F.3d {}, No. 21-cv-{id:05}.", id % 900, id / 900)
}

#[tokio::test]
async fn large_batches_of_passages_and_vectors_are_taken_at_the_first_try() {
    const ROWS: usize = 5000;
    let (site, mut dice) = (Site::start(&[]).await, StdRng::seed_from_u64(1));
    let schema = json!({"text": {"type": "string", "full_text_search": {"tokenizer": "legal"}}});
    for batch in 0..2 {
        let row = |id| {
            let vector = Vec::from_iter((0..768).map(|_| dice.random::<i8>()));
            json!({"id": id, "vector": vector, "text": passage(id, &mut dice), "court": format!("c{}", id % 90)})
        };
        let rows = Vec::from_iter((batch * ROWS..(batch + 1) * ROWS).map(row));
        let write =
            json!({"schema": schema, "distance_metric": "cosine_distance", "upsert_rows": rows});
        // A busy machine may give a 503, but only a limit gives a 413 or a 429.
        let status = until("it is answered", async || {
            site.attack("", &write, 1).await.pop().filter(|status| *status != 503)
        });
        assert_eq!(status.await, 200);
        site.await_index(NAME).await;
    }
    let query = json!({"top_k": 1, "rank_by": ["text", "BM25", "No. 21-cv-07777"]});
    let answer = settled(async || site.client.query(NAME, &query).await).await;
    assert_eq!(answer.ok().unwrap()["rows"][0]["id"], 7777);
}
