//! One replica's measured recall, for each vector attribute.
//!
//! A query waits for no lock here and allocates nothing: it reads an atomic number, and adds
//! to a few others. Audits publish it from behind a lock. An attribute takes no memory until it
//! has a query whose answer was not exact.

use std::sync::OnceLock;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use freshet_model::request::limits::MAX_VECTORS_EVER;
use freshet_model::{MeasuredRecall, Schema, VectorAttribute, VectorId};
use freshet_storage::head::Generation;
use parking_lot::Mutex;

use super::budget::{bid, ticket};
use super::class::QueryClass;
use super::evidence::Evidence;

/// The measured recall weighs each class by its share of about this many recent queries.
const TRAFFIC_MEMORY: f32 = 4096.0;
/// With fewer audits than this, a low figure may be only bad luck.
const TRUSTED_AUDITS: u64 = 32;

/// Queries are counted by class, and after those come the ones whose answer was exact.
const EXACT: usize = QueryClass::COUNT;
/// The classes before this one are those that a target binds. This one is reported apart.
const UNBOUND: usize = QueryClass::WITH_CLUSTER_SHARE.number();

/// What an audit is evidence about.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Subject {
    pub generation: Generation,
    pub attribute: VectorId,
    pub class: QueryClass,
}

/// What one replica has measured of the recall of its queries.
#[derive(Default)]
pub(crate) struct Measurements {
    /// What the evidence is about. Its lock is taken before an attribute's.
    generation: Mutex<Generation>,
    attributes: [OnceLock<Box<Attribute>>; MAX_VECTORS_EVER],
}

struct Attribute {
    classes: [Class; EXACT + 1],
    learned: Mutex<Learned>,
}

/// What a query reads and writes of its own class.
#[derive(Default)]
struct Class {
    /// Since they were last added to the traffic.
    queries: AtomicU32,
    /// The number of the next query's [`ticket`]. It wraps.
    tickets: AtomicU32,
    /// The bits of its [`bid`].
    bid: AtomicU32,
}

#[derive(Default)]
struct Learned {
    classes: [Evidence; QueryClass::COUNT],
    /// Each class's recent queries.
    traffic: [f32; EXACT + 1],
    /// What an audit has lately cost.
    cost: Duration,
}

impl Measurements {
    /// Counts an `ANN` query whose answer was exact.
    pub fn count_exact_query(&self, attribute: VectorId) {
        if let Some(attribute) = self.known(attribute) {
            attribute.classes[EXACT].queries.fetch_add(1, Relaxed);
        }
    }

    /// Counts an approximate query. If it may be audited, this gives the highest price that it
    /// [would pay](super::Budget::accepts).
    pub fn count_query(&self, id: VectorId, class: QueryClass) -> Option<f32> {
        let class = &self.attribute(id).classes[class.number()];
        class.queries.fetch_add(1, Relaxed);
        let offer =
            f32::from_bits(class.bid.load(Relaxed)) / ticket(class.tickets.fetch_add(1, Relaxed));
        (offer >= 1.0).then_some(offer)
    }

    pub fn generation(&self) -> Generation {
        *self.generation.lock()
    }

    /// Takes in an audit that found `recall`, and took `cost`.
    pub fn add(&self, subject: Subject, recall: f32, cost: Duration) {
        let generation = self.generation.lock();
        if *generation != subject.generation {
            return;
        }
        let attribute = self.attribute(subject.attribute);
        let mut learned = attribute.learned.lock();
        attribute.update_traffic(&mut learned);
        learned.cost = (3 * learned.cost + cost) / 4;
        learned.classes[subject.class.number()].add(recall);
        attribute.publish(&learned);
    }

    /// A new generation has other rows, so it starts afresh.
    pub fn follow(&self, generation: Generation) {
        let mut known = self.generation.lock();
        if generation > *known {
            *known = generation;
            self.attributes.iter().filter_map(OnceLock::get).for_each(|it| it.forget());
        }
    }

    /// What audits have shown of each of `schema`'s vector attributes.
    pub fn measured(&self, schema: &Schema) -> Vec<MeasuredRecall> {
        let describe = |(id, vector): (VectorId, &VectorAttribute)| {
            let (recall, audits) = self.known(id).map_or((None, 0), Attribute::measure);
            let unbound = self.known(id).map(|it| it.learned.lock().classes[UNBOUND].clone());
            let unbound = unbound.filter(|it| it.audits > 0);
            MeasuredRecall {
                attribute: vector.name.clone(),
                target: vector.target(),
                recall,
                audits,
                with_cluster_share: unbound.map(|it| (rounded(it.recall.into()), it.audits)),
            }
        };
        schema.live_vectors().map(describe).collect()
    }

    /// The lowest measured recall of the attributes that have had enough audits to tell.
    pub fn lowest_recall(&self) -> Option<f64> {
        let measured = self.attributes.iter().filter_map(OnceLock::get).map(|it| it.measure());
        let trusted = measured.filter(|&(_, audits)| audits >= TRUSTED_AUDITS);
        trusted.filter_map(|(recall, _)| recall).reduce(f64::min)
    }

    /// The least by which a class is above the target of its attribute in `schema`, or 1 if none has had
    /// enough audits. Each class counts alone, so that many easy queries do not hide a few hard ones.
    pub fn margin(&self, schema: &Schema) -> f64 {
        let of_attribute = |(id, vector): (VectorId, &VectorAttribute)| {
            let learned = self.known(id)?.learned.lock();
            let trusted =
                learned.classes[..UNBOUND].iter().filter(|it| it.audits >= TRUSTED_AUDITS);
            trusted.map(|it| f64::from(it.recall) - vector.target().share()).reduce(f64::min)
        };
        schema.live_vectors().filter_map(of_attribute).fold(1.0, f64::min)
    }

    fn known(&self, id: VectorId) -> Option<&Attribute> {
        self.attributes[usize::from(id.0)].get().map(Box::as_ref)
    }

    fn attribute(&self, id: VectorId) -> &Attribute {
        self.attributes[usize::from(id.0)].get_or_init(Attribute::new)
    }
}

impl Attribute {
    fn new() -> Box<Self> {
        let attribute = Box::new(Self {
            classes: std::array::from_fn(|_| Class::default()),
            learned: Mutex::default(),
        });
        attribute.forget();
        attribute
    }

    fn forget(&self) {
        let mut learned = self.learned.lock();
        self.update_traffic(&mut learned);
        *learned = Learned::default();
        self.publish(&learned);
    }

    /// Lets queries see how much their class wants an audit.
    fn publish(&self, Learned { classes, cost, .. }: &Learned) {
        for (class, evidence) in self.classes.iter().zip(classes) {
            class.bid.store(bid(evidence.eagerness(), *cost).to_bits(), Relaxed);
        }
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
        let classes = learned.classes[..UNBOUND].iter().zip(learned.traffic);
        for (evidence, traffic) in classes.filter(|(evidence, _)| evidence.audits > 0) {
            lost += traffic * (1.0 - evidence.recall);
            audited_traffic += traffic;
            audits += evidence.audits;
        }
        let approximate: f32 = learned.traffic[..UNBOUND].iter().sum();
        let approximate_share = approximate / (approximate + learned.traffic[EXACT]);
        let recall = 1.0 - f64::from(approximate_share * lost / audited_traffic);
        ((audited_traffic > 0.0).then(|| rounded(recall)), audits)
    }
}

fn rounded(recall: f64) -> f64 {
    (recall * 1e3).round() / 1e3
}
