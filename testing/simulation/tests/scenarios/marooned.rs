//! An owner wakes after it was replaced, beside processes that may still vouch for it.

use super::*;

fn with_spare_sponsors(plan: &mut Plan) {
    (plan.nodes, plan.indexers, plan.sponsors) = (6, 0, 3);
    plan.weather = Weather::fair(2..=5);
}

/// Gives the owner and its sponsors.
async fn create_and_settle(client: &Client) -> (usize, Vec<usize>) {
    create(client).await;
    sleep(ms(8_000)).await;
    let owner = client.fleet.holders(NAME)[0];
    (owner, client.fleet.world.sponsors_of(owner).unwrap().0)
}

/// The `group`, whose first is the owner, is cut off, and is frozen while a row is deleted.
async fn maroon_and_read(client: &Client, group: &[usize]) {
    let (fleet, world) = (&client.fleet, &client.fleet.world);
    let outside = Vec::from_iter(fleet.addresses().filter(|it| !group.contains(it)));
    let maroon = |it: &usize| {
        let places = outside.iter().map(|it| Place::Process(*it)).chain([Place::Bucket]);
        let cuts = Vec::from_iter(places.map(|place| world.sever(Place::Process(*it), place)));
        (cuts, fleet.computer(*it).unwrap().freeze())
    };
    let (_cuts, frozen): (Vec<_>, Vec<_>) = group.iter().map(maroon).unzip();
    world.evict(group[0]);
    sleep(ms(10_000)).await;
    succeed(client, outside[0], remove(1)).await;
    drop(frozen);
    let read = client.attempt(group[0], NAME, &READ, None, ms(1_000)).await;
    assert!(!matches!(read, Attempt::Answered(_)), "a replaced owner answered: {read:?}");
}

/// Maroons the owner amid the swap that replaces a sponsor, with all but two whom the roster names.
async fn maroon_while_replacing(client: &Client, has_landed: bool) {
    let (fleet, world) = (&client.fleet, &client.fleet.world);
    let (owner, before) = create_and_settle(client).await;
    let catch = world.catch_change_of_sponsors(owner, has_landed);
    let catch = tokio::time::timeout(ms(20_000), catch);
    let (leaver, cluster) = (fleet.computer(before[0]).unwrap(), fleet.cluster(before[0]).unwrap());
    let withdrawal = leaver.host().spawn(async move { cluster.set_weight(0).await });
    // A swap that is to be held back must be the owner's own, so no peer may make it meanwhile.
    let refuse = |it| (!has_landed && it != owner).then(|| world.refuse_roster_swaps(it));
    let withdrawal = async {
        let _others = Vec::from_iter(fleet.addresses().filter(|it| *it != before[0]).map(refuse));
        withdrawal.await;
        Vec::from_iter(fleet.addresses().map(refuse))
    };
    let (held, refusals) = futures::join!(catch, withdrawal);
    let _held = held.unwrap();
    drop(refusals);
    let named = world.sponsors_of(owner).unwrap().0;
    let is_inside = |it: &usize| *it != owner && (*it == before[1] || !named.contains(it));
    let group = Vec::from_iter([owner].into_iter().chain(fleet.addresses().filter(is_inside)));
    maroon_and_read(client, &group).await;
}

#[test]
fn an_owner_counts_no_sponsor_that_its_unanswered_swap_has_dropped() {
    tell(with_spare_sponsors, async |client| maroon_while_replacing(client, true).await);
}

#[test]
fn an_owner_counts_no_sponsor_that_its_unanswered_swap_would_add() {
    tell(with_spare_sponsors, async |client| maroon_while_replacing(client, false).await);
}
