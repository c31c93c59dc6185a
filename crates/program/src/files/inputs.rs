//! The files that a set-up reads. Somebody may edit one for the next experiment, and a later pass must not take that for its own.

use std::collections::BTreeMap;
use std::fs::File;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::os::fd::BorrowedFd;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::Mutex;
use std::time::SystemTime;
use std::{fs, io};

use libc::{O_ACCMODE, O_RDONLY, O_TRUNC, O_WRONLY};
use serde::{Deserialize, Serialize};

use super::calls::Call;
use super::python::Python;
use super::{guard, manifest, start};
use crate::beginning;
use crate::exit::{is_stream_unused, streams_of, with_streams_of};
use crate::fortran_runtime::Runtime;
use crate::interception::unseen;
use crate::limits::COMPARED_INPUT_BYTES;
use crate::open_files::{borrow, list_regular};

/// What is there belongs to the machine, and another may have it otherwise.
const SYSTEM_FOLDERS: [&str; 9] =
    ["/proc", "/sys", "/dev", "/etc", "/lib", "/lib64", "/usr/lib", "/usr/lib64", "/usr/share"];
const CACHES_AND_PACKAGES: [&str; 4] = [".cache", "__pycache__", "site-packages", "dist-packages"];

/// What a file held when it was opened. It is in users' checkpoints.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sight {
    bytes: u64,
    /// A hash of all of a small file, and of the beginning of a large one.
    head: u64,
    modified_ns: i64,
    /// It is read as a stream, to which another program may add.
    pub may_grow: bool,
}

fn hash_head(file: &File, bytes: u64) -> io::Result<u64> {
    let mut head = vec![0; bytes.min(COMPARED_INPUT_BYTES) as usize];
    file.read_exact_at(&mut head, 0)?;
    Ok(BuildHasherDefault::<DefaultHasher>::default().hash_one(head))
}

impl Sight {
    /// `None` unless it is a regular file that can be read.
    pub fn of(file: &File) -> Option<Self> {
        let facts = file.metadata().ok().filter(|it| it.is_file())?;
        let (bytes, modified_ns) = (facts.len(), facts.mtime() * 1_000_000_000 + facts.mtime_nsec());
        Some(Self { bytes, head: hash_head(file, bytes).ok()?, modified_ns, may_grow: false })
    }

    /// Whether `now` shows the same. On another machine it may be a copy with a time of its own, and so `trusts_time` is false.
    fn agrees_with(self, now: Self, trusts_time: bool) -> bool {
        let may_differ_later = self.bytes > COMPARED_INPUT_BYTES && self.modified_ns != now.modified_ns;
        (self.bytes, self.head) == (now.bytes, now.head) && !(trusts_time && may_differ_later)
    }

    /// Whether `file` still holds what this has seen.
    pub fn holds_for(self, file: &File, trusts_time: bool) -> bool {
        Self::of(file).is_some_and(|now| self.agrees_with(now, trusts_time) || self.has_grown_into(now, file))
    }

    fn has_grown_into(self, now: Self, file: &File) -> bool {
        self.may_grow && now.bytes > self.bytes && hash_head(file, self.bytes).is_ok_and(|it| it == self.head)
    }
}

/// A file that this set-up has opened for reading, or has tried to.
pub struct Input {
    /// `None` if it was not there.
    pub sight: Option<Sight>,
    /// Whether it is older than this pass, and has not been written by its set-up.
    pub is_given: bool,
    is_writable: bool,
}

impl Input {
    /// Whether it had what an earlier pass has seen at `path`.
    pub fn is_as(&self, then: Sight, path: &Path, trusts_time: bool) -> bool {
        let has_grown = |now| unseen(|| File::open(path).is_ok_and(|file| then.has_grown_into(now, &file)));
        self.sight.is_some_and(|now| then.agrees_with(now, trusts_time) || has_grown(now))
    }
}

/// By their names as the program has spelt them, so that a link which leads elsewhere counts as a change. `None` outside a set-up.
static READ: Mutex<Option<BTreeMap<PathBuf, Input>>> = Mutex::new(None);

/// For a model that has yet to begin.
pub(super) fn watch() {
    *READ.lock().expect("nothing panics under it") = Some(BTreeMap::new());
}

pub(super) fn note(call: &Call) {
    let Call::Open(name, flags) = call else { return };
    if flags & O_ACCMODE == O_WRONLY || flags & O_TRUNC != 0 {
        return;
    }
    let mut buffer = [0; _];
    let Some(path) = name.absolute(&mut buffer) else { return };
    note_path(Path::new(std::ffi::OsStr::from_bytes(path.to_bytes())), flags & O_ACCMODE != O_RDONLY);
}

fn note_path(path: &Path, is_writable: bool) {
    if SYSTEM_FOLDERS.iter().any(|it| path.starts_with(it))
        || path.iter().any(|name| CACHES_AND_PACKAGES.iter().any(|it| name == *it))
    {
        return;
    }
    let mut read = READ.lock().expect("nothing panics under it");
    let Some(read) = read.as_mut().filter(|it| !it.contains_key(path)) else { return };
    // To open a pipe could wait for ever.
    if path.metadata().is_ok_and(|it| !it.is_file()) || is_the_runs(path) {
        return;
    }
    let sight = File::open(path).ok().and_then(|file| Sight::of(&file));
    let is_given = sight.is_some() && !has_changed_since(path, beginning::time());
    read.insert(path.into(), Input { sight, is_given, is_writable });
}

/// One that has gone has changed too.
pub(super) fn has_changed_since(path: &Path, time: SystemTime) -> bool {
    path.metadata()
        .and_then(|it| it.modified())
        .ok()
        .is_none_or(|it| (time..=SystemTime::now()).contains(&it))
}

/// Whether this run has written the file. While its files are aside, that is known of all ranks.
pub fn is_the_runs(path: &Path) -> bool {
    let Ok(path) = path.canonicalize().or_else(|_| std::path::absolute(path)) else { return false };
    guard::is_on() && start::get().store.kept(&path).is_some()
        || manifest::current().outputs.contains_key(&manifest::name_of(&path))
}

/// Ends the watch.
pub fn end() {
    *READ.lock().expect("nothing panics under it") = None;
}

/// Those that have been opened since the last call, and the inherited ones that have been read.
pub fn take() -> BTreeMap<PathBuf, Input> {
    unseen(|| beginning::used_inputs().for_each(|path| note_path(path, false)));
    let mut read =
        READ.lock().expect("nothing panics under it").as_mut().map(std::mem::take).unwrap_or_default();
    if read.is_empty() {
        return read;
    }
    let open = unseen(|| list_regular("".as_ref())).unwrap_or_default();
    for (path, input) in read.iter_mut().filter(|it| it.1.is_given) {
        let identity = fs::metadata(path).ok().map(|it| (it.dev(), it.ino()));
        let stream = open.iter().find(|it| Some((it.device, it.inode)) == identity);
        // Fortran opens input and output alike. One that is open and unread is for the steps to write.
        let is_unread = stream.is_some_and(|it| rustix::fs::tell(borrow(it.descriptor)) == Ok(0));
        // A file's time moves in ticks, and so can miss what the set-up did just after its start. An empty one has given nothing.
        let bytes = fs::metadata(path).ok().map(|it| it.len()).filter(|&bytes| bytes > 0);
        let is_written =
            bytes != input.sight.map(|it| it.bytes) || has_changed_since(path, beginning::time());
        input.is_given = !input.is_writable || !is_unread && !is_written;
        input.sight.iter_mut().for_each(|it| it.may_grow = stream.is_some());
    }
    read
}

/// How far the program has read in the file on its standard input, and whether that is exact or a buffer may have read ahead.
pub fn place_in_standard_input() -> Option<(u64, bool)> {
    let input: BorrowedFd = rustix::stdio::stdin();
    let ahead = rustix::fs::tell(input).ok()?;
    let mut exact = -1;
    if streams_of(libc::STDIN_FILENO).into_iter().any(|it| !is_stream_unused(it)) {
        let _ = with_streams_of(libc::STDIN_FILENO, |stream, _| {
            // SAFETY: the stream is lent.
            exact = exact.max(unsafe { libc::ftello(stream) });
            Ok(())
        });
    } else if let [runtime] = Runtime::all()[..] {
        exact = runtime.tell(5);
    }
    if exact <= 0 || exact as u64 == ahead {
        exact = Python::lock()
            .and_then(|it| it.place_in_input())
            .filter(|&it| (it as u64) < ahead)
            .unwrap_or(exact);
    }
    Some(if exact > 0 { (exact as u64, true) } else { (ahead, false) })
}
