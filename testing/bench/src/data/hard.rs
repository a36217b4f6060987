//! Data that is hard for an index in the ways that real collections are.
//!
//! A [`Shape`] bends the generated topics, and [`Copies`] repeats the rows of any source. Neither
//! touches the rows of a source that does not ask for it.

use serde::{Deserialize, Serialize};

use super::generated::Topics;
use super::{Draws, Noise, RowKey, TOPICS, add_scaled, mix};

/// The length of the part that all vectors share. The rest has a length of about 1.
const LARGE_MEAN_LENGTH: f32 = 10.0;
/// A passage is the mean of this many sentences, of which the first is on its own topic.
const PASSAGE_SENTENCES: usize = 3;
/// These make the cosine of two passages about 0.8, and set all questions a little apart from all
/// passages, as retrieval models do.
const PASSAGE_MEAN_LENGTH: f32 = 1.2;
const QUESTION_OFFSET_LENGTH: f32 = 0.5;
/// How far the centres of unequal clusters are from the origin.
const CLUSTER_DISTANCE: f32 = 2.0;
/// How far the subject of an import is from the everyday rows.
const IMPORT_DISTANCE: f32 = 1.5;
/// In [`Shape::Imports`], the version of the rows that are on the other subject.
pub const IMPORTED_VERSION: u32 = 1;
/// From this size up, groups of copies take only half of the rows, or there would be few others.
const LARGE_GROUP_ROWS: u32 = 100;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Shape {
    /// Every vector shares one part, ten times as long as what tells them apart.
    LargeMean,
    /// Rows are long passages that blend several topics, and queries are short questions on one.
    Questions,
    /// Separate clusters, whose sizes follow Zipf's law and whose radii differ by up to this ratio.
    UnequalClusters { radius_ratio: f32 },
    /// Ordinary rows, except that those of [`IMPORTED_VERSION`] are on a subject of their own.
    Imports,
}

/// The generated topics, bent into a shape.
pub(super) struct Shaped {
    pub shape: Shape,
    pub topics: Topics,
    /// Two unrelated directions of unit length.
    pub offsets: [Vec<f32>; 2],
}

impl Shaped {
    pub fn row(
        &self,
        key: RowKey,
        topic: u8,
        noise: &Noise,
        draws: &mut Draws,
        row: &mut Vec<f32>,
    ) {
        self.topics.vector(topic, noise, draws, row);
        match self.shape {
            Shape::LargeMean => add_scaled(row, &self.offsets[0], LARGE_MEAN_LENGTH),
            Shape::Questions => {
                let mut sentence = Vec::with_capacity(row.len());
                for _ in 1..PASSAGE_SENTENCES {
                    sentence.clear();
                    let nearby_topic = topic.wrapping_add(draws.next() as u8 % 32);
                    self.topics.vector(nearby_topic, noise, draws, &mut sentence);
                    add_scaled(row, &sentence, 1.0);
                }
                row.iter_mut().for_each(|value| *value /= PASSAGE_SENTENCES as f32);
                add_scaled(row, &self.offsets[0], PASSAGE_MEAN_LENGTH);
            }
            Shape::UnequalClusters { radius_ratio } => {
                // Topic 0, which has the most rows, mixes to 0 and so is also the tightest.
                let looseness = (mix(topic.into()) % 1024) as f32 / 1023.0;
                let radius = radius_ratio.powf(looseness - 1.0);
                row.iter_mut().for_each(|value| *value *= radius);
                add_scaled(row, &self.topics.centres()[usize::from(topic)], CLUSTER_DISTANCE);
            }
            Shape::Imports if key.version == IMPORTED_VERSION => {
                add_scaled(row, &self.offsets[0], IMPORT_DISTANCE);
            }
            Shape::Imports => {}
        }
    }

    /// A query on `topic`, which is drawn like a row unless it is a question.
    pub fn query(&self, key: RowKey, topic: u8, noise: &Noise, draws: &mut Draws) -> Vec<f32> {
        let mut query = Vec::new();
        if self.shape == Shape::Questions {
            self.topics.vector(topic, noise, draws, &mut query);
            add_scaled(&mut query, &self.offsets[0], PASSAGE_MEAN_LENGTH);
            add_scaled(&mut query, &self.offsets[1], QUESTION_OFFSET_LENGTH);
        } else {
            self.row(key, topic, noise, draws, &mut query);
        }
        query
    }
}

/// A topic whose chance falls about as one over its rank.
pub(super) fn zipf_topic(draws: &mut Draws) -> u8 {
    let share = (draws.next() >> 40) as f32 / (1 << 24) as f32;
    ((TOPICS as f32 + 1.0).powf(share) - 1.0) as u8
}

/// Groups of loaded rows that share a vector. Each row keeps attributes of its own.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Copies {
    /// The rows in each group.
    pub rows: u32,
    /// How far each is moved from the original, as a share of its length. With 0, copies are exact.
    pub spread: f32,
}

impl Copies {
    pub fn are_large(self) -> bool {
        self.rows >= LARGE_GROUP_ROWS
    }

    /// The id whose vector is used by the loaded row `id`, unless that is in no group.
    pub fn original(self, id: u32, loaded_rows: u32) -> Option<u32> {
        let stride = if self.are_large() { 2 } else { 1 };
        if !id.is_multiple_of(stride) {
            return None;
        }
        // Half of the groups have consecutive ids, as drafts do. The others are spread over the
        // other half of the ids, as boilerplate is.
        let span = self.rows * stride;
        let scattered_groups = loaded_rows / 2 / span;
        Some(match id < scattered_groups * span {
            true => id / stride % scattered_groups * span,
            false => id - id % span,
        })
    }
}
