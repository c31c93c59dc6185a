//! Which processors each rank may run on. docs/binding.md has the rules, and journal/binding.md the reasons for the default.

mod machine;
mod request;

use std::env;
use std::path::Path;

use anyhow::{Context, Result};
use shoal_plan::Rank;

use self::machine::{Level, Machine};
use self::request::Request;
use crate::run::warn;

/// Processors, by the kernel's numbers, in ascending order.
pub type Processors = Vec<usize>;

#[derive(Debug, Default, clap::Args)]
pub struct Binding {
    /// Bind each rank to a hwthread, core, l2cache, l3cache, numa or socket, or to none. By default ranks share out the cores
    /// if OpenMP is told to bind, or if they fill a machine of several NUMA domains
    #[arg(long, value_name = "OBJECT")]
    bind_to: Vec<String>,

    /// Deal ranks to such objects in turn, or so many to each with ppr:RANKS:OBJECT. Add :PE=CORES for a rank with threads
    #[arg(long, value_name = "OBJECT")]
    map_by: Vec<String>,

    /// Count hardware threads as cores
    #[arg(long, overrides_with = "use_hwthread_cpus")]
    use_hwthread_cpus: bool,

    /// Print each rank's processors
    #[arg(long)]
    report_bindings: bool,
}

impl Binding {
    /// Names the parts of the options that have no effect.
    pub fn warn_of_unknown_words(&self) {
        Request::read(self).unknown.iter().for_each(warn);
    }

    /// How many ranks `--map-by ppr` puts on this machine, if it counts by anything smaller than a node.
    pub fn ranks_per_machine(&self) -> Result<Option<usize>> {
        let Request { ranks_each: Some(ranks), map_by: Some(level), .. } = Request::read(self) else {
            return Ok(None);
        };
        let machine =
            Machine::load().context("cannot count the ranks of --map-by; give their number with -n")?;
        Ok(Some(ranks * machine.objects(level)?.len()))
    }

    /// The processors of each of this machine's `ranks`, or nothing if they stay unbound. Binding only changes a job's speed,
    /// so one that cannot be had is a warning. It speaks only for the ranks that are `reported`.
    pub fn plan(&self, ranks: usize, reported: impl Fn(usize) -> Option<Rank>) -> Vec<Processors> {
        let bound = place(&Request::read(self), ranks).unwrap_or_else(|error| {
            if reported(0).is_some() {
                warn(format_args!("leaving the ranks unbound: {error:#}"));
            }
            None
        });
        for (local, rank) in
            (0..ranks).filter(|_| self.report_bindings).filter_map(|it| Some((it, reported(it)?)))
        {
            let place = bound
                .as_ref()
                .map_or("is not bound".into(), |(machine, sets)| machine.describe(&sets[local]));
            // In one write, since the tasks of a job may share the stream.
            let line = format!("shoal: rank {rank} on {} {place}\n", shoal::init::host_name());
            eprint!("{line}");
        }
        bound.filter(|(machine, _)| machine.is_real()).map_or(Vec::new(), |(_, sets)| sets)
    }
}

fn place(request: &Request, ranks: usize) -> Result<Option<(Machine, Vec<Processors>)>> {
    if request.is_unbound {
        return Ok(None);
    }
    if request.is_default() {
        return place_by_default(ranks);
    }
    let machine = Machine::load()?;
    let sets = machine.place(request, ranks)?;
    Ok(Some((machine, sets)))
}

/// Every launcher starts at the first core, so a job that leaves room for another must not be bound to a part of the machine.
fn place_by_default(ranks: usize) -> Result<Option<(Machine, Vec<Processors>)>> {
    // An OpenMP that binds would put the threads of all ranks on the same first cores.
    let does_openmp_bind = env::var("OMP_PROC_BIND")
        .map_or(env::var_os("OMP_PLACES").is_some(), |it| !it.eq_ignore_ascii_case("false"));
    // This saves small machines the time that hwloc takes.
    let may_have_domains =
        Path::new("/sys/devices/system/node/node1").exists() || env::var_os("HWLOC_SYNTHETIC").is_some();
    let machine = match (ranks > 1 && (does_openmp_bind || may_have_domains)).then(Machine::load) {
        Some(Err(error)) if does_openmp_bind => return Err(error),
        Some(Ok(machine)) => machine,
        _ => return Ok(None),
    };
    let cores = machine.cores()?;
    let threads =
        env::var("OMP_NUM_THREADS").ok().and_then(|it| it.split(',').next()?.parse().ok()).unwrap_or(1);
    let fills_domains =
        ranks.saturating_mul(threads) > cores.len() / 2 && machine.objects(Level::Numa)?.len() > 1;
    let share =
        |rank: usize| machine::union(&cores[rank * cores.len() / ranks..(rank + 1) * cores.len() / ranks]);
    let is_bound = ranks <= cores.len() && (does_openmp_bind || fills_domains);
    Ok(is_bound.then(|| (machine, (0..ranks).map(share).collect())))
}
