//! Checks two rules that keep the product readable from the bottom up, which the compiler does not:
//!
//! - No modules import each other in a circle, either as files or as folders.
//! - No type's methods are spread over more than three files.
//!
//! Run it in the repository's root: `cargo run -p freshet-structure [CRATE...]`.

mod modules;

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::process::ExitCode;

use anyhow::Result;
use petgraph::algo::tarjan_scc;
use petgraph::graphmap::DiGraphMap;

use crate::modules::{Modules, Names};

const MAX_FILES_PER_TYPE: usize = 3;

/// Pairs of a module and one that it imports.
type Imports = BTreeSet<(String, String)>;

fn main() -> Result<ExitCode> {
    let mut crates: BTreeSet<String> = std::env::args().skip(1).collect();
    if crates.is_empty() {
        for entry in std::fs::read_dir("crates")? {
            let entry = entry?;
            if entry.file_type()?.is_dir() {
                crates.insert(entry.file_name().to_string_lossy().into_owned());
            }
        }
    }
    let mut count = 0;
    for name in &crates {
        for violation in violations(&Path::new("crates").join(name).join("src"))? {
            println!("{name}: {violation}");
            count += 1;
        }
    }
    println!("{} crates checked, {count} violations", crates.len());
    Ok(if count == 0 { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

fn violations(source: &Path) -> Result<BTreeSet<String>> {
    let modules = Modules::read(source)?;
    let (mut files, mut folders) = (Imports::new(), Imports::new());
    for (from, module) in &modules.0 {
        for (to, _) in module.uses.iter().map(|path| modules.resolve(from, path)) {
            files.insert((label(from), label(&to)));
            // Where the two paths part, one folder or file imports its sibling.
            if let Some(fork) = from.iter().zip(&to).position(|(left, right)| left != right) {
                folders.insert((label(&from[..=fork]), label(&to[..=fork])));
            }
        }
    }
    Ok([cycles(&files), cycles(&folders), scattered_types(&modules)]
        .into_iter()
        .flatten()
        .collect())
}

fn cycles(imports: &Imports) -> Vec<String> {
    let edges = imports.iter().filter(|(from, to)| from != to);
    let graph: DiGraphMap<&String, ()> = edges.clone().map(|(from, to)| (from, to)).collect();
    let describe = |circle: Vec<&String>| {
        let within =
            edges.clone().filter(|(from, to)| circle.contains(&from) && circle.contains(&to));
        let within: Vec<_> = within.map(|(from, to)| format!("{from} > {to}")).collect();
        format!("imports run in a circle: {}", within.join(", "))
    };
    tarjan_scc(&graph).into_iter().filter(|circle| circle.len() > 1).map(describe).collect()
}

fn scattered_types(modules: &Modules) -> Vec<String> {
    let mut files: BTreeMap<(Names, Option<String>), BTreeSet<String>> = BTreeMap::new();
    for (place, module) in &modules.0 {
        for path in &module.extends {
            files.entry(modules.resolve(place, path)).or_default().insert(label(place));
        }
    }
    let scattered = files.into_iter().filter(|(_, files)| files.len() > MAX_FILES_PER_TYPE);
    scattered
        .map(|((_, name), files)| format!("{} has methods in {files:?}", name.unwrap_or_default()))
        .collect()
}

fn label(place: &[String]) -> String {
    if place.is_empty() { "crate".into() } else { place.join("::") }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn check(files: &[(&str, &str)]) -> Vec<String> {
        let folder = tempfile::tempdir().unwrap();
        for (name, text) in files {
            let path = folder.path().join(name);
            std::fs::create_dir_all(path.parent().unwrap()).unwrap();
            std::fs::write(path, text).unwrap();
        }
        violations(folder.path()).unwrap().into_iter().collect()
    }

    #[test]
    fn a_circle_is_found_through_a_reexport() {
        let root = ("lib.rs", "mod a; mod b; pub use a::A; pub use b::B;");
        let first = ("a.rs", "use crate::B; pub(crate) struct A(B);");
        assert_eq!(check(&[root, first, ("b.rs", "pub struct B;")]), [""; 0]);
        let found = check(&[root, first, ("b.rs", "pub struct B(Box<crate::A>);")]);
        assert_eq!(found, ["imports run in a circle: a > b, b > a"]);
    }

    #[test]
    fn folders_can_be_in_a_circle_though_no_files_are() {
        let found = check(&[
            ("lib.rs", "mod a; mod b;"),
            ("a/mod.rs", "mod high; pub mod low;"),
            ("a/high.rs", "use crate::b::B;"),
            ("a/low.rs", "pub struct Low;"),
            ("b.rs", "pub struct B(crate::a::low::Low);"),
        ]);
        assert_eq!(found, ["imports run in a circle: a > b, b > a"]);
    }

    #[test]
    fn a_type_with_methods_in_four_files_is_found() {
        let methods = "use crate::a::A; impl A {}";
        let found = check(&[
            ("lib.rs", "mod a; mod b; mod c; mod d;"),
            ("a.rs", "pub struct A; impl A {}"),
            ("b.rs", methods),
            ("c.rs", methods),
            ("d.rs", methods),
        ]);
        assert_eq!(found, [r#"A has methods in {"a", "b", "c", "d"}"#]);
    }
}
