//! Guesses, from one page of names, where the pages after it begin. No I/O.
//!
//! Names are mostly counters or random digits behind a prefix. After a page from `case-2000` to `case-2999`,
//! good guesses are `case-3`, `case-4` and so on, and then whatever follows all of `case-`. Once the names have
//! been seen to differ further left, as from one customer to the next, cuts there make longer spans.

use std::collections::BTreeSet;

use freshet_model::Name;

/// Strings in rising order after the sorted `page`, which keep its first `fixed` bytes. `earlier` is a name before it.
pub(super) fn cuts_after(earlier: Option<&Name>, page: &[Name], fixed: usize) -> Vec<String> {
    let [first, .., last] = page else { return Vec::new() };
    let names = || earlier.into_iter().chain(page).map(|name| name.as_str().as_bytes());
    let (first, last) = (earlier.unwrap_or(first).as_str(), last.as_str());
    let shared = first.bytes().zip(last.bytes()).take_while(|(one, other)| one == other).count();
    let alphabet = BTreeSet::from_iter(names().flat_map(|name| &name[shared..]).copied());
    let letter_at = |name: &Name| name.as_str().as_bytes().get(shared).copied();
    let letters_in_a_page = BTreeSet::from_iter(page.iter().filter_map(letter_at)).len();

    let mut cuts = Vec::new();
    for position in (fixed..=shared).rev() {
        let letter = last.as_bytes()[position];
        let cut = |letter: u8| format!("{}{}", &last[..position], char::from(letter));
        if !alphabet.contains(&letter) {
            // The end of a fixed word. One cut finds what follows all the names that have it.
            cuts.push(cut(letter) + "~");
            break;
        }
        let step = if position == shared { letters_in_a_page.max(2) - 1 } else { 1 };
        cuts.extend(alphabet.range(letter + 1..).step_by(step).copied().map(cut));
    }
    cuts
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_counter_is_cut_by_its_digits_and_once_after_its_prefix() {
        let name = |number| Name::new(&format!("case-{number}")).unwrap();
        let page = Vec::from_iter((77_000..78_000).map(name));
        assert_eq!(
            cuts_after(None, &page, 0),
            ["case-78", "case-79", "case-8", "case-9", "case-~"]
        );
        assert_eq!(cuts_after(None, &page, "case-7".len()), ["case-78", "case-79"]);
        assert_eq!(cuts_after(Some(&name(6)), &page, 0), ["case-8", "case-9", "case-~"]);
    }
}
