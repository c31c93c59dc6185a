//! Giving ranks to other keepers though nothing has failed. docs/design/moves.md has the protocol.
//!
//! ```text
//! the keepers  0 1 2 3        recruit  0 1 2 3 a b        exchange  0 1 a b        2 and 3 wait in reserve, until the
//!                                           '-'-->'-'                              move is settled or they are called back
//! ```
//!
//! Nobody gives anything up before a vote has shown that all have what they need. So a move that meets a fault has not happened.
//! But a recruit cannot become an idle spare again. So if keepers are lost, the survivors try once more, and their ranks come first.

use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};
use shoal::link::moves::{self, Plan};
use shoal::link::page::{Word, word};
use shoal::progress::report;
use shoal::{Communicator, FailureKind, InPlace, Operation, Rank};

use crate::handover::{self, Entries};
use crate::limits::RESERVE_POLL;
use crate::passes::Keeper;
use crate::reason::{self, Kind, Reason};
use crate::votes::Voter;
use crate::{Error, Hooks, Result, sharing, signals};

/// A move that has been made.
pub struct Move<'job> {
    /// The keepers from before it, and their recruits. Revoking it calls the reserve back.
    all: Communicator<'job>,
    /// The same. Revoking it lets the reserve end.
    farewell: Communicator<'job>,
    /// Whether this keeper has got its rank by it.
    has_arrived: bool,
    is_open: bool,
}

impl Move<'_> {
    /// Lets the reserve end. One that has lost power meanwhile would otherwise count towards every later majority.
    fn dismiss_reserve(&self) {
        self.farewell.revoke();
        self.farewell.leave_out_the_silent();
    }

    /// Whether it may yet be undone.
    pub fn is_open(&self) -> bool {
        self.is_open
    }
}

/// What a keeper does in an exchange.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
enum Part {
    Keeps(Rank),
    Leaves(Rank),
    /// It takes the given rank, or any.
    Takes(Option<Rank>),
}

/// What an exchange brings a keeper.
struct Prospect<'job> {
    /// `None` if it has no rank.
    comm: Option<Communicator<'job>>,
    farewell: Communicator<'job>,
    /// Whether it takes another keeper's rank.
    has_arrived: bool,
}

impl<'job> Keeper<'job> {
    /// All keepers call it. Returns whether they have the communicator of the next pass. Otherwise nothing has changed.
    pub fn carry_out(&mut self, plan: Plan) -> shoal::Result<bool> {
        let (rank, voter) = (self.comm.rank(), Voter { comm: &self.comm, hooks: self.hooks });
        let (all, is_leaving) = match plan {
            Plan::Away { recruits, is_leaving } => {
                let recruit = || voter.through_outages(|| voter.comm.rebuild_with_recruits(recruits));
                (self.post.during(None, recruit), is_leaving)
            }
            Plan::Back => {
                let last = self.last_move.as_mut().expect("the vote has shown a way back");
                (last.is_open, self.cause) = (false, self.cause.take().map(blame_new_place));
                word(Word::HasWayBack).store(0, Relaxed);
                last.all.revoke();
                (self.post.during(None, || gather_again(&last.all, self.hooks)), last.has_arrived)
            }
        };
        let all = match all {
            Ok(all) if all.size() > self.comm.size() || plan == Plan::Back => all,
            // A member was missing, so this is an ordinary rebuild. The ranks try again at their next commit.
            Ok(rebuilt) => {
                self.comm = rebuilt;
                self.explain_no_move("a keeper was lost");
                return Ok(true);
            }
            Err(shoal::Error::Failure(it))
                if matches!(it.kind, FailureKind::TooFewSpares | FailureKind::BrokenLink) =>
            {
                self.give_up_move(&it.to_string());
                return Ok(false);
            }
            Err(error) => return Err(error),
        };
        let part = if is_leaving { Part::Leaves(rank) } else { Part::Keeps(rank) };
        match self.exchange(all, part, plan != Plan::Back)? {
            Ok(()) => Ok(true),
            Err(why) => {
                self.give_up_move(&why);
                Ok(false)
            }
        }
    }

    /// For a spare that a move has recruited. It returns only if that has brought it a rank.
    pub fn arrive(&mut self) {
        if !matches!(self.exchange(self.comm.clone(), Part::Takes(None), true), Ok(Ok(()))) {
            self.comm.retire()
        }
    }

    fn give_up_move(&mut self, why: &str) {
        moves::ask_to_drain(Duration::ZERO);
        self.explain_no_move(why);
    }

    fn explain_no_move(&mut self, why: &str) {
        self.cause = Some(Reason::new(Kind::Purpose, format!("with no rank moved, since {why}")));
    }

    /// All members of `all` call it. It returns on those that have a rank afterwards, or on all with the reason why it has failed.
    fn exchange(
        &mut self,
        mut all: Communicator<'job>,
        part: Part,
        mut is_reversible: bool,
    ) -> shoal::Result<std::result::Result<(), String>> {
        let (hooks, has_recruits, mut has_lost) = (self.hooks, is_reversible, false);
        let Prospect { comm, farewell, has_arrived } = loop {
            let cause = &mut self.cause;
            let prospect = self.post.during(None, || {
                // Only the models that leave may have got to say why the pass ends.
                let prospect =
                    reason::share(&all, cause, &mut []).and_then(|()| prepare(&all, part, has_lost, hooks));
                prospect.inspect_err(|_| all.revoke())
            });
            let (failures, loss) =
                self.post.during(None, || Voter { comm: &all, hooks }.any(prospect.is_err().into()))?;
            let why = match (prospect, &loss) {
                (Ok(prospect), None) if failures == 0 => break prospect,
                (_, Some(loss)) => loss.to_string(),
                (Err(error), _) => error.to_string(),
                _ => "another keeper could not do its part".into(),
            };
            // Only a recovery excuses a lost recruit, which is in no other communicator. If this fails, so does the rebuild.
            match self.post.during(None, || gather_again(&all, hooks)) {
                Ok(survivors) if has_recruits && loss.is_some() => all = survivors,
                _ => return Ok(Err(why)),
            }
            reason::note(&mut self.cause, Reason::new(Kind::Loss, why));
            (is_reversible, has_lost) = (false, true);
        };
        if comm.is_none() {
            self.comm.set_working(false);
        }
        self.close_way_back();
        if comm.is_none()
            && let Err(cause) = handover::replace_shelf(Entries::new())
        {
            self.post.refuse(Error::from(cause).to_string());
        }
        let made = Move { all, farewell, has_arrived, is_open: is_reversible };
        match (comm, part) {
            (Some(comm), _) => {
                word(Word::HasWayBack).store(is_reversible.into(), Relaxed);
                if !is_reversible {
                    made.dismiss_reserve();
                }
                (self.comm, self.last_move) = (comm, Some(made));
            }
            (None, Part::Leaves(rank)) if is_reversible => self.wait_in_reserve(made, rank),
            (None, _) => self.comm.retire(),
        }
        Ok(Ok(()))
    }

    /// For a keeper whose `rank` has moved away. It returns only if that has come back.
    fn wait_in_reserve(&mut self, made: Move<'job>, rank: Rank) {
        self.cause = None;
        while !made.all.is_revoked() {
            if made.farewell.is_revoked()
                || made.all.lost_member("the move").is_some()
                || signals::open_request().is_some()
            {
                self.comm.retire()
            }
            self.post.step(Some(Instant::now() + RESERVE_POLL));
        }
        self.comm.set_working(true);
        let all = self.post.during(None, || gather_again(&made.all, self.hooks));
        if !matches!(all.and_then(|all| self.exchange(all, Part::Takes(Some(rank)), false)), Ok(Ok(()))) {
            self.comm.retire()
        }
        if moves::is_asked_to_drain() {
            moves::ask_to_drain(Duration::ZERO);
            report(&format!("rank {rank} is back on node {}, which is not drained", self.comm.node_name()));
        }
    }

    /// For the end of the job. A keeper that a move has left may be frozen, and no recovery will leave it out any more.
    pub fn excuse_reserve(&mut self) {
        self.close_way_back();
        self.comm.finish_without_others(self.last_move.as_ref().map(|it| &it.all));
    }

    /// Lets the keepers in reserve end, and excuses any that has died before it could say that it has no rank.
    pub fn close_way_back(&mut self) {
        word(Word::HasWayBack).store(0, Relaxed);
        // A keeper that has a rank must not be excused so.
        if let Some(last) = &self.last_move
            && let lost = last.all.failed().len()
            && self.comm.failed().is_empty()
        {
            last.all.acknowledge(lost);
        }
        if let Some(last) = self.last_move.as_mut().filter(|it| it.is_open) {
            last.is_open = false;
            last.dismiss_reserve();
        }
    }
}

/// The job goes on, so a failure that has led back is no longer final.
fn blame_new_place(reason: Reason) -> Reason {
    match reason.kind {
        Kind::Echo | Kind::Purpose => reason,
        _ => Reason::new(Kind::Purpose, "back on the old node, since the model has failed on the new one"),
    }
}

/// The survivors of a move that has failed, or is to be undone.
fn gather_again<'job>(all: &Communicator<'job>, hooks: Hooks) -> shoal::Result<Communicator<'job>> {
    Voter { comm: all, hooks }.through_outages(|| all.shrink())
}

/// The ranks that no member of `all` has.
fn vacant_ranks(all: &Communicator, part: Part) -> Result<Vec<Rank>> {
    let mut is_held = vec![0u8; all.working_ranks()];
    if let Part::Keeps(rank) | Part::Leaves(rank) = part {
        is_held[rank] = 1;
    }
    all.allreduce(InPlace, &mut is_held, Operation::Max)?;
    Ok((0..is_held.len()).filter(|&rank| is_held[rank] == 0).collect())
}

/// Does all of an exchange that can fail. Only a keeper that has no rank yet loses anything from its shelf.
/// If it `has_lost` members, ranks leave only as far as recruits are left for them.
fn prepare<'job>(
    all: &Communicator<'job>,
    part: Part,
    has_lost: bool,
    hooks: Hooks,
) -> Result<Prospect<'job>> {
    let own = (!matches!(part, Part::Keeps(_))).then(|| (part, all.node_name().to_owned()));
    let movers = sharing::gather(all, own)?;
    let vacant = if has_lost { vacant_ranks(all, part)? } else { Vec::new() };
    let (keeping, pairs) = (all.size() - movers.len(), pair_off(&movers, &vacant));
    let is_enough = match has_lost {
        true => pairs.len() >= vacant.len(),
        false => keeping + pairs.len() == all.working_ranks(),
    };
    if !is_enough {
        return Err(Error::Final("too few keepers are left to take the ranks".into()));
    }
    let mut rank = if let Part::Keeps(rank) | Part::Leaves(rank) = part { Some(rank) } else { None };
    let mut has_arrived = false;
    for Pair { rank: moved, from, to } in pairs {
        if from == Some(all.rank()) {
            handover::send(all, to, hooks)?;
            rank = None;
        } else if to == all.rank() {
            handover::replace_shelf(from.map_or(Ok(Entries::new()), |from| handover::receive(all, from))?)?;
            (rank, has_arrived) = (Some(moved), true);
        }
    }
    let farewell = all.duplicate()?;
    let comm = all.split(rank.map(|_| 0), rank.unwrap_or(0) as i64)?;
    // A rank may have come to the node or rack that has its only other copy.
    if let Some(comm) = &comm {
        (hooks.spread_copies)(comm).inspect_err(|_| comm.revoke()).map_err(Error::Final)?;
    }
    Ok(Prospect { comm, farewell, has_arrived })
}

/// The model's `rank` goes from one member of an exchange to another.
#[derive(Debug, PartialEq, Eq)]
struct Pair {
    rank: Rank,
    /// `None` if that has been lost.
    from: Option<Rank>,
    to: Rank,
}

/// Finds takers, as far as there are any: first for the `vacant` ranks, and then for those that leave.
/// A recruit on a host that is being left gets none.
fn pair_off(movers: &[(Rank, (Part, String))], vacant: &[Rank]) -> Vec<Pair> {
    let leavers = movers.iter().filter_map(|(from, (part, host))| match part {
        Part::Leaves(rank) => Some((*rank, *from, host)),
        _ => None,
    });
    let is_left = |host: &String| leavers.clone().any(|(.., left)| left == host);
    let mut recruits = movers.iter().filter(|(_, (part, host))| *part == Part::Takes(None) && !is_left(host));
    let pair = |(rank, from)| {
        let returning = movers.iter().find(|(_, (part, _))| *part == Part::Takes(Some(rank)));
        Some(Pair { rank, from, to: returning.or_else(|| recruits.next())?.0 })
    };
    let leaving = leavers.clone().map(|(rank, from, _)| (rank, Some(from)));
    vacant.iter().map(|&rank| (rank, None)).chain(leaving).filter_map(pair).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn pairs(movers: &[(Part, &str)], vacant: &[Rank]) -> Vec<(Rank, Option<Rank>, Rank)> {
        let movers = Vec::from_iter(movers.iter().map(|&(part, host)| (part, host.to_owned())).enumerate());
        pair_off(&movers, vacant).into_iter().map(|it| (it.rank, it.from, it.to)).collect()
    }

    #[test]
    fn a_rank_goes_to_a_recruit_on_another_host_or_back_to_its_own_keeper() {
        let (one, other, any) = ((Part::Leaves(4), "a"), (Part::Leaves(5), "a"), Part::Takes(None));
        let movers = [one, other, (any, "a"), (any, "b"), (any, "c")];
        assert_eq!(pairs(&movers, &[]), [(4, Some(0), 3), (5, Some(1), 4)]);
        assert_eq!(pairs(&movers[..4], &[]), [(4, Some(0), 3)]);
        assert_eq!(pairs(&movers, &[7]), [(7, None, 3), (4, Some(0), 4)]);
        let back = [(Part::Takes(Some(5)), "b"), (Part::Takes(Some(4)), "b"), one, other];
        assert_eq!(pairs(&back, &[]), [(4, Some(2), 1), (5, Some(3), 0)]);
    }
}
