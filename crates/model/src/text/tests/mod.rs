mod languages;
mod legal;
mod sentences;

use super::*;

const LEGAL: &str = r#"{"tokenizer": "legal"}"#;

const LANGUAGES: &str = "arabic danish dutch english finnish french german greek hungarian italian \
    norwegian portuguese romanian russian spanish swedish tamil turkish";

fn analysis(setting: &str) -> Analysis {
    TextOptions::parse(setting, None).unwrap().analysis()
}

/// Each word's own token.
fn tokens(setting: &str, text: &str) -> String {
    let mut found = Vec::new();
    analysis(setting).tokenize([text], |Token { text, position, role, .. }| {
        found.extend((role == Role::Word).then(|| format!("{position}:{text}")));
    });
    found.join(" ")
}

fn has_phrase(setting: &str, phrase: &str, text: &str) -> bool {
    let operands = [vec![QueryText::new(analysis(setting), &[phrase], false)]];
    QueryText::near(analysis(setting), &operands, 0, true, Ends::Kept).matches([text])
}

/// The phrase, all its words, any of them and BM25 must each find `text`, and mark something in it.
#[track_caller]
fn assert_finds(setting: &str, query: &str, text: &str) {
    let (analysis, case) = (analysis(setting), format!("{query:?} in {text:?} under {setting}"));
    assert!(has_phrase(setting, query, text), "{case}");
    let query = QueryText::new(analysis, &[query], false);
    assert!([query.all(), query.any()].iter().all(|it| !it.locate(text).is_empty()), "{case}");
    let (terms, _) = query.scored();
    assert!(!terms.frequencies(&analysis, [text]).1.is_empty(), "{case}");
    assert!(!terms.locate(&analysis, text).is_empty(), "{case}");
}

/// Each of the `spellings`, which have a `|` between them, must find each.
#[track_caller]
fn assert_alike(setting: &str, spellings: &str) {
    for query in spellings.split('|') {
        for text in spellings.split('|') {
            assert_finds(setting, query, text);
        }
    }
}

/// If this changes, so must `Analysis::version`.
#[test]
fn tokens_stay_as_stored_indexes_have_them() {
    let english = r#"{"stemming": true, "remove_stopwords": true, "ascii_folding": true}"#;
    let greek = r#"{"stemming": true, "language": "greek"}"#;
    for (setting, text, expected) in [
        ("true", "42 U.S.C. § 1983", "0:42 1:u.s.c 2:1983"),
        (english, "The duties of a Café", "1:duti 4:cafe"),
        (r#"{"max_token_length": 3}"#, "one three ééé", "0:one 2:ééé"),
        (r#"{"tokenizer": "whitespace", "case_sensitive": true}"#, "A-b, c", "0:A-b, 1:c"),
        (r#"{"tokenizer": "pre_tokenized_array"}"#, "A b", "0:A b"),
        (greek, "άνθρωπος ανθρώπους", "0:ανθρωπ 1:ανθρωπ"),
        (greek, "αντιθετε", "0:ανετ"),
    ] {
        assert_eq!(tokens(setting, text), expected);
    }
}

/// If the spellings change, so must `Analysis::version`.
#[test]
fn a_final_sigma_has_one_token_and_is_stored_as_it_was_lowered() {
    let (analysis, mut stored) = (TextOptions::parse("true", None).unwrap().analysis(), Vec::new());
    analysis.spell_tokens(["ΦΩΣ φως"], |token| stored.push(token.text.to_owned()));
    assert_eq!(stored, ["φωσ", "φως"]);
    assert_eq!(Vec::from_iter(analysis.spellings("φωσ")), stored);
    assert_eq!(tokens("true", "ΦΩΣ φως"), "0:φωσ 1:φωσ");
}

fn folded_stems(language: &str, text: &str) -> String {
    let setting =
        serde_json::json!({"stemming": true, "ascii_folding": true, "language": language});
    tokens(&setting.to_string(), text)
}

#[test]
fn folding_reaches_an_accent_that_is_a_character_of_its_own() {
    let text = "Résumé İzmir ẹ\u{301}kọ\u{301} été indemnización йод άνθρωπος";
    let decomposed = String::from_iter(unicode_normalization::UnicodeNormalization::nfd(text));
    for tokenizer in ["word_v4", "legal", "whitespace"] {
        let setting = format!(r#"{{"tokenizer": "{tokenizer}", "ascii_folding": true}}"#);
        let bare = tokens(&setting, "resume izmir eko ete indemnizacion йод άνθρωπος");
        assert_eq!([tokens(&setting, text), tokens(&setting, &decomposed)], [&*bare; 2]);
    }
    for language in LANGUAGES.split_whitespace() {
        assert_eq!(folded_stems(language, &decomposed), folded_stems(language, text), "{language}");
    }
    let french = r#"{"remove_stopwords": true, "ascii_folding": true, "language": "french"}"#;
    assert_eq!(tokens(french, "me\u{302}me signe\u{301}"), "1:signe");
}

#[test]
fn stemming_keeps_the_matches_of_folding_in_english_german_and_dutch() {
    for (language, text, bare) in [
        (
            "english",
            "Résumé attachés naïvely ﬁling party’s",
            "resume attaches naively filing party's",
        ),
        ("german", "Verträge Maßnahmen Exposé", "Vertrage Massnahmen Expose"),
        ("dutch", "cliënten reçu crèches", "clienten recu creches"),
    ] {
        assert_eq!(folded_stems(language, text), folded_stems(language, bare));
    }
    // To fold these first would part them.
    assert_eq!(
        folded_stems("spanish", "indemnización"),
        folded_stems("spanish", "indemnizaciones")
    );
}

#[test]
fn stemming_keeps_the_matches_of_folding_in_spanish() {
    let spanish = r#"{"stemming": true, "ascii_folding": true, "language": "spanish"}"#;
    assert_alike(spanish, "indemnización|indemnizacion");
    assert_alike(spanish, "indemnización|indemnizaciones");
}

#[test]
fn a_stop_word_is_found_without_its_accents_too() {
    let german = r#"{"remove_stopwords": true, "ascii_folding": true, "language": "german"}"#;
    assert_alike(german, "Vertrag für Kunden|Vertrag fur Kunden");
    assert_finds(german, "fur", "ein fur coat");
}

#[test]
fn indexes_of_folded_words_are_rebuilt() {
    let options = TextOptions::parse(r#"{"ascii_folding": true}"#, None).unwrap();
    assert!(options.analysis().name().starts_with("[3,"));
}

#[test]
fn one_language_does_not_leave_its_stems_to_the_next() {
    let stem =
        |language| tokens(&format!(r#"{{"stemming": true, "language": "{language}"}}"#), "katzen");
    assert_eq!(["english", "german", "english"].map(stem), ["0:katzen", "0:katz", "0:katzen"]);
}

#[test]
fn no_word_makes_any_language_panic() {
    let alphabets = [
        "aeiouyjlnrstdgkmzh'’áéíóúãõçäöüßåæøőűăâîșțıİğş_1.\u{301}\u{202f}",
        "αεηιουωάέήίόύώϊτθνσςμπκρλδγΣ",
        "аеёиоуыэюяйьвлнстшщмгх",
        "اأإآءؤئىيوةهتنمكلبفسَّـﻻ",
        "அஆஇஉஎகஙசடணதநபமயரலவழளறனாிீுூெேைொோ்",
    ];
    let mut below = random(1);
    let mut text = String::new();
    for alphabet in alphabets.map(|alphabet| Vec::from_iter(alphabet.chars())) {
        for _ in 0..20_000 {
            (0..1 + below(10)).for_each(|_| text.push(alphabet[below(alphabet.len())]));
            text.push(' ');
        }
    }
    for language in LANGUAGES.split_whitespace() {
        let setting =
            format!(r#"{{"stemming": true, "ascii_folding": true, "language": "{language}"}}"#);
        assert!(!tokens(&setting, &text).is_empty());
    }
}

#[test]
fn every_mix_of_options_is_refused_or_works_and_reads_back() {
    let mut accepted = 0;
    for tokenizer in ["word_v3", "word_v4", "legal", "whitespace", "pre_tokenized_array"] {
        for language in LANGUAGES.split_whitespace().map(Some).chain([None]) {
            for flags in 0..16 {
                let setting = serde_json::json!({
                    "tokenizer": tokenizer, "language": language,
                    "stemming": flags & 1 > 0, "remove_stopwords": flags & 2 > 0,
                    "case_sensitive": flags & 4 > 0, "ascii_folding": flags & 8 > 0,
                });
                let Ok(options) = TextOptions::parse(&setting.to_string(), None) else { continue };
                assert_eq!(TextOptions::parse(&options.to_setting(), None), Ok(options));
                assert!(!tokens(&options.to_setting(), "Ærø Appeals").is_empty());
                accepted += 1;
            }
        }
    }
    assert_eq!(accepted, 3 * (19 * 6 + 14 * 4) + 19 * 4 + 1);
}

/// A generator of numbers below a bound, which no library's new version can change.
fn random(seed: u64) -> impl FnMut(usize) -> usize {
    let mut state = seed;
    move |end| {
        state = state.wrapping_mul(6364136223846793005).wrapping_add(1442695040888963407);
        (state >> 33) as usize % end
    }
}

#[test]
fn greek_stemming_gives_a_word_one_token_in_any_case() {
    let token = |word| tokens(r#"{"language": "greek", "stemming": true}"#, word);
    assert!(["ΝΟΜΟΣ", "ΝΌΜΟΣ", "Νόμος"].map(token).iter().all(|it| *it == token("νόμος")));
}

/// Tries every place for each operand after those that are `placed`.
fn can_place(near: &Proximity, words: &[usize], placed: &[(usize, usize)]) -> bool {
    let Some(phrases) = near.operands.get(placed.len()) else {
        let span = placed.iter().map(|it| it.1).max().unwrap() - placed.iter().min().unwrap().0;
        return span - placed.iter().map(|it| it.1 - it.0).sum::<usize>() <= near.within as usize;
    };
    let fits = |phrase: &Phrase, start: usize| {
        let tokens = phrase.to_tokens().unwrap();
        let end = start + tokens.last().unwrap().1 as usize + 1;
        tokens.iter().all(|(term, offset)| words.get(start + *offset as usize) == Some(term))
            && placed.iter().all(|it| it.1 <= start || (!near.ordered && end <= it.0))
            && can_place(near, words, &[placed, &[(start, end)]].concat())
    };
    phrases.iter().any(|phrase| (0..words.len()).any(|start| fits(phrase, start)))
}

fn positions_of(words: &[usize], terms: usize) -> Vec<Vec<Place>> {
    let places = |term| (0..).zip(words).filter(move |(_, word)| **word == term).map(|it| it.0);
    (0..terms)
        .map(|term| places(term).map(|start| Place { start, spans: Spans::ONE }).collect())
        .collect()
}

#[test]
fn proximity_agrees_with_trying_every_placement() {
    let (mut below, mut held) = (random(2), 0);
    for _ in 0..40_000 {
        let (terms, longest, alternatives) = (2 + below(4), 1 + below(3), 1 + below(2));
        let mut operands = vec![Vec::new(); 1 + below(4)];
        for phrases in &mut operands {
            for _ in 0..1 + below(alternatives) {
                let step = 1 + below(2) as u64;
                let tokens = (0..1 + below(longest) as u64).map(|at| (below(terms), at * step));
                phrases.push(Phrase::of_tokens(&Vec::from_iter(tokens)));
            }
        }
        let near = Proximity { operands, within: below(5) as u32, ordered: below(3) == 0 };
        let words = Vec::from_iter((0..below(16)).map(|_| below(terms + 1)));
        let expected = can_place(&near, &words, &[]);
        assert_eq!(near.holds(&positions_of(&words, terms)), expected, "{near:?} {words:?}");
        held += usize::from(expected);
    }
    assert!((5000..35_000).contains(&held), "{held}");
}

#[test]
fn eight_operands_need_eight_places() {
    for distinct in [1, 8] {
        for ordered in [false, true] {
            let operands =
                (0..8).map(|it| vec![Phrase::of_tokens(&[(it % distinct, 0)])]).collect();
            let near = Proximity { operands, within: 0, ordered };
            let holds = |count| {
                let words = Vec::from_iter((0..count).map(|it| it % distinct));
                near.holds(&positions_of(&words, distinct))
            };
            assert!(holds(8) && !holds(7));
        }
    }
}

#[test]
fn a_fuzzy_text_can_ignore_the_case_of_a_letter_that_has_two_small_forms() {
    for (one, other) in [("ΟΔΟΣ", "οδος"), ("ſein", "Sein"), ("µm", "ΜM"), ("Maß", "MAẞ")]
    {
        assert!(
            Fuzzy::new(one, 0, false).matches(other) && Fuzzy::new(other, 0, false).matches(one)
        );
    }
    assert!(!Fuzzy::new("maß", 0, false).matches("mas") && !Fuzzy::new("ı", 0, false).matches("i"));
}

#[test]
fn a_fuzzy_text_agrees_with_the_distance_of_every_substring() {
    fn distance(left: &[u8], right: &[u8]) -> usize {
        let mut row = Vec::from_iter(0..=right.len());
        for (index, one) in left.iter().enumerate() {
            let above = std::mem::replace(&mut row, vec![index + 1]);
            for (at, other) in right.iter().enumerate() {
                row.push(
                    (above[at] + usize::from(one != other)).min(above[at + 1] + 1).min(row[at] + 1),
                );
            }
        }
        row[right.len()]
    }
    let (mut below, mut held) = (random(3), 0);
    for _ in 0..10_000 {
        let [sought, text] = [3 + below(5), below(14)]
            .map(|length| Vec::from_iter((0..length).map(|_| b"abc"[below(3)])));
        let edits = below(3);
        let mut substrings =
            (0..=text.len()).flat_map(|end| (0..=end).map(move |start| start..end));
        let is_near = |range| distance(&sought, &text[range]) <= edits;
        let expected = substrings.any(is_near);
        let located = Fuzzy::new(str::from_utf8(&sought).unwrap(), edits, true)
            .locate(str::from_utf8(&text).unwrap());
        assert!(located.is_sorted_by(|left, right| left.end <= right.start));
        assert!(located.is_empty() != expected && located.into_iter().all(is_near));
        let [sought, text] = [sought, text].map(|bytes| String::from_utf8(bytes).unwrap());
        assert_eq!(Fuzzy::new(&sought, edits, true).matches(&text), expected, "{sought} {text}");
        assert_eq!(Fuzzy::new(&sought, edits, false).matches(&text.to_uppercase()), expected);
        held += usize::from(expected);
    }
    assert!((1000..9000).contains(&held), "{held}");
}

#[test]
fn searching_only_around_a_fuzzy_texts_pieces_misses_nothing_in_a_long_text() {
    let (mut below, mut held) = (random(4), 0);
    for round in 0..20_000 {
        let letters = [['a', 'b', 'c', 'A'], ['a', 'ς', 'Σ', '𐐀']][round % 2];
        let [sought, text] = [4 + below(8), below(150)]
            .map(|length| String::from_iter((0..length).map(|_| letters[below(4)])));
        let fuzzy = Fuzzy::new(&sought, below(3), below(2) == 0);
        let expected = !fuzzy.locate(&text).is_empty();
        assert_eq!(fuzzy.matches(&text), expected, "{fuzzy:?} in {text}");
        held += usize::from(expected);
    }
    assert!((2_000..18_000).contains(&held), "{held}");
}

#[test]
fn a_patterns_literals_rule_out_no_text_that_matches() {
    let parts = ["", "ab", "(ab)", "(ab)?", "(a|bé)", "(?i:aÉ)", "(bb){0}", "|b", "(é(a.))", "a+"];
    let letters = ["", "a", "b", "é", "A"];
    let texts = letters.map(|one| letters.map(|two| letters.map(|it| [one, two, it].concat())));
    for regex in parts.map(|one| parts.map(|two| [one, two].concat())).as_flattened() {
        let (ours, library) = (Pattern::regex(regex).unwrap(), regex::Regex::new(regex).unwrap());
        for text in texts.as_flattened().as_flattened() {
            assert_eq!(ours.matches(text), library.is_match(text), "{regex:?} in {text:?}");
        }
    }
}
