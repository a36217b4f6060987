//! How the `legal` tokenizer reads citations.

use super::*;

/// The `spellings` must find each other, and one reading of each must be just the `expected` words.
#[track_caller]
fn assert_read_as(expected: &str, spellings: &str) {
    let words = Vec::from_iter(expected.split(' ').flat_map(|it| it.rsplit(':').next())).join("; ");
    for text in spellings.split('|') {
        assert_finds(LEGAL, &format!("start; {words}; end"), &format!("start; {text}; end"));
    }
    assert_alike(LEGAL, spellings);
}

#[test]
fn the_legal_tokenizer_gives_each_way_of_printing_a_citation_a_reading_in_common() {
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
        assert_read_as(expected, spellings);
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
        // Each of these is also read without the initials that it might seem to have.
        ("0:roe 1:v 2:us", "Roe v. U. S.|ROE V. U. S.|Roe V. U. S.|roe v. u. s"),
        ("0:roe 1:v 2:j 3:doe", "Roe v. J. Doe|ROE V. J. DOE|roe v. j. doe"),
        ("0:plan 1:b 2:a 3:party", "Plan B. A party"),
        ("0:to 1:b 2:c 3:sued", "to B. C sued"),
        ("0:us 1:a 2:party", "U. S. A party"),
        ("0:a 1:o'brien", "A. O'Brien"),
        ("0:2 1:x 2:y 3:3", "2 x y 3"),
    ] {
        assert_read_as(expected, spellings);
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
        assert_read_as(expected, spellings);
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
fn two_spaced_initials_without_the_last_period_are_one_word_before_any_other() {
    assert_alike(LEGAL, "to B. C courts|to B.C. courts");
    assert_alike(LEGAL, "J. P Morgan|J.P. Morgan");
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
        assert_read_as(expected, text);
    }
}

#[test]
fn a_letter_that_begins_a_sentence_is_a_word_after_the_initials_of_any_name() {
    for query in ["B", "B sued", "the SEC"] {
        assert_finds(LEGAL, query, "the S. E. C. B sued");
    }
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
                let mut found = Vec::new();
                analysis.tokenize([&*text], |token| found.push(format!("{token:?}")));
                found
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
        assert_read_as(expected, spellings);
    }
}

#[test]
fn the_v_of_a_caption_in_capitals_stays_apart_from_any_initials() {
    assert_read_as("jeb v alabama", "J. E. B. V. ALABAMA|J.E.B. v. Alabama|j. e. b. v. alabama");
}

#[test]
fn the_v_of_a_caption_without_spaces_stays_apart() {
    assert_read_as("us v nixon", "U.S.v.Nixon|U.S. v. Nixon");
    assert_read_as("r v smith", "R.v. Smith|R. v. Smith");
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
            assert_finds(LEGAL, "SEC rules", &text);
        }
    }
}

#[test]
fn a_cited_code_is_one_word_across_a_line_break() {
    for (query, text) in
        [("42 USC 1983", "42 U. S. C. § 1983"), ("29 CFR 1630", "29 C. F. R. § 1630")]
    {
        for (at, _) in text.match_indices(' ') {
            for gap in ["\n", "\r\n", " \n", "\t"] {
                let wrapped = [&text[..at], gap, &text[at + 1..]].concat();
                assert_alike(LEGAL, &[query, text, &wrapped].join("|"));
            }
        }
    }
    // The letter of a heading and a table's cell remain words of their own.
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
fn any_initials_are_one_word_across_a_line_break() {
    assert_alike(
        LEGAL,
        "by J.\nP. Morgan|by J.\n        P. Morgan|by J.\tP. Morgan|by J.P. Morgan",
    );
}

#[test]
fn a_fraction_is_one_word_and_the_same_as_its_normal_form() {
    assert_alike(LEGAL, "½ of NE¼ at 59½|1⁄2 of NE1⁄4 at 591⁄2");
    assert!(!has_phrase(LEGAL, "Section ½", "Section 1.2"));
}

#[test]
fn a_fraction_is_not_joined_to_the_number_before_it() {
    assert_finds(LEGAL, "59", "age 59½");
    assert_alike(LEGAL, "age 59½|age 59 1/2");
}

#[test]
fn only_indexes_whose_tokens_have_changed_are_rebuilt() {
    let name = |setting| TextOptions::parse(setting, None).unwrap().analysis().name();
    assert!(name("true").starts_with("[2,") && name(LEGAL).starts_with("[7,"));
}

#[test]
fn a_legal_token_points_into_the_text_that_it_came_from() {
    let analysis = TextOptions::parse(LEGAL, None).unwrap().analysis();
    let (text, mut found) = ("é ﬁ\u{ad}led U. S. C. F3d", Vec::new());
    analysis.locate_words(text, |bytes| found.push(&text[bytes]));
    assert_eq!(found, ["é", "ﬁ\u{ad}led", "U", "S", "C", "F", "3d"]);

    let pieces = Vec::from_iter("a|V|.|. | |2d|’|ﬁ|\u{ad}|\u{301}|½|\u{fdfa}|ｶ|ﾞ|\n|…|é".split('|'));
    let mut below = random(1);
    for _ in 0..50_000 {
        let text = String::from_iter((0..below(10)).map(|_| pieces[below(pieces.len())]));
        analysis.locate_words(&text, |bytes| assert!(!text[bytes].is_empty(), "{text}"));
        for fragmenting in [Fragmenting::Word, Fragmenting::Sentence, Fragmenting::Paragraph] {
            let fragments = fragmenting.divide(&text, &analysis, &mut Default::default());
            assert!(fragments.is_sorted_by(|left, right| left.end <= right.start), "{text}");
            assert!(fragments.into_iter().all(|bytes| !text[bytes].is_empty()), "{text}");
        }
    }
}

#[test]
fn a_phrase_cannot_mix_two_readings_of_the_same_letters() {
    for (query, text) in [
        ("to C", "They appealed to B. C judges"),
        ("B judges", "They appealed to B. C judges"),
        ("BC C", "They appealed to B. C judges"),
        ("A.I.", "§ 2(a)(i)"),
        ("Schedule D", "Schedule D.C. shall"),
        ("In re S.A.", "In re S.A.V., a child"),
        ("U.S.", "15 U.S.C. § 78j"),
        ("YN", "1\tY\tN\t2"),
        ("xy", "2 x y 3"),
    ] {
        assert!(!has_phrase(LEGAL, query, text), "{query} in {text}");
    }
}

#[test]
fn spaced_initials_are_one_keyword_unless_they_are_likelier_to_be_several() {
    let query = |text| QueryText::new(analysis(LEGAL), &[text], false);
    assert!(!query("U. S. C.").any().matches(["paragraph (c)"]));
    assert!(query("U.S. v. Nixon").all().matches(["Nixon v. U. S."]));
    assert!(query("X Y").all().matches(["Y or X"]) && query("X Y").any().matches(["only Y"]));
}

#[test]
fn an_initial_is_sought_though_it_is_a_stop_word() {
    let setting = r#"{"tokenizer": "legal", "remove_stopwords": true}"#;
    assert_alike(setting, "U. S. A.|U.S.A.|USA|U S A");
    assert_alike(setting, "A U.S. court|a U.S. court|a US court");
    assert!(!has_phrase(setting, "U. S. A.", "U. S. C."));
}

#[test]
fn a_match_is_marked_over_all_the_words_that_it_joins() {
    let (text, query) = ("é 15 U. S. C. § 7", QueryText::new(analysis(LEGAL), &["USC"], false));
    for found in [query.any().locate(text), query.scored().0.locate(&analysis(LEGAL), text)] {
        assert_eq!(Vec::from_iter(found.into_iter().map(|it| &text[it])), ["U. S. C"]);
    }
}
