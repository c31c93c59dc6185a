//! Proving whose memory a read of another process has read.
//!
//! A pid names a process only for the moment: after `exec` it names another program, and after a death any thread or
//! child that is given the number. But the kernel looks the pid up once for each `process_vm_readv`. So each call also
//! reads a random word that only the intended process holds, and fails unless it finds that.

use std::{io, ptr};

use rustix::mm::{self, Advice, MapFlags, ProtFlags};
use rustix::rand::{GetRandomFlags, getrandom};
use zerocopy::IntoBytes;

use crate::process::Span;

/// A random word, at an address where no other process has it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Token {
    /// Where it lies in its process. It is never zero.
    pub address: u64,
    /// The word.
    pub value: u64,
}

/// A process whose memory is to be read.
#[derive(Clone, Copy, Debug)]
pub struct Peer {
    /// Where to look for it.
    pub pid: u32,
    /// How to recognise it.
    pub token: Token,
}

impl Token {
    /// Gives this process a token, which lasts as long as its address space.
    ///
    /// The word has a page of its own, which is private and which `fork` leaves out. Shared memory would not do: a child
    /// has that at the same address, and so has every rank where addresses are not randomised.
    pub fn new() -> io::Result<Self> {
        let mut value = 0u64;
        rustix::io::retry_on_intr(|| getrandom(value.as_mut_bytes(), GetRandomFlags::empty()))?;
        let (bytes, protection) = (rustix::param::page_size(), ProtFlags::READ | ProtFlags::WRITE);
        // SAFETY: the kernel chooses the address, so nothing is replaced. The page is touched only here, so no child
        // misses it.
        let page = unsafe {
            let page = mm::mmap_anonymous(ptr::null_mut(), bytes, protection, MapFlags::PRIVATE)?;
            page.cast::<u64>().write(value);
            mm::madvise(page, bytes, Advice::LinuxDontFork)?;
            page
        };
        Ok(Self { address: page.expose_provenance() as u64, value })
    }
}

impl Peer {
    /// Whether this process may read the peer, and finds it under its pid.
    pub fn is_readable(self) -> bool {
        // SAFETY: there are no local spans.
        unsafe { self.read(&[], &[]) }.is_ok()
    }

    /// Copies the peer's `remote` spans to the `local` ones, which are as long in all. After an error they hold rubbish.
    ///
    /// # Safety
    /// The local spans must be valid for writes.
    pub(crate) unsafe fn read(self, remote: &[Span], local: &[Span]) -> io::Result<()> {
        let bytes: usize = local.iter().map(|span| span.bytes).sum();
        let mut seen = !self.token.value;
        let word = |address| [Span { address, bytes: size_of::<u64>() }];
        let from = [&word(self.token.address as usize), remote].concat();
        let to = [&word((&raw mut seen).expose_provenance()), local].concat();
        let [(to, to_count), (from, from_count)] =
            [&to, &from].map(|spans| (spans.as_ptr().cast(), spans.len() as _));
        // SAFETY: the caller answers for its local spans, `seen` is a word, and the kernel checks the remote spans.
        let read = unsafe { libc::process_vm_readv(self.pid as _, to, to_count, from, from_count, 0) };
        let read_bytes = usize::try_from(read).map_err(|_| io::Error::last_os_error())?;
        match read_bytes.checked_sub(size_of::<u64>()).filter(|_| seen == self.token.value) {
            None => Err(io::ErrorKind::NotFound.into()),
            Some(read_bytes) if read_bytes == bytes => Ok(()),
            Some(0) => Err(io::ErrorKind::UnexpectedEof.into()),
            // One call moves at most 2 GiB.
            // SAFETY: these are parts of the caller's spans.
            Some(done) => unsafe { self.read(&Span::rest(remote, done), &Span::rest(local, done)) },
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_forked_child_does_not_pass_for_its_parent() {
        let token = Token::new().unwrap();
        // SAFETY: the child only waits to be killed.
        let child = unsafe {
            match libc::fork() {
                0 => loop {
                    libc::pause();
                },
                child => child,
            }
        };
        assert!(child > 0);
        let readable = [std::process::id(), child as u32].map(|pid| Peer { pid, token }.is_readable());
        // SAFETY: it is our child, and the status is not asked for.
        unsafe {
            libc::kill(child, libc::SIGKILL);
            libc::waitpid(child, ptr::null_mut(), 0);
        }
        assert_eq!(readable, [true, false]);
    }
}
