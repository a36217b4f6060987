//! `compute_attributes`: scores, distances and highlights.

use freshet_model::request::ComputeRequest;
use freshet_model::request::limits::{
    MAX_COMPUTED, MAX_FRAGMENTS, MAX_HIGHLIGHTS, MAX_ROW_TEXT_BYTES,
};
use freshet_model::text::Fragmenting;
use freshet_model::{Error, HighlightOptions, OffsetUnit, refuse};
use serde::Deserialize;
use serde_json::value::RawValue;

use crate::json::{
    self, Elements, Members, Object, as_text, count, inside_array, is_object, parse_part,
};
use crate::score::parse_score;

const FIELD: &str = "compute_attributes";
const DEFAULT_FRAGMENTS: u64 = 3;

#[derive(Default, Deserialize)]
#[serde(deny_unknown_fields)]
struct HighlightBody<'a> {
    fragment_by: Option<Fragmenting>,
    fragment_limit: Option<u64>,
    max_chars: Option<u64>,
    #[serde(borrow)]
    rank_fragments_by: Option<&'a RawValue>,
    include_offsets: Option<OffsetUnit>,
}

pub fn parse_computed(raw: &RawValue) -> Result<Vec<(String, ComputeRequest)>, Error> {
    let Members::<&RawValue, MAX_COMPUTED>(entries) = parse_part(FIELD, raw)?;
    let parse = |(name, raw)| Ok((name, parse_computation(raw)?));
    let computed: Vec<_> = entries.into_iter().map(parse).collect::<Result<_, Error>>()?;
    let highlights = computed.iter().filter(|(_, it)| matches!(it, ComputeRequest::Highlight(..)));
    if highlights.count() > MAX_HIGHLIGHTS {
        refuse!("`{FIELD}` may have at most {MAX_HIGHLIGHTS} highlights");
    }
    Ok(computed)
}

fn parse_computation(raw: &RawValue) -> Result<ComputeRequest, Error> {
    if inside_array(raw).is_none() {
        return parse_score(raw).map(ComputeRequest::Score);
    }
    let Elements::<&RawValue, 4>(parts) = parse_part(FIELD, raw)?;
    let text = |index: usize| parts.get(index).and_then(|part| as_text(part));
    match (text(0).as_deref(), text(1).as_deref(), &parts[..]) {
        (Some(name), Some("VectorDist"), [_, _, vector]) => {
            Ok(ComputeRequest::Distance(name.into(), json::query_vector(name, vector)?))
        }
        (Some("Highlight"), Some(name), [_, _]) => highlight(name, HighlightBody::default()),
        (Some("Highlight"), Some(name), [_, _, options]) if is_object(options) => {
            highlight(name, parse_part::<Object<_>>("Highlight", options)?.0)
        }
        _ => parse_score(raw).map(ComputeRequest::Score),
    }
}

fn highlight(name: &str, body: HighlightBody<'_>) -> Result<ComputeRequest, Error> {
    let limit = body.fragment_limit.unwrap_or(DEFAULT_FRAGMENTS);
    let max_chars = body.max_chars.map(|chars| count("max_chars", chars, MAX_ROW_TEXT_BYTES));
    let options = HighlightOptions {
        fragmenting: body.fragment_by.unwrap_or(Fragmenting::Sentence),
        limit: count("fragment_limit", limit, MAX_FRAGMENTS)?,
        max_chars: max_chars.transpose()?,
        offsets: body.include_offsets,
    };
    let rank_by = body.rank_fragments_by.map(parse_score).transpose()?;
    Ok(ComputeRequest::Highlight(name.into(), options, rank_by))
}
