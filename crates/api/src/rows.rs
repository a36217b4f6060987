//! Rows, columns and lists of ids, each streamed straight into a [`Table`].

use std::fmt;

use freshet_model::request::{Literal, Table, VECTOR, vector_from_base64, vector_from_numbers};
use freshet_model::{Error, Vector, refuse};
use serde::de::{DeserializeSeed, IgnoredAny, MapAccess, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer};
use serde_json::value::RawValue;

use crate::embed::is_embed;
use crate::json::{self, EachElement, EachMember, Text, abort, inside_array, is_object};

/// `[{"id": 1, "a": "x"}, ...]`
#[derive(Default)]
pub struct Rows(pub Table);

/// `{"id": [1, ...], "a": ["x", ...]}`
#[derive(Default)]
pub struct Columns(pub Table);

/// `[1, ...]`
pub struct Ids(pub Table);

/// `{"a": "x"}`, as row 0 of a table with no ids.
pub struct Patch(pub Table);

fn cell(name: &str, raw: &RawValue) -> Result<Literal, Error> {
    if name == VECTOR && raw.get() != "null" && !is_embed(raw) {
        return json::vector(name, raw).map(Literal::Vector);
    }
    if is_object(raw) && is_edit(raw) {
        edit(name, raw)
    } else {
        json::literal_as_written(name, raw)
    }
}

/// Whether an object has `$add` or `$remove`. A misshapen edit must not be stored as `json`.
fn is_edit(object: &RawValue) -> bool {
    let mut has_either = false;
    let note = EachMember::new(|key: &str, IgnoredAny| {
        has_either |= matches!(key, "$add" | "$remove");
        Ok(())
    });
    // A key that cannot be read is refused either way.
    let _ = object.get().contains(['$', '\\']).then(|| object.deserialize_map(note));
    has_either
}

/// `{"$add": [...], "$remove": [...]}`. Binding refuses it anywhere but in a patch of an array.
fn edit(name: &str, raw: &RawValue) -> Result<Literal, Error> {
    #[derive(Deserialize)]
    #[serde(deny_unknown_fields)]
    struct Edit<'a> {
        #[serde(borrow, rename = "$add")]
        add: Option<&'a RawValue>,
        #[serde(borrow, rename = "$remove")]
        remove: Option<&'a RawValue>,
    }
    let arrays = serde_json::from_str(raw.get()).map_or([None; 2], |it: Edit| [it.add, it.remove]);
    if arrays.iter().all(Option::is_none)
        || arrays.iter().flatten().any(|it| inside_array(it).is_none())
    {
        refuse!(
            "`{name}` has an object with `$add` or `$remove`, which is only for a patch to give an array \
             {{\"$add\": [...], \"$remove\": [...]}}"
        );
    }
    let [added, removed] =
        arrays.map(|it| it.map_or(Ok(Literal::List([].into())), |it| json::literal(name, it)));
    Ok(Literal::Edit(Box::new([added?, removed?])))
}

fn set_cell(table: &mut Table, row: usize, name: &str, raw: &RawValue) -> Result<(), Error> {
    let column = table.column(name)?;
    table.set(column, row, cell(name, raw)?)
}

fn push_id(table: &mut Table, raw: &RawValue) -> Result<(), Error> {
    table.push_id(json::literal("id", raw)?)
}

impl<'de> Deserialize<'de> for Rows {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_seq(Self::default())
    }
}

impl<'de> Visitor<'de> for Rows {
    type Value = Self;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("a sequence")
    }

    fn visit_seq<A: SeqAccess<'de>>(mut self, mut rows: A) -> Result<Self, A::Error> {
        while rows.next_element_seed(NextRow(&mut self.0))?.is_some() {}
        Ok(self)
    }
}

struct NextRow<'a>(&'a mut Table);

impl<'de> DeserializeSeed<'de> for NextRow<'_> {
    type Value = ();

    fn deserialize<D: Deserializer<'de>>(self, deserializer: D) -> Result<(), D::Error> {
        let (row, table) = (self.0.rows(), self.0);
        deserializer.deserialize_map(EachMember::new(|name: &str, raw| match name {
            "id" => push_id(table, raw),
            _ => set_cell(table, row, name, raw),
        }))?;
        if table.rows() != row + 1 {
            return Err(abort(Error::Invalid("every row must have exactly one `id`".into())));
        }
        Ok(())
    }
}

impl<'de> Deserialize<'de> for Columns {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_map(Self::default())
    }
}

impl<'de> Visitor<'de> for Columns {
    type Value = Self;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("a map")
    }

    fn visit_map<A: MapAccess<'de>>(mut self, mut columns: A) -> Result<Self, A::Error> {
        let (mut first_length, mut id_columns) = (None, 0);
        while let Some(Text(name)) = columns.next_key()? {
            id_columns += usize::from(name == "id");
            let column = NextColumn { table: &mut self.0, name: &name };
            let Some(length) = columns.next_value_seed(column)? else { continue };
            let expected = *first_length.get_or_insert(length);
            if length != expected {
                return Err(abort(Error::Invalid(format!(
                    "column `{name}` has {length} values, but those before it have {expected}"
                ))));
            }
        }
        if id_columns != 1 {
            return Err(abort(Error::Invalid("there must be exactly one `id` column".into())));
        }
        Ok(self)
    }
}

/// Gives the column's length, or `None` for `null`, which clients send for a column they lack.
struct NextColumn<'a> {
    table: &'a mut Table,
    name: &'a str,
}

impl<'de> DeserializeSeed<'de> for NextColumn<'_> {
    type Value = Option<usize>;

    fn deserialize<D: Deserializer<'de>>(self, deserializer: D) -> Result<Self::Value, D::Error> {
        deserializer.deserialize_option(self)
    }
}

impl<'de> Visitor<'de> for NextColumn<'_> {
    type Value = Option<usize>;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("a sequence")
    }

    fn visit_none<E: serde::de::Error>(self) -> Result<Self::Value, E> {
        if self.name == "id" {
            return Err(E::invalid_type(serde::de::Unexpected::Unit, &self));
        }
        Ok(None)
    }

    fn visit_some<D: Deserializer<'de>>(self, deserializer: D) -> Result<Self::Value, D::Error> {
        deserializer.deserialize_any(self)
    }

    /// One bare vector stands for a column of one, in base64 here, and as numbers below.
    fn visit_str<E: serde::de::Error>(self, text: &str) -> Result<Self::Value, E> {
        if self.name != VECTOR {
            return Err(E::invalid_type(serde::de::Unexpected::Other("a string"), &self));
        }
        vector_from_base64(VECTOR, text).and_then(|it| set_bare(self.table, it)).map_err(abort)
    }

    fn visit_seq<A: SeqAccess<'de>>(self, cells: A) -> Result<Self::Value, A::Error> {
        let Self { table, name } = self;
        let column = (name != "id").then(|| table.column(name)).transpose().map_err(abort)?;
        let (mut length, mut bare) = (0, String::new());
        let each = EachElement::new(|raw: &RawValue| {
            length += 1;
            let is_number = || raw.get().starts_with(|it: char| it == '-' || it.is_ascii_digit());
            match column {
                Some(_) if !bare.is_empty() || length == 1 && name == VECTOR && is_number() => {
                    // A text that grows is copied.
                    freshet_governor::hold(2 * (1 + raw.get().len() as u64));
                    bare.extend([",", raw.get()]);
                    Ok(())
                }
                Some(column) => table.set(column, length - 1, cell(name, raw)?),
                None => push_id(table, raw),
            }
        });
        each.visit_seq(cells)?;
        let Some(numbers) = bare.strip_prefix(',') else { return Ok(Some(length)) };
        vector_from_numbers(VECTOR, numbers).and_then(|it| set_bare(table, it)).map_err(abort)
    }
}

fn set_bare(table: &mut Table, vector: Vector) -> Result<Option<usize>, Error> {
    let column = table.column(VECTOR)?;
    table.set(column, 0, Literal::Vector(vector)).map(|()| Some(1))
}

impl<'de> Deserialize<'de> for Ids {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let mut table = Table::default();
        deserializer.deserialize_seq(EachElement::new(|raw| push_id(&mut table, raw)))?;
        Ok(Self(table))
    }
}

impl<'de> Deserialize<'de> for Patch {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let mut table = Table::default();
        deserializer.deserialize_map(EachMember::new(|name: &str, raw| match name {
            "id" => refuse!("a patch by filter cannot change `id`"),
            _ => set_cell(&mut table, 0, name, raw),
        }))?;
        Ok(Self(table))
    }
}
