//! Faults that leave a follower behind while its namespace moves on, and then query it.

use std::time::Duration;

use freshet_model::Name;
use freshet_storage::head::Head;
use freshet_storage::log::Record;
use freshet_storage::paths::{self, Part};
use freshet_storage::position::Position;
use tokio::time::sleep;

use super::ambush::Blow;
use super::{Fault, Strike};
use crate::world::{Obstructed, Obstruction, Phase, Place, Step, ms};

/// Queries that a follower gets when it is let out again.
const QUERIES_ON_RETURN: usize = 6;
const MAX_WAIT_FOR_COLLECTION: Duration = ms(4_000);

impl Strike {
    pub(super) async fn strike_follower(&self, fault: Fault) {
        let Some(follower) = self.at_follower() else { return };
        match fault {
            Fault::Deafen => follower.probed(follower.deafen()).await,
            Fault::Strand => follower.probed(follower.strand()).await,
            Fault::DeafenIntoAmbush => {
                let _deaf = follower.block(vec![Step::Question, Step::Feed], true);
                let step = self.world().dice.pick(&[Step::Deletion, Step::Creation]);
                follower.ambush(step, Blow::Delay).await;
            }
            Fault::Mislead => follower.mislead().await,
            _ => unreachable!("{fault:?} is not aimed at a follower"),
        }
    }

    async fn mislead(&self) {
        let Some(&owner) = self.fleet.holders(&self.namespace).first() else { return };
        let (world, owner) = (self.world(), Self { victim: owner, ..self.clone() });
        let fault = async {
            let _deaf =
                [self, &owner].map(|it| world.cut(Place::Roster, Place::Process(it.victim)));
            // It would find the successor in the head.
            let _heads = self.block(vec![Step::HeadRead, Step::HeadMiss], true);
            owner.evict_victim();
            self.linger().await;
        };
        owner.probed(fault).await;
    }

    /// The same strike, at a follower of a namespace that is in use now, if it has any.
    fn at_follower(&self) -> Option<Self> {
        let namespace = self.workload.choose_namespace();
        let followers = self.fleet.followers(&namespace);
        let victim = (!followers.is_empty()).then(|| self.world().dice.pick(&followers))?;
        Some(Self { namespace, victim, ..self.clone() })
    }

    /// The follower hears nothing from the owner, and perhaps reads the log only very slowly.
    async fn deafen(&self) {
        let dice = &self.world().dice;
        let steps = dice.pick(&[&[Step::Question, Step::Feed][..], &[Step::Feed]]).to_vec();
        let _deaf = self.block(steps, dice.chance(0.5));
        // Any questions that get through overlap, and each holds many namespaces and queries.
        let _late = self.world().delay_answers(self.victim, dice.millis(0..=200));
        for _ in 0..dice.within(0..=2) {
            let _slow = self.block(vec![Step::LogRead], false);
            self.linger().await;
        }
        self.linger().await;
    }

    /// The follower learns nothing at all for a while, in which the namespace may change owner.
    /// Then it gets back one way of proving its freshness, and is queried at once.
    async fn strand(&self) {
        let dice = &self.world().dice;
        let _feed = dice.chance(0.7).then(|| self.block(vec![Step::Feed], true));
        let mut questions = Some(self.block(vec![Step::Question], true));
        let mut heads = Some(self.block(vec![Step::HeadRead, Step::HeadMiss], true));
        let log = self.block(vec![Step::LogRead], true);
        self.linger().await;
        let may_ask = dice.chance(0.6);
        if dice.chance(0.7) {
            self.world().wait_for(MAX_WAIT_FOR_COLLECTION, || self.collected_end().is_some()).await;
            self.change_owner().await;
            self.seal_late();
        }
        drop(log);
        let _ = if may_ask { questions.take() } else { heads.take() };
        let query = async |_| {
            sleep(dice.millis(0..=300)).await;
            self.workload.query(self.victim, &self.namespace).await;
        };
        futures::future::join_all((0..QUERIES_ON_RETURN).map(query)).await;
        sleep(ms(1_000)).await;
    }

    async fn change_owner(&self) {
        let Some(&owner) = self.fleet.holders(&self.namespace).first() else { return };
        let epoch = || self.head().map(|head| head.epoch);
        let before = epoch();
        Self { victim: owner, ..self.clone() }.evict_victim();
        self.world().wait_for(ms(3_000), || epoch() != before).await;
    }

    /// A claimant that is slow enough seals a slot that a later owner has collected. That takes so
    /// many coincidences to happen in the very slot where a follower stands that it is done by hand.
    fn seal_late(&self) {
        let (Some(head), Some(end)) = (self.head(), self.collected_end()) else { return };
        if end.epoch < head.epoch {
            let key = Part::Log(end).key(&self.name());
            self.world().storage.overwrite(&key, Some(Record::Seal(end).encode()));
            metrics::counter!("late seals under a follower").increment(1);
        }
    }

    /// The first slot that the follower lacks, if it has been folded and deleted.
    fn collected_end(&self) -> Option<Position> {
        let (head, end) = (self.head()?, self.follower_end()?);
        let is_empty = self.world().storage.read(&Part::Log(end).key(&self.name())).is_none();
        (end < head.position && is_empty).then_some(end)
    }

    fn follower_end(&self) -> Option<Position> {
        let following = self.fleet.node(self.victim)?.namespaces().following();
        let follower = following.iter().find(|follower| follower.name == self.name())?;
        follower.replica.read(|state| state.end()).ok()
    }

    pub(super) fn head(&self) -> Option<Head> {
        Head::decode(&self.world().storage.read(&paths::head(&self.name()))?).ok()
    }

    pub(super) fn name(&self) -> Name {
        Name::new(&self.namespace).expect("the name is valid")
    }

    pub(super) fn block(&self, steps: Vec<Step>, fails: bool) -> Obstructed {
        let (sender, phase) = (self.victim, Phase::Before);
        self.world().obstruct(Obstruction { sender, steps, key: None, phase, fails })
    }
}
