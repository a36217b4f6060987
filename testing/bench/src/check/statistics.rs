//! The bounds within which a namespace's BM25 statistics lie during a query, and so each score.
//!
//! A write in flight may or may not count. So what writes add and what they remove are each counted
//! twice, when they are begun and when they are settled. All four counts only grow, so reading two
//! before a query and the other two after it gives bounds that hold at every instant in between.

use std::ops::RangeInclusive;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicU64, Ordering};

use super::ledger::{Fate, Ledger, Window};
use crate::data::text::{WORDS, Word};
use crate::data::{Dataset, RowKey};

/// The API's defaults.
const K1: f64 = 1.2;
const B: f64 = 0.75;
/// The API's bound on the relative error of a score.
const SCORE_TOLERANCE: f64 = 1e-5;

/// After the count of rows that hold each word come those of all rows, and of all their tokens.
const ROWS: usize = WORDS;
const TOKENS: usize = WORDS + 1;

/// They take 160 KB, so only a namespace that is written gets them.
#[derive(Default)]
struct Counts(OnceLock<Box<[AtomicU64]>>);

impl Counts {
    fn add(&self, passages: &[Passage]) {
        for (index, amount) in passages.iter().flat_map(Passage::amounts) {
            let counts = self.0.get_or_init(|| (0..=TOKENS).map(|_| AtomicU64::new(0)).collect());
            counts[index].fetch_add(amount, Ordering::SeqCst);
        }
    }

    /// Those of all rows, of all tokens, and then of each of `words`.
    fn read(&self, words: &[Word]) -> Vec<f64> {
        let indexes = [ROWS, TOKENS].into_iter().chain(words.iter().map(|word| usize::from(*word)));
        let count = |index: usize| self.0.get().map_or(0, |it| it[index].load(Ordering::SeqCst));
        indexes.map(|index| count(index) as f64).collect()
    }
}

/// The counts of the rows that were surely there at the start.
#[derive(Default)]
struct Initial {
    rows: u64,
    tokens: u64,
    /// The words that any row holds, in order, and how many rows hold each.
    words: Vec<Word>,
    holding: Vec<u32>,
}

impl Initial {
    fn new(counts: &[u64]) -> Self {
        let held = (0..).zip(&counts[..WORDS]).filter(|(_, count)| **count > 0);
        let (words, holding) = held.map(|(word, count): (Word, _)| (word, *count as u32)).unzip();
        Self { rows: counts[ROWS], tokens: counts[TOKENS], words, holding }
    }

    /// The same as [`Counts::read`], for these rows and the `added` ones together.
    fn read_with(&self, added: &Counts, words: &[Word]) -> Vec<f64> {
        let holding = |word| self.words.binary_search(word).map_or(0, |it| self.holding[it].into());
        let initial = [self.rows, self.tokens].into_iter().chain(words.iter().map(holding));
        initial.zip(added.read(words)).map(|(initial, added)| initial as f64 + added).collect()
    }
}

/// What one row adds to the statistics.
pub struct Passage {
    length: u64,
    distinct: Vec<Word>,
}

impl Passage {
    pub fn of(data: &Dataset, key: RowKey) -> Self {
        let mut distinct = data.words(key);
        let length = distinct.len() as u64;
        distinct.sort_unstable();
        distinct.dedup();
        Self { length, distinct }
    }

    /// The counts that it raises, and by how much.
    fn amounts(&self) -> impl Iterator<Item = (usize, u64)> {
        let words = self.distinct.iter().map(|word| (usize::from(*word), 1));
        words.chain([(ROWS, 1), (TOKENS, self.length)])
    }
}

/// Those of one namespace.
#[derive(Default)]
pub struct Statistics {
    initial: Initial,
    perhaps_added: Counts,
    perhaps_removed: Counts,
    surely_added: Counts,
    surely_removed: Counts,
}

/// What was sure before a query was sent.
pub struct Before {
    added: Vec<f64>,
    removed: Vec<f64>,
}

impl Statistics {
    /// Those of the rows that `ledger` has at a moment when no write is being begun or settled.
    pub fn of(data: &Dataset, namespace: usize, ledger: &Ledger, now: Window) -> Self {
        let (perhaps_added, mut initial) = (Counts::default(), vec![0; TOKENS + 1]);
        for id in 0..ledger.id_limit() {
            let passage = |version| Passage::of(data, RowKey { namespace, id, version });
            let possible = Vec::from_iter(ledger.states(id, now).flatten().map(passage));
            if ledger.certain_state(id, now).is_some() {
                let amounts = possible.iter().flat_map(Passage::amounts);
                amounts.for_each(|(index, amount)| initial[index] += amount);
            } else {
                perhaps_added.add(&possible);
            }
        }
        Self { initial: Initial::new(&initial), perhaps_added, ..Self::default() }
    }

    /// Call it before sending a write that replaces the `old` rows with the `new`.
    pub fn begin(&self, old: &[Passage], new: &[Passage]) {
        self.perhaps_added.add(new);
        self.perhaps_removed.add(old);
    }

    pub fn settle(&self, old: &[Passage], new: &[Passage], fate: Fate) {
        let (kept, gone) = match fate {
            Fate::Acknowledged(_) => (new, old),
            Fate::Refused => (old, new),
            Fate::Unknown => return,
        };
        self.surely_added.add(kept);
        self.surely_removed.add(gone);
    }

    pub fn before_query(&self, words: &[Word]) -> Before {
        let added = self.initial.read_with(&self.surely_added, words);
        Before { added, removed: self.surely_removed.read(words) }
    }

    pub fn after_query(&self, words: &[Word], before: &Before) -> Scorer {
        let less = |counts: Vec<f64>, taken: &[f64]| {
            Vec::from_iter(counts.iter().zip(taken).map(|(count, taken)| (count - taken).max(0.0)))
        };
        let least = less(before.added.clone(), &self.perhaps_removed.read(words));
        let most = less(self.initial.read_with(&self.perhaps_added, words), &before.removed);
        let formulas = [Formula::new(&least, &most), Formula::new(&most, &least)];
        Scorer { words: words.to_vec(), formulas }
    }
}

struct Formula {
    mean_length: f64,
    rarities: Vec<f64>,
}

impl Formula {
    /// Counts that raise a score are taken from `raising`, and those that lower it from `lowering`.
    fn new(raising: &[f64], lowering: &[f64]) -> Self {
        let rarity =
            |holding: &f64| (((raising[0] - holding).max(0.0) + 0.5) / (holding + 0.5)).ln_1p();
        let mean_length = raising[1].max(1.0) / lowering[0].max(1.0);
        Self { mean_length, rarities: lowering[2..].iter().map(rarity).collect() }
    }
}

/// One query's distinct words, with the formulas that give its lowest and its highest scores.
pub struct Scorer {
    words: Vec<Word>,
    formulas: [Formula; 2],
}

impl Scorer {
    /// The scores that a row of these `tokens` may be given. They are 0 if it has none of the words.
    pub fn scores(&self, tokens: &[Word]) -> RangeInclusive<f64> {
        let mut sums = [0.0; 2];
        for (place, word) in self.words.iter().enumerate() {
            let frequency = tokens.iter().map(|token| u32::from(token == word)).sum::<u32>();
            let frequency = f64::from(frequency);
            for (sum, Formula { mean_length, rarities }) in sums.iter_mut().zip(&self.formulas) {
                let damping = K1 * (1.0 - B + B * tokens.len() as f64 / mean_length);
                *sum += rarities[place] * frequency * (K1 + 1.0) / (frequency + damping);
            }
        }
        sums[0] * (1.0 - SCORE_TOLERANCE)..=sums[1] * (1.0 + SCORE_TOLERANCE)
    }
}
