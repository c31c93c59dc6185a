//! `shoal task`: the parent of one rank under Slurm, which reports what that says and how it ends.

use std::io::Read;
use std::os::fd::AsFd;
use std::os::unix::net::UnixStream;
use std::process::Command;
use std::time::Duration;
use std::{env, io, thread};

use anyhow::{Context, Result};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::{FdFlags, fcntl_setfd, retry_on_intr};
use rustix::process::{Pid, WaitOptions, waitpid};
use shoal_os::process::with_signals_blocked;
use shoal_plan::Rank;
use shoal_pmi::pmi1::{Server, StatusChannel};
use signal_hook::consts::SIGCHLD;

use super::record::{Mark, Record};
use crate::launch::clock::Clock;
use crate::launch::limits::{LINGER, READ_BYTES, RECORD_RUNS, TICK, WITNESS_TIME};
use crate::launch::proxy::lines::Lines;
use crate::launch::proxy::session::{Request, Session};
use crate::launch::proxy::{exit_status, explain};
use crate::launch::wire::{Ending, Statement};

/// Runs `command` as this rank, and exits with its status. Slurm sends each signal to the rank too, so this process heeds none.
pub fn run_task(mut command: Command, rank: Rank) -> Result<u8> {
    let mark = Mark(env::var(Mark::VARIABLE).context("`shoal task` is for mpiexec to start")?);
    command.env_remove(Mark::VARIABLE);
    let (errors, their_errors) = io::pipe()?;
    let mut errors = Lines::new(errors)?;
    command.stderr(their_errors);
    with_signals_blocked(|| {
        let ending = attend(&mut command, rank, &mark, &mut errors).unwrap_or_else(|error| {
            super::say(explain(command.get_program(), &error));
            Ending::Exited(exit_status(&error))
        });
        drop(command); // It holds the pipe open.
        pass_on_rest(&mut errors, &mark);
        mark.send(&Record::Ended(rank, ending));
        if ending.status() > 128 {
            thread::sleep(WITNESS_TIME);
        }
        // Returning would let in the signals that are pending.
        std::process::exit(ending.status().into())
    })
}

/// Waits for what the rank has left running with its standard error, such as a filter. Slurm kills that when the tasks have ended.
fn pass_on_rest(errors: &mut Lines, mark: &Mark) {
    let (mut chunk, mut clock, mut waited) = (vec![0; READ_BYTES], Clock::start(), Duration::ZERO);
    while let Some(pipe) = errors.file().filter(|_| waited < LINGER) {
        let _ = poll(&mut [PollFd::new(&pipe, PollFlags::IN)], Timespec::try_from(TICK).ok().as_ref());
        mark.send_text(&errors.read(&mut chunk).unwrap_or_default());
        waited += clock.step();
    }
    mark.send_text(&errors.close());
}

fn attend(command: &mut Command, rank: Rank, mark: &Mark, errors: &mut Lines) -> io::Result<Ending> {
    let ((ours, theirs), (mut children, notifier)) = (UnixStream::pair()?, UnixStream::pair()?);
    signal_hook::low_level::pipe::register(SIGCHLD, notifier)?;
    shoal_os::launch::unblock(&[SIGCHLD]);
    fcntl_setfd(&theirs, FdFlags::empty())?;
    command.envs([StatusChannel::offer(theirs.as_fd())?]);
    shoal_os::launch::die_with_parent(command);
    shoal_os::launch::start_unblocked(command);
    let (mut session, mut server) = (Session::new(ours, 0)?, Server::new(String::new(), 0));
    let child = Pid::from_child(&command.spawn()?);
    if let [Ok(job), Ok(step), Ok(local)] = ["SLURM_JOB_ID", "SLURM_STEP_ID", "SLURM_LOCALID"].map(env::var)
        && local == "0"
    {
        mark.send(&Record::Began(format!("{job}.{step}")));
    }
    let mut chunk = vec![0; READ_BYTES];
    loop {
        // Looked at first, so that all that the rank has said is read before its end is reported.
        let ending = waitpid(Some(child), WaitOptions::NOHANG)?.and_then(|(_, status)| Ending::of(status));
        mark.send_text(&errors.read(&mut chunk).unwrap_or_default());
        for request in session.serve(&mut server, &mut chunk) {
            match request {
                Request::Note(Statement::Joined(process)) if process == rank => {}
                Request::Note(mut statement) => {
                    if let Statement::Aborted { recovered, .. } = &mut statement {
                        recovered.truncate(RECORD_RUNS);
                    }
                    mark.send(&Record::Said(rank, statement));
                }
                _ => {}
            }
        }
        if let Some(ending) = ending {
            return Ok(session.ending(ending));
        }
        let files = [children.as_fd()].into_iter().chain(session.file()).chain(errors.file());
        let mut watched: Vec<_> = files.map(|file| PollFd::from_borrowed_fd(file, PollFlags::IN)).collect();
        retry_on_intr(|| poll(&mut watched, None))?;
        if !watched[0].revents().is_empty() {
            let _notices = children.read(&mut chunk)?;
        }
    }
}
