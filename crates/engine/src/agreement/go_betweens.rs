//! By whom a coordinator calls a node whose link to it may be broken. See [`detour`](crate::detour).

use std::cell::OnceCell;

use rustc_hash::{FxHashMap, FxHashSet};
use shoal_plan::{Node, Rank};

use super::Message;
use crate::datagram::{Control, Datagram};
use crate::host::Host;
use crate::roster::Roster;
use crate::{Fabric, Process};

#[derive(Default)]
pub(super) struct GoBetweens {
    turn: usize,
    /// A member on another node that answers directly.
    member: Option<Rank>,
    /// For want of one, a process of each node that the group does not span. Few agreements need them.
    outsiders: OnceCell<Vec<Process>>,
    /// For each node whose answer has come sooner by a detour than directly, who brought it.
    proven: FxHashMap<Node, Process>,
}

impl GoBetweens {
    /// Chooses who is tried for silent members. The nodes take turns, since more links than one may be broken.
    pub fn rotate<F: Fabric>(
        &mut self,
        host: &Host<F>,
        roster: &Roster,
        turn: usize,
        is_prompt: impl Fn(Rank) -> bool,
    ) {
        let layout = roster.layout();
        self.turn = turn;
        self.member = (turn..turn + layout.nodes())
            .map(|node| node % layout.nodes())
            .filter(|node| *node != layout.node_of(roster.rank) && !self.proven.contains_key(node))
            .flat_map(|node| layout.ranks_on(node))
            .find(|&rank| is_prompt(rank) && !host.failed.contains_key(&roster.members.process(rank)));
    }

    /// Notes the way by which the first answer to a call has come.
    pub fn note_answer<F: Fabric>(&mut self, host: &Host<F>, node: Node) {
        self.proven.extend(host.detour.map(|detour| (node, detour.go_between)));
    }

    /// Repeats a message to some members of one node by a detour, if they `are_silent` or have needed one before.
    pub fn repeat<F: Fabric>(
        &self,
        host: &mut Host<F>,
        roster: &Roster,
        ranks: &[Rank],
        are_silent: bool,
        (number, message): (u64, &Message),
    ) {
        let node = ranks.first().map(|&rank| roster.layout().node_of(rank));
        let Some(node) = node.filter(|&node| node != roster.layout().node_of(roster.rank)) else { return };
        let processes = || ranks.iter().map(|&rank| roster.members.process(rank));
        let proven = self.proven.get(&node).copied();
        let on_trial = are_silent.then(|| self.on_trial(host, roster, node)).flatten();
        for go_between in proven.into_iter().chain(on_trial.filter(|_| on_trial != proven)) {
            let datagram =
                Datagram::Group(roster.id, Control::Agreement { number, message: message.clone() });
            (0..message.copies())
                .for_each(|_| host.post_by_way_of(go_between, processes().collect(), &datagram));
        }
    }

    /// Nobody, if a member on `node` itself answers. Then the link is not at fault.
    fn on_trial<F: Fabric>(&self, host: &Host<F>, roster: &Roster, node: Node) -> Option<Process> {
        match self.member {
            Some(rank) => (roster.layout().node_of(rank) != node).then(|| roster.members.process(rank)),
            None => self.outsider(host, roster),
        }
    }

    fn outsider<F: Fabric>(&self, host: &Host<F>, roster: &Roster) -> Option<Process> {
        let outsiders = self.outsiders.get_or_init(|| {
            let nodes = &host.job.nodes;
            let mut seen: FxHashSet<_> =
                roster.members.processes().map(|process| nodes.at(process)).collect();
            let living = (0..nodes.len()).filter(|process| !host.failed.contains_key(process));
            living.filter(|&process| seen.insert(nodes.at(process))).collect()
        });
        Some(outsiders[self.turn.checked_rem(outsiders.len())?])
    }
}
