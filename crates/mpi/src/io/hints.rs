//! A file's hints, under the names that MPI reserves for them. As MPI asks, one that makes no sense is ignored.

use std::cell::Cell;

use shoal_io::Hints;

use super::{get, get_for_collective};
use crate::abi::*;
use crate::env;
use crate::env::info;
use crate::error::Result;

const AGGREGATORS: &str = "cb_nodes";
const BLOCK_BYTES: &str = "cb_buffer_size";
const STRIPE_BYTES: &str = "striping_unit";
const AGGREGATES: &str = "collective_buffering";

pub(super) fn read(info: Info) -> Result<Hints> {
    let number = |key| -> Result<_> {
        Ok(info::hint(info, key)?.and_then(|value| value.parse().ok()).filter(|&number: &u64| number > 0))
    };
    Ok(Hints {
        aggregators: number(AGGREGATORS)?,
        block_bytes: number(BLOCK_BYTES)?,
        stripe_bytes: number(STRIPE_BYTES)?,
        aggregates: info::hint(info, AGGREGATES)?.and_then(|value| value.parse().ok()),
        permissions: info::hint(info, "file_perm")?.and_then(|value| u32::from_str_radix(&value, 8).ok()),
    })
}

pub fn file_set_info(file: File, info: Info) -> Result {
    let file = get_for_collective(file)?;
    Ok(file.raw.set_hints(file.or_decline(read(info))?)?)
}

pub fn file_get_info(file: File, used: &Cell<Info>) -> Result {
    let file = get(file)?;
    let (hints, name) = (file.raw.hints(), file.name.display().to_string());
    let entries = [
        (AGGREGATORS, hints.aggregators.map(|count| count.to_string())),
        (BLOCK_BYTES, hints.block_bytes.map(|bytes| bytes.to_string())),
        (STRIPE_BYTES, hints.stripe_bytes.map(|bytes| bytes.to_string())),
        (AGGREGATES, hints.aggregates.map(|flag| flag.to_string())),
        ("filename", Some(name).filter(|name| name.len() < MAX_INFO_VAL as usize)),
        (env::MEMORY_KINDS.0, Some(env::MEMORY_KINDS.1.into())),
    ];
    info::give(entries.into_iter().filter_map(|(key, value)| Some((key, value?))), used)
}
