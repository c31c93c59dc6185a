//! Deciding at a commit that ranks are to move to spares, since their node is being drained or limps. The keepers then move them.
//! docs/design/moves.md has the protocol.
//!
//! | Module | Does |
//! |---|---|
//! | [`survey`] | Measures the time between commits |
//! | [`judge`] | Says from that which node limps, and whether a move has helped |

mod judge;
mod limits;
mod survey;

use std::path::PathBuf;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use shoal::init::settings::Settings;
use shoal::link::moves::{self, Plan};
use shoal::link::{self, Record};
use shoal::{Communicator, InPlace, Operation, Rank};

use self::judge::{Case, Judge, Ruling};
use self::limits::WINDOW;
use self::survey::{Meter, own_node};
use crate::checkpoints::Checkpoints;
use crate::code::Code;
use crate::error::Result;
use crate::{announce, first_of, first_rank, heaviest, maxima, share};

const NAME: &str = "checkpoint-moves";

/// What all ranks know alike, in every pass.
#[derive(Clone, Default, Serialize, Deserialize)]
struct Knowledge {
    judge: Judge,
    /// The nodes that have been named for limping, and were left alone.
    warned_of: Vec<String>,
}

pub(crate) struct Mover {
    knowledge: Record<Knowledge>,
    meter: Meter,
    /// `SHOAL_REPLACE_SLOW_NODES`
    may_replace: bool,
}

/// Why a move is made, and which ranks leave.
struct Motion {
    why: String,
    plan: Plan,
}

impl Mover {
    pub fn open(settings: &Settings) -> Result<Self> {
        Ok(Self {
            knowledge: Record::open(NAME)?,
            meter: Meter::default(),
            may_replace: settings.replaces_slow_nodes,
        })
    }

    /// Gives the spares what the others know. All ranks call it.
    pub fn meet(&mut self, comm: &Communicator) -> Result {
        if link::pass() > 0 {
            let own = self.knowledge.judge.clock.as_micros() as u64;
            let mut latest = [own];
            maxima(comm, &mut latest)?;
            let offer = ([own] == latest).then_some((0, &*self.knowledge));
            let theirs = heaviest(comm, offer)?.expect("some rank has the latest");
            self.knowledge.change(|own| *own = theirs)?;
        }
        Ok(())
    }

    pub fn enter_commit(&mut self, comm: &Communicator) {
        self.meter.enter_commit(comm);
    }

    /// A job of one node has none to compare it with.
    pub fn leave_commit(&mut self, comm: &Communicator) {
        if comm.layout().nodes() > 1 {
            self.meter.leave_commit(comm);
        }
    }

    pub fn wants_review(&self) -> bool {
        self.meter.time() >= WINDOW || moves::is_asked_to_drain() || moves::has_way_back()
    }

    /// Ends the window, and begins the next as this commit returns. All ranks call it.
    fn rule(&mut self, comm: &Communicator) -> Result<Ruling> {
        let meter = std::mem::take(&mut self.meter);
        let mut survey = meter.survey(comm)?;
        if self.knowledge.judge.suspects_link(&survey) {
            survey.link = meter.find_poor_link(comm)?;
        }
        Ok(self.knowledge.change(|it| it.judge.hear(&survey))?)
    }

    /// `objection` is a reason not to move. Rank 0's counts.
    fn replace(
        &mut self,
        comm: &Communicator,
        code: &Code,
        case: &Case,
        objection: Option<&str>,
    ) -> Result<Option<Motion>> {
        let (layout, first) = (comm.layout(), comm.layout().rank_at(case.node, 0));
        let name = name_of_node(comm, first)?;
        let largest = layout.most_locals();
        let recruits = count_recruits(comm, &name, layout.ranks_on(case.node).count(), largest)?;
        let is_off = "SHOAL_REPLACE_SLOW_NODES is off; `shoal drain` moves its ranks to spares";
        let objection = objection.or((!self.may_replace).then_some(is_off));
        let objection = match share(comm, &objection.map(String::from), 0)? {
            None => doubt_restart(comm, code, own_node(comm) == case.node)?,
            objection => objection,
        };
        if let (Some(recruits), None) = (recruits, &objection) {
            self.knowledge.change(|it| it.judge.note_move(case))?;
            let plan = Plan::Away { recruits, is_leaving: own_node(comm) == case.node };
            return Ok(Some(Motion {
                why: format!("to move the ranks from node {name}, which {}", case.complaint),
                plan,
            }));
        }
        if !self.knowledge.warned_of.contains(&name) {
            let objection = objection.unwrap_or("that would leave less than a node's worth of spares".into());
            if comm.rank() == 0 {
                let complaint = &case.complaint;
                announce(format_args!(
                    "warning: node {name} slows the job down: it {complaint}. It is not replaced, since {objection}"
                ));
            }
            self.knowledge.change(|it| it.warned_of.push(name))?;
        }
        Ok(None)
    }
}

impl Checkpoints<'_> {
    /// Returns whether ranks are to move after this commit. All ranks call it if any [wants that](Mover::wants_review).
    pub(crate) fn review_nodes(&mut self) -> Result<bool> {
        let (comm, code, mover) = (&self.comm, &self.code, &mut self.mover);
        let Some(proof) = self.proof.as_mut().filter(|it| it.may_move()) else { return Ok(false) };
        let own = [
            mover.meter.time() >= WINDOW,
            !comm.has_timeouts(),
            link::is_asked_to_end(),
            !moves::are_possible(),
            !moves::has_way_back(),
            moves::is_asked_to_drain(),
        ];
        let mut any = own.map(u8::from);
        comm.allreduce(InPlace, &mut any, Operation::Max)?;
        let [is_window_over, is_debugged, is_ending, is_fixed, is_settled, is_draining] =
            any.map(|it| it == 1);
        // A debugger stops ranks on purpose.
        if is_debugged {
            mover.meter = Meter::default();
        }
        let ruling = if is_window_over && !is_debugged { mover.rule(comm)? } else { Ruling::Nothing };
        let is_on_trial = mover.knowledge.judge.is_trying_move() || !proof.is_done();
        let motion = match ruling {
            _ if is_ending => None,
            Ruling::Futile if !is_settled && doubt_restart(comm, code, false)?.is_none() => Some(Motion {
                why: "back on the old node, since the move has not helped".into(),
                plan: Plan::Back,
            }),
            _ if is_draining && !is_fixed => drain(comm, code, own[5])?,
            Ruling::Limps(case) => {
                let objection = match (is_fixed, proof.is_on) {
                    (true, _) => Some("the program entered its keeper only at the loop"),
                    (_, false) => Some("no check could show that the model goes on as it would have"),
                    _ => None,
                };
                mover.replace(comm, code, &case, objection)?
            }
            _ => None,
        };
        let Some(Motion { why, plan }) = motion else {
            if moves::has_way_back() && (is_settled || !is_on_trial) {
                moves::settle();
            }
            return Ok(false);
        };
        moves::plan(plan);
        proof.end_pass_for_move(why);
        Ok(true)
    }
}

/// Why a new pass could fail where this one would go on. All ranks call it.
fn doubt_restart(comm: &Communicator, code: &Code, is_leaving: bool) -> Result<Option<String>> {
    let changed = |file: &PathBuf| format!("{} has changed since the model read it", file.display());
    first_of(comm, moves::objection(is_leaving).or_else(|| code.touched().first().map(changed)))
}

/// Moves the whole node of the first rank that `is_asked` to, or else refuses that. All ranks call it.
fn drain(comm: &Communicator, code: &Code, is_asked: bool) -> Result<Option<Motion>> {
    let first = first_rank(comm, is_asked)?.expect("some rank is asked");
    let (node, name) = (comm.layout().node_of(first), name_of_node(comm, first)?);
    let is_leaving = own_node(comm) == node;
    // A signal to several launchers is meant for the job. They pass it on once they are refused.
    if first_rank(comm, moves::is_drain_urgent() && !is_leaving)?.is_some() {
        if moves::is_drain_urgent() {
            moves::ask_to_drain(Duration::ZERO);
        }
        return Ok(None);
    }
    let doubt = doubt_restart(comm, code, is_leaving)?;
    if let Some(doubt) = doubt.as_ref().filter(|_| comm.rank() == 0) {
        announce(format_args!("node {name} is not drained, since the model could not start again: {doubt}"));
    }
    let recruits = count_recruits(comm, &name, comm.layout().ranks_on(node).count(), 0)?;
    let recruits = recruits.filter(|_| doubt.is_none());
    if is_leaving {
        moves::ask_to_drain(if recruits.is_some() { Duration::MAX } else { Duration::ZERO });
    }
    let plan = recruits.map(|recruits| Plan::Away { recruits, is_leaving });
    Ok(plan.map(|plan| Motion {
        why: format!("to move the ranks from node {name}, which is being drained"),
        plan,
    }))
}

fn name_of_node(comm: &Communicator, rank: Rank) -> Result<String> {
    share(comm, &comm.node_name().to_owned(), rank)
}

/// Gives all ranks [`recruits_for`] by rank 0's keeper.
fn count_recruits(comm: &Communicator, host: &str, ranks: usize, kept: usize) -> Result<Option<usize>> {
    let spares = if comm.rank() == 0 { moves::ready_spares() } else { Vec::new() };
    share(comm, &recruits_for(&spares, host, ranks, kept), 0)
}

/// How many `spares` must be taken in turn, for so many `ranks` to leave `host`. `None` unless `kept` others are then left elsewhere.
fn recruits_for(spares: &moves::Spares, host: &str, ranks: usize, kept: usize) -> Option<usize> {
    let each = spares.iter().flat_map(|(name, count)| std::iter::repeat_n(name != host, *count));
    let mut usable = (1..).zip(each).filter(|&(_, is_elsewhere)| is_elsewhere);
    let (recruits, _) = usable.nth(ranks - 1)?;
    (usable.count() >= kept).then_some(recruits)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn spares_on_the_host_that_is_left_are_passed_over_and_count_for_nothing() {
        let spares =
            Vec::from([("a", 1), ("b", 2), ("a", 4), ("c", 3)].map(|(name, count)| (name.into(), count)));
        assert_eq!(recruits_for(&spares, "a", 2, 3), Some(3));
        assert_eq!(recruits_for(&spares, "a", 3, 0), Some(8));
        assert_eq!(recruits_for(&spares, "a", 3, 3), None);
        assert_eq!(recruits_for(&spares, "d", 11, 0), None);
    }
}
