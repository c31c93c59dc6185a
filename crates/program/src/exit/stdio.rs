//! C's streams, as glibc keeps them.

use std::cell::Cell;
use std::ffi::{c_int, c_void};
use std::iter;
use std::ops::Range;

use shoal_os::memcheck::lasting_bytes;

use super::activity::{Kind, is_unfinished, may_be_in_use};
use super::attempt::attempt;
use super::halt::Descriptors;
use crate::limits::{FLUSH_TIMEOUT, STREAMS};

/// The start of `struct _IO_FILE`, which is part of glibc's ABI.
#[repr(C)]
pub struct Stream {
    _flags_and_reading: [usize; 4],
    write_start: usize,
    write_next: usize,
    _buffers: [usize; 7],
    next: *mut Stream,
    pub(super) descriptor: c_int,
    _more: [usize; 2],
    lock: *mut Lock,
}

#[repr(C)]
struct Lock {
    _word: c_int,
    _depth: c_int,
    owner: *mut c_void,
}

unsafe extern "C" {
    static stdout: *mut libc::FILE;
    static _IO_list_all: *mut Stream;
    fn _IO_list_lock();
    fn _IO_list_unlock();
    fn __fbufsize(stream: *mut libc::FILE) -> usize;
    fn __fpending(stream: *mut Stream) -> usize;
    fn __freadable(stream: *mut Stream) -> c_int;
    fn __fwriting(stream: *mut Stream) -> c_int;
    fn ftrylockfile(stream: *mut Stream) -> c_int;
    fn funlockfile(stream: *mut Stream);
    fn fflush_unlocked(stream: *mut Stream) -> c_int;
}

/// Has C write its standard output line by line, as it does to a terminal. A launcher gives it a pipe.
pub fn buffer_stdout_by_lines() {
    let bytes = libc::BUFSIZ as usize;
    // SAFETY: the stream is locked meanwhile, and its buffer is never freed.
    unsafe {
        let is_unbuffered = __fbufsize(stdout) == 1;
        if !is_unbuffered {
            // Without a new buffer, glibc would go on filling one that is already in use.
            libc::setvbuf(stdout, lasting_bytes(bytes).cast(), libc::_IOLBF, bytes);
        }
    }
}

/// All that are open. A damaged list may make it crash.
pub(super) fn streams() -> impl Iterator<Item = *mut Stream> {
    // SAFETY: the caller has locked the list, or else the process is ending and survives a fault here.
    let all = unsafe { iter::successors(Some(_IO_list_all), |stream| Some(stream.as_ref()?.next)) };
    all.take_while(|stream| !stream.is_null()).take(STREAMS)
}

/// What a buffer holds for a file.
pub(super) struct Unwritten {
    pub descriptor: c_int,
    pub bytes: Range<usize>,
}

/// That of the open stream which has this address, if it has any.
pub(super) fn output_at(address: usize) -> Option<Unwritten> {
    // SAFETY: as in `streams`.
    let stream = unsafe { streams().find(|stream| stream.addr() == address)?.read_volatile() };
    let bytes = stream.write_start..stream.write_next;
    (!bytes.is_empty()).then_some(Unwritten { descriptor: stream.descriptor, bytes })
}

/// Whether an open stream has this address, seems to have output, and can also be read.
pub(super) fn may_hold_input(address: usize) -> bool {
    // SAFETY: as in `streams`.
    let may_hold = |stream| unsafe { __freadable(stream) != 0 && __fpending(stream) != 0 };
    streams().any(|stream| stream.addr() == address && may_hold(stream))
}

pub(super) fn is_any_locked_by_this_thread() -> bool {
    // SAFETY: as in `streams`.
    streams().any(|stream| unsafe { is_locked_by_this_thread(stream) })
}

unsafe fn is_locked_by_this_thread(stream: *mut Stream) -> bool {
    // SAFETY: the caller has it from the list.
    unsafe { (*stream).lock.as_ref().is_some_and(|lock| lock.owner.addr() == libc::pthread_self() as usize) }
}

/// Flushes each stream that is not in use, once, so that a bad one costs only itself.
pub(super) fn save(in_use: Descriptors) {
    let is_at_rest = !is_unfinished(Kind::Stdio) && !is_unfinished(Kind::Unknown);
    // SAFETY: the process is ending, and only attempts touch the streams.
    unsafe {
        let next = Cell::new(_IO_list_all);
        let flush_next = || {
            let stream = next.replace(std::ptr::null_mut());
            next.set((*stream).next);
            if __fwriting(stream) == 0 || __fpending(stream) == 0 || in_use.contains((*stream).descriptor) {
                return;
            }
            if is_unfinished(Kind::Stdio) && may_be_in_use(stream.addr()..stream.add(1).addr()) {
                return;
            }
            if is_at_rest {
                // Whoever holds its lock has halted between two operations.
                fflush_unlocked(stream);
            } else if !is_locked_by_this_thread(stream) && ftrylockfile(stream) == 0 {
                fflush_unlocked(stream);
                funlockfile(stream);
            }
        };
        for _ in (0..STREAMS).take_while(|_| !next.get().is_null()) {
            attempt(FLUSH_TIMEOUT, &flush_next);
        }
    }
}

/// What `describe` makes of each stream. It is for a process that goes on.
fn listed<T>(describe: impl Fn(*mut Stream) -> Option<T>) -> Vec<T> {
    // SAFETY: the list is locked meanwhile, so no stream is freed.
    unsafe {
        _IO_list_lock();
        let all = streams().filter_map(describe).collect();
        _IO_list_unlock();
        all
    }
}

/// Those for which a stream holds unwritten text.
pub(crate) fn descriptors_with_output() -> Vec<c_int> {
    // SAFETY: the stream is listed.
    listed(|it| unsafe { ((*it).descriptor >= 0 && __fpending(it) > 0).then_some((*it).descriptor) })
}

/// The addresses of a descriptor's streams.
pub(crate) fn streams_of(descriptor: c_int) -> Vec<usize> {
    // SAFETY: the stream is listed.
    listed(|it| unsafe { (*it).descriptor == descriptor }.then_some(it.addr()))
}

/// Whether a stream has this address, and has never been given a buffer.
pub(crate) fn is_stream_unused(address: usize) -> bool {
    // SAFETY: the stream is listed.
    !listed(|it| (it.addr() == address && unsafe { __fbufsize(it.cast()) } == 0).then_some(())).is_empty()
}

/// Lends `act` each stream of a descriptor, and says whether that is writing. It is for a process that goes on.
/// It waits for a stream that another thread is using, and may then lend one twice.
pub(crate) fn with_streams_of(
    descriptor: c_int,
    act: impl FnMut(*mut libc::FILE, bool) -> std::io::Result<()>,
) -> std::io::Result<()> {
    lend_streams(descriptor, |_| true, act)
}

/// The same for those that hold unwritten text. A thread may wait for input in another, and keep that locked.
pub(crate) fn with_unwritten_streams_of(
    descriptor: c_int,
    act: impl FnMut(*mut libc::FILE, bool) -> std::io::Result<()>,
) -> std::io::Result<()> {
    // SAFETY: the list is locked meanwhile, so no stream is freed.
    lend_streams(descriptor, |stream| unsafe { __fpending(stream) } > 0, act)
}

fn lend_streams(
    descriptor: c_int,
    is_wanted: fn(*mut Stream) -> bool,
    mut act: impl FnMut(*mut libc::FILE, bool) -> std::io::Result<()>,
) -> std::io::Result<()> {
    let (mut start, mut reached) = (std::time::Instant::now(), None);
    while start.elapsed() < crate::limits::UNIT_TIMEOUT {
        let (mut result, mut is_any_busy) = (Ok(()), false);
        // SAFETY: the list is locked meanwhile, and so is each stream that is touched.
        unsafe {
            _IO_list_lock();
            for stream in streams().filter(|&it| (*it).descriptor == descriptor && is_wanted(it)) {
                // Its holder may need the list, so this thread must not wait here.
                if ftrylockfile(stream) != 0 {
                    is_any_busy = true;
                    continue;
                }
                result = result.and(act(stream.cast(), __fwriting(stream) != 0));
                funlockfile(stream);
            }
            _IO_list_unlock();
        }
        if !is_any_busy || result.is_err() {
            return result;
        }
        let offset = rustix::fs::tell(crate::open_files::borrow(descriptor)).ok();
        if std::mem::replace(&mut reached, offset) != offset {
            start = std::time::Instant::now();
        }
        std::thread::yield_now();
    }
    Err(std::io::Error::other("another thread keeps its stream locked"))
}
