//! Holds the crates, and the engine's folders, to the layers that ARCHITECTURE.md draws.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use proc_macro2::{TokenStream, TokenTree};
use serde_json::Value;
use syn::visit::{self, Visit};

/// These run in the simulator, so they may not reach the system.
const CRATES_WITHOUT_IO: [&str; 4] = ["plan", "wire", "agent", "engine"];
/// These return a failure, and leave acting on it to their caller.
const DATA_PATH: [&str; 2] = ["p2p", "coll"];

/// The row of each name in a drawing. The top row is 0.
struct Layers(BTreeMap<String, usize>);

impl Layers {
    /// Reads the drawing whose first line is `title`. A row's names come before its `|`.
    fn drawn(title: &str) -> Self {
        let rows = include_str!("../../../ARCHITECTURE.md").lines().skip_while(|line| *line != title).skip(1);
        let rows = rows.map_while(|line| line.split_once('|')).map(|(names, _)| names.split_whitespace());
        Self(
            rows.enumerate().flat_map(|(row, names)| names.map(move |name| (name.to_owned(), row))).collect(),
        )
    }

    fn names(&self) -> BTreeSet<&str> {
        self.0.keys().map(String::as_str).collect()
    }

    fn allows(&self, user: &str, used: &str) -> bool {
        user == used || self.0.get(used).is_some_and(|&row| row > self.0[user])
    }
}

/// The workspace's crates, by their folders under `crates/`, each with those that it depends on.
fn crates() -> BTreeMap<String, Vec<String>> {
    let mut cargo = Command::new(env!("CARGO"));
    let output = cargo.args(["metadata", "--no-deps", "--offline", "--format-version=1"]).output().unwrap();
    let metadata: Value = serde_json::from_slice(&output.stdout).unwrap();
    let top = Path::new(metadata["workspace_root"].as_str().unwrap()).join("crates");
    let name_of = |folder: &Path| Some(folder.strip_prefix(&top).ok()?.display().to_string());
    let describe = |package: &Value| {
        let folder = Path::new(package["manifest_path"].as_str()?).parent()?;
        let used = package["dependencies"].as_array()?.iter().filter_map(|used| used["path"].as_str());
        Some((name_of(folder)?, used.filter_map(|folder| name_of(Path::new(folder))).collect()))
    };
    metadata["packages"].as_array().unwrap().iter().filter_map(describe).collect()
}

/// One file of the engine, other than its root.
struct Source {
    path: PathBuf,
    folder: String,
    /// How many `super`s lead from it to the crate's root.
    depth: usize,
    text: String,
}

fn sources() -> Vec<Source> {
    let top = Path::new(env!("CARGO_MANIFEST_DIR")).join("src");
    let files = walkdir::WalkDir::new(&top).into_iter().map(|entry| entry.unwrap().into_path());
    let read = |file: PathBuf| {
        let path = file.strip_prefix(&top).unwrap().to_owned();
        let folder = path.iter().next().unwrap().display().to_string();
        let depth = path.iter().count() - usize::from(path.ends_with("mod.rs"));
        Source { path, folder, depth, text: fs::read_to_string(file).unwrap() }
    };
    files.filter(|file| file.is_file() && *file != top.join("lib.rs")).map(read).collect()
}

/// The names that the code takes from the crate's root. It goes by tokens, so that it sees into macros too.
fn names_from_root(code: TokenStream, depth: usize) -> Vec<String> {
    let tokens: Vec<_> = code.into_iter().collect();
    let is_word = |at: usize, word| matches!(tokens.get(at), Some(TokenTree::Ident(it)) if it == word);
    let is_colon = |at: usize| matches!(tokens.get(at), Some(TokenTree::Punct(it)) if it.as_char() == ':');
    let mut names = Vec::new();
    for (at, token) in tokens.iter().enumerate() {
        if let TokenTree::Group(group) = token {
            let is_module = at >= 2 && is_word(at - 2, "mod");
            names.extend(names_from_root(group.stream(), depth + usize::from(is_module)));
        }
        // With its two colons, each step of a path is three tokens.
        let supers = (0..=at).rev().step_by(3).take_while(|&at| is_word(at, "super") && is_colon(at + 1));
        if is_word(at, "crate") && is_colon(at + 1) || supers.count() == depth {
            names.extend(first_names(&tokens[at + 3]));
        }
    }
    names
}

/// `a` for `a`, and `a` and `c` for `{a::b, c}`.
fn first_names(token: &TokenTree) -> Vec<String> {
    let TokenTree::Group(group) = token else { return vec![token.to_string()] };
    let tokens: Vec<_> = group.stream().into_iter().collect();
    let paths = tokens.split(|token| matches!(token, TokenTree::Punct(it) if it.as_char() == ','));
    paths.filter_map(<[_]>::first).flat_map(first_names).collect()
}

/// What some files define, add methods to, and touch.
#[derive(Default)]
struct Survey {
    types: BTreeSet<String>,
    implemented: BTreeSet<String>,
    fields: BTreeSet<String>,
}

impl Survey {
    fn of<'a>(sources: impl IntoIterator<Item = &'a Source>) -> Self {
        let mut survey = Self::default();
        for source in sources {
            survey.visit_file(&syn::parse_file(&source.text).unwrap());
        }
        survey
    }
}

impl Visit<'_> for Survey {
    fn visit_item(&mut self, item: &syn::Item) {
        match item {
            syn::Item::Struct(it) => _ = self.types.insert(it.ident.to_string()),
            syn::Item::Enum(it) => _ = self.types.insert(it.ident.to_string()),
            syn::Item::Impl(it) => {
                if let syn::Type::Path(syn::TypePath { path, .. }) = &*it.self_ty {
                    self.implemented.extend(path.segments.last().map(|last| last.ident.to_string()));
                }
            }
            _ => {}
        }
        visit::visit_item(self, item);
    }

    fn visit_member(&mut self, member: &syn::Member) {
        if let syn::Member::Named(name) = member {
            self.fields.insert(name.to_string());
        }
    }
}

#[test]
fn a_crate_depends_only_on_those_below_it() {
    let (layers, crates) = (Layers::drawn("crates/"), crates());
    assert_eq!(layers.names(), crates.keys().map(String::as_str).collect(), "draw each in ARCHITECTURE.md");
    for (user, used) in &crates {
        for used in used {
            assert!(layers.allows(user, used), "{user} depends on {used}, which is not below it");
        }
    }
}

#[test]
fn the_crates_without_io_depend_only_on_each_other() {
    let crates = crates();
    for user in CRATES_WITHOUT_IO {
        for used in &crates[user] {
            assert!(CRATES_WITHOUT_IO.contains(&used.as_str()), "{user} depends on {used}");
        }
    }
}

/// A name that the root exports again would hide its folder, so it counts as an import from above.
#[test]
fn a_folder_of_the_engine_imports_only_from_those_below_it() {
    let (layers, sources) = (Layers::drawn("crates/engine/src/"), sources());
    assert_eq!(
        layers.names(),
        sources.iter().map(|it| &*it.folder).collect(),
        "draw each in ARCHITECTURE.md"
    );
    for Source { path, folder, depth, text } in &sources {
        for name in names_from_root(text.parse().unwrap(), *depth) {
            assert!(layers.allows(folder, &name), "{path:?} uses crate::{name}, which is no folder below it");
        }
    }
}

/// Otherwise the type's own folder could call upwards, with no import to show it.
#[test]
fn a_folder_of_the_engine_adds_methods_only_to_its_own_types() {
    let sources = sources();
    let all = Survey::of(&sources).types;
    for folder in Layers::drawn("crates/engine/src/").names() {
        let Survey { types, implemented, .. } = Survey::of(sources.iter().filter(|it| it.folder == folder));
        for name in implemented.intersection(&all) {
            assert!(types.contains(name), "{folder} has an `impl {name}`, and another folder has the type");
        }
    }
}

#[test]
fn the_data_path_does_not_look_at_the_workers_health() {
    for source in sources().iter().filter(|source| DATA_PATH.contains(&&*source.folder)) {
        assert!(!Survey::of([source]).fields.contains("health"), "{:?} uses `Worker::health`", source.path);
    }
}

#[test]
fn every_way_to_name_the_root_is_seen() {
    let code = "use crate::{a::x, b, {c}}; pub(crate) use super::super::d; use super::sibling;
        fn f() { assert!(crate::e::y()) }
        mod tests { use super::super::sibling; use super::super::super::*; }";
    assert_eq!(names_from_root(code.parse().unwrap(), 2), ["a", "b", "c", "d", "e", "*"]);
}
