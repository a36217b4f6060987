//! Where the `legal` tokenizer ends a sentence.

use super::*;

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
fn a_sentence_ends_only_where_that_is_certain() {
    for end in [
        "sold to DEF. ",
        "sold to DEF.\n",
        "lives at 12 Park Pl. ",
        "failed its MOT. ",
        "answer: No.\t",
    ] {
        assert_eq!(legal_sentences(&format!("ABC {end}Smith left.")), 1, "{end}");
    }
    for end in
        ["sold it. ", "sold to Jones. ", "sold to DEF! ", "sold to DEF.\n\n", "paid in 1990.\t"]
    {
        assert_eq!(legal_sentences(&format!("ABC {end}Smith left.")), 2, "{end}");
    }
}

#[test]
fn no_sentence_ends_at_a_tab_inside_a_citation() {
    assert!(legal_sentences("See Roe v.\tWade.") == 1);
}

#[test]
fn no_sentence_ends_at_the_short_form_of_a_party() {
    assert!(legal_sentences("See Def. Ex. 4.") == 1);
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

#[test]
fn no_fragment_ends_inside_a_word_that_a_hyphen_divides() {
    for fragmenting in [Fragmenting::Sentence, Fragmenting::Paragraph] {
        let count = |setting, words| {
            let text = format!("The {words} ends.");
            fragmenting.divide(&text, &analysis(setting), &mut Default::default()).len()
        };
        for word in ["agree-\nment", "AGREE\u{ad}\r\n MENT", "in-\ndemni\u{2010} \nty"] {
            assert_eq!(count(LEGAL, word), 1, "{word}");
        }
        assert_eq!(count(LEGAL, "de\u{301}-\ncret"), 1);
        let parts = if fragmenting == Fragmenting::Paragraph { 3 } else { 1 };
        assert_eq!(count(LEGAL, "list -\nof 1-\n2"), parts);
        assert_eq!(count("true", "agree-\nment"), 2);
    }
}

#[test]
fn a_sentence_goes_on_across_a_wrapped_line() {
    for (text, sentences) in [
        ("He gave notice to the\nTenant of the default.", 1),
        ("He gave notice (in writing) \r\n  under 42 U.S.C.\r\n§ 1983.", 1),
        ("He gave notice.\nThe tenant left.", 2),
        ("He said \"Go!\"\nThe tenant left.", 2),
        ("Notices\n \n\nThe tenant left.", 2),
        ("Notices\u{2029}The tenant left.", 2),
    ] {
        assert_eq!(legal_sentences(text), sentences, "{text:?}");
    }
}

#[test]
fn sentences_are_the_same_wherever_a_line_is_wrapped() {
    let text = "In Roe v. Wade, Mr. Smith of J. P. Morgan cited the U.S. Code twice. The seller \
                (Acme Inc.) needs the (Del. Ch.) Order, i.e. its consent. He said \"Go!\" She left.";
    assert_eq!(legal_sentences(text), 4);
    for line_break in ["\n", "\r\n", " \n   ", "\u{c}", "\u{2028}"] {
        assert_eq!(legal_sentences(&text.replace(' ', line_break)), 4);
        for (space, _) in text.match_indices(' ') {
            let wrapped = [&text[..space], &text[space + 1..]].join(line_break);
            assert_eq!(legal_sentences(&wrapped), 4, "{wrapped:?}");
        }
    }
}
