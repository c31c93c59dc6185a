//! A summary, added up and put in order of importance.

use std::collections::BTreeMap;

use super::units::{fraction, size};
use crate::summary::{Blame, Row};
use crate::{Kind, Occasion, RankTotals, Summary};

pub struct Figures<'a> {
    pub occasion: &'a Occasion,
    pub ranks: &'a [RankTotals],
    /// The one that took most time first.
    pub rows: Vec<(&'a Kind, &'a Row)>,
    /// The costliest first.
    pub stragglers: Vec<(&'a RankTotals, Blame)>,
    /// Of each node that has ranks.
    pub links: Vec<Link<'a>>,
    /// The longest that any rank ran.
    pub elapsed_ns: f64,
    // These four are summed over the ranks.
    pub computing_ns: f64,
    pub waiting_ns: f64,
    pub moving_ns: f64,
    pub others_ns: f64,
}

#[derive(Clone, Copy, Default)]
pub struct Link<'a> {
    pub node: &'a str,
    pub sent_bytes: f64,
    pub received_bytes: f64,
}

impl Link<'_> {
    /// In the busier direction.
    pub fn most_bytes(&self) -> f64 {
        self.sent_bytes.max(self.received_bytes)
    }
}

impl<'a> Figures<'a> {
    pub fn new(summary: &'a Summary, occasion: &'a Occasion) -> Self {
        let ranks = &summary.ranks[..];
        let mut rows: Vec<_> = summary.rows.iter().map(|((kind, _), row)| (kind, row)).collect();
        rows.sort_by(|a, b| b.1.times.total_ns.total_cmp(&a.1.times.total_ns));
        let blamed = |totals: &'a RankTotals| Some((totals, *summary.blames.get(&totals.rank)?));
        let mut stragglers: Vec<_> = ranks.iter().filter_map(blamed).collect();
        stragglers.sort_by(|a, b| b.1.cost_ns.total_cmp(&a.1.cost_ns));
        let mut links = BTreeMap::new();
        for totals in ranks {
            let link = links
                .entry(totals.node)
                .or_insert(Link { node: &occasion.nodes[totals.node], ..Link::default() });
            link.sent_bytes += totals.sent_bytes as f64;
            link.received_bytes += totals.received_bytes as f64;
        }
        let blocking = || rows.iter().filter(|(kind, _)| !kind.is_background).map(|&(_, row)| row);
        Self {
            elapsed_ns: ranks.iter().map(|totals| totals.elapsed_ns).max().unwrap_or(0) as f64,
            computing_ns: ranks.iter().map(RankTotals::computing_ns).sum(),
            waiting_ns: blocking().map(Row::waiting_ns).sum(),
            moving_ns: blocking().map(|row| row.moving_ns).sum(),
            others_ns: ranks.iter().map(|totals| totals.others_ns as f64).sum(),
            occasion,
            ranks,
            rows,
            stragglers,
            links: links.into_values().collect(),
        }
    }

    /// All ranks' time.
    pub fn total_ns(&self) -> f64 {
        self.computing_ns + self.waiting_ns + self.moving_ns + self.others_ns
    }

    /// The waiting whose cause was sampled.
    pub fn blamed_ns(&self) -> f64 {
        self.stragglers.iter().map(|(_, blame)| blame.cost_ns).sum()
    }

    pub fn per_rank(&self, time_ns: f64) -> f64 {
        fraction(time_ns, self.ranks.len() as f64)
    }

    /// For each rank that took part. A rank may have made them in several groups.
    pub fn calls(&self, row: &Row) -> f64 {
        row.times.count as f64 / row.members.min(self.ranks.len()) as f64
    }

    /// What a link could have carried each way in the whole run.
    pub fn capacity_bytes(&self) -> f64 {
        self.occasion.link_bytes_per_ms as f64 * self.elapsed_ns / 1e6
    }

    /// The busiest first.
    pub fn busiest_links(&self) -> Vec<Link<'a>> {
        let mut links = self.links.clone();
        links.sort_by(|a, b| b.most_bytes().total_cmp(&a.most_bytes()));
        links
    }

    pub fn node_name(&self, totals: &RankTotals) -> &str {
        &self.occasion.nodes[totals.node]
    }

    /// Such as "allreduce of 8 B", with the size of the group if that is not the job.
    pub fn title(&self, kind: &Kind) -> String {
        let mut title = format!("{}{}", if kind.is_background { "nonblocking " } else { "" }, kind.name);
        if kind.bytes > 0 {
            title += &format!(" of {}", size(kind.bytes as f64));
        }
        if kind.ranks != self.ranks.len() {
            title += &format!(" among {}", kind.ranks);
        }
        title
    }
}
