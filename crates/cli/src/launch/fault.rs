//! The language of `--fault`.

use std::fmt;
use std::num::NonZeroU64;
use std::str::FromStr;
use std::time::Duration;

use anyhow::{Result, ensure};
use shoal::emulation::PathFault;
use shoal_plan::{Layout, Node, Rank};

use crate::units;

pub const FAULTS_HELP: &str = "\
Faults:
  kill:rank=3@2s        SIGKILL, 2 s after the end of start-up
  pause:node=1@500ms    SIGSTOP, here for all processes of a node
  resume:node=1@20s     SIGCONT
  restart:rank=3@5s     kill it if need be, and start it again as before
  cut:node=2@1s         cut a node off from the others, both ways
  cut:node=0,4..7@1s    cut nodes 0 and 4 to 7 off from the rest
  cut:from=2@1s         nothing that the node sends arrives
  cut:to=2@1s           nothing reaches it
  cut:link=1-2@1s       one link, both ways
  cut:from=1:to=2@1s    one link, one way
  blackhole:node=2@1s   like cut, but datagrams pass: only TCP is swallowed
  blackhole:link=1-2:large@1s    swallow only packets of full size
  blackhole:node=2:existing@1s   swallow the open connections; new ones pass
  reset:node=2@1s       reset its connections; both take links as cut does
  heal:link=1-2@9s      undo a cut or a black hole; plain heal@9s undoes all
  corrupt:node=1@1s     flip a bit in the node's next frame (or :frames=5)
  slow:node=1:rate=10mbit@1s   limit the node's link, both ways
  slow:node=1:latency=2ms@1s   add to its latency, both ways

Nodes are numbered in the order of their lowest ranks. To cut, corrupt or slow
a rank is to do so to its node. A time such as @launch+1s counts from the launch,
for faults during start-up and for programs that do not use Shoal.";

/// Something to do to a job, and when.
#[derive(Clone, Debug)]
pub struct Fault {
    pub action: Action,
    pub origin: Origin,
    pub delay: Duration,
    text: String,
}

/// What a fault's time counts from.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Origin {
    Launch,
    Startup,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Action {
    Kill(Target),
    Pause(Target),
    Resume(Target),
    Restart(Target),
    Cut(Links, PathFault),
    Heal(Links),
    Impair(Target, Impairment),
}

/// What can be wrong with a node's link, short of a cut.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Impairment {
    Corruption { frames: u64 },
    Rate { bits_per_second: NonZeroU64 },
    Latency(Duration),
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Target {
    Ranks(Vec<Rank>),
    Nodes(Vec<Node>),
}

/// The links from one side to another. A side that is not named is all nodes outside the other.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Links {
    from: Option<Target>,
    to: Option<Target>,
    both_ways: bool,
}

impl Fault {
    pub fn needs_emulated_network(&self) -> bool {
        matches!(self.action, Action::Cut(..) | Action::Heal(_) | Action::Impair(..))
    }

    /// Fails unless the job has all that the fault names.
    pub fn check(&self, layout: &Layout) -> Result<()> {
        match &self.action {
            Action::Kill(target)
            | Action::Pause(target)
            | Action::Resume(target)
            | Action::Restart(target) => target.check(layout),
            Action::Impair(target, _) => {
                ensure!(layout.nodes() > 1, "a single node has no links; ask for more with --layout");
                target.check(layout)
            }
            Action::Cut(links, _) | Action::Heal(links) => {
                [&links.from, &links.to].into_iter().flatten().try_for_each(|side| side.check(layout))?;
                ensure!(!links.directions(layout).is_empty(), "a link needs a different node at each end");
                Ok(())
            }
        }
    }
}

impl Target {
    pub fn ranks(&self, layout: &Layout) -> Vec<Rank> {
        match self {
            Self::Ranks(ranks) => ranks.clone(),
            Self::Nodes(nodes) => nodes.iter().flat_map(|&node| layout.ranks_on(node)).collect(),
        }
    }

    /// Ascending, and each once.
    pub fn nodes(&self, layout: &Layout) -> Vec<Node> {
        let mut nodes: Vec<_> = self.ranks(layout).into_iter().map(|rank| layout.node_of(rank)).collect();
        nodes.sort();
        nodes.dedup();
        nodes
    }

    fn check(&self, layout: &Layout) -> Result<()> {
        let (numbers, count, what) = match self {
            Self::Ranks(ranks) => (ranks, layout.size(), "ranks"),
            Self::Nodes(nodes) => (nodes, layout.nodes(), "nodes"),
        };
        ensure!(numbers.iter().all(|&number| number < count), "the job's {what} are 0 to {}", count - 1);
        Ok(())
    }
}

impl Links {
    /// Each sender and receiver concerned.
    pub fn directions(&self, layout: &Layout) -> Vec<(Node, Node)> {
        let [senders, receivers] = self.sides(layout);
        let pairs = senders.iter().flat_map(|&from| receivers.iter().map(move |&to| (from, to)));
        let mut pairs: Vec<_> = pairs.filter(|(from, to)| from != to).collect();
        if self.both_ways {
            pairs.extend(pairs.clone().into_iter().map(|(from, to)| (to, from)));
        }
        pairs
    }

    /// The side that cannot go on after a cut: the one with fewer ranks, or else the one named last.
    pub fn losers(&self, layout: &Layout) -> Vec<Rank> {
        let [from, to] = self.sides(layout).map(|nodes| Target::Nodes(nodes).ranks(layout));
        let (named_last, other) = if self.to.is_some() { (to, from) } else { (from, to) };
        if other.len() < named_last.len() { other } else { named_last }
    }

    fn sides(&self, layout: &Layout) -> [Vec<Node>; 2] {
        let nodes = |side: &Option<Target>| side.as_ref().map(|target| target.nodes(layout));
        [(&self.from, &self.to), (&self.to, &self.from)].map(|(side, other)| {
            let other = nodes(other).unwrap_or_default();
            nodes(side).unwrap_or_else(|| (0..layout.nodes()).filter(|node| !other.contains(node)).collect())
        })
    }
}

impl fmt::Display for Fault {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str(&self.text)
    }
}

impl FromStr for Fault {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let (what, when) = text.split_once('@').unwrap_or((text, "0s"));
        let (origin, delay) =
            when.strip_prefix("launch+").map_or((Origin::Startup, when), |it| (Origin::Launch, it));
        let mut words = what.split(':');
        let verb = words.next().unwrap_or_default();
        let fields: Vec<_> = words.map(|word| word.split_once('=').unwrap_or((word, ""))).collect();
        Ok(Self { action: action(verb, &fields)?, origin, delay: units::duration(delay)?, text: text.into() })
    }
}

type Fields<'a> = [(&'a str, &'a str)];

fn action(verb: &str, fields: &Fields) -> Result<Action, String> {
    Ok(match (verb, fields) {
        ("kill", _) => Action::Kill(target(fields)?),
        ("pause", _) => Action::Pause(target(fields)?),
        ("resume", _) => Action::Resume(target(fields)?),
        ("restart", _) => Action::Restart(target(fields)?),
        ("cut", _) => Action::Cut(links(fields)?, PathFault::Cut),
        ("blackhole", [fields @ .., ("existing", "")]) => Action::Cut(links(fields)?, PathFault::DeadFlows),
        ("blackhole", [fields @ .., ("large", "")]) => Action::Cut(links(fields)?, PathFault::DropLarge),
        ("blackhole", _) => Action::Cut(links(fields)?, PathFault::BlackHole),
        ("reset", _) => Action::Cut(links(fields)?, PathFault::Reset),
        ("heal", []) => Action::Heal(Links { from: None, to: None, both_ways: false }),
        ("heal", _) => Action::Heal(links(fields)?),
        ("corrupt", [fields @ .., ("frames", count)]) => Action::Impair(
            target(fields)?,
            Impairment::Corruption { frames: count.parse().map_err(|_| "frames takes a count")? },
        ),
        ("corrupt", _) => Action::Impair(target(fields)?, Impairment::Corruption { frames: 1 }),
        ("slow", [fields @ .., ("rate", rate)]) => Action::Impair(
            target(fields)?,
            Impairment::Rate { bits_per_second: units::bits_per_second(rate)? },
        ),
        ("slow", [fields @ .., ("latency", more)]) => {
            Action::Impair(target(fields)?, Impairment::Latency(units::duration(more)?))
        }
        ("slow", _) => {
            return Err("say how slow, as in slow:node=1:rate=10mbit@2s or slow:node=1:latency=2ms@2s".into());
        }
        _ => {
            return Err(
                "begin with kill, pause, resume, restart, cut, blackhole, reset, heal, corrupt or slow"
                    .into(),
            );
        }
    })
}

fn target(fields: &Fields) -> Result<Target, String> {
    match fields {
        [("rank", list)] => numbers(list).map(Target::Ranks),
        [("node", list)] => numbers(list).map(Target::Nodes),
        _ => Err("say what it hits, as in kill:rank=3@2s or pause:node=1@2s".into()),
    }
}

fn links(fields: &Fields) -> Result<Links, String> {
    let side = |list| numbers(list).map(|nodes| Some(Target::Nodes(nodes)));
    let (from, to, both_ways) = match *fields {
        [("rank" | "node", _)] => (Some(target(fields)?), None, true),
        [("from", from)] => (side(from)?, None, false),
        [("to", to)] => (None, side(to)?, false),
        [("from", from), ("to", to)] => (side(from)?, side(to)?, false),
        [("link", ends)] => {
            let (one, other) = ends.split_once('-').ok_or("give a link two ends, as in link=1-2")?;
            (side(one)?, side(other)?, true)
        }
        _ => return Err("say which links, with node=2, from=2, to=2, from=1:to=2 or link=1-2".into()),
    };
    Ok(Links { from, to, both_ways })
}

/// A list such as `0,4..7`. Numbers have 16 bits, which keeps a mistyped range from filling memory.
fn numbers(list: &str) -> Result<Vec<usize>, String> {
    let range = |item: &str| {
        let (first, last) = item.split_once("..").unwrap_or((item, item));
        Some(first.parse::<u16>().ok()?..=last.parse().ok()?).filter(|range| !range.is_empty())
    };
    let ranges: Option<Vec<_>> = list.split(',').map(range).collect();
    Ok(ranges
        .ok_or("list ranks or nodes as in 3 or 0,4..7")?
        .into_iter()
        .flatten()
        .map(usize::from)
        .collect())
}

#[cfg(test)]
mod tests {
    use super::*;

    /// What a cut does to three nodes of two ranks.
    fn cut(text: &str) -> (Vec<(Node, Node)>, Vec<Rank>) {
        let Action::Cut(links, _) = text.parse::<Fault>().unwrap().action else { panic!("{text} is no cut") };
        let layout = Layout::block(&[2, 2, 2]);
        (links.directions(&layout), links.losers(&layout))
    }

    #[test]
    fn every_example_in_the_help_is_valid() {
        for example in FAULTS_HELP.lines().filter_map(|line| line.strip_prefix("  ")?.split(' ').next()) {
            example.parse::<Fault>().unwrap().check(&Layout::block(&[1; 8])).unwrap();
        }
    }

    #[test]
    fn a_one_way_cut_spares_the_other_direction() {
        assert_eq!(cut("cut:from=2"), (vec![(2, 0), (2, 1)], vec![4, 5]));
        assert_eq!(cut("cut:to=0"), (vec![(1, 0), (2, 0)], vec![0, 1]));
        assert_eq!(cut("cut:from=0:to=1"), (vec![(0, 1)], vec![2, 3]));
    }

    #[test]
    fn a_partition_spares_the_links_inside_each_side_and_hits_the_smaller() {
        assert_eq!(cut("cut:node=0..1"), (vec![(0, 2), (1, 2), (2, 0), (2, 1)], vec![4, 5]));
        assert_eq!(cut("cut:link=1-2"), (vec![(1, 2), (2, 1)], vec![4, 5]));
        assert_eq!(cut("cut:rank=3"), cut("cut:node=1"));
    }

    #[test]
    fn nonsense_is_refused() {
        for text in ["", "kill", "cut@1s", "kill:rank=1@2", "kill:link=0-1", "cut:link=1", "pause:node=3..1"]
        {
            assert!(text.parse::<Fault>().is_err(), "{text}");
        }
    }
}
