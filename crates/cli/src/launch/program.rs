//! What each rank runs.

use std::env;
use std::ffi::OsString;
use std::fs::{self, File};
use std::io::Read;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result};
use object::elf::{DT_NEEDED, FileHeader64};
use object::read::elf::{Dyn, FileHeader};
use object::{NativeEndian, ReadCache};
use serde::{Deserialize, Serialize};
use shoal_plan::Rank;
use shoal_program::beginning::PRELOADED_VARIABLE;

/// Those for C and Fortran, since Open MPI 3.
const OPEN_MPI_LIBRARIES: [&str; 2] = ["libmpi.so.40", "libmpi_mpifh.so"];

/// Shoal's, in its installed tree.
const LIBRARY: &str = "lib/shoal/libmpi_abi.so.1";

/// How much of a script Linux reads to find its interpreter.
const SCRIPT_HEAD_BYTES: u64 = 256;

/// One of a job's programs. Most jobs have one, but a model may be launched together with its I/O servers.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Program {
    /// Its ranks run from this one up to the next program's first.
    pub first_rank: Rank,
    /// Its name and its arguments.
    pub words: Vec<OsString>,
    pub environment: Vec<(OsString, OsString)>,
    pub directory: Option<PathBuf>,
}

impl Program {
    /// The program of every rank.
    pub fn sole(words: Vec<OsString>) -> Vec<Self> {
        vec![Self { words, ..Self::default() }]
    }

    /// Which of `programs` a rank runs, which MPI calls its application number.
    pub fn number(programs: &[Self], rank: Rank) -> usize {
        programs.partition_point(|program| program.first_rank <= rank) - 1
    }

    /// Otherwise it would be the program that is not found.
    pub fn check_directory(&self) -> Result<()> {
        let Some(directory) = &self.directory else { return Ok(()) };
        fs::metadata(directory.join(".")).map(drop).with_context(|| format!("-wdir {}", directory.display()))
    }

    /// Whether the executable was built with Open MPI. That speaks no PMI-1, so each of its ranks would run alone.
    pub fn needs_open_mpi(&self) -> bool {
        let libraries = self.file().and_then(|file| needed_libraries(&file)).unwrap_or_default();
        libraries.iter().any(|name| OPEN_MPI_LIBRARIES.iter().any(|it| name.starts_with(it)))
    }

    /// Why the kernel may not find a program that exists: it is a script, whose interpreter does not.
    pub fn missing_interpreter(&self) -> Option<String> {
        let mut start = Vec::new();
        File::open(self.file()?).ok()?.take(SCRIPT_HEAD_BYTES).read_to_end(&mut start).ok()?;
        let Some(line) = start.strip_prefix(b"#!") else {
            return Some(
                "it exists, so the loader that it was linked for does not; build it on this machine".into(),
            );
        };
        let line = String::from_utf8_lossy(line.split(|&byte| byte == b'\n').next()?);
        Some(match line.ends_with('\r') {
            true => {
                "its first line names the interpreter, and has a Windows line end; run dos2unix on it".into()
            }
            false => format!(
                "its first line names the interpreter `{}`, which does not exist",
                line.split_whitespace().next()?
            ),
        })
    }

    fn file(&self) -> Option<PathBuf> {
        let (name, directory) = (&self.words[0], self.directory.clone().unwrap_or_default());
        let path =
            env::var_os("PATH").filter(|_| !name.as_encoded_bytes().contains(&b'/')).unwrap_or_default();
        env::split_paths(&path).map(|folder| directory.join(folder).join(name)).find(|it| it.is_file())
    }

    pub fn command(&self) -> Command {
        let mut command = Command::new(&self.words[0]);
        if let Some(directory) = &self.directory {
            // Programs build paths from `PWD`, and only a shell would bring that up to date.
            command.current_dir(directory).envs(fs::canonicalize(directory).map(|path| ("PWD", path)));
        }
        command.args(&self.words[1..]).envs(self.environment.iter().cloned());
        self.preload_keeper(&mut command);
        command
    }

    /// With restarts, has the keeper of a Python script take over before the interpreter starts, so that nothing runs twice.
    ///
    /// Only mpi4py knows which ABI it wants, so the model itself gets no library. A script that has a resilient loop needs one,
    /// and its keeper takes over at the import.
    fn preload_keeper(&self, command: &mut Command) {
        let variable = |name: &str| match command.get_envs().find(|it| it.0 == name) {
            Some((_, value)) => value.map(OsString::from),
            None => env::var_os(name),
        };
        let has_restarts = variable("SHOAL_RESTARTS").is_some_and(|it| !it.is_empty() && it != "0");
        let library = env::current_exe().ok().and_then(|it| Some(it.ancestors().nth(2)?.join(LIBRARY)));
        let library = library.filter(|it| it.is_file() && !it.to_string_lossy().contains([' ', ':']));
        let is_rank = |text: String| text.contains("mpi4py") && !text.contains("shoal_checkpoint");
        if let Some(library) = library.filter(|_| has_restarts && self.python_script().is_some_and(is_rank)) {
            let (mut list, mut added) = (variable("LD_PRELOAD").unwrap_or_default(), OsString::from(":"));
            added.push(library);
            list.push(&added);
            command.env("LD_PRELOAD", list).env(PRELOADED_VARIABLE, added);
        }
    }

    /// The text of the script, if the command is Python's or a Python script.
    fn python_script(&self) -> Option<String> {
        let file = self.file()?;
        let mut start = Vec::new();
        File::open(&file).ok()?.take(SCRIPT_HEAD_BYTES).read_to_end(&mut start).ok()?;
        let script = match String::from_utf8_lossy(&start).lines().next()?.strip_prefix("#!") {
            Some(interpreter) => interpreter.contains("python").then_some(file)?,
            None if file.file_name()?.as_encoded_bytes().starts_with(b"python") => {
                let name = self.words.iter().find(|it| it.as_encoded_bytes().ends_with(b".py"))?;
                self.directory.clone().unwrap_or_default().join(name)
            }
            None => return None,
        };
        fs::read_to_string(script).ok()
    }
}

/// The variables by which wrappers and libraries learn a rank's place on its node before `MPI_Init`: Hydra's, and Open MPI's.
pub fn place_on_node(local: usize, locals: usize) -> [(&'static str, String); 4] {
    [
        ("MPI_LOCALRANKID", local),
        ("MPI_LOCALNRANKS", locals),
        ("OMPI_COMM_WORLD_LOCAL_RANK", local),
        ("OMPI_COMM_WORLD_LOCAL_SIZE", locals),
    ]
    .map(|(name, value)| (name, value.to_string()))
}

/// The libraries that an executable is linked with. `None` for a script.
fn needed_libraries(path: &Path) -> Option<Vec<String>> {
    let file = ReadCache::new(File::open(path).ok()?);
    let sections = FileHeader64::<NativeEndian>::parse(&file).ok()?.sections(NativeEndian, &file).ok()?;
    let (entries, strings) = sections.dynamic(NativeEndian, &file).ok()??;
    let strings = sections.strings(NativeEndian, &file, strings).ok()?;
    let needed = entries.iter().filter(|entry| entry.tag32(NativeEndian) == Some(DT_NEEDED));
    let names = needed.map(|entry| strings.get(entry.val32(NativeEndian)?).ok());
    names.map(|name| Some(String::from_utf8_lossy(name?).into())).collect()
}
