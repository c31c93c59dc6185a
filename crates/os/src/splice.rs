//! Sending without a copy: `vmsplice` puts references to a region's pages into a pipe, and `splice` moves them to a socket.
//!
//! The kernel reads the pages until the peer has them. `MSG_ZEROCOPY` would do too, but copies after all between two network
//! namespaces of one machine, and needs its notices read. See journal/zero-copy.md.

use std::mem::MaybeUninit;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd};
use std::{io, ptr};

use rustix::net::{self, SendFlags};
use rustix::pipe::{PipeFlags, SpliceFlags, fcntl_setpipe_size, pipe_with, splice};

use crate::Region;
use crate::descriptor::{Checked, above_standard, fill_standard};

/// Linux lets a user's pipes hold 64 MiB in all, and then shrinks new ones. A node of 256 ranks takes half of that.
const PIPE_BYTES: usize = 128 << 10;

/// The pipe through which pages go to sockets. It is made when it is first needed, and is empty between calls.
#[derive(Default)]
pub struct Splicer {
    /// Its reading end, and its writing end.
    pipe: Option<[Checked; 2]>,
    /// The system has refused a call, as a sandbox may.
    is_refused: bool,
}

impl Splicer {
    /// Like [`Region::send`], for a socket that does not block. If the range changes before the peer has read it, the peer may
    /// get the new bytes. What cannot be spliced is copied.
    pub fn send(
        &mut self,
        socket: impl AsFd,
        prefix: &[u8],
        (region, offset): (&Region, usize),
        bytes: usize,
    ) -> io::Result<usize> {
        let socket = socket.as_fd();
        let Some(start) = region.run(offset, bytes).filter(|_| !self.is_refused && bytes > 0) else {
            return region.send(socket, prefix, offset, bytes);
        };
        let prefix_bytes = net::send(socket, prefix, SendFlags::NOSIGNAL | SendFlags::MORE)?;
        if prefix_bytes < prefix.len() {
            return Ok(prefix_bytes);
        }
        let mut done = 0;
        let outcome = without_sigpipe(|| {
            while done < bytes {
                self.splice_some(socket, start.wrapping_add(done), bytes - done, &mut done)?;
            }
            Ok(())
        });
        if let Err(error) = outcome {
            // It may still have pages, which must not go to the next socket.
            self.pipe = None;
            self.is_refused = matches!(error.raw_os_error(), Some(libc::ENOSYS | libc::EPERM | libc::EINVAL));
            if done < bytes && error.kind() != io::ErrorKind::WouldBlock {
                done += region.send(socket, &[], offset + done, bytes - done).unwrap_or(0);
            }
        }
        Ok(prefix_bytes + done)
    }

    /// Sends as much of `bytes` as the pipe holds, and adds what has left to `done`. Fails unless the pipe is empty again.
    fn splice_some(
        &mut self,
        socket: BorrowedFd,
        start: *const u8,
        bytes: usize,
        done: &mut usize,
    ) -> io::Result<()> {
        let [reader, writer] = match &mut self.pipe {
            Some(pipe) => pipe,
            none => none.insert(open_pipe()?),
        };
        let range = libc::iovec { iov_base: start.cast_mut().cast(), iov_len: bytes };
        // SAFETY: given a pipe's writing end, the kernel only reads the range. It keeps the pages alive by itself.
        let taken = unsafe { libc::vmsplice(writer.get()?.as_raw_fd(), &range, 1, libc::SPLICE_F_NONBLOCK) };
        let taken = usize::try_from(taken).map_err(|_| io::Error::last_os_error())?;
        let more = if taken < bytes { SpliceFlags::MORE } else { SpliceFlags::empty() };
        let sent = splice(reader.get()?, None, socket, None, taken, more | SpliceFlags::NONBLOCK)?;
        *done += sent;
        if sent == taken && sent > 0 { Ok(()) } else { Err(io::ErrorKind::WouldBlock.into()) }
    }
}

fn open_pipe() -> io::Result<[Checked; 2]> {
    fill_standard();
    let (reader, writer) = pipe_with(PipeFlags::CLOEXEC | PipeFlags::NONBLOCK)?;
    // A smaller pipe only takes more calls.
    let _ = fcntl_setpipe_size(&writer, PIPE_BYTES);
    let keep = |end| above_standard(|| io::Result::Ok(end)).map(Checked::new);
    Ok([keep(reader)?, keep(writer)?])
}

/// Runs `write`, and drops the SIGPIPE that it may raise if it fails. `splice` has no flag against that signal.
fn without_sigpipe(write: impl FnOnce() -> io::Result<()>) -> io::Result<()> {
    let [mut only, mut before, mut pending] = [MaybeUninit::<libc::sigset_t>::zeroed(); 3];
    // SAFETY: zeroes are the empty set, and only this thread's mask changes.
    unsafe {
        libc::sigaddset(only.as_mut_ptr(), libc::SIGPIPE);
        libc::pthread_sigmask(libc::SIG_BLOCK, only.as_ptr(), before.as_mut_ptr());
        // If the program has blocked the signal, one of its own may be waiting.
        if libc::sigismember(before.as_ptr(), libc::SIGPIPE) == 1 {
            libc::sigpending(pending.as_mut_ptr());
        }
        let outcome = write();
        if outcome.is_err() && libc::sigismember(pending.as_ptr(), libc::SIGPIPE) == 0 {
            libc::sigtimedwait(only.as_ptr(), ptr::null_mut(), &libc::timespec { tv_sec: 0, tv_nsec: 0 });
        }
        libc::pthread_sigmask(libc::SIG_SETMASK, before.as_ptr(), ptr::null_mut());
        outcome
    }
}

#[cfg(test)]
mod tests {
    use std::io::Read;
    use std::net::{Shutdown, TcpListener, TcpStream};

    use super::*;

    fn connection() -> (TcpStream, TcpStream) {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let sender = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        sender.set_nonblocking(true).unwrap();
        (sender, listener.accept().unwrap().0)
    }

    #[test]
    fn a_socket_gets_just_the_bytes_that_were_counted_even_after_another_was_full() {
        let data: Vec<_> = (0..16u32 << 20).map(|index| (index % 251) as u8).collect();
        let (region, mut splicer) = (Region::zeroed(data.len()), Splicer::default());
        region.write(0, &data);
        for (offset, bytes) in [(3, data.len() - 3), (4097, 20_000)] {
            let (sender, mut receiver) = connection();
            let sent = splicer.send(&sender, b"head", (&region, offset), bytes).unwrap();
            assert_eq!(sent == 4 + bytes, bytes == 20_000);
            drop(sender);
            let mut received = Vec::new();
            receiver.read_to_end(&mut received).unwrap();
            assert!(received == [b"head", &data[offset..][..sent - 4]].concat());
        }
    }

    #[test]
    fn a_broken_connection_leaves_no_signal() {
        let (sender, _receiver) = connection();
        sender.shutdown(Shutdown::Write).unwrap();
        let splice = || Splicer::default().splice_some(sender.as_fd(), b"data".as_ptr(), 4, &mut 0);
        // The outer call keeps the signal blocked, so that one which is left can be seen.
        let look = || {
            assert_eq!(without_sigpipe(splice).unwrap_err().kind(), io::ErrorKind::BrokenPipe);
            assert!(
                std::fs::read_to_string("/proc/thread-self/status")?.contains("SigPnd:\t0000000000000000")
            );
            Ok(())
        };
        without_sigpipe(look).unwrap();
    }
}
