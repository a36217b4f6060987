//! The operator's file of models. It may hold keys, so no error quotes it.

use std::collections::BTreeMap;
use std::num::{NonZeroU16, NonZeroUsize};

use serde::Deserialize;

/// A file of models cannot be used.
#[derive(Debug, thiserror::Error)]
pub enum ModelsError {
    /// What is wrong on that line.
    #[error("line {0}: {1}")]
    Malformed(usize, String),
    /// Why the model of that name has no endpoint.
    #[error("the model `{0}`: {1}")]
    Unusable(String, String),
}

/// Where a model's server is.
pub struct ModelAddress<'a> {
    /// What to post to.
    pub url: &'a str,
    /// Its bearer token.
    pub api_key: Option<&'a str>,
    /// The environment variable that has that.
    pub api_key_variable: Option<&'a str>,
}

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub(super) struct File {
    pub embedding: BTreeMap<String, Settings>,
    pub reranking: BTreeMap<String, Settings>,
}

#[derive(Deserialize)]
#[serde(default, deny_unknown_fields)]
pub(super) struct Settings {
    url: String,
    api_key: Option<String>,
    api_key_variable: Option<String>,
    /// What the endpoint calls the model, if not by its name here.
    pub id: Option<String>,
    pub query_prefix: String,
    pub document_prefix: String,
    pub max_batch: NonZeroUsize,
    pub max_text_bytes: NonZeroUsize,
    pub max_calls: NonZeroU16,
    pub max_calls_per_key: NonZeroU16,
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            url: String::new(),
            api_key: None,
            api_key_variable: None,
            id: None,
            query_prefix: String::new(),
            document_prefix: String::new(),
            // Some servers take no more by default.
            max_batch: const { NonZeroUsize::new(32).expect("not zero") },
            // A token has a byte at least, and some servers refuse over 8,191 tokens where others cut them.
            max_text_bytes: const { NonZeroUsize::new(8000).expect("not zero") },
            max_calls: const { NonZeroU16::new(64).expect("not zero") },
            max_calls_per_key: const { NonZeroU16::new(16).expect("not zero") },
        }
    }
}

impl Settings {
    pub fn address(&self) -> ModelAddress<'_> {
        ModelAddress {
            url: &self.url,
            api_key: self.api_key.as_deref(),
            api_key_variable: self.api_key_variable.as_deref(),
        }
    }
}

pub(super) fn parse(text: &str) -> Result<File, ModelsError> {
    toml::from_str(text).map_err(|error| {
        let before = text.get(..error.span().map_or(0, |span| span.start)).unwrap_or("");
        let problem = match error.message().rsplit_once(", expected ") {
            Some((_, expected)) => format!("expected {expected}"),
            None => "this is not valid TOML".into(),
        };
        ModelsError::Malformed(before.matches('\n').count() + 1, problem)
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_mistake_is_placed_but_not_quoted() {
        let lines = ["api_key = sk-secret", "max_batch = 'secret'", "secret = 1", "max_calls = 0"];
        for line in lines {
            let error = parse(&format!("[embedding.m]\n{line}")).err().unwrap().to_string();
            assert!(error.starts_with("line 2: ") && !error.contains("secret"), "{error}");
        }
    }
}
