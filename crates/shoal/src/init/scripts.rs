//! The Python scripts that a command names. They are the program, since the executable is only their interpreter.

use std::ffi::OsString;
use std::path::PathBuf;
use std::sync::LazyLock;
use std::{env, fs};

use shoal_os::arguments;

use super::program;

/// Their text, as it was in `MPI_Init`.
pub fn read_scripts() -> &'static [u8] {
    static TEXT: LazyLock<Vec<u8>> = LazyLock::new(|| {
        let mut paths = Vec::from_iter(arguments::original().iter().map(PathBuf::from));
        paths.retain(|path| path.extension().is_some_and(|it| it == "py"));
        let name = program::name().unwrap_or_default().to_string_lossy();
        if name.starts_with("python") || name.starts_with("pypy") {
            paths.extend(main_script(program::arguments()).filter(|path| !paths.contains(path)));
        }
        // To read a pipe would take its text from the program.
        paths.iter().filter(|path| path.is_file()).flat_map(fs::read).flatten().collect()
    });
    &TEXT
}

/// The file that Python runs for these arguments, whatever its name.
fn main_script(arguments: &[OsString]) -> Option<PathBuf> {
    let mut words = arguments.iter();
    loop {
        let word = words.next()?;
        let Some(letters) = word.to_str().and_then(|it| it.strip_prefix('-')) else {
            return Some(word.into());
        };
        if letters.is_empty() {
            return None;
        }
        // These take a value: the rest of their word, or else the next.
        let Some(at) = letters.find(['c', 'm', 'W', 'X']).filter(|_| !letters.starts_with('-')) else {
            continue;
        };
        let (option, rest) = letters[at..].split_at(1);
        let value = if rest.is_empty() { words.next()?.to_str()? } else { rest };
        match option {
            "c" if letters != "rc" => return None,
            // `-m mpi4py` runs what follows, and has the option `-rc`.
            "m" if value.split('.').next() != Some("mpi4py") => return find_module(value),
            _ => {}
        }
    }
}

/// Looks in the working directory and `PYTHONPATH`.
fn find_module(name: &str) -> Option<PathBuf> {
    let (stem, search) = (name.replace('.', "/"), env::var_os("PYTHONPATH").unwrap_or_default());
    let folders = [PathBuf::new()].into_iter().chain(env::split_paths(&search));
    let files = |folder: PathBuf| ["/__main__.py", ".py"].map(|end| folder.join(format!("{stem}{end}")));
    folders.flat_map(files).find(|path| path.is_file())
}
