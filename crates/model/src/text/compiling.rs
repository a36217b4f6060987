//! Compiles a regular expression, in a time that is known and bounded beforehand.
//!
//! The library's compiler cannot be interrupted, and its limit on size does not bound its time. To
//! ignore case it visits every code point of every class, which takes 4 ms for ten bytes of pattern.
//! So the pattern is first only parsed, and its classes are weighed.

use std::convert::Infallible;

use freshet_governor::{Scratch, hold, spend};
use regex_automata::nfa::thompson::{self, NFA, WhichCaptures};
use regex_syntax::ast::{self, Ast, ClassPerlKind, ClassSetBinaryOp, ClassSetItem, Flag, Flags};
use regex_syntax::hir::Hir;
use regex_syntax::hir::translate::TranslatorBuilder;

/// The memory that one compiled pattern may take. Compiling that much takes a few milliseconds.
pub(super) const MAX_COMPILED_BYTES: usize = 1 << 20;
/// The code points whose case one pattern may have to fold, which takes about a tenth of a second.
const MAX_FOLDED_CODE_POINTS: u64 = 32 * ALL_CODE_POINTS;
const ALL_CODE_POINTS: u64 = char::MAX as u64 + 1;
/// More than `\w` has.
const WORD_CODE_POINTS: u64 = 160_000;

/// Rough costs. Most patterns take far less than the first, which keeps all of them off async threads.
const COMPILING_NANOS: u64 = 1_000_000;
const FOLDED_CODE_POINT_NANOS: u64 = 4;
/// A class such as `\w` or `\pL` becomes a list of hundreds of ranges.
const NAMED_CLASS_NANOS: u64 = 20_000;
const NAMED_CLASS_BYTES: u64 = 16 << 10;

/// The automaton and its syntax tree, or else what is wrong with `regex`.
pub(super) fn compile(regex: &str) -> Result<(NFA, Hir), String> {
    spend(COMPILING_NANOS);
    let parsed = ast::parse::Parser::new().parse(regex).map_err(|it| it.kind().to_string())?;
    let Ok(weight) = ast::visit(&parsed, Weight::default());
    let folded = if weight.ignores_case { weight.code_points } else { 0 };
    if folded > MAX_FOLDED_CODE_POINTS {
        return Err(format!(
            "to ignore case, its classes may span at most {MAX_FOLDED_CODE_POINTS} code points"
        ));
    }
    spend(folded * FOLDED_CODE_POINT_NANOS + weight.named_classes * NAMED_CLASS_NANOS);
    let _classes = Scratch::of(weight.named_classes * NAMED_CLASS_BYTES);
    let translated = TranslatorBuilder::new().utf8(false).build().translate(regex, &parsed);
    let translated = translated.map_err(|error| error.kind().to_string())?;
    let config = NFA::config().utf8(false).which_captures(WhichCaptures::None);
    let nfa = thompson::Compiler::new()
        .configure(config.nfa_size_limit(Some(MAX_COMPILED_BYTES)))
        .build_from_hir(&translated)
        .map_err(|error| match error.size_limit() {
            Some(limit) => format!("Compiled regex exceeds size limit of {limit} bytes."),
            None => error.to_string(),
        })?;
    hold(nfa.memory_usage() as u64);
    Ok((nfa, translated))
}

/// What a pattern's classes cost to compile, at most.
#[derive(Default)]
struct Weight {
    /// Anywhere in the pattern.
    ignores_case: bool,
    code_points: u64,
    named_classes: u64,
}

impl Weight {
    fn note_flags(&mut self, flags: &Flags) {
        self.ignores_case |= flags.flag_state(Flag::CaseInsensitive) == Some(true);
    }

    fn add_named(&mut self, code_points: u64) {
        self.named_classes += 1;
        self.code_points += code_points;
    }
}

impl ast::Visitor for Weight {
    type Output = Self;
    type Err = Infallible;

    fn finish(self) -> Result<Self, Infallible> {
        Ok(self)
    }

    fn visit_pre(&mut self, node: &Ast) -> Result<(), Infallible> {
        match node {
            Ast::Flags(set) => self.note_flags(&set.flags),
            Ast::Group(group) => group.flags().into_iter().for_each(|it| self.note_flags(it)),
            Ast::ClassUnicode(_) => self.add_named(ALL_CODE_POINTS),
            // Outside brackets it has both cases already.
            Ast::ClassPerl(_) => self.add_named(0),
            _ => {}
        }
        Ok(())
    }

    fn visit_class_set_item_pre(&mut self, item: &ClassSetItem) -> Result<(), Infallible> {
        match item {
            ClassSetItem::Range(range) => {
                self.code_points += u64::from(range.end.c).abs_diff(range.start.c.into());
            }
            ClassSetItem::Perl(class) if class.negated => self.add_named(ALL_CODE_POINTS),
            ClassSetItem::Perl(class) if class.kind == ClassPerlKind::Word => {
                self.add_named(WORD_CODE_POINTS);
            }
            ClassSetItem::Perl(_) => self.add_named(0),
            // These are folded by themselves, and once more with the class around them.
            ClassSetItem::Unicode(_) => self.add_named(2 * ALL_CODE_POINTS),
            ClassSetItem::Bracketed(_) => self.code_points += ALL_CODE_POINTS,
            ClassSetItem::Ascii(class) if class.negated => self.code_points += ALL_CODE_POINTS,
            _ => {}
        }
        Ok(())
    }

    fn visit_class_set_binary_op_pre(&mut self, _: &ClassSetBinaryOp) -> Result<(), Infallible> {
        self.code_points += 2 * ALL_CODE_POINTS;
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_pattern_that_would_fold_the_case_of_too_many_code_points_is_refused() {
        let classes = ["[\0-\u{10ffff}]", r"\p{Any}", r"[a\S]", "[a[^b]]", "[a[:^digit:]]"];
        for class in classes {
            let many = format!("(?:{}){{0}}x", class.repeat(40));
            assert!(compile(&many).is_ok(), "{class}");
            for pattern in [format!("(?i){many}"), format!("a(?i:{many})")] {
                assert!(compile(&pattern).unwrap_err().contains("code points"), "{class}");
            }
        }
        compile(r"(?i)[\w.-]+@[\w-]+\.\pL{2,3} [^,]+, [a-z\s\d]*").unwrap();
    }
}
