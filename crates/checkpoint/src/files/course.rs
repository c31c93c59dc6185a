//! Which checkpoint a pass will start from. The keepers find that out before any model starts, and so before a file is touched.

use std::env;
use std::ffi::OsString;
use std::thread::sleep;
use std::time::Instant;

use serde::{Deserialize, Serialize};
use shoal::Communicator;
use shoal::init::settings::Resume;
use shoal_program::files::Manifest;
use shoal_program::files::manifest::HOME;
use shoal_program::files::start::Start;

use super::MANIFEST;
use crate::disk::Disk;
use crate::error::{Result, fail};
use crate::image::{Image, Label};
use crate::inventory::Inventory;
use crate::ledger::{Ledger, Progress, Record};
use crate::limits::{DISK_TURN, DYING_JOB_TIME};
use crate::memory::Memory;
use crate::run::{Run, choose_origin};
use crate::{first_rank, heaviest, maxima, share};

pub const DIRECTORY: &str = "SHOAL_CHECKPOINT_DIR";
pub const RESUME: &str = "SHOAL_RESUME";

/// What all keepers know of the job's beginning.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Course {
    /// As a file's time. It is 0 for a spare.
    pub began_ns: i64,
    /// The values of [`DIRECTORY`] and [`RESUME`] that the choice was made with.
    pub settings: [Option<OsString>; 2],
    /// The directory, if the program has set that itself.
    pub programs_directory: Option<OsString>,
    /// What [`choose_origin`] has given. It is not asked if the directory has no runs.
    pub choice: Option<(Option<Label>, Vec<u64>)>,
    /// The origin was written from another folder, in which a job is still running.
    pub is_old_home_in_use: bool,
    /// A model has entered the loop, and so its settings are known.
    pub is_settled: bool,
    /// A pass has come through its first protect.
    pub has_stepped: bool,
}

/// The lists of files that a keeper has, for the checkpoint of the next pass.
#[derive(Default)]
pub struct Lists {
    pub manifests: Vec<Manifest>,
    pub has_checkpoint: bool,
    /// Some rank's image has none.
    pub is_blind: bool,
}

impl Course {
    pub const NAME: &str = "checkpoint-course";

    pub fn origin(&self) -> Option<Label> {
        self.choice.as_ref()?.0
    }

    /// Gives all the course that is furthest on, or else begins one. All ranks call it.
    pub fn agree(&mut self, comm: &Communicator) -> Result {
        let stages = [self.began_ns != 0, self.choice.is_some(), self.is_settled, self.has_stepped];
        let stage = stages.into_iter().fold(0, |weight, it| weight >> 1 | u8::from(it) << 3);
        if stage == 0 {
            self.began_ns = shoal_program::files::stamp::now_ns();
            self.settings = [DIRECTORY, RESUME].map(env::var_os);
            // A spare's counts only if all are spares, who cannot know how far the job had come.
            self.has_stepped = comm.is_replacement();
        }
        let weight = stage << 1 | u8::from(stage == 0 && !comm.is_replacement());
        *self = heaviest(comm, Some((weight, &*self)))?.expect("all ranks offer one");
        Ok(())
    }

    /// Makes the job's choice, unless that is made. Then finds the lists. All ranks call it.
    pub fn find_lists(&mut self, comm: &Communicator, start: &Start, resume: Resume) -> Result<Lists> {
        let disk = start.store.disk.clone().map(|it| Disk(it.into()));
        let is_choosing = self.choice.is_none() && !self.is_settled && !self.has_stepped;
        if is_choosing {
            let chooser =
                disk.as_ref().filter(|it| comm.rank() == 0 && it.runs().is_ok_and(|it| !it.is_empty()));
            self.choice = share(comm, &chooser.map(|disk| choose_origin(disk, resume)).transpose()?, 0)?;
        }
        let mut memory = Memory::open()?;
        let (progress, ledger): (Progress, Ledger) =
            (Record::read(Progress::NAME)?, Record::read(Ledger::NAME)?);
        let has_saved = ledger.saved.or(ledger.pending).is_some();
        let mut manifests = Vec::from_iter(memory.images().iter().filter_map(manifest_of));
        let flags = [has_saved, progress.has_met, manifests.len() < memory.images().len()].map(u64::from);
        let mut known = [progress.confirmed, memory.latest_below(u64::MAX), flags[0], flags[1], flags[2]];
        maxima(comm, &mut known)?;
        let [confirmed, newest, has_saved, has_met, any_lacks_list] = known;
        let mut is_blind = any_lacks_list == 1;
        let mut has_checkpoint =
            Inventory::take(comm, &memory, newest)?.is_some_and(|it| it.number >= confirmed);
        if !has_checkpoint
            && (confirmed + has_saved > 0 || self.origin().is_some() || self.has_stepped && has_met == 0)
        {
            let latest = |disk: &Disk| -> Result<Option<Label>> {
                let origin = self.origin().or(disk.record(start.store.job)?.and_then(|it| it.origin));
                Ok(Run { disk: disk.clone(), id: start.store.job, origin, finished: Vec::new() }
                    .choose(None)?
                    .0)
            };
            let label =
                share(comm, &disk.as_ref().filter(|_| comm.rank() == 0).map_or(Ok(None), latest)?, 0)?;
            let mut lacks_list = false;
            if let Some((disk, label)) = disk.as_ref().zip(label) {
                let own = manifest_of(&crate::checkpoints::read_own(disk, label, comm, &mut memory)?);
                lacks_list = own.is_none();
                manifests.extend(own);
            }
            is_blind |= label.is_some() && first_rank(comm, lacks_list)?.is_some();
            // A job that has lost its checkpoint fails, but only once its set-up has run.
            has_checkpoint = label.is_some() || confirmed > 0;
        }
        if let Some(origin) = self.origin().filter(|_| is_choosing) {
            self.check_idle(comm, disk.as_ref(), origin, manifests.first())?;
        }
        Ok(Lists { manifests, has_checkpoint, is_blind })
    }

    /// A job that is still running needs its files. All ranks call it.
    fn check_idle(
        &mut self,
        comm: &Communicator,
        disk: Option<&Disk>,
        origin: Label,
        own: Option<&Manifest>,
    ) -> Result {
        let has_files = first_rank(comm, own.is_some_and(|it| !it.outputs.is_empty()))?.is_some();
        // Those who ask at the same time take each other for that job.
        if let Some(disk) = disk.filter(|_| has_files && comm.rank() == 0) {
            let began = Instant::now();
            while disk.is_in_use(origin.run) {
                if began.elapsed() > DYING_JOB_TIME {
                    let folder = disk.folder(origin);
                    fail!(
                        Checkpoint,
                        "the job that has written {} is still running, and needs its output; wait for its end",
                        folder.display()
                    );
                }
                sleep(DISK_TURN);
            }
            let old = own
                .filter(|it| it.home != HOME.as_os_str())
                .and_then(|it| Some(Disk(it.disk.clone()?.into())));
            self.is_old_home_in_use =
                old.is_some_and(|old| old.runs().into_iter().flatten().any(|run| old.is_in_use(run)));
        }
        self.is_old_home_in_use = share(comm, &self.is_old_home_in_use, 0)?;
        Ok(())
    }

    /// Names the files of a `manifest` from this job's folder. If the checkpoints have stayed where they were, the run has not been
    /// moved, and the program may use either path. Otherwise the files that have not come along count, unless they are in use.
    pub fn found_here(&self, manifest: Manifest, start: &Start) -> Manifest {
        let (has_stayed, store) = (manifest.disk == start.store.disk, &start.store);
        let is_there = |path: &std::path::Path| path.exists() || store.kept(path).is_some();
        manifest.found_here(|old, new| {
            is_there(old) && (has_stayed || !is_there(new) && !self.is_old_home_in_use)
        })
    }
}

/// `None` for an image of a release that had none.
pub fn manifest_of(image: &Image) -> Option<Manifest> {
    Manifest::decode(image.array(MANIFEST)?)
}
