//! A plan as a sequence diagram: a column for each node, and an arrow from rank to rank for each message.
//!
//! ```text
//!         node0   node1   node2
//! hop 1     0◀─────▶2       │     8 B
//!           │       2──────▶4     64 KiB in 2 parts
//! ```

use std::collections::BTreeSet;

use anyhow::{Result, ensure};
use shoal::diagnose::recorder::in_ranges;
use shoal_plan::{Candidate, Layout, Rank};

use super::hops::{self, Hop, Load, Work};
use super::limits::{
    DIAGRAM_COLUMNS, LIST_COLUMNS, LONGEST_GAP_COLUMNS, MARGIN_COLUMNS, MOST_LINES, MOST_NODES, MOST_RANKS,
};
use crate::print::{self, counted};

/// Between two ranks, of which `left` is on the lower node.
struct Arrow {
    left: Rank,
    right: Rank,
    goes_left: bool,
    goes_right: bool,
}

struct Diagram<'a> {
    layout: &'a Layout,
    gap_columns: usize,
}

pub fn draw(layout: &Layout, candidate: &Candidate) -> Result<String> {
    ensure!(
        layout.nodes() <= MOST_NODES && layout.size() <= MOST_RANKS,
        "--draw has room for {MOST_NODES} nodes and {MOST_RANKS} ranks; try --layout 4x3"
    );
    let hops = hops::play(layout, candidate)?;
    let diagram = Diagram {
        layout,
        gap_columns: (DIAGRAM_COLUMNS / (layout.nodes() - 1).max(1)).min(LONGEST_GAP_COLUMNS),
    };
    let (mut lines, mut drawn) = (diagram.heading(), 0);
    for alike in hops.chunk_by(PartialEq::eq) {
        if lines.len() > MOST_LINES {
            lines.push(format!("... and {}", counted(hops.len() - drawn, "more hop")));
            break;
        }
        let title = if alike.len() == 1 {
            format!("hop {drawn}")
        } else {
            format!("hops {drawn}-{}", drawn + alike.len() - 1)
        };
        lines.extend(diagram.hop(&title, &alike[0]));
        drawn += alike.len();
    }
    Ok(format!("{}\n\n{}", lines.join("\n"), caption(&candidate.name, &hops)))
}

fn caption(name: &str, hops: &[Hop]) -> String {
    let loads = || hops.iter().flat_map(|hop| hop.loads.values());
    let messages: usize = loads().map(|load| load.messages).sum();
    if messages == 0 {
        return format!("{name} sends nothing: the ranks meet at counters in shared memory.");
    }
    let (messages, bytes) = (counted(messages, "message"), print::size(loads().map(|load| load.bytes).sum()));
    format!(
        "{name} sends {messages} between nodes, with {bytes} in all.\n\
         A message is drawn in the hop after the last one that its sender waits for. Hops may overlap."
    )
}

impl Diagram<'_> {
    fn heading(&self) -> Vec<String> {
        let row = |title: &str, cell: &dyn Fn(usize) -> String| {
            let cells = (0..self.layout.nodes()).map(|node| format!("{:1$}", cell(node), self.gap_columns));
            format!("{title:MARGIN_COLUMNS$}{}", cells.collect::<String>()).trim_end().to_owned()
        };
        let residents = |node| {
            let all = in_ranges(self.layout.ranks_on(node));
            if all.len() < self.gap_columns { all } else { format!("{},...", self.layout.rank_at(node, 0)) }
        };
        vec![row("", &|node| format!("node{node}")), row("ranks", &residents)]
    }

    fn hop(&self, title: &str, hop: &Hop) -> Vec<String> {
        let mut lines = vec![String::new()];
        for (index, (load, arrows)) in self.rows(hop).iter().enumerate() {
            let title = if index == 0 { title } else { "" };
            lines.push(format!("{title:MARGIN_COLUMNS$}{}  {}", self.row(arrows), describe(*load)));
        }
        for (index, (work, ranks)) in hop.work.iter().enumerate() {
            let title = if index == 0 { "  in nodes" } else { "" };
            let verb = match work {
                Work::Share => "copy into shared memory",
                Work::Fetch => "read another rank's buffer",
                Work::Combine => "combine",
                Work::Collect => "copy out of shared memory",
            };
            lines.push(format!("{title:MARGIN_COLUMNS$}{verb}: {}", self.name(ranks)));
        }
        if lines.len() == 1 { Vec::new() } else { lines }
    }

    fn name(&self, ranks: &BTreeSet<Rank>) -> String {
        match in_ranges(ranks.iter().copied()) {
            _ if ranks.len() == self.layout.size() => "all ranks".into(),
            list if list.len() <= LIST_COLUMNS => list,
            _ => counted(ranks.len(), "rank"),
        }
    }

    /// Arrows share a row if they carry the same and do not cross. Two that mirror each other become one.
    fn rows(&self, hop: &Hop) -> Vec<(Load, Vec<Arrow>)> {
        let node = |rank| self.layout.node_of(rank);
        let mut arrows = Vec::new();
        for (&(from, to), &load) in &hop.loads {
            let is_mirrored = hop.loads.get(&(to, from)) == Some(&load);
            if node(from) < node(to) {
                arrows
                    .push((load, Arrow { left: from, right: to, goes_left: is_mirrored, goes_right: true }));
            } else if !is_mirrored {
                arrows.push((load, Arrow { left: to, right: from, goes_left: true, goes_right: false }));
            }
        }
        arrows.sort_by_key(|(load, arrow)| (load.bytes == 0, *load, node(arrow.left), node(arrow.right)));
        let mut rows: Vec<(Load, Vec<Arrow>)> = Vec::new();
        for (load, arrow) in arrows {
            let precedes = |other: &Arrow| other.right == arrow.left || node(other.right) < node(arrow.left);
            match rows.iter_mut().find(|(carried, row)| *carried == load && row.iter().all(precedes)) {
                Some((_, row)) => row.push(arrow),
                None => rows.push((load, vec![arrow])),
            }
        }
        rows
    }

    fn row(&self, arrows: &[Arrow]) -> String {
        let length = (self.layout.nodes() - 1) * self.gap_columns + 2;
        let mut cells: Vec<_> =
            (0..length).map(|column| if column % self.gap_columns == 0 { '│' } else { ' ' }).collect();
        for arrow in arrows {
            let [start, end] =
                [arrow.left, arrow.right].map(|rank| self.layout.node_of(rank) * self.gap_columns);
            let tail = format!("{}{}", arrow.left, if arrow.goes_left { '◀' } else { '─' });
            let head = if arrow.goes_right { '▶' } else { '─' };
            let text = format!("{tail:─<0$}{head}{1}", end - start - 1, arrow.right);
            cells[start..].iter_mut().zip(text.chars()).for_each(|(cell, glyph)| *cell = glyph);
        }
        cells.into_iter().collect()
    }
}

fn describe(load: Load) -> String {
    match load {
        Load { bytes: 0, .. } => "empty".into(),
        Load { messages: 1, bytes } => print::size(bytes),
        Load { messages, bytes } => format!("{} in {messages} parts", print::size(bytes)),
    }
}
