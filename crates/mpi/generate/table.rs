//! Reads the table of the ABI, whose form `table/types.table` describes.

use std::collections::HashMap;

type Word = &'static str;

/// All the parts of the table.
pub const ABI: &str = concat!(
    include_str!("../table/types.table"),
    include_str!("../table/env.table"),
    include_str!("../table/error.table"),
    include_str!("../table/comm.table"),
    include_str!("../table/topo.table"),
    include_str!("../table/datatype.table"),
    include_str!("../table/coll.table"),
    include_str!("../table/rma.table"),
    include_str!("../table/p2p.table"),
    include_str!("../table/request.table"),
    include_str!("../table/io.table"),
    include_str!("../table/ft.table"),
    include_str!("../table/unsupported.table"),
);

/// The whole ABI, with large-count twins spelled out.
#[derive(Default)]
pub struct Table {
    pub handles: Vec<HandleType>,
    pub enumerations: Vec<(Word, Vec<Constant>)>,
    pub integers: Vec<Constant>,
    pub sentinels: Vec<(Constant, Kind)>,
    pub callbacks: Vec<Signature>,
    pub aliases: Vec<Constant>,
    pub calls: Vec<Call>,
    usual_kinds: HashMap<Word, Kind>,
}

pub struct HandleType {
    pub name: Word,
    /// The name of the C struct that a handle seems to point to. C++ mangles it into symbols.
    pub tag: Word,
    pub predefined: Vec<Constant>,
}

#[derive(Clone, Copy)]
pub struct Constant {
    pub name: Word,
    pub value: Word,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Direction {
    In,
    Out,
    InOut,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Shape {
    Scalar,
    /// With the parameter that gives its length, if one does.
    Array(Option<Word>),
}

#[derive(Clone)]
pub struct Kind {
    pub base: String,
    pub direction: Direction,
    pub shape: Shape,
    pub nullable: bool,
}

#[derive(Clone)]
pub struct Parameter {
    pub name: Word,
    pub kind: Kind,
}

#[derive(Clone)]
pub struct Signature {
    pub name: String,
    pub parameters: Vec<Parameter>,
    pub variadic: bool,
    /// None for an error code.
    pub result: Option<Kind>,
}

#[derive(Clone)]
pub struct Call {
    pub signature: Signature,
    /// The implementation's path within the crate, unless the call is unsupported.
    pub function: Option<String>,
    pub flags: Vec<Word>,
}

/// A name of the table as programs spell it.
pub fn prefixed(name: &str) -> String {
    if name.starts_with("MPIX_") { name.to_owned() } else { format!("MPI_{name}") }
}

impl Table {
    pub fn parse(text: Word) -> Self {
        let mut table = Self::default();
        let uncommented: String = text.split_inclusive('\n').filter(|line| !line.starts_with('#')).collect();
        for section in uncommented.leak().split("\n[").skip(1) {
            let (heading, body) = cut(section, "]\n");
            table.add_section(&heading.split(' ').collect::<Vec<_>>(), body);
        }
        table
    }

    pub fn is_callback(&self, base: &str) -> bool {
        self.callbacks.iter().any(|callback| callback.name == base)
    }

    fn add_section(&mut self, heading: &[Word], body: Word) {
        let constants = || body.split_whitespace().map(Constant::parse);
        let lines = body.lines().filter(|line| !line.is_empty());
        match *heading {
            ["handle", name, tag] => {
                self.handles.push(HandleType { name, tag, predefined: constants().collect() })
            }
            ["enumeration", name] => self.enumerations.push((name, constants().collect())),
            ["constants"] => self.integers.extend(constants()),
            ["aliases"] => self.aliases.extend(constants()),
            ["sentinels"] => self.sentinels.extend(constants().map(|Constant { name, value }| {
                let (name, kind) = cut(name, ":");
                (Constant { name, value }, Kind::parse(kind))
            })),
            ["parameters"] => {
                let pairs = body.split_whitespace().map(|word| cut(word, ":"));
                self.usual_kinds.extend(pairs.map(|(name, kind)| (name, Kind::parse(kind))));
            }
            ["callbacks"] => lines.for_each(|line| self.callbacks.extend(self.signatures(line))),
            ["calls", module, ref flags @ ..] => lines.for_each(|line| self.add_call(line, module, flags)),
            _ => panic!("the ABI's table: unknown section {heading:?}"),
        }
    }

    fn add_call(&mut self, line: Word, module: Word, flags: &[Word]) {
        let usual = cut(line, "(").0.trim_start_matches("MPIX_").to_lowercase();
        let (line, function) = line.split_once(" = ").unwrap_or((line, &usual));
        let function = (module != "unsupported").then(|| format!("{module}::{function}"));
        for signature in self.signatures(line) {
            self.calls.push(Call { signature, function: function.clone(), flags: flags.to_vec() });
        }
    }

    /// The signature on a line, and then its large-count twin if it has one.
    fn signatures(&self, line: Word) -> Vec<Signature> {
        let (name, rest) = cut(line, "(");
        let (words, result) = cut(rest, ")");
        let parameters = words.trim_end_matches("...").split_whitespace().map(|word| self.parameter(word));
        let plain = Signature {
            name: name.to_owned(),
            parameters: parameters.collect(),
            variadic: words.ends_with("..."),
            result: result.strip_prefix(" -> ").map(Kind::parse),
        };
        let twin = self.twin(&plain);
        std::iter::once(plain).chain(twin).collect()
    }

    fn parameter(&self, word: Word) -> Parameter {
        let usual = || self.usual_kinds.get(word).cloned().unwrap_or_else(|| Kind::parse("int"));
        match word.split_once(':') {
            Some((name, kind)) => Parameter { name, kind: Kind::parse(kind) },
            None => Parameter { name: word, kind: usual() },
        }
    }

    fn twin(&self, plain: &Signature) -> Option<Signature> {
        let mut twin = Signature { name: format!("{}_c", plain.name), ..plain.clone() };
        let mut differs = false;
        for Parameter { kind, .. } in &mut twin.parameters {
            if let Some(wider) = self.wider(&kind.base) {
                kind.base = wider;
                differs = true;
            }
        }
        differs.then_some(twin)
    }

    fn wider(&self, base: &str) -> Option<String> {
        match base {
            "count" | "span" => Some("Count".to_owned()),
            "displ" => Some("Aint".to_owned()),
            _ => Some(format!("{base}_c")).filter(|twin| self.is_callback(twin)),
        }
    }
}

impl Constant {
    fn parse(word: Word) -> Self {
        let (name, value) = cut(word, "=");
        Self { name, value }
    }
}

impl Kind {
    fn parse(word: Word) -> Self {
        let direction = match word.as_bytes()[0] {
            b'<' => Direction::InOut,
            b'>' => Direction::Out,
            _ => Direction::In,
        };
        let bare = word.trim_matches(['<', '>', '?', ']']);
        let (base, shape) = match bare.split_once('[') {
            Some((base, length)) => (base, Shape::Array((!length.is_empty()).then_some(length))),
            None => (bare, Shape::Scalar),
        };
        Self { base: base.to_owned(), direction, shape, nullable: word.ends_with('?') }
    }

    /// Whether C passes a pointer to the base type. Buffers, strings and pointers are addresses already.
    pub fn is_indirect(&self) -> bool {
        let is_address = matches!(&*self.base, "buffer" | "string" | "pointer");
        let is_read_scalar = self.direction == Direction::In && self.shape == Shape::Scalar;
        self.base == "Status" || !(is_address || is_read_scalar)
    }
}

fn cut(text: Word, separator: &str) -> (Word, Word) {
    text.split_once(separator).unwrap_or_else(|| panic!("the ABI's table: no {separator:?} in {text:?}"))
}
