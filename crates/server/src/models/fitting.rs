//! Gets one batch past a server that fails on a long text, where most would read only its start.
//!
//! Such a server answers 500 for the whole call. If that passed for an outage, one text would fail its write, and every
//! reranked query that finds it, for ever. A text is cut only if the server itself says that it is too long, since a
//! passing failure must never change a vector.

use freshet_model::{Error, refuse};
use futures::future::BoxFuture;

/// Embedded to learn how long a model's vectors are, and whether it answers at all.
pub(super) const SAMPLE: &str = "sample";

/// No model reads fewer tokens than this, and a token has a byte at least.
const SURELY_SHORT_BYTES: usize = 128;
/// A failure with no such reason is laid to a text only if that is longer than this.
const MAYBE_LONG_BYTES: usize = 512;
/// And only if it comes again so many times, each just after a short text has been answered.
const CONFIRMATIONS: usize = 2;

/// Why a call gave no results.
pub(super) enum Fault {
    /// The server says that some text is too long.
    TooLong,
    /// It has failed, and gives no reason that we know.
    Unexplained(Error),
    Other(Error),
}

impl From<Error> for Fault {
    fn from(error: Error) -> Self {
        Self::Other(error)
    }
}

/// Gives a result for each text, and the tokens of them all.
type Call<'a, T> = BoxFuture<'a, Result<(Vec<T>, u64), Fault>>;

/// The calls of one request to one model.
pub(super) struct Calls<'a, T> {
    pub model: &'a str,
    pub call: &'a (dyn Fn(&[&str]) -> Call<'a, T> + Sync),
}

impl<T: Send + 'static> Calls<'_, T> {
    /// One result for each of the `texts`, and the tokens of them all. A batch that is too long is halved, and
    /// a lone text loses a quarter. So how much of a text is read does not depend on the others.
    pub async fn fit(&self, texts: &[&str]) -> Result<(Vec<T>, u64), Error> {
        let (mut results, mut tokens, mut parts) = (Vec::new(), 0u64, vec![texts.to_vec()]);
        while let Some(mut part) = parts.pop() {
            match (self.call_or_blame(&part).await, &mut part[..]) {
                (Ok((more, counted)), _) => {
                    results.extend(more);
                    tokens = tokens.saturating_add(counted);
                }
                (Err(Fault::TooLong), [text]) if text.len() <= SURELY_SHORT_BYTES => {
                    refuse!("the model `{}` finds its input too long", self.model)
                }
                (Err(Fault::TooLong), [text]) => {
                    parts.push(vec![&text[..text.floor_char_boundary(text.len() / 4 * 3)]]);
                }
                (Err(Fault::TooLong), all) => {
                    let (first, second) = all.split_at(all.len() / 2);
                    parts.extend([second.to_vec(), first.to_vec()]);
                }
                (Err(Fault::Unexplained(error) | Fault::Other(error)), _) => return Err(error),
            }
        }
        Ok((results, tokens))
    }

    async fn call_or_blame(&self, texts: &[&str]) -> Result<(Vec<T>, u64), Fault> {
        let is_long = texts.iter().any(|it| it.len() > MAYBE_LONG_BYTES);
        for confirmed in 0..=CONFIRMATIONS {
            let error = match (self.call)(texts).await {
                Err(Fault::Unexplained(error)) if is_long => error,
                ending => return ending,
            };
            if confirmed < CONFIRMATIONS && (self.call)(&[SAMPLE]).await.is_err() {
                return Err(error.into());
            }
        }
        Err(Fault::Other(Error::Invalid(format!(
            "the model `{}` answers a short text, but fails on these (HTTP 500): send shorter ones, \
             or have the operator lower its `max_text_bytes` or `max_batch`",
            self.model
        ))))
    }
}
