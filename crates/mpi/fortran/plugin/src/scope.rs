//! What the parse tree says of each name.

use std::collections::{HashMap, HashSet};

use crate::buffer::Buffer;
use crate::syntax;

const NUMBERED: &str = "block@";

/// The lines that declare a variable, a function or a component. The tree calls a variable by the name that it had before any
/// renaming, so these may be the lines of several, and then have the dangers of all.
#[derive(Default)]
pub struct Declaration(pub String);

impl Declaration {
    fn words(&self) -> impl Iterator<Item = &str> {
        self.0.split([' ', '(', ')', '\n']).filter(|word| !word.is_empty())
    }

    pub fn has(&self, attribute: &str) -> bool {
        self.words().any(|word| word == attribute)
    }

    /// For an attribute that is a safeguard, which each of several must have.
    pub fn is_surely(&self, attribute: &str) -> bool {
        self.has(attribute)
            && self.0.lines().all(|line| !line.starts_with("attributes:") || line.contains(attribute))
    }

    /// 1 for an assumed rank.
    pub fn rank(&self) -> usize {
        let ranks = self.words().zip(self.words().skip(1)).filter(|(_, corank)| corank.starts_with('['));
        ranks.filter_map(|(rank, _)| rank.trim_start_matches('-').parse().ok()).max().unwrap_or(0)
    }

    fn types(&self) -> impl Iterator<Item = &str> {
        let pairs = self.words().zip(self.words().skip(1));
        pairs.filter(|(word, _)| ["DERIVED", "CLASS", "UNION"].contains(word)).map(|(_, name)| name)
    }
}

#[derive(Default)]
pub struct Scope {
    /// A procedure's or module's name, and how far that is indented. None for a construct.
    pub unit: Option<(String, usize)>,
    /// A component is here as `type%name`, and the first also as `type%`.
    pub symbols: HashMap<String, Declaration>,
    /// By associate name. The tree gives none for a `select type` or `select rank`.
    pub selectors: HashMap<String, Option<Buffer>>,
    /// The depth of the directive that a block follows, until a call is seen inside. gfortran 12 prints such a block's statements after its end.
    pub directive: Option<usize>,
    /// Whether that end has been read, so that it lasts until the directive's.
    pub has_ended: bool,
}

/// Those round a statement, the innermost last.
#[derive(Default)]
pub struct Scopes(pub Vec<Scope>);

impl Scopes {
    /// With the scopes from its own inwards.
    pub fn variable(&self, scope: &str, name: &str) -> Option<(&[Scope], &Declaration)> {
        // A construct's name is a symbol of the scope round it. One that has none is given a number, among its own symbols.
        let is_label = self.any(scope).has("LABEL");
        let is_it = |(_, it): &(usize, &Scope)| match &it.unit {
            Some((unit, _)) => unit == scope,
            None if scope.starts_with(NUMBERED) => it.symbols.get(scope).is_some_and(|it| it.has("LABEL")),
            None => is_label && !it.symbols.keys().any(|name| name.starts_with(NUMBERED)),
        };
        self.0
            .iter()
            .enumerate()
            .rev()
            .filter(is_it)
            .find_map(|(at, scope)| Some((&self.0[at..], scope.symbols.get(name)?)))
            .or_else(|| {
                // The result of a `module procedure` is declared only as its function.
                let function = self.0.iter().rev().find_map(|it| it.symbols.get(scope))?;
                function.0.contains(&format!("result: {name}\n")).then_some((&[][..], function))
            })
    }

    /// For a name whose scope the tree does not give.
    pub fn any(&self, name: &str) -> Declaration {
        Declaration(self.0.iter().filter_map(|scope| scope.symbols.get(name)).map(|it| &*it.0).collect())
    }

    pub fn method(&self, name: &str) -> Declaration {
        let all = self.0.iter().flat_map(|scope| &scope.symbols);
        let named =
            all.filter(|(key, it)| syntax::name(key).1.strip_prefix('%') == Some(name) && it.has("PPC"));
        Declaration(named.map(|(_, it)| &*it.0).collect())
    }

    pub fn component(&self, whole: &Declaration, name: &str) -> Option<Declaration> {
        let (mut lines, mut seen) = (String::new(), HashSet::new());
        let mut types: Vec<String> = whole.types().map(String::from).collect();
        while let Some(each) = types.pop() {
            if !seen.insert(each.clone()) {
                continue;
            }
            let own = self.any(&format!("{each}%{name}")).0;
            if own.is_empty() && name != "_data" {
                // It is inherited, and a type's parent is its first component.
                types.extend(self.any(&format!("{each}%")).types().map(String::from));
            }
            lines += &own;
        }
        (!lines.is_empty()).then_some(Declaration(lines))
    }

    /// Adds the type, shape and attributes that a polymorphic variable keeps in a component.
    pub fn with_data(&self, declared: &Declaration) -> Declaration {
        Declaration(declared.0.clone() + &self.component(declared, "_data").unwrap_or_default().0)
    }
}
