//! Groups: lists of processes, which only this process knows of.

use std::cell::Cell;
use std::collections::HashMap;
use std::ffi::c_int;

use shoal::raw::Process;

use crate::abi::*;
use crate::argument::Counted;
use crate::error::{Result, fail};
use crate::handle::Table;
use crate::job;

static GROUPS: Table<Group, Vec<Process>> = Table::new(ERR_GROUP);

pub fn add(processes: Vec<Process>) -> Result<Group> {
    if processes.is_empty() { Ok(GROUP_EMPTY) } else { GROUPS.insert(processes) }
}

fn get<'call>(group: Group) -> Result<&'call [Process]> {
    match group {
        GROUP_EMPTY => Ok(&[]),
        // SAFETY: by the caller's contract no other thread frees it, and no call keeps the reference.
        _ => Ok(unsafe { GROUPS.get(group)? }),
    }
}

pub fn compare(left: &[Process], right: &[Process]) -> c_int {
    let sorted = |processes: &[Process]| {
        let mut processes = processes.to_vec();
        processes.sort_unstable();
        processes
    };
    match left == right {
        true => IDENT,
        false if sorted(left) == sorted(right) => SIMILAR,
        false => UNEQUAL,
    }
}

pub fn group_size(group: Group, size: &Cell<c_int>) -> Result {
    size.set(get(group)?.len() as c_int);
    Ok(())
}

pub fn group_rank(group: Group, rank: &Cell<c_int>) -> Result {
    let me = job::get()?.process();
    rank.set(c_int::or_undefined(get(group)?.iter().position(|&process| process == me)));
    Ok(())
}

pub fn group_compare(left: Group, right: Group, result: &Cell<c_int>) -> Result {
    result.set(compare(get(left)?, get(right)?));
    Ok(())
}

pub fn group_translate_ranks(
    from: Group,
    _count: c_int,
    ranks: &[Cell<c_int>],
    to: Group,
    translated: &[Cell<c_int>],
) -> Result {
    let processes = get(from)?;
    let rank_of: HashMap<Process, usize> = get(to)?.iter().copied().zip(0..).collect();
    for (rank, translated) in ranks.iter().map(Cell::get).zip(translated) {
        translated.set(match usize::try_from(rank).ok().and_then(|rank| processes.get(rank)) {
            Some(process) => c_int::or_undefined(rank_of.get(process).copied()),
            None if rank == PROC_NULL => PROC_NULL,
            None => fail!(ERR_RANK, "there is no rank {rank} in a group of {}", processes.len()),
        });
    }
    Ok(())
}

pub fn group_free(group: &Cell<Group>) -> Result {
    if group.get() != GROUP_EMPTY {
        GROUPS.remove(group.get())?;
    }
    group.set(GROUP_NULL);
    Ok(())
}
