//! `freshet doctor` passes a sound store however unreliable it is, and exposes each unsound one.

use freshet_emulator::{Defect, Faults, Latency, Profile};

use crate::fixture::{Cluster, until_true};
use crate::server::{Server, store};
use crate::tool::{Ran, tool_on_bucket};

const LOCATION: &str = "s3://freshet/examined";

async fn examine(server: &Server, all: Profile) -> Ran {
    server.set_faults(Faults { all, ..Faults::default() });
    tool_on_bucket(&server.at(LOCATION), "doctor --rounds 25 --clients 4").await
}

/// Examines a store in which `share` of the requests for some keys meet `defect`.
async fn examine_with(defect: Defect, share: f64, key_contains: &str) -> Ran {
    let profile = Profile {
        latency: Some(Latency::between(20, 40)),
        list_factor: Some(1),
        key_contains: key_contains.into(),
        defect: Some((defect, share)),
        ..Profile::default()
    };
    examine(&Server::start().await, profile).await.failed("is NOT SAFE")
}

#[track_caller]
fn assert_line(ran: &Ran, check: &str, expected: &str) {
    let line = ran.stdout.lines().find(|line| line.starts_with(check));
    assert!(line.is_some_and(|line| line.contains(expected)), "{}", ran.stdout);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_sound_store_is_safe_and_is_timed_and_left_as_it_was() {
    let server = Server::start().await;
    let store = store(&server.at(LOCATION));
    store.put("probes/another", "kept".into(), freshet_bucket::Precondition::None).await.unwrap();
    let latency = Some(Latency::between(20, 20));
    let ran = examine(&server, Profile { latency, list_factor: Some(2), ..Profile::default() });
    let ran = ran.await.ok();
    assert_line(&ran, LOCATION, "is safe");
    for (request, least_ms) in [("conditional write ", 19.0), ("read ", 19.0), ("listing  ", 39.0)]
    {
        let line = ran.stdout.lines().find_map(|line| line.strip_prefix(request)).unwrap();
        let median: f64 = line.split_whitespace().next().unwrap().parse().unwrap();
        assert!(median >= least_ms, "{}", ran.stdout);
    }
    let left = store.list("", None, 10).await.unwrap();
    assert!(left.iter().map(|listed| &listed.key).eq(["probes/another"]), "{left:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn failures_conflicts_and_late_writes_do_not_make_a_store_unsafe() {
    let unreliable = Profile {
        unavailable_share: 0.03,
        conflict_share: 0.03,
        dropped_reply_share: 0.03,
        late_put_share: 0.03,
        ..Profile::default()
    };
    let server = Server::start().await;
    server.set_faults(Faults { all: unreliable, ..Faults::default() });
    let ran = tool_on_bucket(&server.at(LOCATION), "doctor --rounds 100 --clients 3").await;
    assert!(!ran.stdout.contains("UNSAFE"), "{}", ran.stdout);
    assert_line(&ran, "racing writes", "ok in");
    assert_line(&ran, "reads after writes", "ok in");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_store_that_does_not_answer_is_not_called_safe() {
    for key_contains in ["", "/races/"] {
        let key_contains = key_contains.into();
        let failing = Profile { key_contains, unavailable_share: 1.0, ..Profile::default() };
        let ran = examine(&Server::start().await, failing).await.failed("could not tell");
        assert!(ran.stdout.contains("NOT CHECKED"), "{}", ran.stdout);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_store_that_ignores_conditions_is_unsafe() {
    let ran = examine_with(Defect::IgnoresCondition, 1.0, "").await;
    assert_line(&ran, "conditional writes", "UNSAFE");
    assert_line(&ran, "reads after writes", "If-Match accepted a key that was deleted");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_store_that_checks_and_then_writes_passes_the_probe_but_not_the_races() {
    let ran = examine_with(Defect::ChecksThenWrites, 1.0, "").await;
    assert_line(&ran, "conditional writes", "ok");
    assert_line(&ran, "racing writes", "writes with the same");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_store_that_loses_some_writes_is_unsafe() {
    let ran = examine_with(Defect::LosesWrite, 0.5, "/freshness/").await;
    assert_line(&ran, "reads after writes", "UNSAFE");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_store_whose_reads_or_listings_lag_is_unsafe() {
    let ran = examine_with(Defect::StaleRead, 0.1, "/freshness/").await;
    assert_line(&ran, "reads after writes", "read of a key was wrong");
    let ran = examine_with(Defect::StaleListing, 1.0, "").await;
    assert_line(&ran, "listings", "UNSAFE");
    assert_line(&ran, "reads after writes", "a listing of a key was wrong");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_store_that_ignores_digests_or_the_condition_of_a_large_write_is_unsafe() {
    let ran = examine_with(Defect::IgnoresDigest, 1.0, "").await;
    assert_line(&ran, "damaged writes", "with a wrong digest");
    // The key of the large write ends with its size.
    let ran = examine_with(Defect::IgnoresCondition, 1.0, "/digests/33555432").await;
    assert_line(&ran, "conditional writes", "ok");
    assert_line(&ran, "damaged writes", "overwrite an object");
}

/// One that passed its checks would end too, for want of a cluster.
async fn start_a_node(server: &Server) -> Ran {
    tool_on_bucket(&server.at(LOCATION), "node --listen 127.0.0.1:0 --allow-keyless").await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_does_not_start_on_a_store_with_any_of_the_defects() {
    use Defect::*;
    for defect in [MatchesAbsentKey, ChecksThenWrites, IgnoresDigest, StaleRead, StaleListing] {
        let server = Server::start().await;
        let (latency, list_factor) = (Some(Latency::REFERENCE), Some(1));
        let all =
            Profile { latency, list_factor, defect: Some((defect, 1.0)), ..Profile::default() };
        server.set_faults(Faults { all, ..Faults::default() });
        start_a_node(&server).await.failed("the store is not safe");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_passes_its_checks_on_a_store_whose_listings_outlast_the_limit_on_a_read() {
    let server = Server::start().await;
    let (latency, list_factor) = (Some(Latency::between(20, 20)), Some(300));
    let all = Profile { latency, list_factor, ..Profile::default() };
    server.set_faults(Faults { all, ..Faults::default() });
    start_a_node(&server).await.failed("there is no cluster at");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_defect_that_only_the_doctor_can_see_stops_nodes_until_the_store_passes() {
    let server = Server::start().await;
    let (key_contains, defect) =
        ("/digests/33555432".into(), Some((Defect::IgnoresCondition, 1.0)));
    examine(&server, Profile { key_contains, defect, ..Profile::default() })
        .await
        .failed("NOT SAFE");
    start_a_node(&server).await.failed("overwrite an object");

    examine(&server, Profile::default()).await.ok();
    let _cluster = Cluster::start_on(Some(server.at(LOCATION)), 1, &[]).await;
    let store = store(&server.at(LOCATION));
    // A hedged PUT of another check may land after its deletion. Those of the races are sent once.
    until_true("the starts have cleaned up", async || {
        let left = store.list("probes/", None, 1000).await.unwrap();
        left.iter().all(|listed| !listed.key.contains("/races/"))
    })
    .await;
}
