//! Score expressions in `rank_by`. Recursion stops at the depth limit whatever the text holds.

use freshet_model::request::limits::{MAX_FILTER_DEPTH, MAX_SCORE_CLAUSES};
use freshet_model::request::{ScoreRequest, unsupported};
use freshet_model::{Error, refuse};
use serde_json::value::RawValue;

use crate::filter::parse_filter;
use crate::json::{Elements, as_text, inside_array, parse_part};
use crate::text::parse_keywords;

const LATER_FUNCTIONS: [&str; 4] = ["Saturate", "Decay", "Dist", "Attribute"];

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
        (Some(function @ ("Sum" | "Max")), None, [_, list]) => {
            let Elements(list): Parts = parse_part("rank_by", list)?;
            let list = list.into_iter().map(inner).collect::<Result<_, _>>()?;
            Ok(if function == "Sum" { ScoreRequest::Sum(list) } else { ScoreRequest::Max(list) })
        }
        (Some("Product"), None, [_, left, right]) => {
            let (weight, part) =
                if inside_array(left).is_some() { (right, left) } else { (left, right) };
            Ok(ScoreRequest::Product(parse_number(weight)?, Box::new(inner(part)?)))
        }
        (Some(function), None, _) | (Some(function), _, [_, _])
            if LATER_FUNCTIONS.contains(&function) =>
        {
            Err(unsupported(&format!("`rank_by` with the score expression `{function}`")))
        }
        (Some(_), Some("SparseKNN"), _) => Err(unsupported("`rank_by` with `SparseKNN`")),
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
