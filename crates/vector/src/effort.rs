//! How hard an approximate search tries.
//!
//! At every effort a search scores all the matching rows, so it assumes nothing of where the near ones
//! lie. What it can still miss is a row whose code happens to err by far more than usual. An effort
//! says how large an error is allowed for, and so how many full vectors are read.

/// For each step, the standard deviations by which a row's estimate may exceed the answer's last
/// distance, for the row still to be measured in full. Of the rows that only just belong in an answer,
/// these miss about 1 in 55, 1 in 200 and 1 in 1,400. Rows that are well within it are not missed.
const LADDER: [f32; 3] = [2.1, 2.6, 3.2];

/// A step on a ladder. Each finds more of the nearest rows than the last, and costs more.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Effort(u8);

impl Effort {
    /// The default, which is enough for a recall of 0.95.
    pub const LEAST: Self = Self(0);
    /// Measures so many rows in full that it hardly ever errs.
    pub const FULL: Self = Self(LADDER.len() as u8 - 1);
    /// How many steps there are.
    pub const STEPS: usize = LADDER.len();

    /// What should give a mean recall of `target`, before anything has been measured.
    pub fn for_target(target: f64) -> Self {
        match target {
            ..=0.95 => Self::LEAST,
            ..=0.97 => Self(1),
            _ => Self::FULL,
        }
    }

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

    pub(crate) fn deviations(self) -> f32 {
        LADDER[self.step()]
    }
}
