//! Making communicators with other members than their parents have.

use std::cell::Cell;
use std::ffi::c_int;
use std::ops::Range;

use shoal::Rank;
use shoal::raw::{self, Members};

use crate::abi::*;
use crate::comm::{self, Communicator};
use crate::error::{Result, fail};
use crate::message::checked_tag;
use crate::{group, job};

pub fn comm_split(comm: Comm, colour: c_int, key: c_int, part: &Cell<Comm>) -> Result {
    let parent = comm::get(comm)?;
    deliver(parent, part, || {
        if colour < 0 && colour != UNDEFINED {
            fail!(ERR_ARG, "the colour {colour} is negative, and not MPI_UNDEFINED");
        }
        Ok(parent.split(colour.try_into().ok(), key.into())?)
    })
}

/// The ranks of an intracommunicator may give different groups, if those are disjoint.
pub fn comm_create(comm: Comm, group: Group, part: &Cell<Comm>) -> Result {
    let parent = comm::get(comm)?;
    deliver(parent, part, || {
        let members = group::get(group)?;
        let rank = place_among(members, parent.members(), parent.side())?;
        let colour = rank.map(|_| if parent.is_inter() { 0 } else { members.process(0) as u32 });
        Ok(parent.split(colour, rank.unwrap_or(0) as i64)?)
    })
}

pub fn comm_create_group(comm: Comm, group: Group, tag: c_int, part: &Cell<Comm>) -> Result {
    let parent = comm::get_intra(comm)?;
    deliver(parent, part, || {
        let (members, tag) = (group::get(group)?, checked_tag(tag)?);
        let rank = place_among(members, parent.members(), parent.side())?;
        Ok(rank.map(|_| parent.muster(members.clone(), tag)).transpose()?)
    })
}

pub fn intercomm_create(
    local: Comm,
    local_leader: c_int,
    bridge: Comm,
    remote_leader: c_int,
    tag: c_int,
    joint: &Cell<Comm>,
) -> Result {
    let local = comm::get_intra(local)?;
    deliver(local, joint, || {
        let leader = local.member(local_leader, ERR_RANK)?;
        let bridge = match leader == local.rank() {
            true => {
                let bridge = comm::get(bridge)?;
                Some((&***bridge, bridge.peer(remote_leader, ERR_RANK)?, checked_tag(tag)?))
            }
            false => None,
        };
        Ok(Some(local.connect(leader, bridge)?))
    })
}

pub fn intercomm_merge(comm: Comm, high: c_int, merged: &Cell<Comm>) -> Result {
    let parent = comm::get_inter(comm)?;
    deliver(parent, merged, || Ok(Some(parent.merge(high != 0)?)))
}

/// Sets `handle` to the child that `make` gives, or else to the null communicator.
fn deliver(
    parent: &Communicator,
    handle: &Cell<Comm>,
    make: impl FnOnce() -> Result<Option<raw::Comm>>,
) -> Result {
    handle.set(COMM_NULL);
    if let Some(raw) = make()? {
        handle.set(parent.child(raw.into()).register()?);
    }
    Ok(())
}

/// This process's rank among `members`, all of whom must have one of `ranks` in `parent`.
fn place_among(members: &Members, parent: &Members, ranks: Range<Rank>) -> Result<Option<Rank>> {
    let is_inside = |process| parent.rank_of(process).is_some_and(|rank| ranks.contains(&rank));
    if let Some(rank) = members.processes().position(|process| !is_inside(process)) {
        fail!(ERR_GROUP, "rank {rank} of the group is not in the communicator");
    }
    Ok(members.rank_of(job::get()?.process()))
}
