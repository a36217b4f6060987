//! Trigrams, which are three characters side by side: those that a text has, and those that a pattern needs.
//!
//! An index of them rules out most rows before a pattern is tried. Their hashes are stored, so nothing
//! that makes one may depend on the version of Unicode.

use regex_syntax::hir::{Class, ClassUnicode, Hir, HirKind};

/// Longer runs and more of them would rule out few more rows, and cost a pass over the index each.
const MAX_RUN_CHARACTERS: usize = 26;
const MAX_RUNS: usize = 32;
/// No letter has more forms that [`fold`] to the same.
const MAX_FORMS: usize = 3;

/// The hash of three characters. Its high bits are the best mixed.
pub type Trigram = u32;

/// Each trigram of `text`, in order.
pub fn trigrams(text: &str) -> impl Iterator<Item = Trigram> {
    let mut last = ['\0'; 3];
    let next = move |character| {
        last = [last[1], last[2], fold(character)];
        hash(last)
    };
    text.chars().map(next).skip(2)
}

fn hash([first, second, third]: [char; 3]) -> Trigram {
    let packed = u64::from(first) << 42 | u64::from(second) << 21 | u64::from(third);
    (packed.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32) as Trigram
}

/// Lowers the letters of ASCII, and the three other characters that pass for one when case is ignored.
fn fold(character: char) -> char {
    match character {
        'İ' => 'i',
        'ſ' => 's',
        '\u{212a}' => 'k',
        _ => character.to_ascii_lowercase(),
    }
}

/// What every text has that a pattern matches.
#[derive(Clone, Debug, PartialEq)]
pub enum Required {
    /// The trigrams of one string, each unless it is unknown. An edit spoils up to three neighbours.
    Run {
        /// In order.
        trigrams: Vec<Option<Trigram>>,
        /// How many edits there may be.
        edits: usize,
    },
    /// Every part. With no parts, nothing is known.
    All(Vec<Required>),
    /// At least one part.
    Any(Vec<Required>),
}

impl Required {
    /// Any text may match.
    pub const NOTHING: Self = Self::All(Vec::new());

    /// For a string that must be there but for some `edits`. An unknown character is `None`.
    pub(super) fn run(characters: impl IntoIterator<Item = Option<char>>, edits: usize) -> Self {
        let characters = characters.into_iter().take(MAX_RUN_CHARACTERS);
        let folded = Vec::from_iter(characters.map(|it| it.map(fold)));
        let trigram = |three: &[Option<char>]| Some(hash([three[0]?, three[1]?, three[2]?]));
        let trigrams = Vec::from_iter(folded.windows(3).map(trigram));
        match trigrams.iter().any(Option::is_some) {
            true => Self::Run { trigrams, edits },
            false => Self::NOTHING,
        }
    }

    /// For a regular expression. The parser has bounded its depth.
    pub(super) fn by(regex: &Hir) -> Self {
        match regex.kind() {
            HirKind::Literal(_) => Self::in_sequence(std::slice::from_ref(regex)),
            HirKind::Concat(parts) => Self::in_sequence(parts),
            HirKind::Capture(group) => Self::by(&group.sub),
            HirKind::Repetition(repeated) if repeated.min > 0 => Self::by(&repeated.sub),
            HirKind::Alternation(choices) if choices.len() <= MAX_RUNS => {
                let choices = Vec::from_iter(choices.iter().map(Self::by));
                let is_of_use = !choices.contains(&Self::NOTHING) && runs(&choices) <= MAX_RUNS;
                if is_of_use { Self::Any(choices) } else { Self::NOTHING }
            }
            _ => Self::NOTHING,
        }
    }

    fn in_sequence(parts: &[Hir]) -> Self {
        let (mut found, mut run) = (Vec::new(), String::new());
        let mut add = |required: Self| {
            let has_room = runs(&found) + runs(std::slice::from_ref(&required)) <= MAX_RUNS;
            found.extend((required != Self::NOTHING && has_room).then_some(required));
        };
        for part in parts {
            if let Some(text) = fixed_text(part) {
                run += &text;
            } else {
                add(Self::run(run.drain(..).map(Some), 0));
                // A literal gets here only if it is no UTF-8.
                if !matches!(part.kind(), HirKind::Literal(_)) {
                    add(Self::by(part));
                }
            }
        }
        add(Self::run(run.chars().map(Some), 0));
        Self::All(found)
    }
}

fn runs(parts: &[Required]) -> usize {
    let of_part = |part: &Required| match part {
        Required::Run { .. } => 1,
        Required::All(parts) | Required::Any(parts) => runs(parts),
    };
    parts.iter().map(of_part).sum()
}

/// The text that `regex` matches, if all its matches [`fold`] to the same.
fn fixed_text(regex: &Hir) -> Option<String> {
    let of_class = |class: &ClassUnicode| {
        let members = class.iter().flat_map(|range| range.start()..=range.end());
        let mut folded = members.take(MAX_FORMS + 1).map(fold);
        folded.next().filter(|first| folded.all(|other| other == *first)).map(String::from)
    };
    match regex.kind() {
        HirKind::Literal(literal) => str::from_utf8(&literal.0).ok().map(String::from),
        HirKind::Class(Class::Unicode(class)) => of_class(class),
        HirKind::Class(Class::Bytes(class)) => of_class(&class.to_unicode_class()?),
        HirKind::Look(_) => Some(String::new()),
        _ => None,
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashMap;

    use super::super::pattern::{fold as ignoring_case, has_one_trigram_form};
    use super::*;
    use crate::text::Pattern;

    #[test]
    fn characters_that_a_fuzzy_filter_equates_are_folded_alike_or_left_unknown() {
        let mut forms = HashMap::new();
        for character in '\0'..=char::MAX {
            *forms.entry(fold(character)).or_insert(0) += 1;
            let sought = ignoring_case(character, false);
            assert!(
                !has_one_trigram_form(sought) || fold(sought) == fold(character),
                "{character}"
            );
        }
        assert_eq!(forms.into_values().max(), Some(MAX_FORMS));
    }

    #[test]
    fn stored_hashes_never_change() {
        assert_eq!(Vec::from_iter(trigrams("Ab§é")), [983_010_418, 247_407_795]);
    }

    #[test]
    fn a_pattern_needs_the_literals_that_no_match_can_lack() {
        let run = |text: &str| Required::run(text.chars().map(Some), 0);
        let all = |texts: &[&str]| Required::All(texts.iter().map(|it| run(it)).collect());
        let either = Required::Any(vec![all(&["rent"]), all(&["lease"])]);
        for (regex, expected) in [
            (r"(?i)\bExhibit\s+12[34]?-KS", all(&["exhibit", "-ks"])),
            ("(?:draft)?(final)+.*x", Required::All(vec![all(&["final"])])),
            ("rent|lease", either),
            ("rent|no", Required::NOTHING),
            (r"(?-u:caf\xC3)", Required::NOTHING),
        ] {
            assert_eq!(*Pattern::regex(regex).unwrap().required(), expected, "{regex}");
        }
    }
}
