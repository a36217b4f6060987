//! Which lone letters the `legal` tokenizer takes for the initials of one name.
//!
//! `U. S. C` is one word, but `Exhibit A. U.S. courts` must not have the word `AUS`, nor `Roe v. J. Doe`
//! the word `vJ`. So letters are joined where they are spaced alike, or where a citation has them.

/// Bounds each look ahead and behind, so that no text takes more than linear time.
const MAX_GAP: usize = 4;
const MAX_CITED_LETTERS: usize = 8;
const MAX_PARTY_CHARS: usize = 4;

/// The pairs that citations use for a jurisdiction, a court or a reporter. Two lone letters can also end
/// one sentence and begin the next, as in `A sold to B. C sued`, so other pairs need more evidence.
const CITED_PAIRS: [&str; 32] = [
    "US", "UK", "UN", "EU", "DC", "NY", "NJ", "NC", "ND", "NH", "NM", "NV", "RI", "SC", "SD", "WV",
    "PR", "VI", "VA", "LA", "NE", "NW", "SE", "SW", "ED", "WD", "MD", "FR", "TC", "LJ", "QB", "KB",
];

/// The two or more initials that `text` starts with, from the first letter to the last.
pub(super) fn leading_initials<'a>(before: &str, text: &'a str) -> Option<&'a str> {
    if !is_lone_letter(text) {
        return None;
    }
    let is_close = |end: usize| text[end..].strip_prefix('.').is_some_and(is_lone_letter);
    let mut end = 1;
    if let Some(cited) = between_numbers(before, text) {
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

/// The end of the letters that stand between a volume and a section or page, as in `15 U.S. C. § 78j`.
/// Those are one name however they are spaced.
fn between_numbers(before: &str, text: &str) -> Option<usize> {
    if !follows_number(before) || text.starts_with('v') {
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
        end = text.len() - rest.len() + 1;
    }
    None
}

fn follows_number(before: &str) -> bool {
    let mut gap = before.bytes().rev().take(MAX_GAP + 1).skip_while(|byte| *byte == b' ');
    gap.next().is_some_and(|byte| byte.is_ascii_digit())
}

fn starts_with_us(text: &str) -> bool {
    text.get(..4).is_some_and(|it| it.eq_ignore_ascii_case("u. s"))
}

/// Where the initial ends that follows the one at `end`, after a period and a space.
fn next_spaced(before: &str, text: &str, end: usize) -> Option<usize> {
    let letter = skip_gap(text[end..].strip_prefix(". ")?, b" ");
    if !is_lone_letter(letter) {
        return None;
    }
    // The last may lack its period, unless it is likelier to begin a name or a sentence.
    let after = &letter[1..];
    let next_word = skip_gap(after, b" ");
    let is_word = letter.starts_with(['A', 'a', 'I', 'i']);
    let may_begin_sentence = if end == 1 {
        // The next word's case is no evidence: a search in another case must get the same tokens.
        !is_cited_pair(text, letter) && (is_word || !follows_number(before))
    } else {
        is_word
    };
    let begins_more = after.starts_with(['\'', '-'])
        || next_word.starts_with(char::is_alphabetic) && may_begin_sentence;
    (!begins_more).then_some(text.len() - after.len())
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

fn skip_gap<'a>(text: &'a str, of: &[u8]) -> &'a str {
    &text[text.bytes().take(MAX_GAP).take_while(|byte| of.contains(byte)).count()..]
}

fn is_lone_letter(text: &str) -> bool {
    text.starts_with(|first: char| first.is_ascii_alphabetic()) && ends_word(&text[1..])
}

pub(super) fn ends_word(rest: &str) -> bool {
    !rest.starts_with(char::is_alphanumeric)
}
