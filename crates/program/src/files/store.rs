//! The *store*, in which a run's files wait while a set-up runs again.
//!
//! ```text
//! /scratch/ann/shoal-set-aside-USER/JOB-PASS/README                      locked for as long as its job uses it
//!                                            linked/scratch/ann/run/plot  a second name of /scratch/ann/run/plot
//!                                            begun/scratch/ann/run/series that file's only name
//! /scratch/ann/run/shoal-set-aside-ROOT.txt                              a signpost, in the folder where the job has started
//! ```
//!
//! A pass has one *root* on each file system. It is as high as the user can write, where a set-up that clears its folder does not
//! reach. The store is the only state, and no step removes a file's last name. So any process can put all back, at any time.
//! A root is only ever removed while empty. A keeper that the job has left out then has nowhere to move a file to.

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::OsString;
use std::fs::{self, File, TryLockError};
use std::io::ErrorKind::{AlreadyExists, CrossesDevices, NotADirectory, NotFound, StaleNetworkFileHandle};
use std::io::{self, BufRead, BufReader};
use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::Mutex;

use crc_fast::{CrcAlgorithm, checksum};
use serde::{Deserialize, Serialize};
use shoal_os::descriptor::above_standard;

use super::changes::sync_path;

const NAME: &str = "shoal-set-aside-";
const NOTE: &str = "README";
/// Made once all keepers have their links. Those of a root without it may be a left-out keeper's, and out of date.
const IN_FORCE: &str = "in-force";

const EXPLANATION: &str = "\
A job of Shoal's keeps its output here while its set-up runs again, so that the set-up cannot harm it. Nothing is lost.
If the job has ended, the next job that starts in the same folder puts the files back, whether or not it resumes.
To do that by hand, move each file from PART/PATH in this store to /PATH, and then remove the store.";

/// How a file is kept. In all but the last two, it has lost its name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Part {
    /// The first set-up has made it. The run starts afresh, so the one that the next makes takes its place.
    Made,
    /// The first set-up has begun it, after it had looked for it in vain.
    Missed,
    /// The first set-up has begun it.
    Begun,
    /// The first set-up has added to it.
    Extended,
    /// Another process has made it for the first set-up.
    Found,
    /// It has a second name here.
    Linked,
    /// The same, but it is on no list, and may be another program's. It comes back only if the set-up has taken its name.
    Salvaged,
}

impl Part {
    /// Those of the listed files, in the order in which they count.
    const ALL: [Self; 6] = [Self::Made, Self::Missed, Self::Begun, Self::Extended, Self::Found, Self::Linked];

    fn every() -> impl Iterator<Item = Self> {
        Self::ALL.into_iter().chain([Self::Salvaged])
    }

    /// Whether the file takes the place of one that the set-up has made.
    pub fn comes_back(self) -> bool {
        self != Self::Made
    }

    fn name(self) -> String {
        format!("{self:?}").to_lowercase()
    }
}

/// What becomes of a file that has taken a kept one's name.
#[derive(Clone, Copy, PartialEq)]
pub enum Newer {
    /// The kept one replaces it.
    Goes,
    /// It goes beside the kept one, unless it has nothing new.
    GivesWay,
    /// The kept one goes beside it.
    Stays,
}

/// The store of one pass.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Store {
    /// The job's id.
    pub job: u64,
    /// How many passes the job has had before.
    pub pass: u64,
    /// The folder in which the job has started.
    pub home: OsString,
    /// That of its checkpoints.
    pub disk: Option<OsString>,
}

/// A store's folder on one file system.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub struct Root(PathBuf);

/// The folders of the user's roots that each folder has. A set-up may open thousands of files, on thousands of ranks.
static SEEN: Mutex<BTreeMap<PathBuf, Vec<PathBuf>>> = Mutex::new(BTreeMap::new());

/// For when other processes may have changed the store.
pub(super) fn look_afresh() {
    SEEN.lock().expect("nothing panics under it").clear();
}

/// A plain name where the job's folder lies further down, and otherwise one that `rm -r *` passes over.
fn holders_in(top: &Path) -> [PathBuf; 2] {
    ["", "."].map(|dot| top.join(format!("{dot}{NAME}{}", rustix::process::geteuid().as_raw())))
}

fn is_named(path: &Path, start: &str) -> bool {
    path.file_name().is_some_and(|it| it.as_encoded_bytes().starts_with(start.as_bytes()))
}

/// Whether it lies in a store, or is a signpost.
pub fn is_of_a_store(path: &Path) -> bool {
    path.ancestors().any(|it| is_named(it, NAME) || is_named(it, &format!(".{NAME}")))
}

fn is_own_folder(path: &Path) -> bool {
    let is_own = |facts| shoal_os::owner::is_own(&facts, path.parent().unwrap_or(path));
    path.symlink_metadata().ok().filter(fs::Metadata::is_dir).is_some_and(is_own)
}

fn holders_above(folder: &Path) -> Vec<PathBuf> {
    let mut seen = SEEN.lock().expect("nothing panics under it");
    let look = |top: &PathBuf| {
        refresh(top);
        holders_in(top).into_iter().filter(|it| is_own_folder(it)).inspect(|it| refresh(it)).collect()
    };
    folder.ancestors().flat_map(|top| seen.entry(top.into()).or_insert_with_key(look).clone()).collect()
}

/// NFS trusts the names that it has cached until their folder is opened.
fn refresh(folder: &Path) {
    drop(above_standard(|| File::open(folder)));
}

impl Store {
    fn home(&self) -> &Path {
        self.home.as_ref()
    }

    fn name(&self) -> String {
        format!("{:016x}-{}", self.job, self.pass)
    }

    /// Those that can have files of this folder.
    pub fn roots_above(&self, folder: &Path) -> impl Iterator<Item = Root> + use<'_> {
        holders_above(folder).into_iter().map(|it| Root(it.join(self.name()))).filter(|it| it.0.exists())
    }

    /// How and where the file that belongs at `path` is kept.
    pub fn find(&self, path: &Path) -> Option<(Part, PathBuf)> {
        self.roots_above(path.parent()?).find_map(|root| root.find(path))
    }

    /// The file that will be at `path` after the first protect, if that is one of the store's.
    pub fn kept(&self, path: &Path) -> Option<PathBuf> {
        self.find(path).filter(|it| it.0.comes_back()).map(|it| it.1)
    }

    /// The highest root that takes the file, which it gets a second name in if it `is_linked` and its file system has links.
    /// `None` if the user can write no folder above it.
    pub fn admit(&self, path: &Path, is_linked: bool) -> io::Result<Option<Root>> {
        let device = |path: &Path| path.metadata().ok().map(|it| it.dev());
        let own = path.parent().and_then(device);
        let tops = path.ancestors().skip(1).filter(|it| it.parent().is_some() || path.parent() == Some(it));
        let mut tops = Vec::from_iter(tops.take_while(|it| device(it) == own));
        while let Some(top) = tops.pop() {
            let root = match self.make_root(top) {
                Err(cause) if tops.is_empty() && !is_forbidden(&cause) => return Err(cause),
                Err(_) => continue,
                Ok(root) => root,
            };
            let entry = root.entry(Part::Linked, path);
            root.make_folders(&entry)?;
            // A mount or a project's quota may lie in between.
            let is_apart =
                is_linked && fs::hard_link(path, &entry).is_err_and(|it| it.kind() == CrossesDevices);
            if !is_apart || tops.is_empty() {
                return Ok(Some(root));
            }
        }
        Ok(None)
    }

    fn make_root(&self, top: &Path) -> io::Result<Root> {
        let [plain, hidden] = holders_in(top);
        let holder = if self.home().starts_with(top) && self.home() != top { plain } else { hidden };
        let root = Root(holder.join(self.name()));
        while !root.0.join(NOTE).exists() {
            make_folder(&holder)?;
            if holder.symlink_metadata().is_ok() && !is_own_folder(&holder) {
                return Err(io::ErrorKind::PermissionDenied.into());
            }
            // Another job may remove the holder meanwhile.
            passing(make_folder(&root.0).and_then(|()| self.write_note(&root, &root.0.join(NOTE))))?;
            // The start's folder need not be writable.
            let _ = self.write_note(&root, &self.signpost(&root));
            look_afresh();
            [top, &holder, &root.0].into_iter().for_each(refresh);
        }
        Ok(root)
    }

    fn write_note(&self, Root(root): &Root, path: &Path) -> io::Result<()> {
        let text = format!("{EXPLANATION}\n\nStore: {}\n{}", root.display(), self.lines().concat());
        let mut file = above_standard(|| File::create_new(path))?;
        io::Write::write_all(&mut file, text.as_bytes()).and_then(|()| file.sync_data())
    }

    fn lines(&self) -> [String; 2] {
        let disk = self.disk.as_ref().map_or("none".into(), |it| it.display().to_string());
        [format!("Started in: {}\n", self.home.display()), format!("Checkpoints: {disk}\n")]
    }

    fn signpost(&self, root: &Root) -> PathBuf {
        let sum = checksum(CrcAlgorithm::Crc32Iscsi, root.0.as_os_str().as_encoded_bytes());
        self.home().join(format!("{NAME}{sum:08x}.txt"))
    }

    /// The roots to which signposts in the home point. It removes those that a killed process has left with no root.
    pub fn signposted(&self) -> BTreeSet<Root> {
        let root_of = |path: PathBuf| {
            let text = path.is_file().then(|| fs::read_to_string(&path).ok())??;
            let root = text.lines().find_map(|it| it.strip_prefix("Store: ")).map(|it| Root(it.into()));
            if root.as_ref().map_or(text.is_empty(), |it| it.0.try_exists().is_ok_and(|is_there| !is_there)) {
                let _ = fs::remove_file(&path);
            }
            root.filter(|it| self.signpost(it) == path && it.0.ancestors().take(2).all(is_own_folder))
        };
        list(self.home()).filter(|it| is_named(it, NAME)).filter_map(root_of).collect()
    }

    /// For when other nodes have changed the names in these folders, or in the store.
    pub fn refresh(&self, folders: &BTreeSet<PathBuf>) {
        look_afresh();
        for (folder, root) in
            folders.iter().flat_map(|folder| self.roots_above(folder).map(move |it| (folder, it)))
        {
            for entry in Part::ALL.map(|part| root.entry(part, folder)) {
                let above = Vec::from_iter(entry.ancestors().take_while(|it| it.starts_with(&root.0)));
                above.into_iter().rev().take_while(|it| it.exists()).for_each(refresh);
            }
        }
    }

    /// For a `path` in this store, that at which its file belongs.
    pub(super) fn first_name(&self, path: &Path) -> Option<PathBuf> {
        let root = path.ancestors().find(|it| it.ends_with(self.name()) && is_of_a_store(it))?;
        Some(Path::new("/").join(PathBuf::from_iter(path.strip_prefix(root).ok()?.iter().skip(1))))
    }

    /// The roots of any job and pass that lie above the home, or above these folders.
    pub fn all_above<'a>(&'a self, folders: impl IntoIterator<Item = &'a PathBuf>) -> BTreeSet<Root> {
        look_afresh();
        let folders = folders.into_iter().map(PathBuf::as_path).chain([self.home()]);
        let holders = BTreeSet::from_iter(folders.flat_map(holders_above));
        holders.iter().flat_map(|it| list(it)).map(Root).collect()
    }

    /// Whether the root is of this pass or an earlier one.
    pub fn has_used(&self, Root(root): &Root) -> bool {
        let pass =
            || root.file_name()?.to_str()?.strip_prefix(&format!("{:016x}-", self.job))?.parse::<u64>().ok();
        pass().is_some_and(|it| it <= self.pass)
    }

    /// Whether the root is of a job that has started in the same folder, and has ended. Where a file system has no locks, that
    /// is assumed of a job with the same checkpoints.
    pub fn succeeds(&self, Root(root): &Root) -> bool {
        let Ok(note) = File::options().read(true).write(true).open(root.join(NOTE)) else { return false };
        let text = io::read_to_string(&note).unwrap_or_default();
        let [is_same_home, is_same_disk] = self.lines().map(|it| text.contains(&it));
        is_same_home
            && !is_named(root, &format!("{:016x}", self.job))
            && match note.try_lock() {
                Ok(()) => true,
                Err(TryLockError::WouldBlock) => false,
                Err(TryLockError::Error(_)) => is_same_disk && self.disk.is_some(),
            }
    }
}

impl Root {
    /// For messages.
    pub fn path(&self) -> &Path {
        &self.0
    }

    fn entry(&self, part: Part, path: &Path) -> PathBuf {
        self.0.join(part.name()).join(path.strip_prefix("/").unwrap_or(path))
    }

    /// See [`Store::find`].
    pub fn find(&self, path: &Path) -> Option<(Part, PathBuf)> {
        Part::ALL.into_iter().map(|part| (part, self.entry(part, path))).find(|it| it.1.is_file())
    }

    /// Those between the root and `entry`. It fails if the root has gone.
    fn make_folders(&self, entry: &Path) -> io::Result<()> {
        let missing =
            Vec::from_iter(entry.ancestors().skip(1).take_while(|it| *it != self.0 && !it.exists()));
        missing.into_iter().rev().try_for_each(make_folder)
    }

    /// Shows other jobs that the root is in use while the result is open, if the file system has locks.
    pub fn hold(&self) -> Option<File> {
        above_standard(|| File::open(self.0.join(NOTE))).ok().filter(|it| it.lock_shared().is_ok())
    }

    /// From now on its links count, even after a loss of power. Those are of files in these folders.
    pub fn put_in_force<'a>(&self, folders: impl IntoIterator<Item = &'a PathBuf>) -> io::Result<()> {
        folders.into_iter().try_for_each(|it| sync_path(&self.entry(Part::Linked, it)))?;
        passing(above_standard(|| File::create_new(self.0.join(IN_FORCE))).and_then(|_| sync_path(&self.0)))
    }

    /// Takes the file's name away, unless another keeper has.
    pub fn hide(&self, path: &Path, part: Part) -> io::Result<()> {
        let entry = self.entry(part, path);
        passing(self.make_folders(&entry).and_then(|()| fs::rename(path, entry)))
    }

    /// Takes the file's second name away, if it still has its own.
    pub fn unlink(&self, path: &Path) -> io::Result<()> {
        passing(fs::remove_file(self.entry(Part::Linked, path)))
    }

    /// The paths of the files that have lost their names.
    pub fn hidden(&self) -> Vec<PathBuf> {
        Part::ALL.into_iter().filter(|&it| it != Part::Linked).flat_map(|part| self.paths_in(part)).collect()
    }

    fn paths_in(&self, part: Part) -> Vec<PathBuf> {
        let top = self.0.join(part.name());
        files_under(&top)
            .iter()
            .flat_map(|it| it.strip_prefix(&top))
            .map(|it| Path::new("/").join(it))
            .collect()
    }

    /// Gives these files their names again. Several processes may do it at once.
    pub fn put_back(&self, paths: &[PathBuf], newer: Newer) -> io::Result<()> {
        let folders = BTreeSet::from_iter(paths.iter().flat_map(|it| it.parent()));
        // A name that another node has removed must not pass for the file's own.
        folders.iter().copied().chain([&*self.0]).for_each(refresh);
        let is_in_force = self.0.join(IN_FORCE).exists();
        for path in paths {
            self.put_back_one(path, is_in_force, newer).map_err(|cause| {
                io::Error::other(format!(
                    "cannot put {} back from {}: {cause}",
                    path.display(),
                    self.0.display()
                ))
            })?;
        }
        for folder in folders {
            sync_path(folder)?;
            for entry in Part::every().map(|part| self.entry(part, folder)) {
                let _ = entry.ancestors().take_while(|it| *it != self.0).try_for_each(fs::remove_dir);
            }
        }
        Ok(())
    }

    fn put_back_one(&self, path: &Path, is_in_force: bool, newer: Newer) -> io::Result<()> {
        while let Some((part, entry)) = self.find(path) {
            if part == Part::Linked && !is_in_force || is_same(&entry, path) {
                passing(fs::remove_file(entry))?;
            } else if !part.comes_back() && path.exists() {
                // The link goes first, or another process would take it for one that comes back.
                self.unlink(path)?;
                passing(fs::remove_file(entry))?;
            } else if newer == Newer::Stays && path.exists() {
                keep_beside(&entry, path, None)?;
                passing(fs::remove_file(entry))?;
            } else {
                let kept = identity(&entry);
                if newer == Newer::GivesWay && path.is_file() && !is_start_of(path, &entry) && kept.is_some()
                {
                    keep_beside(path, path, kept)?;
                }
                fs::create_dir_all(path.with_file_name(""))?;
                passing(fs::rename(entry, path))?;
            }
        }
        self.put_back_salvaged(path, is_in_force)
    }

    /// An older file that has been moved onto its name makes way. One that has been written since stays.
    fn put_back_salvaged(&self, path: &Path, is_in_force: bool) -> io::Result<()> {
        let entry = self.entry(Part::Salvaged, path);
        let (Some(kept), began) =
            (identity(&entry), self.0.join(IN_FORCE).metadata().and_then(|it| it.modified()))
        else {
            return Ok(());
        };
        let other = path.symlink_metadata().ok();
        let is_moved = |it: &fs::Metadata| {
            it.is_file() && it.modified().is_ok_and(|time| began.as_ref().is_ok_and(|&began| time < began))
        };
        if is_in_force && !is_same(&entry, path) && other.as_ref().is_none_or(is_moved) {
            if other.is_some_and(|it| it.nlink() == 1) && !is_start_of(path, &entry) {
                keep_beside(path, path, Some(kept))?;
            }
            fs::create_dir_all(path.with_file_name(""))?;
            passing(fs::rename(&entry, path))?;
        }
        passing(fs::remove_file(entry))
    }

    /// Gives the file a second name as [`Part::Salvaged`], if it can have one.
    pub fn salvage(&self, path: &Path) {
        let entry = self.entry(Part::Salvaged, path);
        let _ = self.make_folders(&entry).and_then(|()| fs::hard_link(path, entry));
    }

    /// Puts all back, and removes the root.
    pub fn empty(&self, store: &Store, newer: Newer) -> io::Result<()> {
        // A keeper that was left out may yet move a file here.
        loop {
            let paths = Vec::from_iter(Part::every().flat_map(|part| self.paths_in(part)));
            if paths.is_empty() && self.remove(store) {
                return Ok(());
            }
            self.put_back(&paths, newer)?;
        }
    }

    /// Returns false if it has files, and then stays.
    pub fn remove(&self, store: &Store) -> bool {
        let has_files = || Part::every().any(|part| !self.paths_in(part).is_empty());
        if has_files() {
            return false;
        }
        Part::every().for_each(|part| remove_folders(&self.0.join(part.name())));
        let _ = [store.signpost(self), self.0.join(IN_FORCE), self.0.join(NOTE)].map(fs::remove_file);
        let _ = self.0.ancestors().take(2).try_for_each(fs::remove_dir);
        !has_files()
    }
}

fn remove_folders(folder: &Path) {
    list(folder).for_each(|it| remove_folders(&it));
    let _ = fs::remove_dir(folder);
}

/// Gives `file` a name beside `path`. Another process may have put the `kept` one in its place meanwhile.
fn keep_beside(file: &Path, path: &Path, kept: Option<(u64, u64)>) -> io::Result<()> {
    for number in 1.. {
        let beside =
            with_suffix(path, &if number == 1 { ".set-up".into() } else { format!(".set-up-{number}") });
        match fs::hard_link(file, &beside) {
            Err(cause) if cause.kind() == AlreadyExists && !is_same(file, &beside) => continue,
            Err(cause) if matches!(cause.kind(), AlreadyExists | NotFound) => break,
            Err(_) if beside.exists() => continue,
            Err(_) => passing(fs::rename(file, &beside))?,
            Ok(()) if identity(&beside) == kept => return fs::remove_file(beside),
            Ok(()) => {}
        }
        eprintln!("shoal: what a set-up has written to {} is in {}", path.display(), beside.display());
        break;
    }
    Ok(())
}

/// Whether `whole` begins with all that `start` has.
pub(super) fn is_start_of(start: &Path, whole: &Path) -> bool {
    let compare = || -> io::Result<bool> {
        let (mut start, mut whole) = (BufReader::new(File::open(start)?), File::open(whole)?);
        loop {
            let mut piece = vec![0; start.fill_buf()?.len()];
            io::Read::read_exact(&mut whole, &mut piece)?;
            if piece.is_empty() || piece != start.buffer() {
                return Ok(piece.is_empty());
            }
            start.consume(piece.len());
        }
    };
    compare().unwrap_or(false)
}

pub(super) fn with_suffix(path: &Path, suffix: &str) -> PathBuf {
    OsString::from_iter([path.as_os_str(), suffix.as_ref()]).into()
}

pub(super) fn identity(path: &Path) -> Option<(u64, u64)> {
    path.metadata().ok().map(|it| (it.dev(), it.ino()))
}

pub(super) fn is_same(one: &Path, other: &Path) -> bool {
    identity(one).is_some_and(|it| Some(it) == identity(other))
}

fn list(folder: &Path) -> impl Iterator<Item = PathBuf> + use<> {
    fs::read_dir(folder).into_iter().flatten().flatten().map(|it| it.path())
}

/// The regular files, at any depth.
pub(super) fn files_under(folder: &Path) -> Vec<PathBuf> {
    let below = |it: fs::DirEntry| match it.file_type() {
        Ok(kind) if kind.is_dir() => files_under(&it.path()),
        // NFS gives such a name to a file that is removed while it is open.
        Ok(kind) if kind.is_file() && !is_named(&it.path(), ".nfs") => vec![it.path()],
        _ => Vec::new(),
    };
    fs::read_dir(folder).into_iter().flatten().flatten().flat_map(below).collect()
}

fn make_folder(path: &Path) -> io::Result<()> {
    fs::DirBuilder::new()
        .mode(0o700)
        .create(path)
        .or_else(|it| if it.kind() == AlreadyExists { Ok(()) } else { Err(it) })
}

fn is_forbidden(cause: &io::Error) -> bool {
    matches!(cause.kind(), io::ErrorKind::PermissionDenied | io::ErrorKind::ReadOnlyFilesystem)
}

/// Another process may have been there first.
fn passing(done: io::Result<()>) -> io::Result<()> {
    let is_harmless = |it: &io::Error| {
        matches!(it.kind(), AlreadyExists | NotFound | NotADirectory | StaleNetworkFileHandle)
    };
    done.or_else(|cause| if is_harmless(&cause) { Ok(()) } else { Err(cause) })
}
