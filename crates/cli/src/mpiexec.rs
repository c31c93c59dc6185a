//! `mpiexec` and `mpirun`: the flags that scripts written for other launchers use, put into `shoal run`'s terms.
//!
//! No flag is dropped in silence. One that asks for what Shoal does anyway is honoured as it stands. One that could only
//! change the job's speed draws a warning, so that the script still runs. One that would change what the job is, and
//! cannot be honoured, is refused.

use std::env;
use std::ffi::{OsStr, OsString};
use std::os::unix::ffi::OsStrExt;
use std::vec::IntoIter;

use anyhow::{Context, Result, bail, ensure};

use crate::allocation::{self, SeveralNodes};
use crate::launch::{self, FAULTS_HELP, Program};
use crate::run::{self, Setup, warn};
use crate::srun::{self, Spread};

pub const HELP: &str = "\
As mpiexec or mpirun, it also takes these, with one dash or two:
  -n, -np, -c RANKS     The ranks of the program that follows [default: the batch job's tasks, or 1]
  -ppn, -npernode RANKS Put so many ranks on each emulated node; so does -map-by ppr:RANKS:node
  -wdir DIRECTORY       Start the program there
  -env NAME VALUE       Set a variable for the program; -genv sets it for all programs
  -x NAME=VALUE         As -genv before the first program, and as -env before a later one
  -host HOST[:RANKS]    Only this machine can be named; see --machines for several
  : PROGRAM ...         Another program, with its own -n, -wdir, -env and -x, whose ranks come next
These ask for what Shoal does anyway: -oversubscribe, -allow-run-as-root, -envall, -genvall, -rank-by slot.
Other values of -rank-by, and -mca, are ignored with a warning.
In a Slurm allocation of several nodes, it has srun start the ranks. In one of another batch system, it refuses to
start several ranks. With -host or --machines it does neither.";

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
    /// Whether `-host` has chosen this machine.
    names_host: bool,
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
}

/// Runs the job of a whole command line, and returns its exit status.
pub fn run(words: Vec<OsString>) -> Result<u8> {
    let (mut translation, setup) = read(&words)?;
    // A script's serial steps are often started with `-n 1`.
    let needs_all_nodes = setup.leaves_hosts_open() && translation.ranks != Some(1);
    if let Some(allocation) = SeveralNodes::from_env().filter(|_| needs_all_nodes) {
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

fn read(words: &[OsString]) -> Result<(Translation, Setup)> {
    let translation = translate(words[1..].to_vec())?;
    let setup = translation.setup(&words[0])?;
    ensure!(!translation.programs[0].words.is_empty(), "name the PROGRAM to run; see --help");
    Ok((translation, setup))
}

fn translate(words: Vec<OsString>) -> Result<Translation> {
    let mut translation = Translation::default();
    let sections: Vec<_> = words.split(|word| word == ":" || word == srun::COLON).collect();
    for &section in &sections {
        let first_rank = translation.ranks.unwrap_or(0);
        let Section { program, ranks, slots } = translation.read_section(Vec::from(section).into_iter())?;
        ensure!(sections.len() == 1 || !program.words.is_empty(), "a colon needs a program on each side");
        translation.programs.push(Program { first_rank, ..program });
        let ranks = ranks.or(slots).or((sections.len() > 1).then_some(1));
        translation.ranks = ranks.map(|ranks| first_rank + ranks);
    }
    for program in &mut translation.programs {
        program.environment.splice(..0, translation.environment.iter().cloned());
    }
    Ok(translation)
}

impl Translation {
    fn read_section(&mut self, mut words: IntoIter<OsString>) -> Result<Section> {
        let mut section = Section::default();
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
            "ppn" | "npernode" | "N" => set_once(flag, &mut self.ranks_per_node, count(flag, value()?)?)?,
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
                let slots = local_slots(flag, &value()?.to_string_lossy())?;
                section.slots = slots.map(|slots| slots + section.slots.unwrap_or(0)).or(section.slots);
                self.names_host = true;
            }
            "hostfile" | "machinefile" | "f" => bail!("{ONLY_HERE}"),
            "oversubscribe" => self.may_oversubscribe = true,
            "allow-run-as-root" | "envall" | "genvall" => {}
            "rank-by" => match value()? {
                order if order.eq_ignore_ascii_case("slot") => {}
                order => self
                    .warnings
                    .push(format!("ignoring `{flag} {}`: --place orders the ranks", order.display())),
            },
            "map-by" => self.read_mapping(flag, value()?)?,
            "mca" => {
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
        setup.is_host_chosen = self.names_host;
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

const ONLY_HERE: &str = "Shoal starts nothing on other hosts: run it on each with --machines, or use srun";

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

/// How many ranks a list of `HOST[:RANKS]` has room for. `None` for one bare name, which says only where.
fn local_slots(flag: &str, hosts: &str) -> Result<Option<usize>> {
    let this_host = shoal::init::host_name();
    let mut total = 0;
    for host in hosts.split(',') {
        let (name, slots) = host.split_once(':').unwrap_or((host, "1"));
        ensure!(["localhost", "127.0.0.1", &this_host].contains(&name), ONLY_HERE);
        total += count(flag, slots.into())?;
    }
    Ok(hosts.contains([',', ':']).then_some(total))
}
