//! Cuts a highlight's fragment down to a number of characters, around its best run of matches.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::ops::Range;

use freshet_governor::{Scratch, spend};
use freshet_model::text::{Analysis, Role};

/// Roughly what a match takes to be counted, and in the count.
const MATCH_NANOS: u64 = 200;
const MATCH_BYTES: u64 = 64;

/// The bytes of at most `max_chars` code points of `text`, whose `matches` ascend and do not overlap.
/// They begin and end between words where they can, and are trimmed of white space.
pub(super) fn snippet(
    text: &str,
    analysis: &Analysis,
    matches: &[Range<usize>],
    max_chars: usize,
) -> Range<usize> {
    spend(text.len() as u64 + matches.len() as u64 * MATCH_NANOS);
    let run = best_run(text, analysis, matches, max_chars);
    let run = run.start..run.end.min(forward(text, run.start, max_chars));
    // Half of the room goes to each side, and what one side cannot use to the other.
    let room = max_chars - text[run.clone()].chars().count();
    let end = forward(text, backward(text, run.start, room / 2), max_chars);
    let start = backward(text, end, max_chars);

    let (before, after) = (&text[start..run.start], &text[run.end..end]);
    let is_edge = |outside: Option<char>| outside.is_none_or(char::is_whitespace);
    let before = match before.split_once(char::is_whitespace) {
        Some((_, whole_words)) if !is_edge(text[..start].chars().next_back()) => whole_words,
        _ => before,
    };
    let after = match after.rsplit_once(char::is_whitespace) {
        Some((whole_words, _)) if !is_edge(text[end..].chars().next()) => whole_words,
        _ => after,
    };
    run.start - before.trim_start().len()..run.end + after.trim_end().len()
}

/// Of the runs of `matches` that fit, the first with the most different words, and then the most
/// matches. One match is a run even if it does not fit.
fn best_run(
    text: &str,
    analysis: &Analysis,
    matches: &[Range<usize>],
    max_chars: usize,
) -> Range<usize> {
    let mut memory = Scratch::default();
    memory.grow(matches.len() as u64 * MATCH_BYTES);
    let (mut last_byte, mut chars) = (0, 0);
    let mut chars_at = |byte: usize| {
        chars += text[std::mem::replace(&mut last_byte, byte)..byte].chars().count();
        chars
    };
    let spans = Vec::from_iter(matches.iter().map(|it| chars_at(it.start)..chars_at(it.end)));
    // For each word of the run, its last match.
    let (mut first, mut words) = (0, BTreeMap::new());
    let word = |index: usize| {
        // All its spellings have the same tokens, once those are joined.
        let mut tokens = String::new();
        analysis.tokenize([&text[matches[index].clone()]], |token| {
            tokens.extend((token.role == Role::Word).then_some(token.text));
        });
        tokens
    };
    let runs = (0..matches.len()).map(|last| {
        words.insert(word(last), last);
        while first < last && spans[last].end - spans[first].start > max_chars {
            let leaving = word(first);
            if words[&leaving] == first {
                words.remove(&leaving);
            }
            first += 1;
        }
        (words.len(), last - first, Reverse(first), last)
    });
    runs.max().map_or(0..0, |(.., Reverse(first), last)| matches[first].start..matches[last].end)
}

fn forward(text: &str, from: usize, chars: usize) -> usize {
    from + text[from..].chars().take(chars).map(char::len_utf8).sum::<usize>()
}

fn backward(text: &str, from: usize, chars: usize) -> usize {
    from - text[..from].chars().rev().take(chars).map(char::len_utf8).sum::<usize>()
}
