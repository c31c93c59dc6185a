//! Making communicators with other members than their parents have.

use std::cell::Cell;
use std::ffi::c_int;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::ops::Range;
use std::sync::Arc;

use shoal::Rank;
use shoal::raw::{self, Purpose, Tag};

use super::mpi4py;
use crate::abi::*;
use crate::comm::group;
use crate::comm::{self, Communicator};
use crate::env::{info, init};
use crate::error::errhandler::Handler;
use crate::error::{Result, fail};
use crate::p2p::checked_tag;

const RESOURCE_KEY: &str = "mpi_hw_resource_type";
const NODE_RESOURCE: &str = "mpi_shared_memory";

pub fn comm_split(comm: Comm, colour: c_int, key: c_int, part: &Cell<Comm>) -> Result {
    let parent = comm::get(comm)?;
    deliver(parent, part, || {
        if colour < 0 && colour != UNDEFINED {
            fail!(ERR_ARG, "the colour {colour} is negative, and not MPI_UNDEFINED");
        }
        Ok(parent.split(colour.try_into().ok(), key.into())?)
    })
}

/// The only level of hardware that Shoal knows is its node.
pub fn comm_split_type(comm: Comm, kind: c_int, key: c_int, hints: Info, part: &Cell<Comm>) -> Result {
    let parent = comm::get(comm)?;
    deliver(parent, part, || {
        let resource = info::hint(hints, RESOURCE_KEY)?;
        let joins = match kind {
            UNDEFINED => false,
            COMM_TYPE_SHARED => true,
            COMM_TYPE_HW_GUIDED | COMM_TYPE_RESOURCE_GUIDED => resource.as_deref() == Some(NODE_RESOURCE),
            // Its parts must be smaller than the whole.
            COMM_TYPE_HW_UNGUIDED => parent.group().layout().nodes() > 1,
            _ => fail!(ERR_ARG, "{kind} is not a way of splitting"),
        };
        if joins && kind == COMM_TYPE_HW_UNGUIDED {
            info::report(hints, RESOURCE_KEY, NODE_RESOURCE)?;
        }
        let node = init::get()?.node() as u32;
        Ok(parent.split_as(Purpose::SplitType.signature(), joins.then_some(node), key.into())?)
    })
}

/// The ranks of an intracommunicator may give different groups, if those are disjoint.
pub fn comm_create(comm: Comm, group: Group, part: &Cell<Comm>) -> Result {
    let parent = comm::get(comm)?;
    let make = || {
        let members = group::get(group)?;
        place_among(members, parent.group(), parent.side())?;
        Ok(parent.select(members)?)
    };
    mpi4py::watch(comm, part, || deliver(parent, part, make))
}

pub fn comm_create_group(comm: Comm, group: Group, tag: c_int, part: &Cell<Comm>) -> Result {
    let parent = comm::get_intra(comm)?;
    deliver(parent, part, || {
        let (members, tag) = (group::get(group)?, checked_tag(tag)?);
        let rank = place_among(members, parent.group(), parent.side())?;
        Ok(rank.map(|_| parent.create_from_group(members.clone(), tag)).transpose()?)
    })
}

pub fn intercomm_create(
    local: Comm,
    local_leader: c_int,
    peer_comm: Comm,
    remote_leader: c_int,
    tag: c_int,
    joint: &Cell<Comm>,
) -> Result {
    let local = comm::get_intra(local)?;
    deliver(local, joint, || {
        let leader = local.member(local_leader, ERR_RANK)?;
        let peer_comm = comm::get(peer_comm)
            .and_then(|it| Ok((&***it, it.peer(remote_leader, ERR_RANK)?, checked_tag(tag)?)));
        // Only the leader's `peer_comm` need be valid.
        let peer_comm = if leader == local.rank() { Some(peer_comm?) } else { peer_comm.ok() };
        Ok(Some(local.connect(leader, peer_comm)?))
    })
}

pub fn reject_intercomm_create(
    local: Comm,
    local_leader: c_int,
    peer_comm: Comm,
    remote_leader: c_int,
    tag: c_int,
) {
    let (Ok(job), local, peer_comm) = (init::get(), comm::get_intra(local).ok(), comm::get(peer_comm).ok())
    else {
        return;
    };
    let leader = local.and_then(|local| local.member(local_leader, ERR_RANK).ok());
    if let Some(local) = local {
        local.decline_connection(leader);
        // A leader that is another rank passes on that the communicator is closed.
        if leader.is_some_and(|leader| leader != local.rank()) {
            return;
        }
    }
    // Unless this rank is known to lead, the one that it names may never make the call.
    let is_peer =
        |_: &Rank| leader.is_some() && peer_comm.is_none_or(|it| it.peer(remote_leader, ERR_RANK).is_ok());
    let peer = Rank::try_from(remote_leader).ok().filter(is_peer);
    job.reject_connection(peer_comm.map(|peer_comm| &***peer_comm), peer, checked_tag(tag).ok());
}

pub fn intercomm_merge(comm: Comm, high: c_int, merged: &Cell<Comm>) -> Result {
    let parent = comm::get_inter(comm)?;
    mpi4py::watch(comm, merged, || deliver(parent, merged, || Ok(Some(parent.merge(high != 0)?))))
}

pub fn comm_create_from_group(
    group: Group,
    label: Text,
    hints: Info,
    errhandler: Errhandler,
    made: &Cell<Comm>,
) -> Result {
    deliver_orphan(group::get(group)?.clone(), label, hints, errhandler, made)
}

pub fn reject_comm_create_from_group(group: Group, label: Text, _hints: Info, _errhandler: Errhandler) {
    reject_orphan(group::get(group).ok().map(Arc::as_ref), label);
}

/// Every member knows both groups, so the leaders have nothing to do.
pub fn intercomm_create_from_groups(
    local: Group,
    _local_leader: c_int,
    remote: Group,
    _remote_leader: c_int,
    label: Text,
    hints: Info,
    errhandler: Errhandler,
    joint: &Cell<Comm>,
) -> Result {
    let Some(members) = both_sides(local, remote)? else {
        joint.set(COMM_NULL);
        return Ok(());
    };
    deliver_orphan(Arc::new(members), label, hints, errhandler, joint)
}

pub fn reject_intercomm_create_from_groups(
    local: Group,
    _local_leader: c_int,
    remote: Group,
    _remote_leader: c_int,
    label: Text,
    _hints: Info,
    _errhandler: Errhandler,
) {
    match both_sides(local, remote) {
        Ok(None) => {}
        members => reject_orphan(members.ok().flatten().as_ref(), label),
    }
}

/// The members of an intercommunicator, or none if either group is empty.
fn both_sides(local: Group, remote: Group) -> Result<Option<raw::Group>> {
    let mut sides = [group::get(local)?, group::get(remote)?];
    if sides.iter().any(|side| side.size() == 0) {
        return Ok(None);
    }
    if let Some(rank) = sides[0].processes().position(|process| sides[1].rank_of(process).is_some()) {
        fail!(ERR_GROUP, "rank {rank} of the local group is in the remote one too");
    }
    sides.sort_by_key(|side| side.process(0));
    let members = init::get()?.group(sides.iter().flat_map(|side| side.processes()));
    Ok(Some(members.divided_at(sides[0].size())))
}

fn tag_of(label: Text) -> Result<Tag> {
    Ok(BuildHasherDefault::<DefaultHasher>::default().hash_one(label.bytes()?))
}

fn reject_orphan(members: Option<&raw::Group>, label: Text) {
    if let Ok(job) = init::get() {
        job.reject_create_from_group(members, tag_of(label).ok());
    }
}

/// Like [`deliver`], for a communicator without a parent.
fn deliver_orphan(
    members: Arc<raw::Group>,
    label: Text,
    hints: Info,
    errhandler: Errhandler,
    handle: &Cell<Comm>,
) -> Result {
    handle.set(COMM_NULL);
    info::check(hints)?;
    let (job, handler) = (init::get()?, Handler::hold::<Comm>(errhandler)?);
    let tag = tag_of(label)?;
    if members.rank_of(job.process()).is_some() {
        handle.set(Communicator::new(job.create_from_group(members, tag)?.into(), handler).register()?);
    }
    Ok(())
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
fn place_among(members: &raw::Group, parent: &raw::Group, ranks: Range<Rank>) -> Result<Option<Rank>> {
    let is_inside = |process| parent.rank_of(process).is_some_and(|rank| ranks.contains(&rank));
    if let Some(rank) = members.processes().position(|process| !is_inside(process)) {
        fail!(ERR_GROUP, "rank {rank} of the group is not in the communicator");
    }
    Ok(members.rank_of(init::get()?.process()))
}
