//! How hard an approximate search tries, and the classes of query for which that is set apart.
//!
//! No fixed effort gives a stated recall on all data, so a namespace measures its own recall and
//! chooses. A mean over all its queries would let many easy ones hide a few hard ones. So a search
//! first goes as far as the least effort asks, names its [class](QueryClass) from what it has seen,
//! and then goes on with that class's effort.

use std::fmt;
use std::ops::{Index, IndexMut};
use std::sync::LazyLock;

/// The deviations that a search allows until it knows its class. If the class's effort allows more,
/// the search starts again, which costs little beside such an effort.
pub(crate) const FIRST_DEVIATIONS: f32 = 1.55;

/// For each step: the [confidence](crate::stopping) that ends a walk, and the deviations by which a
/// row's estimate may exceed the answer's for the row still to be measured in full.
const LADDER: [(f32, f32); 15] = [
    (3.1, 1.15),
    (3.5, 1.3),
    (3.9, 1.35),
    (4.3, 1.4),
    (4.7, 1.5),
    (5.1, FIRST_DEVIATIONS),
    (5.6, FIRST_DEVIATIONS),
    (6.1, FIRST_DEVIATIONS),
    (6.7, 1.8),
    (7.4, 1.9),
    (8.2, 2.0),
    (9.2, 2.1),
    (f32::INFINITY, 2.1),
    (f32::INFINITY, 2.6),
    (f32::INFINITY, 3.2),
];

/// A step on a ladder. Each finds more of the nearest rows than the last, and costs more.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Effort(u8);

impl Effort {
    /// The floor. It is just enough for ordinary queries on the easiest data that we have.
    pub const LEAST: Self = Self(0);
    /// Scores every matching code, and measures so many rows in full that it hardly ever errs.
    pub const FULL: Self = Self(LADDER.len() as u8 - 1);
    /// How many steps there are.
    pub const STEPS: usize = LADDER.len();

    /// Every step, from the least.
    pub fn ladder() -> impl DoubleEndedIterator<Item = Self> + Clone {
        (0..=Self::FULL.0).map(Self)
    }

    /// The effort at `step`, or the full one if the ladder is shorter.
    pub fn from_step(step: usize) -> Self {
        Self(step.min(Self::FULL.step()) as u8)
    }

    /// Its place on the ladder.
    pub fn step(self) -> usize {
        self.0.into()
    }

    pub(crate) fn confidence(self) -> f32 {
        LADDER[self.step()].0
    }

    pub(crate) fn deviations(self) -> f32 {
        LADDER[self.step()].1
    }
}

/// How much of an answer is lost when one cluster is missed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Depth {
    /// It has a row or two.
    Single,
    /// One cluster holds half of it, as when it is copies of one passage. To miss a better such
    /// cluster is to get nearly every row wrong.
    Concentrated,
    Ordinary,
    Deep,
}

/// The share of the rows around the query that its filter matches.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Density {
    Most,
    Some,
    Few,
}

/// How well centroids lead to the query's neighbours. They lead poorly to a rare word, since
/// passages are clustered by their subjects.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Guidance {
    Good,
    Fair,
    Poor,
}

const DEPTHS: [Depth; 4] = [Depth::Single, Depth::Concentrated, Depth::Ordinary, Depth::Deep];
const DENSITIES: [Density; 3] = [Density::Most, Density::Some, Density::Few];
const GUIDANCES: [Guidance; 3] = [Guidance::Good, Guidance::Fair, Guidance::Poor];

/// Queries that need about the same effort. A query's class does not depend on the efforts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct QueryClass {
    pub(crate) depth: Depth,
    pub(crate) density: Density,
    pub(crate) guidance: Guidance,
}

impl QueryClass {
    /// How many there are.
    pub const COUNT: usize = DEPTHS.len() * DENSITIES.len() * GUIDANCES.len();

    /// Every class, in the order of their numbers.
    pub fn all() -> impl Iterator<Item = Self> + Clone {
        (0..Self::COUNT).map(Self::from_number)
    }

    /// A number below [`Self::COUNT`].
    pub fn number(self) -> usize {
        (self.depth as usize * DENSITIES.len() + self.density as usize) * GUIDANCES.len()
            + self.guidance as usize
    }

    fn from_number(number: usize) -> Self {
        let rest = number / GUIDANCES.len();
        Self {
            depth: DEPTHS[rest / DENSITIES.len()],
            density: DENSITIES[rest % DENSITIES.len()],
            guidance: GUIDANCES[number % GUIDANCES.len()],
        }
    }

    /// Whether one missed cluster spoils an answer. Misses are then rare and large, so a few audits
    /// that have seen none show little.
    pub fn is_all_or_nothing(self) -> bool {
        matches!(self.depth, Depth::Single | Depth::Concentrated)
    }

    /// The step that gives a recall of about 0.95 on ordinary data (journal/search-effort.md).
    fn usual_step(self) -> usize {
        let for_depth = match self.depth {
            Depth::Single => 6,
            Depth::Concentrated => 7,
            Depth::Ordinary => 2,
            Depth::Deep => 1,
        };
        for_depth + if self.guidance == Guidance::Poor { 3 } else { 0 }
    }

    /// The step that gave that recall on the hardest queries that we have: single rare words.
    fn safe_step(self) -> usize {
        let for_depth = match self.depth {
            Depth::Single | Depth::Concentrated => 11,
            Depth::Ordinary => 10,
            Depth::Deep => 7,
        };
        for_depth + usize::from(self.guidance == Guidance::Poor)
    }
}

impl fmt::Display for QueryClass {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:?}/{:?}/{:?}", self.depth, self.density, self.guidance)
    }
}

/// An effort for each class of query.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Efforts([Effort; QueryClass::COUNT]);

impl Efforts {
    /// The same for every class.
    pub fn uniform(effort: Effort) -> Self {
        Self([effort; QueryClass::COUNT])
    }

    /// What gives a recall of `target` on all the data that we have tried. It costs several times
    /// what most data needs, so it is for a namespace of which nothing has been measured.
    pub fn start(target: f32) -> Self {
        Self::for_target(target, QueryClass::safe_step)
    }

    /// What gives that recall on ordinary data. It shows how the classes compare.
    pub fn usual(target: f32) -> Self {
        Self::for_target(target, QueryClass::usual_step)
    }

    /// The steps that `step_of` gives for a target of 0.95, raised for a higher one.
    fn for_target(target: f32, step_of: fn(QueryClass) -> usize) -> Self {
        // Two steps roughly halve what is missed.
        let halvings = (0.05 / (1.0 - target)).log2().max(0.0);
        let further = (2.0 * halvings).round() as usize;
        Self(std::array::from_fn(|number| {
            Effort::from_step(step_of(QueryClass::from_number(number)).saturating_add(further))
        }))
    }
}

impl Default for Efforts {
    fn default() -> Self {
        static USUAL: LazyLock<Efforts> = LazyLock::new(|| Efforts::usual(0.95));
        *USUAL
    }
}

impl Index<QueryClass> for Efforts {
    type Output = Effort;

    fn index(&self, class: QueryClass) -> &Effort {
        &self.0[class.number()]
    }
}

impl IndexMut<QueryClass> for Efforts {
    fn index_mut(&mut self, class: QueryClass) -> &mut Effort {
        &mut self.0[class.number()]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn classes_are_numbered_in_order() {
        assert!(QueryClass::all().map(QueryClass::number).eq(0..QueryClass::COUNT));
    }

    #[test]
    fn a_higher_target_starts_with_more_effort_in_every_class() {
        let [usual, high] = [0.95, 0.99].map(Efforts::start);
        assert!(QueryClass::all().all(|class| high[class] > usual[class]));
    }
}
