//! What a program may do before its keeper takes over.
//!
//! A late keeper starts the program again, so all that came before it runs twice, and once more on each spare. The first run was
//! unseen. The second is watched up to the same point, and ends before it repeats a call that could do harm.

use std::collections::BTreeMap;
use std::ffi::{CStr, OsString};
use std::path::{Path, PathBuf};
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Mutex, PoisonError};
use std::{env, io, ptr};

use libc::{O_ACCMODE, O_CREAT, O_EXCL, O_RDONLY, O_TRUNC};

use super::calls::{Call, Name};
use super::changes;
use super::inputs::has_changed_since;
use crate::beginning;
use crate::interception::{Arguments, Import, imports, intercept, release};

/// Has the number of a late keeper's process, and whether that has lost the folder in which the program began.
const VARIABLE: &str = "PMI_SHOAL_LATE_KEEPER";

/// What to do about any of it.
pub const CURE: &str = "call MPIX_Enter_keeper first in main, or in Python first import shoal_checkpoint, or with restarts mpi4py.MPI";

static IS_EARLY: AtomicBool = AtomicBool::new(false);

/// The files that this run has made under names that nothing had. They are its scratch.
static SCRATCH: Mutex<Vec<PathBuf>> = Mutex::new(Vec::new());

static COMMANDS: &[&Import] = imports! {
    c"system" => run_command,
    c"popen" => run_command,
    c"posix_spawn" => run_command,
    c"posix_spawnp" => run_command,
    c"fork" => run_command,
    c"vfork" => run_command,
};

static CHANGE_OF_FOLDER: &[&Import] = imports! {
    c"chdir" => change_folder,
};

/// For a late keeper: adds to its model's `variables`.
pub fn announce(variables: &mut BTreeMap<OsString, OsString>) {
    variables.insert(VARIABLE.into(), format!("{}:{}", std::process::id(), !beginning::is_known()).into());
}

#[used]
#[unsafe(link_section = ".init_array")]
static BEFORE_MAIN: extern "C" fn() = begin;

extern "C" fn begin() {
    let offer = env::var(VARIABLE).unwrap_or_default();
    let keeper = format!("{}:", std::os::unix::process::parent_id());
    let Some(has_lost_folder) = offer.strip_prefix(&keeper) else { return };
    IS_EARLY.store(true, Relaxed);
    changes::watch();
    intercept(COMMANDS, "");
    if has_lost_folder == "true" {
        intercept(CHANGE_OF_FOLDER, "");
    }
}

/// For a model that has come as far as its keeper did.
pub fn end() {
    if IS_EARLY.swap(false, Relaxed) {
        release(COMMANDS);
        release(CHANGE_OF_FOLDER);
    }
}

fn refuse(deed: &str) -> ! {
    let text = format!("the program {deed} before its keeper takes over, which starts it again; {CURE}");
    super::give_up(io::Error::other(text))
}

fn run_command(_: &mut Arguments) -> Option<isize> {
    refuse("starts another process")
}

unsafe fn change_folder([path, ..]: &mut Arguments) -> Option<isize> {
    // SAFETY: the program has passed it as a path.
    let path = (*path != 0).then(|| unsafe { CStr::from_ptr(ptr::with_exposed_provenance(*path)) })?;
    if path.to_bytes().starts_with(b"/") || path == c"." { None } else { refuse("changes its folder") }
}

pub(super) fn note(call: &Call) {
    if !IS_EARLY.load(Relaxed) {
        return;
    }
    let mut scratch = SCRATCH.lock().unwrap_or_else(PoisonError::into_inner);
    let at_stake = |name: &Name, follows| {
        name.resolved(follows).filter(|path| !scratch.contains(path) && may_hold_data(path))
    };
    let path = match call {
        Call::Open(name, flags) if flags & O_ACCMODE != libc::O_WRONLY && is_pipe(name) => {
            refuse("reads from a pipe")
        }
        Call::Open(_, flags) if flags & (O_ACCMODE | O_CREAT | O_TRUNC) == O_RDONLY => None,
        Call::Open(name, flags) => match at_stake(name, true) {
            // The first run would have left it there, had it been output.
            Some(path) if flags & O_EXCL != 0 && !path.exists() => return scratch.push(path),
            // Fortran opens its input for writing too. The first run has emptied or filled what it was going to.
            Some(path) if flags & (O_ACCMODE | O_TRUNC | O_EXCL | libc::O_APPEND) == libc::O_RDWR => {
                let path = Some(path).filter(|path| flags & O_CREAT != 0 || path.exists());
                path.filter(|path| keepers_start().is_none_or(|it| has_changed_since(path, it)))
            }
            path => path,
        },
        Call::Remove(name) => at_stake(name, false),
        Call::Rename(from, to) => at_stake(from, false).or_else(|| at_stake(to, false)),
        _ => None,
    };
    if let Some(path) = path {
        refuse(&format!("changes {}", path.display()))
    }
}

fn is_pipe(name: &Name) -> bool {
    let facts = name.absolute(&mut [0; _]).and_then(|path| rustix::fs::stat(path).ok());
    facts.is_some_and(|it| it.st_mode & libc::S_IFMT == libc::S_IFIFO)
}

fn keepers_start() -> Option<std::time::SystemTime> {
    shoal_os::process::start_time(&std::os::unix::process::parent_id().to_string())
}

/// Python's compiled modules hold none, and nor does a device or a pipe.
fn may_hold_data(path: &Path) -> bool {
    !["/dev", "/proc", "/sys"].iter().any(|it| path.starts_with(it))
        && !path.iter().any(|name| name == "__pycache__")
        && path.metadata().ok().is_none_or(|it| it.is_file() || it.is_dir())
}
