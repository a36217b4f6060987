//! The ten options of `full_text_search`: their defaults, and which of them go together.
//!
//! A schema stores them as JSON text, so that a build which does not know an option still carries it
//! unchanged. Such a build refuses to search the attribute, rather than search it wrongly.

use serde::{Deserialize, Serialize};

use super::analysis::{Analysis, Tokenizer};
use super::language::Language;

const DEFAULT_MAX_TOKEN_LENGTH: u8 = 39;
const MAX_TOKEN_LENGTH: u8 = 254;
/// Far beyond any useful `k1` or `k3`, and small enough that no score can overflow.
const MAX_SATURATION: f64 = 1e9;
const LATER_TOKENIZERS: [&str; 3] = ["word_v0", "word_v1", "word_v2"];

/// The options as a client gives them.
#[derive(Default, Deserialize)]
#[serde(deny_unknown_fields)]
struct Given {
    tokenizer: Option<Tokenizer>,
    language: Option<Language>,
    // These four are off so that a word finds just that word, in either case. Stemming raised
    // nDCG@10 on contract clauses from 0.445 to 0.490: turn it on to rank prose, and leave it off
    // where exact wording matters. The gains of the others were not measured. Remove stop words to
    // shrink an index that serves no phrases, keep case for codes that differ only in it, and fold
    // accents where users leave them out. See journal/text-index.md.
    stemming: Option<bool>,
    remove_stopwords: Option<bool>,
    case_sensitive: Option<bool>,
    ascii_folding: Option<bool>,
    max_token_length: Option<u64>,
    k1: Option<f64>,
    b: Option<f64>,
    k3: Option<f64>,
}

/// Valid options with every default filled in. They serialise as replies show them.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct TextOptions {
    tokenizer: Tokenizer,
    language: Option<Language>,
    stemming: bool,
    remove_stopwords: bool,
    case_sensitive: bool,
    ascii_folding: bool,
    max_token_length: Option<u8>,
    /// See [`Attribute::normalizes`](crate::Attribute::normalizes). No client chooses it.
    #[serde(skip)]
    pub(crate) normalizes: bool,
    /// The options that no index depends on.
    #[serde(flatten)]
    pub parameters: Bm25Parameters,
}

/// The constants of the BM25 formula.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct Bm25Parameters {
    /// How slowly a token's repeats in a document stop adding to the score.
    pub k1: f64,
    /// How much a document's length counts against it, from 0 to 1.
    pub b: f64,
    /// As `k1`, for repeats in the query.
    pub k3: f64,
}

impl TextOptions {
    /// Reads `true` or a JSON object, or says what is wrong with it. `true` keeps any `previous`
    /// options, and an object keeps their tokenizer if it names none.
    pub fn parse(setting: &str, previous: Option<Self>) -> Result<Self, String> {
        let given = match serde_json::from_str(setting).map_err(|error| error.to_string())? {
            serde_json::Value::Bool(true) => match previous {
                Some(options) => return Ok(options),
                None => Given::default(),
            },
            object => match object["tokenizer"].as_str() {
                Some(name) if LATER_TOKENIZERS.contains(&name) => {
                    return Err(format!("the tokenizer `{name}` is not supported"));
                }
                _ => Given::deserialize(object).map_err(|error| error.to_string())?,
            },
        };
        let tokenizer = given.tokenizer.or(previous.map(|options| options.tokenizer));
        let tokenizer = tokenizer.unwrap_or(Tokenizer::WordV4);
        let splits = tokenizer != Tokenizer::PreTokenizedArray;
        let length = given.max_token_length.unwrap_or(DEFAULT_MAX_TOKEN_LENGTH.into());
        if !(1..=MAX_TOKEN_LENGTH.into()).contains(&length) {
            return Err(format!("`max_token_length` must be from 1 to {MAX_TOKEN_LENGTH}"));
        }
        let options = Self {
            tokenizer,
            language: given.language.or(splits.then_some(Language::English)),
            stemming: given.stemming.unwrap_or(false),
            remove_stopwords: given.remove_stopwords.unwrap_or(false),
            case_sensitive: given.case_sensitive.unwrap_or(!splits),
            ascii_folding: given.ascii_folding.unwrap_or(false),
            max_token_length: splits.then_some(length as u8),
            normalizes: false,
            parameters: Bm25Parameters {
                k1: given.k1.unwrap_or(1.2),
                b: given.b.unwrap_or(0.75),
                k3: given.k3.unwrap_or(8.0),
            },
        };
        options.problem().map_or(Ok(options), |problem| Err(problem.into()))
    }

    fn problem(&self) -> Option<&'static str> {
        let Bm25Parameters { k1, b, k3 } = self.parameters;
        let needs_words = self.stemming || self.remove_stopwords;
        let alters = needs_words || self.ascii_folding || !self.case_sensitive;
        let lacks_stop_words = self.language.is_some_and(|language| !language.has_stop_words());
        Some(match self.tokenizer {
            _ if ![k1, k3].iter().all(|k| *k > 0.0 && *k <= MAX_SATURATION) => {
                "`k1` and `k3` must be above 0, and at most 1e9"
            }
            _ if !(0.0..=1.0).contains(&b) => "`b` must be from 0 to 1",
            Tokenizer::PreTokenizedArray if alters || self.language.is_some() => {
                "`pre_tokenized_array` takes tokens as they are, so it cannot be used with \
                 `language`, `stemming`, `remove_stopwords`, `ascii_folding` or \
                 `case_sensitive: false`"
            }
            Tokenizer::Whitespace if needs_words => {
                "`whitespace` cannot be used with `stemming` or `remove_stopwords`"
            }
            _ if needs_words && self.is_east_asian() => {
                "`kuromoji`, `smartcn` and `nori` cannot be used with `stemming` or `remove_stopwords`"
            }
            _ if needs_words && self.case_sensitive => {
                "`case_sensitive` cannot be used with `stemming` or `remove_stopwords`"
            }
            _ if self.remove_stopwords && lacks_stop_words => {
                "`remove_stopwords`: there are no stop words for this `language`"
            }
            _ => return None,
        })
    }

    pub(crate) fn is_east_asian(&self) -> bool {
        matches!(self.tokenizer, Tokenizer::Kuromoji | Tokenizer::Smartcn | Tokenizer::Nori)
    }

    /// As a schema stores them. Equal options give equal text.
    pub fn to_setting(&self) -> String {
        serde_json::json!(self).to_string()
    }

    /// How texts and queries become tokens. Options that make no difference to that are left out.
    pub fn analysis(&self) -> Analysis {
        Analysis {
            tokenizer: match self.tokenizer {
                Tokenizer::WordV3 => Tokenizer::WordV4,
                Tokenizer::Smartcn | Tokenizer::Nori => Tokenizer::Kuromoji,
                other => other,
            },
            max_token_length: self.max_token_length,
            case_sensitive: self.case_sensitive,
            stop_words: self.language.filter(|_| self.remove_stopwords),
            stemming: self.language.filter(|_| self.stemming),
            ascii_folding: self.ascii_folding,
            spelling: (self.language)
                .filter(|it| self.tokenizer == Tokenizer::Legal && *it != Language::English),
            normalizes: self.normalizes && self.is_east_asian(),
        }
    }
}
