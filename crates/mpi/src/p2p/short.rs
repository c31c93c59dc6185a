//! The short way into the commonest nonblocking calls: a basic type, a named peer and tag, and nothing wrong.
//!
//! It only tells whether the arguments are so plain. Any others, and so all mistakes, are left to the full checks. Both ways
//! end in the same [`Mode`](crate::request::Mode), which here is compiled for a buffer that is known to be dense.

use std::ffi::c_int;

use shoal::Rank;
use shoal::raw::{Receiving, SendMode, Sending, Tag};

use super::Buffer;
use crate::comm::Communicator;
use crate::datatype;

#[inline(always)]
pub fn sending(comm: &Communicator, buffer: Buffer, to: c_int, tag: c_int) -> Option<Sending> {
    let (to, tag, bytes) = check(comm, buffer, to, tag)?;
    Some(Sending { to, tag, data: buffer.0.plain_input(bytes)?, mode: SendMode::Standard })
}

#[inline(always)]
pub fn receiving(comm: &Communicator, buffer: Buffer, from: c_int, tag: c_int) -> Option<Receiving> {
    let (from, tag, bytes) = check(comm, buffer, from, tag)?;
    Some(Receiving { from: Some(from), tag: Some(tag), space: buffer.0.plain_output(bytes)? })
}

/// Wildcards and `MPI_PROC_NULL` are negative.
#[inline(always)]
fn check(
    comm: &Communicator,
    (_, count, datatype): Buffer,
    peer: c_int,
    tag: c_int,
) -> Option<(Rank, Tag, usize)> {
    let bytes = u32::try_from(count).ok()? as usize * datatype::basic(datatype)?.size_bytes as u8 as usize;
    Some((comm.find_peer(peer)?, Tag::try_from(tag).ok()?, bytes))
}
