//! Makes one token of a word that ends with `ς` and the same word in capitals.
//!
//! Text is lowered letter by letter, so `ΦΩΣ` becomes `φωσ` while `φως` stays as it is. Indexes store
//! those *spellings*, and to change that would rebuild them all. So unless case matters, a token has
//! `σ` for each final sigma, and a search of an index unites the lists of all its spellings.

use std::borrow::Cow;

use super::analysis::Analysis;

/// The places of the sigmas that follow a letter or an accent, and have no letter after them.
/// A token can have several, since it may keep punctuation.
fn final_sigmas(token: &str) -> impl Iterator<Item = usize> {
    token.match_indices(['σ', 'ς']).filter_map(|(at, sigma)| {
        let is_final = token[..at].ends_with(|it: char| it.is_alphabetic() || !it.is_ascii())
            && !token[at + sigma.len()..].starts_with(char::is_alphabetic);
        is_final.then_some(at)
    })
}

/// Both forms have the same length.
fn set_sigma(token: &mut String, at: usize, sigma: &str) {
    token.replace_range(at..at + sigma.len(), sigma);
}

impl Analysis {
    /// The token that an index would store with this `spelling`.
    pub(super) fn token_of<'a>(&self, spelling: &'a str) -> Cow<'a, str> {
        let mut token = Cow::Borrowed(spelling);
        if !self.case_sensitive && !spelling.is_ascii() {
            final_sigmas(spelling).for_each(|at| set_sigma(token.to_mut(), at, "σ"));
        }
        token
    }

    /// Whether `token` starts with any spelling of `prefix`.
    pub(super) fn has_prefix(&self, token: &str, prefix: &str) -> bool {
        token.get(..prefix.len()).is_some_and(|start| self.token_of(start) == prefix)
    }

    /// How many letters of `token` have two spellings.
    pub(crate) fn final_sigma_count(&self, token: &str) -> usize {
        if self.case_sensitive || token.is_ascii() { 0 } else { final_sigmas(token).count() }
    }

    /// How many [spellings](Self::spellings) `token` has. A request with too many is refused.
    pub fn spelling_count(&self, token: &str) -> usize {
        1 << self.final_sigma_count(token)
    }

    /// Each way in which an index may have stored a token or a prefix.
    pub fn spellings<'a>(&self, token: &'a str) -> impl Iterator<Item = Cow<'a, str>> + use<'a> {
        let others = (1..self.spelling_count(token)).map(|choice| {
            let mut spelling = token.to_owned();
            let chosen = final_sigmas(token).enumerate().filter(|(bit, _)| choice >> bit & 1 == 1);
            chosen.for_each(|(_, at)| set_sigma(&mut spelling, at, "ς"));
            Cow::Owned(spelling)
        });
        std::iter::once(Cow::Borrowed(token)).chain(others)
    }
}
