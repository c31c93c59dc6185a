//! Putting a run's files out of the reach of a set-up that runs again, and putting them back.
//!
//! Each keeper acts for the lists that it holds. So a partner serves a spare, and nobody needs all names. Every listed file first
//! gets a second name in the [store](shoal_program::files::store). Once all have, those that the set-up begins lose their own.

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::OsString;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::Instant;
use std::{fs, io};

use serde::{Deserialize, Serialize};
use shoal::Communicator;
use shoal::init::settings::Resume;
use shoal::link::shelf;
use shoal_program::files::deeds::{Deeds, Origin};
use shoal_program::files::manifest::{path_from, path_of};
use shoal_program::files::setup::{format_at, refuse};
use shoal_program::files::stamp::{Stamp, await_tick, now_ns};
use shoal_program::files::start::Start;
use shoal_program::files::store::{Newer, Part, Root, Store, is_of_a_store};
use shoal_program::files::{Manifest, mend, sync_path};

use super::course::Course;
use super::{HeldDeeds, of_system};
use crate::announce;
use crate::disk::Disk;
use crate::error::{Result, fail};
use crate::ledger::Record;
use crate::limits::{DISK_TURN, DYING_JOB_TIME};

/// Begins the names under which a keeper has its [holds](Root::hold).
const HOLD: &str = "files-hold-";

/// What one keeper has set aside.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Aside {
    /// `None` once all is back.
    store: Option<Store>,
    /// With the stamps of those that come back.
    files: BTreeMap<OsString, Option<Stamp>>,
    /// Those whose names this node may have cached.
    folders: BTreeSet<OsString>,
    /// A file beside the checkpoints, which a set-up that clears their folder takes along.
    mark: Option<OsString>,
    /// Some keeper may have files aside.
    is_guarded: bool,
    has_checkpoint: bool,
    /// The models may add to the store.
    may_grow: bool,
}

/// How one list would have a file kept.
#[derive(Default)]
struct Wish {
    is_linked: bool,
    /// No list has it, but a command of the set-up might take it.
    is_salvaged: bool,
    /// A disk that is full, or has no links, must not keep a job from resuming.
    is_dispensable: bool,
    /// For if any list has it linked.
    part: Option<Part>,
    /// The steps have kept nothing in it, unless some list has it linked and there is a checkpoint. The set-up has this origin.
    afresh: Option<Origin>,
}

type Wishes = BTreeMap<PathBuf, Wish>;

/// Fills in `start`. All ranks call it: the keepers, or else models that have set their own directory.
pub fn set_aside(comm: &Communicator, start: &mut Start, resume: Resume) -> Result {
    let mut course = Record::<Course>::open(Course::NAME)?;
    let mut own = course.clone();
    Aside::take()?.put_back(Newer::Goes).map_err(of_system)?;
    // This is a barrier too.
    own.agree(comm)?;
    start.store.disk = own.programs_directory.clone().or(start.store.disk.take());
    if comm.rank() == 0 {
        let roots = start.store.signposted().into_iter().chain(start.store.all_above([]));
        sweep(&start.store, roots, Newer::Goes).map_err(of_system)?;
    }
    let lists = own.find_lists(comm, start, resume)?;
    course.change(|it| it.clone_from(&own))?;
    (start.job_began_ns, start.has_stepped, start.may_resume) =
        (own.began_ns, own.has_stepped, resume != Resume::Off);
    (start.has_checkpoint, start.is_blind) = (lists.has_checkpoint, lists.is_blind && !own.has_stepped);
    start.has_found_nothing =
        matches!(resume, Resume::On | Resume::Finished) && !lists.has_checkpoint && !own.has_stepped;
    let mut aside = Aside {
        store: Some(start.store.clone()),
        is_guarded: start.is_guarded(),
        has_checkpoint: start.has_checkpoint,
        may_grow: start.is_repeated || start.is_blind,
        ..Aside::default()
    };
    if let Some(disk) = start.store.disk.as_ref().filter(|_| comm.rank() == 0 && !own.has_stepped) {
        aside.mark = make_mark(disk.as_ref(), start.store.job).ok().map(Into::into);
    }
    aside.save()?;
    if start.is_guarded() {
        lists.manifests.iter().try_for_each(|it| reclaim(it, &start.store))?;
        comm.barrier()?;
        let mut wishes = Wishes::new();
        // A set-up that clears the checkpoints' folder is refused in its first pass, but earlier releases did not see to that.
        let is_old = !start.has_stepped && lists.manifests.iter().all(|it| it.home.is_empty());
        if let Some((origin, disk)) = own.origin().zip(start.store.disk.clone()).filter(|_| is_old) {
            let wish = |path| (path, Wish { is_linked: true, is_dispensable: true, ..Wish::default() });
            wishes.extend(Disk(disk.into()).files_of(origin, comm.rank()).into_iter().map(wish));
        }
        for manifest in lists.manifests.into_iter().map(|it| own.found_here(it, start)) {
            if !start.is_repeated {
                check_whole(&manifest)?;
            }
            wish_for_checkpoint(&mut wishes, &manifest, start);
        }
        for deeds in Record::<HeldDeeds>::read(super::HELD_DEEDS)?
            .values()
            .filter(|_| start.is_repeated && !start.is_blind)
        {
            wish_for_set_up(&mut wishes, deeds, true);
        }
        let held = Record::<HeldDeeds>::read(super::HELD_DEEDS)?;
        let runs_commands =
            start.is_repeated && (!start.has_stepped || held.values().any(|it| it.has_run_commands));
        if crate::first_rank(comm, runs_commands)?.is_some() && comm.rank() == 0 {
            let mut found = Vec::new();
            let tops = folders_of(wishes.keys()).into_iter().filter(|it| !it.starts_with(&start.store.home));
            tops.chain([start.store.home.clone().into()])
                .for_each(|top| find_at_risk(&top, start, false, &mut found));
            found.into_iter().for_each(|path| wishes.entry(path).or_default().is_salvaged = true);
        }
        aside.carry_out(comm, &wishes, start)?;
        await_tick(std::iter::empty::<&Path>());
    }
    start.began_ns = now_ns();
    Ok(())
}

fn folders_of(paths: impl IntoIterator<Item = impl AsRef<Path>>) -> BTreeSet<PathBuf> {
    paths.into_iter().filter_map(|it| Some(it.as_ref().parent()?.to_owned())).collect()
}

/// Empties those of the `roots` that this job has used, or one before it.
fn sweep(store: &Store, roots: impl IntoIterator<Item = Root>, newer: Newer) -> io::Result<()> {
    for root in roots {
        if store.has_used(&root) {
            root.empty(store, newer)?;
        } else if store.succeeds(&root) {
            announce(format_args!(
                "an earlier job has left its files in {}, so they are put back",
                root.path().display()
            ));
            root.empty(store, Newer::GivesWay)?;
        }
    }
    Ok(())
}

/// Gets the outputs of a `manifest` back from any store that they are still in, as on this node's own disk.
fn reclaim(manifest: &Manifest, store: &Store) -> Result {
    let (earlier, began) = (Store { home: manifest.home.clone(), ..store.clone() }, Instant::now());
    let paths = manifest.outputs.keys().flat_map(|it| [path_of(it), path_from(manifest.home.as_ref(), it)]);
    let paths = BTreeSet::from_iter(paths.filter(|it| it.is_absolute()));
    let folders = folders_of(&paths);
    loop {
        for store in [&earlier, store].into_iter().filter(|it| !it.home.is_empty() && !paths.is_empty()) {
            sweep(store, store.all_above(&folders), Newer::Goes).map_err(of_system)?;
        }
        let others = store.all_above(&folders).into_iter().filter(|it| !store.has_used(it));
        let mut taken = others.filter_map(|root| {
            Some((manifest.outputs.keys().map(path_of).find(|it| root.find(it).is_some())?, root))
        });
        match taken.next() {
            Some((path, root)) if began.elapsed() > DYING_JOB_TIME => fail!(
                Checkpoint,
                "another job has set {} aside; wait for its end, or if it has ended, see the README in {}",
                path.display(),
                root.path().display()
            ),
            Some(_) => std::thread::sleep(DISK_TURN),
            None => return Ok(()),
        }
    }
}

/// The files that have come to be below `folder` during this job. Commands may have written them, or moved them there once.
/// A run that starts afresh needs only the older ones.
fn find_at_risk(folder: &Path, start: &Start, has_moved: bool, found: &mut Vec<PathBuf>) {
    let is_new = |seconds: i64| seconds >= start.job_began_ns / 1_000_000_000;
    let Ok(own) = folder.metadata() else { return };
    let has_moved = has_moved
        || is_new(own.ctime()) && (own.ctime(), own.ctime_nsec()) != (own.mtime(), own.mtime_nsec());
    for entry in fs::read_dir(folder).into_iter().flatten().flatten() {
        let (path, name) = (entry.path(), entry.file_name().to_string_lossy().into_owned());
        let is_checkpoints =
            name.rsplit_once('-').is_some_and(|it| it.1.len() == 16 && u64::from_str_radix(it.1, 16).is_ok());
        let is_folder = entry.file_type().is_ok_and(|it| it.is_dir());
        if is_of_a_store(name.as_ref())
            || is_folder && is_checkpoints
            || !is_folder && !has_moved && !is_new(own.ctime())
        {
            continue;
        }
        match entry.metadata() {
            Ok(it) if it.is_dir() && it.dev() == own.dev() => find_at_risk(&path, start, has_moved, found),
            Ok(it) if it.is_file() && (has_moved || is_new(it.ctime())) => {
                let is_older = it.mtime() * 1_000_000_000 + it.mtime_nsec() < start.job_began_ns;
                found.extend((start.has_checkpoint || is_older).then_some(path));
            }
            _ => {}
        }
    }
}

fn make_mark(directory: &Path, job: u64) -> io::Result<PathBuf> {
    let mark = directory.join(format!("set-up-{job:016x}/running"));
    let new_levels = directory.ancestors().take_while(|it| !it.exists()).count();
    fs::create_dir_all(mark.with_file_name(""))?;
    directory.ancestors().skip(1).take(new_levels).try_for_each(sync_path)?;
    fs::write(&mark, "").map(|()| mark)
}

/// Fails if an output has been cut short since the last job: a series at any time, and any other by this job's wrapper.
fn check_whole(manifest: &Manifest) -> Result {
    let launch = shoal_os::process::start_time(&std::os::unix::process::parent_id().to_string());
    for (name, &bytes) in &manifest.outputs {
        let path = path_of(name);
        if let Some(facts) = path.metadata().ok().filter(|it| it.size() < bytes)
            && (manifest.series.contains(name) && format_at(&path) != Some("HDF5")
                || launch.is_some_and(|it| facts.modified().is_ok_and(|time| time >= it)))
        {
            fail!(
                Io,
                "{} had {bytes} bytes at the checkpoint, but a wrapper or a command has since cut it to {}; put it back, or remove it to go on without",
                path.display(),
                facts.size()
            );
        }
    }
    Ok(())
}

fn wish_for_checkpoint(wishes: &mut Wishes, manifest: &Manifest, start: &Start) {
    let grown = manifest.idle.iter().filter(|&(name, &bytes)| Stamp::of(path_of(name)).bytes > bytes);
    for (name, _) in manifest.outputs.iter().chain(grown).filter(|_| start.has_checkpoint) {
        wishes.entry(path_of(name)).or_default().is_linked = true;
    }
    wish_for_set_up(wishes, &manifest.deeds, start.has_stepped);
}

/// What the set-up of this very job has begun comes back too. A job that resumes makes its own, as under any MPI.
fn wish_for_set_up(wishes: &mut Wishes, deeds: &Deeds, is_own: bool) {
    let found = deeds.found.iter().map(|name| (name, None));
    for (name, origin) in deeds.begun.iter().map(|(name, &it)| (name, Some(it))).chain(found) {
        let (wish, is_missed) = (wishes.entry(path_of(name)).or_default(), deeds.missed.contains(name));
        let is_own = is_own && origin != Some(Origin::Noted);
        // What it has made anew, such as a lock or a file with its process number, is the new set-up's unless the steps have written it.
        let is_afresh = origin.is_some_and(|it| it != Origin::Extended);
        wish.is_linked |= is_own && origin.is_some() && !is_afresh;
        // The set-up takes this name away itself, and may insist on that.
        if is_own && deeds.cleared.contains(name) {
            continue;
        }
        let part = match origin {
            _ if is_missed => Part::Missed,
            None => Part::Found,
            Some(Origin::Extended | Origin::Noted) => Part::Extended,
            Some(_) => Part::Begun,
        };
        wish.part = Some(wish.part.map_or(part, |it| it.min(part)));
        if is_own && is_afresh {
            wish.afresh = origin;
        }
    }
}

/// Gives the files their second names, and returns the root of each that may have to be moved.
fn link<'a>(wishes: &'a Wishes, store: &Store) -> io::Result<BTreeMap<&'a PathBuf, Root>> {
    let (mut own, mut held) = (BTreeMap::new(), BTreeSet::new());
    for (path, wish) in
        wishes.iter().filter(|it| it.1.is_linked || it.1.is_salvaged || it.1.afresh == Some(Origin::Made))
    {
        if !path.symlink_metadata().is_ok_and(|it| it.is_file()) {
            continue;
        }
        if wish.is_linked {
            mend(path, store.job)?;
        }
        let root = match store.admit(path, wish.is_linked) {
            Ok(Some(root)) => root,
            Err(cause) if !wish.is_dispensable && (wish.is_linked || !wish.is_salvaged) => {
                return Err(cannot_keep(path, cause));
            }
            _ => continue,
        };
        if held.insert(root.clone())
            && let Some(file) = root.hold()
        {
            shelf::put(&format!("{HOLD}{}", held.len()), &file)?;
        }
        if wish.is_salvaged && !wish.is_linked && wish.afresh.is_none() {
            root.salvage(path);
        }
        own.insert(path, root);
    }
    Ok(own)
}

/// For when all keepers have linked their files. Where a file system has no links, a file can only be moved.
fn put_in_force(own: &BTreeMap<&PathBuf, Root>, wishes: &Wishes) -> io::Result<()> {
    for root in BTreeSet::from_iter(own.values()) {
        root.put_in_force(&folders_of(own.iter().filter(|it| it.1 == root).map(|it| it.0)))?;
    }
    for (path, root, wish) in own.iter().map(|(&path, root)| (path, root, &wishes[path])) {
        if wish.is_linked && !wish.is_dispensable && root.find(path).is_none() {
            root.hide(path, wish.part.unwrap_or(Part::Found)).map_err(|cause| cannot_keep(path, cause))?;
        }
    }
    Ok(())
}

impl Aside {
    const NAME: &str = "files-aside";

    pub fn read() -> io::Result<Self> {
        Record::read(Self::NAME)
    }

    /// The keeper then has nothing aside.
    pub fn take() -> io::Result<Self> {
        Record::<Self>::open(Self::NAME)?.change(std::mem::take)
    }

    fn save(&self) -> io::Result<()> {
        Record::<Self>::open(Self::NAME)?.change(|it| it.clone_from(self))
    }

    fn folders(&self) -> BTreeSet<PathBuf> {
        self.folders.iter().map(Into::into).collect()
    }

    fn carry_out(&mut self, comm: &Communicator, wishes: &Wishes, start: &Start) -> Result {
        let store = &start.store;
        self.files = wishes.keys().map(|it| (it.into(), None)).collect();
        self.folders = folders_of(wishes.keys()).into_iter().map(Into::into).collect();
        self.save()?;
        store.refresh(&self.folders());
        let linked =
            link(wishes, store).map_err(of_system).and_then(|own| Ok(comm.barrier().map(|()| own)?));
        // No model starts in this pass. A keeper that was left out meanwhile has made its store again, and nobody else would look.
        let own = linked.inspect_err(|_| {
            let _ = self.put_back(Newer::Goes);
            self.refresh();
            self.tidy();
        })?;
        put_in_force(&own, wishes).map_err(of_system)?;
        comm.barrier()?;
        store.refresh(&self.folders());
        let (mut moves, mut emptied) = (Vec::new(), Vec::new());
        for (path, wish) in wishes {
            let kept = store.roots_above(&path.with_file_name("")).find(|root| root.find(path).is_some());
            match (kept, wish.afresh) {
                (Some(root), Some(Origin::Emptied)) if !start.has_checkpoint => emptied.push((path, root)),
                (Some(root), afresh) if start.has_checkpoint || afresh.is_none() => {
                    moves.extend(wish.part.map(|it| (path, root, it)))
                }
                (_, Some(Origin::Made)) => {
                    moves.extend(own.get(path).map(|root| (path, root.clone(), Part::Made)))
                }
                _ => {}
            }
        }
        // Where ranks differ on a file, the earliest part counts. A turn that no rank needs takes no barrier.
        let turns = [Part::Made..=Part::Missed, Part::Begun..=Part::Begun, Part::Extended..=Part::Found];
        let mut needs = vec![u64::from(!emptied.is_empty())];
        needs.extend(turns.iter().map(|parts| u64::from(moves.iter().any(|it| parts.contains(&it.2)))));
        crate::maxima(comm, &mut needs)?;
        if needs[0] == 1 {
            // The set-up empties such a file again, so it stays where it is, whatever another rank has added to it.
            emptied.iter().try_for_each(|(path, root)| root.unlink(path)).map_err(of_system)?;
            comm.barrier()?;
        }
        for (parts, _) in turns.iter().zip(&needs[1..]).filter(|it| *it.1 == 1) {
            store.refresh(&folders_of(moves.iter().filter(|it| parts.contains(&it.2)).map(|it| it.0)));
            for (path, root, part) in moves.iter().filter(|it| parts.contains(&it.2)) {
                if *part == Part::Made || root.find(path).is_some() {
                    root.hide(path, *part).map_err(|cause| of_system(cannot_keep(path, cause)))?;
                }
            }
            comm.barrier()?;
        }
        if comm.layout().local_of(comm.rank()) == 0 {
            let roots = store.all_above(&self.folders()).into_iter().filter(|it| store.has_used(it));
            self.folders.extend(folders_of(roots.flat_map(|it| it.hidden())).into_iter().map(Into::into));
        }
        store.refresh(&self.folders());
        for (path, stamp) in &mut self.files {
            *stamp = store.kept(path.as_ref()).map(Stamp::of);
        }
        self.save()?;
        Ok(comm.barrier()?)
    }

    /// For when all set-ups have come as far as this rank's. It fails if one has removed the checkpoints.
    pub fn check_mark(&self) -> Result {
        match self.mark.as_ref().map(Path::new).filter(|it| it.try_exists().is_ok_and(|is_there| !is_there)) {
            Some(mark) => {
                let directory = mark.ancestors().nth(2).expect("it has been made there").display();
                fail!(
                    Misuse,
                    "the set-up clears {directory}, which has the checkpoints; put SHOAL_CHECKPOINT_DIR elsewhere"
                )
            }
            None => Ok(()),
        }
    }

    /// For when all set-ups have ended. Another program may add to a file, and HDF5 marks one as it opens it.
    pub fn check_unchanged(&self) -> io::Result<()> {
        for (path, then) in self.files.iter().filter_map(|(path, stamp)| Some((Path::new(path), (*stamp)?))) {
            let Some(kept) = self.store.as_ref().and_then(|it| it.kept(path)) else {
                return Err(refuse(path, "it has been removed from Shoal's store while the set-up ran"));
            };
            let now = Stamp::of(&kept);
            if now.differs_from(then) && now.bytes <= then.bytes && format_at(&kept) != Some("HDF5") {
                return Err(refuse(
                    path,
                    "the set-up has changed it, which it did not do in the run's first pass",
                ));
            }
        }
        Ok(())
    }

    /// Gives its files their names again.
    pub fn put_back(&self, newer: Newer) -> io::Result<()> {
        if let Some(mark) = self.mark.as_ref().map(Path::new) {
            let _ = fs::remove_file(mark).and_then(|()| fs::remove_dir(mark.with_file_name("")));
        }
        // NFS would keep the name of a note that is open.
        shelf::names()?.iter().filter(|it| it.starts_with(HOLD)).try_for_each(|it| shelf::remove(it))?;
        let paths = Vec::from_iter(self.files.keys().map(PathBuf::from));
        self.roots().iter().try_for_each(|root| root.put_back(&paths, newer))
    }

    fn roots(&self) -> BTreeSet<Root> {
        let folders = self.folders();
        self.store.iter().flat_map(|store| folders.iter().flat_map(|it| store.roots_above(it))).collect()
    }

    /// For when all ranks have put their files back.
    pub fn refresh(&self) {
        self.store.iter().for_each(|it| it.refresh(&self.folders()));
    }

    /// Removes its roots, if they are empty by now.
    pub fn tidy(&self) {
        self.store.iter().for_each(|store| self.roots().iter().for_each(|root| _ = root.remove(store)));
    }
}

fn cannot_keep(path: &Path, cause: io::Error) -> io::Error {
    io::Error::other(format!("cannot set {} aside for the set-up: {cause}", path.display()))
}

/// For a keeper.
pub fn has_files_aside() -> bool {
    Aside::read().is_ok_and(|it| it.is_guarded)
}

/// For a keeper whose job ends, perhaps in a set-up. If it `has_finalized`, some models may still run, and so each
/// keeper puts back only its own files.
pub fn put_back(has_finalized: bool) {
    let attempt = || {
        let aside = Aside::take()?;
        // A program that names the loop need not enter it. Its second run then counts, as if the user had started that.
        let newer = if has_finalized && !aside.has_checkpoint { Newer::Stays } else { Newer::GivesWay };
        aside.put_back(newer)?;
        aside.tidy();
        match aside.store.as_ref().filter(|_| aside.may_grow || !has_finalized && aside.is_guarded) {
            Some(store) => {
                sweep(store, store.signposted().into_iter().chain(store.all_above(&aside.folders())), newer)
            }
            None => Ok(()),
        }
    };
    attempt().unwrap_or_else(|cause| announce(format_args!("{cause}; the next job will try again")));
}
