//! Builds a segment's vector index. The bytes depend only on the vectors, the seed and the rotation.

use std::ops::{Range, RangeInclusive};

use freshet_format::BlockWriter;
use freshet_model::{Precision, VectorAttribute};
use half::f16;
use half::vec::HalfFloatVecExt;
use zerocopy::IntoBytes;

use crate::codes::{Codes, NEGLIGIBLE_LENGTH};
use crate::frame::{Frame, MAX_COORDINATE};
use crate::groups::Groups;
use crate::index::{Directory, RefinementLayout, VECTOR_ALIGNMENT};
use crate::kernels::sift::LINE_ROWS;
use crate::kernels::{Width, floats};
use crate::kmeans::Cluster;
use crate::mapping::MappingPages;
use crate::points::{Points, map_tasks};
use crate::probe::SMALL_SEGMENT_ROWS;
use crate::rotation::Rotation;
use crate::sieve::{SieveBuilder, SignSpace};
use crate::{home, kmeans};

/// How many blocks of codes are encoded side by side.
const BLOCKS_AT_ONCE: usize = 128;
/// One part in this many of a segment's rows is too few to decide how the others are coded.
const SLIVER_DIVISOR: usize = 50;
/// The codes of a segment with up to so many numbers are scanned in next to no time.
const FEW_NUMBERS: usize = 512 << 10;
/// Beyond those, a segment has a sieve if its rows fill a line, and one of over so many rows always has.
const SIEVE_ROWS: RangeInclusive<usize> = LINE_ROWS..=SMALL_SEGMENT_ROWS as usize;
/// The signs of shorter vectors tell too little.
const MIN_SIEVE_DIMENSIONS: usize = 33;

/// The rows to aim for in each cluster. Every search pays for every centroid, and a smaller cluster only
/// makes its rows' codes a little better. That matters most for codes of one bit, which send the most rows
/// on to be read in full (journal/cheaper-search.md).
fn cluster_rows(rows: usize, dimensions: usize) -> usize {
    if dimensions <= 256 {
        // Such centroids cost little.
        return (rows.isqrt() / 2).clamp(64, 256).max(rows.isqrt() / 4).min(1024);
    }
    let root = rows.isqrt() / if code_width(rows, dimensions) == Width::One { 4 } else { 2 };
    root.max(rows / 1024).clamp(64, 2048)
}

/// Scanning is bound by memory, so codes are as short as will keep the shortlist to a few times the
/// answer. That takes 256 bits a row for short vectors, and more than 384 for embeddings of text
/// (journal/row-reads.md). A small segment is scanned so fast that the shortlist is the greater cost.
/// It has no [refinements](crate::refinement), and its searches often allow the widest margins, so it gets both bits at once.
fn code_width(rows: usize, dimensions: usize) -> Width {
    match dimensions {
        _ if rows * dimensions <= FEW_NUMBERS => Width::Four,
        ..=64 => Width::Four,
        65..=384 => Width::Two,
        _ if rows <= SMALL_SEGMENT_ROWS as usize => Width::Two,
        _ => Width::One,
    }
}

/// A thin filter leaves a cluster so few rows that its centroid is most of what a search reads. So
/// centroids get as few bits as are enough for all but a sliver of the clusters. Coding moves a
/// centroid, which widens a cluster that is tight beside its length.
fn centroid_width(points: &Points, clusters: &[Cluster], rows: Width) -> Width {
    let suits = |width: Width| {
        let is_tight = |Cluster { centroid, rows }: &&Cluster| {
            let squared_radius = floats::squared_error(&points.mean(&rows[..1]), centroid, 1.0);
            squared_radius * (width.top() + 1) as f32 <= floats::dot(centroid, centroid)
        };
        clusters.iter().filter(is_tight).count() * SLIVER_DIVISOR <= clusters.len()
    };
    match rows {
        Width::One if suits(Width::Two) => Width::Two,
        _ if suits(Width::Four) => Width::Four,
        _ => Width::Eight,
    }
}

/// Clusters vectors, then writes their index.
pub struct IndexBuilder<'a> {
    vectors: Vec<&'a [f32]>,
    order: Vec<u32>,
    /// The centroids, and then the centres of groups.
    centroid_codes: Codes,
    /// The centroids exactly as a search will decode them.
    centroids: Vec<Vec<f32>>,
    /// These are made together, and wait here until they are written.
    codes: Option<Vec<Codes>>,
    sieve: Option<SieveBuilder>,
    directory: Directory,
}

impl<'a> IndexBuilder<'a> {
    /// Clusters `vectors` (there may be none), each of the attribute's length and precision.
    pub fn new(
        attribute: &VectorAttribute,
        vectors: &[&'a [f32]],
        seed: u64,
        rotation: Rotation,
    ) -> Self {
        let frame = Frame::around(attribute.metric, attribute.dimensions as usize, vectors);
        let points = Points::new(&frame, vectors);
        let width = code_width(vectors.len(), attribute.dimensions as usize);
        let mut clusters =
            kmeans::cluster(&points, cluster_rows(vectors.len(), frame.center.len()), seed);
        let (groups, centres) = Groups::arrange(&mut clusters, seed);
        let mut directory = Directory {
            precision: attribute.precision,
            width,
            beyond_codes: beyond_codes(&frame, vectors),
            frame,
            rotation,
            code_error: 0.0,
            worst_code_error: Some(0.0),
            inner_radii: Vec::new(),
            outer_radii: Vec::new(),
            starts: vec![0],
            groups,
            centroids_offset: 0,
            codes_offset: 0,
            signs_offset: None,
            corrections_offset: None,
            sign_dimensions: None,
            centroid_width: Some(centroid_width(&points, &clusters, width)),
            record_offset: 0,
            mapping: None,
            sieve: None,
            refinements: None,
        };
        drop(points);
        let centroids = clusters.iter().map(|cluster| &cluster.centroid).chain(&centres);
        let (mut centroid_codes, points) = encode_centroids(&directory, centroids);

        // The centroids are final now, so each row can go where its own search will look.
        let homes = home::gather(&directory, &centroid_codes, &clusters, vectors);
        let kept = Vec::from_iter(homes.iter().map(|rows| !rows.is_empty()));
        directory.groups.keep(&kept);
        centroid_codes.keep(&kept);
        let (mut order, mut centroids) = (Vec::with_capacity(vectors.len()), Vec::new());
        for (mut rows, centroid) in homes.into_iter().zip(points).filter(|it| !it.0.is_empty()) {
            // Up and down in turn, so that neighbours are alike where two clusters meet too.
            rows.sort_unstable_by_key(|&(row, ratio)| (ratio.to_bits(), row));
            if centroids.len() % 2 == 1 {
                rows.reverse();
            }
            order.extend(rows.into_iter().map(|(row, _)| row));
            directory.starts.push(order.len() as u32);
            centroids.push(centroid);
        }
        Self {
            vectors: vectors.to_vec(),
            order,
            centroid_codes,
            centroids,
            codes: None,
            sieve: None,
            directory,
        }
    }

    /// The code at position `p` is that of `vectors[order[p]]`. Unless a mapping is written, row `p` of
    /// the segment must be too.
    pub fn order(&self) -> &[u32] {
        &self.order
    }

    /// Places its vector after the first `bytes` of each row's record of vectors, and gives the
    /// record's size with it.
    pub fn place_in_record(&mut self, bytes: u32) -> u32 {
        self.directory.record_offset = bytes.next_multiple_of(VECTOR_ALIGNMENT);
        self.directory.place_in_record().end as u32
    }

    /// Appends the stored form of `vectors[number]` to a `record` that has those placed before it.
    pub fn append_vector(&self, number: usize, record: &mut Vec<u8>) {
        let (place, vector) = (self.directory.place_in_record(), self.vectors[number]);
        assert!(record.len() <= place.start, "vectors are appended in the order of their places");
        record.resize(place.start, 0);
        match self.directory.precision {
            Precision::F32 => record.extend_from_slice(vector.as_bytes()),
            Precision::F16 | Precision::I8 => {
                record.extend_from_slice(Vec::<f16>::from_f32_slice(vector).as_bytes());
            }
        }
    }

    /// Gives the index an order of its own, in a segment where `vectors[n]` is row `row_numbers[n]`.
    pub fn write_mapping(&mut self, row_numbers: &[u32], writer: &mut BlockWriter) {
        let rows = Vec::from_iter(self.order.iter().map(|&number| row_numbers[number as usize]));
        self.directory.mapping = Some(MappingPages::write(&rows, writer));
    }

    /// Writes what a search of long vectors can do without: their refinements and their sieve. That of short
    /// vectors is too small to be cached apart, and is [written last](Self::write_back).
    pub fn write_detail(&mut self, writer: &mut BlockWriter) {
        if self.directory.width == Width::One && self.new_sieve(0).is_some() {
            self.directory.refinements =
                Some(RefinementLayout { offset: writer.offset(), error: 0.0, worst_error: 0.0 });
            self.codes = Some(self.encode_all(writer));
            self.write_sieve(writer);
        }
    }

    /// Writes the codes, if they are too large for the front.
    pub fn write_bulk(&mut self, writer: &mut BlockWriter) {
        if self.directory.has_bulk() {
            self.write_codes(writer);
        }
    }

    /// Writes what every query needs.
    pub fn write_front(&mut self, writer: &mut BlockWriter) {
        self.write_centroids(writer);
        if !self.directory.has_bulk() {
            self.write_codes(writer);
        }
    }

    /// Writes the rest, after those three in their order, but not necessarily next to them.
    pub fn write_back(mut self, writer: &mut BlockWriter) -> Directory {
        self.write_sieve(writer);
        self.directory
    }

    fn write_sieve(&mut self, writer: &mut BlockWriter) {
        if let Some(sieve) = self.sieve.take() {
            self.directory.sieve =
                Some(sieve.write(&self.centroids, &self.directory.starts, writer));
        }
    }

    /// An empty sieve with room for so many `rows`, if it is to have one.
    fn new_sieve(&self, rows: usize) -> Option<SieveBuilder> {
        let directory = &self.directory;
        let dimensions = directory.frame.center.len();
        let unsifted_rows =
            (FEW_NUMBERS / dimensions).clamp(*SIEVE_ROWS.start(), *SIEVE_ROWS.end());
        let suits = directory.rows() as usize > unsifted_rows
            && dimensions >= MIN_SIEVE_DIMENSIONS
            && !directory.beyond_codes;
        let space = SignSpace::new(directory.rotation, directory.code_shape())?;
        suits.then(|| SieveBuilder::with_capacity(space, rows))
    }

    fn vector(&self, row: u32) -> &[f32] {
        self.vectors[self.order[row as usize] as usize]
    }

    fn write_centroids(&mut self, writer: &mut BlockWriter) {
        self.directory.centroids_offset = writer.offset();
        let (codes, row_bytes) =
            (self.centroid_codes.rows().bytes, self.directory.centroid_shape().row_bytes());
        for numbers in self.directory.centroids().ranges() {
            writer
                .push(&codes[numbers.start as usize * row_bytes..numbers.end as usize * row_bytes]);
        }
    }

    fn write_codes(&mut self, writer: &mut BlockWriter) {
        let blocks = self.codes.take().unwrap_or_else(|| self.encode_all(writer));
        self.directory.codes_offset = writer.offset();
        let array = self.directory.codes();
        blocks.into_iter().for_each(|codes| array.write_block(codes.rows().bytes, writer));
    }

    /// Gives the blocks of codes, makes the sieve, and writes the refinements.
    fn encode_all(&mut self, writer: &mut BlockWriter) -> Vec<Codes> {
        let (array, rows) = (self.directory.codes(), self.order.len());
        let (mut blocks, mut radii) = (Vec::new(), Vec::with_capacity(rows));
        let (mut typical, mut worst) = (0.0, 0.0f32);
        let (mut sieve, mut refinements) = (self.new_sieve(rows), self.directory.refinements);
        for encoded in self.encode_blocks(array.ranges()) {
            typical += encoded.codes.total_error / rows as f32;
            worst = worst.max(encoded.codes.worst_error);
            blocks.push(encoded.codes);
            radii.extend(encoded.radii);
            if let Some((sieve, part)) = sieve.as_mut().zip(encoded.sieve) {
                sieve.append(&part);
            }
            if let Some((layout, block)) = refinements.as_mut().zip(encoded.refinements) {
                layout.error += block.total_error / rows as f32;
                layout.worst_error = layout.worst_error.max(block.worst_error);
                writer.push(block.rows().bytes);
            }
        }
        (self.sieve, self.directory.refinements) = (sieve, refinements);
        (self.directory.code_error, self.directory.worst_code_error) = (typical, Some(worst));
        for ends in self.directory.starts.windows(2) {
            let radii = &mut radii[ends[0] as usize..ends[1] as usize];
            let (_, inner, further) = radii.select_nth_unstable_by(radii.len() / 4, f32::total_cmp);
            self.directory.inner_radii.push(*inner);
            self.directory.outer_radii.push(further.iter().copied().fold(*inner, f32::max));
        }
        blocks
    }

    fn encode_blocks(
        &self,
        blocks: impl Iterator<Item = Range<u32>>,
    ) -> impl Iterator<Item = Encoded> {
        let numbers = self.order.len() * self.directory.code_shape().dimensions();
        let mut ranges = blocks.collect::<Vec<_>>().into_iter();
        let next = move || {
            let tasks = Vec::from_iter(ranges.by_ref().take(BLOCKS_AT_ONCE));
            (!tasks.is_empty()).then(|| map_tasks(numbers, tasks, |rows| self.encode(rows)))
        };
        std::iter::from_fn(next).flatten()
    }

    fn encode(&self, rows: Range<u32>) -> Encoded {
        let (mut radii, mut sieve) = (Vec::with_capacity(rows.len()), self.new_sieve(rows.len()));
        let empty = || Codes::with_capacity(self.directory.code_shape(), rows.len());
        let (mut codes, mut refinements) = (empty(), self.directory.refinements.map(|_| empty()));
        let (mut residual, mut cluster) = (Vec::new(), self.directory.cluster_of(rows.start));
        for row in rows.clone() {
            if row + 2 < rows.end {
                super::kernels::prefetch(self.vector(row + 2).as_bytes());
            }
            cluster += usize::from(row == self.directory.starts[cluster + 1]);
            let centroid = &self.centroids[cluster];
            let extra_distance = self.directory.residual(self.vector(row), centroid, &mut residual);
            radii.push(codes.push_row(&residual, centroid, extra_distance, refinements.as_mut()));
            if let Some(sieve) = &mut sieve {
                sieve.push(&residual, centroid);
            }
        }
        Encoded { codes, refinements, radii, sieve }
    }
}

/// What a build makes of the rows of one block of codes.
struct Encoded {
    codes: Codes,
    refinements: Option<Codes>,
    /// How far each row is from its centroid.
    radii: Vec<f32>,
    sieve: Option<SieveBuilder>,
}

/// The codes of the rotated `centroids`, and the point that each code stands for. Rows are
/// coded relative to that point, so that coding a centroid adds no error to theirs.
fn encode_centroids<'c>(
    directory: &Directory,
    centroids: impl Iterator<Item = &'c Vec<f32>>,
) -> (Codes, Vec<Vec<f32>>) {
    let shape = directory.centroid_shape();
    let mut codes = Codes::with_capacity(shape, centroids.size_hint().0);
    let decode = |centroid: &Vec<f32>| {
        let (mut rotated, mut decoded) = (centroid.clone(), vec![0.0; shape.dimensions()]);
        rotated.resize(shape.dimensions(), 0.0);
        directory.rotation.apply(&mut rotated);
        codes.push(&rotated, |_, scale, odd| {
            floats::add_scaled(&mut decoded, odd, scale);
            floats::dot(&decoded, &decoded)
        });
        decoded
    };
    let decoded = centroids.map(decode).collect();
    (codes, decoded)
}

/// Whether more than a sliver of the points are clamped, or so short that they are coded as zero.
fn beyond_codes(frame: &Frame, vectors: &[&[f32]]) -> bool {
    const SAMPLE: usize = 256;
    let mut point = vec![0.0; frame.center.len()];
    let sample = vectors.iter().step_by(vectors.len().div_ceil(SAMPLE).max(1));
    let size = sample.len();
    let beyond = sample.filter(|vector| {
        frame.place(vector, &mut point);
        let largest = floats::largest(&point);
        largest >= MAX_COORDINATE || (largest > 0.0 && largest < 1e3 * NEGLIGIBLE_LENGTH)
    });
    beyond.count() * SLIVER_DIVISOR > size
}
