//! Timing every call for `SHOAL_REPORT` and `SHOAL_TRACE`. Without either, a process has no [`Profiler`].
//!
//! While the job runs, each process only adds to its own figures. Once all have finalized they [gather] them, and the
//! first of the survivors writes the files.

mod gather;
mod limits;
pub(crate) mod links;
mod profile;

use std::fs::File;
use std::io::{self, BufWriter, Write};
use std::path::{Path, PathBuf};
use std::sync::{Mutex, MutexGuard, OnceLock, PoisonError};

use shoal_report::{Occasion, Summary};
use shoal_wire::{CommId, Process};

pub use self::profile::Entry;
use self::profile::Profile;
use crate::diagnose::recorder::{CallKind, in_ranges};
use crate::init::settings::Settings;
use crate::progress::{RealEngine, Runtime, report};

/// A process's figures, and where the job's are to go.
pub struct Profiler {
    /// Used only under the engine's lock, so never waited for.
    profile: Mutex<Profile>,
    /// How many processes had failed when this one entered `MPI_Finalize`.
    failures: OnceLock<usize>,
    page: Option<PathBuf>,
    trace: Option<PathBuf>,
    transport: String,
}

impl Profiler {
    /// Starts a profiler, if the settings ask for it. `transport` says what carries the job's data, and why.
    pub fn start(engine: &mut RealEngine, settings: &Settings, transport: String) -> Option<Self> {
        // The program may change its directory.
        let anchored = |path: &PathBuf| std::path::absolute(path).unwrap_or_else(|_| path.clone());
        let [page, trace] = [&settings.report, &settings.trace].map(|path| path.as_ref().map(anchored));
        page.as_ref().or(trace.as_ref())?;
        Some(Self {
            profile: Mutex::new(Profile::new(engine, trace.is_some())),
            failures: OnceLock::new(),
            page,
            trace,
            transport,
        })
    }

    /// A call that blocks is about to start.
    #[cold]
    pub fn enter(&self, engine: &mut RealEngine, comm: CommId, call_kind: CallKind) -> Box<Entry> {
        if matches!(call_kind, CallKind::Finalize) {
            self.failures.get_or_init(|| failures(engine));
        }
        Box::new(self.profile().enter(engine, comm, call_kind, false))
    }

    /// A call that blocks is about to return.
    #[cold]
    pub fn leave(&self, engine: &mut RealEngine, entry: Entry) {
        self.profile().leave(engine, entry);
    }

    /// A call that does not block is about to start.
    #[cold]
    pub fn note(&self, engine: &mut RealEngine, comm: CommId, call_kind: CallKind) {
        self.profile().enter(engine, comm, call_kind, true);
    }

    /// Gathers the figures and writes the files. Every live process must have finalized. Nothing here fails the job.
    pub fn publish(&self, runtime: &Runtime) {
        let (mut own, me, survivors) =
            runtime.with(|engine| (self.profile().summarize(engine), engine.config().me, survivors(engine)));
        let Some(survivors) = survivors else {
            if me == 0 {
                report(
                    "process 0 writes no report or trace, since it lost touch with the job; the others may",
                );
            }
            return;
        };
        let Some(tree) = gather::Tree::join(runtime, &survivors, me) else { return };
        if self.page.is_some() {
            own.paths = links::time(runtime, &survivors, me);
        }
        let failures = self.failures.get().copied().unwrap_or_default();
        let Some(mut summary) = tree.gather(failures, own) else { return };
        summary.close();
        let occasion = runtime.with(|engine| occasion(engine, &summary, &self.transport));
        if let Some(path) = &self.page {
            write("report", path, |file| file.write_all(shoal_report::page(&summary, &occasion).as_bytes()));
        }
        if let Some(path) = &self.trace {
            write("trace", path, |file| shoal_report::trace(&summary, &occasion, file));
            if summary.calls_cut() > 0 {
                report(&format!("the trace was cut: it lacks the ranks' last {} calls", summary.calls_cut()));
            }
        }
    }

    fn profile(&self) -> MutexGuard<'_, Profile> {
        self.profile.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// Idle spares do not count, since they leave without waiting for the report.
fn failures(engine: &RealEngine) -> usize {
    engine.failed(CommId::JOB).into_iter().filter(|&process| !engine.is_idle_spare(process)).count()
}

/// The processes that finalized, as far as this one knows. None if it is not among them.
fn survivors(engine: &RealEngine) -> Option<Vec<Process>> {
    let mut failed = engine.failed(CommId::JOB);
    failed.sort_unstable();
    let all = (0..engine.config().nodes.len()).filter(|&process| !engine.is_idle_spare(process));
    (!engine.is_revoked(CommId::JOB))
        .then(|| all.filter(|each| failed.binary_search(each).is_err()).collect())
}

fn occasion(engine: &RealEngine, summary: &Summary, transport: &str) -> Occasion {
    let (job, heard) = (engine.config(), summary.ranks().collect::<Vec<_>>());
    let missing =
        in_ranges((0..job.nodes.len() - job.spares).filter(|rank| heard.binary_search(rank).is_err()));
    let words: Vec<_> = std::env::args_os().map(|word| word.to_string_lossy().into_owned()).collect();
    Occasion {
        program: words.join(" "),
        nodes: job.node_names.to_vec(),
        transport: transport.into(),
        hop_ns: job.machine.hop_ns,
        link_bytes_per_ms: job.machine.link_bytes_per_ms,
        crowding: job.machine.crowding,
        missing: Some(missing).filter(|ranks| !ranks.is_empty()),
    }
}

fn write(what: &str, path: &Path, fill: impl FnOnce(&mut BufWriter<File>) -> io::Result<()>) {
    let written = shoal_os::descriptor::above_standard(|| File::create(path))
        .map(BufWriter::new)
        .and_then(|mut file| fill(&mut file).and(file.flush()));
    report(&match written {
        Ok(()) => format!("the {what} is in {} on {}", path.display(), crate::init::host_name()),
        Err(error) => format!("cannot write the {what} to {}: {error}", path.display()),
    });
}
