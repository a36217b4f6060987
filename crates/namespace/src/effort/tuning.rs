//! One replica's efforts, for each vector attribute, target and class of query.
//!
//! A query waits for no lock here and allocates nothing: it reads a row of atomic numbers, and adds
//! to a few others. Audits publish that row from behind a lock. An attribute takes no memory until it
//! has a hint, or a query whose answer was not exact.

use std::sync::OnceLock;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU8, AtomicU32};
use std::time::Duration;

use bytes::Bytes;
use freshet_model::request::limits::MAX_VECTORS;
use freshet_model::{MeasuredRecall, RecallTarget, Schema, VectorAttribute, VectorId};
use freshet_search::{Effort, Efforts, QueryClass};
use freshet_storage::head::{Generation, Head};
use parking_lot::Mutex;
use tokio::sync::Notify;

use super::budget::{bid, ticket};
use super::controller::Controller;
use super::drift::{AtomicF32, Drift};
use super::evidence::Audit;
use super::hint::{self, Hint};
use super::steps::usual_steps;

/// The measured recall weighs each class by its share of about this many recent queries.
const TRAFFIC_MEMORY: f32 = 4096.0;
/// With fewer audits than this, a low figure may be only bad luck.
const TRUSTED_AUDITS: u64 = 32;

/// While nothing is known, a busy node makes this much more than the usual effort.
const BUSY_STEPS_ABOVE_USUAL: u8 = 2;

/// Queries are counted by class, and after those come the ones whose answer was exact.
const EXACT: usize = QueryClass::COUNT;

/// What an audit is evidence about.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Subject {
    pub generation: Generation,
    pub attribute: VectorId,
    pub class: QueryClass,
}

/// What one replica has learned of the effort that its queries need.
#[derive(Default)]
pub(crate) struct Tuning {
    /// What the evidence is about. Its lock is taken before an attribute's.
    generation: Mutex<Generation>,
    attributes: [OnceLock<Box<Attribute>>; MAX_VECTORS],
    changed: Notify,
}

struct Attribute {
    /// By target, and then by class.
    steps: [[AtomicU8; QueryClass::COUNT]; RecallTarget::COUNT],
    /// Whether those are the starting efforts, for want of audits.
    is_starting: AtomicBool,
    classes: [Class; EXACT + 1],
    drift: Drift,
    learned: Mutex<Learned>,
}

/// What a query reads and writes of its own class.
#[derive(Default)]
struct Class {
    /// Since they were last added to the traffic.
    queries: AtomicU32,
    /// The number of the next query's [`ticket`]. It wraps.
    tickets: AtomicU32,
    bid: AtomicF32,
}

struct Learned {
    controller: Controller,
    /// Each class's recent queries.
    traffic: [f32; EXACT + 1],
    /// What an audit has lately cost.
    cost: Duration,
}

impl Tuning {
    /// What a search of `attribute` should make, to hold `target`.
    pub fn efforts(&self, attribute: VectorId, target: RecallTarget) -> Efforts {
        let Some(attribute) = self.known(attribute) else {
            return Efforts::start(target.share() as f32);
        };
        let mut efforts = Efforts::uniform(Effort::FULL);
        for (class, step) in QueryClass::all().zip(&attribute.steps[target.number()]) {
            efforts[class] = Effort::from_step(step.load(Relaxed).into());
        }
        efforts
    }

    /// The same, on a node whose searches are waiting for threads.
    ///
    /// The starting effort is only a precaution, and costs up to ten times the usual. It could overload
    /// the node, and so starve the very audits that would end it. An effort that audits have called for
    /// is never cut.
    pub fn efforts_when_busy(&self, attribute: VectorId, target: RecallTarget) -> Efforts {
        let mut efforts = self.efforts(attribute, target);
        if self.known(attribute).is_none_or(|known| known.is_starting.load(Relaxed)) {
            for class in QueryClass::all() {
                let step = usual_steps(class)[target.number()] + BUSY_STEPS_ABOVE_USUAL;
                efforts[class] = efforts[class].min(Effort::from_step(step.into()));
            }
        }
        efforts
    }

    /// Counts an `ANN` query whose answer was exact.
    pub fn count_exact_query(&self, attribute: VectorId) {
        if let Some(attribute) = self.known(attribute) {
            attribute.classes[EXACT].queries.fetch_add(1, Relaxed);
        }
    }

    /// Counts a query whose last row lay at `distance`. If it may be audited, this gives the highest
    /// price that it [would pay](super::Budget::accepts).
    pub fn count_query(&self, id: VectorId, class: QueryClass, distance: f32) -> Option<f32> {
        let attribute = self.attribute(id.0.into());
        let class = &attribute.classes[class.number()];
        if attribute.drift.add(distance) {
            attribute.heed_drift();
        }
        class.queries.fetch_add(1, Relaxed);
        let offer = class.bid.get() / ticket(class.tickets.fetch_add(1, Relaxed));
        (offer >= 1.0).then_some(offer)
    }

    pub fn generation(&self) -> Generation {
        *self.generation.lock()
    }

    /// Takes in an audit that took `cost`, and says whether it was a surprise.
    pub fn add(&self, subject: Subject, audit: &Audit, cost: Duration) -> bool {
        let generation = self.generation.lock();
        if *generation != subject.generation {
            return false;
        }
        let attribute = self.attribute(subject.attribute.0.into());
        let mut learned = attribute.learned.lock();
        attribute.update_traffic(&mut learned);
        learned.cost = (3 * learned.cost + cost) / 4;
        let is_surprise = learned.controller.add(subject.class, audit);
        if attribute.publish(&learned) {
            self.changed.notify_one();
        }
        is_surprise
    }

    /// Waits until audits have changed some effort, since the last such wait.
    pub async fn changed(&self) {
        self.changed.notified().await;
    }

    /// Follows a saved head. A new generation has other rows, so it starts afresh. The head's hint
    /// stands for every attribute that has not been audited here.
    pub fn follow(&self, head: &Head) {
        let mut generation = self.generation.lock();
        if head.generation < *generation {
            return;
        }
        if head.generation > std::mem::replace(&mut generation, head.generation) {
            self.attributes.iter().filter_map(OnceLock::get).for_each(|it| it.forget());
        }
        for (number, controller) in hint::decode(head.effort_hint.as_deref()) {
            let attribute = self.attribute(number);
            let mut learned = attribute.learned.lock();
            if !learned.controller.is_audited_here() {
                metrics::counter!("freshet_effort_hints_followed_total").increment(1);
                learned.controller = controller;
                attribute.publish(&learned);
            }
        }
    }

    /// The evidence, for a head of `generation` to store.
    pub fn hint(&self, generation: Generation) -> Option<Bytes> {
        hint::encode(&self.controllers(generation))
    }

    /// Whether the efforts differ enough from `head`'s hint to be worth a swap of their own.
    pub fn has_outgrown(&self, head: &Head) -> bool {
        let saved = hint::decode(head.effort_hint.as_deref());
        hint::differs_materially(&self.controllers(head.generation), &saved)
    }

    /// What audits have shown of each of `schema`'s vector attributes.
    pub fn measured(&self, schema: &Schema) -> Vec<MeasuredRecall> {
        let describe = |(id, vector): (VectorId, &VectorAttribute)| {
            let (recall, audits) = self.known(id).map_or((None, 0), Attribute::measure);
            MeasuredRecall {
                attribute: vector.name.clone(),
                target: vector.target(),
                recall,
                audits,
            }
        };
        VectorId::all().zip(&schema.vectors).map(describe).collect()
    }

    /// The lowest measured recall of the attributes that have had enough audits to tell.
    pub fn lowest_recall(&self) -> Option<f64> {
        let measured = self.attributes.iter().filter_map(OnceLock::get).map(|it| it.measure());
        let trusted = measured.filter(|&(_, audits)| audits >= TRUSTED_AUDITS);
        trusted.filter_map(|(recall, _)| recall).reduce(f64::min)
    }

    fn known(&self, id: VectorId) -> Option<&Attribute> {
        self.attributes[usize::from(id.0)].get().map(Box::as_ref)
    }

    fn attribute(&self, number: usize) -> &Attribute {
        self.attributes[number].get_or_init(Attribute::new)
    }

    fn controllers(&self, generation: Generation) -> Hint {
        let (ours, mut hint) = (self.generation.lock(), Hint::new());
        for (number, attribute) in self.attributes.iter().enumerate() {
            let Some(attribute) = attribute.get().filter(|_| *ours == generation) else { continue };
            let controller = &attribute.learned.lock().controller;
            if controller.classes().next().is_some() {
                hint.insert(number, controller.clone());
            }
        }
        hint
    }
}

impl Learned {
    fn nothing() -> Self {
        Self { controller: Controller::default(), traffic: [0.0; _], cost: Duration::ZERO }
    }
}

impl Attribute {
    fn new() -> Box<Self> {
        let attribute = Box::new(Self {
            steps: std::array::from_fn(|_| std::array::from_fn(|_| AtomicU8::default())),
            is_starting: AtomicBool::new(true),
            classes: std::array::from_fn(|_| Class::default()),
            drift: Drift::default(),
            learned: Mutex::new(Learned::nothing()),
        });
        attribute.forget();
        attribute
    }

    fn forget(&self) {
        let mut learned = self.learned.lock();
        self.update_traffic(&mut learned);
        *learned = Learned::nothing();
        self.drift.forget();
        self.publish(&learned);
    }

    /// If it cannot be heeded now, the next query raises it again.
    fn heed_drift(&self) {
        if let Some(mut learned) = self.learned.try_lock()
            && learned.controller.doubt()
        {
            metrics::counter!("freshet_query_drifts_total").increment(1);
            self.drift.forget();
            self.publish(&learned);
        }
    }

    /// Lets queries see what has been learned, and says whether any effort has changed.
    fn publish(&self, Learned { controller, cost, .. }: &Learned) -> bool {
        self.is_starting.store(controller.is_starting(), Relaxed);
        let mut has_changed = false;
        for class in QueryClass::all() {
            for (published, step) in self.steps.iter().zip(controller.steps(class)) {
                has_changed |= published[class.number()].swap(step, Relaxed) != step;
            }
            self.classes[class.number()].bid.set(bid(controller.eagerness(class), *cost));
        }
        has_changed
    }

    fn update_traffic(&self, learned: &mut Learned) {
        let added = self.classes.each_ref().map(|class| class.queries.swap(0, Relaxed) as f32);
        let kept = (-added.iter().sum::<f32>() / TRAFFIC_MEMORY).exp();
        for (traffic, added) in learned.traffic.iter_mut().zip(added) {
            *traffic = *traffic * kept + added;
        }
    }

    /// The mean recall, and the number of audits. Classes are audited at very different rates, so
    /// each counts by its traffic. One that has no audit yet is taken to be like the others.
    fn measure(&self) -> (Option<f64>, u64) {
        let mut learned = self.learned.lock();
        self.update_traffic(&mut learned);
        let (mut lost, mut audited_traffic, mut audits) = (0.0, 0.0, 0);
        for (class, evidence) in learned.controller.classes() {
            let traffic = learned.traffic[class.number()];
            lost += traffic * (1.0 - evidence.served_recall());
            audited_traffic += traffic;
            audits += evidence.audits();
        }
        let approximate_share = 1.0 - learned.traffic[EXACT] / learned.traffic.iter().sum::<f32>();
        let recall = 1.0 - f64::from(approximate_share * lost / audited_traffic);
        // A hint alone says nothing of the present queries.
        let is_known = learned.controller.is_audited_here() && audited_traffic > 0.0;
        (is_known.then(|| (recall * 1e3).round() / 1e3), audits)
    }
}
