//! What an index is still good for if an earlier version of its analysis built it.
//!
//! Most texts have had the same tokens in every version. So until such an index has been rebuilt, it
//! answers for those rows, and only the others are read. The test here errs towards "it has changed".

use unicode_normalization::{UnicodeNormalization, is_nfc};

use super::analysis::{Analysis, Tokenizer};
use super::filters::{has_empty_stem, is_refolded, token_of};
use super::language::Language;
use super::legal::PlainText;
use super::tokens::{Buffers, Role};
use super::words::join;

/// The versions that released builds have stored.
const LEGAL_VERSIONS: [u32; 2] = [2, 6];
const OTHER_VERSIONS: [u32; 2] = [2, 3];

/// Whether `name` is that of the same options as `analysis` has, in an earlier version.
pub fn is_earlier_name(analysis: &Analysis, name: &str) -> bool {
    let versions =
        if analysis.tokenizer == Tokenizer::Legal { LEGAL_VERSIONS } else { OTHER_VERSIONS };
    let options = Analysis { spelling: None, ..*analysis };
    versions.into_iter().any(|it| it < analysis.version() && options.name_in(it) == name)
}

/// Whether `text` had the tokens that it has now before the first [revision](Analysis::REVISION).
pub fn has_unrevised_tokens(analysis: &Analysis, text: &str) -> bool {
    let may_have_new_readings =
        text.contains('\u{ad}') || analysis.stemming == Some(Language::Turkish);
    if !is_nfc(text) || analysis.tokenizer == Tokenizer::Legal && may_have_new_readings {
        return false;
    }
    if text.is_ascii() && !analysis.stems() {
        return true;
    }
    let has_changed = |word: &str| {
        !is_nfc(&word.to_lowercase())
            || has_empty_stem(analysis, word)
            || !word.is_ascii()
                && analysis.ascii_folding
                && has_empty_stem(analysis, &token_of(&analysis.for_prefix(), word))
    };
    let mut is_same = true;
    analysis.split([text], |words, _| {
        is_same &= !has_changed(&words[0].text);
        join(words, |joined, _| is_same &= joined.is_ascii() && !has_changed(joined));
    });
    is_same
}

/// Whether every earlier version gave `text` the tokens that it has now, but for unstemmed words.
pub fn has_earlier_tokens(analysis: &Analysis, text: &str) -> bool {
    if analysis.normalizes {
        let [earlier, now] = [false, true].map(|normalizes| {
            let mut all = String::new();
            Analysis { normalizes, ..*analysis }
                .split([text], |words, _| all.extend([&words[0].text, "\n"]));
            all
        });
        return earlier == now;
    }
    if analysis.tokenizer == Tokenizer::Legal {
        let plain = PlainText::new(text, analysis.orthography(), false);
        let straight = text.chars().map(|it| if matches!(it, '‘' | '’') { '\'' } else { it });
        let is_only_normalized =
            plain.as_str() == text || straight.nfkc().eq(plain.as_str().chars());
        if !is_only_normalized || has_guessed_initials(plain.as_str()) {
            return false;
        }
    }
    let (mut is_same, mut buffers) = (true, Buffers::default());
    analysis.split([text], |words, _| {
        let word = &words[0];
        is_same &= words.len() == 1 && !word.is_clitic && !is_refolded(analysis, &word.text);
        if is_same && (word.keeps_stop_word || !word.text.is_ascii() || analysis.spelling.is_some())
        {
            analysis.read_word(&word.text, word.keeps_stop_word, &mut buffers, |token| {
                is_same &= token.role != Role::Reading;
            });
        }
    });
    is_same && has_unrevised_tokens(analysis, text)
}

/// Whether `text` has two lone letters that were joined or parted by the words around them.
fn has_guessed_initials(text: &str) -> bool {
    let is_letter = |it: char| it.is_ascii_alphabetic();
    let bytes = text.as_bytes();
    let starts = (0..bytes.len()).filter(|at| *at == 0 || !bytes[at - 1].is_ascii_alphabetic());
    let mut lone = starts.filter_map(|at| {
        let rest = text.get(at..)?.strip_prefix(char::is_alphabetic)?;
        (!rest.starts_with(is_letter)).then(|| (at, &text[at..text.len() - rest.len()]))
    });
    let Some(mut last) = lone.next() else { return false };
    lone.any(|(at, right)| {
        let (start, left) = std::mem::replace(&mut last, (at, right));
        let gap = &text[start + left.len()..at];
        let is_bound = |it: Option<char>| it.is_none_or(|it| ".,;()[] \n".contains(it));
        // `U.S` has always been one word.
        let is_tight = gap == "."
            && text[start..at + right.len()].is_ascii()
            && is_bound(text[..start].chars().next_back())
            && is_bound(text[at + right.len()..].chars().next());
        !is_tight && !gap.is_empty() && gap.chars().all(|it| it == '.' || it.is_whitespace())
    })
}
