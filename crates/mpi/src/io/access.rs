//! Reads and writes. One function serves the blocking, the nonblocking and the split form of each.

use std::cell::Cell;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};

use shoal_io::Direction::{self, Read, Write};
use shoal_io::{Access, Advance, Buffer, Position};

use self::Participants::{All, Alone};
use super::{OpenFile, get, get_for_collective, unsigned};
use crate::abi::*;
use crate::env::init;
use crate::error::{Result, fail};
use crate::guard::lock;
use crate::p2p::status::StatusOut;
use crate::request::{self, Blocking, Continuation, Kind};
use crate::{argument, comm, datatype};

/// Who makes a call.
#[derive(Clone, Copy, PartialEq)]
pub enum Participants {
    Alone,
    All,
}

/// How a call gives its result: in a status, in a request, or, with neither, in the `_end` call that follows.
pub trait Completion: Sized {
    /// Whether the call can be made now.
    fn check(&self, _: &OpenFile) -> Result {
        Ok(())
    }

    /// See [`OpenFile::or_decline`].
    fn or_decline<T>(file: &OpenFile, arguments: Result<T>) -> Result<T> {
        file.or_decline(arguments)
    }

    fn perform(self, file: &Arc<OpenFile>, participants: Participants, access: Access) -> Result;
}

/// A completion whose call does all the work before it returns.
pub trait Immediate {
    const IS_SPLIT: bool;

    fn deliver(self, file: &OpenFile, direction: Direction, moved: shoal_io::Result<usize>) -> Result;
}

impl<I: Immediate> Completion for I {
    fn check(&self, file: &OpenFile) -> Result {
        if I::IS_SPLIT && lock(&file.split).as_ref().is_some_and(|split| split.moved.is_ok()) {
            fail!(ERR_IO, "a split collective call on this file has yet to be ended");
        }
        Ok(())
    }

    fn perform(self, file: &Arc<OpenFile>, participants: Participants, access: Access) -> Result {
        let (direction, advance) = (access.direction(), access.advance);
        let moved =
            if participants == All { file.raw.transfer_all(access) } else { file.raw.transfer(access) };
        if moved.is_err() {
            file.raw.take_back(advance);
        }
        self.deliver(file, direction, moved)
    }
}

impl Immediate for StatusOut<'_> {
    const IS_SPLIT: bool = false;

    fn deliver(self, _: &OpenFile, _: Direction, moved: shoal_io::Result<usize>) -> Result {
        store(moved, self)
    }
}

/// The result of a `_begin` call, which its `_end` call gives. An error is returned by both.
pub(super) struct Split {
    direction: Direction,
    moved: shoal_io::Result<usize>,
}

impl Immediate for Blocking {
    const IS_SPLIT: bool = true;

    fn deliver(self, file: &OpenFile, direction: Direction, moved: shoal_io::Result<usize>) -> Result {
        *lock(&file.split) = Some(Split { direction, moved: moved.clone() });
        store(moved, None)
    }
}

/// The result of a nonblocking read or write.
#[derive(Default)]
pub struct Moved {
    /// Set before the request completes.
    pub bytes: OnceLock<shoal_io::Result<usize>>,
    pub is_reported: AtomicBool,
}

/// What the request of a nonblocking read or write stands for.
pub struct FileRequest {
    file: Arc<OpenFile>,
    moved: Arc<Moved>,
    advance: Option<Advance>,
}

impl FileRequest {
    #[cold]
    pub fn report(&self, status: StatusOut) -> Result {
        self.moved.is_reported.store(true, Relaxed);
        let moved = self.moved.bytes.get().expect("the request is complete").clone();
        // Not sooner, so that where the next call starts never depends on timing.
        if moved.is_err() {
            self.file.raw.take_back(self.advance);
        }
        store(moved, status).map_err(|error| error.on_file(self.file.clone()))
    }
}

impl Completion for Option<&Cell<Request>> {
    fn check(&self, _: &OpenFile) -> Result {
        argument::present(*self, "request").map(drop)
    }

    fn or_decline<T>(file: &OpenFile, arguments: Result<T>) -> Result<T> {
        arguments.inspect_err(|error| file.raw.start_declining(super::for_other_ranks(error)))
    }

    fn perform(self, file: &Arc<OpenFile>, participants: Participants, access: Access) -> Result {
        let (job, moved) = (init::get()?, Arc::<Moved>::default());
        super::unchecked::watch(moved.clone());
        let (pending, kind) = (
            job.start_grequest(),
            Kind::File(Box::new(FileRequest {
                file: file.clone(),
                moved: moved.clone(),
                advance: access.advance,
            })),
        );
        let registered = request::register(comm::get(COMM_SELF)?, Some(pending), Continuation::Nothing, kind);
        let result = moved.clone();
        let done = move |moved| {
            result.bytes.get_or_init(|| moved);
            job.fulfil(pending);
        };
        let request = argument::present(self, "request")?;
        request.set(if participants == All { Self::or_decline(file, registered) } else { registered }?);
        let started = match participants {
            All => file.raw.start_all(access, done.clone()),
            Alone => file.raw.start(access, done.clone()),
        };
        if let Err(error) = started {
            done(Err(error));
        }
        Ok(())
    }
}

/// A call that has failed counts no bytes, whatever part of them it may have moved.
fn store(moved: shoal_io::Result<usize>, status: StatusOut) -> Result {
    Status::of_bytes(*moved.as_ref().unwrap_or(&0)).store(status);
    Ok(moved.map(drop)?)
}

type Elements = (Address, Count, Datatype);

fn buffer(direction: Direction, (address, count, datatype): Elements) -> Result<Buffer> {
    let access = if direction == Read { datatype::Access::Write } else { datatype::Access::Read };
    let region = datatype::get_for(count, datatype)?.region(address, count, access)?;
    let signature =
        if count == 0 { Default::default() } else { datatype::typemap(datatype)?.signature().clone() };
    Ok(Buffer { direction, region, signature, count: count as usize })
}

fn transfer<C: Completion>(
    file: File,
    (direction, participants): (Direction, Participants),
    position: Result<Position>,
    elements: Elements,
    completion: C,
) -> Result {
    let file = if participants == All { get_for_collective(file) } else { get(file) }?;
    let access = completion
        .check(file)
        .and_then(|()| Ok(file.raw.prepare(position?, buffer(direction, elements)?)?));
    let access = if participants == All { C::or_decline(file, access) } else { access }?;
    completion.perform(file, participants, access)
}

/// Defines calls that start at a file pointer.
macro_rules! at_pointer {
    ($($name:ident: $how:expr, $pointer:ident;)*) => {$(
        pub fn $name(file: File, at: Address, count: Count, datatype: Datatype, completion: impl Completion) -> Result {
            transfer(file, $how, Ok(Position::$pointer), (at, count, datatype), completion)
        }
    )*};
}

/// Defines calls that are given an offset.
macro_rules! at_offset {
    ($($name:ident: $how:expr;)*) => {$(
        pub fn $name(
            file: File,
            offset: Offset,
            at: Address,
            count: Count,
            datatype: Datatype,
            completion: impl Completion,
        ) -> Result {
            transfer(file, $how, unsigned(offset, "offset").map(Position::At), (at, count, datatype), completion)
        }
    )*};
}

at_pointer! {
    file_read: (Read, Alone), Individual;
    file_read_all: (Read, All), Individual;
    file_read_shared: (Read, Alone), Shared;
    file_write: (Write, Alone), Individual;
    file_write_all: (Write, All), Individual;
    file_write_shared: (Write, Alone), Shared;
}

at_offset! {
    file_read_at: (Read, Alone);
    file_read_at_all: (Read, All);
    file_write_at: (Write, Alone);
    file_write_at_all: (Write, All);
}

pub fn file_read_ordered(
    file: File,
    at: Address,
    count: Count,
    datatype: Datatype,
    end: impl Immediate,
) -> Result {
    ordered(file, Read, (at, count, datatype), end)
}

pub fn file_write_ordered(
    file: File,
    at: Address,
    count: Count,
    datatype: Datatype,
    end: impl Immediate,
) -> Result {
    ordered(file, Write, (at, count, datatype), end)
}

fn ordered(file: File, direction: Direction, elements: Elements, completion: impl Immediate) -> Result {
    let file = get_for_collective(file)?;
    let buffer = file.or_decline(completion.check(file).and_then(|()| buffer(direction, elements)))?;
    completion.deliver(file, direction, file.raw.transfer_ordered(buffer))
}

pub fn end_read(file: File, _: Address, status: StatusOut) -> Result {
    end_split(file, Read, status)
}

pub fn end_write(file: File, _: Address, status: StatusOut) -> Result {
    end_split(file, Write, status)
}

fn end_split(file: File, direction: Direction, status: StatusOut) -> Result {
    match lock(&get(file)?.split).take_if(|split| split.direction == direction) {
        Some(split) => store(split.moved, status),
        None => fail!(ERR_IO, "no such split collective call has begun on this file"),
    }
}
