//! What all the parts of one request are bound with.

use std::cell::{Cell, OnceCell};
use std::fmt::Display;

use super::excerpt;
use super::limits::{MAX_PATTERNS, MAX_SELECTS};
use super::nesting::{AMBIGUOUS, is_ambiguous};
use crate::{AttributeId, Error, Field, Filter, NAMESPACE, ScalarType, Schema, ValueType, refuse};

/// What a filter selects rows for. One that changes them is held to stricter rules.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Purpose {
    Query,
    Write,
}

/// What limits the rows that a request may see.
pub(super) trait Confines {
    /// The filter that those pass.
    fn bind(&self, schema: &Schema) -> Result<Filter, Error>;
}

pub(super) struct Binder<'a> {
    pub schema: &'a Schema,
    pub purpose: Purpose,
    /// While a highlight's ranking is bound, the attribute that `$fragment` stands for.
    pub fragment: Cell<Option<AttributeId>>,
    confinement: Option<&'a dyn Confines>,
    /// Its filter, once that has been bound.
    visible: OnceCell<Filter>,
    patterns: Cell<usize>,
    selects: Cell<usize>,
    may_select: Cell<bool>,
    is_negated: Cell<bool>,
    /// Whether a row whose initials are too close to tell is taken to match the whole expression.
    ties_match: Cell<bool>,
    has_ties: Cell<bool>,
}

impl<'a> Binder<'a> {
    pub fn new(schema: &'a Schema, purpose: Purpose) -> Self {
        Self {
            schema,
            purpose,
            fragment: Cell::new(None),
            confinement: None,
            visible: OnceCell::new(),
            patterns: Cell::new(0),
            selects: Cell::new(0),
            may_select: Cell::new(false),
            is_negated: Cell::new(false),
            ties_match: Cell::new(false),
            has_ties: Cell::new(false),
        }
    }

    /// For a query, which may have come with a token.
    pub fn for_query(schema: &'a Schema, confinement: Option<&'a impl Confines>) -> Self {
        let confinement = confinement.map(|it| it as &dyn Confines);
        Self { confinement, ..Self::new(schema, Purpose::Query) }
    }

    /// Those of the rows that pass `filter` which the request may see. `None` stands for all rows. Whatever chooses
    /// rows must go through this.
    pub fn confine(&self, filter: Option<Filter>) -> Result<Option<Filter>, Error> {
        let Some(confinement) = self.confinement else { return Ok(filter) };
        let visible = match self.visible.get() {
            Some(visible) => visible,
            None => confinement.bind(self.schema).map(|it| self.visible.get_or_init(|| it))?,
        };
        Ok(Some(match filter {
            Some(own) => Filter::And(vec![visible.clone(), own]),
            None => visible.clone(),
        }))
    }

    /// The name of the attribute that `name` stands for, which is usually itself.
    pub fn resolve<'n>(&self, name: &'n str) -> &'n str
    where
        'a: 'n,
    {
        let fragment = self.fragment.get().filter(|_| name == "$fragment");
        fragment.map_or(name, |id| &self.schema[id].name)
    }

    /// Binds the inside of a `Not`.
    pub fn negated<T>(&self, bind: impl FnOnce() -> T) -> T {
        self.is_negated.update(|it| !it);
        let bound = bind();
        self.is_negated.update(|it| !it);
        bound
    }

    /// What surely matches, and also what possibly does, if a row's initials can be too close to tell.
    pub fn surely_and_possibly<T>(
        &self,
        bind: impl Fn() -> Result<T, Error>,
    ) -> Result<(T, Option<T>), Error> {
        let (patterns, selects) = (self.patterns.get(), self.selects.get());
        self.has_ties.set(false);
        self.ties_match.set(false);
        let surely = bind()?;
        if !self.has_ties.get() {
            return Ok((surely, None));
        }
        self.patterns.set(patterns);
        self.selects.set(selects);
        self.ties_match.set(true);
        Ok((surely, Some(bind()?)))
    }

    /// Whether rows that are too close to tell pass the comparison that is being bound.
    pub fn lets_ties_pass(&self) -> bool {
        self.has_ties.set(true);
        self.ties_match.get() != self.is_negated.get()
    }

    /// Whether a test that cannot be made may just match nothing. In a write that would change other
    /// rows than were meant, and under `Not` it would return the very rows that were to be left out.
    pub fn may_match_nothing(&self) -> bool {
        self.purpose == Purpose::Query && !self.is_negated.get()
    }

    /// Whether the rows that a test misses are the ones that get changed.
    pub fn is_negated_in_a_write(&self) -> bool {
        self.purpose == Purpose::Write && self.is_negated.get()
    }

    /// Binds a filter whose subqueries will be answered before it is used.
    pub fn with_subqueries<T>(&self, bind: impl FnOnce() -> T) -> T {
        self.may_select.set(true);
        let bound = bind();
        self.may_select.set(false);
        bound
    }

    /// Counts a subquery, if one may stand here.
    pub fn count_select(&self) -> Result<(), Error> {
        self.selects.update(|count| count + 1);
        if !self.may_select.get() {
            refuse!(
                "`$select` is only for a query's `filters`, `delete_by_filter`, `patch_by_filter` and \
                 `write_condition`"
            );
        }
        if self.selects.get() > MAX_SELECTS {
            refuse!("a request may have at most {MAX_SELECTS} `$select`s");
        }
        Ok(())
    }

    /// Counts a pattern that is about to be compiled, which costs far more than its length suggests.
    pub fn count_pattern(&self) -> Result<(), Error> {
        self.patterns.update(|count| count + 1);
        if self.patterns.get() > MAX_PATTERNS {
            refuse!("a request may have at most {MAX_PATTERNS} glob, regex and fuzzy filters");
        }
        Ok(())
    }
}

/// The id or an attribute other than the vector, or else why not.
pub(super) fn find_field(schema: &Schema, name: &str) -> Result<(Field, ValueType), &'static str> {
    if name == "id" {
        return Ok((Field::Id, ValueType { element: schema.id, array: false }));
    }
    match schema.attribute(name) {
        _ if is_ambiguous(schema, name) => Err(AMBIGUOUS),
        Some((_, it)) if it.packing.is_some() => {
            Err("a sparse vector or multi-vector cannot be used here")
        }
        Some((id, attribute)) => Ok((Field::Attribute(id), attribute.value_type())),
        None if schema.vector_named(name).is_some() => Err("a vector cannot be used here"),
        None if name == NAMESPACE => Err(
            "only a query across namespaces has it, to filter, sort, limit or group by as a string",
        ),
        None if enclosing_json(schema, name).is_some() => Err(
            "attribute not found in schema: declare the path in the `paths` of its json attribute",
        ),
        None => Err("attribute not found in schema"),
    }
}

/// The `json` attribute of which `name` could be a path.
pub(super) fn enclosing_json(schema: &Schema, name: &str) -> Option<AttributeId> {
    let mut wholes = schema.live_attributes().filter(|(_, it)| it.element == ScalarType::Json);
    let encloses = |whole: &str| name.strip_prefix(whole).is_some_and(|it| it.starts_with('.'));
    wholes.find(|(_, it)| encloses(&it.name)).map(|(id, _)| id)
}

/// A field that may be filtered and ordered on, or else why not.
pub(super) fn filterable_field(
    schema: &Schema,
    name: &str,
) -> Result<(Field, ValueType), &'static str> {
    match find_field(schema, name)? {
        (_, ValueType { element: ScalarType::Json, .. }) => {
            Err("attribute is not filterable, but the `paths` that its schema declares are")
        }
        (Field::Attribute(id), _) if !schema[id].filterable => Err("attribute is not filterable"),
        found => Ok(found),
    }
}

/// The refusal of a filter on the attribute `name`.
pub(super) fn in_key(name: &str, problem: impl Display) -> Error {
    Error::Invalid(format!("filter error in key `{}`: {problem}", excerpt(name)))
}

/// A field whose values can be compared, and which is an `array` or is not. `verb` says what for.
pub(super) fn comparable_field(
    schema: &Schema,
    name: &str,
    array: bool,
    verb: &str,
) -> Result<Field, Error> {
    let problem = match find_field(schema, name) {
        Ok((_, ValueType { element: ScalarType::Bytes, .. })) => "bytes cannot be compared",
        Ok((_, ValueType { element: ScalarType::Json, .. })) => {
            "json cannot be compared, but its `paths` can"
        }
        Ok((field, found)) if found.array == array => return Ok(field),
        Ok(_) if array => "`ForEachUnique` needs an array",
        Ok(_) => "it is an array",
        Err(problem) => problem,
    };
    refuse!("cannot {verb} `{}`: {problem}", excerpt(name))
}
