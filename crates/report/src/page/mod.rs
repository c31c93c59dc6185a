//! The report: one page of HTML that needs no script, no font and no network.

mod charts;
mod figures;
mod findings;

use maud::{DOCTYPE, Markup, PreEscaped, html};

use self::charts::{Column, bar, columns, distributions};
use self::figures::{Figures, Node};
use crate::limits::{COLUMNS, ROWS, WORST_ROWS};
use crate::units::{count, counted, percent, rate, size, time};
use crate::{Occasion, RankTotals, Summary};

/// The page for a summary that has been [closed](Summary::close).
pub fn page(summary: &Summary, occasion: &Occasion) -> String {
    let figures = &Figures::new(summary, occasion);
    let page = html! {
        (DOCTYPE)
        html lang="en" {
            head {
                meta charset="utf-8";
                meta name="viewport" content="width=device-width, initial-scale=1";
                title { "Shoal: " (occasion.program) }
                style { (PreEscaped(include_str!("style.css"))) }
            }
            body {
                (opening(figures))
                @if !figures.rows.is_empty() { (collectives(figures)) (latencies(figures)) }
                @if figures.ranks.len() > 1 { (stragglers(figures)) }
                @if figures.nodes.len() > 1 { (links(figures)) }
                @if !figures.rows.is_empty() { (algorithms(figures)) }
            }
        }
    };
    page.into_string()
}

fn opening(figures: &Figures) -> Markup {
    let parts = [
        ("computing", figures.computing_ns, "Outside Shoal"),
        ("waiting", figures.waiting_ns, "Waiting for late ranks"),
        ("moving", figures.moving_ns, "Moving data in collectives"),
        ("others", figures.others_ns, "Messages and other waits"),
    ];
    html! {
        header {
            p.brand { "Shoal report" }
            h1 {
                (counted(figures.ranks.len() as f64, "rank")) " on " (counted(figures.nodes.len() as f64, "node"))
                ", for " (time(figures.elapsed_ns))
            }
            code { (figures.occasion.program) }
            p.note { "Transport: " (figures.occasion.transport) "." }
            @if figures.nodes.len() > 1 { (network(figures.occasion)) }
        }
        ul.findings { @for finding in findings::findings(figures) { li { (finding) } } }
        div.whole { (bar(&parts.map(|(class, time_ns, _)| (class, time_ns)), figures.total_ns())) }
        div.shares {
            @for (class, time_ns, label) in parts {
                div {
                    strong { (percent(time_ns, figures.total_ns())) }
                    i class=(class) {} (label) br;
                    small { (time(figures.per_rank(time_ns))) " a rank" }
                }
            }
        }
    }
}

/// What start-up measured, or was told.
fn network(occasion: &Occasion) -> Markup {
    html! {
        p.note #network {
            "Planned at start-up for " (time(occasion.hop_ns as f64)) " a hop, "
            (rate(1e3 * occasion.link_bytes_per_ms as f64)) " a node, and " (counted(occasion.crowding as f64, "rank")) " a core."
        }
    }
}

fn collectives(figures: &Figures) -> Markup {
    let (shown, rest) = figures.rows.split_at(ROWS.min(figures.rows.len()));
    html! {
        h2 { "Time in each collective" }
        p.note {
            "For the mean rank. The shortest time that any rank spent in a call is " i.moving {} "moving data, and the rest is "
            i.waiting {} "waiting for late ranks. A nonblocking call counts from its start to its end, while the program goes on."
        }
        table #collectives {
            tr { th.text { "Collective" } th { "Calls" } th { "Waiting" } th { "Moving" } th {} th { "Of the run" } }
            @for (kind, row) in shown {
                tr.background[kind.is_background] {
                    td.text { (figures.title(kind)) }
                    td { (count(figures.calls(row))) }
                    td { (time(figures.per_rank(row.waiting_ns()))) }
                    td { (time(figures.per_rank(row.moving_ns))) }
                    td.wide { (bar(&[("waiting", row.waiting_ns()), ("moving", row.moving_ns)], shown[0].1.times.total_ns)) }
                    td { (percent(row.times.total_ns, figures.total_ns())) }
                }
            }
        }
        @if !rest.is_empty() {
            @let rest_ns = rest.iter().map(|(_, row)| row.times.total_ns).sum();
            p.note { "And " (rest.len()) " more, with " (percent(rest_ns, figures.total_ns())) " of the run between them." }
        }
    }
}

fn latencies(figures: &Figures) -> Markup {
    let rows: Vec<_> =
        figures.rows.iter().take(ROWS).map(|(kind, row)| (figures.title(kind), &row.times)).collect();
    html! {
        h2 { "Latency" }
        p.note { "Every call of every rank, waiting included. The solid line is the median, and the dotted one the 99th percentile." }
        (distributions(&rows))
    }
}

fn stragglers(figures: &Figures) -> Markup {
    let label = |rank| format!("rank {rank}");
    let column = |totals: &RankTotals| Column { label: label(totals.rank), value: totals.computing_ns() };
    let computing: Vec<_> = figures.ranks.iter().map(column).collect();
    let mut delays: Vec<_> =
        figures.ranks.iter().map(|totals| Column { value: 0.0, ..column(totals) }).collect();
    for (totals, blame) in &figures.stragglers {
        delays[figures.ranks.partition_point(|other| other.rank < totals.rank)].value = blame.delay_ns;
    }
    let blamed_ns = figures.blamed_ns();
    html! {
        h2 { "Who came last" }
        p.note {
            "The wait in a blocking collective is put down to the rank that came last. That rank may itself have waited for "
            "a message or a slow link, so look also at who spent longest outside Shoal." (crowded(computing.len(), "ranks"))
        }
        @if !figures.stragglers.is_empty() {
            table #stragglers {
                tr {
                    th.text { "Rank" } th.text { "Node" } th { "Came last" } th { "By, on average" } th { "Outside Shoal" }
                    th {} th { "Of the waiting" }
                }
                @for (totals, blame) in figures.stragglers.iter().take(WORST_ROWS) {
                    tr {
                        td.text { (totals.rank) }
                        td.text { (figures.node_name(totals)) }
                        td { (counted(blame.calls, "time")) }
                        td { (time(blame.delay_ns / blame.calls)) }
                        td { (time(totals.computing_ns())) }
                        td.wide { (bar(&[("waiting", blame.cost_ns)], blamed_ns)) }
                        td { (percent(blame.cost_ns, blamed_ns)) }
                    }
                }
            }
            h3 { "How long each rank kept the others waiting" }
            (columns(&delays, "waiting", time))
        }
        h3 { "How long each rank spent outside Shoal" }
        (columns(&computing, "computing", time))
    }
}

fn links(figures: &Figures) -> Markup {
    let column = |node: &Node| Column { label: node.name.into(), value: node.most_bytes() };
    let all: Vec<_> = figures.nodes.iter().map(column).collect();
    let has_many = all.len() > ROWS;
    html! {
        h2 { "Links" }
        p.note {
            "Each link's delay and rate were timed when the program had ended. Its traffic is averaged over the run, "
            "and held against that rate, or against the one measured at start-up if that is somewhat lower."
            @if all.len() == 2 { " With two nodes, nothing tells one's link from the other's." }
            @else if figures.unjudged_links > 0 {
                " Too few pings came back to judge " (counted(figures.unjudged_links as f64, "link")) "."
            }
            (crowded(all.len(), "nodes"))
        }
        table #links {
            tr {
                th.text { @if has_many { "Fullest links" } @else { "Node" } }
                th { "Sent" } th { "Received" } th { "Busier way" } th { "Delay" } th { "Rate" } th {} th { "Of its rate" }
            }
            @for node in figures.fullest_nodes().into_iter().take(if has_many { WORST_ROWS } else { ROWS }) {
                tr.slow[node.link_fault.is_some()] {
                    td.text { (node.name) @if node.link_fault.is_some() { " (slow)" } }
                    td { (size(node.sent_bytes)) }
                    td { (size(node.received_bytes)) }
                    td { (figures.traffic(node)) }
                    @match node.link {
                        Some(link) => { td { (link.delay()) } td { (link.rate()) } }
                        None => { td { "–" } td { "–" } }
                    }
                    td.wide { (bar(&[("moving", node.most_bytes())], figures.capacity_bytes(node))) }
                    td { (percent(node.most_bytes(), figures.capacity_bytes(node))) }
                }
            }
        }
        @if has_many {
            h3 { "What each link carried, the busier way" }
            (columns(&all, "moving", size))
        }
    }
}

fn algorithms(figures: &Figures) -> Markup {
    html! {
        h2 { "Algorithms" }
        p.note { "What the cost model chose and expected, and what one call took. " code { "shoal explain" } " shows the alternatives." }
        table #algorithms {
            tr {
                th.text { "Collective" } th.text { "Algorithm" } th { "Expected" } th { "Moving" } th { "Median" }
                th { "99%" } th { "Longest" }
            }
            @for (kind, row) in figures.rows.iter().take(ROWS) {
                tr {
                    td.text { (figures.title(kind)) }
                    @match &row.choice {
                        Some(choice) => { td.text { code { (choice.algorithm) } } td { (time(choice.predicted_ns as f64)) } }
                        None => { td.text { "–" } td { "–" } }
                    }
                    td { (time(row.moving_ns / row.times.count as f64)) }
                    td { (time(row.times.quantile_ns(0.5))) }
                    td { (time(row.times.quantile_ns(0.99))) }
                    td { (time(row.times.longest_ns as f64)) }
                }
            }
        }
    }
}

/// What to say of a chart that has no room for a column each.
fn crowded(items: usize, plural: &str) -> String {
    match items.div_ceil(COLUMNS) {
        ..=1 => String::new(),
        each => format!(" Each column shows the highest of {each} {plural}; point at it to see which."),
    }
}
