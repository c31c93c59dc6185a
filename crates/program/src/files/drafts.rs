//! Keeping a set-up that is run again from harming what the loop has written.
//!
//! Whatever it does to a file that exists already, it does to a *draft* in a private folder, where it also finds its changes.
//! The file itself is not touched, so the process may be killed at any moment. At the loop each draft is adopted or dropped.

use std::collections::BTreeMap;
use std::ffi::{CString, c_int};
use std::fs::{self, File};
use std::io::{self, Seek, SeekFrom};
use std::os::fd::RawFd;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use crc_fast::CrcAlgorithm;
use libc::{O_ACCMODE, O_APPEND, O_EXCL, O_RDONLY, O_TRUNC, O_WRONLY};
use rustix::fs::{Stat, fstat};

use super::calls::{Call, Name};
use super::mapped;
use super::reconnect::reconnect;
use crate::open_files::{borrow, list_regular};

/// How a draft has begun.
#[derive(Clone, Copy, PartialEq)]
pub enum Origin {
    /// The file was emptied or removed. The draft need not exist.
    Nothing,
    /// As a copy of the file.
    Copy,
    /// As a hole of the file's length, to be appended to.
    Hole(u64),
}

pub struct Draft {
    pub path: PathBuf,
    pub origin: Origin,
    /// The file from which the program has renamed it. The two share their fate.
    pub former_name: Option<PathBuf>,
}

pub struct Drafts {
    pub folder: tempfile::TempDir,
    /// By the paths of their files.
    pub all: BTreeMap<PathBuf, Draft>,
    /// Names that this process has made. They need no draft.
    pub own: Vec<PathBuf>,
    /// Old files that it has opened for writing [by MPI](super::by_mpi), and one of those that it could not empty.
    pub opened_by_mpi: Vec<PathBuf>,
    pub uncut: Option<PathBuf>,
    /// Names that the first set-up has made by a call that fails if they are there. That call must succeed again.
    claimed: Vec<PathBuf>,
    /// Folders are never removed or moved. The program is only told so.
    hidden_folders: Vec<PathBuf>,
    /// The files that it has opened for writing and not yet written, as Fortran does with all its input.
    unwritten: BTreeMap<(u64, u64), PathBuf>,
    /// The paths that calls have been given.
    lent: Vec<CString>,
}

/// What a call returns, if it is not to be made.
type Outcome = io::Result<Option<isize>>;

const SUCCESS: Outcome = Ok(Some(0));

impl Drafts {
    pub fn new(claimed: Vec<PathBuf>) -> io::Result<Self> {
        // A job may have the `TMPDIR` of the machine that has submitted it.
        let parent = std::env::temp_dir().canonicalize().unwrap_or_else(|_| "/tmp".into());
        Ok(Self {
            folder: tempfile::tempdir_in(parent)?,
            all: BTreeMap::new(),
            own: Vec::new(),
            opened_by_mpi: Vec::new(),
            uncut: None,
            claimed,
            hidden_folders: Vec::new(),
            unwritten: BTreeMap::new(),
            lent: Vec::new(),
        })
    }

    /// Sends the call to a draft, or lets it be.
    pub fn divert(&mut self, call: Call) -> Outcome {
        match call {
            Call::Open(name, flags) => self.open(name, flags),
            Call::Look(name) => self.look(name),
            Call::Remove(name) => self.remove(name),
            Call::Add(name) => self.add(name),
            Call::Rename(from, to) => self.rename(from, to),
            Call::Write(descriptor) => self.write(descriptor),
            Call::Resize(descriptor, bytes) => match self.unwritten_file(descriptor) {
                Some((facts, _)) if facts.st_size == bytes => SUCCESS,
                _ => self.write(descriptor),
            },
            Call::Map(descriptor) => match self.unwritten_file(descriptor) {
                // It is memory that the two share, and a private copy would cut them apart.
                Some((_, path)) if mapped::is_shared_with_another_program(path) => Ok(None),
                _ => self.write(descriptor),
            },
        }
    }

    fn open(&mut self, name: Name, flags: c_int) -> Outcome {
        let Some(path) = name.resolved(true) else { return Ok(None) };
        // The set-up is about to read what the last pass was killed in the middle of.
        if !self.all.contains_key(&path) && super::undo::has_log(&path) {
            mend(&path)?;
        }
        if flags & O_EXCL != 0 && self.claim(&path) {
            self.begin(&path, Origin::Nothing);
        }
        let (is_emptied, access) = (flags & O_TRUNC != 0, flags & O_ACCMODE);
        let is_appending = access == O_WRONLY && flags & O_APPEND != 0 && !is_emptied;
        match (self.all.get(&path), self.facts_if_guarded(&path).filter(fs::Metadata::is_file)) {
            (Some(_), _) if is_appending => {}
            (Some(_), _) => self.fill_hole(&path)?,
            (None, None) if flags & libc::O_CREAT != 0 && !path.exists() => self.own.push(path.clone()),
            (None, Some(_)) if flags & O_EXCL != 0 || access == O_RDONLY && !is_emptied => {}
            (None, Some(_)) if rustix::fs::access(&path, rustix::fs::Access::WRITE_OK).is_err() => {}
            (None, Some(_)) if is_emptied => _ = File::create(self.begin(&path, Origin::Nothing))?,
            (None, Some(facts)) if is_appending => {
                File::create(self.begin(&path, Origin::Hole(facts.size())))?.set_len(facts.size())?
            }
            (None, Some(_)) if name.hides_writes => _ = fs::copy(&path, self.begin(&path, Origin::Copy))?,
            (None, Some(facts)) => _ = self.unwritten.insert((facts.dev(), facts.ino()), path.clone()),
            (None, None) => {}
        }
        self.send_to_draft(name, &path)
    }

    fn look(&mut self, name: Name) -> Outcome {
        if self.all.is_empty() && self.hidden_folders.is_empty() {
            return Ok(None);
        }
        match name.resolved(true) {
            Some(path) if self.hidden_folders.contains(&path) => {
                Err(io::Error::from_raw_os_error(libc::ENOENT))
            }
            Some(path) => self.send_to_draft(name, &path),
            None => Ok(None),
        }
    }

    fn remove(&mut self, name: Name) -> Outcome {
        let Some(path) = name.resolved(false) else { return Ok(None) };
        if let Some(draft) = self.all.get_mut(&path) {
            draft.origin = Origin::Nothing;
            return self.send_to_draft(name, &path);
        }
        match self.facts_if_guarded(&path) {
            Some(facts) if facts.is_dir() => self.hidden_folders.push(path),
            Some(facts) if facts.is_file() => _ = self.begin(&path, Origin::Nothing),
            _ => return Ok(None),
        }
        SUCCESS
    }

    fn add(&mut self, name: Name) -> Outcome {
        let Some(path) = name.resolved(false) else { return Ok(None) };
        let is_hidden = self.is_hidden(&path);
        self.hidden_folders.retain(|folder| *folder != path);
        if self.claim(&path) || is_hidden {
            // The name that it makes again is still there.
            self.all.remove(&path);
            return SUCCESS;
        }
        if !path.exists() {
            self.own.push(path);
        }
        Ok(None)
    }

    fn rename(&mut self, from: Name, to: Name) -> Outcome {
        let (Some(source), Some(target)) = (from.resolved(false), to.resolved(false)) else {
            return Ok(None);
        };
        let is_guarded = |path| {
            self.all.contains_key(path) || self.facts_if_guarded(path).is_some_and(|it| !it.is_symlink())
        };
        let is_old = is_guarded(&source);
        if !is_old && !is_guarded(&target) {
            self.own.push(target);
            return Ok(None);
        }
        if source.is_dir() {
            self.hidden_folders.retain(|folder| *folder != target);
            self.hidden_folders.extend(is_old.then_some(source));
            return SUCCESS;
        }
        self.fill_hole(&source)?;
        let contents = self.all.get(&source).map_or(&source, |draft| &draft.path).clone();
        let is_moved = is_old && self.all.get(&source).is_none_or(|draft| draft.origin != Origin::Nothing);
        fs::metadata(&contents)?;
        let draft = self.begin(&target, Origin::Nothing);
        if contents != source {
            fs::rename(contents, draft)?;
        } else {
            fs::copy(contents, draft)?;
        }
        self.all.get_mut(&target).expect("it has begun").former_name = is_moved.then(|| source.clone());
        if is_old {
            _ = self.begin(&source, Origin::Nothing)
        } else {
            fs::remove_file(source)?
        }
        SUCCESS
    }

    fn unwritten_file(&self, descriptor: RawFd) -> Option<(Stat, &Path)> {
        let descriptor = Some(descriptor).filter(|&it| it >= 0 && !self.unwritten.is_empty())?;
        let facts = fstat(borrow(descriptor)).ok()?;
        Some((facts, self.unwritten.get(&(facts.st_dev, facts.st_ino))?))
    }

    /// Moves all descriptors of the file to a copy, if it is one that the program has yet to write.
    fn write(&mut self, descriptor: RawFd) -> Outcome {
        let Some((facts, _)) = self.unwritten_file(descriptor) else { return Ok(None) };
        let path = self.unwritten.remove(&(facts.st_dev, facts.st_ino)).expect("it is there");
        if !self.all.get(&path).is_some_and(|draft| draft.path.exists()) {
            fs::copy(&path, self.begin(&path, Origin::Copy))?;
        }
        self.fill_hole(&path)?;
        let open = list_regular("".as_ref())?;
        let mut same = open.iter().filter(|it| (it.device, it.inode) == (facts.st_dev, facts.st_ino));
        same.try_for_each(|file| reconnect(file, &self.all[&path].path)).map(|()| None)
    }

    pub fn has_removed(&self, name: Name) -> bool {
        let has_any = !self.all.is_empty() || !self.hidden_folders.is_empty();
        has_any && name.resolved(false).is_some_and(|path| self.is_hidden(&path))
    }

    fn is_hidden(&self, path: &PathBuf) -> bool {
        self.hidden_folders.contains(path) || self.all.get(path).is_some_and(|it| !it.path.exists())
    }

    /// Whether the program may make this name once more. An empty file or folder is a lock or a mark, whose being there is its point.
    fn claim(&mut self, path: &Path) -> bool {
        let Some(index) = self.claimed.iter().position(|it| it == path) else { return false };
        self.claimed.swap_remove(index);
        let has_bytes = |_| path.metadata().is_ok_and(|facts| facts.size() > 0);
        !self.all.contains_key(path) && path.read_dir().map_or_else(has_bytes, |mut it| it.next().is_some())
    }

    /// Those of a name that is there, and that this process has not made.
    pub fn facts_if_guarded(&self, path: &Path) -> Option<fs::Metadata> {
        let is_exempt = ["/proc", "/sys"].iter().any(|it| path.starts_with(it))
            || path.starts_with(self.folder.path())
            || self.own.iter().any(|own| path.starts_with(own));
        path.symlink_metadata().ok().filter(|_| !is_exempt)
    }

    /// Returns the draft's path, at which there is nothing yet.
    pub fn begin(&mut self, path: &Path, origin: Origin) -> PathBuf {
        self.lent.push(CString::default());
        let draft = self.folder.path().join(self.lent.len().to_string());
        self.all.insert(path.into(), Draft { path: draft.clone(), origin, former_name: None });
        draft
    }

    fn fill_hole(&mut self, path: &Path) -> io::Result<()> {
        if let Some(draft) = self.all.get_mut(path)
            && let Origin::Hole(bytes) = draft.origin
        {
            io::copy(
                &mut io::Read::take(File::open(path)?, bytes),
                &mut File::options().write(true).open(&draft.path)?,
            )?;
            draft.origin = Origin::Copy;
        }
        Ok(())
    }

    fn send_to_draft(&mut self, name: Name, path: &Path) -> Outcome {
        if let Some(draft) = self.all.get(path) {
            let text = CString::new(draft.path.as_os_str().as_bytes())?;
            name.replace(&text);
            self.lent.push(text);
        }
        Ok(None)
    }
}

impl Draft {
    /// The same for two drafts if it does not matter which is adopted last.
    pub fn digest(&self) -> u64 {
        match self.origin {
            Origin::Hole(_) => 1,
            _ => crc_fast::checksum_file(CrcAlgorithm::Crc64Nvme, &self.path.to_string_lossy(), None)
                .unwrap_or(2),
        }
    }

    /// Does to the file at `path` what the program has done to the draft. Other ranks may be doing the same.
    pub fn adopt(&self, path: &Path) -> io::Result<()> {
        let Ok(mut draft) = File::open(&self.path) else {
            return fs::remove_file(path).or_else(|cause| if path.exists() { Err(cause) } else { Ok(()) });
        };
        if let Origin::Hole(bytes) = self.origin {
            draft.seek(SeekFrom::Start(bytes))?;
            return io::copy(&mut draft, &mut File::options().append(true).create(true).open(path)?)
                .map(drop);
        }
        let mut file = File::options().write(true).create(true).truncate(false).open(path)?;
        let bytes = io::copy(&mut draft, &mut file)?;
        file.set_len(bytes)
    }
}

/// For a file whose writer may have been killed. It does nothing but to HDF5's.
pub fn mend(path: &Path) -> io::Result<()> {
    super::undo::roll_back(path)?;
    super::hdf5_mark::clear(path)
}
