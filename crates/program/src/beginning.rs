//! This process as it was when the library was loaded, so that it can start its own program afresh.

use std::ffi::{OsStr, OsString, c_int};
use std::os::fd::{AsRawFd, BorrowedFd, RawFd};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{FileTypeExt, MetadataExt};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::LazyLock;
use std::time::SystemTime;
use std::{env, fs, io};

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::fs::{OFlags, fcntl_getfl};
use rustix::io::{FdFlags, fcntl_getfd};
use rustix::process::{Resource, Rlimit, getrlimit};
use shoal_os::arguments;
use shoal_os::elf::{self, Listing};
use shoal_os::launch::{start_bound, start_with_file_limit};

use crate::open_files::{OpenFile, borrow, check, list_regular};

/// The launcher sets it to what it has added to `LD_PRELOAD`, for a keeper that is to take over before Python starts.
pub const PRELOADED_VARIABLE: &str = "PMI_SHOAL_PRELOADED";

struct Beginning {
    /// The loader's own arguments, if the command was `ld.so ./model`. The executable is then the loader.
    loaders_arguments: Option<Vec<OsString>>,
    directory: Option<PathBuf>,
    directory_identity: Option<(u64, u64)>,
    file_limit: Rlimit,
    time: SystemTime,
    input_position: u64,
    /// The other files that were open only for reading, as by `3< input`, and their places.
    inputs: Vec<(OpenFile, u64)>,
}

static BEGINNING: LazyLock<Beginning> = LazyLock::new(|| Beginning {
    loaders_arguments: loaders_arguments(),
    directory: env::current_dir().ok(),
    directory_identity: identity("."),
    file_limit: getrlimit(Resource::Nofile),
    time: SystemTime::now(),
    input_position: rustix::fs::tell(rustix::stdio::stdin()).unwrap_or(0),
    inputs: list_regular("".as_ref())
        .into_iter()
        .flatten()
        .filter(|file| file.descriptor > libc::STDERR_FILENO && !file.is_writable())
        .filter_map(|file| Some((rustix::fs::tell(borrow(file.descriptor)).ok()?, file)))
        .map(|(offset, file)| (file, offset))
        .collect(),
});

fn loaders_arguments() -> Option<Vec<OsString>> {
    // SAFETY: it takes no pointer. It gives the address of the executable's loader, and the loader itself has none.
    (unsafe { libc::getauxval(libc::AT_BASE) } == 0).then_some(())?;
    let line = fs::read("/proc/self/cmdline").ok()?;
    Some(line.strip_suffix(&[0])?.split(|&byte| byte == 0).map(|it| OsStr::from_bytes(it).into()).collect())
}

fn identity(path: impl AsRef<Path>) -> Option<(u64, u64)> {
    fs::metadata(path).ok().map(|it| (it.dev(), it.ino()))
}

#[used]
#[unsafe(link_section = ".init_array")]
static NOTE_BEFORE_MAIN: extern "C" fn() = note;

/// Only the first call counts, which is that of the loader at the latest.
pub extern "C" fn note() {
    LazyLock::force(&BEGINNING);
}

/// Whether the library was loaded before the program began. Otherwise that may already have changed its folder, or read its input.
pub fn is_known() -> bool {
    let (mut is_executable, mut is_linked) = (true, false);
    elf::for_each(Listing::Locked, None, &mut |object| {
        let has_shoal = object.span().contains(&(is_known as *const () as usize));
        is_linked |= std::mem::take(&mut is_executable) && (has_shoal || object.needs("libmpi"));
    });
    is_linked || is_preloaded()
}

/// Whether the launcher has loaded the library into this process, and this is the interpreter for which it has.
pub fn is_preloaded() -> bool {
    let is_python = |path: PathBuf| path.file_name().is_some_and(|it| it.as_bytes().starts_with(b"python"));
    env::var_os(PRELOADED_VARIABLE).is_some() && env::current_exe().is_ok_and(is_python)
}

/// When the library was loaded.
pub fn time() -> SystemTime {
    BEGINNING.time
}

/// The folder in which a model starts. Unless the program has left it, that is the present one, since it may have been renamed.
pub fn directory() -> Option<PathBuf> {
    if identity(".") == BEGINNING.directory_identity {
        env::current_dir().ok()
    } else {
        BEGINNING.directory.clone()
    }
}

/// Where standard input stood, if that is a file.
pub fn input_position() -> u64 {
    BEGINNING.input_position
}

/// A child shares the places of the files that it inherits. This puts back those that the last one has read.
pub fn rewind_inputs() -> io::Result<()> {
    for (file, offset) in &BEGINNING.inputs {
        let descriptor = borrow(file.descriptor);
        if rustix::fs::fstat(descriptor).is_ok_and(|it| (it.st_dev, it.st_ino) == (file.device, file.inode)) {
            rustix::fs::seek(descriptor, rustix::fs::SeekFrom::Start(*offset))?;
        }
    }
    Ok(())
}

/// The paths of those that this process has read in, or has closed.
pub fn used_inputs() -> impl Iterator<Item = &'static Path> {
    let is_used = |it: &&(OpenFile, u64)| rustix::fs::tell(borrow(it.0.descriptor)) != Ok(it.1);
    BEGINNING.inputs.iter().filter(is_used).map(|it| it.0.path.as_path())
}

/// The descriptors of pipes beside standard input that a child would inherit, and could only read. Those of `make` come in pairs.
pub fn inherited_pipes() -> Vec<RawFd> {
    let pipe = |entry: fs::DirEntry| {
        let descriptor: RawFd = entry.file_name().to_str()?.parse().ok()?;
        let facts = entry.path().metadata().ok().filter(|it| it.file_type().is_fifo())?;
        Some((
            descriptor,
            facts.ino(),
            fcntl_getfl(borrow(descriptor)).ok()? & OFlags::RWMODE == OFlags::RDONLY,
        ))
    };
    let pipes =
        Vec::from_iter(fs::read_dir("/proc/self/fd").into_iter().flatten().flatten().filter_map(pipe));
    let is_given = |&&(descriptor, inode, _): &&(RawFd, u64, bool)| {
        let is_alone = pipes
            .iter()
            .all(|&(other, same, is_reader)| same != inode || is_reader && other > libc::STDERR_FILENO);
        is_alone && fcntl_getfd(borrow(descriptor)) == Ok(FdFlags::empty())
    };
    pipes.iter().filter(is_given).map(|it| it.0).collect()
}

/// Whether one of those has something to read, or has had all.
pub fn is_pipe_in_use(descriptor: RawFd) -> bool {
    poll(&mut [PollFd::from_borrowed_fd(borrow(descriptor), PollFlags::IN)], Some(&Timespec::default()))
        == Ok(1)
}

/// Has children inherit `other` in place of one of those.
pub fn replace_pipe(descriptor: RawFd, other: BorrowedFd) -> io::Result<()> {
    // SAFETY: nothing in this process owns an inherited descriptor.
    check(unsafe { libc::dup2(other.as_raw_fd(), descriptor) } - descriptor)
}

/// The variables with which the process was started, whatever it has set since, and without what the launcher has preloaded.
pub fn environment() -> io::Result<Vec<(OsString, OsString)>> {
    let split = |entry: &[u8]| {
        let (name, value) = entry.split_at(entry.iter().position(|&byte| byte == b'=')?);
        Some((OsStr::from_bytes(name).into(), OsStr::from_bytes(&value[1..]).into()))
    };
    let mut all: Vec<(OsString, OsString)> =
        fs::read("/proc/self/environ")?.split(|&byte| byte == 0).filter_map(split).collect();
    let added = all.extract_if(.., |it| it.0 == PRELOADED_VARIABLE).next();
    if let Some(((_, added), (_, list))) = added.zip(all.iter_mut().find(|it| it.0 == "LD_PRELOAD"))
        && let Some(rest) = list.as_bytes().strip_suffix(added.as_bytes())
    {
        *list = OsStr::from_bytes(rest).into();
    }
    Ok(all)
}

/// Runs the same executable, even if its file has been replaced, with the same arguments, directory, limits and processors.
pub fn command() -> Command {
    const OWN: &str = "/proc/self/exe";
    // Under valgrind or QEMU, opening that gives the program, and any other use of it gives the tool.
    let opened = fs::File::open(OWN).and_then(|it| it.metadata()).map(|it| (it.dev(), it.ino()));
    let own = opened.ok().or_else(|| identity(OWN));
    // The second gives the child the name `exe`.
    let path = env::current_exe().ok().filter(|path| identity(path) == own);
    let mut command = Command::new(path.unwrap_or_else(|| OWN.into()));
    if let [name, rest @ ..] = BEGINNING.loaders_arguments.as_deref().unwrap_or(arguments::original()) {
        command.arg0(name).args(rest);
    }
    // Unless the program has left it, the directory is inherited, since it may have been renamed.
    if let Some(directory) =
        BEGINNING.directory.as_ref().filter(|_| identity(".") != BEGINNING.directory_identity)
    {
        command.current_dir(directory);
    }
    start_with_file_limit(&mut command, BEGINNING.file_limit);
    let processors = openmp_processors();
    if !processors.is_empty() {
        start_bound(&mut command, &processors);
    }
    command
}

/// Those of all OpenMP's places. Its runtime binds the first thread to the first of them, even as it is loaded.
fn openmp_processors() -> Vec<usize> {
    // SAFETY: each symbol is OpenMP's function of this type, or else null. The last fills in as many numbers as the second gives.
    unsafe {
        let find = |name: &std::ffi::CStr| libc::dlsym(libc::RTLD_DEFAULT, name.as_ptr());
        let places: Option<extern "C" fn() -> c_int> = std::mem::transmute(find(c"omp_get_num_places"));
        let count: Option<extern "C" fn(c_int) -> c_int> =
            std::mem::transmute(find(c"omp_get_place_num_procs"));
        let list: Option<extern "C" fn(c_int, *mut c_int)> =
            std::mem::transmute(find(c"omp_get_place_proc_ids"));
        let (Some(places), Some(count), Some(list)) = (places, count, list) else { return Vec::new() };
        let of_place = |place| {
            let mut processors = vec![0; count(place) as usize];
            list(place, processors.as_mut_ptr());
            processors
        };
        (0..places()).flat_map(of_place).map(|processor| processor as usize).collect()
    }
}
