//! Why a row is always found by its own vector.
//!
//! A query's *home* is the nearest cluster in the groups that are nearest to it. A search scores that
//! cluster's codes first, and never leaves it to the [sieve](crate::sieve).
//! The last step of a build works out each row's home as if the row were a query,
//! and moves it there.
//!
//! Both open the same groups and measure the stored centroids, and the kernels give the same bits on every
//! processor, so they cannot disagree. [`check_placement`] confirms it for a stored segment, as a search would.

use std::convert::Infallible;

use freshet_format::{Damaged, ReadError, Reader, RowRecord};

use crate::codes::{Codes, LEAST_DISTANCE, RoundedQuery};
use crate::frame::normalizer;
use crate::groups::Groups;
use crate::index::{Directory, Index};
use crate::kernels::order::first_least;
use crate::kernels::{CodeRows, Offsets, Panel, prefetch};
use crate::kmeans::Cluster;
use crate::mapping::Mapping;
use crate::points::map_tasks;
use crate::ranking::least;
use crate::sieve::Lengths;

/// A search opens this many of each segment's groups at once. It is part of the stored format.
const FIRST_GROUPS: usize = 16;
/// A build holds the rounded points of so many rows on each thread.
const ROWS_AT_ONCE: usize = 512;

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
        self.open_groups(groups, clusters, &mut measure)?;
        self.clusters.clear();
        if groups.count() == 0 {
            self.clusters.extend(0..clusters);
        }
        self.groups.iter().for_each(|&group| self.clusters.extend(groups.clusters_of(group)));
        self.distances.clear();
        measure(&self.clusters, &mut self.distances)
    }

    fn open_groups<E>(
        &mut self,
        groups: &Groups,
        clusters: u32,
        mut measure: impl FnMut(&[u32], &mut Vec<f32>) -> Result<(), E>,
    ) -> Result<(), E> {
        self.centres.clear();
        self.groups.clear();
        if groups.count() > 0 {
            self.places.clear();
            self.places.extend(clusters..clusters + groups.count());
            measure(&self.places, &mut self.centres)?;
            least(&self.centres, FIRST_GROUPS, &mut self.groups);
        }
        Ok(())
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

    fn clusters(&self) -> u32 {
        let rows = self.centroids.bytes.len() / self.centroids.shape.row_bytes();
        rows as u32 - self.directory.groups.count()
    }

    fn set_query(&mut self, vector: &[f32]) {
        let Directory { frame, rotation, .. } = self.directory;
        let scale = normalizer(frame.metric, vector);
        self.query.set_vector((frame, *rotation), vector, scale, &mut self.point);
    }

    /// The home of `vector`, as a search finds it.
    fn of(&mut self, vector: &[f32]) -> Option<u32> {
        self.set_query(vector);
        let (clusters, measure) = (self.clusters(), measurer(&self.query, self.centroids));
        let Ok(()) = self.start.find(&self.directory.groups, clusters, measure);
        Some(self.start.home()?.0)
    }

    /// The same for many `rows`, each with its [ratio](Lengths::ratio). Each of the `panels` is
    /// measured once for all the rows that open it, which takes a third of the time.
    fn of_all(
        &mut self,
        panels: &[GroupPanel],
        rows: &[u32],
        vectors: &[&[f32]],
    ) -> Vec<(u32, f32)> {
        let (mut queries, mut opened_by) = (Vec::new(), vec![Vec::new(); panels.len()]);
        for (place, &row) in rows.iter().enumerate() {
            rows.get(place + 2).inspect(|&&later| prefetch(vectors[later as usize]));
            self.set_query(vectors[row as usize]);
            let (clusters, measure) = (self.clusters(), measurer(&self.query, self.centroids));
            let Ok(()) = self.start.open_groups(&self.directory.groups, clusters, measure);
            let opened = if self.start.groups.is_empty() { &[0] } else { &self.start.groups[..] };
            opened.iter().for_each(|&group| opened_by[group as usize].push(place));
            queries.push(std::mem::take(&mut self.query));
        }
        let mut homes = vec![(0, f32::INFINITY); rows.len()];
        for ((first_cluster, panel), places) in panels.iter().zip(&opened_by) {
            for places in places.chunks(Panel::ROWS) {
                let query = |lane: usize| &queries[places[lane.min(places.len() - 1)]];
                let added = std::array::from_fn(|lane| query(lane).squared_length);
                let nearest = panel.measure_nearest(
                    &std::array::from_fn(|lane| query(lane).weights()),
                    &Offsets { added, least: LEAST_DISTANCE },
                );
                for (&place, (cluster, distance)) in places.iter().zip(nearest) {
                    if distance < homes[place].1 {
                        homes[place] = (first_cluster + cluster as u32, distance);
                    }
                }
            }
        }
        for ((_, value), query) in homes.iter_mut().zip(&queries) {
            *value = Lengths::ratio(query.squared_length, value.sqrt());
        }
        homes
    }
}

fn measurer<'a>(
    query: &'a RoundedQuery,
    centroids: CodeRows<'a>,
) -> impl FnMut(&[u32], &mut Vec<f32>) -> Result<(), Infallible> {
    move |numbers, distances| {
        distances.resize(numbers.len(), 0.0);
        query.measure(centroids, numbers, distances);
        Ok(())
    }
}

/// A group's first cluster, and its centroids.
type GroupPanel<'a> = (u32, Panel<'a>);

/// For each of `clusters`, whose centroids have these `codes`, the `vectors` whose home it is. Each
/// comes with its [ratio](Lengths::ratio). No group may be empty.
pub fn gather(
    directory: &Directory,
    codes: &Codes,
    clusters: &[Cluster],
    vectors: &[&[f32]],
) -> Vec<Vec<(u32, f32)>> {
    let groups = &directory.groups;
    let whole = (groups.count() == 0 && !clusters.is_empty()).then_some(0..clusters.len() as u32);
    let ranges = (0..groups.count()).map(|group| groups.clusters_of(group)).chain(whole);
    let panels = ranges.map(|it| (it.start, Panel::new(codes.rows(), &Vec::from_iter(it))));
    let panels = Vec::from_iter(panels);
    // A cluster's rows open much the same groups.
    let tasks = Vec::from_iter(clusters.iter().flat_map(|it| it.rows.chunks(ROWS_AT_ONCE)));
    let numbers = vectors.len() * directory.code_shape().dimensions();
    let found = map_tasks(numbers, tasks.clone(), |rows| {
        Homes::new(directory, codes.rows()).of_all(&panels, rows, vectors)
    });
    let mut gathered = vec![Vec::new(); clusters.len()];
    for (&row, (home, ratio)) in tasks.into_iter().flatten().zip(found.into_iter().flatten()) {
        gathered[home as usize].push((row, ratio));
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
            if homes.of(index.floats(&record, &mut widened)) != Some(cluster) {
                return Err(Damaged::new("a row is not where its own search looks").into());
            }
        }
    }
    Ok(())
}
