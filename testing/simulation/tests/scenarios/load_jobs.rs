//! The jobs of a bulk load, beside faults that are not theirs.

use freshet_simulation::client::load::Load;
use serde_json::json;

use super::*;

#[test]
fn an_outage_uses_up_none_of_a_jobs_attempts() {
    let small_runs = |plan: &mut Plan| plan.settings.backlog_limit_bytes = 8 << 10;
    tell(small_runs, async |client| {
        let parts =
            [Batch { stamp: client.unique(), upserts: (0..32).collect(), ..Batch::default() }];
        let load = Load::begin(client, NAME, json!({})).await.unwrap();
        load.stage(0, &parts[0]).await.unwrap();
        let outage = client.fleet.world.sever(Place::Processes, Place::Bucket);
        sleep(ms(500_000)).await;
        drop(outage);
        sleep(ms(20_000)).await;
        load.finish(1).await.unwrap();
        let commit = load.commit(&client.perform(NAME, READ).await, &parts);
        assert_eq!(client.perform(NAME, commit).await, Answer::Yes);
        assert_eq!(client.perform(NAME, READ).await.rows().len(), 32);
    });
}
