//! The places in a `legal` text where only a guess says whether two letters belong to one name.
//!
//! `U.S.C` and `U. S. C.` are one word wherever they stand. But the letters of `B. C` or `v. J.` are
//! joined or not by the words around them, so a phrase that is cut from a text may get other tokens than
//! it had there. A token filter therefore also compares the two with such letters kept apart, which
//! depends on no other word. That must read the row. So an index has *marks* beside its tokens, which
//! say what letters are in doubt in which rows.

use std::collections::BTreeSet;

use freshet_governor::spend;

use super::initials::{
    MAX_GAP, WIDE_GAP, certain_initials, is_lone_letter, leading_initials, starts_word,
};

/// A token starts with a space only if accents follow it, which tells a mark from a token.
const MARK: char = ' ';
/// Roughly what it takes to mark some initials, of which a text may have millions.
const MARKING_NANOS: u64 = 200;

/// Lone letters that are one word for certain.
pub(super) struct Initials {
    /// Where they start, and where they end.
    pub bytes: (usize, usize),
    /// Where the next such letters start, if only periods and white space come between.
    pub next: Option<usize>,
}

/// Those of `text`, whose characters have been normalized, in order.
pub(super) fn all_initials(text: &str) -> impl Iterator<Item = Initials> {
    let mut passed = 0;
    let starts = text.bytes().enumerate().filter(|(_, byte)| byte.is_ascii_alphabetic());
    starts.filter_map(move |(start, _)| {
        if start < passed || !starts_word(&text[..start], &text[start..]) {
            return None;
        }
        passed = start + certain_initials(&text[start..])?.len();
        let gap = text[passed..].bytes().take(MAX_GAP + ". ".len());
        let next = passed + gap.take_while(|byte| WIDE_GAP.contains(byte)).count();
        Some(Initials {
            bytes: (start, passed),
            next: is_lone_letter(&text[next..]).then_some(next),
        })
    })
}

impl Initials {
    /// The mark for their last letter and the next, with what parts them.
    pub fn pair_mark(&self, text: &str) -> Option<String> {
        let (end, next) = (self.bytes.1, self.next?);
        let gap = if text[end..next].contains('.') { '.' } else { ' ' };
        Some(String::from_iter([MARK, letter(text, end - 1), gap, letter(text, next)]))
    }

    /// The mark of a text in which their first letter was joined to one before it.
    pub fn start_mark(&self, text: &str) -> String {
        String::from_iter([MARK, '-', letter(text, self.bytes.0)])
    }

    /// The same with the first two letters of the next word, if it has them. Very many phrases begin
    /// with `a`, and the plain mark would have them read every row that has a joined one anywhere.
    pub fn start_mark_with_word(&self, text: &str) -> Option<String> {
        let word = text[self.bytes.1..].trim_start_matches(|it: char| !it.is_alphanumeric());
        let start = word.get(..2).filter(|it| it.bytes().all(|byte| byte.is_ascii_alphabetic()))?;
        Some(self.start_mark(text) + &start.to_ascii_lowercase())
    }

    /// The mark of a text in which their last letter was joined to one after it.
    pub fn end_mark(&self, text: &str) -> String {
        String::from_iter([MARK, letter(text, self.bytes.1 - 1), '-'])
    }
}

fn letter(text: &str, at: usize) -> char {
    char::from(text.as_bytes()[at].to_ascii_lowercase())
}

/// Adds the marks of `text`, whose characters have been normalized. There are only 18,980 in all.
pub(super) fn add_marks(text: &str, marks: &mut BTreeSet<String>) {
    let mut joined_until = 0;
    for initials in all_initials(text) {
        spend(MARKING_NANOS);
        let (start, end) = initials.bytes;
        if start < joined_until {
            marks.insert(initials.start_mark(text));
            marks.extend(initials.start_mark_with_word(text));
        } else if initials.next.is_some() {
            joined_until =
                start + leading_initials(&text[..start], &text[start..]).map_or(0, str::len);
        }
        if end < joined_until {
            marks.insert(initials.end_mark(text));
        }
        marks.extend(initials.pair_mark(text));
    }
}

pub(super) fn is_mark(term: &str) -> bool {
    term.starts_with(MARK) && term.contains(|it: char| it.is_ascii_lowercase())
}

/// The marks by which to find the texts that have a query's very words, but not its tokens.
#[derive(Debug, Default)]
pub(crate) struct Doubts {
    /// Such a text has all of these.
    pub all: BTreeSet<String>,
    /// It has at least one of these. If there are none, there is no such text.
    pub any: BTreeSet<String>,
    /// Whether the query ends with a spaced letter, whose period it may have left out.
    pub lacks_period: bool,
}

impl Doubts {
    /// The characters of `query` have been normalized. Only a phrase's ends can touch other letters.
    pub(super) fn of(query: &str, is_phrase: bool) -> Self {
        let has_no_word = |text: &str| !text.contains(char::is_alphanumeric);
        let (mut doubts, query) = (Self::default(), query.trim_end());
        for initials in all_initials(query) {
            // A search from the near end stops at the next word, so all of them take linear time.
            if !is_phrase || query[..initials.bytes.0].rfind(char::is_alphanumeric).is_none() {
                let with_word = initials.start_mark_with_word(query).filter(|_| is_phrase);
                doubts.any.insert(with_word.unwrap_or_else(|| initials.start_mark(query)));
            }
            if !is_phrase || has_no_word(&query[initials.bytes.1..]) {
                doubts.any.insert(initials.end_mark(query));
            }
            doubts.any.extend(initials.pair_mark(query));
            if initials.next.is_some_and(|next| next + 1 == query.len()) {
                doubts.lacks_period = true;
            } else {
                doubts.all.extend(initials.pair_mark(query));
            }
        }
        doubts
    }
}
