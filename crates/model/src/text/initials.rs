//! Which lone letters the `legal` tokenizer takes for the initials of one name.
//!
//! `U. S. C` is one word, but `Exhibit A. U.S. courts` must not have the word `AUS`, nor `Roe v. J. Doe`
//! the word `vJ`. So letters are joined where they are spaced alike, or where a citation has them.
//!
//! Two spaced letters without a last period are joined or not by the words around them, which a query
//! may lack. So a query for them has [several readings](other_readings), and finds its own words.

use unicode_normalization::UnicodeNormalization;

/// Bounds each look ahead and behind, so that no text takes more than linear time.
pub(super) const MAX_GAP: usize = 4;
const MAX_CITED_LETTERS: usize = 8;
const MAX_PARTY_CHARS: usize = 4;

/// Each is an apostrophe or a single quotation mark, by what is around it.
const APOSTROPHES: [char; 3] = ['\'', '‘', '’'];

/// The pairs that citations use for a jurisdiction, a court or a reporter. Two lone letters can also end
/// one sentence and begin the next, as in `A sold to B. C sued`, so other pairs need more evidence.
const CITED_PAIRS: [&str; 32] = [
    "US", "UK", "UN", "EU", "DC", "NY", "NJ", "NC", "ND", "NH", "NM", "NV", "RI", "SC", "SD", "WV",
    "PR", "VI", "VA", "LA", "NE", "NW", "SE", "SW", "ED", "WD", "MD", "FR", "TC", "LJ", "QB", "KB",
];

/// A letter after one of these begins a name. After any other word it may well end a sentence.
const BEFORE_NAMES: [&str; 5] = ["the", "a", "an", "in", "under"];
/// `U. S` is a name after any word but these, whose series of letters can get as far as `U`.
const LONG_SERIES: [&str; 8] =
    ["annex", "appendix", "attachment", "exhibit", "part", "regulation", "schedule", "subchapter"];
const MAX_WORD_BYTES: usize = 12;

/// Places whose initials often end a sentence, each with the letters that would make a longer name of it.
const PLACES: [(&str, &str); 7] = [
    ("U. S", "CDS"),
    ("U. K", ""),
    ("U. N", "C"),
    ("E. U", ""),
    ("D. C", "R"),
    ("N. Y", "CLSU"),
    ("N. J", "LRS"),
];

/// The names that are joined across a line break, between a title's number and a section sign. Elsewhere
/// a letter that begins a line may be that of a heading, as in `Schedule A.` before `B. Payment`.
const CODES: [&str; 2] = ["USC", "CFR"];

/// What may stand between the letters of such a name.
pub(super) const WIDE_GAP: &[u8] = b". \t\r\n";

/// The two or more initials that `text` starts with, from the first letter to the last.
pub(super) fn leading_initials<'a>(before: &str, text: &'a str) -> Option<&'a str> {
    if !is_lone_letter(text) {
        return None;
    }
    let is_close = |end: usize| is_close(&text[end..]);
    let mut end = 1;
    if let Some(cited) = between_numbers(before, text).or_else(|| wrapped_code(before, text)) {
        end = cited;
    } else if is_close(end) {
        while is_close(end) {
            end += ".X".len();
        }
    } else if !is_versus(before, text) {
        while let Some(next) = next_spaced(before, text, end).filter(|next| !is_close(*next)) {
            end = next;
        }
    }
    (end > 1).then(|| &text[..end])
}

/// The lone letters that `text` starts with and that are one word whatever is around them. They are
/// spaced alike, and if they have spaces, each has its period and none could stand between parties.
pub(super) fn certain_initials(text: &str) -> Option<&str> {
    if !is_lone_letter(text) {
        return None;
    }
    let mut rest = &text[1..];
    if is_close(rest) {
        while is_close(rest) {
            rest = &rest[".X".len()..];
        }
    } else if !text.starts_with(['v', 'V']) {
        while let Some(letter) = rest.strip_prefix(". ").map(|gap| skip_gap(gap, b" "))
            && is_lone_letter(letter)
            && !letter.starts_with(['v', 'V'])
            && letter[1..].starts_with('.')
            && !is_close(&letter[1..])
        {
            rest = &letter[1..];
        }
    }
    Some(&text[..text.len() - rest.len()])
}

/// Whether `rest`, which follows a letter, goes on with a period and another.
fn is_close(rest: &str) -> bool {
    rest.strip_prefix('.').is_some_and(is_lone_letter)
}

/// The end of the letters that stand between a volume and a section or page, as in `15 U.S. C. § 78j`.
/// Those are one name however they are spaced.
fn between_numbers(before: &str, text: &str) -> Option<usize> {
    if !follows_number(before, b" ") || text.starts_with('v') {
        return None;
    }
    let mut end = 1;
    for _ in 0..MAX_CITED_LETTERS {
        let rest = skip_gap(&text[end..], b". ");
        if !is_lone_letter(rest) {
            let letters = &text[..end];
            let is_name = letters.contains('.') || !letters.contains(char::is_lowercase);
            let is_cited = rest.starts_with(|next: char| next.is_ascii_digit() || next == '§');
            return (is_name && is_cited).then_some(end);
        }
        if !is_close(&text[end..]) && is_versus_after(&text[..end], rest) {
            return None;
        }
        end = text.len() - rest.len() + 1;
    }
    None
}

/// The end of the [code](CODES) that `text` starts with, even if a line break or a tab is in it.
fn wrapped_code(before: &str, text: &str) -> Option<usize> {
    if !follows_number(before, b" \t\r\n") {
        return None;
    }
    let end_of = |name: &str| {
        let mut end = 0;
        for letter in name.bytes() {
            let rest =
                if end == 0 { text } else { skip_gap(text[end..].strip_prefix('.')?, WIDE_GAP) };
            if !is_lone_letter(rest) || !rest.as_bytes()[0].eq_ignore_ascii_case(&letter) {
                return None;
            }
            end = text.len() - rest.len() + 1;
        }
        skip_gap(&text[end..], WIDE_GAP).starts_with('§').then_some(end)
    };
    CODES.into_iter().find_map(end_of)
}

fn follows_number(before: &str, spaces: &[u8]) -> bool {
    let mut gap = before.bytes().rev().take(MAX_GAP + 1).skip_while(|byte| spaces.contains(byte));
    gap.next().is_some_and(|byte| byte.is_ascii_digit())
}

fn starts_with_us(text: &str) -> bool {
    text.get(..4).is_some_and(|it| it.eq_ignore_ascii_case("u. s"))
}

/// Where the initial ends that follows the one at `end`, after a period and a space.
fn next_spaced(before: &str, text: &str, end: usize) -> Option<usize> {
    let letter = skip_gap(text[end..].strip_prefix(". ")?, b" ");
    if !is_lone_letter(letter) || is_versus_after(&text[..end], letter) {
        return None;
    }
    // The last may lack its period, unless it is likelier to begin a name or a sentence.
    let after = &letter[1..];
    let next_word = skip_gap(after, b" ");
    let is_word = letter.starts_with(['A', 'a', 'I', 'i']);
    let is_before_word = next_word.starts_with(char::is_alphabetic);
    let is_after_end =
        if end > 1 { follows_place(&text[..end], letter) } else { may_end_sentence(before, text) };
    let may_begin_sentence = if is_after_end {
        is_before_word || next_word.starts_with([',', '('])
    } else if end > 1 {
        is_before_word && is_word
    } else {
        // The next word's case is no evidence: a search in another case must get the same tokens.
        is_before_word && !is_cited_pair(text, letter) && (is_word || !follows_number(before, b" "))
    };
    (!may_begin_sentence && !goes_on(after)).then_some(text.len() - after.len())
}

/// Whether `initials` name a place and `letter` makes no longer name of it, as in `the U. S. B sued`.
fn follows_place(initials: &str, letter: &str) -> bool {
    let letter = char::from(letter.as_bytes()[0].to_ascii_uppercase());
    PLACES.iter().any(|(it, longer)| it.eq_ignore_ascii_case(initials) && !longer.contains(letter))
}

/// Whether the letter that `text` starts with may be a label or a party, as in `Schedule D. C shall pay`.
fn may_end_sentence(before: &str, text: &str) -> bool {
    let backwards = before.bytes().rev().take(MAX_GAP + MAX_WORD_BYTES);
    let word = backwards.skip_while(|byte| b" ,".contains(byte));
    let word = word.take_while(|byte| byte.is_ascii_alphabetic() || !byte.is_ascii());
    let word = word.map(|byte| byte.to_ascii_lowercase());
    let is_among = |words: &[&str]| words.iter().any(|it| it.bytes().rev().eq(word.clone()));
    if starts_with_us(text) {
        is_among(&LONG_SERIES)
    } else {
        word.clone().next().is_some() && !is_among(&BEFORE_NAMES)
    }
}

/// Spellings of a `query` that give the tokens which its words could have within a longer text. Only
/// its first and its last pair of letters are spelled anew, since it has the words around the others.
pub fn other_readings(query: &str) -> Vec<String> {
    if !query.contains('.') {
        return Vec::new();
    }
    // Typeset initials often have no-break spaces between them, which the tokenizer takes for plain ones.
    let query = &query.replace(|it: char| !it.is_ascii() && it.nfkc().eq([' ']), " ");
    let mut pairs = (0..query.len()).filter_map(|start| Some((start, open_pair(query, start)?)));
    let (first, last) = (pairs.next(), pairs.next_back());
    let mut readings = vec![query.to_owned()];
    // The last comes first, so that the place of the first stays what it was.
    for (start, second) in last.into_iter().chain(first) {
        let is_cited = is_cited_pair(&query[start..], &query[second..]);
        let may_be_joined = start == 0 || is_cited && !follows_initial(&query[..start]);
        let gaps = if may_be_joined { &[".,", ""][..] } else { &[".,"] };
        for reading in readings.clone() {
            readings.extend(
                gaps.iter().map(|gap| [&reading[..=start], gap, &reading[second..]].concat()),
            );
        }
    }
    readings.split_off(1)
}

/// Where the second letter is, if `text` has two spaced letters at `start`, with no last period, that
/// are joined or not by the words around them.
fn open_pair(text: &str, start: usize) -> Option<usize> {
    let (before, rest) = text.split_at_checked(start)?;
    if !is_lone_letter(rest) || !starts_word(before, rest) {
        return None;
    }
    let letter = skip_gap(rest[1..].strip_prefix(". ")?, b" ");
    let is_open = is_lone_letter(letter) && !letter[1..].starts_with('.') && !goes_on(&letter[1..]);
    let place = start.checked_sub("U. ".len()).and_then(|it| text.get(it..=start));
    let is_in_doubt =
        is_open && (!follows_initial(before) || place.is_some_and(|it| follows_place(it, letter)));
    let has_versus = is_versus(before, rest) || is_versus_after(&rest[..1], letter);
    (is_in_doubt && !has_versus).then_some(text.len() - letter.len())
}

fn follows_initial(before: &str) -> bool {
    let mut backwards = before.trim_end_matches(' ').chars().rev();
    backwards.next() == Some('.')
        && backwards.next().is_some_and(|it| it.is_ascii_alphabetic() && !"vV".contains(it))
        && !backwards.next().is_some_and(char::is_alphanumeric)
}

fn is_cited_pair(first: &str, second: &str) -> bool {
    let pair = [first.as_bytes()[0], second.as_bytes()[0]];
    CITED_PAIRS.iter().any(|cited| cited.as_bytes().eq_ignore_ascii_case(&pair))
}

/// Whether the first letter of `text` stands between the parties to a case, as in `Smith v. U. S.`.
fn is_versus(before: &str, text: &str) -> bool {
    let Some(rest) = text.strip_prefix(['v', 'V']) else { return false };
    if starts_with_us(skip_gap(rest, b". ")) {
        return true;
    }
    let last_word =
        before.chars().rev().take(MAX_GAP + MAX_PARTY_CHARS).skip_while(|it| *it == ' ');
    let backwards = String::from_iter(last_word.take_while(|it| *it != ' '));
    let has_party = !backwards.is_empty() && !backwards.eq_ignore_ascii_case("eht");
    // It is a capital only in a caption that is all in capitals.
    let is_caption =
        backwards.contains(char::is_uppercase) && !backwards.contains(char::is_lowercase);
    has_party && (text.starts_with('v') || is_caption)
}

/// Whether the lone `letter` that follows `initials` and a space stands between the parties, as in
/// `U. S. v. Nixon`. Only its case tells: `U. S. V. NIXON` has the shape of `D. M. V. RECORDS`.
fn is_versus_after(initials: &str, letter: &str) -> bool {
    letter.starts_with('v') && initials.ends_with(char::is_uppercase)
}

fn skip_gap<'a>(text: &'a str, of: &[u8]) -> &'a str {
    &text[text.bytes().take(MAX_GAP).take_while(|byte| of.contains(byte)).count()..]
}

pub(super) fn is_lone_letter(text: &str) -> bool {
    text.starts_with(|first: char| first.is_ascii_alphabetic()) && ends_word(&text[1..])
}

/// Whether `text` starts a word. It does after an opening quotation mark, but not after an apostrophe,
/// as in `O'Brien` or `Inc.'s`.
pub(super) fn starts_word(before: &str, text: &str) -> bool {
    let Some(stem) = before.strip_suffix(APOSTROPHES) else {
        return !before.ends_with(char::is_alphanumeric);
    };
    !stem.ends_with(char::is_alphanumeric) && !is_possessive(stem, text)
}

/// Whether `text`, which follows `stem` and an apostrophe, starts with the `s` of a possessive, as in
/// `Inc.'s` or `Yahoo!'s`. Otherwise that mark opens a quotation.
fn is_possessive(stem: &str, text: &str) -> bool {
    if !text.starts_with(['s', 'S']) || is_close(&text[1..]) || stem.ends_with("..") {
        return false;
    }
    let ends_search =
        |it: &char| it.is_alphanumeric() || it.is_whitespace() || "([,:;-–—".contains(*it);
    let last = stem.chars().rev().take(MAX_GAP).find(ends_search);
    last.is_some_and(|it| it.is_alphanumeric() && !(it.is_lowercase() && text.starts_with('S')))
}

/// Whether `rest` makes a longer word of the letter before it, as in `O'Brien` or `X-ray`. A closing
/// quotation mark does not.
fn goes_on(rest: &str) -> bool {
    rest.starts_with('-')
        || rest.strip_prefix(APOSTROPHES).is_some_and(|it| it.starts_with(char::is_alphabetic))
}

pub(super) fn ends_word(rest: &str) -> bool {
    !rest.starts_with(char::is_alphanumeric)
}
