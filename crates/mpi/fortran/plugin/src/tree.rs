//! Finds the MPI calls in what `-fdump-fortran-original` prints.

use std::collections::HashSet;

use crate::buffer::{Buffer, Origin};
use crate::operands::{EXTENDED, Operands, QUADRUPLE, UNDECLARED};
use crate::procedure::Procedure;
use crate::scope::{Scope, Scopes};
use crate::{stub, syntax};

pub struct Call {
    pub procedure: &'static Procedure,
    /// As it is called, so perhaps that of a twin.
    pub name: String,
    pub caller: String,
    pub has_c_descriptors: bool,
    pub has_all_arguments: bool,
    /// One for each of the procedure's. The error is the text of one that cannot be read.
    pub buffers: Vec<Result<Buffer, String>>,
    /// Whether the file has any statement such as `p => cells%depth`.
    pub may_point_to_parts: bool,
    /// Whether a construct round it has a name that is [never set](crate::code::Code::unset_arrays). Any buffer may derive from that.
    pub is_under_unset_name: bool,
    /// What its operands may be without showing it.
    pub operands: Operands,
    /// The places of the arguments whose C descriptors [a stub](crate::stub) gives the strides of a contiguous array.
    pub mended: Vec<usize>,
}

impl Call {
    /// An operand whose kind is not declared may have any that the file has.
    /// The code names the type of each descriptor, but not of each address.
    pub fn note_operands(&mut self, kinds_in_code: Operands, kinds_in_tree: Operands) {
        if !self.procedure.has_operands || self.has_c_descriptors {
            return;
        }
        let is_bare = !self.procedure.has_interface;
        for buffer in self.buffers.iter().flatten() {
            self.operands |= match (buffer.kind, buffer.origin) {
                (Some(kind), _) => kind,
                // It is combined into another buffer, which has the same kind.
                (None, Origin::Constant | Origin::Value) if self.buffers.len() > 1 => 0,
                // Its descriptor shows that it is no real.
                (None, Origin::Variable) if !is_bare && !buffer.has_assumed_type => 0,
                (None, _) => UNDECLARED | kinds_in_code | if is_bare { kinds_in_tree } else { 0 },
            };
        }
    }

    pub fn may_hide_its_format(&self) -> bool {
        self.operands & (EXTENDED | QUADRUPLE) != 0
    }
}

/// The kinds of reals of 16 bytes that a parse tree or the generated code names.
pub fn wide_kinds(text: &str) -> Operands {
    let spellings = ["(REAL ", "(COMPLEX ", "real(kind=", "complex(kind="];
    let is_named = |kind| spellings.iter().any(|it| text.contains(&format!("{it}{kind}")));
    [(10, EXTENDED), (16, QUADRUPLE)]
        .into_iter()
        .filter_map(|(kind, bit)| is_named(kind).then_some(bit))
        .sum()
}

/// How many things are declared as interoperable with C, other than MPI's procedures that take C descriptors.
/// With those, so is all that has the interface of one, as by `procedure(MPI_Send)`.
pub fn interoperable_declarations(tree: &str) -> usize {
    let is_other = |symbol: &&str| !symbol.lines().next().is_some_and(|head| head.contains("_cdesc'"));
    tree.split("symtree: ").filter(is_other).map(|symbol| symbol.matches("C_INTEROP").count()).sum()
}

#[derive(Default)]
struct Reader<'a> {
    unset_arrays: HashSet<&'a str>,
    scopes: Scopes,
    /// The one that is being declared.
    symbol: String,
    /// The first words of OpenMP's directives that have not ended. Some never do.
    directives: Vec<String>,
    follows_directive: bool,
    calls: Vec<Call>,
    seen: HashSet<&'static str>,
    may_point_to_parts: bool,
}

/// The calls, and the names of MPI's that are called. A program may have given such a name to a procedure of its own.
pub fn read(tree: &str, unset_arrays: HashSet<&str>) -> (Vec<Call>, HashSet<&'static str>) {
    let mut reader = Reader { unset_arrays, ..Reader::default() };
    for line in tree.lines().filter(|line| !line.trim().is_empty()) {
        reader.read(line);
    }
    for call in &mut reader.calls {
        call.may_point_to_parts = reader.may_point_to_parts;
    }
    let mended: Vec<_> = reader.calls.iter().map(|call| stub::mendable(call, &reader.calls)).collect();
    reader.calls.iter_mut().zip(mended).for_each(|(call, mended)| call.mended = mended);
    (reader.calls, reader.seen)
}

impl Reader<'_> {
    fn read(&mut self, whole: &str) {
        let line = whole.trim_start_matches(|letter: char| letter == ' ' || letter.is_ascii_digit());
        let indent = whole.len() - line.len();
        let starts = |words: &[&str]| words.iter().any(|word| line.starts_with(word));
        let follows_directive = std::mem::take(&mut self.follows_directive);
        if let Some(name) = line.strip_prefix("!$OMP END ") {
            self.leave_directive(syntax::name(name).0);
        } else if let Some(name) = line.strip_prefix("!$OMP ") {
            self.directives.push(syntax::name(name).0.to_owned());
            self.follows_directive = true;
        } else if let Some(name) = line.strip_prefix("procedure name = ") {
            self.leave_units(indent);
            self.scopes.0.push(Scope { unit: Some((name.trim().to_owned(), indent)), ..Scope::default() });
        } else if starts(&["symtree: ", "code:"]) {
            self.leave_units(indent);
            self.symbol = line.split('\'').nth(3).unwrap_or_default().to_owned();
        } else if starts(&["type spec : ", "attributes: ", "Array spec:", "result: "]) {
            self.declare(self.symbol.clone(), line);
        } else if let Some((component, rest)) = line.strip_prefix('(').map(syntax::name) {
            self.declare(format!("{}%{component}", self.symbol), rest);
            let first = format!("{}%", self.symbol);
            if self.scopes.0.last().is_some_and(|scope| !scope.symbols.contains_key(&first)) {
                self.declare(first, rest);
            }
        } else if starts(&["ASSOCIATE ", "BLOCK ", "SELECT TYPE  "]) || line == "SELECT TYPE " {
            let directive = (follows_directive && starts(&["BLOCK "])).then(|| self.directives.len() - 1);
            // Later versions of gfortran give that name to the construct round a `select type`.
            let line = syntax::simplify(line);
            let named = syntax::split(&line, ' ').into_iter().filter_map(|each| each.split_once('='));
            let selectors =
                named.map(|(name, text)| (name.to_owned(), Buffer::read(text, &self.scopes))).collect();
            self.scopes.0.push(Scope { selectors, directive, ..Scope::default() });
        } else if starts(&["END ASSOCIATE", "END BLOCK", "END SELECT TYPE"]) {
            self.leave_construct();
        } else if let Some(selector) = line.strip_prefix("SELECT RANK ") {
            let selector = Buffer::read(syntax::simplify(selector).trim(), &self.scopes);
            if let Some(scope) = self.scopes.0.last_mut() {
                scope.selectors.insert(String::new(), selector);
            }
        } else if let Some(sides) = line.strip_prefix("POINTER ASSIGN ").map(syntax::simplify) {
            let target = syntax::split(&sides, ' ').get(1).and_then(|it| Buffer::read(it, &self.scopes));
            self.may_point_to_parts |= target.is_none_or(|it| it.is_parts);
        } else if let Some((name, arguments)) = called(line) {
            self.call(name, arguments);
        }
    }

    fn leave_directive(&mut self, name: &str) {
        if let Some(place) = self.directives.iter().rposition(|it| it == name) {
            self.directives.truncate(place);
            while self.scopes.0.pop_if(|it| it.has_ended && it.directive >= Some(place)).is_some() {}
        }
    }

    fn leave_construct(&mut self) {
        while self.scopes.0.pop_if(|scope| scope.has_ended).is_some() {}
        match self.scopes.0.last_mut() {
            Some(scope) if scope.directive.is_some() => scope.has_ended = true,
            _ => _ = self.scopes.0.pop_if(|scope| scope.unit.is_none()),
        }
    }

    fn leave_units(&mut self, indent: usize) {
        let is_over = |scope: &Scope| scope.unit.as_ref().is_some_and(|(_, own)| *own >= indent);
        if let Some(first) = self.scopes.0.iter().position(is_over) {
            self.scopes.0.truncate(first);
        }
    }

    fn declare(&mut self, name: String, line: &str) {
        if let Some(scope) = self.scopes.0.last_mut() {
            scope.symbols.entry(name).or_default().0.extend([line, "\n"]);
        }
    }

    fn call(&mut self, name: &str, arguments: &str) {
        let Some(procedure) = Procedure::named(name) else { return };
        self.seen.insert(procedure.specific_name);
        for scope in self.scopes.0.iter_mut().filter(|it| !it.has_ended) {
            scope.directive = None;
        }
        let declared = self.scopes.any(name);
        let is_own = ["INTERNAL-PROC", "BIND(C)"].iter().any(|it| declared.is_surely(it))
            || declared.is_surely("MODULE-PROC") && !declared.has("EXTERNAL");
        if !procedure.has_interface && is_own {
            return;
        }
        let list = syntax::simplify(arguments.trim_start());
        let arguments = syntax::arguments(&list);
        let buffer = |&(at, _): &(usize, bool)| match arguments.as_ref().ok_or(&list)?.get(at) {
            Some(&text) => Buffer::read(text, &self.scopes).ok_or_else(|| text.to_owned()),
            // A build may try whether a call without arguments links.
            None => Ok(Buffer::default()),
        };
        let caller = self.scopes.0.iter().rev().find_map(|scope| scope.unit.clone()).unwrap_or_default().0;
        let mut names = self.scopes.0.iter().flat_map(|scope| scope.selectors.keys());
        self.calls.push(Call {
            procedure,
            name: name.to_owned(),
            caller,
            has_all_arguments: arguments.as_ref().is_some_and(|it| it.len() == procedure.arguments),
            has_c_descriptors: declared.has("BIND"),
            buffers: procedure.buffers.iter().map(buffer).collect(),
            may_point_to_parts: false,
            operands: 0,
            mended: Vec::new(),
            is_under_unset_name: names.any(|name| self.unset_arrays.contains(&**name)),
        });
    }
}

/// The name and the arguments. The first statement of some constructs is on the line of their head.
fn called(line: &str) -> Option<(&str, &str)> {
    let is_outside_strings = |&(at, _): &(usize, &str)| line[..at].matches('\'').count().is_multiple_of(2);
    let (at, word) = line.match_indices("CALL ").find(is_outside_strings)?;
    Some(syntax::name(&line[at + word.len()..]))
}
