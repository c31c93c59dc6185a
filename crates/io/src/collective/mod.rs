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
//!
//! If each node's data already fills long stretches of the file, the same rounds run [inside each node](own_blocks).

mod block;
mod coverage;
mod domains;
mod own_blocks;
mod round;
mod routes;

use std::ops::Range;

use self::block::Block;
use self::domains::{Domains, Turn};
use self::own_blocks::OwnBlocks;
use self::round::{Round, Staging};
use self::routes::Routes;
use crate::access::{Access, Direction};
use crate::consensus::{Consensus, NOTHING};
use crate::disk::Disk;
use crate::error::{Result, fail};
use crate::fence::retry_while_in_use;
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
    let (comm, mut positions) = (consensus.comm, access.positions.clone());
    if access.direction() == Direction::Read {
        let is_leader = comm.group().layout().local_of(comm.rank()) == 0;
        let size = if is_leader { disk.metadata().map(|it| [!it.len()]) } else { Ok([NOTHING]) };
        match !consensus.minima(size)?[0] {
            // Devices and the files of /proc have data, but no size.
            0 => return Ok(None),
            bytes => positions.end = access.view.first_at(bytes, positions.clone()),
        }
    }
    let call = Call { consensus, disk, tuning, access, may_go_on };
    if let Some(mut blocks) = OwnBlocks::find(consensus, tuning, &span, (access, positions.clone()))? {
        let routes = Routes::within_node(comm, blocks.aggregators);
        run_rounds(call, &routes, &mut |number| blocks.take_round(number, routes.own_domain()))?;
    } else {
        let domains = Domains::new(span, tuning);
        let routes = Routes::new(comm, domains.count);
        let mut shares = domains.share_out(&access.view, positions.clone());
        run_rounds(call, &routes, &mut |number| shares.take_round(number, routes.own_domain()))?;
    }
    Ok(Some(positions.end))
}

/// The arguments of [`transfer`].
struct Call<'a> {
    consensus: &'a Consensus<'a>,
    disk: &'a Disk,
    tuning: Tuning,
    access: &'a Access,
    may_go_on: &'a dyn Fn() -> Result,
}

fn run_rounds(call: Call, routes: &Routes, take_round: &mut dyn FnMut(u64) -> Turn) -> Result {
    let Call { consensus, disk, tuning, access, may_go_on } = call;
    let (mut block, mut staging) = (Block::default(), Staging::default());
    let stands_in = access.direction() == Direction::Write && routes.own_domain().is_some();
    let held = stands_in.then(|| retry_while_in_use(|| disk.fence(consensus.comm).stand_in())).transpose();
    let (mut number, mut outcome) = (0, held.as_ref().map(drop).map_err(Clone::clone));
    while number != NOTHING {
        let Turn { shares, own_block_start, next_round } = take_round(number);
        let round = Round::announce(routes, access, shares)?;
        let own_steps = round.steps_within(STAGED_BLOCKS * tuning.block_bytes).unwrap_or(u64::MAX);
        let [next, not_steps] = consensus.minima(outcome.map(|()| [next_round, !own_steps]))?;
        block.reset(own_block_start, round.span());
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
    consensus.check(outcome)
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
