//! The words of Chinese, Japanese and Korean, which Unicode's boundaries do not find.
//!
//! The first two have no spaces, and are split by ICU's dictionary. Korean has spaces, but joins particles to its nouns.
//! ICU has no dictionary for that. Particles are few, though, so they are split off by a list. They stay as words of
//! their own, so a wrong split loses no text, and is made in the query too.

use std::ops::Range;
use std::sync::LazyLock;

use freshet_governor::spend;
use icu_segmenter::{WordSegmenter, WordSegmenterBorrowed};

use super::words::split_at_boundaries;

/// The library takes time by the square of a run's words, so one with no punctuation is cut at this size.
const MAX_RUN_BYTES: usize = 1024;
const SEGMENTED_BYTE_NANOS: u64 = 150;
/// Of one word.
const MAX_ENDINGS: usize = 8;

/// Particles, and common forms of the verbs that are made of nouns. These seldom end a noun.
const ENDINGS: &str = "을 를 은 는 에 에서 에게 께서 한테 으로 로서 로써 으로서 으로써 부터 까지 마다 보다 처럼 \
    이나 이며 이고 이다 이라 이란 이라고 입니다 이었다 였다 하다 한다 했다 하였다 합니다 했습니다 하였습니다 하고 하며 하여 \
    해서 해야 하여야 하면 하는 하기 하지 되다 된다 됐다 되었다 됩니다 되었습니다 되고 되며 되어 되면 되는";
/// These also end many nouns of two syllables, such as 국가 and 합의, which therefore stay whole.
const DOUBTFUL_ENDINGS: &str = "이 가 의 와 과 도 만 로 들 한 할 함 된 될 됨";

/// Each with the least number of characters that must come before it, the longest first.
static ALL_ENDINGS: LazyLock<Vec<(&str, usize)>> = LazyLock::new(|| {
    let with = |list: &'static str, least| list.split_whitespace().map(move |it| (it, least));
    let mut all = Vec::from_iter(with(ENDINGS, 1).chain(with(DOUBTFUL_ENDINGS, 2)));
    all.sort_by_key(|(ending, _)| std::cmp::Reverse(ending.len()));
    all
});
static SEGMENTER: LazyLock<WordSegmenterBorrowed<'static>> =
    LazyLock::new(|| WordSegmenter::new_dictionary(Default::default()));

/// Han characters and kana, without their punctuation.
fn is_unspaced(character: char) -> bool {
    matches!(character,
        '\u{3005}'..='\u{3007}' | '\u{3041}'..='\u{309a}' | '\u{309d}'..='\u{309f}' | '\u{30a1}'..='\u{30fa}'
        | '\u{30fc}'..='\u{30ff}' | '\u{3400}'..='\u{4dbf}' | '\u{4e00}'..='\u{9fff}' | '\u{f900}'..='\u{faff}'
        | '\u{ff66}'..='\u{ff9f}' | '\u{20000}'..='\u{3ffff}')
}

/// Calls `visit` with the bytes of each word.
pub(super) fn split(text: &str, mut visit: impl FnMut(Range<usize>)) {
    let mut start = 0;
    while let Some(first) = text[start..].chars().next() {
        let (rest, is_run) = (&text[start..], is_unspaced(first));
        let rest = if is_run { &rest[..rest.floor_char_boundary(MAX_RUN_BYTES)] } else { rest };
        let piece = &rest[..rest.find(|it| is_unspaced(it) != is_run).unwrap_or(rest.len())];
        let mut visit = |bytes: Range<usize>| visit(start + bytes.start..start + bytes.end);
        if is_run {
            spend(SEGMENTED_BYTE_NANOS * piece.len() as u64);
            let mut word_start = 0;
            for end in SEGMENTER.segment_str(piece).filter(|end| *end > 0) {
                visit(std::mem::replace(&mut word_start, end)..end);
            }
        } else {
            split_at_boundaries(piece, |word| split_endings(piece, word, MAX_ENDINGS, &mut visit));
        }
        start += piece.len();
    }
}

/// It goes on with what is left, so that a noun is split alike with a particle and without.
fn split_endings(
    text: &str,
    bytes: Range<usize>,
    most: usize,
    visit: &mut impl FnMut(Range<usize>),
) {
    let word = &text[bytes.clone()];
    let is_korean = most > 0 && word.ends_with(|it| matches!(it, '가'..='힣'));
    let stem = |&(ending, least): &(&str, usize)| {
        word.strip_suffix(ending).filter(|stem| stem.chars().nth(least - 1).is_some())
    };
    let Some(stem) = is_korean.then(|| ALL_ENDINGS.iter().find_map(stem)).flatten() else {
        return visit(bytes);
    };
    spend(SEGMENTED_BYTE_NANOS);
    let middle = bytes.start + stem.len();
    split_endings(text, bytes.start..middle, most - 1, visit);
    visit(middle..bytes.end);
}

/// Cuts `text` before and after each enclosed or squared sign, such as `①` or `㎏`. Each is then normalised by itself,
/// or its digits or letters would join the word beside it.
pub(super) fn between_signs(text: &str) -> impl Iterator<Item = Range<usize>> {
    let is_sign = |it| matches!(it, '\u{2460}'..='\u{24ff}' | '\u{3200}'..='\u{33ff}' | '\u{1f100}'..='\u{1f2ff}');
    let cuts = text.match_indices(is_sign).flat_map(|(at, sign)| [at, at + sign.len()]);
    let pieces =
        cuts.chain([text.len()]).scan(0, |start, end| Some(std::mem::replace(start, end)..end));
    pieces.filter(|it| !it.is_empty())
}

#[cfg(test)]
mod tests {
    use crate::text::TextOptions;

    fn tokens(text: &str) -> String {
        let options = TextOptions::parse(r#"{"tokenizer": "kuromoji"}"#, None).unwrap();
        let mut all = Vec::new();
        options.analysis().tokenize([text], |it| all.push(it.text.to_owned()));
        all.join(" ")
    }

    /// If a new dictionary changes these, `Analysis::version` must be raised.
    #[test]
    fn each_language_is_split_into_its_words() {
        for (text, expected) in [
            ("双方同意终止合同。", "双方 同意 终止 合同"),
            ("東京都の契約書を作成する", "東京 都 の 契約 書 を 作成 する"),
            ("APIでデータを検索、Version 2.5", "api で データ を 検索 version 2.5"),
            ("계약서를 작성했다", "계약서 를 작성 했다"),
            ("법을 국가가 국가 법원에서는", "법 을 국가 가 국가 법원 에서 는"),
            ("전문가 전문가를 API를", "전문 가 전문 가 를 api 를"),
        ] {
            assert_eq!(tokens(text), expected);
        }
    }

    #[test]
    fn a_sign_that_is_normalised_joins_no_word() {
        let mut options = TextOptions::parse(r#"{"tokenizer": "kuromoji"}"#, None).unwrap();
        options.normalizes = true;
        let (text, mut found) = ("Ｐｌａｎ①を50㎏", Vec::new());
        options.analysis().split_text(text, true, |words, source| {
            found.push(format!("{}={}", words[0].text, &text[source]));
        });
        assert_eq!(found.join(" "), "Plan=Ｐｌａｎ 1=① を=を 50=50 kg=㎏");
    }

    #[test]
    fn words_follow_one_another_and_leave_out_no_letter_however_long_the_text() {
        let text = ["合同".repeat(100_000), "를".repeat(1_000), "ｶﾞー々a𠮷\u{3099}가".repeat(100)]
            .join(" ");
        let (mut end, mut joined) = (0, String::new());
        super::split(&text, |bytes| {
            assert!(end <= bytes.start && !bytes.is_empty());
            end = bytes.end;
            joined += &text[bytes];
        });
        assert!(joined == text.replace(' ', ""));
    }
}
