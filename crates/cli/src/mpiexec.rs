//! `mpiexec` and `mpirun`: the flags that scripts written for other launchers use, put into `shoal run`'s terms.

use std::ffi::OsString;
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::vec::IntoIter;

use anyhow::{Context, Result, bail, ensure};

use crate::launch::{FAULTS_HELP, Program};
use crate::run::{self, Setup};

pub const HELP: &str = "\
As mpiexec or mpirun, it also takes these, with one dash or two:
  -n, -np, -c RANKS     The ranks of the program that follows
  -ppn, -npernode RANKS Put so many ranks on each emulated node
  -wdir DIRECTORY       Start the program there
  -env NAME VALUE       Set a variable for the program; -genv and -x NAME=VALUE set it for all
  -host HOSTS           Only this machine can be named; see --machines for several
  : PROGRAM ...         Another program, with its own -n, -wdir and -env, whose ranks come next
Flags that tune other libraries are passed over: -oversubscribe, -allow-run-as-root, -bind-to, -map-by, -mca.";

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
    /// Those that are left for [`Options`].
    options: Vec<OsString>,
    /// A sole program may lack its words, as it does after `--help`.
    programs: Vec<Program>,
    /// Unknown if no program was given a count.
    ranks: Option<usize>,
    ranks_per_node: Option<usize>,
    environment: Vec<(OsString, OsString)>,
}

/// Runs the job of a whole command line, and returns its exit status.
pub fn run(mut words: Vec<OsString>) -> Result<u8> {
    let Translation { options, programs, .. } = translate(words.split_off(1))?;
    let Options { setup } = crate::parse([words, options].concat())?;
    ensure!(!programs[0].words.is_empty(), "name the PROGRAM to run; see --help");
    run::start(setup, programs)
}

fn translate(words: Vec<OsString>) -> Result<Translation> {
    let mut translation = Translation::default();
    let sections: Vec<_> = words.split(|word| word == ":").collect();
    for &section in &sections {
        let first_rank = translation.ranks.unwrap_or(0);
        let (program, ranks) = translation.read_section(Vec::from(section).into_iter())?;
        ensure!(sections.len() == 1 || !program.words.is_empty(), "a colon needs a program on each side");
        translation.programs.push(Program { first_rank, ..program });
        translation.ranks = ranks.or((sections.len() > 1).then_some(1)).map(|ranks| first_rank + ranks);
    }
    for program in &mut translation.programs {
        program.environment.splice(..0, translation.environment.iter().cloned());
    }
    translation.options.extend(translation.cluster().into_iter().map(OsString::from));
    Ok(translation)
}

impl Translation {
    /// Reads one program with the flags before it, and returns it with its count of ranks.
    fn read_section(&mut self, mut words: IntoIter<OsString>) -> Result<(Program, Option<usize>)> {
        let (mut program, mut ranks) = (Program::default(), None);
        while let Some(word) = words.next() {
            let Some(flag) = word.to_str().filter(|word| word.starts_with('-')) else {
                program.words.push(word);
                break;
            };
            let (name, attached) =
                flag.split_once('=').map_or((flag, None), |(name, rest)| (name, Some(rest)));
            let mut attached = attached.map(OsString::from);
            let mut value =
                || attached.take().or_else(|| words.next()).with_context(|| format!("{name} needs a value"));
            match name.trim_start_matches('-') {
                "" => break,
                "n" | "np" | "c" => ranks = Some(count(name, value()?)?),
                "ppn" | "npernode" | "N" => self.ranks_per_node = Some(count(name, value()?)?),
                "wdir" | "wd" => program.directory = Some(value()?.into()),
                "env" => program.environment.push((value()?, value()?)),
                "genv" => self.environment.push((value()?, value()?)),
                "x" => self.environment.extend(assignment(value()?)),
                "host" | "hosts" | "H" => ensure_local(&value()?.to_string_lossy())?,
                "hostfile" | "machinefile" | "f" => bail!("{ONLY_HERE}"),
                "oversubscribe" | "allow-run-as-root" | "use-hwthread-cpus" | "envall" | "genvall" => {}
                "bind-to" | "map-by" | "rank-by" => drop(value()?),
                "mca" => drop((value()?, value()?)),
                "h" | "V" => self.options.push(word.clone()),
                name @ ("help" | "version") => self.options.push(format!("--{name}").into()),
                // All the other options of `shoal run` take a value.
                _ => self.options.extend([name.into(), value()?]),
            }
        }
        program.words.extend(words);
        Ok((program, ranks))
    }

    /// The options that give the number of ranks and their nodes.
    fn cluster(&self) -> Vec<String> {
        match (self.ranks, self.ranks_per_node) {
            (Some(ranks), Some(each)) if each < ranks => {
                let sizes = (0..ranks).step_by(each).map(|first| each.min(ranks - first).to_string());
                vec!["--layout".into(), sizes.collect::<Vec<_>>().join(",")]
            }
            (Some(ranks), _) | (None, Some(ranks)) => vec!["-n".into(), ranks.to_string()],
            (None, None) => Vec::new(),
        }
    }
}

const ONLY_HERE: &str = "Shoal starts nothing on other hosts: run it on each with --machines, or use srun";

fn count(flag: &str, value: OsString) -> Result<usize> {
    let count = value.to_str().and_then(|text| text.parse::<u32>().ok()).filter(|&count| count > 0);
    count
        .map(|count| count as usize)
        .with_context(|| format!("{flag} takes a number of ranks, not {value:?}"))
}

/// `NAME=VALUE`. A bare name asks to pass a variable on, as all are anyway.
fn assignment(word: OsString) -> Option<(OsString, OsString)> {
    let equals = word.as_bytes().iter().position(|&byte| byte == b'=')?;
    let (name, value) = (&word.as_bytes()[..equals], &word.as_bytes()[equals + 1..]);
    Some((OsString::from_vec(name.into()), OsString::from_vec(value.into())))
}

fn ensure_local(hosts: &str) -> Result<()> {
    let system = rustix::system::uname();
    let names = ["localhost", "127.0.0.1", &system.nodename().to_string_lossy()];
    let mut named = hosts.split(',').map(|host| host.split_once(':').map_or(host, |(name, _slots)| name));
    ensure!(named.all(|host| names.contains(&host)), ONLY_HERE);
    Ok(())
}
