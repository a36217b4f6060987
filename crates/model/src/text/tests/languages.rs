//! What a reader takes for one word is found as one, and by its first letters.

use serde_json::json;

use super::*;

fn legal(language: &str, stemming: bool) -> String {
    json!({"tokenizer": "legal", "language": language, "stemming": stemming}).to_string()
}

#[test]
fn no_invisible_character_hides_a_word() {
    for mark in
        "\u{ad}\u{34f}\u{200b}\u{200c}\u{200d}\u{200e}\u{202c}\u{2060}\u{2069}\u{fe0f}\u{feff}"
            .chars()
    {
        for text in ["the affidavit was", "15 U.S.C. 78j"] {
            for at in 0..=text.len() {
                assert_alike(LEGAL, &format!("{text}|{}{mark}{}", &text[..at], &text[at..]));
            }
        }
    }
    assert_finds(LEGAL, "sworn", "affidavit\u{200b}sworn");
}

#[test]
fn a_word_is_found_across_the_hyphen_that_ends_a_line() {
    assert_alike(LEGAL, "an affidavit was|an affi-\ndavit was|an affi\u{ad}\r\n  davit was");
    assert_alike(LEGAL, "third-party|third-\nparty");
    assert!(!has_phrase(LEGAL, "resign", "re-sign"));
}

#[test]
fn the_spellings_that_a_language_allows_find_each_other() {
    for (language, spellings) in [
        ("english", "tenant's|tenant’s|tenant´s"),
        ("german", "Straße|STRASSE|STRAẞE"),
        ("german", "Steuerprüfung|Steuerpruefung|STEUERPRUEFUNG"),
        ("turkish", "İzmir|izmir|İZMİR"),
        ("turkish", "ışık|IŞIK|Işık"),
        ("turkish", "IBM|ibm"),
        ("greek", "νόμος|ΝΟΜΟΣ"),
        ("russian", "счёт|счет"),
        ("russian", "догово\u{301}р|договор"),
        ("romanian", "ştiinţă|știință"),
        ("arabic", "أحمد|احمد|أَحْمَد|احـمد"),
        ("arabic", "٢٠٢٤|2024"),
    ] {
        for stemming in [false, true] {
            assert_alike(&legal(language, stemming), spellings);
        }
    }
    for (language, one, other) in
        [("russian", "мой", "мои"), ("turkish", "sınır", "sinir"), ("german", "schön", "schon")]
    {
        assert!(!has_phrase(&legal(language, false), one, other));
    }
}

#[test]
fn a_word_is_found_beside_one_that_leans_on_it() {
    for (language, word, text, other) in [
        ("french", "assureur", "L’assureur", "l'accord"),
        ("french", "expiration", "jusqu'expiration", "jusqu'ici"),
        ("italian", "accordo", "dell'accordo", "dell'atto"),
        ("turkish", "Ankara", "Ankara'da", "Bursa'da"),
    ] {
        for setting in [false, true].map(|stemming| legal(language, stemming)) {
            assert_finds(&setting, word, text);
            assert_finds(&setting, text, text);
            let query = QueryText::new(analysis(&setting), &[text], false);
            assert!(query.all().matches([word]) && !query.any().matches([other]), "{text}");
        }
    }
    assert!(!has_phrase(&legal("french", false), "homme", "prud'homme"));
}

#[test]
fn every_tokenizer_finds_a_word_however_its_accents_are_encoded() {
    for tokenizer in ["word_v4", "whitespace", "legal"] {
        for stemming in [false, tokenizer != "whitespace"] {
            let setting =
                json!({"tokenizer": tokenizer, "language": "french", "stemming": stemming});
            for text in ["décret", "la société résiliée", "Kündigung", "계약"] {
                let decomposed = unicode_normalization::UnicodeNormalization::nfd(text);
                assert_alike(&setting.to_string(), &format!("{text}|{decomposed}"));
            }
        }
    }
}

#[test]
fn every_start_of_a_word_finds_it_under_stemming() {
    for (language, word) in [
        ("english", "Termination"),
        ("english", "liability"),
        ("english", "dying"),
        ("german", "Häusern"),
        ("french", "résiliées"),
        ("greek", "ανθρώπους"),
    ] {
        for (tokenizer, folds) in [("word_v4", false), ("word_v4", true), ("legal", false)] {
            let setting = json!({
                "tokenizer": tokenizer, "language": language, "stemming": true, "ascii_folding": folds,
            });
            for (at, letter) in word.char_indices() {
                let prefix = &word[..at + letter.len_utf8()];
                let query = QueryText::new(analysis(&setting.to_string()), &[prefix], true);
                assert!(query.all().matches([word]), "{prefix} under {setting}");
            }
        }
    }
    let query = QueryText::new(analysis(r#"{"stemming": true}"#), &["terminat"], true);
    assert!(!query.all().matches(["terminal"]));
}

#[test]
fn a_typeset_sign_finds_what_is_typed_for_it() {
    assert_alike(LEGAL, "the Acme widget|the Acme® widget|the Acme®\u{fe0f} widget");
    assert_alike(LEGAL, "Order No. 5|Order № 5|Order №5");
    for stemming in [false, true] {
        assert_alike(&legal("french", stemming), "l'œuvre|l'oeuvre|l'Œuvre|L'ŒUVRE");
    }
}
