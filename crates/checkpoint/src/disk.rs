//! Checkpoints in a directory that all nodes share. Each job writes only in a folder of its own.
//!
//! ```text
//! run-JOB/job                              the job's `Record`. Shoal's first release wrote none
//!         NUMBER-RANKS-PASS/rank-0 ...     each is written under another name, synced, and then renamed
//!                           confirmed      made once the files are counted. Only then does the checkpoint exist
//!                           steps-0 ...    what each rank computed next, if it went on: its record for the [proof](crate::proof)
//!                           vouched        only during a [rescue](crate::rescue)
//!         NUMBER-RANKS-PASS.abandoned      a recovery has gone back beyond it, so it never counts
//!         unfinalized-PASS/0 ...           the ranks that have finished the loop, and have yet to finalize
//! finished-JOB                             the same folder once all have. It stays until a later job has saved a checkpoint
//! .removed-USER                            the names of the runs that later jobs have removed
//! ```
//!
//! No name is used twice, and no file is rewritten, though `steps-*` grow. So a rank that wakes after the job has left it out can only add what is true.

use std::collections::HashSet;
use std::ffi::OsString;
use std::fs::{self, DirBuilder, File, TryLockError};
use std::io::{self, Read, Write};
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use shoal::Rank;
use shoal_os::Bytes;
use shoal_os::descriptor::above_standard;
use shoal_os::owner::is_own;
use shoal_os::slot::Slot;

use crate::error::{Error, ErrorKind, Result, fail};
use crate::image::{Image, Label, checksum};
use crate::{announce, draw_id};

const CONFIRMED: &str = "confirmed";
const COUNTING: &str = "counting-";
const FINISHED: &str = "finished-";
const RECORD: &str = "job";
const RUNNING: &str = "run-";
const UNFINALIZED: &str = "unfinalized-";
const UNFINISHED: &str = "unfinished-";
const VOUCHED: &str = "vouched";

/// What a job says of itself. Its file has this in postcard's encoding, and then the checksum of that.
#[derive(Clone, Serialize, Deserialize)]
pub struct Record {
    /// A hash of the program's code, if that can be read.
    pub build: Option<u64>,
    /// Slurm's id, which a job keeps when it is queued again.
    pub batch_job: Option<String>,
    /// The checkpoint of an earlier job from which this one has started.
    pub origin: Option<Label>,
    /// The origins of the jobs before it whose runs were still there as it began, oldest first.
    pub ancestors: Vec<Label>,
}

impl Record {
    /// Each checkpoint from which a job of this chain has started, oldest first.
    pub fn lineage(self) -> Vec<Label> {
        self.ancestors.into_iter().chain(self.origin).collect()
    }
}

#[derive(Clone)]
pub struct Disk(pub PathBuf);

impl Disk {
    pub fn run_folder(&self, run: u64) -> PathBuf {
        if self.is_finished(run) { self.finished_folder(run) } else { self.0.join(run_name(run)) }
    }

    fn finished_folder(&self, run: u64) -> PathBuf {
        self.0.join(format!("{FINISHED}{run:016x}"))
    }

    /// If the user has put a copy back under the first name, that counts.
    pub fn is_finished(&self, run: u64) -> bool {
        !self.0.join(run_name(run)).exists() && self.finished_folder(run).exists()
    }

    pub fn folder(&self, label: Label) -> PathBuf {
        self.run_folder(label.run).join(label_name(label))
    }

    fn file(&self, label: Label, rank: Rank) -> PathBuf {
        self.folder(label).join(format!("rank-{rank}"))
    }

    /// Those without which `rank` could not resume, as far as they are there.
    pub fn files_of(&self, label: Label, rank: Rank) -> Vec<PathBuf> {
        let shared = [self.folder(label).join(CONFIRMED), self.run_folder(label.run).join(RECORD)];
        let all = shared.into_iter().filter(|_| rank == 0).chain([self.file(label, rank)]);
        all.flat_map(fs::canonicalize).collect()
    }

    fn tombstone(&self, label: Label) -> PathBuf {
        self.folder(label).with_extension("abandoned")
    }

    /// Makes the run's folder, unless it is there. It is closed to other users, and never seen without its record.
    pub fn begin_run(&self, run: u64, record: &Record) -> Result {
        let (folder, unfinished) = (self.run_folder(run), self.0.join(format!("new-{:016x}", draw_id())));
        if exists(&folder)? {
            return Ok(());
        }
        let new_levels = folder.ancestors().take_while(|path| !path.exists()).count();
        let bytes = sealed(postcard::to_allocvec(record).expect("a record is plain data"));
        fs::create_dir_all(&self.0)
            .and_then(|()| DirBuilder::new().mode(0o700).create(&unfinished))
            .and_then(|()| write_new(&unfinished.join(RECORD), &bytes))
            .and_then(|()| sync(&unfinished))
            .and_then(|()| fs::rename(&unfinished, &folder))
            .inspect_err(|_| _ = fs::remove_dir_all(&unfinished))
            .map_err(cannot("create", &folder))?;
        for parent in folder.ancestors().skip(1).take(new_levels) {
            match sync(parent) {
                // A directory may let a user make entries and not read them.
                Err(cause) if cause.kind() == io::ErrorKind::PermissionDenied => {}
                result => result.map_err(cannot("sync", parent))?,
            }
        }
        Ok(())
    }

    pub fn record(&self, run: u64) -> Result<Option<Record>> {
        let path = self.run_folder(run).join(RECORD);
        let bytes = ignoring(io::ErrorKind::NotFound, fs::read(&path).map(Some));
        let Some(bytes) = bytes.map_err(cannot("read", &path))? else { return Ok(None) };
        // A record may end before its ancestors, and then has none.
        match unsealed(&bytes).and_then(|body| postcard::from_bytes(&[body, &[0]].concat()).ok()) {
            None => fail!(Checkpoint, "{} is damaged or cut short", path.display()),
            record => Ok(record),
        }
    }

    /// Shows other jobs that the run is [in use](Self::is_in_use) while the result lives, if the file system has locks.
    pub fn hold(&self, run: u64) -> Option<File> {
        open(&self.run_folder(run).join(RECORD)).ok().filter(|file| file.try_lock_shared().is_ok())
    }

    pub fn is_in_use(&self, run: u64) -> bool {
        matches!(self.probe_hold(run), Err(TryLockError::WouldBlock))
    }

    fn probe_hold(&self, run: u64) -> std::result::Result<(), TryLockError> {
        let file = above_standard(|| File::options().write(true).open(self.run_folder(run).join(RECORD)));
        file.map_err(TryLockError::Error)?.try_lock()
    }

    /// Removes the checkpoints that lack files and were never confirmed, from each run that a lock shows to have ended.
    pub fn remove_half_written(&self) -> Result {
        for run in self.runs()?.into_iter().filter(|&run| self.probe_hold(run).is_ok()) {
            for label in self.labels(run)? {
                // A job that is replacing ranks may hold no lock.
                if self.forestall(label)? && self.count(label)? < label.ranks {
                    self.remove(label)?;
                }
            }
        }
        Ok(())
    }

    /// Keeps any count that has begun from confirming the checkpoint. Returns false if one has done so.
    fn forestall(&self, label: Label) -> Result<bool> {
        let folder = self.folder(label);
        for mark in list(&folder)?.iter().filter(|name| name.starts_with(COUNTING)) {
            ignoring(io::ErrorKind::NotFound, fs::remove_file(folder.join(mark)))
                .map_err(cannot("remove", &folder))?;
        }
        Ok(!exists(&folder.join(CONFIRMED))?)
    }

    /// For a checkpoint whose write has failed, unless an earlier rank 0 has confirmed it.
    pub fn remove_unconfirmed(&self, label: Label) -> Result {
        if self.forestall(label)? { self.remove(label) } else { Ok(()) }
    }

    /// Returns once the image would outlive a loss of power.
    pub fn write(&self, label: Label, image: &Image<impl Bytes>) -> Result {
        let (folder, path) = (self.folder(label), self.file(label, image.header.rank));
        // In a rescue, both holders of an image may write it.
        let unfinished = folder.join(format!("{UNFINISHED}{}-{:016x}", image.header.rank, draw_id()));
        let attempt = || {
            ignoring(io::ErrorKind::AlreadyExists, fs::create_dir(&folder))?;
            let mut file = create_new(&unfinished)?;
            image.write_as(label, &mut file)?;
            file.sync_all()?;
            fs::rename(&unfinished, &path)?;
            sync(&folder)
        };
        attempt().inspect_err(|_| _ = fs::remove_file(&unfinished)).map_err(cannot("write", &path))
    }

    fn steps(&self, label: Label, rank: Rank) -> PathBuf {
        self.folder(label).join(format!("steps-{rank}"))
    }

    /// The checkpoint is whole without them, so they are not synced, and a failure is no error.
    pub fn write_steps(&self, label: Label, rank: Rank, record: Vec<u8>) {
        let path = self.steps(label, rank);
        let file = above_standard(|| File::options().write(true).create(true).truncate(false).open(&path));
        let _ = file.and_then(|mut file| file.write_all(&sealed(record)));
    }

    /// `None` if they are missing or damaged.
    pub fn read_steps(&self, label: Label, rank: Rank) -> Option<Vec<u8>> {
        let mut bytes = Vec::new();
        self.open_own(&self.steps(label, rank)).ok()?.read_to_end(&mut bytes).ok()?;
        unsealed(&bytes).map(Vec::from)
    }

    pub fn has_file(&self, label: Label, rank: Rank) -> Result<bool> {
        exists(&self.file(label, rank))
    }

    /// Notes that the checkpoint was confirmed in memory.
    pub fn vouch(&self, label: Label) -> Result {
        let folder = self.folder(label);
        ignoring(io::ErrorKind::AlreadyExists, fs::create_dir(&folder))
            .and_then(|()| {
                ignoring(io::ErrorKind::AlreadyExists, create_new(&folder.join(VOUCHED)).map(drop))
            })
            .map_err(cannot("write to", &folder))
    }

    /// For whoever has just written the file of `rank`. It returns true for one of those that make the mark.
    pub fn confirm_if_vouched_and_whole(&self, label: Label, rank: Rank) -> Result<bool> {
        // All ranks come here, so none lists the folder. Each looks on from its own file, and all but the last few soon miss one.
        for other in (rank + 1..label.ranks as Rank).chain(0..rank) {
            if !self.has_file(label, other)? {
                return Ok(false);
            }
        }
        let voucher = self.folder(label).join(VOUCHED);
        if !exists(&voucher)? {
            return Ok(false);
        }
        self.confirm(label, || false)?;
        Ok(fs::remove_file(voucher).is_ok())
    }

    /// Completes a rescue that was killed as it waited for the disk, if every rank has a file that is whole.
    pub fn complete_rescue(&self, label: Label) -> Result {
        let folder = self.folder(label);
        if !exists(&folder.join(VOUCHED))? || exists(&folder.join(CONFIRMED))? {
            return Ok(());
        }
        let names = list(&folder)?;
        let rank_of = |name: &str| name.split('-').nth(1)?.parse::<Rank>().ok();
        let begun = names.iter().filter(|it| it.starts_with("rank-") || it.starts_with(UNFINISHED));
        if (HashSet::<Rank>::from_iter(begun.filter_map(|it| rank_of(it))).len() as u64) < label.ranks {
            return Ok(());
        }
        for name in names.iter().filter(|it| it.starts_with(UNFINISHED)) {
            let (Some(rank), path) = (rank_of(name), folder.join(name)) else { continue };
            let adopt = || {
                let (mut file, mut bytes) = (self.open_own(&path)?, Vec::new());
                file.read_to_end(&mut bytes)?;
                if Image::open(Arc::new(bytes))
                    .is_ok_and(|it| (it.header.label, it.header.rank) == (label, rank))
                {
                    file.sync_all()?;
                    // Its writer may still live, and rename it.
                    fs::hard_link(&path, self.file(label, rank))?;
                }
                Ok(())
            };
            if !self.has_file(label, rank)? {
                adopt().map_err(cannot("read", &path))?;
            }
        }
        self.confirm_if_vouched_and_whole(label, 0).map(drop)
    }

    /// Reads into a slot of the size that `find_slot` is asked for.
    pub fn read(
        &self,
        label: Label,
        rank: Rank,
        find_slot: impl FnOnce(usize) -> io::Result<Slot>,
    ) -> Result<Image> {
        let path = self.file(label, rank);
        let attempt = || {
            let mut file = self.open_own(&path)?;
            let mut slot = find_slot(file.metadata()?.len() as usize)?;
            file.read_exact(&mut slot).map(|()| slot)
        };
        match Image::open(Arc::new(attempt().map_err(cannot("read", &path))?)) {
            Ok(image) if (image.header.label, image.header.rank) == (label, rank) => Ok(image),
            Ok(_) => fail!(Checkpoint, "{} belongs to another checkpoint or rank", path.display()),
            Err(flaw) => fail!(Checkpoint, "{} {flaw}", path.display()),
        }
    }

    /// How many ranks' files are there.
    fn count(&self, label: Label) -> Result<u64> {
        let names = list(&self.folder(label))?;
        let ranks = names.iter().filter_map(|name| name.strip_prefix("rank-")?.parse::<u64>().ok());
        Ok(ranks.filter(|&rank| rank < label.ranks).collect::<HashSet<_>>().len() as u64)
    }

    /// Makes the checkpoint exist, once all its files are there. While some are not, `await_more` says whether they may yet come.
    pub fn confirm(&self, label: Label, mut await_more: impl FnMut() -> bool) -> Result {
        // The mark is made before the count and named after it. So it cannot appear in a folder that was removed in between.
        let folder = self.folder(label);
        let mark = folder.join(format!("{COUNTING}{:016x}", draw_id()));
        create_new(&mark).map_err(cannot("confirm", &folder))?;
        while self.count(label)? < label.ranks && await_more() {}
        let (written, ranks) = (self.count(label)?, label.ranks);
        if written < ranks {
            fail!(
                Io,
                "{} has the files of only {written} of {ranks} ranks; do all nodes share that directory?",
                folder.display()
            );
        }
        sync(&folder)
            .and_then(|()| sync(&self.run_folder(label.run)))
            .and_then(|()| fs::rename(&mark, folder.join(CONFIRMED)))
            .and_then(|()| sync(&folder))
            .map_err(cannot("confirm", &folder))
    }

    /// Makes sure that the checkpoint never counts, even if it is confirmed later.
    pub fn abandon(&self, label: Label) -> Result {
        above_standard(|| File::create(self.tombstone(label)))
            .and_then(|_| sync(&self.run_folder(label.run)))
            .map_err(cannot("withdraw", &self.folder(label)))
    }

    pub fn is_abandoned(&self, label: Label) -> Result<bool> {
        exists(&self.tombstone(label))
    }

    /// The mark goes first, so that what a crash leaves of the rest counts as unfinished.
    /// What a symbolic link leads to is the user's archive, and stays.
    pub fn remove(&self, label: Label) -> Result {
        let folder = self.folder(label);
        if self.run_folder(label.run).is_symlink() {
            return Ok(());
        }
        if folder.is_symlink() {
            return fs::remove_file(&folder).map_err(cannot("remove", &folder));
        }
        let removed = ignoring(io::ErrorKind::NotFound, fs::remove_file(folder.join(CONFIRMED)))
            .and_then(|()| sync(&folder))
            .and_then(|()| fs::remove_dir_all(&folder));
        ignoring(io::ErrorKind::NotFound, removed).map_err(cannot("remove", &folder))
    }

    /// Whether the run's folder has something that Shoal did not put there, such as a copy of a checkpoint.
    fn has_users_files(&self, run: u64) -> Result<bool> {
        let is_shoals = |name: &String| {
            name == RECORD
                || name.starts_with(UNFINALIZED)
                || parse_label(run, name.strip_suffix(".abandoned").unwrap_or(name)).is_some()
        };
        let folder = self.run_folder(run);
        Ok(!folder.is_symlink() && !list(&folder)?.iter().all(is_shoals))
    }

    /// The user's files stay, and so does the record beside them.
    pub fn remove_run(&self, run: u64) -> Result {
        let labels = self.labels(run)?;
        labels.iter().try_for_each(|&label| self.remove(label))?;
        if !labels.is_empty() {
            let (path, line) = (self.removed_runs(), format!("{run:016x}\n"));
            let file = above_standard(|| File::options().append(true).create(true).open(&path));
            // A full disk must not keep a run from being removed.
            let _ = file.and_then(|mut file| file.write_all(line.as_bytes()));
        }
        if self.has_users_files(run)? {
            return Ok(());
        }
        let folder = self.run_folder(run);
        ignoring(io::ErrorKind::NotFound, fs::remove_dir_all(&folder)).map_err(cannot("remove", &folder))
    }

    fn removed_runs(&self) -> PathBuf {
        self.0.join(format!(".removed-{}", rustix::process::geteuid().as_raw()))
    }

    /// Whether a later job has taken the run's place. A node that the run had left out may wake even then.
    pub fn was_removed(&self, run: u64) -> bool {
        let mut names = String::new();
        let _ = self.open_own(&self.removed_runs()).and_then(|mut file| file.read_to_string(&mut names));
        names.contains(&format!("{run:016x}")) && !self.run_folder(run).exists()
    }

    /// Keeps the run's checkpoint, but only for a job that asks for a finished one. A run that has none is removed.
    pub fn finish_run(&self, run: u64) -> Result {
        if !self.labels(run)?.into_iter().any(|label| self.has(label).unwrap_or(true)) {
            return self.remove_run(run);
        }
        let folder = self.run_folder(run);
        let renamed = fs::rename(&folder, self.finished_folder(run)).and_then(|()| sync(&self.0));
        ignoring(io::ErrorKind::NotFound, renamed).map_err(cannot("rename", &folder))
    }

    fn unfinalized(&self, Label { run, pass, .. }: Label) -> PathBuf {
        self.run_folder(run).join(format!("{UNFINALIZED}{pass:016x}"))
    }

    /// Notes that `rank` has finished the pass of `label`, and has yet to finalize.
    pub fn sign_in(&self, label: Label, rank: Rank) -> Result {
        let folder = self.unfinalized(label);
        ignoring(io::ErrorKind::AlreadyExists, fs::create_dir(&folder))
            .and_then(|()| create_new(&folder.join(rank.to_string())).map(drop))
            .map_err(cannot("write to", &folder))
    }

    /// Notes that `rank` has finalized. Once all have, this returns true for one of them.
    pub fn sign_out(&self, label: Label, rank: Rank) -> bool {
        let folder = self.unfinalized(label);
        fs::remove_file(folder.join(rank.to_string())).and_then(|()| fs::remove_dir(folder)).is_ok()
    }

    /// The user's own, finished or not.
    pub fn runs(&self) -> Result<Vec<u64>> {
        Ok(self.all_runs()?.into_iter().filter(|&run| !self.is_strangers(run)).collect())
    }

    /// A run of another user's, if there is one.
    pub fn strangers_run(&self) -> Result<Option<u64>> {
        Ok(self.all_runs()?.into_iter().find(|&run| self.is_strangers(run)))
    }

    fn all_runs(&self) -> Result<Vec<u64>> {
        let parse = |name: &String| {
            let digits = name.strip_prefix(RUNNING).or(name.strip_prefix(FINISHED))?;
            u64::from_str_radix(digits, 16).ok().filter(|&run| self.run_folder(run).ends_with(name))
        };
        Ok(list(&self.0)?.iter().filter_map(parse).collect())
    }

    /// A symbolic link must be the user's too.
    fn is_strangers(&self, run: u64) -> bool {
        let folder = self.run_folder(run);
        [folder.symlink_metadata(), folder.metadata()].iter().flatten().any(|it| !is_own(it, &self.0))
    }

    /// For a file whose contents reach the model.
    fn open_own(&self, path: &Path) -> io::Result<File> {
        let file = open(path)?;
        if is_own(&file.metadata()?, &self.0) {
            Ok(file)
        } else {
            Err(io::Error::other("it belongs to another user"))
        }
    }

    /// Those of all the run's folders, whole or not, in ascending order.
    pub fn labels(&self, run: u64) -> Result<Vec<Label>> {
        let parse = |name: &String| parse_label(run, name);
        let mut labels: Vec<_> = list(&self.run_folder(run))?.iter().filter_map(parse).collect();
        labels.sort();
        Ok(labels)
    }

    /// Whether the checkpoint exists. If it has lost a file since it was confirmed, reading will say so.
    pub fn has(&self, label: Label) -> Result<bool> {
        if exists(&self.folder(label).join(CONFIRMED))? {
            return Ok(!self.is_abandoned(label)?);
        }
        // The first release confirmed a checkpoint to the program before it made the mark.
        Ok(self.record(label.run)?.is_none() && self.count(label)? == label.ranks)
    }

    pub fn latest(&self, run: u64) -> Result<Option<Label>> {
        self.latest_up_to(run, u64::MAX)
    }

    pub fn latest_up_to(&self, run: u64, number: u64) -> Result<Option<Label>> {
        for label in self.labels(run)?.into_iter().rev().filter(|label| label.number <= number) {
            if self.has(label)? {
                return Ok(Some(label));
            }
            let reason = match (self.count(label)?, label.ranks) {
                (written, ranks) if written < ranks => format!("only {written} of {ranks} ranks wrote it"),
                _ => "it was never confirmed".into(),
            };
            announce(format_args!("{} is ignored: {reason}", self.folder(label).display()));
        }
        Ok(None)
    }
}

fn sealed(mut bytes: Vec<u8>) -> Vec<u8> {
    bytes.extend(checksum(&bytes).to_le_bytes());
    bytes
}

fn unsealed(bytes: &[u8]) -> Option<&[u8]> {
    let (body, sum) = bytes.split_last_chunk()?;
    (checksum(body).to_le_bytes() == *sum).then_some(body)
}

fn label_name(Label { number, ranks, pass, .. }: Label) -> String {
    format!("{number}-{ranks}-{pass:016x}")
}

/// A user's `2027-01-10` is none.
fn parse_label(run: u64, name: &str) -> Option<Label> {
    let [number, ranks, pass] = *name.split('-').collect::<Vec<_>>() else { return None };
    let pass = u64::from_str_radix(pass, 16).ok()?;
    Some(Label { run, number: number.parse().ok()?, ranks: ranks.parse().ok()?, pass })
        .filter(|&it| label_name(it) == name)
}

pub fn run_name(run: u64) -> OsString {
    format!("{RUNNING}{run:016x}").into()
}

/// A folder that is not there is empty.
fn list(folder: &Path) -> Result<Vec<String>> {
    let name = |entry: io::Result<fs::DirEntry>| Ok(entry?.file_name().to_string_lossy().into_owned());
    let names = fs::read_dir(folder).and_then(|entries| entries.map(name).collect());
    ignoring(io::ErrorKind::NotFound, names).map_err(cannot("list", folder))
}

fn exists(path: &Path) -> Result<bool> {
    fs::exists(path).map_err(cannot("look for", path))
}

fn open(path: &Path) -> io::Result<File> {
    above_standard(|| File::open(path))
}

fn create_new(path: &Path) -> io::Result<File> {
    above_standard(|| File::create_new(path))
}

fn write_new(path: &Path, bytes: &[u8]) -> io::Result<()> {
    let mut file = create_new(path)?;
    file.write_all(bytes)?;
    file.sync_all()
}

fn sync(folder: &Path) -> io::Result<()> {
    open(folder)?.sync_all()
}

fn ignoring<T: Default>(kind: io::ErrorKind, result: io::Result<T>) -> io::Result<T> {
    result.or_else(|cause| if cause.kind() == kind { Ok(T::default()) } else { Err(cause) })
}

fn cannot(verb: &str, path: &Path) -> impl Fn(io::Error) -> Error {
    move |cause| Error::Final(ErrorKind::Io, format!("cannot {verb} {}: {cause}", path.display()))
}
