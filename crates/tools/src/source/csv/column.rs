//! What the first pass finds of a column, and the type that follows from it.
//!
//! An attribute's type can hardly change. So a column that is text only because of a few of its cells, or
//! because of how its numbers are written, stops the import until the user says what it is.

use anyhow::{Result, bail};

use super::cell::{
    is_spelt_as_a_float, may_list_codes, may_mean_missing, resembles_a_value, type_of, widen,
};
use super::list::in_braces;

/// How much of a cell a message quotes.
const MAX_QUOTED_CHARS: usize = 60;

#[derive(Default)]
pub(super) struct Column {
    pub has_value: bool,
    /// Whether its name or any cell is unquoted. A writer that quotes everything quotes null too.
    pub has_unquoted: bool,
    /// Whether some cell looks null, but has quotes that it could do without.
    pub has_spare_quotes: bool,
    narrowest: Option<&'static str>,
    /// Whether it has a `t`, an `f`, and anything else. PostgreSQL writes truth values so.
    letters: [bool; 3],
    /// The cells that are numbers, truth values or lists, or look like them.
    values: u64,
    /// The cells that are plainly text.
    texts: u64,
    /// The first cell that keeps the column from having its values' type.
    misfit: Option<String>,
    /// The first number that a float would not give back as it is written.
    respelt: Option<String>,
    /// The first cell that is one word in braces. It may be an array, or text such as a GUID.
    braced_word: Option<String>,
    /// Whether some other cell is a list with elements, and so shows that lists are meant.
    has_plain_list: bool,
}

/// The start of a message about a cell.
pub(super) fn cite(line: u64, name: &str, cell: &str) -> String {
    let cell = String::from_iter(cell.chars().take(MAX_QUOTED_CHARS));
    let quote = if type_of(&cell) == "string" { "\"" } else { "" };
    format!("line {line}: `{name}` has {quote}{cell}{quote}")
}

impl Column {
    /// The narrowest type that fits all its cells.
    pub fn narrowest(&self) -> Option<&'static str> {
        if self.letters == [true, true, false] { Some("bool") } else { self.narrowest }
    }

    /// Whether quotes tell some of its texts from null.
    pub fn has_quoted_text(&self) -> bool {
        self.has_unquoted && self.has_spare_quotes
    }

    /// Takes in a cell that is not null. `cite` says what it is and where, should that be needed.
    pub fn note(&mut self, cell: &str, cite: impl Fn() -> String) {
        let (found, before) = (type_of(cell), self.narrowest);
        let widened = *self.narrowest.insert(widen(before, found));
        self.letters[["t", "f"].iter().position(|letter| *letter == cell).unwrap_or(2)] = true;
        // Braces show no type, so their elements may be codes too.
        let elements = (found == "[]float").then(|| in_braces(cell)).flatten().unwrap_or_default();
        let mut numbers =
            elements.iter().filter_map(|it| it.as_str()).chain((found == "float").then_some(cell));
        if !numbers.all(is_spelt_as_a_float) || found == "[]float" && may_list_codes(cell) {
            self.respelt.get_or_insert_with(&cite);
        }
        if found.starts_with("[]") && found != "[]" && !self.has_plain_list {
            if in_braces(cell).is_some_and(|elements| elements.len() == 1) {
                self.braced_word.get_or_insert_with(&cite);
            } else {
                self.has_plain_list = true;
            }
        }
        // Leading zeros, or more digits than a number has, show a code. Text keeps all such cells.
        let is_code = found == "string" && cell.bytes().all(|byte| byte.is_ascii_digit());
        if !is_code && (found == "string" || widened == "string" && before != Some("string")) {
            self.misfit.get_or_insert_with(&cite);
        }
        if found != "string" || !is_code && resembles_a_value(cell) {
            self.values += 1;
        } else if !may_mean_missing(cell) {
            self.texts += 1;
        }
    }

    /// Fails if the column needs a word from the user. `existing` is the type that the namespace has for it.
    pub fn check(&self, name: &str, existing: Option<&str>) -> Result<()> {
        match (existing, &self.misfit) {
            (None, Some(misfit)) if self.values >= self.texts.max(1) => bail!(
                "{misfit}, which would make the whole column text. If that stands for no value, name \
                 it with --null. Remove spaces around cells with --trim, and write numbers plainly, \
                 as 1250.5. If text is meant, declare the column as `string` with --schema, \
                 or as `json` if it holds that"
            ),
            (Some("bool"), _) if !self.letters[2] => {}
            // JSON would trim `1.10 ` to a number, and take `null` for none.
            (Some("float" | "int" | "uint" | "bool"), _) if self.narrowest() == Some("string") => {
                bail!(
                    "`{name}` has text, or a value with spaces, and its attribute holds none: see --null \
                 and --trim, or if it may be read as that attribute's type, declare it so with --schema{}",
                    self.misfit.as_ref().map(|misfit| format!(" ({misfit})")).unwrap_or_default()
                )
            }
            _ => {}
        }
        let may_be_text =
            existing.is_none() && self.narrowest != Some("string") && !self.has_plain_list;
        if let Some(word) = self.braced_word.as_ref().filter(|_| may_be_text) {
            bail!(
                "{word}, which may be text or an array: declare the column as `string` or `{}` with --schema",
                self.narrowest.unwrap_or_default()
            );
        }
        let is_number =
            matches!(existing.or(self.narrowest), Some("float" | "int" | "uint" | "[]float"));
        let Some(respelt) = self.respelt.as_ref().filter(|_| is_number) else { return Ok(()) };
        let advice = match existing {
            None => "declare the column as `string` or `float` with --schema".into(),
            Some(existing) => format!(
                "if it is a number, declare the column as `{existing}` with --schema; \
                 if not, it needs a new attribute or namespace"
            ),
        };
        bail!("{respelt}, which a float would not give back as it is written: {advice}")
    }
}
