//! Collective reads and writes, in two phases and on two levels.
//!
//! Ranks' runs are short and interleaved, and file systems want long writes that share no stripe. So the span of the call is
//! cut into one *domain* for each *aggregator* (Thakur, Gropp and Lusk, "Data sieving and collective I/O in ROMIO", 1999).
//! Data first meets at its node's *leader*, so that only nodes talk to aggregators (Kang et al., "Improving MPI collective
//! I/O for high volume non-contiguous requests with intra-node aggregation", 2020). In round `r`, each aggregator holds
//! *block* `r` of its domain. With ranks a, b on one node and c on another:
//!
//! ```text
//! file       abc.ab ca..bc | abcabc ......      two domains of two blocks
//! round 0    abc.ab          abcabc             a, b -> leader -> both aggregators <- leader <- c
//! round 1           ca..bc                      two writes, since holes are never written
//! ```
//!
//! Rounds in which nobody has data are skipped. In each of the others a rank talks only to its leader, a leader sends a
//! summary to each aggregator, and one allreduce spreads any error.

mod block;
mod coverage;
mod domains;
mod round;
mod routes;

use std::ops::Range;

use self::block::Block;
use self::domains::Domains;
use self::round::{Round, Staging};
use self::routes::Routes;
use crate::access::{Access, Direction};
use crate::consensus::{Consensus, NOTHING};
use crate::disk::Disk;
use crate::error::{Result, fail};
use crate::hints::Tuning;
use crate::independent;
use crate::limits::{LONG_RUN_BYTES, STAGED_BLOCKS};

/// Carries out every rank's access, and returns the position that this rank has reached. If aggregators would not help,
/// it moves nothing and returns `None` on all ranks.
pub fn transfer(
    consensus: &Consensus,
    disk: &Disk,
    tuning: Tuning,
    access: &Access,
    may_go_on: &dyn Fn() -> Result,
) -> Result<Option<u64>> {
    let Some(span) = span_to_aggregate(consensus, access)? else { return Ok(None) };
    let domains = Domains::new(span, tuning);
    let routes = Routes::new(consensus.comm, domains.count);
    let mut positions = access.positions.clone();
    if access.direction() == Direction::Read {
        let size = if routes.is_leader() { disk.metadata().map(|it| [!it.len()]) } else { Ok([NOTHING]) };
        positions.end = access.view.first_at(!consensus.minima(size)?[0], positions.clone());
    }

    let mut shares = domains.share_out(&access.view, positions.clone());
    let (mut block, mut staging) = (Block::default(), Staging::default());
    let (mut number, mut outcome) = (0, Ok(()));
    while number != NOTHING {
        let round = Round::announce(&routes, access, shares.take_round(number))?;
        let own_steps = round.steps_within(STAGED_BLOCKS * tuning.block_bytes).unwrap_or(u64::MAX);
        let [next, not_steps] = consensus.minima(outcome.map(|()| [shares.next_round(), !own_steps]))?;
        block.reset(domains.block_start(routes.own_domain().unwrap_or(0), number), round.span());
        outcome = match (!not_steps, access.direction()) {
            (u64::MAX, _) => {
                round.positions().try_for_each(|part| transfer_whole(disk, access, part, may_go_on))
            }
            (steps, Direction::Write) => {
                round.gather(steps as usize, &mut staging, &mut block)?;
                block.write(disk, may_go_on)
            }
            (steps, Direction::Read) => {
                let read = block.read(disk);
                round.scatter(steps as usize, &mut staging, &block)?;
                read
            }
        };
        number = next;
    }
    consensus.check(outcome.map(|()| Some(positions.end)))
}

/// From the first offset of any rank to the last. `None` if all runs are long, or if some rank's do not ascend.
fn span_to_aggregate(consensus: &Consensus, access: &Access) -> Result<Option<Range<u64>>> {
    let (mut start, mut end, mut count, mut ascends) = (NOTHING, 0, 0, true);
    access.view.walk(access.positions.clone(), |runs| {
        let first = runs.address as u64;
        ascends &= first >= end && (runs.count == 1 || runs.stride >= runs.bytes as isize);
        let last = first.wrapping_add_signed((runs.count as i64 - 1) * runs.stride as i64);
        (start, end, count) = (start.min(first), last + runs.bytes as u64, count + runs.count as u64);
    });
    let mean_bytes = (access.positions.end - access.positions.start).checked_div(count).unwrap_or(NOTHING);
    let [start, not_end, least_mean_bytes, all_ascend] =
        consensus.minima(Ok([start, !end, mean_bytes, ascends.into()]))?;
    Ok((all_ascend == 1 && least_mean_bytes < LONG_RUN_BYTES).then_some(start..!not_end))
}

/// A rank's own transfer, for a round in which so many ranks want the same bytes that no aggregator has room for them.
fn transfer_whole(
    disk: &Disk,
    access: &Access,
    positions: Range<u64>,
    may_go_on: &dyn Fn() -> Result,
) -> Result {
    let end = positions.end;
    check_whole(disk, independent::transfer(disk, access, positions, may_go_on)? == end)
}

/// Reads have been cut to the size of the file, so none should meet its end.
fn check_whole(disk: &Disk, is_whole: bool) -> Result {
    if !is_whole {
        fail!(Io, "{} has shrunk while it was read", disk.path.display());
    }
    Ok(())
}
