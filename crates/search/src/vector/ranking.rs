//! The clusters of all segments together, nearest first. Only as many are sorted as are taken.

/// How many clusters are sorted at first. Each later batch doubles the total.
const FIRST_BATCH: usize = 64;

#[derive(Default)]
pub struct Ranking {
    /// A distance's bits above a cluster's number, so that keys order as the distances do.
    keys: Vec<u64>,
    sorted: usize,
    taken: usize,
}

impl Ranking {
    /// The number that the next cluster will get.
    pub fn next_number(&self) -> u32 {
        self.keys.len() as u32
    }

    /// Adds a cluster at `offset` plus each of `scores`. All are added before any is taken.
    pub fn extend(&mut self, scores: &[f32], offset: f32) {
        let numbers = self.keys.len() as u64..;
        self.keys.extend(scores.iter().zip(numbers).map(|(score, number)| {
            u64::from((score + offset).max(f32::MIN_POSITIVE).to_bits()) << 32 | number
        }));
    }

    /// The next cluster's number and distance.
    pub fn pop(&mut self) -> Option<(u32, f32)> {
        if self.taken == self.sorted {
            let rest = &mut self.keys[self.sorted..];
            let batch = self.sorted.max(FIRST_BATCH).min(rest.len());
            if batch < rest.len() {
                rest.select_nth_unstable(batch);
            }
            rest[..batch].sort_unstable();
            self.sorted += batch;
        }
        let key = *self.keys.get(self.taken)?;
        self.taken += 1;
        Some((key as u32, f32::from_bits((key >> 32) as u32)))
    }
}
