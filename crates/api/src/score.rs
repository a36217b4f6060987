//! Score expressions in `rank_by` and `compute_attributes`. Recursion stops at the depth limit whatever the text holds.

use freshet_model::request::limits::{MAX_FILTER_DEPTH, MAX_SCORE_CLAUSES};
use freshet_model::request::{ScoreRequest, Weights};
use freshet_model::{Curve, Error, refuse};
use serde::Deserialize;
use serde_json::value::RawValue;

use crate::filter::parse_filter;
use crate::json::{Elements, Object, as_text, inside_array, literal, parse_part};
use crate::text::parse_keywords;

/// The units of a `midpoint` that is a duration, in milliseconds.
const UNITS: [(char, f64); 5] =
    [('s', 1e3), ('m', 6e4), ('h', 3.6e6), ('d', 8.64e7), ('w', 6.048e8)];

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct CurveOptions<'a> {
    #[serde(borrow)]
    midpoint: &'a RawValue,
    exponent: Option<f64>,
}

type Parts<'a> = Elements<&'a RawValue, MAX_SCORE_CLAUSES>;

pub fn parse_score(raw: &RawValue) -> Result<ScoreRequest, Error> {
    parse_clause(raw, 0, &mut 0)
}

/// `count` is of the clauses read so far, in the whole expression.
fn parse_clause(raw: &RawValue, depth: usize, count: &mut usize) -> Result<ScoreRequest, Error> {
    *count += 1;
    if depth > MAX_FILTER_DEPTH || *count > MAX_SCORE_CLAUSES {
        refuse!(
            "a score expression may have at most {MAX_SCORE_CLAUSES} clauses, nested at most \
             {MAX_FILTER_DEPTH} deep"
        );
    }
    if inside_array(raw).is_none() {
        return parse_number(raw).map(ScoreRequest::Constant);
    }
    let Elements(parts): Parts = parse_part("rank_by", raw)?;
    let text = |index: usize| parts.get(index).and_then(|part| as_text(part));
    let mut inner = |part: &RawValue| parse_clause(part, depth + 1, count);
    match (text(0).as_deref(), text(1).as_deref(), &parts[..]) {
        (Some(name), Some("BM25"), [_, _, text] | [_, _, text, _]) => {
            let keywords = parse_keywords("rank_by", text, parts.get(3).copied())?;
            Ok(ScoreRequest::Bm25(name.into(), keywords))
        }
        (Some(function @ ("Sum" | "Max")), None, [_, operands @ ..]) if !operands.is_empty() => {
            let Elements(list): Parts = match operands {
                [list] => parse_part("rank_by", list)?,
                several => Elements(several.to_vec()),
            };
            let list = list.into_iter().map(inner).collect::<Result<_, _>>()?;
            Ok(if function == "Sum" { ScoreRequest::Sum(list) } else { ScoreRequest::Max(list) })
        }
        (Some("Product"), None, [_, left, right]) => {
            let (weight, part) =
                if inside_array(left).is_some() { (right, left) } else { (left, right) };
            Ok(ScoreRequest::Product(parse_number(weight)?, Box::new(inner(part)?)))
        }
        (Some("Attribute"), Some(name), [_, _]) => Ok(ScoreRequest::Attribute(name.into())),
        (Some("Dist"), None, [_, part, origin]) => match inner(part)? {
            ScoreRequest::Attribute(name) => {
                Ok(ScoreRequest::Distance(name, literal("Dist", origin)?))
            }
            _ => refuse!("`Dist` takes [\"Attribute\", name] and an origin"),
        },
        (Some(function @ ("Saturate" | "Decay")), None, [_, part, options]) => {
            Ok(ScoreRequest::Curve(parse_curve(function, options)?, Box::new(inner(part)?)))
        }
        (Some(name), Some("SparseKNN"), [_, _, weights]) => {
            Ok(ScoreRequest::Sparse(name.into(), Weights::parse(name, weights.get())?))
        }
        (Some(_), Some(method @ ("ANN" | "kNN" | "asc" | "desc")), _) if depth > 0 => {
            refuse!("`{method}` cannot stand inside a score expression")
        }
        _ => parse_filter("rank_by", raw).map(ScoreRequest::Filter),
    }
}

fn parse_number(raw: &RawValue) -> Result<f64, Error> {
    let number: f64 = parse_part("rank_by", raw)?;
    if !(number >= 0.0 && number.is_finite()) {
        refuse!("a number in a score expression must not be negative, but one is {number}");
    }
    Ok(number)
}

fn parse_curve(function: &str, raw: &RawValue) -> Result<Curve, Error> {
    let Object(CurveOptions { midpoint, exponent }) = parse_part(function, raw)?;
    let midpoint = match as_text(midpoint) {
        Some(duration) => parse_duration(&duration).unwrap_or(f64::NAN),
        None => parse_part("midpoint", midpoint)?,
    };
    let exponent = exponent.unwrap_or(1.0);
    if ![midpoint, exponent].iter().all(|number| *number > 0.0 && number.is_finite()) {
        refuse!(
            "`midpoint` and `exponent` must be numbers above 0, though `midpoint` may be a \
             duration such as \"6h\""
        );
    }
    Ok(Curve { decays: function == "Decay", midpoint, exponent })
}

fn parse_duration(text: &str) -> Option<f64> {
    let (count, unit_ms) =
        UNITS.iter().find_map(|(unit, ms)| Some((text.strip_suffix(*unit)?, ms)))?;
    Some(count.parse::<f64>().ok()? * unit_ms)
}
