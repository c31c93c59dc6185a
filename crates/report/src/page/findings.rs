//! The few sentences that say what matters in a run.

use maud::{Markup, html};

use super::figures::Figures;
use crate::RankTotals;
use crate::summary::Blame;
use crate::units::{count, counted, fraction, percent, size, time};

/// Less of all ranks' time than this is not worth a word.
const NOTABLE: f64 = 0.02;

/// A rank or a node is the culprit if it caused this much of the waiting, and twice its fair share.
const CULPABLE: f64 = 0.25;

/// Ranks came last by their own doing if their extra computing explains this much of it. Shared cores add the rest.
/// Where a slow link offers another explanation, or a rank did not come last, it takes the second share.
const EXPLAINED: f64 = 0.1;
const MOSTLY_EXPLAINED: f64 = 0.5;

/// A rank that computes this much longer than the median is out of balance.
const IMBALANCE: f64 = 1.2;

/// A link that was this full over the whole run was probably full whenever it mattered.
const SATURATED: f64 = 0.5;

pub fn findings(figures: &Figures) -> Vec<Markup> {
    [losses, slow_link, shares, culprit, imbalance, costliest, links, crowding]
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

fn slow_link(figures: &Figures) -> Option<Markup> {
    let nodes = figures.fullest_nodes();
    let mut slow = nodes.iter().filter_map(|node| Some((node.name, node.link_fault.as_ref()?)));
    let (name, fault) = slow.next()?;
    let others = slow.count();
    Some(html! {
        b { "The link of " (name) " is slow." } " It " (fault) "."
        @if others > 0 { " So " (if others == 1 { "is" } else { "are" }) " " (counted(others as f64, "other")) "." }
    })
}

fn shares(figures: &Figures) -> Option<Markup> {
    let share = |time_ns| percent(time_ns, figures.total_ns());
    Some(html! {
        "The ranks spent " b { (share(figures.total_ns() - figures.computing_ns)) " of their time in Shoal" } ": "
        (share(figures.waiting_ns)) " waiting for late ranks in collectives, " (share(figures.moving_ns))
        " moving their data, and " (share(figures.others_ns)) " in messages and other waits."
    })
}

/// Who came last says much where the ranks wait in collectives. Where they wait for messages, the last to a collective
/// is only a neighbour of the slow rank, and it says more who worked longest.
fn culprit(figures: &Figures) -> Option<Markup> {
    let accusation = if figures.waiting_ns >= figures.others_ns {
        latecomer(figures).or_else(|| overworked(figures))
    } else {
        overworked(figures).or_else(|| latecomer(figures))
    };
    accusation.or_else(|| acquittal(figures))
}

/// The rank or the node that comes last to collectives by its own doing.
fn latecomer(figures: &Figures) -> Option<Markup> {
    costliest_straggler(figures)?;
    let (blamed_ns, usual_ns) = (figures.blamed_ns(), figures.usual_ns(RankTotals::work_ns));
    let explained = if has_slow_link(figures) { MOSTLY_EXPLAINED } else { EXPLAINED };
    // A rank that a link or a neighbour has held up comes last too, but has worked no longer than the others.
    let mut guilty = (figures.stragglers.iter())
        .filter(|(totals, blame)| totals.work_ns() - usual_ns >= explained * blame.delay_ns);
    let mut by_node = vec![Blame::default(); figures.occasion.nodes.len()];
    guilty.clone().for_each(|(totals, blame)| by_node[totals.node].add(blame));
    let is_culprit = |blame: &Blame, peers| stands_out(figures, blame.habit_ns(), peers);
    if let Some((worst, blame)) = guilty.find(|(_, blame)| is_culprit(blame, figures.ranks.len())) {
        return Some(html! {
            b { "Rank " (worst.rank) " on " (figures.node_name(worst)) " holds the others up." }
            " It came last to " (counted(blame.calls, "collective")) ", by " (time(blame.delay_ns / blame.calls))
            " on average, which is " (percent(blame.cost_ns, blamed_ns)) " of the waiting."
        });
    }
    let (node, blame) =
        by_node.iter().enumerate().max_by(|a, b| a.1.habit_ns().total_cmp(&b.1.habit_ns()))?;
    (figures.nodes.len() > 1 && is_culprit(blame, figures.nodes.len())).then(|| {
        html! {
            b { "The ranks on " (figures.occasion.nodes[node]) " hold the others up." }
            " Between them they caused " (percent(blame.cost_ns, blamed_ns)) " of the waiting."
        }
    })
}

/// The ranks whose extra work explains most of the time that the others spent in Shoal.
fn overworked(figures: &Figures) -> Option<Markup> {
    let (busiest, usual_ns) = (out_of_balance(figures)?, figures.usual_ns(RankTotals::work_ns));
    let inside_ns = figures.per_rank(figures.total_ns() - figures.computing_ns);
    let extra_ns = busiest.work_ns() - usual_ns;
    let alike = figures.ranks.iter().filter(|totals| totals.work_ns() - usual_ns >= extra_ns / 2.0).count();
    (inside_ns > NOTABLE * figures.elapsed_ns && extra_ns >= MOSTLY_EXPLAINED * inside_ns).then(|| {
        html! {
            @if alike == 1 {
                b { "Rank " (busiest.rank) " on " (figures.node_name(busiest)) " holds the others up." } " It worked "
            } @else {
                b { (counted(alike as f64, "rank")) " hold the others up." } " The busiest, rank " (busiest.rank) ", worked "
            }
            (time(extra_ns)) " longer than the median rank. The ranks spent " (time(inside_ns)) " in Shoal on average."
        }
    })
}

fn acquittal(figures: &Figures) -> Option<Markup> {
    let (last, blame) = costliest_straggler(figures)?;
    let share = percent(blame.cost_ns, figures.blamed_ns());
    let extra_ns = last.computing_ns() - figures.usual_ns(RankTotals::computing_ns);
    Some(html! {
        @if has_slow_link(figures) {
            "No one rank's own work explains most of the waiting."
        } @else if !stands_out(figures, blame.cost_ns, figures.ranks.len()) {
            b { "No one rank or node is to blame." } " The worst, rank " (last.rank) ", came last for " (share)
            " of the waiting."
        } @else if extra_ns >= EXPLAINED * blame.delay_ns {
            b { "No rank is late as a habit." } " Rank " (last.rank) " came last for " (share)
            " of the waiting, but was slow only once, for " (time(last.longest_stretch_ns as f64)) ", which may be chance."
        } @else {
            b { "No rank's own work is to blame." } " Rank " (last.rank) " came last for " (share)
            " of the waiting, but had itself been waiting for data."
        }
    })
}

/// `None` if the waiting in collectives is not worth a word.
fn costliest_straggler<'a>(figures: &Figures<'a>) -> Option<(&'a RankTotals, Blame)> {
    figures.stragglers.first().copied().filter(|_| figures.waiting_ns > NOTABLE * figures.total_ns())
}

/// Whether one of so many `peers` has caused much more than its share of the waiting.
fn stands_out(figures: &Figures, cost_ns: f64, peers: usize) -> bool {
    fraction(cost_ns, figures.blamed_ns()) > CULPABLE.max((2.0 / peers as f64).min(1.0 - CULPABLE))
}

fn has_slow_link(figures: &Figures) -> bool {
    figures.nodes.iter().any(|node| node.link_fault.is_some())
}

/// The rank that worked longest, if that was notably longer than the median.
fn out_of_balance<'a>(figures: &Figures<'a>) -> Option<&'a RankTotals> {
    let busiest = figures.ranks.iter().max_by(|a, b| a.work_ns().total_cmp(&b.work_ns()))?;
    let (longest_ns, median_ns) = (busiest.work_ns(), figures.usual_ns(RankTotals::work_ns));
    (longest_ns > IMBALANCE * median_ns && longest_ns - median_ns > NOTABLE * figures.elapsed_ns)
        .then_some(busiest)
}

fn crowding(figures: &Figures) -> Option<Markup> {
    let crowding = figures.occasion.crowding;
    (crowding > 1).then(
        || html! { "Up to " (crowding) " ranks shared each core, so these times include waiting for one." },
    )
}

fn imbalance(figures: &Figures) -> Option<Markup> {
    let busiest = out_of_balance(figures)?;
    Some(html! {
        b { "The work is uneven." } " Rank " (busiest.rank) " spent " (time(busiest.computing_ns()))
        " outside Shoal, and the median rank " (time(figures.usual_ns(RankTotals::computing_ns))) "."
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
    let node = *figures.fullest_nodes().first().filter(|_| figures.nodes.len() > 1)?;
    let (bytes, capacity_bytes) = (node.most_bytes(), figures.capacity_bytes(node));
    Some(html! {
        @if fraction(bytes, capacity_bytes) > SATURATED { b { "The network is a limit. " } }
        @if node.link_fault.is_some() { "The slow link" } @else { "The fullest of the " (count(figures.nodes.len() as f64)) " links" }
        ", that of " (node.name) ", carried " (size(bytes)) " one way: " (figures.traffic(node)) " over the run, or "
        (percent(bytes, capacity_bytes)) " of its rate."
    })
}
