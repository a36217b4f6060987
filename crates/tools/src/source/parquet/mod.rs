//! Parquet, through the library's row reader, which needs no Arrow. Its [`vectors`] are read apart.
//!
//! Every column's type is mapped before a row is read, so a file that cannot be imported is
//! refused whole.

mod durations;
mod nested;
mod pages;
mod pandas;
mod vectors;

use std::collections::{BTreeMap, VecDeque};
use std::fs::File;
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use freshet_model::request::{DATETIME_RANGE_MS, format_datetime};
use indicatif::ProgressBar;
use parquet::basic::{ConvertedType, LogicalType, TimeUnit, Type as Physical};
use parquet::file::reader::{FileReader, SerializedFileReader};
use parquet::record::reader::RowIter;
use parquet::record::{Field, Row};
use parquet::schema::types::{Type, TypePtr};
use serde_json::value::{RawValue, to_raw_value};
use serde_json::{Number, Value, json};

use self::nested::is_repeated;
use self::pages::WithoutEmptyPages;
use self::vectors::{NOT_ONLY_NUMBERS, VectorColumn, with_vectors};
use super::record::{
    Declarations, Reader, Record, Source, check_columns, encode_vector, reading,
    significant_digits, vector_declaration,
};
use crate::declarations::{embedded_vectors, keeps_whole, meaning, meanings};

const DAY_MS: i64 = 86_400_000;
const MILLISECOND_NS: i64 = 1_000_000;

/// What a column holds.
struct Column {
    name: String,
    field: TypePtr,
    /// The API's name for the type of its values; `None` if they are all null.
    element: Option<&'static str>,
    array: bool,
    /// Whether it holds times that the library cuts to milliseconds as it reads them.
    is_cut: bool,
    /// The type that its values or elements are to have, if one is declared.
    wanted: Option<String>,
}

/// What the user has said about the columns.
pub(super) struct Options {
    pub declared: Declarations,
    /// Those of them that are not just the namespace's.
    pub by_user: Declarations,
    /// `None` if the vector is to be guessed.
    pub vectors: Option<Vec<String>>,
    pub dropped: Vec<String>,
    pub id_column: String,
    pub is_lossy: bool,
    pub flattens: bool,
}

pub(super) fn survey(paths: &[&Path], options: Options) -> Result<Reader> {
    let mut implied = Declarations::new();
    for path in paths {
        let source = open(path, &options, &ProgressBar::hidden()).with_context(|| reading(path))?;
        for (name, here) in source.implied {
            let earlier = implied.entry(&name).or_insert(here.clone());
            ensure!(
                *earlier == here,
                "`{name}` is {here} in {}, but {earlier} before",
                path.display()
            );
        }
    }
    durations::check_units(paths, &options.dropped, &options.by_user)?;
    Ok(Reader::new(implied, move |path, bar| Ok(open(path, &options, bar)?.records)))
}

fn open(path: &Path, options: &Options, bar: &ProgressBar) -> Result<Source> {
    let &Options { ref declared, ref vectors, ref dropped, ref id_column, is_lossy, .. } = options;
    let file = SerializedFileReader::new(File::open(path)?)?;
    let metadata = file.metadata().file_metadata();
    let (note, row_count) = (pandas::Note::of(metadata), metadata.num_rows().try_into()?);
    bar.set_length(row_count);
    let (mut names, mut columns) = (Vec::new(), Vec::new());
    let projection = project(metadata.schema(), "", options, &mut names, &mut columns)?;
    let mut indexes =
        note.range_indexes(row_count, |it| names.contains(it) && !dropped.contains(it));
    names.extend(indexes.iter().map(|it| it.name.clone()));
    indexes.retain(|it| !dropped.contains(&it.name));
    for pandas::RangeIndex { name, .. } in &indexes {
        let field = Type::primitive_type_builder(name, Physical::INT64).build()?;
        columns.push(Column::of(name.clone(), &field.into(), declared));
    }
    check_columns(names.iter().map(String::as_str), dropped)?;
    let columns = columns.into_iter().collect::<Result<Vec<_>>>()?;
    let mut undeclared = columns
        .iter()
        .filter(|it| options.by_user.get(&it.name).is_none_or(|it| it["type"] != "int"));
    undeclared.try_for_each(|it| note.check_is_no_period(&it.name))?;
    for Column { name, wanted, .. } in columns.iter().filter(|column| column.is_cut) {
        let is_text = name == id_column || wanted.as_deref() == Some("string");
        ensure!(!is_text, "`{name}` has INT96 times, which can become only a `datetime`");
        ensure!(
            is_lossy,
            "`{name}` has INT96 times, which are read only to the millisecond: allow that with --lossy"
        );
    }
    let vectors = vectors.clone().unwrap_or_else(|| vec![guess_vector(&columns, declared).into()]);

    let declare = |column: &Column| {
        let prefix = if column.array { "[]" } else { "" };
        let declaration = match column.element? {
            _ if vectors.contains(&column.name) => vector_declaration(),
            element => json!({"type": format!("{prefix}{element}")}),
        };
        Some((column.name.clone(), declaration))
    };
    let implied: Declarations = columns.iter().filter_map(declare).collect();
    let mut apart = Vec::new();
    // Of any other column, that way would read only the first list, and lose the rest.
    for Column { name, .. } in columns.iter().filter(|it| it.array && vectors.contains(&it.name)) {
        let column = VectorColumn::open(path, metadata.schema_descr(), name)?;
        apart.extend(column.map(|column| (name.clone(), column)));
    }
    let is_in_rows = |field: &&TypePtr| apart.iter().all(|(name, _)| name != field.name());
    let fields = Vec::from_iter(projection.get_fields().iter().filter(is_in_rows).cloned());
    let rows: Box<dyn Iterator<Item = _> + Send> = if fields.is_empty() {
        Box::new((0..row_count).map(|_| Ok(Row::new(Vec::new()))))
    } else {
        let projection = Type::group_type_builder(projection.name()).with_fields(fields).build()?;
        let rows = RowIter::from_file_into(Box::new(WithoutEmptyPages(file)));
        Box::new(rows.project(Some(projection))?)
    };
    let columns = BTreeMap::from_iter(columns.into_iter().map(|it| (it.name.clone(), it)));
    let records = bar.wrap_iter(rows).zip(1u64..).map(move |(row, number)| {
        let (mut fields, mut record) = (VecDeque::from(row?.into_columns()), Record::new());
        fields.extend(
            indexes
                .iter()
                .filter_map(|it| Some((it.name.clone(), Field::Long(it.at(number - 1)?)))),
        );
        while let Some((name, field)) = fields.pop_front() {
            if let Some(column) = columns.get(&name) {
                let value = column.convert(&field, vectors.contains(&name), is_lossy);
                let value = value.with_context(|| format!("row {number}: column `{name}`"))?;
                record.insert(name, value);
            } else if let Field::Group(inner) = field {
                let inner = inner.into_columns().into_iter();
                fields.extend(inner.map(|(inner, field)| (format!("{name}.{inner}"), field)));
            }
        }
        Ok(record)
    });
    // A survey reads no row, and so starts no thread.
    let records = std::iter::once_with(move || with_vectors(records, apart, row_count)).flatten();
    Ok(Source { implied, records: Box::new(records) })
}

/// The part of `group` that is read. Adds the name of each field that it meets, and each of its columns.
fn project(
    group: &Type,
    prefix: &str,
    options: &Options,
    names: &mut Vec<String>,
    columns: &mut Vec<Result<Column>>,
) -> Result<Type> {
    let mut kept = Vec::new();
    for field in group.get_fields() {
        let name = format!("{prefix}{}", field.name());
        names.push(name.clone());
        if options.dropped.contains(&name) {
            continue;
        }
        let is_plain = field.get_basic_info().converted_type() == ConvertedType::NONE;
        let opens = options.flattens && !keeps_whole(&options.declared, &name);
        if !field.is_group() || !is_plain || is_repeated(field) || !opens {
            columns.push(Column::of(name, field, &options.declared));
            kept.push(field.clone());
        } else {
            let inner = project(field, &format!("{name}."), options, names, columns)?;
            kept.extend((!inner.get_fields().is_empty()).then(|| inner.into()));
        }
    }
    let (info, builder) = (group.get_basic_info(), Type::group_type_builder(group.name()));
    let builder =
        if info.has_repetition() { builder.with_repetition(info.repetition()) } else { builder };
    Ok(builder.with_fields(kept).build()?)
}

fn guess_vector<'a>(columns: &'a [Column], declared: &Declarations) -> &'a str {
    let type_of = |column: &Column| declared.get(&column.name).and_then(|it| it["type"].as_str());
    let is_float_list = |column: &&Column| column.array && column.element == Some("float");
    let is_vector = |name: &str| {
        declared.get(name).is_some_and(|it| meaning(name, it).is_vector())
            || embedded_vectors(declared).any(|(vector, _)| vector == name)
    };
    match columns.iter().filter(is_float_list).collect::<Vec<_>>()[..] {
        [only] if is_vector(&only.name) => &only.name,
        _ if meanings(declared).any(|it| it.uses_metric()) => "vector",
        [only] if type_of(only).is_some_and(|name| name.starts_with("[]")) => "vector",
        [only] if columns.iter().all(|column| column.name != "vector") => &only.name,
        _ => "vector",
    }
}

impl Column {
    fn of(name: String, field: &TypePtr, declared: &Declarations) -> Result<Self> {
        let (mut leaf, mut lists) = (field, usize::from(is_repeated(field)));
        // A list is a group around a repeated field, which may be a group around the element.
        while leaf.is_group()
            && (leaf.get_basic_info().converted_type() == ConvertedType::LIST
                || lists > 0 && is_repeated(leaf))
            && let [inner] = leaf.get_fields()
        {
            leaf = inner;
            lists += usize::from(is_repeated(leaf));
        }
        let element = (leaf.is_primitive() && lists <= 1).then(|| element_type(leaf)).flatten();
        let is_nested = leaf.is_group() || lists > 1;
        let element = element
            .or((is_nested && nested::is_readable(field, is_readable_leaf)).then_some("json"));
        if element.is_none()
            && leaf.get_basic_info().logical_type_ref() != Some(&LogicalType::Unknown)
        {
            bail!("no attribute can hold the column `{name}`: leave it out with --drop-column");
        }
        let is_cut = leaf.is_primitive() && leaf.get_physical_type() == Physical::INT96;
        let wanted = declared.get(&name).and_then(|declaration| declaration["type"].as_str());
        let is_json_text =
            lists == 0 && leaf.get_basic_info().converted_type() == ConvertedType::JSON;
        let is_json_text = is_json_text && !declared.contains_key(&name);
        let element = if is_json_text { Some("json") } else { element };
        let wanted = wanted.or(is_json_text.then_some("json"));
        let wanted = wanted.map(|it| it.trim_start_matches("[]").into());
        Ok(Self {
            name,
            field: field.clone(),
            element,
            array: lists == 1 && !is_nested,
            is_cut,
            wanted,
        })
    }

    fn convert(&self, field: &Field, is_vector: bool, is_lossy: bool) -> Result<Box<RawValue>> {
        let leaf = |leaf: &Field, of: &Type| match *leaf {
            // The library does not tell nanoseconds from plain integers.
            Field::Long(ticks) if of.is_primitive() && element_type(of) == Some("datetime") => {
                datetime(ticks, MILLISECOND_NS)
            }
            _ => self.checked_value(leaf, is_lossy),
        };
        match field {
            Field::Str(text) if self.wanted.as_deref() == Some("json") => {
                return RawValue::from_string(text.clone())
                    .context("it is declared `json`, but its text is none");
            }
            Field::Group(row) if self.wanted.as_deref() == Some("{}f16") => {
                return nested::to_sparse(row, &self.field, &leaf);
            }
            _ if self.element == Some("json") => return nested::to_json(field, &self.field, &leaf),
            _ => {}
        }
        // The library wraps a list of the older, two-level layout in a second one.
        if let Field::ListInternal(outer) = field
            && let [list @ Field::ListInternal(_)] = outer.elements()
        {
            return self.convert(list, is_vector, is_lossy);
        }
        match field {
            Field::ListInternal(list) if is_vector => {
                let element = |field| number(field).map(|number| number as f32);
                let elements: Option<Vec<f32>> = list.elements().iter().map(element).collect();
                encode_vector(&elements.context(NOT_ONLY_NUMBERS)?)
            }
            _ => Ok(to_raw_value(&self.checked_value(field, is_lossy)?)?),
        }
    }

    fn checked_value(&self, field: &Field, is_lossy: bool) -> Result<Value> {
        let is_lost = !is_lossy && number(field).is_some_and(f64::is_nan);
        ensure!(!is_lost, "no attribute can hold NaN: take it for null with --lossy");
        self.value(field)
    }

    /// A whole number, as the integer or the text that it is to be.
    fn whole_value(&self, field: &Field) -> Option<Value> {
        match (self.wanted.as_deref().or(self.element)?, self.element?) {
            ("int" | "uint", "int" | "float") => Number::from_i128(whole(field)?).map(Value::from),
            ("string", "int" | "uint") => Some(whole(field)?.to_string().into()),
            _ => None,
        }
    }

    /// NaN becomes null, since that is how pandas writes a missing number.
    fn value(&self, field: &Field) -> Result<Value> {
        if let Some(value) = self.whole_value(field) {
            return Ok(value);
        }
        Ok(match *field {
            Field::Null => Value::Null,
            Field::Bool(value) => value.into(),
            Field::Str(ref text) => text.as_str().into(),
            Field::Bytes(ref bytes) => {
                uuid::Uuid::from_slice(bytes.data()).ok().context("not a UUID")?.to_string().into()
            }
            Field::Date(days) => datetime(i64::from(days) * DAY_MS, 1)?,
            Field::TimestampMillis(milliseconds) => datetime(milliseconds, 1)?,
            Field::TimestampMicros(microseconds) => datetime(microseconds, 1_000)?,
            Field::Long(nanoseconds) if self.element == Some("datetime") => {
                datetime(nanoseconds, MILLISECOND_NS)?
            }
            Field::ListInternal(ref list) => {
                let elements = list.elements().iter().map(|field| self.value(field));
                let elements = elements.collect::<Result<Vec<_>>>()?;
                ensure!(!elements.contains(&Value::Null), "an array cannot hold a null or a NaN");
                elements.into()
            }
            Field::ULong(value) => value.into(),
            Field::Decimal(_) => decimal(&field.to_string())?,
            _ if number(field).is_some_and(f64::is_infinite) => bail!("a float must be finite"),
            _ => integer(field).map_or_else(|| number(field).into(), Value::from),
        })
    }
}

/// It has every digit. A `datetime` cuts it, but an id or a `string` must tell close times apart.
fn datetime(ticks: i64, ticks_per_ms: i64) -> Result<Value> {
    let milliseconds = ticks.div_euclid(ticks_per_ms);
    ensure!(DATETIME_RANGE_MS.contains(&milliseconds), "a time must be in the years 0000 to 9999");
    let nanoseconds = ticks.rem_euclid(ticks_per_ms) * (MILLISECOND_NS / ticks_per_ms);
    let text = format_datetime(milliseconds).to_string();
    Ok(text.replace("000000Z", &format!("{nanoseconds:06}Z")).into())
}

/// The float that reads back as the same number as `text`, which has a point and no exponent.
fn decimal(text: &str) -> Result<Value> {
    let number: f64 = text.parse()?;
    ensure!(
        significant_digits(&number.to_string()).eq(significant_digits(text)),
        "a float would round {text}"
    );
    Ok(number.into())
}

/// The library would cut an INT96 time inside a nested value.
fn is_readable_leaf(field: &Type) -> bool {
    element_type(field).is_some() && field.get_physical_type() != Physical::INT96
        || field.get_basic_info().logical_type_ref() == Some(&LogicalType::Unknown)
}

fn element_type(leaf: &Type) -> Option<&'static str> {
    use ConvertedType as Converted;
    let info = leaf.get_basic_info();
    Some(match (info.logical_type_ref(), info.converted_type(), leaf.get_physical_type()) {
        (Some(LogicalType::Unknown | LogicalType::Time(_)), ..) => return None,
        (Some(LogicalType::Uuid), ..) => "uuid",
        (Some(LogicalType::Timestamp(timestamp)), ..) if timestamp.unit == TimeUnit::NANOS => {
            "datetime"
        }
        (_, Converted::DATE | Converted::TIMESTAMP_MILLIS | Converted::TIMESTAMP_MICROS, _)
        | (.., Physical::INT96) => "datetime",
        (_, Converted::UTF8 | Converted::ENUM | Converted::JSON, _) => "string",
        (_, Converted::DECIMAL, _) if leaf.get_scale() == 0 => "int",
        (Some(LogicalType::Float16), ..)
        | (_, Converted::DECIMAL, _)
        | (.., Physical::FLOAT | Physical::DOUBLE) => "float",
        (_, Converted::UINT_64, _) => "uint",
        (_, Converted::TIME_MILLIS | Converted::TIME_MICROS, _) => return None,
        (.., Physical::INT32 | Physical::INT64) => "int",
        (.., Physical::BOOLEAN) => "bool",
        _ => return None,
    })
}

fn integer(field: &Field) -> Option<i64> {
    Some(match *field {
        Field::Byte(value) => value.into(),
        Field::Short(value) => value.into(),
        Field::Int(value) => value.into(),
        Field::Long(value) => value,
        Field::UByte(value) => value.into(),
        Field::UShort(value) => value.into(),
        Field::UInt(value) => value.into(),
        _ => return None,
    })
}

/// `None` for a float so large that it may be a rounded integer.
fn whole(field: &Field) -> Option<i128> {
    let exact = |value: f64, digits: u32| {
        (value.fract() == 0.0 && value.abs() < (1u64 << digits) as f64).then_some(value as i128)
    };
    match *field {
        Field::ULong(value) => Some(value.into()),
        Field::Float(value) => exact(value.into(), f32::MANTISSA_DIGITS),
        Field::Double(value) => exact(value, f64::MANTISSA_DIGITS),
        Field::Decimal(_) => {
            let text = field.to_string();
            let (units, fraction) = text.split_once('.').unwrap_or((&text, ""));
            units.parse().ok().filter(|_| fraction.bytes().all(|digit| digit == b'0'))
        }
        _ => integer(field).map(Into::into),
    }
}

fn number(field: &Field) -> Option<f64> {
    match *field {
        Field::Float(value) => Some(value.into()),
        Field::Double(value) => Some(value),
        Field::Float16(value) => Some(value.to_f64()),
        Field::Decimal(_) => field.to_string().parse().ok(),
        _ => integer(field).map(|value| value as f64),
    }
}
