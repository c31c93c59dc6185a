//! Groups: lists of processes, which only this process knows of.

use std::cell::Cell;
use std::ffi::c_int;
use std::ops::Range;
use std::sync::{Arc, OnceLock};

use shoal::Rank;
use shoal::raw::{self, Process};

use crate::abi::*;
use crate::argument::Counted;
use crate::env::init;
use crate::error::{Result, fail};
use crate::handle::Table;

static GROUPS: Table<Group, Arc<raw::Group>> = Table::new(ERR_GROUP);
static EMPTY: OnceLock<Arc<raw::Group>> = OnceLock::new();

/// A first rank, a last and a stride.
type Triplet = [c_int; 3];

pub fn get<'call>(group: Group) -> Result<&'call Arc<raw::Group>> {
    match group {
        GROUP_EMPTY => init::get().map(|job| EMPTY.get_or_init(|| Arc::new(job.group([])))),
        // SAFETY: by the caller's contract no other thread frees it, and no call keeps the reference.
        _ => unsafe { GROUPS.get(group) },
    }
}

/// A handle for all of `members`.
pub fn share(members: &Arc<raw::Group>) -> Result<Group> {
    if members.size() == 0 { Ok(GROUP_EMPTY) } else { GROUPS.insert(members.clone()) }
}

/// A handle for some of `members`, in the order given.
pub fn select(members: &raw::Group, ranks: impl IntoIterator<Item = Rank>) -> Result<Group> {
    add(ranks.into_iter().map(|rank| members.process(rank)))
}

fn add(processes: impl Iterator<Item = Process>) -> Result<Group> {
    share(&Arc::new(init::get()?.group(processes)))
}

pub fn compare((a, a_ranks): (&raw::Group, Range<Rank>), (b, b_ranks): (&raw::Group, Range<Rank>)) -> c_int {
    let in_b = a_ranks.clone().map(|rank| b.rank_of(a.process(rank)));
    if in_b.clone().eq(b_ranks.clone().map(Some)) {
        IDENT
    } else if a_ranks.len() == b_ranks.len()
        && in_b.flatten().filter(|rank| b_ranks.contains(rank)).count() == b_ranks.len()
    {
        SIMILAR
    } else {
        UNEQUAL
    }
}

pub fn group_size(group: Group, size: &Cell<c_int>) -> Result {
    size.set(get(group)?.size() as c_int);
    Ok(())
}

pub fn group_rank(group: Group, rank: &Cell<c_int>) -> Result {
    rank.set(c_int::or_undefined(get(group)?.rank_of(init::get()?.process())));
    Ok(())
}

pub fn group_compare(left: Group, right: Group, result: &Cell<c_int>) -> Result {
    let (left, right) = (get(left)?, get(right)?);
    result.set(compare((left, 0..left.size()), (right, 0..right.size())));
    Ok(())
}

pub fn group_translate_ranks(
    from: Group,
    _count: c_int,
    ranks: &[Cell<c_int>],
    to: Group,
    translated: &[Cell<c_int>],
) -> Result {
    let (from, to) = (get(from)?, get(to)?);
    for (rank, translated) in ranks.iter().map(Cell::get).zip(translated) {
        translated.set(match rank {
            PROC_NULL => PROC_NULL,
            _ => c_int::or_undefined(to.rank_of(from.process(checked_rank(from, rank.into())?))),
        });
    }
    Ok(())
}

pub fn group_union(left: Group, right: Group, union: &Cell<Group>) -> Result {
    let (left, right) = (get(left)?, get(right)?);
    union.set(add(left
        .processes()
        .chain(right.processes().filter(|&process| left.rank_of(process).is_none())))?);
    Ok(())
}

pub fn group_intersection(left: Group, right: Group, intersection: &Cell<Group>) -> Result {
    let (left, right) = (get(left)?, get(right)?);
    intersection.set(add(left.processes().filter(|&process| right.rank_of(process).is_some()))?);
    Ok(())
}

pub fn group_difference(left: Group, right: Group, difference: &Cell<Group>) -> Result {
    let (left, right) = (get(left)?, get(right)?);
    difference.set(add(left.processes().filter(|&process| right.rank_of(process).is_none()))?);
    Ok(())
}

pub fn group_incl(group: Group, _count: c_int, ranks: &[Cell<c_int>], part: &Cell<Group>) -> Result {
    part.set(include(get(group)?, ranks.iter().map(|rank| rank.get().into()))?);
    Ok(())
}

pub fn group_excl(group: Group, _count: c_int, ranks: &[Cell<c_int>], rest: &Cell<Group>) -> Result {
    rest.set(exclude(get(group)?, ranks.iter().map(|rank| rank.get().into()))?);
    Ok(())
}

pub fn group_range_incl(group: Group, _count: c_int, ranges: &[Cell<Triplet>], part: &Cell<Group>) -> Result {
    part.set(include(get(group)?, expand(ranges)?)?);
    Ok(())
}

pub fn group_range_excl(group: Group, _count: c_int, ranges: &[Cell<Triplet>], rest: &Cell<Group>) -> Result {
    rest.set(exclude(get(group)?, expand(ranges)?)?);
    Ok(())
}

pub fn group_free(group: &Cell<Group>) -> Result {
    if group.get() != GROUP_EMPTY {
        GROUPS.remove(group.get())?;
    }
    group.set(GROUP_NULL);
    Ok(())
}

fn include(members: &raw::Group, ranks: impl Iterator<Item = i64> + Clone) -> Result<Group> {
    mark(members, ranks.clone())?;
    select(members, ranks.map(|rank| rank as Rank))
}

fn exclude(members: &raw::Group, ranks: impl Iterator<Item = i64>) -> Result<Group> {
    let is_listed = mark(members, ranks)?;
    select(members, (0..members.size()).filter(|&rank| !is_listed[rank]))
}

/// Whether each member is among `ranks`, which must be distinct.
fn mark(members: &raw::Group, ranks: impl Iterator<Item = i64>) -> Result<Vec<bool>> {
    let mut is_listed = vec![false; members.size()];
    for rank in ranks {
        if std::mem::replace(&mut is_listed[checked_rank(members, rank)?], true) {
            fail!(ERR_RANK, "rank {rank} is listed twice");
        }
    }
    Ok(is_listed)
}

fn expand(ranges: &[Cell<Triplet>]) -> Result<impl Iterator<Item = i64> + Clone> {
    let ranges = ranges.iter().map(|range| range.get().map(i64::from));
    for [first, last, stride] in ranges.clone() {
        if stride == 0 || (last - first) * stride.signum() < 0 {
            fail!(ERR_ARG, "a stride of {stride} does not lead from rank {first} to rank {last}");
        }
    }
    Ok(ranges.flat_map(|[first, last, stride]| {
        (0..=(last - first) / stride).map(move |step| first + step * stride)
    }))
}

fn checked_rank(members: &raw::Group, rank: i64) -> Result<Rank> {
    match Rank::try_from(rank) {
        Ok(rank) if rank < members.size() => Ok(rank),
        _ => fail!(ERR_RANK, "there is no rank {rank} in a group of {}", members.size()),
    }
}
