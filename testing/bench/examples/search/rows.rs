//! Makes the rows of a data set as awkward as real ones: copied, off centre, or unevenly dense.

use freshet_bench::data::metric::dot;
use freshet_bench::data::{Dataset, RowKey};
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use rand_distr::StandardNormal;

/// Changes to the rows. Lengths are shares of a vector's own length.
#[derive(clap::Args, Clone)]
pub struct Distortions {
    /// Only this many rows are distinct. The others copy them in turn.
    #[arg(long)]
    distinct: Option<u32>,
    /// This share of the rows copy others: a few of them by the thousand, and many by the handful.
    #[arg(long, default_value_t = 0.0)]
    boilerplate: f64,
    /// How far each copy is from its original.
    #[arg(long, default_value_t = 0.0)]
    copy_noise: f32,
    /// The length of a vector that is added to every row and query.
    #[arg(long, default_value_t = 0.0)]
    mean: f32,
    /// Pull the topics apart into groups that differ up to a hundredfold in size and in width.
    #[arg(long)]
    unequal: bool,
    /// Rows from this id on are a bulk import on another subject, but for every hundredth.
    #[arg(long)]
    import_from: Option<u32>,
}

impl Distortions {
    /// The vector of row `id`, and its attributes as members of a JSON object.
    pub fn row(&self, data: &Dataset, namespace: usize, id: u32) -> (Vec<f32>, String) {
        let key = |id| RowKey { namespace, id, version: 0 };
        let original = self.original(id);
        let (mut vector, mut attributes) = (Vec::new(), data.attributes(key(id)));
        data.vector(key(original), &mut vector);
        attributes.topic = data.attributes(key(original)).topic;
        if original != id {
            shift(&mut vector, self.copy_noise, u64::from(id) << 16);
        }
        if self.import_from.is_some_and(|first| id >= first) && !id.is_multiple_of(100) {
            shift(&mut vector, 1.0, 1);
            vector.iter_mut().for_each(|value| *value *= 0.7);
        }
        self.place(&mut vector, attributes.topic);
        (vector, attributes.to_string())
    }

    /// Applies the changes that rows and queries have in common.
    pub fn place(&self, vector: &mut [f32], topic: u8) {
        if self.unequal {
            let group = (u32::from(topic) + 1).ilog2();
            let width = [1.0, 0.01, 0.1][group as usize % 3];
            shift(vector, 1.0 / width, 2 + u64::from(group));
            vector.iter_mut().for_each(|value| *value *= width);
        }
        shift(vector, self.mean, 0);
    }

    fn original(&self, id: u32) -> u32 {
        const COPIED_ROWS: f64 = 2000.0;
        const COPIED_ROW_STRIDE: u32 = 47;
        let mut random = SmallRng::seed_from_u64(id.into());
        if random.random_bool(self.boilerplate) {
            return COPIED_ROWS.powf(random.random()) as u32 * COPIED_ROW_STRIDE;
        }
        self.distinct.map_or(id, |distinct| id % distinct)
    }
}

/// Moves `vector` by about `share` of its length, in a direction that depends only on `seed`.
fn shift(vector: &mut [f32], share: f32, seed: u64) {
    if share > 0.0 {
        // Rounded, so that vectors of about one length all move by the same amount.
        let length = dot(vector, vector).sqrt().log(4.0).round().exp2().powi(2);
        let step = share * length / (vector.len() as f32).sqrt();
        let mut random = SmallRng::seed_from_u64(!seed);
        for value in vector {
            *value += step * random.sample::<f32, _>(StandardNormal);
        }
    }
}
