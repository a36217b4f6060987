//! Reads a column of vectors by itself. The library's row reader takes some 80 ns for each of their numbers.

use std::fs::File;
use std::ops::Range;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use parquet::basic::Type as Physical;
use parquet::column::reader::ColumnReader;
use parquet::file::reader::{FileReader, SerializedFileReader};
use parquet::schema::types::SchemaDescriptor;
use serde_json::value::RawValue;

use super::pages::WithoutEmptyPages;
use crate::source::ahead::ahead;
use crate::source::record::{Record, encode_vector, record_bytes};

pub(super) const NOT_ONLY_NUMBERS: &str = "a vector must hold only numbers";

/// One list of floats or doubles, at the top of a file's schema.
pub(super) struct VectorColumn {
    file: WithoutEmptyPages<SerializedFileReader<File>>,
    /// Its place among the file's leaves.
    leaf: usize,
    /// The definition level of a list that has no elements. Below it, the list is null.
    empty_level: i16,
    unread_groups: Range<usize>,
    /// The reader of the current row group, and how many of its rows are left.
    group: Option<(ColumnReader, i64)>,
    definitions: Vec<i16>,
    repetitions: Vec<i16>,
    floats: Vec<f32>,
    doubles: Vec<f64>,
}

impl VectorColumn {
    /// `None` if the column `name` is of another kind.
    pub fn open(path: &Path, schema: &SchemaDescriptor, name: &str) -> Result<Option<Self>> {
        let mut leaves = schema.columns().iter().enumerate();
        let Some((leaf, column)) = leaves.find(|(_, it)| it.path().parts()[0] == name) else {
            return Ok(None);
        };
        let is_float = matches!(column.physical_type(), Physical::FLOAT | Physical::DOUBLE);
        if !is_float || column.max_rep_level() != 1 {
            return Ok(None);
        }
        // Readers that shared a handle would share its position.
        let file = SerializedFileReader::new(File::open(path)?)?;
        let (definitions, repetitions, floats, doubles) = Default::default();
        Ok(Some(Self {
            leaf,
            empty_level: column.max_def_level() - 1 - i16::from(column.self_type().is_optional()),
            unread_groups: 0..file.num_row_groups(),
            file: WithoutEmptyPages(file),
            group: None,
            definitions,
            repetitions,
            floats,
            doubles,
        }))
    }

    /// The next row's vector, unless that is null.
    pub fn read(&mut self) -> Result<Option<&[f32]>> {
        let (reader, rows_left) = loop {
            match &mut self.group {
                Some((reader, rows_left)) if *rows_left > 0 => break (reader, rows_left),
                _ => {
                    let index = self.unread_groups.next().context("the column ends early")?;
                    let group = self.file.get_row_group(index)?;
                    let rows = group.metadata().num_rows();
                    self.group = Some((group.get_column_reader(self.leaf)?, rows));
                }
            }
        };
        *rows_left -= 1;
        let Self { definitions, repetitions, floats, doubles, .. } = self;
        definitions.clear();
        repetitions.clear();
        floats.clear();
        let (rows, values, levels) = match reader {
            ColumnReader::FloatColumnReader(it) => {
                it.read_records(1, Some(definitions), Some(repetitions), floats)?
            }
            ColumnReader::DoubleColumnReader(it) => {
                let counts = it.read_records(1, Some(definitions), Some(repetitions), doubles)?;
                floats.extend(doubles.drain(..).map(|number| number as f32));
                counts
            }
            _ => unreachable!("its type was checked when it was opened"),
        };
        ensure!(rows == 1, "the column ends early");
        match definitions[..] {
            [level] if level < self.empty_level => return Ok(None),
            [level] if level == self.empty_level => {}
            _ => ensure!(values == levels, NOT_ONLY_NUMBERS),
        }
        Ok(Some(floats))
    }
}

/// Gives `records` the vectors that are read apart. The rows, each column of vectors and its encoding have a thread each.
pub(super) fn with_vectors(
    records: impl Iterator<Item = Result<Record>> + Send + 'static,
    columns: Vec<(String, VectorColumn)>,
    row_count: u64,
) -> impl Iterator<Item = Result<Record>> + Send {
    let mut columns = Vec::from_iter(columns.into_iter().map(|(name, mut column)| {
        let vectors = (0..row_count).map(move |_| Ok(column.read()?.map(<[f32]>::to_vec)));
        let vectors = ahead(vectors, |it| it.as_deref().map_or(0, size_of_val));
        let encode = |it: Option<Vec<f32>>| {
            it.map_or(Ok(RawValue::NULL.to_owned()), |it| encode_vector(&it))
        };
        (name, ahead(vectors.map(move |it| it.and_then(encode)), |it| it.get().len()))
    }));
    let records = ahead(records, record_bytes);
    records.zip(1u64..).map(move |(record, number)| {
        let mut record = record?;
        for (name, vectors) in &mut columns {
            let vector = vectors.next().context("the column ends early").flatten();
            let vector = vector.with_context(|| format!("row {number}: column `{name}`"))?;
            record.insert(name.clone(), vector);
        }
        Ok(record)
    })
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use parquet::data_type::DoubleType;
    use parquet::file::writer::SerializedFileWriter;
    use parquet::schema::parser::parse_message_type;

    use super::*;

    #[test]
    fn null_empty_and_broken_vectors_are_told_apart_across_row_groups() {
        let schema =
            "message m { optional group v (LIST) { repeated group list { optional double e; } } }";
        let schema = Arc::new(parse_message_type(schema).unwrap());
        let file = tempfile::NamedTempFile::new().unwrap();
        let mut writer = SerializedFileWriter::new(file.as_file(), schema, Arc::default()).unwrap();
        let groups: [(&[f64], &[i16], &[i16]); 3] = [
            (&[0.5, -2.0], &[3, 3, 0, 1], &[0, 1, 0, 0]),
            (&[], &[], &[]),
            (&[7.0, 8.0], &[3, 3, 2, 2], &[0, 0, 1, 0]),
        ];
        for (values, definitions, repetitions) in groups {
            let mut group = writer.next_row_group().unwrap();
            let mut column = group.next_column().unwrap().unwrap();
            let typed = column.typed::<DoubleType>();
            typed.write_batch(values, Some(definitions), Some(repetitions)).unwrap();
            column.close().unwrap();
            group.close().unwrap();
        }
        let metadata = writer.close().unwrap();
        let schema = metadata.file_metadata().schema_descr();
        let mut column = VectorColumn::open(file.path(), schema, "v").unwrap().unwrap();
        for expected in [Some(&[0.5, -2.0][..]), None, Some(&[]), Some(&[7.0])] {
            assert_eq!(column.read().unwrap(), expected);
        }
        for problem in [NOT_ONLY_NUMBERS, NOT_ONLY_NUMBERS, "the column ends early"] {
            assert_eq!(column.read().unwrap_err().to_string(), problem);
        }
    }
}
