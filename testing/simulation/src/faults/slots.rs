//! Faults at the two keys of a log slot: one is lost, damaged or late, or both seals are lost.
//!
//! None takes the last copy of an entry that counts, so no request may fail for them.

use std::time::Duration;

use freshet_storage::head::Head;
use freshet_storage::paths::Side;
use freshet_storage::position::Position;
use tokio::time::sleep;

use super::Strike;
use crate::world::{Obstructed, Obstruction, Phase, Place, Step, ms};

/// For a PUT to land, or a write to get that far.
const LANDING_TIME: Duration = ms(700);
const TAKEOVER_TIME: Duration = ms(5_000);

impl Strike {
    /// Loses or damages one key of several slots, at random moments.
    pub(super) async fn spoil_keys(&self) {
        let (world, dice) = (self.world(), &self.world().dice);
        for _ in 0..dice.within(1..=10) {
            let slots = world.storage.whole_slots(&self.name());
            if let Some(&last) = slots.last() {
                let (slot, side) = (dice.pick(&[last, dice.pick(&slots)]), dice.pick(&Side::BOTH));
                self.spoil(slot, side);
            }
            sleep(dice.span(ms(400))).await;
        }
    }

    /// Stages a race for the owner's next slot. Nothing is indexed meanwhile, so the slot stays in use.
    pub(super) async fn split_slot(&self) {
        let Some(slot) = self.world().storage.next_mirrored_slot(&self.name()) else { return };
        let dice = &self.world().dice;
        let (_jobs, side) = (self.hold_all(Step::Job, None), dice.pick(&Side::BOTH));
        // They have to read the bucket.
        let deafen =
            |victim| Self { victim, ..self.clone() }.block(vec![Step::Question, Step::Feed], true);
        let _deaf = Vec::from_iter(self.fleet.followers(&self.namespace).into_iter().map(deafen));
        match dice.within(0..=3) {
            0 => self.lose_acknowledged_key(slot, side).await,
            1 => self.delay_one_key(slot, side).await,
            2 => self.land_beside_seal(slot, side).await,
            _ => self.lose_seals(slot, side).await,
        }
        self.ask_around().await;
    }

    /// Nobody has read the entry yet.
    async fn lose_acknowledged_key(&self, slot: Position, side: Side) {
        let reads = self.hold_all(Step::LogRead, None);
        self.start_write().await;
        if self.world().storage.whole_slots(&self.name()).contains(&slot) {
            self.spoil(slot, side);
        }
        drop(reads);
        self.ask_around().await;
    }

    /// A successor comes while the entry has one key, which is lost before or after that.
    async fn delay_one_key(&self, slot: Position, late: Side) {
        let (storage, name) = (&self.world().storage, self.name());
        let _late = self.hold_key(Step::Append, slot, late);
        self.start_write().await;
        if self.world().dice.chance(0.4) && !self.is_filled(slot, late) {
            self.spoil(slot, late.other());
        }
        let _unaware = self.replace_owner();
        if self.await_successor(slot).await && !storage.is_sealed(&late.key(&name, slot)) {
            self.spoil(slot, late.other());
            self.replace_successor().await;
        }
    }

    /// The entry gets one key, after a seal has got the other. It loses that key once it has been shown.
    async fn land_beside_seal(&self, slot: Position, sealed: Side) {
        let loser = self.hold_key(Step::Append, slot, sealed);
        let [entry, seal] =
            [Step::Append, Step::Seal].map(|it| self.hold_key(it, slot, sealed.other()));
        self.start_write().await;
        let _unaware = self.replace_owner();
        self.world().wait_for(TAKEOVER_TIME, || self.is_filled(slot, sealed)).await;
        self.ask_around().await;
        drop(entry);
        if self
            .world()
            .wait_for(LANDING_TIME, || self.is_filled(slot, sealed.other()))
            .await
            .is_some()
        {
            metrics::counter!("entries beside a seal").increment(1);
        }
        // The successor's repair goes to the sealed key too.
        drop((seal, loser));
        let key = sealed.other().key(&self.name(), slot);
        if self.await_successor(slot).await && !self.world().storage.is_sealed(&key) {
            if self.spoil(slot, sealed.other()) {
                self.check_spare(slot, sealed);
            }
            self.replace_successor().await;
        }
    }

    /// Few runs go on to replay the slot, so this does not wait for a request to fail.
    fn check_spare(&self, slot: Position, sealed: Side) {
        let counts =
            |head: Head| head.position <= slot && head.recorded_ends().of(slot.epoch) > Some(slot);
        if self.head().is_some_and(counts)
            && self.world().storage.is_sealed(&sealed.key(&self.name(), slot))
        {
            assert!(
                self.is_filled(slot, Side::Spare),
                "the entry at {slot:?} counts, and had one copy"
            );
        }
    }

    /// The entry arrives after a takeover, and finds that one seal or both have gone.
    async fn lose_seals(&self, slot: Position, side: Side) {
        let (world, name) = (self.world(), self.name());
        let late = Side::BOTH.map(|side| self.hold_key(Step::Append, slot, side));
        self.start_write().await;
        let _unaware = self.replace_owner();
        let key = Side::Primary.key(&name, slot);
        if !self.await_successor(slot).await
            || !world.storage.is_sealed(&key)
            || !world.storage.may_spoil(&name, slot)
        {
            return;
        }
        drop(late);
        if world.dice.chance(0.6) {
            world.storage.overwrite_one(&side.key(&name, slot), None);
            metrics::counter!("seals lost", "keys" => "one").increment(1);
            return self.replace_successor().await;
        }
        let seal = world.storage.read(&key);
        world.storage.overwrite(&key, None);
        metrics::counter!("seals lost", "keys" => "both").increment(1);
        // Only for long enough that the PUTs land. A listing would rightly report such an entry as damage.
        sleep(ms(1)).await;
        world.storage.overwrite(&key, seal);
        sleep(LANDING_TIME).await;
    }

    /// Loses or damages one key, unless the slot has been harmed before. Says whether it did.
    fn spoil(&self, slot: Position, side: Side) -> bool {
        let (world, name) = (self.world(), self.name());
        let is_first_harm = self.is_filled(slot, side) && world.storage.may_spoil(&name, slot);
        if is_first_harm {
            let bytes = world.dice.pick(&[None, None, Some(7), Some(300)]);
            tracing::info!(?slot, ?side, ?bytes, "a key is spoilt");
            world.storage.spoil(&side.key(&name, slot), bytes);
            let how = if bytes.is_some() { "damaged" } else { "lost" };
            metrics::counter!("log keys", "how" => how).increment(1);
        }
        is_first_harm
    }

    async fn start_write(&self) {
        self.workload.upsert_soon(self.victim, &self.namespace);
        sleep(LANDING_TIME).await;
    }

    /// The victim does not hear of that until the result is dropped.
    fn replace_owner(&self) -> impl Sized + use<> {
        let (world, place) = (self.world(), Place::Process(self.victim));
        let unaware = (world.sever(place, Place::Processes), world.cut(Place::Roster, place));
        self.evict_victim();
        unaware
    }

    /// Whether a node has come to serve a later epoch than that of `slot`.
    async fn await_successor(&self, slot: Position) -> bool {
        let is_served = |head: Head| head.epoch > slot.epoch && self.is_served_under(&head);
        self.world().wait_for(TAKEOVER_TIME, || self.head().is_some_and(is_served)).await.is_some()
    }

    fn is_served_under(&self, head: &Head) -> bool {
        self.fleet.addresses().filter_map(|address| self.fleet.node(address)).any(|node| {
            let namespaces = node.namespaces();
            namespaces.context().cluster.view().me == head.owner && namespaces.owns(&self.name())
        })
    }

    /// Has the log replayed once more, after the successor has changed and shown the rows.
    async fn replace_successor(&self) {
        let mut holders = self.fleet.holders(&self.namespace).into_iter();
        let Some(victim) = holders.find(|node| *node != self.victim) else { return };
        let successor = Self { victim, ..self.clone() };
        successor.start_write().await;
        self.ask_around().await;
        let Some(head) = self.head() else { return };
        successor.evict_victim();
        self.await_successor(head.epoch.start()).await;
    }

    /// Queries the owners, and then the followers.
    async fn ask_around(&self) {
        for nodes in [self.fleet.holders(&self.namespace), self.fleet.followers(&self.namespace)] {
            nodes.into_iter().for_each(|node| self.workload.ask_soon(node, &self.namespace));
            sleep(LANDING_TIME).await;
        }
    }

    fn is_filled(&self, slot: Position, side: Side) -> bool {
        self.world().storage.read(&side.key(&self.name(), slot)).is_some()
    }

    fn hold_key(&self, step: Step, slot: Position, side: Side) -> Vec<Obstructed> {
        self.hold_all(step, Some(side.key(&self.name(), slot)))
    }

    /// Holds back such requests of every process.
    fn hold_all(&self, step: Step, key: Option<String>) -> Vec<Obstructed> {
        let hold = |sender| {
            let (steps, key, phase) = (vec![step], key.clone(), Phase::Before);
            self.world().obstruct(Obstruction { sender, steps, key, phase, fails: false })
        };
        self.fleet.addresses().map(hold).collect()
    }
}
