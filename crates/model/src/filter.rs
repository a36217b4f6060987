//! Filters, reduced from the API's many operators to five tests and two-valued logic.
//!
//! [`Filter::matches`] is the definition; the indexes must agree with it.

use std::ops::{Bound, Range, RangeBounds};
use std::sync::Arc;

use freshet_governor::{Scratch, spend};

use crate::text::{Fragmenting, Fuzzy, Pattern, Required, TokenTest};
use crate::{AttributeId, Document, Field, Scalar, ScalarType, Select};

/// Roughly what it takes to test one value.
const TEST_NANOS: u64 = 10;
/// Two strings that begin alike are compared at about this many bytes a nanosecond.
const COMPARED_BYTES_PER_NANO: u64 = 8;

/// The most that it takes, beyond a few steps, to compare each of `values` with some other.
pub(crate) fn comparing_nanos(values: &[Scalar]) -> u64 {
    values.iter().map(Scalar::logical_bytes).sum::<u64>() / COMPARED_BYTES_PER_NANO
}

/// A filter whose operands have their field's type.
#[derive(Clone, Debug, PartialEq)]
pub enum Filter {
    /// True when empty.
    And(Vec<Filter>),
    /// False when empty.
    Or(Vec<Filter>),
    /// The exact complement.
    Not(Box<Filter>),
    /// The field is absent. An empty array is present.
    IsNull(Field),
    /// The value, or some element, is in the list, which is sorted and has no repeats.
    In(Field, Vec<Scalar>),
    /// The value, or some element, lies between the bounds.
    Range(Field, Bound<Scalar>, Bound<Scalar>),
    /// The attribute is present, and its tokens pass the test.
    Tokens(AttributeId, Arc<TokenTest>),
    /// The field is present, and its value passes a test that no index can answer.
    Value(Field, Arc<ValueTest>),
    /// Stands for an `In` whose list, of the field's type, a subquery has yet to [give](Self::fill).
    Selected(Field, ScalarType, Arc<Select>),
}

/// A test that needs the stored value. It is bound beside whatever weaker test an index can
/// answer, so that few rows are read for it.
#[derive(Clone, Debug, PartialEq)]
pub enum ValueTest {
    /// The array has just these elements, in this order.
    Equals(Vec<Scalar>),
    /// The string, or some element, matches.
    Pattern(Pattern),
    /// The string, or some element, nearly holds a text.
    Fuzzy(Fuzzy),
    /// Some one sentence or paragraph passes.
    InFragment(Fragmenting, Arc<TokenTest>),
    /// The tokens pass a test whose phrases start or end with dropped words.
    Phrases(TokenTest),
    /// The tokens, or those of one fragment, pass without joining letters that may only happen to be neighbours.
    Unmistakable(Option<Fragmenting>, Arc<TokenTest>),
}

impl ValueTest {
    /// The trigrams that a value needs to pass, if any are known.
    pub fn required(&self) -> Option<&Required> {
        let required = match self {
            Self::Pattern(pattern) => pattern.required(),
            Self::Fuzzy(fuzzy) => fuzzy.required(),
            _ => return None,
        };
        (*required != Required::NOTHING).then_some(required)
    }

    /// Whether a value with these `elements` passes.
    pub fn matches(&self, elements: &[Scalar]) -> bool {
        spend(elements.len() as u64 * TEST_NANOS);
        let mut texts = elements.iter().filter_map(Scalar::as_text);
        match self {
            Self::Equals(expected) => {
                spend(comparing_nanos(expected));
                elements == expected
            }
            Self::Pattern(pattern) => texts.any(|text| pattern.matches(text)),
            Self::Fuzzy(fuzzy) => texts.any(|text| fuzzy.matches(text)),
            Self::Phrases(test) => test.matches(texts),
            Self::Unmistakable(None, test) => test.surely_matches(texts),
            Self::InFragment(fragmenting, test) | Self::Unmistakable(Some(fragmenting), test) => {
                texts.any(|text| {
                    let mut memory = Scratch::default();
                    let fragments = fragmenting.divide(text, &test.analysis, &mut memory);
                    fragments.into_iter().any(|bytes| match self {
                        Self::InFragment(..) => test.matches([&text[bytes]]),
                        _ => test.surely_matches([&text[bytes]]),
                    })
                })
            }
        }
    }

    /// The bytes of `text` that it matches, if its matches have a place.
    pub fn locate(&self, text: &str) -> Vec<Range<usize>> {
        match self {
            Self::Equals(_) | Self::Pattern(_) | Self::Unmistakable(..) => Vec::new(),
            Self::Fuzzy(fuzzy) => fuzzy.locate(text),
            Self::Phrases(test) => test.locate(text),
            Self::InFragment(fragmenting, test) => {
                let (mut found, mut memory) = (Vec::new(), Scratch::default());
                for Range { start, end } in fragmenting.divide(text, &test.analysis, &mut memory) {
                    let inside = test.locate(&text[start..end]);
                    memory.grow(2 * size_of_val(&inside[..]) as u64);
                    found.extend(inside.into_iter().map(|it| start + it.start..start + it.end));
                }
                found
            }
        }
    }
}

impl Filter {
    /// Every field that it reads, perhaps more than once.
    pub fn fields(&self) -> Vec<Field> {
        match self {
            Self::And(parts) | Self::Or(parts) => parts.iter().flat_map(Self::fields).collect(),
            Self::Not(inner) => inner.fields(),
            Self::Tokens(attribute, _) => vec![Field::Attribute(*attribute)],
            Self::IsNull(field) | Self::In(field, _) | Self::Selected(field, ..) => vec![*field],
            Self::Range(field, ..) | Self::Value(field, _) => vec![*field],
        }
    }

    /// What a clone of it takes. Texts and tests are shared with the original.
    pub(crate) fn cloned_bytes(&self) -> u64 {
        size_of::<Self>() as u64
            + match self {
                Self::And(parts) | Self::Or(parts) => parts.iter().map(Self::cloned_bytes).sum(),
                Self::Not(inner) => inner.cloned_bytes(),
                Self::In(_, list) => size_of_val(&list[..]) as u64,
                Self::IsNull(_) | Self::Range(..) | Self::Tokens(..) | Self::Value(..) => 0,
                Self::Selected(..) => 0,
            }
    }

    /// Its tests under no `Not` whose matches have a place in a text: token tests and fuzzy ones.
    pub fn sought(&self) -> Vec<&Self> {
        match self {
            // The first test only narrows the rows for the second, and passes in more places.
            Self::And(parts)
                if let [Self::Tokens(..), exact @ Self::Value(_, test)] = &parts[..]
                    && matches!(**test, ValueTest::Phrases(_) | ValueTest::InFragment(..)) =>
            {
                vec![exact]
            }
            Self::And(parts) | Self::Or(parts) => parts.iter().flat_map(Self::sought).collect(),
            Self::Tokens(..) => vec![self],
            Self::Value(_, test) if matches!(**test, ValueTest::Fuzzy(_)) => vec![self],
            _ => Vec::new(),
        }
    }

    /// The bytes of `text` that those tests match, in no order.
    pub fn locate(&self, text: &str) -> Vec<Range<usize>> {
        let locate = |sought: &Self| match sought {
            Self::Tokens(_, test) => test.locate(text),
            Self::Value(_, test) => test.locate(text),
            _ => Vec::new(),
        };
        // Thousands of tests may each find every word.
        let mut memory = Scratch::default();
        let count = |found: &Vec<_>| memory.grow(2 * size_of_val(&found[..]) as u64);
        self.sought().into_iter().map(locate).inspect(count).flatten().collect()
    }

    /// The filter that a scalar `field` has just this value, or is null.
    pub fn equal_to(field: Field, value: Option<Scalar>) -> Self {
        value.map_or(Self::IsNull(field), |value| Self::In(field, vec![value]))
    }

    /// Whether `document` passes.
    pub fn matches(&self, document: &Document) -> bool {
        spend(TEST_NANOS);
        let elements = |field: &Field| {
            let elements = document.field(*field).unwrap_or_default();
            spend(elements.len() as u64 * TEST_NANOS + comparing_nanos(elements));
            elements.iter()
        };
        match self {
            Self::And(filters) => filters.iter().all(|filter| filter.matches(document)),
            Self::Or(filters) => filters.iter().any(|filter| filter.matches(document)),
            Self::Not(filter) => !filter.matches(document),
            Self::IsNull(field) => document.field(*field).is_none(),
            Self::In(field, list) => elements(field).any(|value| list.binary_search(value).is_ok()),
            Self::Range(field, low, high) => {
                elements(field).any(|value| (low.as_ref(), high.as_ref()).contains(value))
            }
            Self::Tokens(attribute, test) => {
                document.get(*attribute).is_some_and(|value| test.matches(value.texts()))
            }
            Self::Value(field, test) => document.field(*field).is_some_and(|it| test.matches(it)),
            Self::Selected(..) => unreachable!("subqueries are answered first"),
        }
    }
}
