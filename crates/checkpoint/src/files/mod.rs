//! The run's files around a set-up that runs again. docs/design/files.md is the protocol.
//!
//! Before it, the keepers find the [checkpoint](course) and set its files [aside]. The first protect ends it, and brings them back.

pub mod aside;
pub mod course;

use std::collections::BTreeMap;
use std::fs::File;
use std::os::fd::AsRawFd;
use std::os::unix::fs::FileExt;
use std::sync::Mutex;
use std::{env, io, path};

use shoal::init::settings::{Resume, Settings};
use shoal::link::shelf;
use shoal::{Communicator, Rank};
use shoal_keeper::Moment;
use shoal_program::files::deeds::Deeds;
use shoal_program::files::manifest::HOME;
use shoal_program::files::setup::Setup;
use shoal_program::files::start::{self, Start};
use shoal_program::files::store::{Newer, Store};
use shoal_program::files::unseen;

use self::aside::{Aside, set_aside};
use self::course::{Course, DIRECTORY, RESUME, manifest_of};
use crate::checkpoints::Checkpoints;
use crate::disk::{Disk, run_name};
use crate::error::{Error, ErrorKind, Result, fail};
use crate::first_rank;
use crate::inventory::route_home;
use crate::ledger::Record;
use crate::partners::Partners;

/// The name under which an image has the [`Manifest`](shoal_program::files::Manifest). No name in C can begin so.
pub const MANIFEST: &str = "\0files";

/// What the job's first set-up has done, on this rank and on its wards. That is known before any checkpoint is.
type HeldDeeds = BTreeMap<Rank, Deeds>;
const HELD_DEEDS: &str = "checkpoint-deeds";
const DEEDS_TAG: shoal::Tag = 1;

/// The keeper's [copy](Start::mirror) of what its model's set-up does, until one has ended.
static MIRROR: Mutex<Option<File>> = Mutex::new(None);

pub fn of_system(cause: io::Error) -> Error {
    Error::Final(ErrorKind::Io, cause.to_string())
}

fn settings() -> Result<Settings> {
    Settings::from_env().or_else(|error| fail!(Misuse, "{error}"))
}

/// A job that has nothing to resume from would start afresh, and its set-up would empty the earlier job's files.
fn check_resume(settings: &Settings, may_be_set_later: impl FnOnce() -> bool) -> Result {
    if settings.resume != Resume::Off && settings.checkpoint_directory.is_none() && !may_be_set_later() {
        fail!(Misuse, "{RESUME} is set, but {DIRECTORY} is not; set that to the earlier job's directory");
    }
    Ok(())
}

/// For the keepers, before any model starts. All of them call it.
pub fn prepare_pass(comm: &Communicator, moment: Moment) -> Result<Start> {
    let (settings, mut mirror) = (settings()?, MIRROR.lock().expect("nothing panics under it"));
    check_resume(&settings, || crate::program::names(DIRECTORY))?;
    let has_stepped = Record::<Course>::read(Course::NAME)?.has_stepped;
    if let Some(file) = mirror.take().filter(|_| moment.is_repeated && !has_stepped) {
        let mut log = vec![0; file.metadata()?.len() as usize];
        file.read_exact_at(&mut log, 0)?;
        let deeds = Deeds::of_log(&log, &run_name(comm.job_id()), |_| false).map_err(of_system)?;
        Record::<HeldDeeds>::open(HELD_DEEDS)?.change(|it| it.entry(comm.rank()).or_default().add(deeds))?;
    }
    if moment.is_repeated {
        let (mut held, me) = (Record::<HeldDeeds>::open(HELD_DEEDS)?, comm.rank());
        let (to, from) = route_home(comm, !held.contains_key(&me), held.keys().copied())?;
        trade(comm, &mut held, &Vec::from_iter(to.into_iter().map(|it| (it, it))), from.map(|it| (me, it)))?;
        copy_to_partner(comm, &mut held, &Partners::choose(comm, settings.rack_or_switches().as_deref())?)?;
    }
    let disk = settings.checkpoint_directory.map(|it| HOME.join(it).into());
    let store = Store { job: comm.job_id(), pass: moment.pass, home: HOME.clone().into(), disk };
    let mut start =
        Start { store, is_repeated: moment.is_repeated, has_loop: moment.has_loop, ..Start::default() };
    set_aside(comm, &mut start, settings.resume)?;
    if moment.has_loop && !start.has_stepped {
        let path = format!(
            "/proc/{}/fd/{}",
            std::process::id(),
            mirror.insert(shelf::new_file("deeds")?).as_raw_fd()
        );
        start.mirror = std::ffi::CString::new(path).ok();
    }
    Ok(start)
}

/// For a model that enters the loop. If it has set its own directory, the run's files go aside only now. All ranks call it.
pub fn enter_loop(comm: &Communicator) -> Result {
    Aside::read()?.check_mark()?;
    let (course, mut start, settings) =
        (Record::<Course>::read(Course::NAME)?, start::get().clone(), settings()?);
    if course.is_settled {
        return Ok(());
    }
    check_resume(&settings, || false)?;
    let own = [DIRECTORY, RESUME].map(env::var_os);
    let is_changed = settings.checkpoint_directory.as_ref().map(std::ffi::OsString::from) != start.store.disk
        || own[1] != course.settings[1];
    if first_rank(comm, is_changed)?.is_some() {
        Deeds::so_far(&run_name(start.store.job)).and_then(|it| it.check_unguarded()).map_err(of_system)?;
        let programs_directory =
            settings.checkpoint_directory.map(path::absolute).transpose()?.map(Into::into);
        start.store.disk.clone_from(&programs_directory);
        Record::<Course>::open(Course::NAME)?
            .change(|it| *it = Course { programs_directory, settings: own, choice: None, ..course })?;
        unseen(|| set_aside(comm, &mut start, settings.resume))?;
        start::set(Start { began_ns: start::get().began_ns, ..start });
    } else if let Some(old) =
        course.settings[0].as_ref().filter(|_| comm.rank() == 0 && course.choice.is_none())
        && env::current_dir().is_ok_and(|it| it != *HOME)
        && Disk(old.into()).runs().is_ok_and(|it| !it.is_empty())
    {
        let [old, new] = [path::absolute(old)?, HOME.join(old)];
        fail!(
            Misuse,
            "{} has checkpoints, but {DIRECTORY} now stands for {}; make it absolute",
            old.display(),
            new.display()
        );
    }
    Ok(Record::<Course>::open(Course::NAME)?.change(|it| it.is_settled = true)?)
}

impl Checkpoints<'_> {
    /// Adds to what the job's first set-up has done here, gives the partner a copy, and returns it all. All ranks call it.
    pub(crate) fn share_deeds(&mut self, new: Deeds, is_ended: bool) -> Result<Deeds> {
        let (comm, me, start) = (&self.comm, self.comm.rank(), start::get());
        let mut held = Record::<HeldDeeds>::open(HELD_DEEDS)?;
        if !start.has_stepped || is_ended && !held.contains_key(&me) {
            held.change(|it| it.entry(me).or_default().add(new))?;
        }
        copy_to_partner(comm, &mut held, &self.partners)?;
        Ok(held.get(&me).cloned().unwrap_or_default())
    }

    /// Ends the set-up, unless that has ended. All ranks call it, and so does a pass's first protect, commit or wait.
    pub fn end_setup(&mut self) -> Result {
        if !std::mem::replace(&mut self.is_set_up, true) {
            self.heed_warnings();
            let sent = self.comm.backlog().sent;
            self.bring_files_back().inspect_err(|error| self.lost_output = Some(error.to_string()))?;
            self.own_messages += self.comm.backlog().sent - sent;
            self.begin_restoring();
        }
        Ok(())
    }

    fn bring_files_back(&mut self) -> Result {
        let (start, spared) = (start::get(), self.folder_name());
        // A file that this rank has opened by MPI may yet be written by another.
        self.comm.barrier()?;
        let mut setup = Setup::end(&spared).map_err(of_system)?;
        let first = self.share_deeds(setup.deeds.clone(), true)?;
        let (comm, mut course) = (&self.comm, Record::<Course>::open(Course::NAME)?);
        comm.barrier()?;
        let (aside, added) = (Aside::read()?, setup.added().map_err(of_system)?);
        aside.check_mark()?;
        let image = self.memory.image(self.latest.number, comm.rank());
        let is_own_job = image.is_some_and(|it| it.header.label.run == self.latest.run);
        let mut manifest = course.found_here(image.and_then(manifest_of).unwrap_or_default(), start);
        self.pointers = std::mem::take(&mut manifest.pointers);
        if start.is_guarded() {
            unseen(|| aside.check_unchanged())
                .and_then(|()| setup.prepare(&mut manifest, &first, &spared))
                .map_err(of_system)?;
            comm.barrier()?;
            setup.reopen_histories().map_err(of_system)?;
            comm.barrier()?;
        }
        course.change(|it| it.has_stepped = true)?;
        unseen(|| {
            aside.put_back(Newer::Goes)?;
            added.iter().try_for_each(|(root, paths)| root.put_back(paths, Newer::Goes))
        })
        .map_err(of_system)?;
        if start.is_guarded() {
            comm.barrier()?;
            unseen(|| aside.refresh());
        }
        setup.begin_steps(manifest, is_own_job, first, &spared).map_err(of_system)?;
        if shoal_program::files::has_placed_buffers() {
            shoal::link::await_last_call(shoal_program::files::write_out_placed)?;
        }
        comm.barrier()?;
        unseen(|| {
            aside.tidy();
            added.keys().for_each(|root| _ = root.remove(&start.store));
        });
        Ok(Aside::take().map(drop)?)
    }
}

/// All ranks call it.
fn copy_to_partner(comm: &Communicator, held: &mut Record<HeldDeeds>, partners: &Partners) -> Result {
    let to = Some((comm.rank(), partners.of(comm.rank()))).filter(|it| it.0 != it.1);
    trade(comm, held, to.as_slice(), partners.wards_of(comm.rank()).map(|it| (it, it)))
}

/// Sends and receives the deeds of some ranks, each of which comes with its peer. All those call it.
fn trade(
    comm: &Communicator,
    held: &mut Record<HeldDeeds>,
    outgoing: &[(Rank, Rank)],
    incoming: impl IntoIterator<Item = (Rank, Rank)>,
) -> Result {
    let encode = |&(owner, peer)| (peer, postcard::to_allocvec(&held.get(&owner)).expect("it is plain data"));
    let outgoing =
        Vec::from_iter(outgoing.iter().map(encode).map(|(peer, bytes)| (peer, [bytes.len()], bytes)));
    let mut arrived = Vec::new();
    comm.scope(|scope| {
        for (peer, length, bytes) in &outgoing {
            let _ = (scope.send(length, *peer, DEEDS_TAG)?, scope.send(bytes, *peer, DEEDS_TAG)?);
        }
        for (owner, peer) in incoming {
            let mut length = [0];
            comm.receive(&mut length, peer, DEEDS_TAG)?;
            let mut bytes = vec![0u8; length[0]];
            comm.receive(&mut bytes, peer, DEEDS_TAG)?;
            let deeds: Option<Deeds> = postcard::from_bytes(&bytes).expect("a rank has encoded it");
            arrived.extend(deeds.map(|it| (owner, it)));
        }
        Ok(())
    })?;
    Ok(held.change(|it| it.extend(arrived))?)
}
