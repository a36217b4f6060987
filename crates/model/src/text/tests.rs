use super::*;

const LANGUAGES: &str = "arabic danish dutch english finnish french german greek hungarian italian \
    norwegian portuguese romanian russian spanish swedish tamil turkish";

fn tokens(setting: &str, text: &str) -> String {
    let (analysis, mut found) = (TextOptions::parse(setting, None).unwrap().analysis(), Vec::new());
    analysis.tokenize([text], |token, position| found.push(format!("{position}:{token}")));
    found.join(" ")
}

/// If this changes, so must `Analysis::VERSION`.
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
    let mut state = 1u64;
    let mut below = |end: usize| {
        state = state.wrapping_mul(6364136223846793005).wrapping_add(1442695040888963407);
        (state >> 33) as usize % end
    };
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
    for tokenizer in ["word_v3", "word_v4", "whitespace", "pre_tokenized_array"] {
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
    assert_eq!(accepted, 2 * (19 * 6 + 14 * 4) + 19 * 4 + 1);
}
