//! `shoal --shoal-task`: the parent of one rank under Slurm, which reports what that writes and says, and how it ends.

use std::io::{PipeReader, Read};
use std::os::fd::{AsFd, BorrowedFd};
use std::os::unix::net::UnixStream;
use std::process::Command;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::{Duration, Instant};
use std::{env, io, iter, thread};

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::{FdFlags, fcntl_dupfd_cloexec, fcntl_setfd, ioctl_fionbio};
use rustix::process::{Pid, WaitOptions, getpid, kill_process, set_child_subreaper, wait};
use shoal::link::KEEPER_NAME;
use shoal_os::process::with_signals_blocked;
use shoal_os::sentinel::Sentinel;
use shoal_pmi::pmi1::{Server, StatusChannel};
use shoal_program::relay::Relay;

use super::record::Record;
use crate::launch::Program;
use crate::launch::clock::Clock;
use crate::launch::family::{self, Process};
use crate::launch::limits::{FIRST_UNSCRIPTED_FILE, LINGER, READ_BYTES, TASK_BEAT, TICK, WITNESS_TIME};
use crate::launch::proxy::session::{Request, Session};
use crate::launch::proxy::{exit_status, explain};
use crate::launch::signals::asks_to_end;
use crate::launch::wire::{Ending, Stream};

/// Runs `command` as a rank, and exits with its status. This process heeds no signal, and passes on those of Slurm's that the rank
/// has missed.
pub fn run_task(program: &Program, command: Command) -> ! {
    with_signals_blocked(|| {
        let mut pipes = Pipes { open: Vec::new(), chunk: vec![0; READ_BYTES] };
        let ending = attend(command, &mut pipes).unwrap_or_else(|error| {
            Record::Output(Stream::Errors, format!("shoal: {}\n", explain(program, &error)).into()).send();
            Ending::Exited(exit_status(&error))
        });
        Record::Ended(ending).send();
        if ending.is_crash() {
            pipes.outlast();
        }
        if ending.status() > 128 {
            thread::sleep(WITNESS_TIME);
        }
        // Returning would let in the signals that are pending.
        std::process::exit(ending.status().into())
    })
}

fn attend(mut command: Command, pipes: &mut Pipes) -> io::Result<Ending> {
    // Rust ignores this, which the rank must not inherit.
    signal_hook::flag::register(signal_hook::consts::SIGPIPE, Arc::new(AtomicBool::new(false)))?;
    let (sentinel, relay) = (Sentinel::of_task()?, Relay::start()?);
    relay.start_ignoring(&mut command);
    let (ours, theirs) = UnixStream::pair()?;
    let theirs = fcntl_dupfd_cloexec(theirs, FIRST_UNSCRIPTED_FILE)?;
    fcntl_setfd(&theirs, FdFlags::empty())?;
    command.envs([StatusChannel::offer(theirs.as_fd())?]).env_remove("SLURM_LABELIO");
    shoal_os::launch::die_with_parent(&mut command);
    shoal_os::launch::start_unblocked(&mut command);
    pipes.attach(&mut command)?;
    let (mut session, mut server) = (Session::new(ours, 0)?, Server::new(String::new(), 0));
    // Slurm may know a task's processes only by their descent.
    set_child_subreaper(Some(getpid()))?;
    let child = command.spawn();
    drop(command); // It holds the pipes open.
    let [job, step, tasks] =
        ["SLURM_JOB_ID", "SLURM_STEP_ID", "SLURM_STEP_NUM_TASKS"].map(|it| env::var(it).unwrap_or_default());
    Record::Began { name: format!("{job}.{step}"), tasks: tasks.parse().map_err(io::Error::other)? }.send();
    let child = Pid::from_child(&child?);
    session.note_start(child);
    let (mut next_beat, mut ending, mut is_asked_to_end) = (Instant::now(), None, false);
    loop {
        while let Some((signal, sender)) = relay.take() {
            is_asked_to_end |= asks_to_end(signal.as_raw());
            if let Some(sentinel) = sentinel.as_ref().filter(|it| it.has_missed(signal, sender)) {
                for member in family::descendants().iter().filter(|it| it.pid != sentinel.pid()) {
                    let _ = kill_process(member.pid, signal);
                }
            }
        }
        let keeps = || {
            let program = Process::find(session.wrapped().unwrap_or(child)).and_then(|it| it.again());
            program.is_some_and(|it| it.name == KEEPER_NAME)
        };
        if next_beat <= Instant::now() {
            next_beat = Instant::now() + TASK_BEAT;
            if ![child].into_iter().chain(session.wrapped()).filter_map(Process::find).any(|it| it.is_stopped)
            {
                Record::Runs.send();
                if keeps() {
                    Record::Keeps.send();
                }
                if session.has_only_wrapper() {
                    Record::WrapperRunsOn.send();
                }
            }
        }
        // Looked at first, so that all that the rank has said is read before its end is reported.
        for (pid, status) in iter::from_fn(|| wait(WaitOptions::NOHANG).ok()?) {
            ending = ending.or(Ending::of(status).filter(|_| pid == child));
        }
        // A signal may have ended the wrapper of a keeper that is saving.
        let ending = ending.filter(|_| !keeps());
        pipes.pass_on();
        if ending.is_some() {
            pipes.drain();
        }
        for request in session.serve(&mut server, &mut pipes.chunk) {
            match request {
                Request::Note(statement) => Record::Said(statement).send(),
                Request::Saving => Record::Saves.send(),
                Request::Barrier => Record::Starts.send(),
                // Slurm has no way back from the launcher to a task.
                Request::Flush => session.give_receipt(!is_asked_to_end),
                Request::Init(_) | Request::KeepsRetrying | Request::Unknown(_) => {}
            }
        }
        if let Some(ending) = ending {
            return Ok(session.ending(ending));
        }
        await_any(
            [relay.as_fd()].into_iter().chain(session.file()).chain(pipes.files()),
            next_beat - Instant::now(),
        );
    }
}

/// Those of the rank's two streams that have not ended.
struct Pipes {
    open: Vec<(Stream, PipeReader)>,
    chunk: Vec<u8>,
}

impl Pipes {
    fn attach(&mut self, command: &mut Command) -> io::Result<()> {
        let ((output, their_output), (errors, their_errors)) = (io::pipe()?, io::pipe()?);
        command.stdout(their_output).stderr(their_errors);
        let open = vec![(Stream::Output, output), (Stream::Errors, errors)];
        open.iter().try_for_each(|(_, pipe)| ioctl_fionbio(pipe, true))?;
        self.open = open;
        Ok(())
    }

    fn files(&self) -> impl Iterator<Item = BorrowedFd<'_>> {
        self.open.iter().map(|(_, pipe)| pipe.as_fd())
    }

    /// Reads each once.
    fn pass_on(&mut self) {
        self.open.retain_mut(|(stream, pipe)| {
            let Ok(bytes) = pipe.read(&mut self.chunk) else { return true };
            Record::Output(*stream, self.chunk[..bytes].to_vec()).send();
            bytes > 0
        });
    }

    /// The job may go on without this rank, and what that has left running has as long.
    fn outlast(&mut self) {
        while !self.open.is_empty() {
            await_any(self.files(), TASK_BEAT);
            self.pass_on();
        }
        Record::Drained.send();
    }

    /// Waits for what the rank has left running with one of them, such as a filter. Slurm kills that when the tasks have ended.
    fn drain(&mut self) {
        let mut waited = Duration::ZERO;
        while !self.open.is_empty() {
            if waited >= LINGER {
                return Record::Leftover.send();
            }
            // The time for which Slurm takes no output does not count.
            let (mut clock, before) = (Clock::start(), waited);
            await_any(self.files(), TICK);
            waited += clock.step();
            if before < TICK && waited >= TICK {
                Record::Lingers.send();
            }
            self.pass_on();
        }
    }
}

fn await_any<'a>(files: impl Iterator<Item = BorrowedFd<'a>>, timeout: Duration) {
    let mut watched: Vec<_> = files.map(|file| PollFd::from_borrowed_fd(file, PollFlags::IN)).collect();
    let _ = poll(&mut watched, Timespec::try_from(timeout).ok().as_ref());
}
