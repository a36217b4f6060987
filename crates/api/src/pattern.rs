//! The operands and options of the glob, regex and fuzzy filters.

use freshet_model::request::{Expression, PatternKind, PatternRequest, excerpt};
use freshet_model::{Error, refuse};
use serde::Deserialize;
use serde_json::value::RawValue;

use crate::json::{Elements, Object, as_text, parse_part};

const MAX_EDITS: u64 = 2;
/// A text must have this many characters for each edit and one more, or most strings would match.
const CHARS_PER_EDIT: u64 = 3;
const MAX_DISTANCES: usize = 16;

/// A filter operator whose operand is a pattern.
#[derive(Clone, Copy, Deserialize)]
pub enum PatternOperator {
    Glob,
    NotGlob,
    IGlob,
    NotIGlob,
    Regex,
    Fuzzy,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct FuzzyOptions {
    max_edit_distance: Elements<Object<Distance>, MAX_DISTANCES>,
    case_sensitive: Option<bool>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Distance {
    min_query_chars: u64,
    distance: u64,
}

pub fn parse_pattern_filter(
    name: &str,
    operator: PatternOperator,
    operand: &RawValue,
    options: Option<&RawValue>,
) -> Result<Expression, Error> {
    use PatternOperator::{Fuzzy, Glob, IGlob, NotGlob, NotIGlob, Regex};
    let Some(text) = as_text(operand) else {
        refuse!("filter error in key `{}`: type mismatch, a pattern is a string", excerpt(name));
    };
    let kind = match (operator, options) {
        (Fuzzy, Some(raw)) => fuzzy(&text, parse_part::<Object<_>>(name, raw)?.0)?,
        (Fuzzy, None) => refuse!("`Fuzzy` needs the option `max_edit_distance`"),
        (_, Some(_)) => refuse!("glob and regex filters take no options"),
        (Glob | NotGlob, None) => PatternKind::Glob,
        (IGlob | NotIGlob, None) => PatternKind::CaselessGlob,
        (Regex, None) => PatternKind::Regex,
    };
    let filter = Expression::Pattern(name.into(), PatternRequest { text: text.into(), kind });
    Ok(if matches!(operator, NotGlob | NotIGlob) { Expression::Not(filter.into()) } else { filter })
}

fn fuzzy(text: &str, options: FuzzyOptions) -> Result<PatternKind, Error> {
    let distances = || options.max_edit_distance.0.iter().map(|Object(distance)| distance);
    let is_valid = |it: &Distance| {
        it.distance <= MAX_EDITS && it.min_query_chars >= CHARS_PER_EDIT * (it.distance + 1)
    };
    if distances().next().is_none() || !distances().all(is_valid) {
        refuse!(
            "`max_edit_distance` needs entries whose `distance` is 0 to {MAX_EDITS}, and whose \
             `min_query_chars` is at least {CHARS_PER_EDIT} x (`distance` + 1)"
        );
    }
    let length = text.chars().count() as u64;
    let reached = distances().filter(|it| it.min_query_chars <= length);
    let max_edits = reached.max_by_key(|it| it.min_query_chars).map(|it| it.distance as usize);
    Ok(PatternKind::Fuzzy { max_edits, case_sensitive: options.case_sensitive != Some(false) })
}
