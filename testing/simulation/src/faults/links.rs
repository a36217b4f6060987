//! Sends requests the long way round.
//!
//! A router goes through a third node only while its calls to the owner *fail*. A cut makes them
//! hang instead, so without this fault hardly any request would be relayed.

use tokio::time::sleep;

use super::Strike;
use crate::world::{Passage, Phase, Step, ms};

impl Strike {
    /// Keeps some nodes from connecting to the victim, and loses replies to their other calls.
    pub(super) async fn force_detour(&self) {
        let (world, mut routers) = (self.world(), self.fleet.node_addresses());
        routers.retain(|node| *node != self.victim);
        if routers.len() < 2 {
            return;
        }
        let relay = world.dice.pick(&routers);
        routers.retain(|node| *node != relay);
        let links: Vec<_> = routers.iter().map(|&it| world.break_link(it, self.victim)).collect();
        let lose_replies = async {
            loop {
                let routers = routers.clone();
                let is_relayed =
                    move |it: &Passage| it.step == Step::Forward && routers.contains(&it.sender);
                if let Some(caught) = world.trap(Phase::After, is_relayed).await {
                    caught.fail();
                    metrics::counter!("replies lost on a detour").increment(1);
                }
                sleep(world.dice.span(ms(300))).await;
            }
        };
        let fault = async {
            tokio::select! {
                biased;
                () = self.linger() => {}
                () = lose_replies => {}
            }
            // Not after the probe, which may be waiting for these links.
            drop(links);
        };
        self.probed(fault).await;
    }
}
