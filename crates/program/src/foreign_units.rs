//! The Fortran units of compilers other than gfortran.
//!
//! Their runtimes have no interface but the language. So `mpifort` links three functions in standard Fortran into the program
//! (`units.f90`), and a commit finds those by name. A program that has such a runtime without them is refused.

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::{OsStr, c_int};
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::sync::Mutex;

use rustix::io::{FdFlags, fcntl_getfd};
use shoal_os::elf::{self, Listing, Object};

use crate::files::loaded::loaded_functions;
use crate::limits::FOREIGN_UNITS;
use crate::open_files::{OpenFile, borrow, cannot_write};

/// Standard error and standard output, in every compiler that is known.
const OUTPUT_UNITS: [c_int; 2] = [0, 6];

/// Those have names too.
const STANDARD_NAMES: [&str; 2] = ["stderr", "stdout"];

/// Texts that only flang's runtime has, and Intel's. Unlike symbols, they outlast stripping.
static MARKS: [&[u8]; 2] = [b"fatal Fortran runtime error", b"forrtl: warning"];

/// Those outside [`FOREIGN_UNITS`] that have been found by the names of their files.
static FAR_UNITS: Mutex<BTreeSet<c_int>> = Mutex::new(BTreeSet::new());

loaded_functions! {
    Agent {
        fn shoal_unit_of_file(*const u8, c_int) -> c_int;
        fn shoal_output_of_unit(c_int, *mut u8) -> c_int;
        fn shoal_flush_unit(c_int) -> c_int;
    }
}

/// The functions of each object that `mpifort` has linked with such a compiler.
pub struct ForeignUnits(Vec<Agent>);

impl ForeignUnits {
    pub fn find() -> Self {
        let mut all = Vec::new();
        elf::for_each(Listing::Locked, None, &mut |object| all.extend(Agent::inside(object)));
        Self(all)
    }

    /// Looks for units of any number, by the `paths` that have been opened. flang knows a file only as the program has spelt it,
    /// which is some tail of such a path.
    pub fn look_for(&self, paths: impl FnOnce() -> Vec<PathBuf>) {
        for path in if self.0.is_empty() { Vec::new() } else { paths() } {
            let path = path.as_os_str().as_bytes();
            let tails = (0..path.len()).filter(|&at| at == 0 || path[at - 1] == b'/').map(|at| &path[at..]);
            for (name, agent) in tails.flat_map(|name| self.0.iter().map(move |agent| (name, agent))) {
                // SAFETY: it reads so many bytes.
                let unit = unsafe { (agent.shoal_unit_of_file)(name.as_ptr(), name.len() as c_int) };
                if !FOREIGN_UNITS.contains(&unit) {
                    FAR_UNITS.lock().expect("nothing panics under it").insert(unit);
                }
            }
        }
    }

    /// The units that can write to a file, with the names of those.
    fn outputs(&self) -> Vec<(Agent, c_int, PathBuf)> {
        let (far, mut name, mut all) =
            (FAR_UNITS.lock().expect("nothing panics under it"), [0; 4096], Vec::new());
        for &agent in &self.0 {
            for unit in FOREIGN_UNITS.chain(far.iter().copied()) {
                // SAFETY: the name has the room that it declares.
                let length = unsafe { (agent.shoal_output_of_unit)(unit, name.as_mut_ptr()) };
                let path = Path::new(OsStr::from_bytes(&name[..length as usize]));
                if length > 0
                    && is_file_name(path)
                    && !(OUTPUT_UNITS.contains(&unit) && STANDARD_NAMES.map(Path::new).contains(&path))
                {
                    all.push((agent, unit, path.into()));
                }
            }
        }
        all
    }

    pub fn flush(&self) -> io::Result<()> {
        // SAFETY: it takes no pointer.
        let flush = |agent: &Agent, unit| unsafe { (agent.shoal_flush_unit)(unit) };
        for agent in &self.0 {
            // The program may have closed them.
            let _ = OUTPUT_UNITS.map(|unit| flush(agent, unit));
        }
        self.outputs().into_iter().try_for_each(|(agent, unit, path)| match flush(&agent, unit) {
            ..=0 => Ok(()),
            status => Err(cannot_write(&path, io::Error::other(format!("its flush gives iostat {status}")))),
        })
    }

    /// For a set-up that ends. Standard Fortran cannot seek in a sequential unit, so after a recovery one would stand where the
    /// set-up has left it, and write over what was committed.
    pub fn check_none_is_open(&self) -> io::Result<()> {
        self.outputs().first().map_or(Ok(()), |(.., path)| {
            Err(io::Error::other(format!(
                "the file {} is open for writing as the set-up ends, which needs gfortran; \
                 open it after the protects, or give it action='read'",
                path.display()
            )))
        })
    }
}

/// A device has a name too.
fn is_file_name(path: &Path) -> bool {
    !path.starts_with("/proc") && (!path.starts_with("/dev") || path.starts_with("/dev/shm"))
}

/// Fails if one of these files, which have no known owner, may be a unit that nothing can flush.
pub fn check_reachable<'a>(mut files: impl Iterator<Item = &'a OpenFile>) -> io::Result<()> {
    // Python, Rust and Shoal itself set this flag, and flang does not.
    let may_be_unit = |file: &&OpenFile| {
        fcntl_getfd(borrow(file.descriptor)).is_ok_and(|it| !it.contains(FdFlags::CLOEXEC))
    };
    let Some(file) = files.find(may_be_unit) else { return Ok(()) };
    let (mut stray, mut has_shared_runtime) = (None, false);
    elf::for_each(Listing::Locked, None, &mut |object| match (
        has_runtime(object),
        Agent::inside(object).is_some(),
    ) {
        (true, false) => stray = stray.take().or(object.file()),
        (false, true) => has_shared_runtime = true,
        _ => {}
    });
    stray.filter(|_| !has_shared_runtime).map_or(Ok(()), |stray| {
        let advice = format!(
            "it may be a Fortran unit, which a commit cannot flush, since {} has the runtime of another compiler than gfortran \
             and was not linked by mpifort; link it so, with SHOAL_FC set, or close the file before the loop and each commit",
            stray.display()
        );
        Err(cannot_write(&file.path, io::Error::other(advice)))
    })
}

fn has_runtime(object: &Object) -> bool {
    /// By the object's first address, and the loader's count of unloadings.
    static KNOWN: Mutex<BTreeMap<(usize, u64), bool>> = Mutex::new(BTreeMap::new());
    let search = || {
        let constants =
            object.headers().iter().filter(|it| it.p_type == libc::PT_LOAD && it.p_flags & libc::PF_W == 0);
        let has_mark = |part: &libc::Elf64_Phdr, mark: &[u8]| {
            elf::occurrences(object.place(part.p_vaddr, part.p_filesz), mark).next().is_some()
        };
        let is_own = object.span().contains(&MARKS[0].as_ptr().addr());
        // Few objects import this, so large libraries of numerics are not read.
        !is_own
            && object.import_slots(c"isatty").next().is_some()
            && constants.into_iter().any(|part| MARKS.iter().any(|mark| has_mark(part, mark)))
    };
    let key = (object.span().start, object.unloadings());
    *KNOWN.lock().expect("nothing panics under it").entry(key).or_insert_with(search)
}
