//! `shoal run`: its options, and the job that they describe.

use std::ffi::OsString;
use std::fmt::Display;
use std::io::{self, Write};
use std::num::NonZeroU64;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use shoal::emulation::Conditions;
use shoal::init::ForeignTask;
use shoal::init::settings::{Join, Settings};
use shoal_plan::Layout;

use crate::allocation::SeveralNodes;
use crate::binding::Binding;
use crate::cluster::Cluster;
use crate::joining::{self, Joining};
use crate::launch::{self, Departure, Endpoints, FAULTS_HELP, Fault, Job, Label, Machines, Program, Site};
use crate::outputs::Outputs;
use crate::restarts::Restarts;
use crate::shape::Shape;
use crate::units;

/// Run an MPI program on a cluster emulated on this machine, or on several machines
///
/// Output is forwarded by whole lines, standard input goes to rank 0, and signals go to all ranks, which may
/// take as long as they like over them. A second Ctrl-C kills the job. Nothing is left running afterwards:
/// what the ranks have started gets 15 s more to end, and the job fails if it has to be killed.
///
/// A rank that fails ends the job, unless Shoal's start-up is over: then the others are left to notice it,
/// and to recover if they can. The status is 0 only if every process has exited with 0, but for idle spares and
/// those that the job has recovered from. Otherwise it is that of the first cause: the code given to MPI_Abort, or
/// a rank's ending. It is never 0 after an abort, if MPI_Finalize failed or was not called, or if output could not
/// be written.
#[derive(Debug, clap::Args)]
#[command(after_long_help = format!("{FAULTS_HELP}\n\n{}", crate::mpiexec::HELP))]
pub struct Options {
    /// The program and its arguments
    #[arg(value_name = "PROGRAM", required = true, trailing_var_arg = true)]
    command: Vec<OsString>,

    #[command(flatten)]
    setup: Setup,
}

// All about a job but its programs, which `mpiexec` and `shoal bench` name in their own ways.
#[derive(Debug, clap::Args)]
pub struct Setup {
    #[command(flatten)]
    cluster: Cluster,

    /// Lose this share of the packets between nodes, at random, such as 10 or 0.1%
    #[arg(long = "loss", value_name = "PERCENT", value_parser = units::percent_as_ppm)]
    loss_ppm: Option<u32>,

    /// The limit on each node's packets a second, in each direction
    #[arg(long, value_name = "RATE")]
    packets: Option<NonZeroU64>,

    /// Start this many more processes, on nodes of their own, to replace ranks that fail. With --machines,
    /// keep back this many of the last machines' processes instead
    #[arg(long, value_name = "COUNT", default_value_t = 0)]
    pub spares: u32,

    /// Check with no fault that a resilient model protects all its state: start it again from each of its first two commits
    #[arg(long)]
    pub rehearse: bool,

    /// Inject a fault, such as kill:rank=3@2s; may be repeated
    #[arg(long = "fault", value_name = "FAULT")]
    faults: Vec<Fault>,

    #[command(flatten)]
    pub outputs: Outputs,

    #[command(flatten)]
    pub binding: Binding,

    /// Begin each line of output with its rank, as in `[3] `
    #[arg(short = 'l', long)]
    prepend_rank: bool,

    /// Begin each line of output with its rank and stream, as in `[1,3]<stdout>: `
    #[arg(long)]
    tag_output: bool,

    /// End the job with status 110 after so many seconds, or after a time such as 2h
    #[arg(long, value_name = "TIME", value_parser = timeout)]
    pub timeout: Option<Duration>,

    #[command(flatten)]
    pub restarts: Restarts,

    #[command(flatten)]
    pub joining: Joining,

    #[command(flatten)]
    machines: Option<Machines>,

    #[command(flatten)]
    endpoints: Endpoints,

    /// Whether the user has asked for this machine by name.
    #[arg(skip)]
    pub is_host_chosen: bool,

    /// Whether `mpiexec` has started this launcher, as one of several.
    #[arg(skip)]
    pub is_sent: bool,
}

impl Setup {
    pub fn has_layout(&self) -> bool {
        self.cluster.layout.is_some()
    }

    pub fn label(&self) -> Option<Label> {
        self.tag_output.then_some(Label::RankAndStream).or(self.prepend_rank.then_some(Label::Rank))
    }

    /// Refuses the options that emulate a cluster.
    pub fn check_for_real_nodes(&self) -> Result<()> {
        let shapes_links =
            self.cluster.link() != Conditions::default() || self.loss_ppm.is_some() || self.packets.is_some();
        ensure!(
            !self.has_layout() && !shapes_links && self.faults.is_empty() && !self.joining.respawn,
            "this allocation has several nodes, but --layout, --fault, --respawn and the options of links are for one; add `-host localhost`"
        );
        Ok(())
    }

    /// Whether nothing says which machines the job is to run on, so that the user may expect more than this one.
    pub fn leaves_hosts_open(&self) -> bool {
        self.machines.is_none() && !self.is_host_chosen && !self.joining.join
    }
}

impl From<Cluster> for Setup {
    fn from(cluster: Cluster) -> Self {
        Self {
            cluster,
            loss_ppm: None,
            packets: None,
            spares: 0,
            rehearse: false,
            faults: Vec::new(),
            outputs: Outputs::default(),
            restarts: Restarts::default(),
            joining: Joining::default(),
            binding: Binding::default(),
            prepend_rank: false,
            tag_output: false,
            timeout: None,
            machines: None,
            endpoints: Endpoints::default(),
            is_host_chosen: false,
            is_sent: false,
        }
    }
}

/// Runs the job, and returns its exit status.
pub fn run(Options { command, setup }: Options) -> Result<u8> {
    if command
        .windows(2)
        .any(|pair| pair[0] == ":" && ["-n", "-np", "--np"].iter().any(|flag| pair[1] == *flag))
    {
        warn("`:` and what follows are the program's arguments; to start several programs, use mpiexec");
    }
    start(setup, Program::sole(command))
}

/// What `--rehearse` tells the ranks.
pub fn rehearsal() -> (OsString, OsString) {
    ("SHOAL_PROOF".into(), "rehearse".into())
}

/// Tells the user that the job will not be quite as they asked.
pub fn warn(text: impl Display) {
    // In one write, since several launchers may share the stream. If it fails there is nowhere to say so.
    let _ = io::stderr().write_all(format!("shoal: warning: {text}\n").as_bytes());
}

/// Runs a job of these programs, and returns its exit status.
pub fn start(setup: Setup, mut programs: Vec<Program>) -> Result<u8> {
    let unused_nodes = SeveralNodes::from_env().filter(|_| setup.leaves_hosts_open());
    let label = setup.label();
    let Setup {
        cluster,
        loss_ppm,
        packets,
        spares,
        rehearse,
        faults,
        outputs,
        restarts,
        joining,
        binding,
        timeout,
        machines,
        endpoints,
        is_sent,
        ..
    } = setup;
    let time_limit = timeout.and_then(|time| Instant::now().checked_add(time));
    let depart = |machines| Departure::new(machines, cluster.place, spares as usize);
    let departure = machines.map(depart).transpose()?;
    // A bad setting would be reported by every rank. Here it is reported once.
    let given = programs.iter().flat_map(|program| program.environment.clone());
    let is_for_all = |pair: &_| programs.iter().all(|program| program.environment.contains(pair));
    let mut settings = Settings::from_variables(
        std::env::vars_os()
            .chain(given.filter(is_for_all))
            .chain(endpoints.variables())
            .chain(restarts.environment()),
    )?;
    let own_directory = joining.apply(&mut settings, departure.is_some())?;
    programs.iter().try_for_each(Program::check_directory)?;
    if let Some(program) = programs.iter().find(|program| program.needs_open_mpi()) {
        let (fact, cure) = ("is not using Shoal but Open MPI", "build it with Shoal's mpicc or mpifort");
        let name = program.words[0].display();
        ensure!(
            cluster.shape()?.ranks() == 1 && departure.is_none(),
            "{name} {fact}, so each of its ranks would run as a job of one; {cure}"
        );
        warn(format!("{name} {fact}; {cure}"));
    }
    let mut environment = outputs.environment()?;
    environment.extend(restarts.environment());
    environment.extend(rehearse.then(rehearsal));
    let largest_node = cluster.shape()?.0.iter().copied().max().unwrap_or(0);
    let respawns = if joining.respawn { settings.vacancies_for(largest_node) } else { 0 };
    environment.extend(joining::environment(&settings, respawns));
    environment.extend(departure.is_some().then(|| Departure::name_command(&programs)));
    let ending_mark = joining::ending_mark(&settings);
    environment.extend(ending_mark.iter().map(|mark| (shoal::init::ENDING_VARIABLE.into(), mark.into())));
    // With --machines the rendezvous decides what the ranks are told.
    environment.extend(endpoints.variables().filter(|_| joining.join));
    programs.iter_mut().for_each(|program| program.environment.extend(environment.iter().cloned()));
    let (shape, spares) = (cluster.shape()?, spares as usize);
    let (site, meeting) = match departure {
        None if settings.join == Join::On => {
            ensure!(shape.0.len() == 1, "--join brings one node; launch each by itself");
            let names = vec![settings.node.clone().unwrap_or_else(shoal::init::host_name)];
            (Site { names, ..Site::alone(shape.place(cluster.place)) }, None)
        }
        None => {
            launch::check_threads(shape.ranks() + spares)?;
            (Site::alone(with_spares(&shape.place(cluster.place), spares)), None)
        }
        Some(departure) => {
            ensure!(
                !faults.iter().any(Fault::needs_emulated_network),
                "--fault cannot cut, heal, corrupt or slow with --machines: the links between them are real"
            );
            launch::check_threads(shape.ranks())?;
            let (site, meeting) = launch::meet(departure, &settings, shape, respawns, time_limit)?;
            (site, Some(meeting))
        }
    };
    if let Some(ports) = settings.ports.as_ref().filter(|_| respawns > 0 && meeting.is_none()) {
        let sizes = (0..site.layout.nodes()).map(|node| site.layout.ranks_on(node).count());
        let needed = joining::ports_needed(&Shape(sizes.collect()), respawns);
        ensure!(ports.len() >= needed, "with --respawn this machine needs {needed} ports; widen SHOAL_PORTS");
    }
    for fault in &faults {
        fault.check(&site.layout).with_context(|| format!("--fault {fault}"))?;
    }
    let link = Conditions { loss_ppm: loss_ppm.unwrap_or(0), packets_per_second: packets, ..cluster.link() };
    let own: Vec<_> = (0..site.layout.size()).filter(|&rank| site.holds(rank)).collect();
    binding.warn_of_unknown_words();
    let processors = binding.plan(own.len(), |local| Some(own[local]));
    let has_machines = site.own.len() < site.layout.nodes();
    let job = Job {
        bindings: own.into_iter().zip(processors).collect(),
        label,
        time_limit,
        programs,
        site,
        spares,
        join_directory: settings.join_directory.clone(),
        has_other_machines: has_machines || settings.join_directory.is_some() && own_directory.is_none(),
        is_newcomer: settings.join == Join::On,
        respawns,
        ending_mark,
        link,
        faults,
        timeouts: settings.timeouts,
        outage_deadline: settings.outage_deadline,
    };
    if let Some(allocation) = unused_nodes {
        warn(allocation);
    }
    // With `mpiexec`, the counts before the colons are those of the whole job, as the user expects.
    if let ([_, .., last], true) = (&job.programs[..], meeting.is_some() && !is_sent) {
        let first = last.first_rank;
        warn(format_args!(
            "with --machines, every rank of the whole job from {first} on runs the last program"
        ));
    }
    warn_of_surprises(&job, &settings, meeting.is_some());
    launch::launch(&job, meeting)
}

/// Names whatever was asked for and will have no effect, or not the usual one.
fn warn_of_surprises(job: &Job, settings: &Settings, has_machines: bool) {
    if job.link != Conditions::default() && job.site.own.len() == 1 {
        warn(
            "--latency and --bandwidth apply between the nodes of this machine, which has one; see --layout",
        );
    }
    if job.join_directory.is_some()
        && (job.link != Conditions::default() || job.faults.iter().any(Fault::needs_emulated_network))
    {
        warn("the links of nodes that join the running job are not emulated, so nothing slows or cuts them");
    }
    if job.respawns > 0 && !job.timeouts {
        warn("--respawn can replace no rank while SHOAL_TIMEOUTS is off, since the job then holds no votes");
    }
    if settings.spares != 0 && settings.spares != job.spares {
        warn("ignoring SHOAL_SPARES, which is for other launchers; use --spares");
    }
    // Task 1 speaks for all. Task 0 may be an interactive shell, whose siblings do nothing.
    if let Some(ForeignTask { launcher, rank: Some(1), .. }) =
        ForeignTask::from_env().filter(|_| !has_machines)
    {
        warn(format_args!(
            "{launcher} has started this launcher several times, and each runs a job of its own"
        ));
    }
}

/// Appends spares, on nodes as large as the largest, so that one of them can stand in for any other.
fn with_spares(ranks: &Layout, spares: usize) -> Layout {
    let per_node = ranks.most_locals();
    let spare_nodes = (0..spares).map(|spare| ranks.nodes() + spare / per_node);
    Layout::new((0..ranks.size()).map(|rank| ranks.node_of(rank)).chain(spare_nodes))
}

pub fn timeout(text: &str) -> Result<Duration, String> {
    let time = text
        .parse::<u32>()
        .map_or_else(|_| units::duration(text), |seconds| Ok(Duration::from_secs(seconds.into())))?;
    if time.is_zero() { Err("give a time above zero, or leave the option out".into()) } else { Ok(time) }
}

/// Whether the option with this long name takes a value. `None` if there is no such option.
pub fn takes_value(name: &str) -> Option<bool> {
    let command = <Setup as clap::Args>::augment_args(clap::Command::new(""));
    command.get_arguments().find(|it| it.get_long() == Some(name)).map(|it| it.get_action().takes_values())
}

/// Turns the customary `-np` into `--np`, which clap can read. The program's own arguments are left alone.
pub fn respell_np(words: &mut [OsString]) {
    let mut words = words.iter_mut();
    while let Some(word) = words.next() {
        if word == "-np" {
            *word = "--np".into();
        }
        match word.as_encoded_bytes() {
            b"--" => return,
            [b'-', b'-', name @ ..] if takes_value(&String::from_utf8_lossy(name)) == Some(false) => {}
            option @ (b"-n" | [b'-', b'-', ..]) if !option.contains(&b'=') => drop(words.next()),
            [b'-', ..] => {}
            _ => return,
        }
    }
}
