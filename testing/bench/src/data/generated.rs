//! Synthetic vectors: topics that behave like text embeddings, and plain Gaussian noise.
//!
//! Topics lie on a ring. Neighbours have similar centres and share most of their directions, so
//! the data is one connected mass, locally of low dimension and globally of full rank.

use rand::SeedableRng;
use rand::rngs::SmallRng;

use super::{Draws, Noise, TOPICS, add_scaled, normals};

/// The dimension of one topic's own subspace.
const LOCAL_DIMENSIONS: usize = 24;
/// How many of its directions a topic does not share with the next.
const NEW_DIRECTIONS: usize = 2;
/// A centre is the sum of this many directions, all but one shared with the next topic.
const CENTRE_OVERLAP: usize = 8;
/// The lengths of a vector's parts: its topic's centre, the centre of a second topic, its place in
/// the topic's subspace, and noise in every direction.
const CENTRE_LENGTH: f32 = 0.4;
const SECOND_TOPIC_LENGTH: f32 = 0.35;
const LOCAL_LENGTH: f32 = 0.75;
const NOISE_LENGTH: f32 = 0.35;
/// A row's topic is at most this many places from the one in fashion when its id was reached.
const TOPIC_SPREAD: u64 = 48;
/// Topics drift no faster than one turn of the ring in this many rows.
const SHORTEST_TURN_ROWS: u32 = 256;

pub(super) struct Topics {
    centres: Vec<Vec<f32>>,
    directions: Vec<Vec<f32>>,
}

impl Topics {
    pub fn new(dimensions: usize, rng: &mut SmallRng) -> Self {
        let mut unit_vectors = |count: usize| -> Vec<Vec<f32>> {
            (0..count).map(|_| normals(dimensions, (dimensions as f32).powf(-0.5), rng)).collect()
        };
        let steps = unit_vectors(TOPICS);
        let centre = |topic: usize| {
            let mut centre = vec![0.0; dimensions];
            for step in topic..topic + CENTRE_OVERLAP {
                add_scaled(&mut centre, &steps[step % TOPICS], (CENTRE_OVERLAP as f32).powf(-0.5));
            }
            centre
        };
        Self {
            centres: (0..TOPICS).map(centre).collect(),
            directions: unit_vectors(TOPICS * NEW_DIRECTIONS),
        }
    }

    pub fn centres(&self) -> &[Vec<f32>] {
        &self.centres
    }

    pub fn vector(&self, topic: u8, noise: &Noise, draws: &mut Draws, vector: &mut Vec<f32>) {
        let topic = usize::from(topic);
        vector.extend(self.centres[topic].iter().map(|value| CENTRE_LENGTH * value));
        add_scaled(vector, &self.centres[draws.next() as usize % TOPICS], SECOND_TOPIC_LENGTH);
        let mut weights = [0.0; LOCAL_DIMENSIONS];
        noise.add(&mut weights, LOCAL_LENGTH, draws);
        let direction = |index: usize| {
            &self.directions[(topic * NEW_DIRECTIONS + index) % (TOPICS * NEW_DIRECTIONS)]
        };
        // Four directions in each pass, because the passes are bound by their stores.
        for (pass, weight) in weights.chunks_exact(4).enumerate() {
            let [a, b, c, d] = [0, 1, 2, 3].map(|index| direction(4 * pass + index));
            for ((((sum, a), b), c), d) in vector.iter_mut().zip(a).zip(b).zip(c).zip(d) {
                *sum += (weight[0] * a + weight[1] * b) + (weight[2] * c + weight[3] * d);
            }
        }
        noise.add(vector, NOISE_LENGTH, draws);
    }
}

/// The topic in fashion goes round the ring once while a namespace is loaded, and on from there.
pub(super) fn drifting_topic(id: u32, loaded_rows: u32, draws: &mut Draws) -> u8 {
    let in_fashion = u64::from(id) * TOPICS as u64 / u64::from(loaded_rows.max(SHORTEST_TURN_ROWS));
    let bits = draws.next();
    (in_fashion + (bits >> 32) % TOPIC_SPREAD + (bits & 0xffff_ffff) % TOPIC_SPREAD) as u8
}

/// Gaussian noise whose first eight signs spell `topic`, which gives even noise a neighbourhood.
pub(super) fn gaussian(topic: u8, dimensions: usize, draws: &mut Draws, vector: &mut Vec<f32>) {
    let mut rng = SmallRng::seed_from_u64(draws.next());
    vector.extend(normals(dimensions, (dimensions as f32).powf(-0.5), &mut rng));
    for (value, sign) in vector.iter_mut().zip(signs(topic)) {
        *value = value.copysign(sign);
    }
}

/// The centres of the topics of Gaussian noise, in the dimensions where they differ.
pub(super) fn orthants() -> Vec<Vec<f32>> {
    (0..=u8::MAX).map(|topic| signs(topic).collect()).collect()
}

fn signs(topic: u8) -> impl Iterator<Item = f32> {
    (0..u8::BITS).map(move |bit| if topic >> bit & 1 == 1 { 1.0 } else { -1.0 })
}
