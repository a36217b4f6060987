//! Finds out which rows an [outdated text index](crate::index::text::OutdatedText) has right, by reading them.
//!
//! That takes much less than to search them, and queries that come together share the work.

use freshet_format::{ReadError, Reader};
use freshet_model::AttributeId;
use freshet_model::text::Analysis;

use crate::bitmap;
use crate::scan::{RowScan, Window};
use crate::segment::Segment;

pub(crate) struct Survey {
    attribute: AttributeId,
    analysis: Analysis,
    scan: RowScan,
}

impl Survey {
    /// `None` unless `segment` has such an index, and some of these `rows` have not been tested.
    pub fn new(
        segment: &Segment,
        attribute: AttributeId,
        analysis: Analysis,
        rows: &[u64],
        window: &mut Window,
    ) -> Option<Self> {
        let untested = segment.outdated_text_index(attribute, &analysis)?.untested_among(rows);
        let untested = Vec::from_iter(bitmap::ones(&untested));
        (!untested.is_empty()).then(|| Self {
            attribute,
            analysis,
            scan: RowScan::new(untested, window),
        })
    }

    /// Goes as far as the blocks in memory allow.
    pub fn run(
        &mut self,
        segment: &Segment,
        reader: &Reader,
        window: &mut Window,
    ) -> Result<(), ReadError> {
        let Self { attribute, analysis, scan } = self;
        let index = segment.outdated_text_index(*attribute, analysis).expect("it had one before");
        scan.run(segment, reader, window, |row, stored| {
            let texts = stored.cell(*attribute)?.map(|cell| cell.texts()).transpose()?;
            index.test(row, texts.into_iter().flatten());
            Ok(())
        })
    }
}
