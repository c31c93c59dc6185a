//! `mpiexec` itself, which starts the agents, prints their output, passes on signals, and decides the status.

use std::collections::BTreeSet;
use std::ffi::OsString;
use std::fs::{self, OpenOptions, Permissions};
use std::io::{self, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::os::unix::fs::{OpenOptionsExt, PermissionsExt};
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, Sender};
use std::time::Duration;
use std::{env, iter};

use anyhow::{Context, Result, ensure};
use shoal::directory::Secret;
use shoal::init::settings::Settings;
use shoal::progress::ending::SURVIVOR_STATUS;
use shoal_os::process::thread_with_stack;
use signal_hook::consts::{SIGPIPE, SIGTERM, SIGTSTP};
use tempfile::TempDir;

use super::{AGENT, Instruction, ORDER_FILE, Order, Report, SECRET_FILE, Starter, input};
use crate::hosts::{Host, Hosts};
use crate::launch::clock::Clock;
use crate::launch::console::{self, say};
use crate::launch::limits::{RESERVED_FILES, SAVING_GRACE, STACK_BYTES, TICK};
use crate::launch::machines::channel::{self, Channel, Half};
use crate::launch::wire::Ending;
use crate::launch::{Program, capacity, signals};

/// How long a machine may be silent, once all that are not have ended, and are at least half.
/// Slurm's frozen tasks have as long.
const FROZEN_TIMEOUT: Duration = Duration::from_secs(30);
/// How long the starters may take over all nodes.
const START_TIMEOUT: Duration = Duration::from_secs(600);

enum Event {
    Here { machine: usize, rendezvous: Option<String>, sending: Half },
    Heard(usize),
    Ended { machine: usize, status: u8, excused: Vec<usize> },
    Refused(usize),
    Lost(usize),
    Signal(i32),
    WantsInput,
    Input(io::Result<Vec<u8>>),
    Unwritable(io::Error),
    Flushed,
}

struct Machine {
    name: String,
    starter: Child,
    /// Once its agent has called.
    sending: Option<Half>,
    silent_for: Duration,
    has_ended: bool,
}

struct Head {
    machines: Vec<Machine>,
    rendezvous: Option<String>,
    has_begun: bool,
    /// The machines that have not ended well, with their statuses, in order. One that was lost has none.
    failures: Vec<(usize, Option<u8>)>,
    excused: BTreeSet<usize>,
    /// A status that overrides those of the machines.
    verdict: Option<u8>,
    /// Asks for the next piece of standard input, if that has to be sent.
    input: Option<Sender<()>>,
    has_timeouts: bool,
    outage_deadline: Duration,
}

/// Runs so many processes on each host as it has slots, and returns the job's exit status.
pub fn run_on_hosts(
    starter: &Starter,
    hosts: &Hosts,
    options: Vec<OsString>,
    programs: Vec<Program>,
    environment: Vec<(OsString, OsString)>,
) -> Result<u8> {
    let settings = Settings::from_variables(environment.iter().cloned())?;
    ensure!(
        capacity::allow_files(RESERVED_FILES + hosts.0.len())?,
        "so many nodes need more open files; raise `ulimit -Hn`"
    );
    let own_name = hosts.0.iter().find(|it| it.is_this_machine()).map_or("localhost", |it| &it.name);
    let (listener, head) = super::listen(&settings, own_name)?;
    let machines = hosts.0.iter().map(|host| (host.name.clone(), host.slots)).collect();
    let sends_input = !hosts.0[0].is_this_machine() && console::input_bytes() != Some(0);
    let directory = env::current_dir()?;
    let input_file = input::InputFile::of_this_process();
    let folder =
        leave(&Order { head, directory, environment, options, programs, machines, sends_input, input_file })?;

    let (events, inbox) = mpsc::channel();
    signals::relay(events.clone(), Event::Signal)?;
    console::open(events.clone(), Event::Unwritable)?;
    let (secret, sender) = (channel::read_secret(&folder.path().join(SECRET_FILE))?, events.clone());
    thread_with_stack(STACK_BYTES).spawn(move || take_calls(&listener, &secret, &sender))?;
    let start = |(index, host)| start_agent(starter, host, index, folder.path());
    let sender = events.clone();
    let deliver = move |piece| _ = sender.send(Event::Input(piece));
    let mut head = Head {
        input: sends_input.then(console::input).transpose()?.map(|it| input::read_on_demand(it, deliver)),
        machines: hosts.0.iter().enumerate().map(start).collect::<Result<_>>()?,
        rendezvous: None,
        has_begun: false,
        failures: Vec::new(),
        excused: BTreeSet::new(),
        verdict: None,
        has_timeouts: settings.timeouts,
        outage_deadline: settings.outage_deadline,
    };
    head.watch(&inbox, starter);
    Ok(head.wind_up(&events, &inbox))
}

/// Writes the order and a secret where only this user can read them. The working folder may be a node's own disk, so it is the second choice.
fn leave(order: &Order) -> Result<TempDir> {
    let write = |folder: &Path| {
        let mut builder = tempfile::Builder::new();
        let folder =
            builder.prefix(".shoal-launch-").permissions(Permissions::from_mode(0o700)).tempdir_in(folder)?;
        for (name, bytes) in
            [(SECRET_FILE, Secret::random()?.expose().to_vec()), (ORDER_FILE, channel::encode(order))]
        {
            let mut file =
                OpenOptions::new().write(true).create_new(true).mode(0o600).open(folder.path().join(name))?;
            file.write_all(&bytes).and_then(|()| file.sync_all())?;
        }
        io::Result::Ok(folder)
    };
    let home = env::var_os("HOME").and_then(|home| write(&fs::canonicalize(home).ok()?).ok());
    home.map_or_else(|| write(&order.directory), Ok).context(
        "cannot write in your home folder or in this one, where the other nodes would read what to run",
    )
}

fn start_agent(starter: &Starter, host: &Host, index: usize, folder: &Path) -> Result<Machine> {
    let words = [env::current_exe()?.into_os_string(), AGENT.into(), folder.into(), index.to_string().into()];
    let is_here = host.is_this_machine();
    let mut command = if is_here { Command::new(&words[0]) } else { starter.command(&host.name) };
    let is_plain =
        |byte: &u8| byte.is_ascii_alphanumeric() || b"/._-+@:,=".contains(byte) || !byte.is_ascii();
    if let Some(word) = words.iter().find(|word| !is_here && !word.as_encoded_bytes().iter().all(is_plain)) {
        anyhow::bail!(
            "{} may pass `{}` to a shell; use a folder without spaces or such signs",
            starter.name,
            word.display()
        );
    }
    command.args(&words[is_here.into()..]).process_group(0);
    command.stdin(if index == 0 && is_here { console::input()?.into() } else { Stdio::null() });
    shoal_os::launch::die_with_parent(&mut command);
    let starter = command.spawn().with_context(|| format!("cannot run {}", starter.name))?;
    Ok(Machine {
        name: host.name.clone(),
        starter,
        sending: None,
        silent_for: Duration::ZERO,
        has_ended: false,
    })
}

/// A caller that does not know the secret costs a thread until its call times out.
fn take_calls(listener: &TcpListener, secret: &Secret, events: &Sender<Event>) {
    for call in listener.incoming() {
        let (secret, events) = (secret.clone(), events.clone());
        if call
            .and_then(|stream| thread_with_stack(STACK_BYTES).spawn(move || hear(stream, &secret, &events)))
            .is_err()
        {
            std::thread::sleep(TICK);
        }
    }
}

fn hear(stream: TcpStream, secret: &Secret, events: &Sender<Event>) -> Option<()> {
    let Channel { sending, mut receiving } =
        Channel::answer(Arc::new(stream), secret).ok()?.without_timeouts().ok()?;
    let Report::Here { machine, rendezvous } = receiving.receive().ok()? else { return None };
    events.send(Event::Here { machine, rendezvous, sending }).ok()?;
    let last = loop {
        match receiving.receive() {
            Ok(Report::Output(stream, bytes)) => {
                // A slow reader holds up the ranks, as it does on one machine.
                let (written, receipt) = mpsc::channel::<()>();
                console::forward(machine, stream, bytes);
                console::when_written(move || drop(written));
                let _ = receipt.recv();
            }
            Ok(Report::WantsInput) => events.send(Event::WantsInput).ok()?,
            Ok(Report::Runs) => {}
            Ok(Report::Refused) => break Event::Refused(machine),
            Ok(Report::Ended { status, excused }) => break Event::Ended { machine, status, excused },
            Ok(Report::Here { .. }) | Err(_) => break Event::Lost(machine),
        }
        events.send(Event::Heard(machine)).ok()?;
    };
    let _ = receiving.stream.shutdown(Shutdown::Both);
    events.send(last).ok()
}

/// How long the machines that are `left` may all be silent. If they are most of the job, that has gone on without the others,
/// and is now in an outage.
fn patience(left: usize, machines: usize, outage_deadline: Duration) -> Duration {
    if left == machines {
        Duration::MAX
    } else if 2 * left > machines {
        outage_deadline.saturating_add(FROZEN_TIMEOUT)
    } else {
        FROZEN_TIMEOUT
    }
}

impl Head {
    fn watch(&mut self, inbox: &Receiver<Event>, starter: &Starter) {
        let (mut clock, mut since_look) = (Clock::start(), Duration::ZERO);
        while (self.has_begun || self.verdict.is_none()) && !self.machines.iter().all(|it| it.has_ended) {
            if let Ok(event) = inbox.recv_timeout(TICK) {
                self.note(event);
            }
            since_look += clock.step();
            if since_look < TICK {
                continue;
            }
            let time = if console::is_writing() { Duration::ZERO } else { since_look };
            self.machines.iter_mut().for_each(|it| it.silent_for += time);
            since_look = Duration::ZERO;
            if self.has_begun { self.give_up_on_frozen() } else { self.look_for_absentees(starter) }
        }
    }

    fn note(&mut self, event: Event) {
        match event {
            Event::Here { machine, rendezvous, sending } => {
                self.machines[machine].sending = Some(sending);
                self.rendezvous = self.rendezvous.take().or(rendezvous);
                if let Some(rendezvous) =
                    self.rendezvous.take_if(|_| self.machines.iter().all(|it| it.sending.is_some()))
                {
                    self.has_begun = true;
                    self.machines.iter_mut().for_each(|it| it.silent_for = Duration::ZERO);
                    self.instruct(&Instruction::Meet(rendezvous));
                }
            }
            Event::Heard(machine) => self.machines[machine].silent_for = Duration::ZERO,
            Event::Ended { machine, status, excused } => {
                self.excused.extend(excused);
                self.end(machine, Some(status));
            }
            Event::Refused(machine) => {
                self.end(machine, Some(crate::MISUSE));
                self.verdict.get_or_insert(crate::MISUSE);
                self.instruct(&Instruction::Signal(SIGTERM));
            }
            Event::Lost(machine) => self.end(machine, None),
            Event::Signal(signal) if !self.has_begun => {
                self.verdict =
                    self.verdict.or(signals::asks_to_end(signal).then(|| Ending::Killed(signal).status()));
            }
            // A stopped launcher would look like a frozen node. A batch system suspends a job by its own signals.
            Event::Signal(SIGTSTP) | Event::Flushed => {}
            Event::Signal(signal) => self.instruct(&Instruction::Signal(signal)),
            Event::WantsInput => _ = self.input.as_ref().map(|demands| demands.send(())),
            Event::Input(Ok(piece)) => {
                // If it fails, the machine's own thread finds that too.
                let _ = self.machines[0].sending.as_mut().map(|it| it.send(&Instruction::Input(piece)));
            }
            Event::Input(Err(error)) => {
                say(format_args!("cannot read the job's standard input: {error}"));
                self.verdict.get_or_insert(1);
                self.instruct(&Instruction::Signal(SIGTERM));
            }
            Event::Unwritable(error) if self.verdict.is_none() => {
                let is_closed = error.kind() == io::ErrorKind::BrokenPipe;
                if !is_closed {
                    say(format_args!("cannot write the job's output: {error}"));
                }
                self.verdict = Some(if is_closed { Ending::Killed(SIGPIPE).status() } else { 1 });
                self.instruct(&Instruction::Signal(SIGTERM));
            }
            Event::Unwritable(_) => {}
        }
    }

    fn end(&mut self, machine: usize, status: Option<u8>) {
        self.machines[machine].has_ended = true;
        self.failures.extend((status != Some(0)).then_some((machine, status)));
    }

    fn instruct(&mut self, instruction: &Instruction) {
        for sending in self.machines.iter_mut().filter(|it| !it.has_ended).flat_map(|it| &mut it.sending) {
            // If it fails, the machine's own thread finds that too.
            let _ = sending.send(instruction);
        }
    }

    fn look_for_absentees(&mut self, starter: &Starter) {
        for Machine { name, starter: process, silent_for, has_ended, .. } in &mut self.machines {
            let how = match process.try_wait() {
                Ok(Some(outcome)) => format!("has ended with {outcome}"),
                _ if *has_ended => "has hung up".to_owned(),
                _ if *silent_for >= START_TIMEOUT => "has taken too long".to_owned(),
                _ => continue,
            };
            say(format_args!("cannot start the job on {name}: {} {how}", starter.name));
            self.verdict = Some(crate::MISUSE);
            return;
        }
    }

    fn give_up_on_frozen(&mut self) {
        let left = Vec::from_iter((0..self.machines.len()).filter(|&it| !self.machines[it].has_ended));
        let patience = patience(left.len(), self.machines.len(), self.outage_deadline);
        if self.has_timeouts && left.iter().all(|&it| self.machines[it].silent_for >= patience) {
            left.into_iter().for_each(|machine| self.end(machine, None));
        }
    }

    fn wind_up(mut self, events: &Sender<Event>, inbox: &Receiver<Event>) -> u8 {
        self.failures.retain(|(machine, _)| !self.excused.contains(machine));
        if let Some(&(machine, _)) = self.failures.iter().find(|it| it.1.is_none() && self.verdict.is_none())
        {
            say(format_args!("{} was never seen to end, so the job has failed", self.machines[machine].name));
        }
        for sending in self.machines.iter().flat_map(|it| &it.sending) {
            let _ = sending.stream.shutdown(Shutdown::Both);
        }
        console::flush(events.clone(), Event::Flushed);
        for event in inbox.iter().take_while(|it| !matches!(it, Event::Flushed)) {
            match event {
                Event::Signal(signal) if signals::asks_to_end(signal) => {
                    return Ending::Killed(signal).status();
                }
                Event::Unwritable(_) => self.note(event),
                _ => {}
            }
        }
        // A starter that is killed may make the batch system end the whole batch job, so each has a moment to end by itself.
        let mut pauses =
            iter::repeat_n(TICK / 10, (10 * SAVING_GRACE.as_millis() / TICK.as_millis()) as usize);
        for Machine { starter, .. } in &mut self.machines {
            while matches!(starter.try_wait(), Ok(None)) && pauses.next().map(std::thread::sleep).is_some() {}
        }
        // The first cause's status comes before those of the ranks that have ended because of it.
        let mut statuses = self.failures.iter().map(|it| it.1.unwrap_or(SURVIVOR_STATUS as u8));
        let first_cause = statuses.clone().find(|&it| it != SURVIVOR_STATUS as u8);
        self.verdict.or(first_cause).or(statuses.next()).unwrap_or(0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_loss_of_one_machine_does_not_cut_a_later_outage_short() {
        let outage = Duration::from_secs(600);
        let patiences = [4, 3, 2, 1].map(|left| patience(left, 4, outage));
        assert_eq!(patiences, [Duration::MAX, outage + FROZEN_TIMEOUT, FROZEN_TIMEOUT, FROZEN_TIMEOUT]);
    }
}
