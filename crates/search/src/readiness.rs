//! Whether a query should wait for a text index that is being built.
//!
//! After `full_text_search` is turned on or changed, a keyword search analyses every row of the segments
//! that have not been rewritten yet. That is right, and in a small namespace it is quick. In a large one
//! each query would take seconds of CPU from other tenants, or pass its deadline, so it is refused.
//! An upgrade causes no such wait, since the index of an earlier build goes on serving.

use freshet_model::text::Analysis;
use freshet_model::{AttributeId, Error, Filter, Query, Score};

use crate::Snapshot;

/// Analysing this many paragraphs takes about a third of a second.
const MAX_ANALYSED_ROWS: u64 = 100_000;

/// Refuses `query` if it searches a text whose index too many of the segments' rows lack.
pub fn check_text_is_indexed(snapshot: &Snapshot, query: &Query) -> Result<(), Error> {
    if snapshot.size().rows <= MAX_ANALYSED_ROWS {
        return Ok(());
    }
    let mut texts = Vec::new();
    query.filter.iter().for_each(|filter| in_filter(filter, &mut texts));
    query.scores().for_each(|score| in_score(score, &mut texts));
    for (attribute, analysis) in texts {
        let segments = snapshot.live_segments().iter();
        let lacking = segments.filter(|live| live.segment.has_no_text_index(attribute, &analysis));
        let rows: u64 = lacking.map(|live| u64::from(live.live_rows())).sum();
        if rows > MAX_ANALYSED_ROWS {
            let name = &snapshot.schema().attributes[usize::from(attribute.0)].name;
            // The count would tell a token of rows that it may not see.
            return Err(Error::Indexing(format!("the text index of `{name}` is being built")));
        }
    }
    Ok(())
}

/// The distinct texts that a query searches.
type Texts = Vec<(AttributeId, Analysis)>;

fn add(text: (AttributeId, Analysis), texts: &mut Texts) {
    if !texts.contains(&text) {
        texts.push(text);
    }
}

fn in_filter(filter: &Filter, texts: &mut Texts) {
    match filter {
        Filter::And(parts) | Filter::Or(parts) => parts.iter().for_each(|it| in_filter(it, texts)),
        Filter::Not(inner) => in_filter(inner, texts),
        Filter::Tokens(attribute, test) => add((*attribute, test.analysis), texts),
        _ => {}
    }
}

fn in_score(score: &Score, texts: &mut Texts) {
    for leaf in score.leaves() {
        match leaf {
            Score::Bm25(query) => add((query.attribute, query.analysis), texts),
            Score::Filter(filter) => in_filter(filter, texts),
            _ => {}
        }
    }
}
