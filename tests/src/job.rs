//! Running a program under a launcher, and judging how it ended.

use std::fmt;
use std::fs;
use std::hash::{BuildHasher, RandomState};
use std::path::PathBuf;
use std::process::{Command, ExitStatus, Stdio};
use std::thread;
use std::time::{Duration, UNIX_EPOCH};

use tempfile::NamedTempFile;
use wait_timeout::ChildExt;

use crate::turn::{Turn, allowed_cores};
use crate::{Program, Running, built, new_secret, repository};

/// Only there to end a hang: many times what the slowest job needs on two cores.
const TIMEOUT: Duration = Duration::from_secs(300);
/// All that `tests/slurm/slurm.conf` has room for.
const SLURM_RANKS: usize = 16;

/// A program, and how `shoal run` is to start it.
#[derive(Clone)]
pub struct Job {
    program: PathBuf,
    arguments: Vec<String>,
    options: Vec<String>,
    environment: Vec<(String, String)>,
    /// Commands that limit the launcher, and so every rank.
    wrappers: Vec<String>,
    timeout: Duration,
    /// Whether the timeout starts again if the job has reported a round meanwhile.
    reports_progress: bool,
    manner: Manner,
}

/// How a job shares the machine with those of other tests.
#[derive(Clone)]
enum Manner {
    Sharing,
    Alone,
    OutOfTurn,
}

impl Job {
    pub(crate) fn new(program: &Program, arguments: &str) -> Self {
        Self {
            program: program.path.clone(),
            arguments: words(arguments),
            options: Vec::new(),
            // The programs' patterns would shrink fifty times, and no longer load the links that they are meant to.
            environment: vec![("SHOAL_COMPRESSION".to_owned(), "off".to_owned())],
            wrappers: Vec::new(),
            timeout: TIMEOUT,
            reports_progress: false,
            manner: Manner::Sharing,
        }
    }

    /// Adds options of `shoal run`, split at spaces.
    pub fn options(mut self, options: &str) -> Self {
        self.options.extend(words(options));
        self
    }

    /// Sets the nodes' sizes, such as `8x3` or `7,1,5`.
    pub fn layout(self, layout: &str) -> Self {
        self.options(&format!("--layout {layout}"))
    }

    /// Sets how ranks are dealt to nodes, such as `cyclic`.
    pub fn place(self, placement: &str) -> Self {
        self.options(&format!("--place {placement}"))
    }

    /// Sets a variable for the launcher and every rank.
    pub fn env(mut self, name: &str, value: &str) -> Self {
        self.environment.push((name.to_owned(), value.to_owned()));
        self
    }

    /// Gives the job the default, by which it compresses if start-up finds its links slow. A new job has that off.
    pub fn may_compress(mut self) -> Self {
        self.environment.retain(|(name, _)| name != "SHOAL_COMPRESSION");
        self
    }

    /// Says that the links are slow, so that the job compresses whatever start-up would have measured.
    pub fn compressing(self) -> Self {
        self.may_compress().env("SHOAL_MACHINE", "link=2500mbit,hop=50us")
    }

    /// Confines the job to the first `count` of the cores that the test may use, which no other job then gets.
    pub fn cores(mut self, count: usize) -> Self {
        let cores: Vec<_> = allowed_cores().take(count).collect();
        self.wrappers.extend(words(&format!("taskset --cpu-list {}", cores.join(","))));
        self.exclusive()
    }

    /// No other job takes its turn while this one runs.
    pub fn exclusive(self) -> Self {
        Self { manner: Manner::Alone, ..self }
    }

    /// Sets each process's hard limit on open files.
    pub fn open_files(self, count: usize) -> Self {
        self.limits(&format!("--nofile={count}"))
    }

    /// Sets each process's limits, as `prlimit` spells them.
    pub fn limits(mut self, options: &str) -> Self {
        self.wrappers.extend(words(&format!("prlimit {options}")));
        self
    }

    /// For a job that is meant to take minutes, or to run beside another: it neither waits for its turn nor
    /// keeps others waiting, and counts as hung only after `timeout`.
    pub fn out_of_turn(self, timeout: Duration) -> Self {
        Self { timeout, manner: Manner::OutOfTurn, ..self }
    }

    /// The job must end so soon after it has got its turn.
    pub fn within(self, timeout: Duration) -> Self {
        Self { timeout, ..self }
    }

    /// For a job that bounds its own time, and writes lines that start with `round ` to its standard error as it gets on.
    /// It counts as hung once those have stopped, within the usual time.
    pub fn reporting_progress(self) -> Self {
        Self { timeout: TIMEOUT / 2, reports_progress: true, ..self }
    }

    /// Runs under `shoal run`.
    pub fn run(&self) -> Run {
        self.finish(&mut self.shoal(), self.ranks())
    }

    /// Runs on several machines, which are launchers on loopback that each hold the layout. Returns each one's run.
    pub fn run_on_machines(&self, machines: usize) -> Vec<Run> {
        self.on_machines(machines, |jobs| {
            thread::scope(|scope| {
                let launchers = Vec::from_iter(jobs.iter().map(|job| scope.spawn(|| job.run())));
                launchers.into_iter().map(|launcher| launcher.join().expect("the launcher ends")).collect()
            })
        })
    }

    /// Has `launch` start such launchers, all at once, and see them to their end.
    pub fn on_machines<T>(&self, machines: usize, launch: impl FnOnce(Vec<Self>) -> T) -> T {
        let (_folder, secret) = new_secret();
        // An address of this job's own, where nothing else will take the port.
        let [_, a, b, c] = (RandomState::new().hash_one(()) as u32).to_le_bytes();
        let rendezvous = format!("127.{}.{b}.{}:7000", a.max(1), c.clamp(1, 254));
        let _turn = self.turn(machines * self.ranks());
        let shared = format!(
            "--machines {machines} --job job-{a}-{b}-{c} --rendezvous {rendezvous} --secret-file {}",
            secret.display()
        );
        let job = |machine| {
            self.clone().options(&format!("{shared} --machine {machine}")).out_of_turn(self.timeout)
        };
        launch((0..machines).map(job).collect())
    }

    /// Runs under MPICH's launcher, with the option that lets survivors go on.
    pub fn run_under_tolerant_hydra(&self, ranks: usize) -> Run {
        let mut hydra = Command::new(built("mpich/bin/mpiexec.hydra", "make hydra"));
        self.finish(hydra.args(["-disable-auto-cleanup", "-n", &ranks.to_string()]).arg(&self.program), ranks)
    }

    /// Runs under MPICH's launcher.
    pub fn run_under_hydra(&self, ranks: usize) -> Run {
        self.finish(&mut self.hydra(ranks), ranks)
    }

    /// Runs under Open MPI's launcher, with options that are split at spaces.
    pub fn run_under_open_mpi(&self, options: &str, ranks: usize) -> Run {
        self.run_by_mpirun(Command::new(built("openmpi/bin/mpirun", "make open-mpi")), options, ranks)
    }

    /// The same with the option that lets survivors go on. That launcher then deadlocks now and then, which gives status 124 or 137.
    pub fn run_under_tolerant_open_mpi(&self, ranks: usize) -> Run {
        let mut timeout = Command::new("timeout");
        timeout.args(["--foreground", "-k", "2", "45"]).arg(built("openmpi/bin/mpirun", "make open-mpi"));
        self.run_by_mpirun(timeout, "--runtime-options recoverable", ranks)
    }

    fn run_by_mpirun(&self, mut mpirun: Command, options: &str, ranks: usize) -> Run {
        let options = format!("--allow-run-as-root --oversubscribe --bind-to none {options} -n {ranks}");
        self.finish(mpirun.args(words(&options)).arg(&self.program), ranks)
    }

    /// Starts under `shoal run`, and returns once the job has printed `cue`.
    pub fn start(&self, cue: &str) -> Running {
        Running::start(self.complete(&mut self.shoal()), cue, self.timeout, self.turn(self.ranks()))
    }

    /// The same under MPICH's launcher.
    pub fn start_under_hydra(&self, ranks: usize, cue: &str) -> Running {
        Running::start(self.complete(&mut self.hydra(ranks)), cue, self.timeout, self.turn(ranks))
    }

    /// Runs on a Slurm of its own. The command is `srun` or `sbatch` with all that comes before the program,
    /// split at spaces. Paths in it start at the repository's root.
    pub fn run_under_slurm(&self, command: &str) -> Run {
        let mut cluster = Command::new(repository().join("tests/slurm/cluster.sh"));
        self.finish(cluster.current_dir(repository()).args(words(command)).arg(&self.program), SLURM_RANKS)
    }

    /// Runs in a network of its own, under one of the launchers of `tests/programs/launch_apart.sh`.
    pub fn run_apart(&self, launcher: &str) -> Run {
        let mut script = Command::new(repository().join("tests/programs/launch_apart.sh"));
        self.finish(script.current_dir(repository()).arg(launcher).arg(&self.program), SLURM_RANKS)
    }

    /// Runs with no launcher.
    pub fn run_alone(&self) -> Run {
        self.finish(&mut Command::new(&self.program), 1)
    }

    fn shoal(&self) -> Command {
        let mut shoal = Command::new("env");
        shoal.args(&self.wrappers).arg(built("prefix/bin/shoal", "make"));
        shoal.arg("run").args(&self.options).arg("--").arg(&self.program);
        shoal
    }

    fn hydra(&self, ranks: usize) -> Command {
        let mut hydra = Command::new(built("mpich/bin/mpiexec.hydra", "make hydra"));
        hydra.args(["-n", &ranks.to_string()]).arg(&self.program);
        hydra
    }

    fn complete<'a>(&self, command: &'a mut Command) -> &'a mut Command {
        command.args(&self.arguments).envs(self.environment.iter().cloned())
    }

    /// How many processes the options ask `shoal run` for.
    fn ranks(&self) -> usize {
        let number = |text: &str| text.parse::<usize>().expect("a count is a number");
        let in_layout = |layout: &str| -> usize {
            layout.split(',').map(|nodes| nodes.split('x').map(number).product::<usize>()).sum()
        };
        let counts =
            self.options.windows(2).filter(|pair| ["--layout", "--spares", "-n"].contains(&&*pair[0]));
        counts.map(|pair| in_layout(&pair[1])).sum()
    }

    /// The launcher gets no core of its own, since it sleeps while the ranks run.
    fn turn(&self, ranks: usize) -> Turn {
        match self.manner {
            Manner::Sharing => Turn::wait(ranks.max(1)),
            Manner::Alone => Turn::wait(usize::MAX),
            Manner::OutOfTurn => Turn::default(),
        }
    }

    fn finish(&self, command: &mut Command, ranks: usize) -> Run {
        let _turn = self.turn(ranks);

        // Files, because a pipe would stay open for as long as any stray rank lived.
        let [stdout, stderr] =
            [(); 2].map(|()| NamedTempFile::new().expect("there is a temporary directory"));
        self.complete(command).stdin(Stdio::null());
        // For programs that time their start, which must not count the wait for a turn.
        command.env("LAUNCHED_S", UNIX_EPOCH.elapsed().unwrap().as_secs_f64().to_string());
        command.stdout(stdout.reopen().unwrap()).stderr(stderr.reopen().unwrap());
        let mut child = command.spawn().expect("the launcher starts");
        let mut seen_rounds = 0;
        let status = loop {
            let status = child.wait_timeout(self.timeout).expect("the launcher is our child");
            let said = fs::read(&stderr).expect("the file exists");
            let rounds = said.split(|&byte| byte == b'\n').filter(|line| line.starts_with(b"round ")).count();
            if status.is_some() || !self.reports_progress || rounds == seen_rounds {
                break status;
            }
            seen_rounds = rounds;
        };
        if status.is_none() {
            child.kill().and_then(|()| child.wait()).expect("the launcher is our child");
        }

        let [stdout, stderr] =
            [stdout, stderr].map(|file| String::from_utf8_lossy(&fs::read(file).unwrap()).into());
        let command = format!("{command:?}").replace('"', "");
        match status {
            Some(status) => Run { command, status, stdout, stderr },
            None => panic!("{command} had not ended after {:?}\n{stdout}{stderr}", self.timeout),
        }
    }
}

fn words(text: &str) -> Vec<String> {
    text.split_whitespace().map(str::to_owned).collect()
}

/// How a job ended. Its `Display` has all that is needed to repeat it by hand.
pub struct Run {
    command: String,
    /// The launcher's.
    pub status: ExitStatus,
    /// Of all ranks.
    pub stdout: String,
    /// Of all ranks and the launcher.
    pub stderr: String,
}

impl Run {
    /// For the programs in `tests/programs`: the job succeeded, and each rank said once that it had passed.
    /// Returns how many ranks there were.
    #[track_caller]
    pub fn assert_passed(&self) -> usize {
        self.assert_passed_with_status(0)
    }

    /// The same for the survivors of a job whose launcher reports the others' fate.
    #[track_caller]
    pub fn assert_passed_with_status(&self, status: i32) -> usize {
        let mut lines: Vec<_> = self.stdout.lines().collect();
        let size = lines.len();
        let mut expected: Vec<_> = (0..size).map(|rank| format!("rank {rank} of {size} passed")).collect();
        lines.sort_unstable();
        expected.sort_unstable();
        assert!(self.status.code() == Some(status) && size > 0 && lines == expected, "{self}");
        size
    }

    /// The word that follows a label at the start of a line, in the output of a job that succeeded.
    #[track_caller]
    pub fn value(&self, label: &str) -> &str {
        let rest = self.stdout.lines().find_map(|line| line.strip_prefix(label));
        match rest.and_then(|rest| rest.split_whitespace().next()) {
            Some(value) if self.status.success() => value,
            _ => panic!("wanted success and a line that starts with `{label}`: {self}"),
        }
    }
}

impl fmt::Display for Run {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} ended with {}\n{}{}", self.command, self.status, self.stdout, self.stderr)
    }
}
