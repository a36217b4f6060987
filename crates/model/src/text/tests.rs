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

/// If the spellings change, so must `Analysis::VERSION`.
#[test]
fn a_final_sigma_has_one_token_and_is_stored_as_it_was_lowered() {
    let (analysis, mut stored) = (TextOptions::parse("true", None).unwrap().analysis(), Vec::new());
    analysis.spell_tokens(["ΦΩΣ φως"], |spelling, _| stored.push(spelling.to_owned()));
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
#[should_panic(expected = "known bug folding_after_stemming")]
fn stemming_keeps_the_matches_of_folding_in_spanish() {
    let [token, bare] = ["indemnización", "indemnizacion"].map(|it| folded_stems("spanish", it));
    assert!(token == bare, "known bug folding_after_stemming");
}

#[test]
#[should_panic(expected = "known bug folding_after_stemming")]
fn a_stop_word_is_dropped_without_its_accents_too() {
    let german = r#"{"remove_stopwords": true, "ascii_folding": true, "language": "german"}"#;
    assert!(tokens(german, "für") == tokens(german, "fur"), "known bug folding_after_stemming");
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

const LEGAL: &str = r#"{"tokenizer": "legal"}"#;

#[test]
fn the_legal_tokenizer_gives_each_way_of_printing_a_citation_the_same_tokens() {
    for (expected, spellings) in [
        (
            "0:15 1:usc 2:78j 3:b",
            "15 U.S.C. § 78j(b)|15 USC 78j(b)|15 U. S. C. §78j (b)|15 u.s.c 78j b",
        ),
        (
            "0:138 1:s 2:ct 3:2206",
            "138 S. Ct. 2206|138 S.Ct. 2206|138 S.Ct.2206|138 S\u{a0}Ct 2206",
        ),
        ("0:17 1:cfr 2:240 3:10b 4:5", "17 C.F.R. § 240.10b-5|17 CFR 240.10b–5"),
        ("0:f 1:supp 2:2d", "F. Supp. 2d|F.Supp.2d|F Supp2d"),
        ("0:ny 1:3d", "N.Y.3d|NY3d|N. Y. 3d"),
        ("0:v 1:us", "v. U.S.|v. U. S.|v US"),
        ("0:exhibit 1:a 2:us 3:s 4:ct", "Exhibit A. U.S. S. Ct."),
        ("0:plaintiff's", "plaintiff’s|plaintiff's"),
        ("0:final 1:café", "ﬁnal cafe\u{301}|fi\u{ad}nal café|final² café™"),
    ] {
        spellings.split('|').for_each(|text| assert_eq!(tokens(LEGAL, text), expected, "{text}"));
    }
}

#[test]
fn the_legal_tokenizer_joins_initials_however_they_are_spaced_and_whatever_their_letters() {
    for (expected, spellings) in [
        ("0:15 1:usc 2:78j", "15 U. S. C § 78j|15 U.S. C. § 78j|15 U. S.C. 78j|15 U S C §78j"),
        ("0:usc 1:78j", "U. S. C § 78j|U.  S.  C. 78j|u. s. c 78j"),
        ("0:usc 1:app", "U. S. C App.|U.S.C. App."),
        ("0:410 1:us", "410 U. S|410 U.S"),
        ("0:us 1:courts", "U. S courts|u. s courts|U.S. courts"),
        ("0:98 1:ny 2:at 3:113", "98 N. Y at 113|98 N.Y. at 113"),
        ("0:va 1:hospital", "V. A. hospital|v. a. hospital|V.A. hospital"),
        ("0:the 1:va", "the V. A.|The V. A.|THE V. A.|the v. a."),
        ("0:boston 1:vfw", "Boston V. F. W.|Boston VFW"),
        // None of these has initials where it might seem to.
        ("0:roe 1:v 2:us", "Roe v. U. S.|ROE V. U. S.|Roe V. U. S.|roe v. u. s"),
        ("0:roe 1:v 2:j 3:doe", "Roe v. J. Doe|ROE V. J. DOE|roe v. j. doe"),
        ("0:plan 1:b 2:a 3:party", "Plan B. A party"),
        ("0:to 1:b 2:c 3:sued", "to B. C sued"),
        ("0:us 1:a 2:party", "U. S. A party"),
        ("0:a 1:o'brien", "A. O'Brien"),
        ("0:2 1:x 2:y 3:3", "2 x y 3"),
    ] {
        spellings.split('|').for_each(|text| assert_eq!(tokens(LEGAL, text), expected, "{text}"));
    }
}

#[test]
fn two_spaced_initials_of_a_jurisdiction_need_no_last_period() {
    for (expected, spellings) in [
        ("0:the 1:ny 2:courts", "the N. Y courts|the n. y courts|THE N. Y COURTS|the N.Y. courts"),
        ("0:dc 1:circuit", "D. C circuit|D. C. Circuit"),
        ("0:98 1:ri 2:at 3:113", "98 R. I at 113|98 R.I. at 113"),
        ("0:the 1:va 2:hospital", "the V. A hospital|the VA hospital"),
        ("0:exhibit 1:b 2:a 3:party", "Exhibit B. A Party"),
        ("0:roe 1:v 2:a 3:company", "Roe v. A company|ROE V. A COMPANY"),
    ] {
        spellings.split('|').for_each(|text| assert_eq!(tokens(LEGAL, text), expected, "{text}"));
    }
}

#[test]
fn the_case_of_the_next_word_does_not_decide_whether_two_letters_are_joined() {
    for text in ["J. P Morgan", "A sold to B. C Corp sued", "the N. Y Courts"] {
        for other in [text.to_lowercase(), text.to_uppercase()] {
            assert_eq!(tokens(LEGAL, text), tokens(LEGAL, &other), "{other}");
        }
    }
    assert_eq!(tokens(LEGAL, "to B. C Corp sued"), "0:to 1:b 2:c 3:corp 4:sued");
}

#[test]
#[should_panic(expected = "known bug two_initials_before_a_word")]
fn two_spaced_initials_without_the_last_period_are_one_word_before_any_other() {
    // These are the letters of `to B. C sued`, where they must stay apart.
    let [spaced, close] = ["to B. C courts", "to B.C. courts"].map(|text| tokens(LEGAL, text));
    assert!(spaced == close, "known bug two_initials_before_a_word");
}

#[test]
fn a_letter_that_ends_a_sentence_is_a_word_though_it_makes_a_jurisdiction_with_the_next() {
    assert_eq!(tokens(LEGAL, "Schedule D"), "0:schedule 1:d");
    assert_eq!(tokens(LEGAL, "Schedule B. C shall pay"), "0:schedule 1:b 2:c 3:shall 4:pay");
    for text in [
        "Schedule D. C shall pay",
        "Exhibit U. S shall pay",
        "A sold to N. Y sued",
        "A sold to B. C, however, sued",
        "Schedules B, D. C (the Buyer) shall pay",
    ] {
        assert_eq!(tokens(LEGAL, text), tokens(LEGAL, &text.replace('.', ";")), "{text}");
    }
}

#[test]
fn a_letter_that_begins_a_sentence_is_a_word_though_the_last_one_ended_with_initials() {
    for (expected, text) in [
        ("0:the 1:us 2:b 3:sued", "the U. S. B sued"),
        ("0:in 1:ny 2:d 3:however", "in n. y. d, however"),
        ("0:the 1:usc 2:provides", "the U. S. C provides"),
        ("0:the 1:nyc 2:code", "the N. Y. C code"),
        ("0:the 1:usps", "the U. S. P. S"),
    ] {
        assert_eq!(tokens(LEGAL, text), expected);
    }
}

#[test]
#[should_panic(expected = "known bug two_initials_before_a_word")]
fn a_letter_that_begins_a_sentence_is_a_word_after_the_initials_of_any_name() {
    // These have the shape of `the N. L. R. B held`, where they must be joined. A token filter finds
    // the letter all the same, but BM25 knows only tokens.
    let is_found = tokens(LEGAL, "the S. E. C. B sued").ends_with(":b 3:sued");
    assert!(is_found, "known bug two_initials_before_a_word");
}

#[test]
fn initials_in_single_quotes_are_read_as_in_double_quotes() {
    assert_eq!(tokens(LEGAL, "read ‘U.S. citizen’"), "0:read 1:us 2:citizen");
    let analysis = TextOptions::parse(LEGAL, None).unwrap().analysis();
    for quoted in ["U.S.C.", "S. E. C. B sued", "U. S. C", "N. Y courts", "the N. Y", "A. O'Brien"]
    {
        for (before, after) in
            [("", ""), ("read ", " so"), ("(", ")"), ("said, “", "”"), ("so—", ".")]
        {
            let read = |open, close| {
                let text = [before, open, quoted, close, after].concat();
                (tokens(LEGAL, &text), analysis.marks([&*text]), other_readings(&text).len())
            };
            assert_eq!(read("'", "'"), read("\"", "\""), "{before}{quoted}");
            assert_eq!(read("‘", "’"), read("\"", "\""), "{before}{quoted}");
        }
    }
    // The letter after an apostrophe is still no initial.
    for text in ["the tenant's. J. Doe", "Acme Inc.’s. J. Doe", "RULE 10(B)'S. J. DOE"] {
        assert!(tokens(LEGAL, text).contains(":j "), "{text}");
    }
}

#[test]
fn the_v_between_parties_is_not_joined_to_their_initials() {
    for (expected, spellings) in [
        ("us v nixon", "U. S. v. Nixon|U.S. v. Nixon"),
        ("nlrb v jones", "N. L. R. B. v. Jones|N. L. R. B. v Jones"),
        ("sec v wj howey", "S. E. C. v. W. J. Howey"),
        ("mlb v slj", "M. L. B. v. S. L. J.|M.L.B. v. S.L.J."),
        ("acme bv v foo", "Acme B. V. v. Foo"),
        ("r v smith", "R. v. Smith|R. v Smith"),
        ("12 us v 50 acres", "12 U. S. v. 50 Acres|12 U.S. v. 50 Acres"),
        // These are names.
        ("dmv records", "D. M. V. records|d. m. v. records|D.M.V. RECORDS"),
        ("usvi law", "U. S. V. I. law|u. s. v. i. law|U.S.V.I. law"),
        ("jnov was denied", "J. n. o. v. was denied|j.n.o.v. was denied"),
        ("the save act", "the S.A.V.E. Act|the S. A. V. E. Act"),
        ("in re sav a child", "In re S.A.V., a child|In re S. A. V., a child"),
        ("ukvi and usva and nyvtl", "U.K.V.I. and U.S.V.A. and N.Y.V.T.L."),
        ("iv fluids", "I.v. fluids"),
    ] {
        let expected = tokens(LEGAL, expected);
        spellings.split('|').for_each(|it| assert_eq!(tokens(LEGAL, it), expected, "{it}"));
    }
}

#[test]
#[should_panic(expected = "known bug versus_joined_to_initials")]
fn the_v_of_a_caption_in_capitals_stays_apart_from_any_initials() {
    // These have the shape of `D. M. V. RECORDS`, where they must be joined.
    let is_apart = tokens(LEGAL, "J. E. B. V. ALABAMA") == tokens(LEGAL, "J.E.B. v. Alabama");
    assert!(is_apart, "known bug versus_joined_to_initials");
}

#[test]
#[should_panic(expected = "known bug versus_joined_to_initials")]
fn the_v_of_a_caption_without_spaces_stays_apart() {
    let is_apart = tokens(LEGAL, "U.S.v.Nixon") == tokens(LEGAL, "U.S. v. Nixon");
    assert!(is_apart, "known bug versus_joined_to_initials");
}

#[test]
fn an_s_after_punctuation_is_a_possessive_unless_it_begins_a_quotation() {
    let analysis = TextOptions::parse(LEGAL, None).unwrap().analysis();
    for owner in
        ["“Tenant”’s", "\"Tenant\"'s", "Acme®’s", "Acme™’s", "ACME™’S", "Yahoo!'s", "x\u{301}'s"]
    {
        assert!(tokens(LEGAL, &format!("the {owner}. J. Doe")).contains(":j "), "{owner}");
        let text = format!("It was the {owner}. Notice came.");
        let sentences = Fragmenting::Sentence.divide(&text, &analysis, &mut Default::default());
        assert_eq!(&text[sentences[sentences.len() - 1].clone()], "Notice came.");
    }
    for before in ["read . . .", "read …", "read…", "READ…", "read (a)", "said,“", "SO—", ""]
    {
        for initials in ["S.E.C.", "S. E. C."] {
            let text = format!("{before}‘{initials} rules’");
            assert!(tokens(LEGAL, &text).contains(":sec "), "{text}");
        }
    }
}

#[test]
fn a_cited_code_is_one_word_across_a_line_break() {
    for text in ["42 U. S. C. § 1983", "29 C. F. R. § 1630"] {
        for (at, _) in text.match_indices(' ') {
            for gap in ["\n", "\r\n", " \n", "\t"] {
                let wrapped = [&text[..at], gap, &text[at + 1..]].concat();
                assert_eq!(tokens(LEGAL, &wrapped), tokens(LEGAL, text), "{wrapped:?}");
            }
        }
    }
    // Neither the letter of a heading nor a table's cell is an initial.
    assert_eq!(tokens(LEGAL, "1\tY\tN\t2"), "0:1 1:y 2:n 3:2");
    for text in [
        "Schedule A.\nB. Payment",
        "the U. S.\nC. § 1983 claims",
        "the U. S.\nA. Facts",
        "You left at 5 p.m.\nA. 6, I think.",
        "It ended at 5 p.m.\n\nB.\n\n1. Next",
        "Title 42\nU.S.C.\nA. 1983 claims",
        "sales in 2019\nU.S.\nC.\n2020",
        "at Main St. S.E.\nC. Notices",
    ] {
        assert_eq!(tokens(LEGAL, text), tokens(LEGAL, &text.replace('\n', "; ")), "{text:?}");
    }
}

#[test]
#[should_panic(expected = "known bug initials_across_a_line_break")]
fn any_initials_are_one_word_across_a_line_break() {
    // These have the shape of a sentence's end and a heading, where they must stay apart.
    let is_joined = tokens(LEGAL, "by J.\nP. Morgan") == tokens(LEGAL, "by J.P. Morgan");
    assert!(is_joined, "known bug initials_across_a_line_break");
}

#[test]
fn no_sentence_ends_inside_a_name_or_a_citation_however_it_is_spaced() {
    let analysis = TextOptions::parse(LEGAL, None).unwrap().analysis();
    for name in [
        "Roe v. Wade, 93 S. Ct. 705,",
        "B&O. R. Co. v. Baugh",
        "AT&T. Co. v. Smith",
        "pre-1990-U. S. law",
        "Def's. Ex. 4",
        "Pl.’s. Mot. 4",
    ] {
        for space in [". ", ".\u{202f}", ".\u{2009}", ".\u{2002}"] {
            let text = format!("The court in {} held so.", name.replace(". ", space));
            let found = Fragmenting::Sentence.divide(&text, &analysis, &mut Default::default());
            assert_eq!(found.len(), 1, "{text}");
        }
    }
}

fn legal_sentences(text: &str) -> usize {
    let analysis = TextOptions::parse(LEGAL, None).unwrap().analysis();
    Fragmenting::Sentence.divide(text, &analysis, &mut Default::default()).len()
}

#[test]
fn a_sentence_ends_at_a_word_that_only_looks_like_an_abbreviation() {
    for end in ["sold to DEF. ", "lives at 12 Park Pl. ", "failed its MOT. ", "answer: No.\t"] {
        assert_eq!(legal_sentences(&format!("ABC {end}Smith left.")), 2, "{end}");
    }
}

#[test]
#[should_panic(expected = "known bug sentence_cut_in_a_name")]
fn no_sentence_ends_at_a_tab_inside_a_citation() {
    assert!(legal_sentences("See Roe v.\tWade.") == 1, "known bug sentence_cut_in_a_name");
}

#[test]
#[should_panic(expected = "known bug sentence_cut_in_a_name")]
fn no_sentence_ends_at_the_short_form_of_a_party() {
    assert!(legal_sentences("See Def. Ex. 4.") == 1, "known bug sentence_cut_in_a_name");
}

#[test]
fn a_fraction_is_one_word_and_the_same_as_its_normal_form() {
    assert_eq!(tokens(LEGAL, "½ of NE¼ at 59½"), tokens(LEGAL, "1⁄2 of NE1⁄4 at 591⁄2"));
    assert_ne!(tokens(LEGAL, "Section ½"), tokens(LEGAL, "Section 1.2"));
}

#[test]
#[should_panic(expected = "known bug fraction_joins_number")]
fn a_fraction_is_not_joined_to_the_number_before_it() {
    assert!(tokens(LEGAL, "age 59½").contains(":59 "), "known bug fraction_joins_number");
}

#[test]
fn no_token_is_taken_for_a_mark() {
    let setting = r#"{"tokenizer": "legal", "ascii_folding": true}"#;
    let analysis = TextOptions::parse(setting, None).unwrap().analysis();
    // An accent belongs to whatever is before it, even a space.
    for character in '\u{80}'..='\u{1ffff}' {
        let text = format!("x {character}{character}{character}");
        analysis.tokenize([&*text], |token, _| assert!(!doubts::is_mark(token), "{text:?}"));
    }
}

#[test]
fn only_indexes_whose_tokens_have_changed_are_rebuilt() {
    let name = |setting| TextOptions::parse(setting, None).unwrap().analysis().name();
    assert!(name("true").starts_with("[2,") && name(LEGAL).starts_with("[6,"));
}

#[test]
fn a_legal_token_points_into_the_text_that_it_came_from() {
    let analysis = TextOptions::parse(LEGAL, None).unwrap().analysis();
    let (text, mut found) = ("é ﬁ\u{ad}led U. S. C. F3d", Vec::new());
    analysis.locate_tokens([text], |_, _, bytes| found.push(&text[bytes]));
    assert_eq!(found, ["é", "ﬁ\u{ad}led", "U. S. C", "F", "3d"]);

    let pieces = Vec::from_iter("a|V|.|. | |2d|’|ﬁ|\u{ad}|\u{301}|½|\u{fdfa}|ｶ|ﾞ|\n|…|é".split('|'));
    let mut below = random(1);
    for _ in 0..50_000 {
        let text = String::from_iter((0..below(10)).map(|_| pieces[below(pieces.len())]));
        analysis.locate_tokens([&*text], |_, _, bytes| assert!(!text[bytes].is_empty(), "{text}"));
        for fragmenting in [Fragmenting::Word, Fragmenting::Sentence, Fragmenting::Paragraph] {
            let fragments = fragmenting.divide(&text, &analysis, &mut Default::default());
            assert!(fragments.is_sorted_by(|left, right| left.end <= right.start), "{text}");
            assert!(fragments.into_iter().all(|bytes| !text[bytes].is_empty()), "{text}");
        }
    }
}

#[test]
fn only_the_legal_tokenizer_keeps_a_citation_in_its_sentence() {
    let text = "See Roe v. Wade, 93 S. Ct. 705.  It held so.\n\nNext";
    let divide = |setting, fragmenting: Fragmenting| {
        let analysis = TextOptions::parse(setting, None).unwrap().analysis();
        Vec::from_iter(
            fragmenting
                .divide(text, &analysis, &mut Default::default())
                .into_iter()
                .map(|it| &text[it]),
        )
        .join("|")
    };
    assert_eq!(
        divide(LEGAL, Fragmenting::Sentence),
        "See Roe v. Wade, 93 S. Ct. 705.|It held so.|Next"
    );
    assert!(divide("true", Fragmenting::Sentence).starts_with("See Roe v.|Wade"));
    assert!(divide("true", Fragmenting::Paragraph).ends_with("705.  It held so.|Next"));
}

#[test]
fn the_end_of_a_longer_word_is_no_initial_or_abbreviation() {
    let analysis = TextOptions::parse(LEGAL, None).unwrap().analysis();
    let ends = "tenant's|tenant’s|TENANT'S|wasn't|Inc.'s|10-K|AT&T|want\u{ad}ed|cafe\u{301}s|다";
    let goes_on = "J|‘J|'S|É|E\u{301}|J.-P|non-U|B.&O|Nat'l|Gov’t|aff'd|then-Rep|‘Mr";
    for (words, sentences) in [(ends, 2), (goes_on, 1)] {
        for word in words.split('|') {
            let text = format!("It was the {word}. Notice came.");
            let found = Fragmenting::Sentence.divide(&text, &analysis, &mut Default::default());
            assert_eq!(found.len(), sentences, "{text}");
        }
    }
}

/// Tries every place for each operand after those that are `placed`.
fn can_place(near: &Proximity, words: &[usize], placed: &[(usize, usize)]) -> bool {
    let Some(phrases) = near.operands.get(placed.len()) else {
        let span = placed.iter().map(|it| it.1).max().unwrap() - placed.iter().min().unwrap().0;
        return span - placed.iter().map(|it| it.1 - it.0).sum::<usize>() <= near.within as usize;
    };
    let fits = |Phrase(tokens): &Phrase, start: usize| {
        let end = start + tokens.last().unwrap().1 as usize + 1;
        tokens.iter().all(|(term, offset)| words.get(start + *offset as usize) == Some(term))
            && placed.iter().all(|it| it.1 <= start || (!near.ordered && end <= it.0))
            && can_place(near, words, &[placed, &[(start, end)]].concat())
    };
    phrases.iter().any(|phrase| (0..words.len()).any(|start| fits(phrase, start)))
}

fn positions_of(words: &[usize], terms: usize) -> Vec<Vec<Position>> {
    let places = |term| (0..).zip(words).filter(move |(_, word)| **word == term).map(|it| it.0);
    (0..terms).map(|term| places(term).collect()).collect()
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
                phrases.push(Phrase(tokens.collect()));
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
            let operands = (0..8).map(|it| vec![Phrase(vec![(it % distinct, 0)])]).collect();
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
