//! Followers that come and go at random, and clients that query them directly.
//!
//! A router chooses a follower only when that pays, which in a small run is seldom. So these clients
//! go round the router. They also ask the owner straight after a follower, since a follower that
//! shows a write too early is found out only by a later read that lacks it.

use std::time::Duration;

use tokio::time::sleep;

use super::Workload;
use crate::client::Attempt;
use crate::reference::Operation;

const UNFOLLOW_CHANCE: f64 = 0.15;

impl Workload {
    /// Goes on until `end`. The followers that are left then must hinder none of the aftermath.
    pub(super) async fn shuffle_followers(&self, end: Duration) {
        let fleet = &self.client.fleet;
        let (world, Some(gap)) = (&fleet.world, self.plan().follow_gap) else { return };
        while world.now() < end {
            let (node, namespace) = (self.client.any_node(), self.choose_namespace());
            if world.dice.chance(UNFOLLOW_CHANCE) {
                fleet.unfollow(node, &namespace);
            } else {
                // The owner that it is told of may be the wrong one.
                let mut owners = fleet.holders(&namespace).repeat(3);
                owners.push(self.client.any_node());
                fleet.follow(node, &namespace, world.dice.pick(&owners));
            }
            sleep(world.dice.millis(0..=gap.as_millis() as u64 * 2)).await;
        }
    }

    /// Has `node` answer as a follower, and if it does, has the owners answer too.
    pub(super) async fn read_follower(
        &self,
        node: usize,
        namespace: &str,
        read: Operation,
        patience: Duration,
    ) {
        let client = &self.client;
        let attempt = client.try_follower(node, namespace, read.clone(), patience).await;
        if matches!(attempt, Attempt::Answered(_)) && self.dice().chance(0.3) {
            let owners = client.fleet.holders(namespace).into_iter();
            let ask = |owner| client.try_once(owner, namespace, read.clone(), patience);
            futures::future::join_all(owners.map(ask)).await;
        }
    }
}
