//! What the starter runs on each node, and the launcher that this runs.

use std::ffi::OsString;
use std::fs::File;
use std::io::{self, Read, Write};
use std::net::TcpStream;
use std::os::fd::AsRawFd;
use std::os::unix::process::{CommandExt, ExitStatusExt};
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::sync::Arc;
use std::sync::mpsc::{self, RecvTimeoutError, SyncSender};
use std::time::Duration;
use std::{env, thread};

use anyhow::{Context, Result, bail};
use rustix::io::{FdFlags, fcntl_setfd};
use rustix::process::{Pid, kill_process};
use shoal::init::settings::Settings;
use shoal_os::process::with_signals_blocked;

use super::{Instruction, Order, Report, SECRET_FILE, input};
use crate::launch::limits::{CALL_TIMEOUT, READ_BYTES, TICK};
use crate::launch::machines::channel::{self, Channel, Half};
use crate::launch::proxy::lines::Unfinished;
use crate::launch::supervisor::EXCUSED_NODES;
use crate::launch::wire::{Ending, Stream};

/// These make this program an agent or a machine's launcher, under whatever name it was installed.
pub const AGENT: &str = "--shoal-agent";
pub const MACHINE: &str = "--shoal-machine";

/// How often it tells the head that its machine is not frozen.
const BEAT: Duration = Duration::from_secs(1);

/// The variables that describe a node or a task. Where the starter has set one, it stays.
const LOCAL: [&str; 8] = [
    "PBS_",
    "LSB_",
    "LSF_PM_",
    "HOSTNAME",
    "TMPDIR",
    "CUDA_VISIBLE_DEVICES",
    "ROCR_VISIBLE_DEVICES",
    "KRB5CCNAME",
];

/// The words are the folder and the machine's index. A batch system signals every process of a job, and this one heeds none.
pub fn run_agent(words: &[OsString]) -> Result<u8> {
    let [folder, machine] = words else { bail!("`shoal {AGENT}` is for mpiexec to start") };
    with_signals_blocked(|| attend(Path::new(folder), machine.to_string_lossy().parse()?))
}

fn attend(folder: &Path, machine: usize) -> Result<u8> {
    let (order, secret) = (Order::read(folder)?, channel::read_secret(&folder.join(SECRET_FILE))?);
    let Channel { mut sending, mut receiving } = TcpStream::connect(&order.head)
        .and_then(|stream| Channel::call(stream, &secret, CALL_TIMEOUT))
        .and_then(Channel::without_timeouts)
        .with_context(|| format!("{} cannot reach mpiexec at {}", shoal::init::host_name(), order.head))?;
    let own_port =
        || super::listen(&Settings::from_variables(order.environment.iter().cloned())?, &order.machines[0].0);
    let reserved = (machine == 0).then(own_port).transpose()?;
    sending.send(&Report::Here { machine, rendezvous: reserved.as_ref().map(|it| it.1.clone()) })?;
    // Anything else says that the job is to end before it has begun.
    let Instruction::Meet(rendezvous) = receiving.receive()? else { return Ok(1) };
    drop(reserved);

    let ending = match start(&order, folder, machine, &rendezvous) {
        Ok((launcher, excused)) => relay(launcher, excused, &mut sending, receiving)?,
        Err(error) => {
            let (host, directory) = (shoal::init::host_name(), order.directory.display());
            let line = format!("shoal: cannot start in {directory} on {host}: {error}\n");
            sending.send(&Report::Output(Stream::Errors, line.into()))?;
            Report::Refused
        }
    };
    sending.send(&ending)?;
    // The head closes the connection once it has all. To close it first could discard what is still on its way.
    let _ = io::copy(&mut &*sending.stream, &mut io::sink());
    Ok(0)
}

/// Also returns the pipe on which that launcher names the machines that the job has done without.
fn start(
    order: &Order,
    folder: &Path,
    machine: usize,
    rendezvous: &str,
) -> io::Result<(Child, io::PipeReader)> {
    let (excused, theirs) = io::pipe()?;
    fcntl_setfd(&theirs, FdFlags::empty())?;
    let is_local =
        |name: &OsString| LOCAL.iter().any(|it| name.as_encoded_bytes().starts_with(it.as_bytes()));
    let mut command = Command::new(env::current_exe()?);
    command.arg(MACHINE).arg(folder).args([
        &machine.to_string(),
        rendezvous,
        &theirs.as_raw_fd().to_string(),
    ]);
    command
        .env_clear()
        .envs(order.environment.iter().cloned())
        .envs(env::vars_os().filter(|it| is_local(&it.0)));
    command.current_dir(&order.directory).stdout(Stdio::piped()).stderr(Stdio::piped()).process_group(0);
    if machine == 0 && order.sends_input {
        let file = order.input_file.as_ref().and_then(input::InputFile::open);
        command.stdin(file.map_or_else(Stdio::piped, Stdio::from));
    }
    shoal_os::launch::die_with_parent(&mut command);
    shoal_os::launch::start_unblocked(&mut command);
    Ok((command.spawn()?, excused))
}

/// Passes on the launcher's output, and the head's signals and input, and returns the last report.
fn relay(
    mut launcher: Child,
    mut excused: io::PipeReader,
    sending: &mut Half,
    mut receiving: Half,
) -> Result<Report> {
    let (reports, inbox) = mpsc::sync_channel(0);
    let reports = Arc::new(reports);
    let pieces = launcher.stdin.take().map(|pipe| input::feed(pipe, Arc::downgrade(&reports)));
    forward(launcher.stdout.take().expect("it is a pipe"), Stream::Output, reports.clone());
    forward(launcher.stderr.take().expect("it is a pipe"), Stream::Errors, reports);
    // The launcher is not waited for before its streams have ended, and nothing is signalled after that.
    let (pid, (running, has_ended)) = (Pid::from_child(&launcher), mpsc::channel::<()>());
    thread::spawn(move || {
        loop {
            match (receiving.receive(), &pieces) {
                (Ok(Instruction::Signal(signal)), _) => {
                    let is_running = has_ended.try_recv() == Err(mpsc::TryRecvError::Empty);
                    let _ = shoal_os::launch::signal(signal)
                        .filter(|_| is_running)
                        .map(|signal| kill_process(pid, signal));
                }
                (Ok(Instruction::Input(piece)), Some(pieces)) => _ = pieces.send(piece),
                _ => break,
            }
        }
        // The launcher dies with this process, and its proxies then kill the ranks.
        std::process::exit(0)
    });
    loop {
        match inbox.recv_timeout(BEAT) {
            Ok(report) => sending.send(&report)?,
            Err(RecvTimeoutError::Timeout) if is_stopped(pid) => thread::sleep(TICK),
            Err(RecvTimeoutError::Timeout) => sending.send(&Report::Runs)?,
            Err(RecvTimeoutError::Disconnected) => break,
        }
    }
    drop(running);
    let outcome = launcher.wait()?;
    let status =
        outcome.signal().map_or(outcome.code().unwrap_or(1) as u8, |signal| Ending::Killed(signal).status());
    let mut bytes = Vec::new();
    excused.read_to_end(&mut bytes)?;
    Ok(match postcard::from_bytes(&bytes) {
        Err(_) if status == crate::MISUSE => Report::Refused,
        excused => Report::Ended { status, excused: excused.unwrap_or_default() },
    })
}

fn is_stopped(launcher: Pid) -> bool {
    crate::launch::family::Process::find(launcher).is_some_and(|it| it.is_stopped)
}

/// Sends whole lines, since the head prints other machines' between them.
fn forward(mut pipe: impl Read + Send + 'static, stream: Stream, reports: Arc<SyncSender<Report>>) {
    thread::spawn(move || {
        let (mut chunk, mut unfinished) = (vec![0; READ_BYTES], Unfinished::default());
        while let Ok(bytes @ 1..) = pipe.read(&mut chunk) {
            if let Some(lines) = unfinished.add(&chunk[..bytes]) {
                let _ = reports.send(Report::Output(stream, lines));
            }
        }
        let _ = reports.send(Report::Output(stream, unfinished.take()));
    });
}

/// The words are those that [`start`] gives.
pub fn run_machine(words: &[OsString]) -> Result<u8> {
    let [folder, machine, rendezvous, excused] = words else {
        bail!("`shoal {MACHINE}` is for mpiexec to start")
    };
    let excused = excused.to_string_lossy().parse()?;
    shoal_os::launch::keep_from_children(excused);
    let mut excused = File::from(shoal_os::launch::inherited(excused)?);
    let Order { mut options, programs, machines, .. } = Order::read(Path::new(folder))?;
    let (_, processes) = machines[machine.to_string_lossy().parse::<usize>()?];
    let own = [
        ("-n", processes.to_string().into()),
        ("--machines", machines.len().to_string().into()),
        ("--machine", machine.clone()),
        ("--rendezvous", rendezvous.clone()),
        ("--secret-file", Path::new(folder).join(SECRET_FILE).into()),
        // All launchers are started at once.
        ("--rendezvous-deadline", "90s".into()),
        // The folder's name is new for each launch.
        ("--job", folder.clone()),
    ];
    options.extend(own.into_iter().flat_map(|(name, value)| [name.into(), value]));
    let status = crate::mpiexec::run_as_machine(options, programs)?;
    excused.write_all(&channel::encode(EXCUSED_NODES.get().unwrap_or(&Vec::new())))?;
    Ok(status)
}
