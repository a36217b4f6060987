//! Why a row is always found by its own vector.
//!
//! A query's *home* is the nearest cluster in the groups that are nearest to it. A search scores that
//! cluster's codes first, and never leaves it to the [sieve](crate::sieve).
//! The last step of a build works out each row's home as if the row were a query,
//! and moves it there.
//!
//! Both use [`Start`] on the stored centroids, and the kernels give the same bits on every
//! processor, so they cannot disagree. [`check_placement`] confirms it for a stored segment.

use freshet_format::{Damaged, ReadError, Reader, RowRecord};

use crate::codes::{Codes, RoundedQuery};
use crate::frame::normalizer;
use crate::groups::Groups;
use crate::index::{Directory, Index};
use crate::kernels::order::first_least;
use crate::kernels::{CodeRows, prefetch};
use crate::kmeans::Cluster;
use crate::mapping::Mapping;
use crate::points::map_tasks;
use crate::ranking::least;
use crate::sieve::Lengths;

/// A search opens this many of each segment's groups at once. It is part of the stored format.
const FIRST_GROUPS: usize = 16;

/// The clusters with which the search of one segment starts.
#[derive(Clone, Default)]
pub struct Start {
    /// The squared distance of each group's centre, and the groups that are opened.
    centres: Vec<f32>,
    groups: Vec<u32>,
    /// Their clusters, in ascending order, and the squared distance of each one's centroid.
    clusters: Vec<u32>,
    distances: Vec<f32>,
    /// The numbers of the groups' centres.
    places: Vec<u32>,
}

impl Start {
    /// Works it out for a segment with so many `clusters`. `measure` appends the distances of the
    /// centroids that it is given, which the groups' centres follow.
    pub fn find<E>(
        &mut self,
        groups: &Groups,
        clusters: u32,
        mut measure: impl FnMut(&[u32], &mut Vec<f32>) -> Result<(), E>,
    ) -> Result<(), E> {
        self.centres.clear();
        self.groups.clear();
        self.clusters.clear();
        if groups.count() == 0 {
            self.clusters.extend(0..clusters);
        } else {
            self.places.clear();
            self.places.extend(clusters..clusters + groups.count());
            measure(&self.places, &mut self.centres)?;
            least(&self.centres, FIRST_GROUPS, &mut self.groups);
            self.groups.iter().for_each(|&group| self.clusters.extend(groups.clusters_of(group)));
        }
        self.distances.clear();
        measure(&self.clusters, &mut self.distances)
    }

    /// The nearest cluster, or the first of several, and its distance. Only groups without clusters leave none.
    pub fn home(&self) -> Option<(u32, f32)> {
        let place = first_least(&self.distances)?;
        Some((self.clusters[place], self.distances[place]))
    }
}

/// Finds the homes of many vectors in one segment.
struct Homes<'a> {
    directory: &'a Directory,
    /// The centroids, and then the centres of groups.
    centroids: CodeRows<'a>,
    point: Vec<f32>,
    query: RoundedQuery,
    start: Start,
}

impl<'a> Homes<'a> {
    fn new(directory: &'a Directory, centroids: CodeRows<'a>) -> Self {
        let point = vec![0.0; directory.code_shape().dimensions()];
        Self {
            directory,
            centroids,
            point,
            query: RoundedQuery::default(),
            start: Start::default(),
        }
    }

    /// The home of `vector`, and its [ratio](Lengths::ratio) there.
    fn of(&mut self, vector: &[f32]) -> Option<(u32, f32)> {
        let Self { directory, centroids, point, query, start } = self;
        let Directory { frame, rotation, groups, .. } = directory;
        query.set_vector((frame, *rotation), vector, normalizer(frame.metric, vector), point);
        let clusters =
            (centroids.bytes.len() / centroids.shape.row_bytes()) as u32 - groups.count();
        let Ok(()) = start.find(groups, clusters, |numbers, distances| {
            distances.resize(numbers.len(), 0.0);
            query.measure(*centroids, numbers, distances);
            Ok::<(), std::convert::Infallible>(())
        });
        let (home, distance) = start.home()?;
        Some((home, Lengths::ratio(query.squared_length, distance.sqrt())))
    }
}

/// For each of `clusters`, whose centroids have these `codes`, the `vectors` whose home it is. Each
/// comes with its [ratio](Lengths::ratio).
pub fn gather(
    directory: &Directory,
    codes: &Codes,
    clusters: &[Cluster],
    vectors: &[&[f32]],
) -> Vec<Vec<(u32, f32)>> {
    // A cluster's rows open much the same groups, so those stay in the processor's cache.
    let numbers = vectors.len() * directory.code_shape().dimensions();
    let found = map_tasks(numbers, clusters.iter().collect(), |cluster: &Cluster| {
        let mut homes = Homes::new(directory, codes.rows());
        let home = |(place, &row): (usize, &u32)| {
            cluster.rows.get(place + 1).inspect(|&&next| prefetch(vectors[next as usize]));
            homes.of(vectors[row as usize]).expect("no group is empty yet")
        };
        Vec::from_iter(cluster.rows.iter().enumerate().map(home))
    });
    let mut gathered = vec![Vec::new(); clusters.len()];
    for (cluster, homes) in clusters.iter().zip(found) {
        cluster
            .rows
            .iter()
            .zip(homes)
            .for_each(|(&row, (home, ratio))| gathered[home as usize].push((row, ratio)));
    }
    gathered
}

/// Checks the mapping of `index`, and that each row is in its home. `reader` holds every block.
pub fn check_placement(index: &Index, reader: &Reader) -> Result<(), ReadError> {
    index.mapping(reader).map_or(Ok(()), Mapping::check)?;
    if index.directory.worst_code_error.is_none() {
        return Ok(());
    }
    let mut bytes = Vec::new();
    for block in index.centroids.blocks() {
        bytes.extend_from_slice(&reader.borrow(index.object, block)?);
    }
    let centroids =
        CodeRows { shape: index.directory.centroid_shape(), first_row: 0, bytes: &bytes };
    let (mut homes, mut widened) = (Homes::new(&index.directory, centroids), Vec::new());
    for cluster in 0..index.directory.clusters() {
        for position in index.rows_of(cluster) {
            let row = index.row_at(position, reader)?;
            let record = index.rows.get(row, RowRecord::Vector, reader)?;
            if homes.of(index.floats(&record, &mut widened)).is_none_or(|it| it.0 != cluster) {
                return Err(Damaged::new("a row is not where its own search looks").into());
            }
        }
    }
    Ok(())
}
