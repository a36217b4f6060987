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

#[test]
fn a_word_is_found_in_every_form_that_unicode_holds_equivalent() {
    for setting in ["true", r#"{"tokenizer": "whitespace"}"#, r#"{"max_token_length": 5}"#, LEGAL] {
        for spellings in [
            "đ\u{1ed3}ng|đ\u{f4}\u{300}ng|đo\u{302}\u{300}ng|Đ\u{d4}\u{300}NG",
            "b\u{1ed9}|bo\u{302}\u{323}|bo\u{323}\u{302}|b\u{f4}\u{323}|b\u{1ecd}\u{302}",
            "ν\u{3cc}μο|ν\u{1f79}μο",
            "\u{d55c}\u{ad6d}|\u{d558}\u{11ab}\u{ad6d}|\u{1112}\u{1161}\u{11ab}\u{1100}\u{116e}\u{11a8}",
            "حق\u{651}\u{64e}|حق\u{64e}\u{651}",
            "\u{1f0}a|J\u{30c}A",
        ] {
            assert_alike(setting, spellings);
        }
    }
}

#[test]
fn a_word_is_not_too_long_because_it_is_decomposed() {
    let word = "정보통신망이용촉진등관련법률시행령";
    let decomposed = String::from_iter(unicode_normalization::UnicodeNormalization::nfd(word));
    assert!(has_phrase("true", word, &decomposed) && has_phrase("true", &decomposed, word));
}

#[test]
fn a_word_whose_stem_is_empty_is_its_own_token() {
    for (language, word, other) in
        [("greek", "ίδια", "ξένα"), ("greek", "Όταν", "έως"), ("tamil", "உங்கள்", "பற்றி")]
    {
        for (tokenizer, folds) in [("word_v4", false), ("word_v4", true), ("legal", false)] {
            let setting = json!({
                "tokenizer": tokenizer, "language": language, "stemming": true, "ascii_folding": folds,
            });
            assert_alike(&setting.to_string(), &format!("{word}|{}", word.to_uppercase()));
            assert!(!has_phrase(&setting.to_string(), &format!("{word} 1"), &format!("{other} 1")));
        }
    }
    assert_alike(r#"{"language": "greek", "stemming": true}"#, "έως|ΕΩΣ|εως");
}

#[test]
fn the_legal_tokenizer_keeps_its_rules_in_rarer_words_and_other_scripts() {
    for (language, spellings) in [
        ("german", "ausgeübt|ausgeuebt"),
        ("german", "Steuerübernahme|Steueruebernahme"),
        ("german", "Duellgrößen|Duellgroessen|Duellgrössen"),
        ("german", "Prüfgerät|Pruefgerät|Prüfgeraet|Pruefgeraet"),
        ("arabic", "المحكمة|المح\u{200b}كمة"),
        ("english", "계약서|계약\u{200b}서"),
        ("english", "अनुबंध|अनु\u{200b}बंध"),
        ("tamil", "நீதிமன்றம்|நீதி-\nமன்றம்|நீதிமன்\u{200b}றம்"),
        ("english", "termination|termi\u{ad} \nnation"),
    ] {
        assert_alike(&legal(language, false), spellings);
    }
    let query = QueryText::new(analysis(&legal("turkish", true)), &["davalını"], true);
    assert!(query.all().matches(["DAVALININ"]));
}

#[test]
fn an_unrevised_index_is_not_believed_about_the_words_that_have_changed() {
    for (setting, same, changed) in [
        ("true", "h\u{1ee3}p", "h\u{1a1}\u{323}p"),
        ("true", "d\u{e9}cret", "de\u{301}cret"),
        (r#"{"language": "greek", "stemming": true}"#, "ξένα", "ίδια"),
        (LEGAL, "15 U. S. C. 계약서", "계약\u{200b}서"),
        (LEGAL, "termi- \nnation", "termi\u{ad} \nnation"),
    ] {
        let analysis = &analysis(setting);
        assert!(has_unrevised_tokens(analysis, same), "{same}");
        assert!(!has_unrevised_tokens(analysis, changed) && !has_earlier_tokens(analysis, changed));
    }
}
