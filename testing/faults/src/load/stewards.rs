//! The [stewards](freshet_steward). They also send late duplicates of calls that have been answered.

use freshet_steward::Change;
use futures::future::join_all;
use rand::seq::IndexedRandom;
use tokio::time::sleep;

use super::Clients;
use crate::check::Stewards;
use crate::record::{Micros, SECOND};
use crate::request::Request;
use crate::session::{BACKOFF, PATIENCE};

const STEWARDS: usize = 6;
/// For how long a call is resent, and then duplicated. Twice this is well inside a receipt's five minutes.
const LONGEST: Micros = 90 * SECOND;

pub(super) async fn run(clients: &Clients<'_>) {
    let work = async |index: usize| {
        while clients.go_on_after(0..500).await {
            tend_a_pair(clients, index.is_multiple_of(2).then(|| format!("key-{index}"))).await;
        }
    };
    join_all((0..STEWARDS).map(work)).await;
}

/// Stops as soon as it cannot tell whether a change was applied.
async fn tend_a_pair(clients: &Clients<'_>, customer_key: Option<String>) -> Option<()> {
    let session = clients.session;
    let mut names = [(); 2].map(|()| format!("{}-steward-{}", session.setup.run, session.stamp()));
    let (mut known, mut calls) = (Stewards::default(), Vec::new());
    let insist = async |known: &mut Stewards, name: &str, request: &Request| {
        let give_up = session.now() + LONGEST;
        while session.now() < give_up {
            let exchange = session.send(name, request, 2 * PATIENCE).await;
            // The check of the record reports what was wrong.
            known.follow(&exchange).ok()?;
            if Stewards::is_settled_by(&exchange) {
                return Some(());
            }
            sleep(BACKOFF).await;
        }
        None
    };
    while clients.go_on_after(0..500).await {
        names.rotate_left(rand::random_bool(0.3).into());
        calls.retain(|(sent, _, _)| session.now() < sent + LONGEST);
        let [name, other] = names.clone();
        let duplicate = calls.choose(&mut rand::rng()).filter(|_| rand::random_bool(0.25)).cloned();
        let (_, name, request) = duplicate.unwrap_or_else(|| {
            let (id, key) = (rand::random_range(0..4), session.stamp());
            let mut all = Change::choices(id, key, &known.table(&name), &known.table(&other));
            all.retain(|it| *it != Change::CopyInBackground);
            let change = all[rand::random_range(0..all.len())];
            let request = Request::Tend { change, key, other, customer_key: customer_key.clone() };
            calls.push_mut((session.now(), name, request)).clone()
        });
        insist(&mut known, &name, &request).await?;
        for name in &names {
            insist(&mut known, name, &Request::Inspect).await?;
            insist(&mut known, name, &Request::Metadata).await?;
        }
    }
    Some(())
}
