//! How a process ends other than by finalizing, so that no output is lost and the job's status is that of the cause.
//!
//! An abort goes: the report, the word to the other ranks, each rank's own output, and only then the launcher, which
//! may kill them all as soon as it hears. Each launcher finds the job's status in its own way: see [`Launcher`].

use std::io::Write;
use std::os::fd::AsFd;
use std::os::unix::process::ExitStatusExt;
use std::process::ExitStatus;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex, OnceLock, Weak};
use std::time::{Duration, Instant};
use std::{env, io, thread};

use rustix::fs::{FileType, fstat};
use rustix::io::ioctl_fionread;
use rustix::process::Signal;
use shoal_engine::Membership;
use shoal_os::gate::Lapse;
use shoal_os::process::{exit_now, extend_writer_timeout};
use shoal_os::socket::has_unread_output;
use shoal_pmi::pmi1::{Loss, Status, StatusChannel};
use shoal_pmi::{Bootstrap, STORE_PREFIX};
use shoal_program::exit;
use shoal_wire::Process;

use super::limits::{
    CONFIRM_BEFORE_ABORT_TIME, CONFIRM_IN_HASTE_TIME, LAST_WORDS_INTERVAL, LAST_WORDS_TIME, RELAY_TIME,
    SAVING_TIME, SLOWEST_SAVING_TIME, SPREAD_TIME,
};
use super::membership::Standing;
use super::{Runtime, report};
use crate::init::settings::{Join, Settings};
use crate::init::task::Task;
use crate::init::{holder, outlet, rank_monitor};
use crate::link;

/// The status of a process that ends because another has failed. It is the least, since Slurm reports the greatest.
pub const SURVIVOR_STATUS: i32 = 1;

static MEMBER: OnceLock<Member> = OnceLock::new();
/// The status of an abort that some thread has begun, and whether that had met a silence.
static ABORT: OnceLock<(i32, bool)> = OnceLock::new();
static LINE_NAMER: OnceLock<fn(&str)> = OnceLock::new();
static IS_FINALIZING: AtomicBool = AtomicBool::new(false);
static HAS_FINALIZED: AtomicBool = AtomicBool::new(false);
/// The job has gone on without this process, and its launcher would hold any status but 0 against the job.
static MUST_EXIT_WITH_0: AtomicBool = AtomicBool::new(false);
/// Finalizing has failed, and only this process's status can tell its launcher so.
static MUST_EXIT_WITH_FAILURE: AtomicBool = AtomicBool::new(false);
static ARE_ERRORS_FATAL: AtomicBool = AtomicBool::new(false);
static HAS_FOREIGN_LAUNCHER: AtomicBool = AtomicBool::new(false);

/// What an ending needs to know without the engine, whose lock it may never get.
struct Member {
    runtime: Weak<Runtime>,
    /// Such as `rank 3 on node n0`.
    name: String,
    processes: usize,
    launcher: Launcher,
    /// The way to the launcher of Shoal's that gives the job its status, if one does. That may be in front of Slurm.
    status_channel: Option<Mutex<StatusChannel>>,
    task: Option<Task>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Launcher {
    /// `shoal run` sees for itself which rank ended first, and whether that had finalized. On several
    /// machines, each machine's launcher hears of an abort from its own ranks.
    Shoal,
    /// Slurm answers an abort by killing the tasks, and then reports their 137 and not the code. So the tasks
    /// exit by themselves, and the abort is only for any that cannot. Also for any other launcher that serves PMIx.
    Slurm,
    /// Hydra kills all ranks as soon as one exits unannounced, and mixes their statuses. So it must hear of an abort
    /// first. Also for a job with no launcher.
    Other,
}

impl Launcher {
    fn of(pmi: &mut dyn Bootstrap) -> Self {
        let job_prefix = env::var("SLURM_JOB_ID").map(|job| job + ".");
        match pmi.store() {
            store if store.starts_with(STORE_PREFIX) => Self::Shoal,
            store if job_prefix.is_ok_and(|prefix| store.starts_with(&prefix)) => Self::Slurm,
            _ if pmi.is_pmix() => Self::Slurm,
            _ => Self::Other,
        }
    }
}

/// Who began an abort.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Origin {
    /// This process.
    Here,
    /// Another, which has told this one.
    Elsewhere,
}

/// Slurm lets ranks wait in start-up for one that has ended, so a launcher of Shoal's in front of it must know that they do.
pub(crate) fn tell_of_start(pmi: &mut dyn Bootstrap) {
    if Launcher::of(pmi) == Launcher::Slurm
        && let Some(mut channel) = StatusChannel::from_env()
    {
        channel.tell(Status::Starting);
    }
}

pub(crate) fn tell_of_end_of_start() {
    if MEMBER.get().is_some_and(|member| member.launcher == Launcher::Slurm) {
        tell(Status::Started);
    }
}

/// For a process that becomes a keeper after its start-up.
pub fn tell_of_keeping() {
    tell(Status::Keeping);
}

/// For a keeper that waits for the disk. A launcher of Shoal's does not kill it while it keeps saying so.
pub fn tell_of_saving() {
    tell(Status::Saving);
}

/// For a keeper whose model has started. The times of injected faults count from the first such word.
pub fn tell_of_models_start() {
    tell(Status::Started);
}

/// From now on a fatal signal saves the program's output, and an exit without finalizing is a failure.
pub(crate) fn watch(runtime: &Arc<Runtime>, process: Process, name: String, processes: usize) {
    let launcher = runtime.with_launcher(Launcher::of).unwrap_or(Launcher::Other);
    let mut status_channel = StatusChannel::from_env().filter(|_| launcher != Launcher::Other);
    // A launcher excuses a newcomer whose number it has not heard. Once the channel is shared, a word is dropped if it is busy.
    status_channel.iter_mut().for_each(|channel| channel.tell(Status::Joined(process)));
    MEMBER.get_or_init(|| Member {
        runtime: Arc::downgrade(runtime),
        name,
        processes,
        launcher,
        status_channel: status_channel.map(Mutex::new),
        task: Task::find(processes > 1),
    });
    exit::watch(on_exit, on_fatal_signal);
}

/// False if a launcher of Shoal's has asked the job to end, has lost some of its output, or cannot vouch for this process's in time.
pub fn await_output() -> bool {
    let channel = MEMBER.get().and_then(|member| member.status_channel.as_ref());
    channel.is_none_or(|channel| channel.lock().is_ok_and(|mut channel| channel.await_output()))
}

/// Returns whether a launcher of Shoal's has been told.
fn tell(status: Status) -> bool {
    let channel = MEMBER.get().and_then(|member| member.status_channel.as_ref()?.try_lock().ok());
    channel.map(|mut channel| channel.tell(status)).is_some()
}

/// Once a process has finalized, only its status shows whether it fails, and a wrapper may hide that.
fn tell_of_ending(status: u8) {
    if HAS_FINALIZED.load(Relaxed) {
        tell(Status::Ending(status));
    }
}

/// Returns whether the process is to end. A wrapper that reads only the first lines, as by `head`, has made no failure, and
/// the program may have yet to write its result.
fn on_broken_pipe() -> bool {
    let is_failure = !outlet::discard_unread_streams();
    if is_failure {
        exit::abandon_heap();
        tell_of_ending(128 + Signal::PIPE.as_raw() as u8);
    }
    is_failure
}

/// Stands in for `_exit`, which runs no exit handler.
pub fn exit_at_once(status: i32) -> ! {
    if !exit::is_watched() || !HAS_FINALIZED.load(Relaxed) {
        exit_now(status)
    }
    // The caller may be a signal handler.
    exit::abandon_heap();
    tell_of_ending(status as u8);
    if MUST_EXIT_WITH_FAILURE.load(Relaxed) {
        fail_wrapper();
        exit_now(abort_status(status))
    }
    exit_now(if MUST_EXIT_WITH_0.load(Relaxed) { 0 } else { status })
}

/// Ends a keeper as its model has ended.
pub fn pass_on(ending: ExitStatus) -> ! {
    let Some(signal) = ending.signal() else {
        let status = ending.code().unwrap_or(SURVIVOR_STATUS);
        on_exit(status as u8);
        exit_now(status)
    };
    tell_of_ending(128 + signal as u8);
    await_slower_ranks();
    shoal_program::relay::die_of(signal)
}

fn on_fatal_signal(signal: i32, is_request: bool) {
    link::note_ending(true);
    tell_of_ending(128 + signal as u8);
    if is_request {
        await_slower_ranks();
    } else {
        tell_of_crash(128 + signal as u8);
        name_line("crashed");
    }
}

/// The others may abort before this rank's wrapper has ended, and the job is to have the status of the first cause.
fn tell_of_crash(status: u8) {
    if status != 0 && !HAS_FINALIZED.load(Relaxed) {
        tell(Status::Ending(status));
    }
}

/// Has `namer` say where the program has crashed or exited. It is given the verb, in a process that is about to end.
pub fn name_lines_by(namer: fn(&str)) {
    LINE_NAMER.get_or_init(|| namer);
}

fn name_line(verb: &str) {
    if let Some(namer) = LINE_NAMER.get() {
        namer(verb);
    }
}

/// Hydra passes a request to end on to all ranks, and kills the rest when one has obeyed. So none does before all have
/// saved their output.
fn await_slower_ranks() {
    if let Some(member) = MEMBER.get().filter(|member| member.launcher == Launcher::Other)
        && let Some(mut pmi) = member.take_pmi()
    {
        pmi.last_fence(SLOWEST_SAVING_TIME);
        // Hydra would answer the socket's closing with SIGKILL, and give that as the job's status.
        std::mem::forget(pmi);
    }
}

/// Has the launcher end the job before it has started. An exit would not do: a wrapper may hide its status, and the launcher let the others wait.
pub(crate) fn refuse_to_start(mut pmi: Box<dyn Bootstrap>, reason: &str) -> ! {
    report(reason);
    exit::begin(SURVIVOR_STATUS);
    exit::save_output();
    wait_until_read();
    pmi.abort(SURVIVOR_STATUS);
    pmi.await_end();
    exit_now(SURVIVOR_STATUS)
}

/// Says that this process cannot talk to its launcher, and so cannot learn when its last words have been passed on.
pub(crate) fn note_foreign_launcher() {
    HAS_FOREIGN_LAUNCHER.store(true, Relaxed);
}

/// The exit status for an abort's code. A status keeps only eight bits, and an aborted job is never a success.
pub fn abort_status(code: i32) -> i32 {
    if code as u8 == 0 { 1 } else { code }
}

/// Says whether any error ends the job, so that it could not outlive this process.
pub fn set_errors_fatal(are_fatal: bool) {
    ARE_ERRORS_FATAL.store(are_fatal, Relaxed);
    exit::hide_crash(!are_fatal);
    listen_if_codes_are_wanted();
}

/// A restartable model that has asked for error codes is to get one at a fault, before its keeper ends it.
pub(crate) fn listen_if_codes_are_wanted() {
    if link::is_restartable() && !are_errors_fatal() {
        link::listen_for_faults();
    }
}

/// `None` unless this process is in a job.
pub(crate) fn with_engine<T>(work: impl FnOnce(&mut super::RealEngine) -> T) -> Option<T> {
    Some(MEMBER.get()?.runtime.upgrade()?.with(work))
}

/// Revokes every communicator that this process shares with another.
pub(crate) fn revoke_all() {
    with_engine(|engine| engine.revoke_all());
}

/// False once the program has asked for error codes, on any object.
pub fn are_errors_fatal() -> bool {
    ARE_ERRORS_FATAL.load(Relaxed)
}

/// Comes before finalizing. From then on the other ranks may finish well though this one crashes.
pub(crate) fn prepare_to_finalize(runtime: &Runtime) {
    IS_FINALIZING.store(true, Relaxed);
    if let Some(task) = MEMBER.get().and_then(|member| member.task).filter(|task| task.hides_crashes)
        && speaks_for_the_job(runtime)
    {
        rank_monitor::watch_the_end(task.lever);
    }
    rank_monitor::dismiss();
}

/// A process that was left out does not, and nor does an idle spare.
fn speaks_for_the_job(runtime: &Runtime) -> bool {
    runtime.with(|engine| !engine.is_evicted() && engine.world().is_some())
}

/// Tells the launcher what finalizing has shown, which the ranks' statuses do not: that the job has failed, or which processes it has
/// finished without.
pub(crate) fn report_outcome(runtime: &Runtime, has_succeeded: bool) {
    if !speaks_for_the_job(runtime) {
        return;
    }
    if !has_succeeded {
        return MUST_EXIT_WITH_FAILURE.store(!tell(Status::Failed), Relaxed);
    }
    let excused = runtime.with(|engine| engine.excused());
    tell(Status::Finished(&excused));
    if MEMBER.get().is_none_or(|member| member.launcher != Launcher::Shoal) {
        list_excused(&excused, runtime.with_launcher(|pmi| pmi.size()).unwrap_or(1));
    }
}

/// Tells the launcher which processes the job goes on without.
#[cold]
pub(super) fn report_losses(engine: &super::RealEngine) {
    // From then on the channel must be free for the outcome.
    if !IS_FINALIZING.load(Relaxed) {
        let (mut failed, mut recovered) = (engine.failed(shoal_wire::CommId::JOB), engine.excused());
        recovered.retain(|process| failed.contains(process));
        tell(Status::Lost(Loss::Recovered, &recovered));
        failed.sort_unstable();
        tell(Status::Lost(Loss::Failed, &failed));
        tell(Status::Lost(Loss::LeftOut, &engine.left_out()));
    }
}

/// For an idle spare, which the launcher is to end if the working ranks obey that request after all.
pub(crate) fn report_ignored_request() {
    tell(Status::IgnoredRequest);
}

/// Comes before an abort, which is not to get the status of a crash that the job has recovered from.
pub(super) fn report_recovered(processes: &[Process]) {
    tell(Status::Recovered(processes));
}

/// Writes `SHOAL_EXCUSED` for a batch script, since its launcher reports the worst status of any process. The first to come does it for all.
/// A newcomer does not, since its launcher has other processes under those numbers.
fn list_excused(excused: &[Process], launched: usize) {
    let Ok(Settings { excused: Some(path), join: Join::Off, .. }) = Settings::from_env() else {
        return;
    };
    let lines: String = excused.iter().filter(|&&it| it < launched).map(|it| format!("{it}\n")).collect();
    if let Err(cause) = std::fs::File::create_new(&path).and_then(|mut file| file.write_all(lines.as_bytes()))
        && cause.kind() != io::ErrorKind::AlreadyExists
    {
        report(&format!("cannot write {}: {cause}", path.display()));
    }
}

/// Tells the launcher that this process ends in good order. Hydra kills or signals the other ranks when one ends without
/// that. If it `is_evicted`, the others have gone on without it, and its status is not to become theirs.
pub(super) fn take_leave(pmi: Option<Box<dyn Bootstrap>>, is_evicted: bool) {
    HAS_FINALIZED.store(true, Relaxed);
    shoal_os::warden::kill_stopped();
    shoal_os::private_socket::remove_files();
    if MEMBER.get().is_some_and(|member| member.status_channel.is_some()) {
        exit::watch_broken_pipes(on_broken_pipe);
    }
    let Some(pmi) = pmi else { return };
    let is_shoal_run = MEMBER.get().is_some_and(|member| member.launcher == Launcher::Shoal);
    if is_evicted && is_shoal_run {
        pmi.withdraw();
    } else {
        let is_told = is_shoal_run || tell(if is_evicted { Status::Withdraw } else { Status::Finalize });
        MUST_EXIT_WITH_0.store(is_evicted && !is_told, Relaxed);
        if let Some(socket) = pmi.finalize() {
            // If the socket cannot be handed on, it closes here.
            let _ = holder::hand_on(socket);
        }
    }
}

/// Ends this process alone. The program's exit handlers are skipped, since they may call MPI.
pub fn leave(status: i32) -> ! {
    let status = if MUST_EXIT_WITH_0.load(Relaxed) { 0 } else { status };
    exit::begin(status);
    shoal_os::warden::kill_stopped();
    exit::save_output();
    wait_until_read();
    if HAS_FOREIGN_LAUNCHER.load(Relaxed) {
        thread::sleep(RELAY_TIME);
    }
    if MUST_EXIT_WITH_FAILURE.load(Relaxed) {
        fail_wrapper();
    }
    exit_now(status)
}

/// Ends this process alone, whose other threads may be held at the gate. It saves no output, since its files may be another's by now.
pub(super) fn leave_at_gate(lapse: Lapse) -> ! {
    if let Some(member) = MEMBER.get() {
        let why = match lapse {
            Lapse::Evicted => "the job has gone on without it",
            Lapse::Overdue => "it has heard no majority of the job for SHOAL_OUTAGE_DEADLINE",
        };
        // A thread that is held may have the lock of standard error.
        let _ =
            rustix::io::write(io::stderr(), format!("shoal: {} ends, since {why}\n", member.name).as_bytes());
        take_leave(member.take_pmi(), lapse == Lapse::Evicted);
    }
    exit_now(if MUST_EXIT_WITH_0.load(Relaxed) { 0 } else { SURVIVOR_STATUS })
}

fn fail_wrapper() {
    if let Some(wrapper) = MEMBER.get().and_then(Member::wrapper) {
        wrapper.lever.pull("MPI_Finalize has failed");
    }
}

/// This process's part in an abort, once it has told whom it can. It does not use the engine. If it
/// `has_met_silence`, some rank may never answer, and there is little left of the 10 s to wait for it.
pub(super) fn abort(status: i32, origin: Origin, has_met_silence: bool) -> ! {
    let start = Instant::now();
    link::note_ending(origin == Origin::Here);
    let _ = ABORT.set((status, has_met_silence));
    if !has_met_silence {
        extend_writer_timeout();
    }
    exit::begin(status);
    exit::save_output();
    wait_until_read();
    let Some(member) = MEMBER.get() else { exit_now(status) };
    let is_told = member.launcher == Launcher::Slurm && tell(Status::Abort(status));
    let is_last = member.launcher == Launcher::Slurm && origin == Origin::Here;
    if member.processes > 1 {
        let spread = if is_last { SPREAD_TIME } else { Duration::ZERO };
        thread::sleep((SAVING_TIME + spread).saturating_sub(start.elapsed()));
    }
    if let Some(task) = member.task.filter(|task| task.hides_aborts && origin == Origin::Here) {
        task.lever.pull("the job was aborted");
    }
    if let Some(mut pmi) = member.take_pmi() {
        match member.launcher {
            Launcher::Shoal => pmi.abort(status),
            // Slurm would drop the output that is on its way. Shoal's launcher ends the step once it has that.
            Launcher::Slurm if is_last && !is_told => {
                pmi.abort(status);
                wait_while(|| has_unread_output(&pmi));
                // A wrapper may hide this process's status, but not Slurm's kill.
                if env::var("SLURM_TASK_PID").is_ok_and(|task| task != std::process::id().to_string()) {
                    pmi.await_end();
                }
            }
            Launcher::Slurm => {}
            Launcher::Other => {
                // Hydra kills at once, so all must have saved their output by then.
                if member.processes > 1 && !has_met_silence {
                    pmi.last_fence(SLOWEST_SAVING_TIME);
                }
                pmi.abort(status);
                pmi.await_end();
            }
        }
    } else if member.launcher == Launcher::Other && member.processes > 1 {
        // This process is still in start-up and cannot tell Hydra, which must hear from another before it
        // sees this exit.
        thread::sleep(SLOWEST_SAVING_TIME + shoal_pmi::limits::FAREWELL);
    }
    exit_now(status)
}

/// Runs after the program's own exit handlers.
fn on_exit(status: u8) {
    link::stop_if_doomed();
    link::note_ending(true);
    if let Some(member) = MEMBER.get().filter(|_| !HAS_FINALIZED.load(Relaxed)) {
        exit_unfinalized(member, status);
    }
    tell_of_ending(status);
    if status != 0 && MUST_EXIT_WITH_0.load(Relaxed) {
        leave(0);
    }
    if let Some(member) = MEMBER.get().filter(|_| MUST_EXIT_WITH_FAILURE.load(Relaxed))
        && (status == 0 || member.wrapper().is_some())
    {
        report(&format!("MPI_Finalize failed for {}, so the job has failed", member.name));
        leave(i32::from(status).max(SURVIVOR_STATUS));
    }
}

fn exit_unfinalized(member: &Member, status: u8) {
    let failure = i32::from(status).max(SURVIVOR_STATUS);
    exit::begin(failure);
    let runtime = member.runtime.upgrade();
    let standing = runtime.as_deref().and_then(standing);
    if let Some(Standing { membership: Membership::LeftOut, is_evicted }) = standing {
        return take_leave(member.take_pmi(), is_evicted);
    }
    tell_of_crash(status);
    name_line("exited");
    if member.launcher == Launcher::Shoal {
        return;
    }
    report(&format!("{} exited with status {status} without calling MPI_Finalize", member.name));
    if member.launcher == Launcher::Other {
        take_over_abort();
    }
    let is_job_doomed = member.launcher == Launcher::Other && ARE_ERRORS_FATAL.load(Relaxed);
    let is_member = standing.is_some_and(|standing| standing.membership == Membership::Member);
    match runtime {
        // Unlike the launcher's kill, an abort keeps this status and the other ranks' output.
        Some(runtime) if is_job_doomed && is_member => {
            // A thread that has since crashed or begun to leave keeps the lock, and waits for this one.
            let deadline = Instant::now() + CONFIRM_BEFORE_ABORT_TIME;
            while Instant::now() < deadline {
                if let Some(mut state) = runtime.lock.enter_within(LAST_WORDS_INTERVAL) {
                    runtime.abort_with(&mut state, failure);
                }
                take_over_abort();
            }
            leave(failure)
        }
        _ if status == 0 => leave(failure),
        _ => wait_until_read(),
    }
}

/// For the thread that is ending the process. Another that has begun an abort leaves it to this one, and keeps the engine's lock.
fn take_over_abort() {
    if let Some(&(status, has_met_silence)) = ABORT.get() {
        abort(status, Origin::Elsewhere, has_met_silence);
    }
}

/// None if the engine cannot be had. Its lock may be this very thread's, if a signal handler has called `exit`.
fn standing(runtime: &Runtime) -> Option<Standing> {
    let mut answer = None;
    wait_while(|| {
        answer = runtime.lock.try_enter().map(|mut state| state.await_standing(CONFIRM_IN_HASTE_TIME));
        answer.is_none() && ABORT.get().is_none()
    });
    answer
}

impl Member {
    /// What might hide even this process's exit status.
    fn wrapper(&self) -> Option<&Task> {
        self.task.as_ref().filter(|task| task.is_wrapper)
    }

    /// Takes the connection to the launcher. `None` also if start-up is still talking to the launcher.
    fn take_pmi(&self) -> Option<Box<dyn Bootstrap>> {
        self.runtime.upgrade()?.launcher.try_lock().ok()?.take()
    }
}

/// Hydra ends a job as soon as it hears of an abort or an exit, and drops what is still in the ranks' pipes.
fn wait_until_read() {
    wait_while(|| is_unread_pipe(io::stderr()) || is_unread_pipe(io::stdout()));
}

fn wait_while(mut holds: impl FnMut() -> bool) {
    let deadline = Instant::now() + LAST_WORDS_TIME;
    while holds() && Instant::now() < deadline {
        thread::sleep(LAST_WORDS_INTERVAL);
    }
}

fn is_unread_pipe(stream: impl AsFd) -> bool {
    fstat(&stream).is_ok_and(|stat| FileType::from_raw_mode(stat.st_mode) == FileType::Fifo)
        && ioctl_fionread(&stream).is_ok_and(|bytes| bytes > 0)
}
