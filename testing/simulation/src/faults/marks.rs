//! A fault that ends an owner while only its sponsors know how far its log goes.
//!
//! To lose those entries as well would fail requests, which no run may. So it checks what would show that loss.

use std::time::Duration;

use freshet_storage::lineage::floor::Floor;
use freshet_storage::log::Record;
use freshet_storage::paths::{self, Side};
use freshet_storage::position::Position;
use tokio::time::sleep;

use super::Strike;
use crate::world::{Obstructed, Obstruction, Phase, Step, ms};

/// For a write to be acknowledged. Two must fit in the second by which the floor may lag.
const WRITE_TIME: Duration = ms(350);
/// No evidence of an end counts so soon after an eviction, even on a fast clock. So a claim has
/// the word of enough sponsors, whatever else has been struck.
const BEFORE_EVIDENCE: Duration = ms(3_400);

impl Strike {
    /// Holds the floor back under a few writes, and has the owner replaced while a sponsor may go too.
    pub(super) async fn outrun_floor(&self) {
        let (world, dice) = (self.world(), &self.world().dice);
        let is_held = |it: &usize| *it == self.victim || dice.chance(0.7);
        let held =
            Vec::from_iter(self.fleet.addresses().filter(is_held).map(|it| self.hold_floor(it)));
        for _ in 0..2 {
            self.workload.upsert_soon(self.victim, &self.namespace);
            sleep(WRITE_TIME).await;
        }
        let (Some(applied), Some((sponsors, _))) = (self.applied(), world.sponsors_of(self.victim))
        else {
            return;
        };
        let sponsor = (!sponsors.is_empty()).then(|| dice.pick(&sponsors));
        let lose_sponsor = async {
            match (sponsor.filter(|it| *it != self.victim), dice.within(0..=5)) {
                (Some(it), 0) => self.crash(&[it]).await,
                (Some(it), 1) => self.stop(it).await,
                (Some(it), 2) => world.evict(it),
                _ => {}
            }
        };
        let lose_owner = self.probed(async {
            sleep(dice.pick(&[Duration::ZERO, dice.span(ms(1_000))])).await;
            match dice.within(0..=2) {
                0 => self.crash(&[self.victim]).await,
                1 => self.depose().await,
                _ => self.evict_victim(),
            }
        });
        let check = async {
            self.check_next_claim(applied).await;
            drop(held);
        };
        tokio::join!(biased; check, lose_sponsor, lose_owner);
    }

    fn hold_floor(&self, sender: usize) -> Obstructed {
        let (steps, key) = (vec![Step::FloorWrite], Some(paths::floor(&self.name())));
        self.world().obstruct(Obstruction {
            sender,
            steps,
            key,
            phase: Phase::Before,
            fails: false,
        })
    }

    /// How far the victim, a member and the owner, had applied the log when it sent its last entry.
    fn applied(&self) -> Option<Position> {
        let (storage, name, head) = (&self.world().storage, self.name(), self.head()?);
        let me = self.fleet.cluster(self.victim)?.view().me?;
        let is_member = storage.roster()?.members.iter().any(|it| it.incarnation == me);
        head.owner.filter(|owner| is_member && *owner == me)?;
        let slot = *storage.whole_slots(&name).last().filter(|it| it.epoch == head.epoch)?;
        let body = storage.read(&Side::Primary.key(&name, slot))?;
        let applied = Record::decode_stored(&body, &name, slot).ok()?.confirms();
        (applied > head.epoch.start()).then_some(applied)
    }

    async fn check_next_claim(&self, applied: Position) {
        let (world, name) = (self.world(), self.name());
        let claim = || self.head().filter(|it| it.epoch > applied.epoch);
        world.wait_for(BEFORE_EVIDENCE, || claim().is_some()).await;
        let Some(head) = claim() else { return };
        let floor = world.storage.read(&paths::floor(&name));
        let floor = floor.and_then(|it| Floor::decode(&it, &name).ok()).map(|it| it.applied);
        metrics::counter!("claims ahead of the floor").increment((floor < Some(applied)).into());
        assert!(
            floor.max(Some(head.confirmed_end())) >= Some(applied),
            "nothing would show the loss of the entries before {applied:?}"
        );
    }
}
