//! Runs `f951` again, with other arguments.

use std::ffi::OsString;
use std::io::Write;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::{env, fs, io};

use tempfile::TempDir;

use crate::code::{self, Code};
use crate::operands::EXTENDED;
use crate::printable;
use crate::procedure::Procedure;
use crate::stub::Stubs;
use crate::tree::{self, Call};

/// How the modules take buffers. gfortran passes some rightly only by its own descriptors, and some only by C's.
#[derive(Clone, Copy, PartialEq)]
pub enum Descriptors {
    Native,
    C,
    /// Addresses, as in other MPIs, for what gfortran cannot describe at all. `mpi_f08` has no such form.
    None,
    /// Native ones, by the `mpif.h` for wide integers, which has only some of the calls.
    Wide,
}

/// The options that are removed or looked at, and whose value is the next argument.
const WITH_VALUE: [&str; 8] = ["-o", "-J", "-I", "-MD", "-MMD", "-MF", "-MT", "-MQ"];

/// The options that a run leaves out if it is only to be read. The last one's second pass prints no parse tree.
const OUTPUTS: [&str; 4] = ["-o", "-fdump-", "-fc-prototypes", "-fcompare-debug"];

/// For a file in which a call without an interface keeps an address. The library sees gfortran pack a section only if that is
/// not done inline. And the optimiser would assume that no later call can reach the buffer.
const FOR_BARE_ADDRESSES: &[&str] = &["-fno-inline-arg-packing", "-fno-tree-pta"];

pub struct Compiler {
    program: PathBuf,
    /// Each with its value, if it has one. The first is the source.
    options: Vec<Vec<OsString>>,
    /// Where the forms of `mpif.h` and of the modules are.
    bindings: PathBuf,
    scratch: TempDir,
    /// The runs with these write the program's own modules, which hand them on to files that they may not suit.
    pub of_modules: Descriptors,
    /// Whether the last translation calls `MPI_Sizeof` without an interface.
    has_bare_sizeof: bool,
    /// Whether it has `real(10)` and calls `MPI_Type_match_size`.
    matches_extended: bool,
    /// Whether it may have `real(4)`, though a flag has widened the default reals.
    has_single_reals: bool,
    /// See [`Code::adopts_a_result`].
    adopts_a_result: bool,
    /// Whether it [takes a procedure's address](Code::takes_a_procedures_address), and its [count](tree::interoperable_declarations).
    pub takes_address: bool,
    pub interoperable_declarations: usize,
}

impl Compiler {
    pub fn new(plugin: &Path) -> io::Result<Self> {
        let (mut arguments, mut options) = (env::args_os().skip(1), Vec::new());
        while let Some(argument) = arguments.next() {
            let value = WITH_VALUE.iter().any(|it| argument == *it).then(|| arguments.next()).flatten();
            // f951 has already made `--param=x` of the second word of `--param x`, which `-march=native` brings.
            if !names_this_plugin(&argument) && argument != "--param" {
                options.push([argument].into_iter().chain(value).collect());
            }
        }
        let bindings = plugin.canonicalize()?.with_file_name("../../include/shoal").canonicalize()?;
        let compiler = Self {
            program: env::current_exe()?,
            options,
            bindings,
            scratch: scratch()?,
            of_modules: Descriptors::Native,
            has_bare_sizeof: false,
            matches_extended: false,
            has_single_reals: false,
            adopts_a_result: false,
            takes_address: false,
            interoperable_declarations: 0,
        };
        if compiler.source() == Path::new("-") {
            io::copy(&mut io::stdin(), &mut fs::File::create(compiler.scratch.path().join("input"))?)?;
        }
        Ok(compiler)
    }

    pub fn source(&self) -> &Path {
        Path::new(&self.options[0][0])
    }

    /// What follows this start in the last option that has it.
    fn last(&self, start: &str) -> Option<&str> {
        self.options.iter().rev().find_map(|option| option[0].to_str()?.strip_prefix(start))
    }

    /// Without the options that start with one of `left_out`.
    fn command(&self, source: &Path, descriptors: Descriptors, left_out: &[&str]) -> io::Result<Command> {
        // The interfaces of mpif.h are Fortran 2018.
        let is_old = matches!(self.last("-std="), Some("f95" | "f2003" | "f2008"));
        let header = match descriptors {
            Descriptors::Wide => "wide",
            Descriptors::Native | Descriptors::C if !is_old => "buffers",
            _ => "plain",
        };
        let kinds = match (self.last("-freal-4-real-"), self.last("-fdefault-real-")) {
            (None, None) => "default",
            (None, Some("8")) => "default-real-8",
            (None, Some(_)) => "default-real-16",
            (Some("8"), None | Some("8")) => "real-4-real-8",
            (Some(_), _) => "real-4-real-16",
        };
        let mut command = Command::new(&self.program);
        if source == Path::new("-") {
            command.stdin(fs::File::open(self.scratch.path().join("input"))?);
        }
        // Without an interface, gfortran objects to one routine taking buffers of two types.
        command.arg(source).arg("-fallow-argument-mismatch");
        if source != self.source() {
            command.arg("-I").arg(self.source().with_file_name("."));
        }
        let modules = match descriptors {
            Descriptors::Native | Descriptors::Wide => kinds.to_owned(),
            Descriptors::C => format!("{kinds}-c"),
            Descriptors::None => format!("{kinds}-a"),
        };
        let modules = match self.last("-std=") {
            Some("f95" | "f2003") => format!("old-{modules}"),
            _ => modules,
        };
        command.arg("-I").arg(self.bindings.join(header)).arg("-I").arg(self.bindings.join(modules));
        let is_kept = |option: &&Vec<OsString>| {
            !left_out.iter().any(|it| option[0].as_bytes().starts_with(it.as_bytes()))
        };
        command.args(self.options[1..].iter().filter(is_kept).flatten());
        Ok(command)
    }

    /// A command that leaves the program's own modules and its list of dependencies as they are.
    fn aside(&self, source: &Path, descriptors: Descriptors, left_out: &[&str]) -> io::Result<Command> {
        let mut command = self.command(source, descriptors, &[left_out, &["-J", "-M"]].concat())?;
        for option in &self.options {
            if let Some(folder) = option[0].as_bytes().strip_prefix(b"-J") {
                command.arg("-I").arg(option.get(1).map_or(std::ffi::OsStr::from_bytes(folder), |it| it));
            }
        }
        command.arg("-J").arg(self.scratch.path());
        Ok(command)
    }

    fn translation(&self, descriptors: Descriptors, left_out: &[&str]) -> io::Result<Command> {
        if descriptors == self.of_modules {
            self.command(self.source(), descriptors, left_out)
        } else {
            self.aside(self.source(), descriptors, left_out)
        }
    }

    /// False if it fails, and has said why.
    pub fn compile(&self, descriptors: Descriptors, calls: &[Call]) -> io::Result<bool> {
        let stubs = Stubs::of(if self.assembly().is_some() { calls } else { &[] }, self.adopts_a_result);
        let draft = self.scratch.path().join("draft.s");
        let mut command = self.translation(descriptors, if stubs.is_empty() { &[] } else { &["-o"] })?;
        if !stubs.is_empty() {
            command.arg("-o").arg(&draft);
        }
        if calls.iter().any(Call::keeps_bare_address) {
            command.args(FOR_BARE_ADDRESSES);
        }
        if !stubs.is_empty() || self.marks().next().is_some() {
            // Optimising at link time would drop what is added to the assembly.
            command.arg("-fno-lto");
        }
        let status = command.status()?;
        if status.success() {
            if !stubs.is_empty() {
                self.write_assembly(&stubs.put_into(&latin_1(&fs::read(draft)?)), false)?;
            }
            self.add_to_assembly(calls)?;
        }
        status
            .code()
            .map(|code| code == 0)
            .ok_or_else(|| io::Error::other(format!("f951 has ended with {status}")))
    }

    /// The common blocks by which `blocks.c` tells the library what a call cannot show.
    fn marks(&self) -> impl Iterator<Item = &str> {
        let all = [
            (self.has_bare_sizeof, "bare_sizeof"),
            (self.matches_extended, "matches_extended"),
            (self.has_single_reals, "single_reals"),
        ];
        all.into_iter().filter_map(|(is_due, name)| is_due.then_some(name))
    }

    /// The linker takes a profiler's `mpi_send_` from an archive only if something refers to it, and the code calls `mpi_send_ts_`.
    fn add_to_assembly(&self, calls: &[Call]) -> io::Result<()> {
        let names = calls.iter().filter_map(|it| it.procedure.specific_name.strip_suffix("_ts"));
        let mut lines: String = names.map(|name| format!("\t.globl\t{name}_\n")).collect();
        lines.extend(self.marks().map(|name| format!("\t.comm\tshoal_{name}_,4,4\n")));
        self.write_assembly(&lines, true)
    }

    /// Where the assembly goes, if there is any.
    fn assembly(&self) -> Option<&OsString> {
        let option = self.options.iter().rfind(|option| option[0] == "-o")?;
        option.get(1).filter(|_| self.last("-fsyntax-only").is_none())
    }

    fn write_assembly(&self, text: &str, appends: bool) -> io::Result<()> {
        match self.assembly().filter(|_| !text.is_empty()) {
            Some(path) if path == "-" => io::stdout().write_all(&bytes_of(text)),
            Some(path) if appends => fs::File::options().append(true).open(path)?.write_all(&bytes_of(text)),
            Some(path) => fs::write(path, bytes_of(text)),
            None => Ok(()),
        }
    }

    /// Whether it compiles with the `mpif.h` for wide integers, calls nothing that this lacks, and hands it on in no module.
    pub fn suits_wide_integers(&self) -> io::Result<bool> {
        if self.last("-fdefault-integer-8").or(self.last("-finteger-4-integer-8")).is_none() {
            return Ok(false);
        }
        let mut translate = self.aside(self.source(), Descriptors::Wide, &OUTPUTS)?;
        let code = output(translate.arg(code::OPTION))?.map(Code);
        let mut written = fs::read_dir(self.scratch.path())?.flatten();
        Ok(code.is_some_and(|it| it.suits_wide_integers())
            && !written.any(|it| it.file_name().as_bytes().ends_with(b"mod")))
    }

    /// The file's MPI calls with buffers. None if it does not compile.
    pub fn calls(&mut self, descriptors: Descriptors) -> io::Result<Option<Vec<Call>>> {
        if self.last("-E").or(self.last("--help")).or(self.last("--version")).is_some() {
            return Ok(Some(Vec::new()));
        }
        let mut translate = self.translation(descriptors, &OUTPUTS)?;
        let Some(code) = output(translate.arg(code::OPTION))?.map(Code) else { return Ok(None) };
        self.has_bare_sizeof = code.callees().any(|name| ["mpi_sizeof", "pmpi_sizeof"].contains(&name));
        self.matches_extended = code.callees().any(|name| name.contains("mpi_type_match_size"))
            && tree::wide_kinds(&code.0) & EXTENDED != 0;
        let procedures = || code.callees().filter_map(Procedure::named);
        let may_mix_reals = self.last("-fdefault-real-8").is_some() && self.last("-freal-4-real-").is_none();
        if procedures().next().is_none() && !may_mix_reals {
            return Ok(Some(Vec::new()));
        }

        let dump = |source, left_out| {
            output(self.aside(source, descriptors, left_out)?.arg("-fdump-fortran-original"))
        };
        let preprocessed = [&OUTPUTS[..], &["-cpp"]].concat();
        let copy = self.scratch.path().join(self.source().file_name().unwrap_or_default());
        let mut parse_tree = dump(self.source(), &OUTPUTS)?;
        if parse_tree.is_none() && procedures().next().is_some() {
            for text in printable::of(&self.preprocessed_source(descriptors)?) {
                fs::write(&copy, bytes_of(&text))?;
                parse_tree = dump(&copy, &preprocessed)?;
                if parse_tree.is_some() {
                    break;
                }
            }
        }
        self.has_single_reals = may_mix_reals
            && parse_tree
                .as_ref()
                .is_none_or(|tree| ["(REAL 4", "(COMPLEX 4"].iter().any(|it| tree.contains(it)));
        if procedures().next().is_none() {
            return Ok(Some(Vec::new()));
        }
        let parse_tree = parse_tree.unwrap_or_default();
        self.adopts_a_result = code.adopts_a_result();
        self.takes_address = code.takes_a_procedures_address();
        self.interoperable_declarations = tree::interoperable_declarations(&parse_tree);
        let (mut calls, seen) = tree::read(&parse_tree, code.unset_arrays());
        let [in_code, in_tree] = [&code.0, &parse_tree].map(|text| tree::wide_kinds(text));
        for call in &mut calls {
            call.note_operands(in_code, in_tree);
        }
        match procedures().find(|it| !seen.contains(it.specific_name)) {
            None => Ok(Some(calls)),
            Some(unseen) => Err(io::Error::other(format!(
                "gfortran fails to print the parse tree of {}, which calls {}. A labelled END IF or END SELECT in an included \
                 file does that. Give the label to a CONTINUE, or move the MPI calls to a file of their own",
                self.source().display(),
                unseen.name
            ))),
        }
    }

    fn preprocessed_source(&self, descriptors: Descriptors) -> io::Result<String> {
        Ok(match self.last("-cpp") {
            Some(_) => {
                output(self.aside(self.source(), descriptors, &["-o"])?.arg("-E"))?.unwrap_or_default()
            }
            None => latin_1(&fs::read(self.source())?),
        })
    }
}

/// pkg-config has a name of its own for it, since gfortran objects to one name by two paths.
fn names_this_plugin(argument: &std::ffi::OsStr) -> bool {
    let file = Path::new(argument).file_name().unwrap_or_default();
    argument.as_bytes().starts_with(b"-fplugin=") && file.as_bytes().starts_with(b"shoal_gfortran")
}

/// Like GCC, it passes over a `TMPDIR` that is gone.
fn scratch() -> io::Result<TempDir> {
    TempDir::new().or_else(|_| TempDir::new_in("/tmp"))
}

/// Keeps every byte, whatever the encoding.
fn latin_1(bytes: &[u8]) -> String {
    bytes.iter().copied().map(char::from).collect()
}

/// Undoes [`latin_1`].
fn bytes_of(text: &str) -> Vec<u8> {
    text.chars().map(|letter| letter as u8).collect()
}

/// What a run prints that generates no code. None if it fails.
fn output(command: &mut Command) -> io::Result<Option<String>> {
    if !command.get_args().any(|it| it == "-E") {
        command.args(["-o", "/dev/null"]);
    }
    let output = command.args(["-fsyntax-only", "-w"]).stderr(Stdio::null()).output()?;
    Ok(output.status.success().then(|| latin_1(&output.stdout)))
}
