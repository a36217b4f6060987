//! The rows and query vectors of a benchmark.
//!
//! A row is a pure function of the seed and its [`RowKey`], so the checker recomputes any row
//! it is shown and stores none.

pub mod attributes;
mod file;
pub mod filter;
mod generated;
pub mod hard;
pub mod layout;
pub mod metric;
pub mod text;

use std::path::PathBuf;

use anyhow::Result;
use half::f16;
use half::slice::HalfFloatSliceExt;
use half::vec::HalfFloatVecExt;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use rand_distr::StandardNormal;
use serde::{Deserialize, Serialize};

use attributes::Attributes;
use file::FileVectors;
use filter::FarTopics;
use generated::Topics;
use hard::{Copies, Shape, Shaped};
use text::{PASSAGE_BYTES, Vocabulary, Word};

/// Every vector belongs to one of this many regions of the space, named by a `u8`.
pub const TOPICS: usize = 256;

/// How far a query strays from the vector it is derived from, as a share of that vector's length.
const QUERY_JITTER: f32 = 0.02;

/// Where copies come in large groups, this share of the queries is about one of the groups, and
/// strays this far from it. Few would come near one by chance.
const GROUP_QUERY_SHARE: f64 = 0.25;
const GROUP_QUERY_JITTER: f32 = 0.4;

/// Where vectors come from.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Source {
    /// Overlapping topics of low intrinsic dimension, which drift as ids grow.
    Generated { dimensions: usize },
    /// Independent Gaussian coordinates: the worst case for any index.
    Gaussian { dimensions: usize },
    /// The rows of a `.npy` file, with held-out queries and a CSV of attributes if there are any.
    File { vectors: PathBuf, queries: Option<PathBuf>, attributes: Option<PathBuf> },
    /// The generated topics, made hard in one way.
    Shaped { dimensions: usize, shape: Shape },
    /// Another source, some of whose rows are repeated in place of the others.
    Copied { originals: Box<Source>, copies: Copies },
    /// Another source, each of whose rows also has about a kilobyte of text.
    WithText(Box<Source>),
    /// Another source, whose rows are rounded to `f16` and stored so.
    Narrow(Box<Source>),
}

impl Source {
    /// The same source with these copies, in place of any that it had.
    pub fn copied(self, copies: Copies) -> Self {
        if let Self::WithText(source) = self {
            return Self::WithText(source.copied(copies).into());
        }
        Self::Copied { originals: Box::new(self.originals().clone()), copies }
    }

    fn originals(&self) -> &Self {
        match self {
            Self::Copied { originals, .. } => originals,
            Self::WithText(source) | Self::Narrow(source) => source.originals(),
            source => source,
        }
    }

    /// How many rows the file has, if the vectors come from one.
    pub fn file_rows(&self) -> Result<Option<u32>> {
        let Self::File { vectors, .. } = self.originals() else { return Ok(None) };
        Ok(Some(freshet_tools::Npy::open(vectors)?.rows() as u32))
    }
}

/// Names one version of one row.
#[derive(Clone, Copy, Debug)]
pub struct RowKey {
    pub namespace: usize,
    pub id: u32,
    pub version: u32,
}

enum Vectors {
    Generated(Topics),
    Gaussian { dimensions: usize },
    File(FileVectors),
    Shaped(Shaped),
}

impl Vectors {
    fn new(source: &Source, rng: &mut SmallRng) -> Result<Self> {
        Ok(match *source {
            Source::Generated { dimensions } => Self::Generated(Topics::new(dimensions, rng)),
            Source::Gaussian { dimensions } => Self::Gaussian { dimensions },
            Source::File { ref vectors, ref queries, ref attributes } => {
                Self::File(FileVectors::read(vectors, queries.as_deref(), attributes.as_deref())?)
            }
            Source::Shaped { dimensions, shape } => {
                let offsets =
                    [(); 2].map(|()| normals(dimensions, (dimensions as f32).powf(-0.5), rng));
                Self::Shaped(Shaped { shape, topics: Topics::new(dimensions, rng), offsets })
            }
            Source::Copied { ref originals, .. }
            | Source::WithText(ref originals)
            | Source::Narrow(ref originals) => Self::new(originals, rng)?,
        })
    }
}

/// All the rows that a seed and a source define.
pub struct Dataset {
    seed: u64,
    vectors: Vectors,
    copies: Option<Copies>,
    is_narrow: bool,
    /// The rows each namespace is loaded with: ids from 0, at version 0.
    sizes: Vec<u32>,
    noise: Noise,
    far_topics: FarTopics,
    vocabulary: Option<Vocabulary>,
}

impl Dataset {
    pub fn new(source: &Source, sizes: Vec<u32>, seed: u64) -> Result<Self> {
        let mut rng = SmallRng::seed_from_u64(seed);
        if let Source::Narrow(source) = source {
            return Ok(Self { is_narrow: true, ..Self::new(source, sizes, seed)? });
        }
        if let Source::WithText(source) = source {
            let vocabulary = Some(Vocabulary::new(&mut rng));
            return Ok(Self { vocabulary, ..Self::new(source, sizes, seed)? });
        }
        let vectors = Vectors::new(source, &mut rng)?;
        let copies = match source {
            Source::Copied { copies, .. } => Some(*copies),
            _ => None,
        };
        let far_topics = FarTopics::new(&match &vectors {
            Vectors::Generated(topics) | Vectors::Shaped(Shaped { topics, .. }) => {
                topics.centres().to_vec()
            }
            Vectors::Gaussian { .. } => generated::orthants(),
            Vectors::File(file) => file.centres().to_vec(),
        });
        let noise = Noise::new(&mut rng);
        Ok(Self {
            seed,
            vectors,
            copies,
            sizes,
            noise,
            far_topics,
            vocabulary: None,
            is_narrow: false,
        })
    }

    pub fn dimensions(&self) -> usize {
        match &self.vectors {
            Vectors::Generated(topics) | Vectors::Shaped(Shaped { topics, .. }) => {
                topics.centres()[0].len()
            }
            Vectors::Gaussian { dimensions } => *dimensions,
            Vectors::File(file) => file.centres()[0].len(),
        }
    }

    pub fn sizes(&self) -> &[u32] {
        &self.sizes
    }

    /// Whether every coordinate is an `f16`.
    pub fn is_narrow(&self) -> bool {
        self.is_narrow
    }

    pub fn copies(&self) -> Option<Copies> {
        self.copies
    }

    /// The id that names the row's group of copies, if it is in one. Only loaded rows are.
    pub fn original(&self, key: RowKey) -> Option<u32> {
        let loaded_rows = self.sizes[key.namespace];
        let copies = self.copies.filter(|_| key.version == 0 && key.id < loaded_rows)?;
        copies.original(key.id, loaded_rows)
    }

    pub fn attributes(&self, mut key: RowKey) -> Attributes {
        let mut draws = self.draws(key);
        let mut topic = self.topic(key, &mut draws);
        if let Some(id) = self.original(key) {
            key.id = id;
            topic = self.topic(key, &mut self.draws(key));
        }
        let source = match &self.vectors {
            Vectors::File(file) => file.source(file.row_for(key)),
            _ => u32::from(topic / 8),
        };
        Attributes::draw(topic, source, &mut draws)
    }

    pub fn has_text(&self) -> bool {
        self.vocabulary.is_some()
    }

    /// The row's text, if rows have any. It needs no escaping in JSON.
    pub fn text(&self, key: RowKey) -> Option<String> {
        let vocabulary = self.vocabulary.as_ref()?;
        let mut text = String::with_capacity(PASSAGE_BYTES.end as usize);
        vocabulary.passage(&mut self.draws(key).fork().fork(), |word, gap| {
            text.extend([vocabulary.spelling(word), gap]);
        });
        Some(text)
    }

    /// The tokens of the row's text.
    pub fn words(&self, key: RowKey) -> Vec<Word> {
        let mut words = Vec::new();
        if let Some(vocabulary) = &self.vocabulary {
            vocabulary.passage(&mut self.draws(key).fork().fork(), |word, _| words.push(word));
        }
        words
    }

    pub fn vocabulary(&self) -> Option<&Vocabulary> {
        self.vocabulary.as_ref()
    }

    /// Replaces `vector` with the row's.
    pub fn vector(&self, key: RowKey, vector: &mut Vec<f32>) {
        self.wide_vector(key, vector);
        if self.is_narrow {
            Vec::<f16>::from_f32_slice(vector).convert_to_f32_slice(vector);
        }
    }

    fn wide_vector(&self, key: RowKey, vector: &mut Vec<f32>) {
        let Some((id, copies)) = self.original(key).zip(self.copies) else {
            return self.own_vector(key, vector);
        };
        self.own_vector(RowKey { id, ..key }, vector);
        if copies.spread > 0.0 {
            self.noise.jitter(vector, copies.spread, &mut self.draws(key));
        }
    }

    /// The vector that the row would have if there were no copies.
    fn own_vector(&self, key: RowKey, vector: &mut Vec<f32>) {
        let mut draws = self.draws(key);
        let topic = self.topic(key, &mut draws);
        let mut draws = draws.fork();
        vector.clear();
        match &self.vectors {
            Vectors::Generated(topics) => topics.vector(topic, &self.noise, &mut draws, vector),
            Vectors::Gaussian { dimensions } => {
                generated::gaussian(topic, *dimensions, &mut draws, vector);
            }
            Vectors::Shaped(shaped) => shaped.row(key, topic, &self.noise, &mut draws, vector),
            Vectors::File(file) => {
                let row = file.row_for(key);
                vector.extend_from_slice(file.vector(row));
                // A file row that serves twice must not be an exact duplicate.
                if key.version > 0 || key.id as usize != row {
                    self.noise.jitter(vector, file::REUSE_JITTER, &mut draws);
                }
            }
        }
    }

    /// A vector that no row and no earlier query has, and its topic.
    pub fn query(&self, namespace: usize, rng: &mut SmallRng) -> (Vec<f32>, u8) {
        if self.copies.is_some_and(Copies::are_large) && rng.random_bool(GROUP_QUERY_SHARE) {
            let key = RowKey { namespace, id: self.any_id(namespace, rng) & !1, version: 0 };
            let mut vector = self.query_near(key, rng);
            self.noise.jitter(&mut vector, GROUP_QUERY_JITTER, &mut Draws(rng.random()));
            return (vector, self.attributes(key).topic);
        }
        if let Vectors::File(file) = &self.vectors
            && let Some((held_out, topic)) = file.held_out_query(rng)
        {
            let mut vector = held_out.to_vec();
            self.noise.jitter(&mut vector, QUERY_JITTER, &mut Draws(rng.random()));
            return (vector, topic);
        }
        // A version that no run reaches, so it is distributed as the rows are without being one.
        let version = rng.random_range(1 << 30..u32::MAX);
        let key = RowKey { namespace, id: self.any_id(namespace, rng), version };
        let topic = self.attributes(key).topic;
        if let Vectors::Shaped(shaped) = &self.vectors {
            return (shaped.query(key, topic, &self.noise, &mut Draws(rng.random())), topic);
        }
        (self.query_near(key, rng), topic)
    }

    /// A new vector very close to the row's.
    pub fn query_near(&self, key: RowKey, rng: &mut SmallRng) -> Vec<f32> {
        let mut vector = Vec::with_capacity(self.dimensions());
        self.vector(key, &mut vector);
        self.noise.jitter(&mut vector, QUERY_JITTER, &mut Draws(rng.random()));
        vector
    }

    fn any_id(&self, namespace: usize, rng: &mut SmallRng) -> u32 {
        rng.random_range(0..self.sizes[namespace].max(1))
    }

    fn draws(&self, key: RowKey) -> Draws {
        let row = u64::from(key.id) << 32 | u64::from(key.version);
        Draws(mix(mix(self.seed.wrapping_add(key.namespace as u64)) ^ row))
    }

    fn topic(&self, key: RowKey, draws: &mut Draws) -> u8 {
        match &self.vectors {
            Vectors::Shaped(Shaped { shape: Shape::UnequalClusters { .. }, .. }) => {
                hard::zipf_topic(draws)
            }
            Vectors::Generated(_) | Vectors::Shaped(_) => {
                generated::drifting_topic(key.id, self.sizes[key.namespace], draws)
            }
            Vectors::Gaussian { .. } => draws.next() as u8,
            Vectors::File(file) => file.topic(file.row_for(key)),
        }
    }
}

/// SplitMix64: a stream of random bits that costs nothing to seed, as every row needs its own.
struct Draws(u64);

impl Draws {
    fn next(&mut self) -> u64 {
        self.0 = self.0.wrapping_add(0x9e37_79b9_7f4a_7c15);
        mix(self.0)
    }

    /// A stream unrelated to what this one would have gone on to give.
    fn fork(self) -> Self {
        Self(mix(!self.0))
    }
}

fn mix(bits: u64) -> u64 {
    let bits = (bits ^ (bits >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let bits = (bits ^ (bits >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    bits ^ (bits >> 31)
}

/// Gaussian numbers drawn once. Windows of them stand in for fresh noise at a fraction of its cost.
struct Noise(Vec<f32>);

impl Noise {
    const OFFSETS: usize = 1 << 14;
    /// No namespace has more dimensions than this.
    const LONGEST_WINDOW: usize = 10_752;

    fn new(rng: &mut SmallRng) -> Self {
        Self(normals(Self::OFFSETS + Self::LONGEST_WINDOW, 1.0, rng))
    }

    fn window(&self, draws: &mut Draws) -> &[f32] {
        &self.0[draws.next() as usize % Self::OFFSETS..]
    }

    /// Adds noise of about the given length: two windows at a random angle, so that it never repeats.
    fn add(&self, vector: &mut [f32], length: f32, draws: &mut Draws) {
        let scale = length / (vector.len() as f32).sqrt();
        let share = (draws.next() >> 40) as f32 / (1 << 24) as f32;
        add_scaled(vector, self.window(draws), scale * share.sqrt());
        add_scaled(vector, self.window(draws), scale * (1.0 - share).sqrt());
    }

    fn jitter(&self, vector: &mut [f32], share_of_length: f32, draws: &mut Draws) {
        self.add(vector, share_of_length * metric::dot(vector, vector).sqrt(), draws);
    }
}

fn normals(count: usize, scale: f32, rng: &mut SmallRng) -> Vec<f32> {
    (0..count).map(|_| scale * rng.sample::<f32, _>(StandardNormal)).collect()
}

fn add_scaled(sum: &mut [f32], term: &[f32], scale: f32) {
    for (sum, term) in sum.iter_mut().zip(term) {
        *sum += scale * term;
    }
}

#[cfg(test)]
mod tests;
