//! Reads a crate's source into a table of its modules, and finds where each name is defined.
//!
//! Tests are left out. So are paths inside macro calls, whose names nearly always come from a `use`.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

use anyhow::{Context, Result};
use syn::visit::{self, Visit};

/// A path such as `crate::segment::Segment`, or a module's place in its crate.
pub type Names = Vec<String>;

/// A name is rarely re-exported more than twice. This only stops a loop in code that cannot compile.
const MAX_REEXPORTS: usize = 16;

/// What one file says.
#[derive(Default)]
pub struct Module {
    /// The paths that its code uses. A re-export is not a use.
    pub uses: Vec<Names>,
    /// The types to which it gives methods, not counting those of traits.
    pub extends: Vec<Names>,
    /// What each imported or re-exported name stands for.
    aliases: BTreeMap<String, Names>,
    children: BTreeSet<String>,
}

/// A crate's modules, by their place. The root's is empty.
#[derive(Default)]
pub struct Modules(pub BTreeMap<Names, Module>);

impl Modules {
    /// Reads the crate whose `lib.rs` or `main.rs` is in `source`.
    pub fn read(source: &Path) -> Result<Self> {
        let mut modules = Self::default();
        let mut unread = vec![Names::new()];
        while let Some(place) = unread.pop() {
            let module = read_module(source, &place)?;
            unread.extend(module.children.iter().map(|child| join(&place, child)));
            modules.0.insert(place, module);
        }
        Ok(modules)
    }

    /// The module that defines what `path` names in `from`, and its name there. Names from other
    /// crates give `from` itself.
    pub fn resolve(&self, from: &Names, path: &[String]) -> (Names, Option<String>) {
        let (mut place, mut rest) = (from.clone(), path.to_vec());
        let mut reexports = 0;
        while let Some(name) = rest.first().cloned() {
            let module = &self.0[&place];
            let alias = module.aliases.get(&name).filter(|_| reexports < MAX_REEXPORTS);
            rest.remove(0);
            match name.as_str() {
                "crate" => place.clear(),
                "super" => drop(place.pop()),
                "self" => {}
                _ if module.children.contains(&name) => place.push(name),
                _ => {
                    let Some(alias) = alias else { return (place, Some(name)) };
                    if !module.is_within_crate(&alias[0]) {
                        return (from.clone(), Some(name));
                    }
                    rest.splice(..0, alias.iter().cloned());
                    reexports += 1;
                }
            }
        }
        (place, None)
    }
}

impl Module {
    fn is_within_crate(&self, first: &String) -> bool {
        matches!(first.as_str(), "crate" | "super" | "self") || self.children.contains(first)
    }

    fn note_import(&mut self, prefix: &Names, tree: &syn::UseTree, is_reexport: bool) {
        let (name, path) = match tree {
            syn::UseTree::Path(step) => {
                return self.note_import(&join(prefix, &step.ident), &step.tree, is_reexport);
            }
            syn::UseTree::Group(group) => {
                return group.items.iter().for_each(|it| self.note_import(prefix, it, is_reexport));
            }
            syn::UseTree::Name(it) if it.ident == "self" => {
                (prefix.last().cloned(), prefix.clone())
            }
            syn::UseTree::Name(it) => (Some(it.ident.to_string()), join(prefix, &it.ident)),
            syn::UseTree::Rename(it) => (Some(it.rename.to_string()), join(prefix, &it.ident)),
            syn::UseTree::Glob(_) => (None, prefix.clone()),
        };
        if !is_reexport {
            self.uses.push(path.clone());
        }
        self.aliases.extend(name.map(|name| (name, path)));
    }
}

impl Visit<'_> for Module {
    fn visit_item_use(&mut self, item: &syn::ItemUse) {
        let is_reexport = !matches!(item.vis, syn::Visibility::Inherited);
        if !is_test(&item.attrs) {
            self.note_import(&Names::new(), &item.tree, is_reexport);
        }
    }

    fn visit_item_mod(&mut self, item: &syn::ItemMod) {
        match item.content {
            _ if is_test(&item.attrs) => {}
            None => drop(self.children.insert(item.ident.to_string())),
            Some(_) => visit::visit_item_mod(self, item),
        }
    }

    fn visit_item_impl(&mut self, item: &syn::ItemImpl) {
        if let (None, syn::Type::Path(extended)) = (&item.trait_, &*item.self_ty) {
            self.extends.push(names(&extended.path));
        }
        visit::visit_item_impl(self, item);
    }

    /// `pub(crate)` and `pub(super)` hold paths, but use nothing.
    fn visit_visibility(&mut self, _: &syn::Visibility) {}

    fn visit_path(&mut self, path: &syn::Path) {
        // A single lower-case name may be a local variable that shares its name with a module.
        let names = names(path);
        if names.len() > 1 || names[0].starts_with(char::is_uppercase) {
            self.uses.push(names);
        }
        visit::visit_path(self, path);
    }
}

fn read_module(source: &Path, place: &Names) -> Result<Module> {
    let folder = source.join(place.join("/"));
    let files = match place.is_empty() {
        true => [folder.join("lib.rs"), folder.join("main.rs")],
        false => [folder.with_extension("rs"), folder.join("mod.rs")],
    };
    let file = files.iter().find(|file| file.exists());
    let file = file.with_context(|| format!("no file for the module {}", folder.display()))?;
    let syntax = syn::parse_file(&std::fs::read_to_string(file)?);
    let mut module = Module::default();
    module.visit_file(&syntax.with_context(|| format!("parsing {}", file.display()))?);
    Ok(module)
}

fn is_test(attributes: &[syn::Attribute]) -> bool {
    attributes.iter().filter(|attribute| attribute.path().is_ident("cfg")).any(|attribute| {
        attribute.parse_args::<syn::Ident>().is_ok_and(|condition| condition == "test")
    })
}

fn names(path: &syn::Path) -> Names {
    path.segments.iter().map(|segment| segment.ident.to_string()).collect()
}

fn join(prefix: &Names, name: &impl ToString) -> Names {
    prefix.iter().cloned().chain([name.to_string()]).collect()
}
