//! `shoal explain`: which algorithm a call would get, and why.

mod drawing;
mod hops;
mod limits;

use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use serde::Serialize;
use serde_json::json;
use shoal_plan::{Candidate, Machine, Rank};

use crate::case::{Case, ELEMENT_BYTES, Kind, Op};
use crate::cluster::Cluster;
use crate::{print, units};

/// List the ways of making a collective call, with their predicted costs, and say why the winner won
///
/// Nothing is run, so the cluster may be of any size. What the options leave open has the cost model's
/// default value; `shoal bench` shows the values of a real job.
#[derive(Debug, clap::Args)]
pub struct Options {
    collective: Kind,

    /// The size of the buffer, or of one block where each rank has one, such as 8 or 64KiB
    #[arg(long, value_name = "SIZE", default_value = "8", value_parser = units::bytes)]
    bytes: usize,

    /// A reduction's operation, on 8-byte elements
    #[arg(long, default_value = "min")]
    op: Op,

    /// The root of a broadcast, reduce, gather or scatter
    #[arg(long, value_name = "RANK", default_value_t = 0)]
    root: Rank,

    #[command(flatten)]
    cluster: Cluster,

    /// How many ranks share a core
    #[arg(long, value_name = "COUNT", default_value_t = 1, value_parser = clap::value_parser!(u16).range(1..))]
    ranks_per_core: u16,

    /// Draw the winner's plan hop by hop, or that of the algorithm named. For up to 10 nodes and 100 ranks
    #[arg(long, value_name = "ALGORITHM", require_equals = true, conflicts_with = "json")]
    draw: Option<Option<String>>,

    /// Print JSON
    #[arg(long)]
    json: bool,
}

#[derive(Serialize)]
struct Row {
    algorithm: String,
    network_hops: usize,
    bytes_per_link: usize,
    predicted_us: f64,
}

pub fn explain(options: &Options) -> Result<()> {
    let layout = Arc::new(options.cluster.shape()?.place(options.cluster.place));
    let case = Case::new(options.collective, options.op, options.bytes, options.root);
    ensure!(case.root < layout.size(), "there is no rank {} among {}", case.root, layout.size());
    ensure!(
        case.op.is_none() || case.bytes.is_multiple_of(ELEMENT_BYTES),
        "a reduction's --bytes must be a multiple of {ELEMENT_BYTES}"
    );
    let machine = machine(options)?;
    refuse_on_overflow();
    let call = case.call(layout.size());
    let (mut candidates, chosen) = (
        shoal_plan::candidates(&layout, &call, &machine),
        shoal_plan::choose(&layout, &call, &machine, None),
    );
    candidates.sort_by_key(|candidate| (candidate.name != chosen.name, candidate.cost.time_ns));
    let rows: Vec<_> = candidates.iter().map(row).collect();
    let (reason, machine) = (reason(&rows, merit(&candidates)), print::machine(&machine));
    let mut text = if options.json {
        let mut report = json!(rows[0]);
        report["reason"] = json!(reason);
        report["machine"] = machine;
        report["candidates"] = json!(rows);
        format!("{report:#}")
    } else {
        let (call, machine, table) = (print::pairs(&case), print::pairs(&machine), print::table(&rows));
        format!("{call} ranks={} nodes={}\n{machine}\n\n{table}\n\n{reason}", layout.size(), layout.nodes())
    };
    if let Some(name) = &options.draw {
        let wanted = candidates.iter().find(|it| name.as_ref().is_none_or(|name| it.answers_to(name)));
        let wanted =
            wanted.context("--draw names no algorithm that can make this call; leave it out to list them")?;
        text = format!("{text}\n\n{}", drawing::draw(&layout, wanted)?);
    }
    Ok(print::line(&text)?)
}

/// The cost model counts nanoseconds in 64 bits, which is 584 years. Only working out a cost shows whether it fits.
fn refuse_on_overflow() {
    let usual = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        if let Some("attempt to multiply with overflow" | "attempt to add with overflow") =
            panic.payload().downcast_ref::<&str>().copied()
        {
            shoal::progress::report(
                "this call is too long for the cost model; try fewer --bytes or more --bandwidth",
            );
            std::process::exit(2);
        }
        usual(panic);
    }));
}

fn machine(options: &Options) -> Result<Machine> {
    let mut machine = Machine { crowding: options.ranks_per_core.into(), ..Machine::default() };
    if let Some(latency) = options.cluster.latency {
        ensure!(latency.as_secs() == 0, "the cost model is for latencies under a second");
        // A hop is the wire's delay and the work at its two ends.
        machine.hop_ns = latency.subsec_nanos() as usize + machine.message_ns;
    }
    if let Some(bits_per_second) = options.cluster.bandwidth {
        machine.link_bytes_per_ms = (bits_per_second.get() / 8_000).clamp(1, u32::MAX.into()) as usize;
    }
    Ok(machine)
}

fn row(Candidate { name, cost, .. }: &Candidate) -> Row {
    let predicted_us = print::microseconds(cost.time_ns);
    Row { algorithm: name.clone(), network_hops: cost.hops, bytes_per_link: cost.link_bytes, predicted_us }
}

/// The rule by which the first of `candidates` wins, if that is not its predicted time.
fn merit(candidates: &[Candidate]) -> Option<&'static str> {
    let Candidate { cost, merit, .. } = candidates[0];
    let is_passed_over =
        |other: &Candidate| other.cost.has_too_many_peers() && other.cost.time_ns < cost.time_ns;
    let has_fewer_peers = !cost.has_too_many_peers() && candidates.iter().any(is_passed_over);
    merit.or(has_fewer_peers.then_some("a quicker plan would connect every pair of nodes"))
}

/// Compares the winner with the runner-up. The rows are in order of predicted time.
fn reason(rows: &[Row], merit: Option<&str>) -> String {
    let Row { algorithm: name, network_hops: hops, bytes_per_link: bytes, predicted_us } = &rows[0];
    let Some(rival) = rows.get(1) else { return format!("{name} wins: nothing else can make this call.") };
    if let Some(merit) = merit {
        return format!("{name} wins by a rule, and not by its predicted time: {merit}.");
    }
    let margin_us = rival.predicted_us - predicted_us;
    if margin_us == 0.0 {
        return format!("{name} wins: it ties with {}, and comes first in the list.", rival.algorithm);
    }
    if margin_us < 0.0 {
        return format!(
            "{name} wins: sizes are rounded up by as much as an eighth, and there it beats {}.",
            rival.algorithm
        );
    }
    let plural = if *hops == 1 { "" } else { "s" };
    let in_hops = format!("{hops} network hop{plural} against {}", rival.network_hops);
    let in_bytes = format!("{bytes} bytes on the busiest link against {}", rival.bytes_per_link);
    let why = match (*hops < rival.network_hops, *bytes < rival.bytes_per_link) {
        (true, true) => format!("it has {in_hops}, and {in_bytes}"),
        (true, false) => format!("it has {in_hops}, which pays for {in_bytes}"),
        (false, true) => format!("it has {in_bytes}, with {in_hops}"),
        (false, false) => "it saves no hops or bytes, but spends less time in the nodes' own work".into(),
    };
    format!("{name} wins by {margin_us:.2} us over {}: {why}.", rival.algorithm)
}
