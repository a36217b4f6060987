use std::sync::Arc;

use foldhash::HashMap;

use super::*;
use crate::{BlockKey, BlockWriter};

const OBJECT: ObjectId = ObjectId(7);
const ROWS: u32 = 2 * PAGE_ROWS + 5;

/// Attributes of many sizes: empty, odd, and larger than a block.
fn attributes(row: u32) -> Vec<u8> {
    vec![row as u8; if row == 100 { 300_000 } else { row as usize * 7 % 501 }]
}

fn build(vector_bytes: u32) -> (RowTable, Vec<u8>) {
    let mut writer = BlockWriter::new(OBJECT);
    let mut rows = RowWriter::new(vector_bytes, &writer);
    for row in 0..ROWS {
        rows.push(&vec![!row as u8; vector_bytes as usize], &attributes(row), &mut writer);
    }
    rows.flush(&mut writer);
    (RowTable::open(OBJECT, ROWS, rows.finish(&mut writer)).unwrap(), writer.finish())
}

fn read(bytes: &[u8], place: BlockRef) -> Result<Vec<(BlockKey, Block)>, Damaged> {
    Block::split(place.key(OBJECT), &bytes[place.offset as usize..place.range().end as usize])
}

fn holding(bytes: &[u8], blocks: impl Iterator<Item = BlockRef>) -> Reader {
    let blocks: HashMap<_, _> = blocks.flat_map(|block| read(bytes, block).unwrap()).collect();
    Reader::new(Arc::new(blocks))
}

#[test]
fn a_row_reads_the_same_from_its_block_and_alone() {
    for vector_bytes in [0, 6, 512] {
        let (table, bytes) = build(vector_bytes);
        let (whole, alone) = (holding(&bytes, table.blocks()), holding(&bytes, table.pages()));
        for row in 0..ROWS {
            assert!(table.get(row, RowRecord::Attributes, &alone).is_err());
            let [(_, place)] = alone.take_missing_records()[..] else { panic!("one record") };
            alone.pin(read(&bytes, place.record).unwrap());
            for reader in [&whole, &alone] {
                assert_eq!(
                    *table.get(row, RowRecord::Attributes, reader).unwrap(),
                    attributes(row)
                );
            }
            let vector = table.get(row, RowRecord::Vector, &whole).unwrap();
            assert_eq!(*vector, vec![!row as u8; vector_bytes as usize]);
            assert!(vector.as_ptr().cast::<f32>().is_aligned());
        }
        assert!(alone.take_missing().is_empty() && whole.take_missing().is_empty());
        table.check(&holding(&bytes, table.blocks().chain(table.pages()))).unwrap();
    }
}

#[test]
fn a_missing_vector_brings_its_attributes_in_the_same_read_unless_they_are_large() {
    let (table, bytes) = build(512);
    let reader = holding(&bytes, table.pages());
    assert!(table.get(99, RowRecord::Vector, &reader).is_err());
    let [(_, vector), (_, rest)] = reader.take_missing_records()[..] else { panic!("two records") };
    assert_eq!(vector.record.range().end, rest.record.offset);
    assert!(table.get(100, RowRecord::Vector, &reader).is_err());
    assert_eq!(reader.take_missing_records().len(), 1);
}

#[test]
fn a_record_that_is_read_alone_is_refused_if_any_byte_of_it_has_changed() {
    let (table, mut bytes) = build(16);
    let reader = holding(&bytes, table.pages());
    assert!(table.get(3, RowRecord::Vector, &reader).is_err());
    for (_, RecordRef { record, .. }) in reader.take_missing_records() {
        for at in record.range() {
            bytes[at as usize] ^= 1;
            assert!(read(&bytes, record).is_err());
            bytes[at as usize] ^= 1;
        }
    }
}

#[test]
fn a_scan_asks_for_a_block_if_it_wants_much_of_it_and_otherwise_for_records() {
    let (table, bytes) = build(512);
    let reader = holding(&bytes, table.pages());
    let all = Vec::from_iter(1000..2000);
    let run = table.runs(&all).nth(1).unwrap();
    for (run, records, blocks) in [(run, 0, 1), (&run[..3], 6, 0)] {
        assert!(table.visit_run(run, RowRecord::Vector, &reader, |_, _| panic!()).is_err());
        assert_eq!(reader.take_missing_records().len(), records);
        assert_eq!(reader.take_missing().len(), blocks);
    }
}
