//! What filters on words and patterns match.

use std::time::Duration;

use freshet_governor::within;
use freshet_model::{Document, Filter, Scalar, Value};

use crate::filters::bind;
use crate::fixture::{LIBRARY, Namespace, assert_refusals};

#[test]
fn a_write_cannot_be_filtered_by_a_text_that_loses_its_tokens() {
    let table = r#"
        400 | `max_token_length` | ["body", "ContainsAllTokens", "da39a3ee5e6b4b0d3255bfef95601890afd80709"]
        400 | `max_token_length` | ["body", "ContainsAllTokens", "sha da39a3ee5e6b4b0d3255bfef95601890afd80709"]
        400 | `max_token_length` | ["body", "ContainsNear", ["a", "b da39a3ee5e6b4b0d3255bfef95601890afd80709"], {"within": 1}]
        400 | has no tokens | ["body", "ContainsTokenSequence", "§"]
        400 | has no tokens | ["And", [["Not", ["body", "ContainsAnyToken", ""]]]]"#;
    let library = Namespace::with(LIBRARY);
    for write in [
        r#"{"delete_by_filter": FILTER}"#,
        r#"{"patch_by_filter": {"filters": FILTER, "patch": {"year": 1}}}"#,
        r#"{"deletes": [1], "delete_condition": FILTER}"#,
    ] {
        assert_refusals(table, |filter| library.bind(write.replace("FILTER", filter)));
        library.bind(write.replace("FILTER", r#"["body", "ContainsAllTokens", "§ 1"]"#)).unwrap();
    }
}

/// Each line of `table` has the texts that match, and a filter on `text`, which has this `schema`.
#[track_caller]
fn assert_matches(schema: &str, texts: &str, table: &str) {
    let texts = Vec::from_iter(texts.split(", "));
    let row = |(id, text)| format!(r#"{{"id": {id}, "text": {text}}}"#);
    let quote = |it: &&str| if it.starts_with('[') { it.to_string() } else { format!("\"{it}\"") };
    let rows = Vec::from_iter(texts.iter().map(quote).enumerate().map(row)).join(",");
    let namespace =
        Namespace::with(&format!(r#"{{"schema": {{"text": {schema}}}, "upsert_rows": [{rows}]}}"#));
    for (expected, text) in table.lines().filter_map(|line| line.split_once('|')) {
        let filter = bind(&namespace, &format!(r#"["text", {text}]"#)).expect("a valid filter");
        let found = texts.iter().zip(&namespace.documents).filter(|it| filter.matches(it.1));
        assert_eq!(Vec::from_iter(found.map(|it| *it.0)).join(", "), expected.trim(), "{text}");
    }
}

#[test]
fn a_glob_matches_characters_and_not_bytes() {
    let table = r#"
        café, cafe             | "Glob", "caf?"
                               | "Glob", "caf??"
        café                   | "Glob", "caf[à-ü]"
        café, 𝄞é               | "Glob", "*[é]*"
        Müller                 | "Glob", "M[üu]ller"
        Möller                 | "Glob", "M[!ü]ll*"
        日本, 𝄞é               | "Glob", "??"
        𝄞é                     | "Glob", "\\𝄞{é,ü}"
        \\xe9                  | "Glob", "\\\\xe9"
        Müller                 | "IGlob", "mÜLLER"
        Müller, Möller         | "IGlob", "m[À-Ü]*"
        cafe, caf              | "Glob", "caf{,e}"
        cafe, caf, 日本, \\xe9 | "NotGlob", "*[é-ü]*""#;
    assert_matches(r#""string""#, r"café, cafe, caf, Müller, Möller, 日本, 𝄞é, \\xe9", table);
}

const DROPS_WORDS: &str =
    r#"{"full_text_search": {"remove_stopwords": true, "max_token_length": 8}}"#;

#[test]
fn a_dropped_word_stands_for_one_word_at_the_ends_of_a_phrase_too() {
    let table = r#"
        found guilty, found not guilty, so. Guilty | "ContainsTokenSequence", "not guilty"
        found not guilty                           | "ContainsTokenSequence", "is not guilty"
        guilty as, guilty found                    | "ContainsTokenSequence", "guilty not"
                                                   | "ContainsTokenSequence", "not guilty not"
        found not guilty                           | "ContainsNear", ["found", "not guilty"], {"within": 0}
        found not guilty                           | "ContainsNear", ["found not", "guilty"], {"within": 0}
                                                   | "ContainsNear", ["found not", "not guilty"], {"within": 9}
        found not guilty                           | "ContainsNear", [{"prefix": "f"}, "not guilty"], {"same": "sentence"}
        found guilty, found not guilty             | "ContainsNear", ["found", {"any": ["not guilty", "guilty"]}], {"within": 0, "ordered": true}"#;
    let texts = "guilty, found guilty, found not guilty, guilty as, guilty found, so. Guilty";
    assert_matches(DROPS_WORDS, texts, table);

    let table = r#"["a guilty"]    | "ContainsTokenSequence", "not guilty"
                   ["guilty a","b"] | "ContainsTokenSequence", "guilty not""#;
    assert_matches(DROPS_WORDS, r#"["a","guilty","b"], ["a guilty"], ["guilty a","b"]"#, table);
}

#[test]
fn only_the_places_where_a_phrase_matches_are_marked() {
    let table = r#"
        guilty or not <guilty>            | "ContainsTokenSequence", "not guilty"
        guilty <guilty>                   | "ContainsTokenSequence", "not guilty"
        <guilty> or guilty                | "ContainsTokenSequence", "guilty not"
        a <found not guilty> b found      | "ContainsTokenSequence", "is found not guilty as"
        guilty, <found> not <guilty>      | "ContainsNear", ["found", "not guilty"], {"within": 0}
        found guilty                      | "ContainsNear", ["found", "not guilty"], {"within": 0}
        Found! So guilty                  | "ContainsNear", ["found", "guilty"], {"same": "sentence"}
        Found! He was <found> so <guilty> | "ContainsNear", ["found", "guilty"], {"same": "sentence"}"#;
    let namespace = Namespace::with(&format!(
        r#"{{"schema": {{"text": {DROPS_WORDS}}}, "upsert_rows": [{{"id": 1, "text": "a"}}]}}"#
    ));
    for (expected, test) in table.lines().filter_map(|line| line.split_once('|')) {
        let clause = format!(r#"["text", {test}]"#);
        for filter in [format!(r#"["And", [{clause}, ["id", "Gt", 0]]]"#), clause] {
            let mut text = expected.trim().replace(['<', '>'], "");
            let mut marks = bind(&namespace, &filter).unwrap().locate(&text);
            marks.sort_by_key(|bytes| bytes.start);
            for bytes in marks.iter().rev() {
                text.insert(bytes.end, '>');
                text.insert(bytes.start, '<');
            }
            assert_eq!(text, expected.trim(), "{filter}");
        }
    }
}

#[test]
fn a_legal_query_finds_its_own_words_wherever_it_begins_and_ends_among_spaced_initials() {
    let namespace = Namespace::with(
        r#"{"schema": {"text": {"type": "string", "full_text_search": {"tokenizer": "legal"}}},
            "upsert_rows": [{"id": 1, "text": "a"}]}"#,
    );
    let finds = |operator: &str, query: &str, text: &str| {
        let filter = bind(&namespace, &format!(r#"["text", "{operator}", "{query}"]"#));
        !filter.unwrap().locate(text).is_empty()
    };
    // Each `|` is a space at which a query may begin or end.
    for text in [
        "See|Schedule|D.|C|shall|pay|the|N. Y|courts|of|N.|J|today",
        "A|sold|to|B.|C|sued|in|U. S|courts|at|12|B. R|at|5",
        "Under|Exhibit|U.|S,|however,|paid",
        "A|left|the|U. S.|B|sued|in|N. Y.|D,|however,|paid",
        "See|Schedule|D.\u{a0}C|shall|pay",
    ] {
        let (words, whole) = (Vec::from_iter(text.split('|')), text.replace('|', " "));
        for query in (1..=words.len()).flat_map(|length| words.windows(length)) {
            for operator in ["ContainsTokenSequence", "ContainsAllTokens", "ContainsAnyToken"] {
                assert!(finds(operator, &query.join(" "), &whole), "{operator} {query:?}");
            }
        }
    }
    let phrase = |query, text| finds("ContainsTokenSequence", query, text);
    assert!(phrase("of N. Y courts", "of N.Y. courts") && phrase("J. P Morgan", "J.P. Morgan"));
    assert!(!phrase("Schedule D", "Schedule D.C. shall") && !phrase("A.I.", "§ 2(a)(i)"));
}

fn legal_filter_finds(stemming: bool, operator: &str, query: &str, text: &str) -> bool {
    let namespace = Namespace::with(&format!(
        r#"{{"schema": {{"text": {{"type": "string", "full_text_search":
            {{"tokenizer": "legal", "stemming": {stemming}}}}}}},
            "upsert_rows": [{{"id": 1, "text": "{text}"}}]}}"#
    ));
    let filter = bind(&namespace, &format!(r#"["text", "{operator}", "{query}"]"#));
    filter.expect("the filter is valid").matches(&namespace.documents[0])
}

#[test]
fn a_legal_phrase_finds_the_possessive_of_initials_with_or_without_their_periods() {
    let phrase = |query, text| legal_filter_finds(false, "ContainsTokenSequence", query, text);
    let (plain, dotted) = ("the SEC's rule", "the S.E.C.'s rule");
    assert!(phrase(plain, dotted) && phrase(dotted, plain));
}

#[test]
fn a_legal_filter_takes_no_other_s_for_a_possessive() {
    for operator in ["ContainsTokenSequence", "ContainsAllTokens"] {
        for (stemming, query, text) in [
            (true, "Exhibit 'S'", "Exhibit 'B' is the deed"),
            (true, "Subchapter ‘S’ corporation", "a Subchapter C corporation"),
            (false, "Exhibit 'S'", "the exhibit's cover"),
            (false, "DOJ's", "see DOJ, S. Rep. No. 5"),
            (false, "LLC's", "the LLC(s) named"),
        ] {
            assert!(!legal_filter_finds(stemming, operator, query, text), "{operator} {query}");
        }
    }
    assert!(!legal_filter_finds(false, "ContainsAnyToken", "EPA's", "under EPA s. 33"));
}

#[test]
fn a_legal_phrase_finds_a_caption_in_any_case() {
    for caption in ["U. S. v. Nixon", "U.S.v. Nixon", "R. v. Smith", "Roe v.U.S."] {
        let cases = [caption.to_owned(), caption.to_lowercase(), caption.to_uppercase()];
        for (query, text) in cases.iter().flat_map(|it| cases.iter().map(move |text| (it, text))) {
            let is_found = legal_filter_finds(false, "ContainsTokenSequence", query, text);
            assert!(is_found, "{query} in {text}");
        }
    }
}

/// The places at which a phrase may be cut from `words`: all but those inside a name whose spaced
/// initials each have their period.
fn cuts(words: &[&str]) -> Vec<usize> {
    let is_initial =
        |word: &str| word.len() == 2 && word.ends_with('.') && !word.starts_with(['v', 'V']);
    let is_inside =
        |at: usize| is_initial(words[at - 1].trim_start_matches('(')) && is_initial(words[at]);
    (0..=words.len()).filter(|at| [0, words.len()].contains(at) || !is_inside(*at)).collect()
}

#[test]
fn a_legal_query_finds_the_wrapped_text_that_it_was_copied_from() {
    let namespace = Namespace::with(
        r#"{"schema": {"text": {"type": "string", "full_text_search": {"tokenizer": "legal"}}},
            "upsert_rows": [{"id": 1, "text": "a"}]}"#,
    );
    let mut document = namespace.documents[0].clone();
    for text in
        ["42 U. S. C. § 1983", "the U. S. C. B sued", "in N.L. R.B. v. J. Doe", "2 A. B. 30 days"]
    {
        let words = Vec::from_iter(text.split(' '));
        document.attributes[0].1 = Value::Scalar(Scalar::String(words.join("\n").as_str().into()));
        for query in (1..=words.len()).flat_map(|length| words.windows(length)) {
            for operator in ["ContainsTokenSequence", "ContainsAllTokens", "ContainsAnyToken"] {
                let filter = format!(r#"["text", "{operator}", "{}"]"#, query.join("\\n"));
                let is_found = bind(&namespace, &filter).unwrap().matches(&document);
                assert!(is_found || query == ["§"], "{filter}");
            }
        }
    }
}

#[test]
fn a_legal_query_finds_the_random_text_that_it_was_copied_from() {
    let pieces = "A A. a B B. C C. C, D. I I. N. S S. U U. Y v. V. V (B. U.S. U.S B.C. A.I. J.P \
                  15 2d § the in Exhibit Roe ROE held court yet, (a) O'Brien B's";
    let pieces = Vec::from_iter(pieces.split_whitespace());
    let mut state = 1u64;
    let mut below = |end: usize| {
        state = state.wrapping_mul(6364136223846793005).wrapping_add(1442695040888963407);
        (state >> 33) as usize % end
    };
    for options in ["", r#", "remove_stopwords": true, "stemming": true"#] {
        let namespace = Namespace::with(&format!(
            r#"{{"schema": {{"text": {{"type": "string", "full_text_search":
                {{"tokenizer": "legal"{options}}}}}}}, "upsert_rows": [{{"id": 1, "text": "a"}}]}}"#
        ));
        // Neither a prefix nor `A. S` finds a stop word such as `A. S.`.
        let (mut document, keeps_all) = (namespace.documents[0].clone(), options.is_empty());
        for _ in 0..3000 {
            let words = Vec::from_iter((0..2 + below(7)).map(|_| pieces[below(pieces.len())]));
            let (text, cuts) = (words.join([" ", "\u{a0}", "  "][below(3)]), cuts(&words));
            document.attributes[0].1 = Value::Scalar(Scalar::String(text.as_str().into()));
            let first = below(cuts.len() - 1);
            let last = first + 1 + below(cuts.len() - 1 - first);
            let middle = first + below(last - first);
            let cut = |from: usize, to: usize| words[cuts[from]..cuts[to]].join(" ");
            let (whole, left, right) = (cut(first, last), cut(first, middle), cut(middle, last));
            let bare = if keeps_all { whole.trim_end_matches(['.', ',']) } else { &whole };
            for test in [
                format!(r#""ContainsTokenSequence", "{whole}""#),
                format!(r#""ContainsTokenSequence", "{bare}""#),
                format!(r#""ContainsAllTokens", "{bare}""#),
                format!(r#""ContainsAllTokens", "{whole}", {{"last_as_prefix": {keeps_all}}}"#),
                format!(r#""ContainsNear", ["{left}", "{right}"], {{"within": 0}}"#),
                format!(
                    r#""ContainsNear", [{{"any": ["x", "{right}"]}}, "{left}"], {{"same": "paragraph"}}"#
                ),
            ] {
                // A text without tokens matches nothing, and `ContainsNear` refuses it.
                let Ok(filter) = bind(&namespace, &format!(r#"["text", {test}]"#)) else {
                    continue;
                };
                let is_found = filter.matches(&document) && !filter.locate(&text).is_empty();
                assert!(is_found || filter == Filter::Or(Vec::new()), "{test} in {text}{options}");
            }
        }
    }
}

/// Whether the indexes alone cannot show that `document` fails `filter`.
fn may_pass(filter: &Filter, document: &Document) -> bool {
    match filter {
        Filter::And(parts) => parts.iter().all(|part| may_pass(part, document)),
        Filter::Or(parts) => parts.iter().any(|part| may_pass(part, document)),
        Filter::Value(..) => true,
        _ => filter.matches(document),
    }
}

#[test]
fn a_legal_query_with_an_article_reads_no_row_that_lacks_its_other_words() {
    for (drops_stop_words, test) in [
        (false, r#""ContainsTokenSequence", "a zebra""#),
        (false, r#""ContainsTokenSequence", "a reasonable person""#),
        (false, r#""ContainsTokenSequence", "a person""#),
        (false, r#""ContainsAllTokens", "a zebra""#),
        (false, r#""ContainsAllTokens", "a zeb", {"last_as_prefix": true}"#),
        (false, r#""ContainsNear", ["a person", "zebra"], {"within": 5}"#),
        (true, r#""ContainsAnyToken", "a zebra""#),
        (true, r#""ContainsAllTokens", "a zeb", {"last_as_prefix": true}"#),
    ] {
        let namespace = Namespace::with(&format!(
            r#"{{"schema": {{"text": {{"type": "string", "full_text_search":
                {{"tokenizer": "legal", "remove_stopwords": {drops_stop_words}}}}}}},
                "upsert_rows": [{{"id": 1, "text": "no person at the V. A. was reasonable"}}]}}"#
        ));
        let filter = bind(&namespace, &format!(r#"["text", {test}]"#)).unwrap();
        assert!(!may_pass(&filter, &namespace.documents[0]), "{test}");
    }
}

#[test]
fn a_word_that_ends_with_a_sigma_is_found_in_either_case() {
    let table = r#"
        το φως, ΤΟ ΦΩΣ | "ContainsAnyToken", "ΦΩΣ"
        το φως, ΤΟ ΦΩΣ | "ContainsAllTokens", "φως το"
        το φως, ΤΟ ΦΩΣ | "ContainsTokenSequence", "Το φως."
        το φως, ΤΟ ΦΩΣ | "ContainsNear", ["ΦΩΣ", "το"], {"within": 0}"#;
    assert_matches(r#"{"type": "string", "full_text_search": true}"#, "το φως, ΤΟ ΦΩΣ, το", table);
    let exact = r#"{"type": "string", "full_text_search": {"case_sensitive": true}}"#;
    assert_matches(exact, "φως, φωσ, ΦΩΣ", r#"φως | "ContainsAnyToken", "φως""#);
}

#[test]
fn final_sigmas_are_found_in_a_text_that_mixes_their_cases() {
    let namespace = Namespace::with(
        r#"{"schema": {"text": {"type": "string", "full_text_search": true}},
            "upsert_rows": [{"id": 1, "text": "ΦΩΣ της"}]}"#,
    );
    let filter = bind(&namespace, r#"["text", "ContainsTokenSequence", "φως της"]"#).unwrap();
    assert!(filter.matches(&namespace.documents[0]));
}

#[test]
fn every_token_filter_ignores_the_case_of_each_final_sigma() {
    let table = r#"
        ΦΩΣ της | "ContainsTokenSequence", "φως της"
        ΦΩΣ της, της φως | "ContainsAllTokens", "φως ΤΗΣ"
        ΦΩΣ της, της φως | "ContainsNear", [{"prefix": "ΦΩΣ"}, {"prefix": "της"}], {"within": 0}
        ΦΩΣ.της | "ContainsAnyToken", "φως.ΤΗΣ""#;
    let schema = r#"{"type": "string", "full_text_search": true}"#;
    assert_matches(schema, "ΦΩΣ της, της φως, ΦΩΣ.της, φως", table);
}

#[test]
fn a_token_with_too_many_final_sigmas_is_refused_unless_it_is_dropped() {
    let namespace = Namespace::with(
        r#"{"schema": {"text": {"type": "string", "full_text_search": true}},
            "upsert_rows": [{"id": 1, "text": "a"}]}"#,
    );
    let is_taken = |words: usize| {
        let score = format!(r#"["text", "BM25", "{}"]"#, "ας.".repeat(words));
        let is_filter_taken = bind(&namespace, &score.replace("BM25", "ContainsAnyToken")).is_ok();
        (is_filter_taken, namespace.query(format!(r#"{{"top_k": 1, "rank_by": {score}}}"#)).is_ok())
    };
    assert_eq!([6, 7, 100].map(is_taken), [(true, true), (false, false), (false, true)]);
}

#[test]
fn a_phrase_of_stop_words_matches_by_the_reading_that_joins_its_letters() {
    let schema = r#"{"full_text_search": {"tokenizer": "legal", "remove_stopwords": true}}"#;
    let table = r#"AA cells, a a the | "ContainsTokenSequence", "A. A the"
                            | "ContainsTokenSequence", "A the""#;
    assert_matches(schema, "AA cells, AA, a a the", table);
}

#[test]
fn spaced_letters_are_found_both_apart_and_joined() {
    let table = r#"
        the S. E. C. B sued | "ContainsTokenSequence", "B sued"
        the S. E. C. B sued | "ContainsAllTokens", "sued B"
        the S. E. C. B sued | "ContainsAnyToken", "B"
        the S. E. C. B sued, the S. E. C. | "ContainsTokenSequence", "the S. E. C"
        the S. E. C. B sued, the S. E. C. | "ContainsTokenSequence", "the SEC"
        | "ContainsTokenSequence", "the B"
        | "ContainsTokenSequence", "S. E. C. sued"
        Roe v. A. Smith, 2(v)(a)(i) | "ContainsTokenSequence", "V. A."
        2(v)(a)(i) | "ContainsTokenSequence", "A. I."
        | "ContainsTokenSequence", "A.I."
        15 U. S. C. 78j | "ContainsTokenSequence", "U. S."
        15 U. S. C. 78j | "ContainsTokenSequence", "C. 78j""#;
    let texts = "the S. E. C. B sued, the S. E. C., Roe v. A. Smith, 2(v)(a)(i), 15 U. S. C. 78j, SECB sued";
    assert_matches(
        r#"{"type": "string", "full_text_search": {"tokenizer": "legal"}}"#,
        texts,
        table,
    );
}

#[test]
fn a_request_is_charged_for_every_reading_of_its_texts() {
    let fits = |bind: &dyn Fn() -> bool| within(Duration::from_secs(60), 384 << 10, bind);
    let (padding, initials) = (";".repeat(7250), "N. Y. ".repeat(125));
    for (tokenizer, text, expected) in [
        (r#"{"tokenizer": "legal"}"#, format!("{} {padding}", "NY DC ".repeat(125)), Some(true)),
        (r#"{"tokenizer": "legal"}"#, format!("{initials} {padding}"), None),
        ("true", format!("{initials} {padding}"), Some(true)),
    ] {
        let namespace = Namespace::with(&format!(
            r#"{{"schema": {{"text": {{"type": "string", "full_text_search": {tokenizer}}}}},
                 "upsert_rows": [{{"id": 1}}]}}"#
        ));
        for filter in [
            format!(r#"["text", "ContainsTokenSequence", "{text}"]"#),
            format!(r#"["text", "ContainsAllTokens", "{text}"]"#),
            format!(r#"["text", "ContainsNear", ["b", "{text}"], {{"within": 1}}]"#),
        ] {
            let query = format!(r#"{{"top_k": 1, "filters": {filter}}}"#);
            assert_eq!(fits(&|| namespace.query(&query).is_ok()), expected);
            let write = format!(r#"{{"delete_by_filter": {filter}}}"#);
            assert_eq!(fits(&|| namespace.bind(&write).is_ok()), expected);
        }
    }
}

#[test]
fn a_write_cannot_be_filtered_by_a_text_that_loses_a_stop_word() {
    let table = r#"
        400 | stop word | "ContainsAllTokens", "not guilty"
        400 | stop word | "ContainsAnyToken", "guilty NOT"
        400 | stop word | "ContainsAllTokens", "not guil", {"last_as_prefix": true}
        400 | stop word | "ContainsTokenSequence", "found not guilty"
        400 | stop word | "ContainsNear", ["found", {"any": ["liable", "not guilty"]}], {"within": 0}"#;
    let namespace = Namespace::with(&format!(
        r#"{{"schema": {{"text": {DROPS_WORDS}}}, "upsert_rows": [{{"id": 1, "text": "a"}}]}}"#
    ));
    for write in [
        r#"{"delete_by_filter": ["Not", ["text", TEST]]}"#,
        r#"{"patch_by_filter": {"filters": ["text", TEST], "patch": {"year": 1}}}"#,
        r#"{"upsert_rows": [{"id": 1}], "upsert_condition": ["text", TEST]}"#,
    ] {
        let bind = |test: &str| namespace.bind(write.replace("TEST", test));
        assert_refusals(table, bind);
        // Under `Not`, these would take the rows that have the stop word itself.
        for prefix in [
            r#""ContainsAllTokens", "found no", {"last_as_prefix": true}"#,
            r#""ContainsNear", ["last", {"prefix": "wil"}], {"within": 2}"#,
        ] {
            assert_eq!(bind(prefix).is_err(), write.contains("Not"), "{write} {prefix}");
        }
    }
}

#[test]
fn a_query_cannot_be_filtered_by_a_word_that_is_too_long_to_index() {
    let table = r#"
        400 | max_token_length | "ContainsAllTokens", "commit 3f3f3f3f3f"
        400 | max_token_length | "ContainsAllTokens", "3f3f3f3f3f", {"last_as_prefix": true}
        400 | max_token_length | "ContainsAnyToken", "3f3f3f3f3f"
        400 | max_token_length | "ContainsTokenSequence", "innocently guilty"
        400 | max_token_length | "ContainsNear", ["commit", {"prefix": "3f3f3f3f3f"}], {"within": 0}"#;
    let namespace = Namespace::with(&format!(
        r#"{{"schema": {{"text": {DROPS_WORDS}}}, "upsert_rows": [{{"id": 1, "text": "a"}}]}}"#
    ));
    assert_refusals(table, |test| bind(&namespace, &format!(r#"["text", {test}]"#)));
}

#[test]
fn a_delete_by_a_short_word_reads_only_the_rows_that_have_it_as_spaced_letters() {
    /// Whether `row` could pass, by what an index knows of it.
    fn may_pass(filter: &Filter, row: &Document, unread: bool) -> bool {
        match filter {
            Filter::And(parts) => parts.iter().all(|it| may_pass(it, row, unread)),
            Filter::Or(parts) => parts.iter().any(|it| may_pass(it, row, unread)),
            Filter::Not(inner) => !may_pass(inner, row, !unread),
            Filter::Value(..) => unread,
            _ => filter.matches(row),
        }
    }
    let namespace = Namespace::with(
        r#"{"schema": {"t": {"type": "string", "full_text_search": {"tokenizer": "legal"}}},
            "upsert_rows": [{"id": 1, "t": "Acme of the U. S."}, {"id": 2, "t": "A C M E"}]}"#,
    );
    let batch = namespace.bind(r#"{"delete_by_filter": ["t", "ContainsAllTokens", "Acme"]}"#);
    let doubtful = batch.unwrap().unwrap().delete_by_filter.unwrap().undecidable.unwrap();
    assert_eq!(
        [0, 1].map(|row| may_pass(&doubtful, &namespace.documents[row], true)),
        [false, true]
    );
}

/// Earlier releases look for a patch's attributes among dropped vectors too.
#[test]
fn no_attribute_can_have_the_stored_name_of_a_dropped_vector() {
    let mut namespace = Namespace::with(
        r#"{"upsert_rows": [{"id": 1, "vector": [1]}], "distance_metric": "cosine_distance"}"#,
    );
    namespace.write(r#"{"schema": {"vector": {"drop": true}}}"#);
    assert_eq!(namespace.schema().vectors[0].name, "$vector");
}
