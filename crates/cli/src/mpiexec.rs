//! `mpiexec` and `mpirun`: the flags that scripts written for other launchers use, put into `shoal run`'s terms.
//!
//! No flag is dropped in silence. One that asks for what Shoal does anyway is honoured as it stands. One that could only
//! change the job's speed draws a warning, so that the script still runs. One that would change what the job is, and
//! cannot be honoured, is refused.

use std::collections::VecDeque;
use std::env;
use std::ffi::{OsStr, OsString};
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::vec::IntoIter;

use anyhow::{Context, Result, anyhow, bail, ensure};

use crate::allocation::{self, SeveralNodes};
use crate::hosts::{self, Hosts};
use crate::launch::batch::{self, Starter};
use crate::launch::{self, FAULTS_HELP, Program};
use crate::run::{self, Setup, warn};
use crate::srun::{self, Spread};

pub const HELP: &str = "\
As mpiexec or mpirun, it also takes these, with one dash or two:
  -n, -np, -c RANKS     The ranks of the program that follows [default: the batch job's tasks, or 1]
  -ppn, -npernode RANKS Put so many ranks on each node, which outside a batch job is emulated; so does -map-by ppr:RANKS:node
  -wdir DIRECTORY       Start the program there
  -env NAME VALUE       Set a variable for the program; -genv sets it for all programs
  -x NAME=VALUE         As -genv before the first program, and as -env before a later one
  -host HOST[:RANKS],.. The hosts, which can be others than this one under PBS and LSF; else see --machines
  -hostfile, -f FILE    The same from a file, which -machinefile names too
  -configfile FILE      The programs, each on a line as between colons; so does --app
  : PROGRAM ...         Another program, with its own -n, -wdir, -env and -x, whose ranks come next
These ask for what Shoal does anyway: -oversubscribe, -allow-run-as-root, -envall, -genvall, -envlist, -genvlist,
-rank-by slot, -disable-auto-cleanup, -with-ft. Other values of -rank-by, -mca, -launcher and -prefix are ignored with a warning.
-iface sets SHOAL_ADDRESS, and MPIEXEC_TIMEOUT or I_MPI_JOB_TIMEOUT stands in for --timeout.
In an allocation of several nodes, it has Slurm, PBS or LSF start the ranks. In one of another batch system, it refuses to
start several ranks. With `-host localhost` or --machines it does neither.";

/// Run an MPI program. This is `shoal run`, with the flags of other launchers as well
#[derive(clap::Parser)]
#[command(name = "mpiexec (Shoal)", version, after_help = HELP, after_long_help = format!("{HELP}\n\n{FAULTS_HELP}"))]
#[command(override_usage = "mpiexec [OPTIONS] PROGRAM [ARGUMENTS] [: [OPTIONS] PROGRAM [ARGUMENTS]]...")]
struct Options {
    #[command(flatten)]
    setup: Setup,
}

/// A command line, taken apart.
#[derive(Default)]
struct Translation {
    /// The words that are left for [`Options`].
    options: Vec<OsString>,
    /// A sole program may lack its words, as it does after `--help`.
    programs: Vec<Program>,
    /// Unknown if no program was given a count.
    ranks: Option<usize>,
    ranks_per_node: Option<usize>,
    environment: Vec<(OsString, OsString)>,
    /// Those of `-host` and `-hostfile`.
    hosts: Hosts,
    /// Whether a program but the first has named hosts of its own.
    has_hosts_for_each: bool,
    /// Whether `-map-by node` deals the ranks to the nodes in turn.
    is_cyclic: bool,
    may_oversubscribe: bool,
    /// Held back until the command line is known to be good, so that a mistake gets one line.
    warnings: Vec<String>,
}

/// One program, with the flags between it and the colon before.
#[derive(Default)]
struct Section {
    program: Program,
    ranks: Option<usize>,
    /// What `-host` has room for, which stands in for a missing `-n`.
    slots: Option<usize>,
    /// The file whose lines stand in for this section.
    file: Option<PathBuf>,
}

/// Runs the job of a whole command line, and returns its exit status.
pub fn run(words: Vec<OsString>) -> Result<u8> {
    let (mut translation, setup) = read(&words)?;
    let is_elsewhere = translation.hosts.first_other().is_some();
    // A script's serial steps are often started with `-n 1`.
    let needs_all_nodes = setup.leaves_hosts_open() && translation.ranks != Some(1);
    let allocation = SeveralNodes::from_env().filter(|_| needs_all_nodes);
    if let Some(starter) =
        Starter::find().filter(|_| is_elsewhere || (allocation.is_some() && !srun::can_start_step()))
    {
        return translation.spread(&setup, &starter);
    }
    if let Some(other) = translation.hosts.first_other() {
        bail!(
            "{} is not this machine, and Shoal starts nothing on other hosts but by a batch system: run it on each with --machines, or leave the hosts to Slurm",
            other.name
        );
    }
    if let Some(allocation) = allocation {
        ensure!(srun::can_start_step(), "{allocation}; to use only this one, add `-host localhost`");
        translation.warnings.iter().for_each(warn);
        setup.binding.warn_of_unknown_words();
        let Translation { ranks, ranks_per_node, is_cyclic, may_oversubscribe, .. } = translation;
        return srun::hand_over(
            &setup,
            Spread { ranks, ranks_per_node, is_cyclic, may_oversubscribe },
            &words[1..],
        );
    }
    let cluster = translation.cluster(&setup)?;
    translation.options.extend(cluster);
    let setup = translation.setup(&words[0])?;
    if translation.is_cyclic && setup.has_layout() {
        translation
            .warnings
            .push("ignoring `--map-by node`: --place orders the ranks of emulated nodes".into());
    }
    translation.warnings.iter().for_each(warn);
    run::start(setup, translation.programs)
}

/// Runs one rank of a command line that was [handed over](srun).
pub fn run_as_task(words: Vec<OsString>) -> Result<u8> {
    let (translation, setup) = read(&words)?;
    srun::run_rank(&setup, &translation.programs)
}

/// Runs one machine's part of a job that was [spread](batch).
pub fn run_as_machine(options: Vec<OsString>, programs: Vec<Program>) -> Result<u8> {
    let mut setup = Translation { options, ..Translation::default() }.setup(&"mpiexec".into())?;
    setup.is_sent = true;
    run::start(setup, programs)
}

fn read(words: &[OsString]) -> Result<(Translation, Setup)> {
    let translation = translate(words[1..].to_vec())?;
    let setup = translation.setup(&words[0])?;
    ensure!(!translation.programs[0].words.is_empty(), "name the PROGRAM to run; see --help");
    Ok((translation, setup))
}

fn translate(words: Vec<OsString>) -> Result<Translation> {
    let mut translation = Translation::default();
    // Each with what the command line has said of it, if it is a line of a file.
    let mut sections: VecDeque<_> = between_colons(&words).map(|words| (words, None)).collect();
    while let Some((words, given)) = sections.pop_front() {
        let (first_rank, is_line) = (translation.ranks.unwrap_or(0), given.is_some());
        let Section { program, ranks, slots, file } = translation.read_section(words.into_iter(), given)?;
        if let Some(file) = file {
            ensure!(!is_line, "a file of programs cannot name another");
            ensure!(
                program.words.is_empty() && ranks.is_none(),
                "-configfile has the programs and their counts; give no other"
            );
            let lines = programs_in(&file).with_context(|| format!("-configfile {}", file.display()))?;
            lines.into_iter().rev().for_each(|line| sections.push_front((line, Some(program.clone()))));
            continue;
        }
        let is_sole = sections.is_empty() && translation.programs.is_empty();
        ensure!(!is_line || !program.words.is_empty(), "a line of -configfile names no program");
        ensure!(is_sole || !program.words.is_empty(), "a colon needs a program on each side");
        translation.programs.push(Program { first_rank, ..program });
        let ranks =
            ranks.or(slots.filter(|_| translation.ranks_per_node.is_none())).or((!is_sole).then_some(1));
        translation.ranks = ranks.map(|ranks| first_rank + ranks);
    }
    for program in &mut translation.programs {
        program.environment.splice(..0, translation.environment.iter().cloned());
    }
    Ok(translation)
}

fn between_colons(words: &[OsString]) -> impl Iterator<Item = Vec<OsString>> {
    words.split(|word| word == ":" || word == srun::COLON).map(Vec::from)
}

/// The words of each program in a file of them. Quotes, comments and continued lines are as in a shell.
fn programs_in(file: &Path) -> Result<Vec<Vec<OsString>>> {
    let mut programs = Vec::new();
    for line in hosts::text_of(file)?.replace("\\\n", "").lines() {
        let words = shlex::split(line).with_context(|| format!("a quote is not closed in `{line}`"))?;
        let words: Vec<_> = words.into_iter().map(OsString::from).collect();
        programs.extend(between_colons(&words).filter(|it| !it.is_empty()));
    }
    ensure!(!programs.is_empty(), "it names no program");
    Ok(programs)
}

impl Translation {
    /// Runs the job on the hosts that were named, or else on those of the allocation.
    fn spread(mut self, setup: &Setup, starter: &Starter) -> Result<u8> {
        setup.check_for_real_nodes()?;
        ensure!(
            !self.has_hosts_for_each,
            "hosts cannot be named for each program; name all before the first, in the order of the ranks"
        );
        let named = Some(std::mem::take(&mut self.hosts)).filter(|it| !it.0.is_empty());
        let mut hosts =
            named.or_else(allocation::hosts).context("the batch system does not list this job's nodes")?;
        if let Some(each) = self.ranks_per_node.or(setup.binding.ranks_per_machine()?) {
            hosts.0.iter_mut().for_each(|host| host.slots = each);
            ensure!(
                self.ranks.is_none_or(|ranks| ranks + setup.spares as usize <= hosts.slots()),
                "{} nodes of {each} have no room for so many ranks; raise -ppn, or lower -n",
                hosts.0.len()
            );
        }
        let processes = self.ranks.map_or(hosts.slots(), |ranks| ranks + setup.spares as usize);
        if self.is_cyclic && !self.options.contains(&"--place".into()) {
            self.options.extend(["--place".into(), "cyclic".into()]);
        }
        self.warnings.iter().for_each(warn);
        let is_for_all = |pair: &&_| self.programs.iter().all(|program| program.environment.contains(pair));
        let environment =
            env::vars_os().chain(self.programs[0].environment.iter().filter(is_for_all).cloned()).collect();
        batch::run_on_hosts(
            starter,
            &hosts.share(processes, self.is_cyclic),
            self.options,
            self.programs,
            environment,
        )
    }

    fn note_hosts(&mut self, hosts: Hosts, section: &mut Section) {
        // One bare name says only where.
        if hosts.slots() > 1 || section.slots.is_some() {
            *section.slots.get_or_insert(0) += hosts.slots();
        }
        self.has_hosts_for_each |= !self.programs.is_empty();
        hosts.0.into_iter().for_each(|host| self.hosts.add(host));
    }

    fn read_section(&mut self, mut words: IntoIter<OsString>, given: Option<Program>) -> Result<Section> {
        let Program { environment, directory, .. } = given.unwrap_or_default();
        let mut section =
            Section { program: Program { environment, ..Program::default() }, ..Section::default() };
        while let Some(word) = words.next() {
            let Some(flag) = word.to_str().filter(|word| word.starts_with('-')) else {
                section.program.words.push(word);
                break;
            };
            if flag == "--" {
                break;
            }
            let (name, attached) =
                flag.split_once('=').map_or((flag, None), |(name, rest)| (name, Some(rest)));
            let mut attached = attached.map(OsString::from);
            let mut value =
                || attached.take().or_else(|| words.next()).with_context(|| format!("{name} needs a value"));
            self.read_flag(name, &mut value, &mut section)?;
            ensure!(attached.is_none(), "{name} takes no value");
        }
        section.program.words.extend(words);
        section.program.directory = section.program.directory.or(directory);
        Ok(section)
    }

    fn read_flag(
        &mut self,
        flag: &str,
        value: &mut impl FnMut() -> Result<OsString>,
        section: &mut Section,
    ) -> Result<()> {
        let program = &mut section.program;
        match flag.trim_start_matches('-') {
            "n" | "np" | "c" => set_once(flag, &mut section.ranks, count(flag, value()?)?)?,
            "ppn" | "npernode" | "N" | "perhost" => {
                set_once(flag, &mut self.ranks_per_node, count(flag, value()?)?)?
            }
            "wdir" | "wd" => set_once(flag, &mut program.directory, value()?.into())?,
            "env" => program.environment.push(variable(value()?, value)?),
            "genv" => self.environment.push(variable(value()?, value)?),
            "x" => match value()? {
                // Open MPI, whose flag this is, gives the first program's to all.
                word if word.as_bytes().contains(&b'=') => {
                    let is_first = self.programs.is_empty();
                    let scope = if is_first { &mut self.environment } else { &mut program.environment };
                    scope.push(variable(word, value)?);
                }
                // A bare name or pattern asks to pass variables on, as all are anyway.
                name if env::var_os(&name).is_some() || name.as_bytes().ends_with(b"*") => {}
                name => {
                    self.warnings.push(format!("`{flag} {}` passes nothing: it is not set", name.display()))
                }
            },
            "host" | "hosts" | "H" => {
                let hosts = Hosts::from_list(&value()?.to_string_lossy()).context(flag.to_owned())?;
                self.note_hosts(hosts, section);
            }
            "hostfile" | "machinefile" | "f" | "default-hostfile" => {
                let file = PathBuf::from(value()?);
                let hosts = Hosts::from_file(&file).with_context(|| format!("{flag} {}", file.display()))?;
                self.note_hosts(hosts, section);
            }
            "configfile" | "app" => set_once(flag, &mut section.file, value()?.into())?,
            "iface" => self.environment.push(("SHOAL_ADDRESS".into(), value()?)),
            "envlist" | "genvlist" | "with-ft" => drop(value()?),
            "launcher" | "bootstrap" | "rmk" | "prefix" => {
                self.warnings
                    .push(format!("ignoring `{flag} {}`: Shoal has no use for it", value()?.display()));
            }
            "oversubscribe" => self.may_oversubscribe = true,
            "allow-run-as-root" | "envall" | "genvall" | "disable-auto-cleanup" => {}
            "rank-by" => match value()? {
                order if order.eq_ignore_ascii_case("slot") => {}
                order => self
                    .warnings
                    .push(format!("ignoring `{flag} {}`: --place orders the ranks", order.display())),
            },
            "map-by" => self.read_mapping(flag, value()?)?,
            "mca" | "gmca" | "omca" | "prtemca" | "pmixmca" => {
                let setting = format!("{flag} {} {}", value()?.display(), value()?.display());
                self.warnings.push(format!("ignoring `{setting}`: it is a setting of Open MPI's"));
            }
            "h" | "V" | "l" => self.options.push(flag.into()),
            name @ ("help" | "version") => self.options.push(format!("--{name}").into()),
            name if run::takes_value(name) == Some(true) => {
                self.options.extend([format!("--{name}").into(), value()?])
            }
            name if run::takes_value(name) == Some(false) => self.options.push(format!("--{name}").into()),
            // Clap refuses it, and may know what was meant.
            _ if flag.starts_with("--") => self.options.push(flag.into()),
            _ => bail!("Shoal has no option {flag}; see --help"),
        }
        Ok(())
    }

    /// Takes what a mapping says about nodes. The rest is about [binding](crate::binding).
    fn read_mapping(&mut self, flag: &str, mapping: OsString) -> Result<()> {
        let lowered = mapping.to_string_lossy().to_lowercase();
        let words: Vec<_> = lowered.split([':', ',']).collect();
        if let ["ppr", ranks, "node", ..] = words[..] {
            set_once(flag, &mut self.ranks_per_node, count(flag, ranks.into())?)?;
        }
        self.is_cyclic |= words[0] == "node";
        self.may_oversubscribe |= words.contains(&"oversubscribe");
        self.options.extend(["--map-by".into(), mapping]);
        Ok(())
    }

    fn setup(&self, command: &OsString) -> Result<Setup> {
        let Options { mut setup } =
            crate::parse([command].into_iter().chain(&self.options).cloned().collect())?;
        setup.is_host_chosen = !self.hosts.0.is_empty();
        // As for MPICH, a number below 1 sets no limit.
        for name in ["MPIEXEC_TIMEOUT", "I_MPI_JOB_TIMEOUT"] {
            let limit = env::var(name).unwrap_or_default();
            let is_none = limit.trim().is_empty() || limit.trim().parse::<i64>().is_ok_and(|it| it < 1);
            if setup.timeout.is_none() && !is_none {
                setup.timeout =
                    Some(run::timeout(limit.trim()).map_err(|why| anyhow!("{name} is `{limit}`: {why}"))?);
            }
        }
        Ok(setup)
    }

    /// The options that give the number of ranks and their nodes, beside those in `setup`.
    fn cluster(&mut self, setup: &Setup) -> Result<Vec<OsString>> {
        ensure!(
            self.ranks_per_node.is_none() || !setup.has_layout(),
            "-ppn and --layout both say how many ranks a node has; leave out one of them"
        );
        if self.ranks.is_none() && !setup.has_layout() {
            self.ranks = setup.binding.ranks_per_machine()?;
        }
        let option = |name: &str, value: String| vec![name.into(), value.into()];
        Ok(match (self.ranks, self.ranks_per_node) {
            (Some(ranks), Some(each)) if each < ranks => {
                launch::check_threads(ranks)?;
                let sizes = (0..ranks).step_by(each).map(|first| each.min(ranks - first).to_string());
                option("--layout", sizes.collect::<Vec<_>>().join(","))
            }
            (Some(ranks), _) | (None, Some(ranks)) => option("-n", ranks.to_string()),
            (None, None) if setup.has_layout() => Vec::new(),
            // The allocation's count is for all its nodes, and so not for this one of several.
            (None, None) => match allocation::tasks().filter(|_| SeveralNodes::from_env().is_none()) {
                Some(tasks) => option("-n", tasks.to_string()),
                None => {
                    self.warnings.push("starting one rank, since no -n was given".into());
                    Vec::new()
                }
            },
        })
    }
}

fn set_once<T: PartialEq>(flag: &str, place: &mut Option<T>, value: T) -> Result<()> {
    ensure!(
        place.as_ref().is_none_or(|old| *old == value),
        "{flag} contradicts an earlier flag; leave out one"
    );
    *place = Some(value);
    Ok(())
}

fn count(flag: &str, value: OsString) -> Result<usize> {
    let count = value.to_str().and_then(|text| text.parse::<u32>().ok()).filter(|&count| count > 0);
    count
        .map(|count| count as usize)
        .with_context(|| format!("{flag} takes a number of ranks, not {value:?}"))
}

/// `NAME=VALUE` in one word, or a name and then its value.
fn variable(word: OsString, next: impl FnOnce() -> Result<OsString>) -> Result<(OsString, OsString)> {
    let (name, value) = match word.as_bytes().iter().position(|&byte| byte == b'=') {
        Some(equals) => {
            let part = |bytes| OsStr::from_bytes(bytes).to_owned();
            (part(&word.as_bytes()[..equals]), part(&word.as_bytes()[equals + 1..]))
        }
        None => (word, next()?),
    };
    let is_launchers = ["PMI_FD", "PMI_RANK", "PMI_SIZE", "SHOAL_NODE"].iter().any(|own| name == *own);
    ensure!(!is_launchers, "{} cannot be given: the launcher sets it for each rank", name.display());
    Ok((name, value))
}
