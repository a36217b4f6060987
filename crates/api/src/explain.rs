//! The reply to `explain_query`: how a query was understood, and what answers each part of it.
//!
//! It shows the tokens that a text became, which is the usual reason for a surprising result, and marks
//! the parts that read rows, which is the usual reason for a slow one.

use freshet_model::request::QueryRequest;
use freshet_model::text::{Phrase, ScoredTerms, TokenRule, TokenTest};
use freshet_model::{
    Effort, Error, Field, Filter, Metadata, Output, Query, Ranking, Schema, Score, ValueTest,
};
use serde_json::json;

/// A plan shows this many lines at most, since a filter may have thousands of clauses.
const MAX_LINES: usize = 1000;

/// Explains `request`, or refuses it as a query would.
pub fn render_explanation(request: &QueryRequest, metadata: &Metadata) -> Result<Vec<u8>, Error> {
    let Metadata { schema, size, .. } = metadata;
    let mut plan = Plan { schema, lines: Vec::new() };
    let (rows, unindexed) = (size.rows, size.unindexed_rows);
    plan.line(0, format!("{rows} rows; {unindexed} recent changes are searched in memory"));
    request.bind(schema)?[..request.asked()].iter().for_each(|query| plan.query(query));
    Ok(json!({"plan_text": plan.lines.join("\n")}).to_string().into_bytes())
}

struct Plan<'a> {
    schema: &'a Schema,
    lines: Vec<String>,
}

impl Plan<'_> {
    fn line(&mut self, depth: usize, text: impl AsRef<str>) {
        if self.lines.len() < MAX_LINES {
            self.lines.push("  ".repeat(depth) + text.as_ref());
        }
    }

    fn name(&self, field: Field) -> &str {
        field.attribute().map_or("id", |id| &self.schema[id].name)
    }

    fn names(&self, fields: impl Iterator<Item = Field>) -> String {
        Vec::from_iter(fields.map(|field| self.name(field))).join(", ")
    }

    fn query(&mut self, Query { filter, output }: &Query) {
        match output {
            Output::Rows { ranking, offset, limit, projection } => {
                let (stored, computed) = (projection.attributes.len(), projection.computed.len());
                let parts = format!("{stored} stored and {computed} computed attributes");
                self.line(0, format!("return {limit} rows from offset {offset}, with {parts}"));
                self.ranking(1, ranking);
            }
            Output::Aggregates(all) => self.line(0, format!("work out {} aggregates", all.len())),
            Output::Groups(grouping) => {
                let keys = self.names(grouping.keys.iter().flat_map(|(_, term)| term.fields()));
                let which = match &grouping.order {
                    Some(order) => format!("all the groups, to return {} of them,", order.limit),
                    None => format!("the first {} groups", grouping.limit),
                };
                self.line(0, format!("aggregate {which} by {keys}"));
            }
        }
        if let Some(filter) = filter {
            self.line(1, "among the rows that match");
            self.filter(2, filter);
        }
    }

    fn ranking(&mut self, depth: usize, ranking: &Ranking) {
        match ranking {
            Ranking::Nearest { attribute, effort, .. } => {
                let name = self.schema.vector(*attribute).map_or("", |vector| &vector.name);
                let how = match effort {
                    Effort::Target(_) => "testing every match",
                    Effort::NearestClusters(_) => "from the nearest clusters",
                    Effort::Page => "missing no row, since it is a page",
                    Effort::Exact => "reading every match",
                };
                self.line(depth, format!("by distance of {name}, {how}"));
            }
            Ranking::Multi(query) => {
                let name = self.name(Field::Attribute(query.attribute));
                self.line(
                    depth,
                    format!("by distance of the vectors of {name}, reading every match"),
                );
            }
            Ranking::Field { field, descending } => self.sort_key(depth, *field, *descending),
            Ranking::Fields(keys) => keys.iter().for_each(|key| self.sort_key(depth, key.0, key.1)),
            Ranking::Score(score) => {
                self.line(depth, "by a score of");
                score.leaves().into_iter().for_each(|leaf| self.leaf(depth + 1, leaf));
            }
            Ranking::PerGroup { ranking, fields, limit } => {
                let names = self.names(fields.iter().copied());
                self.line(depth, format!("at most {limit} for each {names}"));
                self.ranking(depth, ranking);
            }
        }
    }

    fn sort_key(&mut self, depth: usize, field: Field, descending: bool) {
        let order = if descending { "descending" } else { "ascending" };
        self.line(depth, format!("by {} {order}, from its column", self.name(field)));
    }

    fn leaf(&mut self, depth: usize, leaf: &Score) {
        match leaf {
            Score::Bm25(query) => {
                let name = self.name(Field::Attribute(query.attribute));
                let ScoredTerms { tokens, phrases, phrase_terms } = &query.terms;
                let phrases = phrases.iter().map(|(it, _)| describe_phrase(it, phrase_terms));
                let tokens = Vec::from_iter(tokens.iter().map(|it| it.0.clone()).chain(phrases));
                self.line(depth, format!("BM25 of {name} for {tokens:?}, from its text index"));
            }
            Score::Sparse(query) => {
                let (name, keys) =
                    (self.name(Field::Attribute(query.attribute)), query.terms.len());
                self.line(
                    depth,
                    format!("the product of {name} with {keys} keys, from its column"),
                );
            }
            Score::Filter(filter) => self.filter(depth, filter),
            Score::Attribute { field, .. } | Score::Distance(field, _) => {
                self.line(depth, format!("{}, read for every match", self.name(*field)));
            }
            _ => self.line(depth, "a constant"),
        }
    }

    fn filter(&mut self, depth: usize, filter: &Filter) {
        let (heading, parts) = match filter {
            Filter::And(parts) if parts.is_empty() => ("everything", &parts[..]),
            Filter::Or(parts) if parts.is_empty() => ("nothing", &parts[..]),
            Filter::And(parts) => ("all of", &parts[..]),
            Filter::Or(parts) => ("any of", &parts[..]),
            Filter::Not(inner) => ("not", std::slice::from_ref(&**inner)),
            Filter::Selected(field, _, select) => {
                let (name, selected) = (self.name(*field), self.name(select.field));
                self.line(
                    depth,
                    format!("{name} is, from its column, the {selected} of a row that matches"),
                );
                return self.filter(depth + 1, &select.filter);
            }
            test => {
                let name = self.names(test.fields().into_iter());
                return self.line(depth, format!("{name} {}", describe(test)));
            }
        };
        self.line(depth, heading);
        parts.iter().for_each(|part| self.filter(depth + 1, part));
    }
}

fn describe(test: &Filter) -> String {
    match test {
        Filter::IsNull(_) => "is null, from its column".into(),
        Filter::In(_, list) => format!("is one of {} values, from its column", list.len()),
        Filter::Tokens(_, test) => format!("has {}, from its text index", describe_tokens(test)),
        Filter::Value(_, test) => {
            let what = match **test {
                ValueTest::Equals(_) => "equals an array",
                ValueTest::Pattern(_) => "matches a pattern",
                ValueTest::Fuzzy(_) => "nearly holds a text",
                ValueTest::Phrases(_) => "has a word in the place of each dropped one",
                ValueTest::Unmistakable(..) => "has those beyond doubt",
                ValueTest::InFragment(..) => "has those in one sentence or paragraph",
            };
            format!("{what}, reading each row that the other tests leave")
        }
        _ => "is in a range, from its column".into(),
    }
}

fn describe_tokens(TokenTest { terms, prefixes, rule, .. }: &TokenTest) -> String {
    let prefixes = prefixes.iter().map(|prefix| format!("{prefix}*"));
    let tokens = Vec::from_iter(terms.iter().cloned().chain(prefixes));
    let describe = |phrase| describe_phrase(phrase, &tokens);
    match rule {
        TokenRule::Any => format!("any of {tokens:?}"),
        TokenRule::Joined => format!("any of {tokens:?}, as joined words"),
        TokenRule::All => format!("all of {tokens:?}"),
        TokenRule::Each(all) => {
            format!("all of {:?}", Vec::from_iter(all.iter().map(|it| describe(&it.whole))))
        }
        TokenRule::Near(near) => {
            let operands = near.operands.iter().map(|phrases| {
                format!("\"{}\"", Vec::from_iter(phrases.iter().map(describe)).join("\" or \""))
            });
            Vec::from_iter(operands).join(&format!(" within {} of ", near.within))
        }
    }
}

/// For each word, the tokens that start there: `u|us|usc s|sc c`.
fn describe_phrase(phrase: &Phrase, tokens: &[String]) -> String {
    let words = phrase.steps().chunk_by(|left, right| left.from == right.from).map(|steps| {
        Vec::from_iter(steps.iter().filter_map(|step| Some(tokens[step.term?].as_str()))).join("|")
    });
    Vec::from_iter(words.filter(|word| !word.is_empty())).join(" ")
}
