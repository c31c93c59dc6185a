//! The few sentences that say what matters in a run.

use maud::{Markup, html};

use super::figures::Figures;
use super::units::{count, counted, fraction, percent, rate, size, time};

/// Less of all ranks' time than this is not worth a word.
const NOTABLE: f64 = 0.02;

/// A rank or a node is the culprit if it caused this much of the waiting, and twice its fair share.
const CULPABLE: f64 = 0.25;

/// A rank that computes this much longer than the median is out of balance.
const IMBALANCE: f64 = 1.2;

/// A link that was this full over the whole run was probably full whenever it mattered.
const SATURATED: f64 = 0.5;

pub fn findings(figures: &Figures) -> Vec<Markup> {
    [losses, shares, culprit, imbalance, costliest, links, crowding]
        .iter()
        .filter_map(|find| find(figures))
        .collect()
}

fn losses(figures: &Figures) -> Option<Markup> {
    let missing = figures.occasion.missing.as_ref()?;
    Some(
        html! { b { "Some ranks are missing: " (missing) "." } " They failed or sent no figures, and are left out." },
    )
}

fn shares(figures: &Figures) -> Option<Markup> {
    let share = |time_ns| percent(time_ns, figures.total_ns());
    Some(html! {
        "The ranks spent " b { (share(figures.total_ns() - figures.computing_ns)) " of their time in Shoal" } ": "
        (share(figures.waiting_ns)) " waiting for late ranks in collectives, " (share(figures.moving_ns))
        " moving their data, and " (share(figures.others_ns)) " in messages and other waits."
    })
}

fn culprit(figures: &Figures) -> Option<Markup> {
    let (worst, blame) =
        figures.stragglers.first().filter(|_| figures.waiting_ns > NOTABLE * figures.total_ns())?;
    let blamed_ns = figures.blamed_ns();
    let stands_out = |cost_ns, peers: usize| {
        fraction(cost_ns, blamed_ns) > CULPABLE.max((2.0 / peers as f64).min(1.0 - CULPABLE))
    };
    let mut costs_ns = vec![0.0; figures.occasion.nodes.len()];
    figures.stragglers.iter().for_each(|(totals, blame)| costs_ns[totals.node] += blame.cost_ns);
    let (node, &node_cost_ns) = costs_ns.iter().enumerate().max_by(|a, b| a.1.total_cmp(b.1))?;
    Some(html! {
        @if stands_out(blame.cost_ns, figures.ranks.len()) {
            b { "Rank " (worst.rank) " on " (figures.node_name(worst)) " holds the others up." }
            " It came last to " (counted(blame.calls, "collective")) ", by " (time(blame.delay_ns / blame.calls))
            " on average, which is " (percent(blame.cost_ns, blamed_ns)) " of the waiting."
        } @else if figures.links.len() > 1 && stands_out(node_cost_ns, figures.links.len()) {
            b { "The ranks on " (figures.occasion.nodes[node]) " hold the others up." }
            " Between them they caused " (percent(node_cost_ns, blamed_ns)) " of the waiting."
        } @else {
            b { "No one rank or node is to blame." } " The worst, rank " (worst.rank) ", caused "
            (percent(blame.cost_ns, blamed_ns)) " of the waiting."
        }
    })
}

fn crowding(figures: &Figures) -> Option<Markup> {
    let crowding = figures.occasion.crowding;
    (crowding > 1).then(
        || html! { "Up to " (crowding) " ranks shared each core, so these times include waiting for one." },
    )
}

fn imbalance(figures: &Figures) -> Option<Markup> {
    let mut ranks: Vec<_> = figures.ranks.iter().collect();
    ranks.sort_by(|a, b| a.computing_ns().total_cmp(&b.computing_ns()));
    let slowest = ranks.last()?;
    let (longest_ns, median_ns) = (slowest.computing_ns(), ranks[(ranks.len() - 1) / 2].computing_ns());
    let is_notable =
        longest_ns > IMBALANCE * median_ns && longest_ns - median_ns > NOTABLE * figures.elapsed_ns;
    is_notable.then(|| {
        html! {
            b { "The work is uneven." } " Rank " (slowest.rank) " spent " (time(longest_ns))
            " outside Shoal, and the median rank " (time(median_ns)) "."
        }
    })
}

fn costliest(figures: &Figures) -> Option<Markup> {
    let (kind, row) = figures.rows.iter().find(|(kind, _)| !kind.is_background)?;
    Some(html! {
        "The collective that blocked longest is the " b { (figures.title(kind)) } ": "
        (counted(figures.calls(row), "call")) " and "
        (percent(row.times.total_ns, figures.total_ns())) " of the time, with a median of "
        (time(row.times.quantile_ns(0.5))) "."
    })
}

fn links(figures: &Figures) -> Option<Markup> {
    let links = figures.busiest_links();
    let (name, bytes) =
        links.first().filter(|_| links.len() > 1).map(|link| (link.node, link.most_bytes()))?;
    let capacity_bytes = figures.capacity_bytes();
    Some(html! {
        @if fraction(bytes, capacity_bytes) > SATURATED { b { "The network is a limit. " } }
        "The busiest of the " (count(links.len() as f64)) " links, that of " (name) ", carried " (size(bytes))
        " one way: " (rate(fraction(bytes, figures.elapsed_ns))) " over the run, or "
        (percent(bytes, capacity_bytes)) " of its rate."
    })
}
