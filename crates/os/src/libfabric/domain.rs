//! An open device: one endpoint, its queues, and one pool of registered memory.
//!
//! libfabric cannot take a transfer back. So transfers reach only the pool, which outlasts the endpoint.

use std::cell::UnsafeCell;
use std::ffi::{c_int, c_void};
use std::mem::{self, MaybeUninit};
use std::ops::Range;
use std::os::fd::{BorrowedFd, RawFd};
use std::ptr::{self, null_mut};

use super::abi::{self, Fid, Scratch};
use super::descriptors::Descriptors;
use super::library::setting_up;
use super::spin::watched;
use super::{Error, Provider, check};
use crate::Region;
use crate::descriptor::LOST;

/// The room for an endpoint's name: `FI_NAME_MAX`.
pub const NAME_BYTES: usize = 64;

/// Providers take a name for a struct of their own.
#[repr(align(8))]
struct AlignedName([u8; NAME_BYTES]);

/// The most completions that one poll takes.
const BATCH: usize = 16;

/// The room in the event queue, and the most events that are read at once.
const EVENTS: usize = 256;

/// `cxi` gives keys below 100 resources of their own, of which it has few.
const POOL_KEY: u64 = 1 << 24;

fn unless_unsupported<T>(outcome: Result<T, Error>) -> Result<Option<T>, Error> {
    match outcome {
        Err(Error { code: libc::ENOSYS | libc::EOPNOTSUPP | libc::EINVAL, .. }) => Ok(None),
        outcome => outcome.map(Some),
    }
}

/// What a [`Domain`] is opened for.
#[derive(Clone, Copy)]
pub struct Shape {
    /// How many operations there may be at once.
    pub operations: usize,
    /// About how many addresses there will be.
    pub addresses: usize,
    /// The size of the pool.
    pub pool_bytes: usize,
    /// Whether to ask for a [descriptor](Domain::wait_fd). That slows some providers.
    pub wants_descriptor: bool,
}

/// A peer's endpoint, as one [`Domain`] knows it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Address(usize);

/// What peers know a place in a pool by: its address, and the key to the pool.
pub type RemoteAddress = [u64; 2];

/// The end of a send, a receive or a read.
pub struct Completion<T> {
    /// What was given when it began.
    pub label: T,
    /// `None` if it has failed. Otherwise, for a receive, the length of the message.
    pub bytes: Option<usize>,
}

/// One of libfabric's objects, which all begin with a [`Fid`]. Null once it has been abandoned.
struct Object<T>(*mut T);

impl<T> Object<T> {
    /// # Safety
    /// If `open` succeeds, it has stored a new object.
    unsafe fn open(call: &'static str, open: impl FnOnce(*mut *mut T) -> c_int) -> Result<Self, Error> {
        let mut object = null_mut();
        check(call, open(&raw mut object)).map(|_| Self(object))
    }

    fn fid(&self) -> *mut Fid {
        self.0.cast()
    }

    fn bind<U>(&self, other: &Object<U>, flags: u64) -> Result<usize, Error> {
        // SAFETY: both are open.
        check("fi_bind", unsafe { ((*(*self.fid()).ops).bind)(self.fid(), other.fid(), flags) })
    }

    /// # Safety
    /// `argument` is what `command` takes.
    unsafe fn control(
        &self,
        call: &'static str,
        command: c_int,
        argument: *mut c_void,
    ) -> Result<usize, Error> {
        // SAFETY: it is open, and the rest is the caller's promise.
        check(call, unsafe { ((*(*self.fid()).ops).control)(self.fid(), command, argument) })
    }

    fn enable(&self) -> Result<usize, Error> {
        // SAFETY: the command takes nothing.
        unsafe { self.control("fi_enable", abi::FI_ENABLE, null_mut()) }
    }
}

impl<T> Drop for Object<T> {
    fn drop(&mut self) {
        if !self.0.is_null() {
            // SAFETY: it is open, and this is its last use.
            unsafe { ((*(*self.fid()).ops).close)(self.fid()) };
        }
    }
}

struct Operation<T> {
    label: T,
    /// Whether it is a receive that has not been cancelled.
    is_cancellable: bool,
    is_receive: bool,
}

/// An open device. Each operation carries a label of type `T` until it completes.
pub struct Domain<T> {
    // The objects are closed in this order.
    ep: Object<abi::Ep>,
    mr: Object<abi::Mr>,
    av: Object<abi::Av>,
    cq: Object<abi::Cq>,
    domain: Object<abi::Domain>,
    /// Takes the errors that belong to no operation. Without one, EFA aborts the process. Not every provider has them.
    eq: Option<Object<abi::Eq>>,
    fabric: Object<abi::Fabric>,
    pool: Region,
    /// The address by which peers know the start of the pool.
    base: u64,
    name: [u8; NAME_BYTES],
    latest_error: Option<Error>,
    is_broken: bool,
    wait_fd: Option<RawFd>,
    descriptors: Descriptors,
    /// The bits that the provider's tags have. `cxi` refuses a receive that would ignore any other.
    tag_bits: u64,
    addresses: Vec<u64>,
    /// These two have a place for each operation. libfabric knows an operation by the address of its scratch.
    scratches: Box<[UnsafeCell<Scratch>]>,
    operations: Vec<Option<Operation<T>>>,
    vacancies: Vec<usize>,
}

// SAFETY: under `FI_THREAD_DOMAIN` any one thread at a time may use the objects, and the type is not `Sync`.
unsafe impl<T: Send> Send for Domain<T> {}

impl<T> Domain<T> {
    /// Opens a device.
    pub fn open(provider: &Provider, shape: Shape) -> Result<Self, Error> {
        let mut descriptors = Descriptors::default();
        // SAFETY: the provider's description is the library's own.
        let mut domain =
            descriptors.made_by(|| setting_up(|| unsafe { Self::open_objects(provider, shape) }))?;
        domain.descriptors = descriptors;
        Ok(domain)
    }

    unsafe fn open_objects(provider: &Provider, shape: Shape) -> Result<Self, Error> {
        let Shape { operations, addresses, pool_bytes, wants_descriptor } = shape;
        let (info, pool) = (provider.info.as_ptr(), Region::sparse(pool_bytes));
        // SAFETY: each call gets open objects and valid attributes, and stores a new object if it succeeds. The pool outlasts
        // its registration.
        unsafe {
            let fabric = Object::open("fi_fabric", |new| {
                (provider.library.fabric)((*info).fabric_attr, new, null_mut())
            })?;
            let mut attr = abi::EqAttr { size: EVENTS, ..Default::default() };
            let eq = Object::open("fi_eq_open", |new| {
                ((*(*fabric.0).ops).eq_open)(fabric.0, &raw mut attr, new, null_mut())
            });
            let eq = unless_unsupported(eq)?;
            let domain = Object::open("fi_domain", |new| {
                ((*(*fabric.0).ops).domain)(fabric.0, info, new, null_mut())
            })?;
            let ops = (*domain.0).ops;
            let open_cq = |wait_obj| {
                let mut attr = abi::CqAttr {
                    size: operations,
                    format: abi::FI_CQ_FORMAT_MSG,
                    wait_obj,
                    ..Default::default()
                };
                Object::open("fi_cq_open", |new| ((*ops).cq_open)(domain.0, &raw mut attr, new, null_mut()))
            };
            let mut fd: RawFd = -1;
            let cq = match wants_descriptor.then(|| open_cq(abi::FI_WAIT_FD)) {
                Some(Ok(cq)) => {
                    let _ = cq.control("fi_control", abi::FI_GETWAIT, (&raw mut fd).cast());
                    cq
                }
                _ => open_cq(abi::FI_WAIT_NONE)?,
            };
            let mut attr = abi::AvAttr { count: addresses, ..Default::default() };
            let av =
                Object::open("fi_av_open", |new| ((*ops).av_open)(domain.0, &raw mut attr, new, null_mut()))?;

            let (directions, mr_mode) = (abi::FI_SEND | abi::FI_RECV, (*(*info).domain_attr).mr_mode);
            let has_reads = (*info).caps & abi::FI_RMA != 0;
            let access = directions | if has_reads { abi::FI_READ | abi::FI_REMOTE_READ } else { 0 };
            let start = pool.source(0, pool_bytes);
            let mr = Object::open("fi_mr_reg", |new| {
                ((*(*domain.0).mr).reg)(domain.0, start, pool_bytes, access, 0, POOL_KEY, 0, new, null_mut())
            })?;
            let ep = Object::open("fi_endpoint", |new| ((*ops).endpoint)(domain.0, info, new, null_mut()))?;
            ep.bind(&av, 0)?;
            ep.bind(&cq, directions)?;
            if let Some(eq) = &eq {
                unless_unsupported(ep.bind(eq, 0))?;
            }
            ep.enable()?;
            if mr_mode & abi::FI_MR_ENDPOINT != 0 {
                mr.bind(&ep, 0)?;
                mr.enable()?;
            }
            let (mut name, mut bytes) = (AlignedName([0; NAME_BYTES]), NAME_BYTES);
            check("fi_getname", ((*(*ep.0).cm).getname)(ep.0, name.0.as_mut_ptr(), &raw mut bytes))?;
            // A provider that gives no format has all 64.
            let unused_tag_bits = (*(*info).ep_attr).mem_tag_format.leading_zeros() % u64::BITS;
            Ok(Self {
                ep,
                mr,
                av,
                cq,
                domain,
                eq,
                fabric,
                base: if mr_mode & abi::FI_MR_VIRT_ADDR != 0 { start.addr() as u64 } else { 0 },
                pool,
                name: name.0,
                latest_error: None,
                is_broken: false,
                wait_fd: (fd >= 0).then_some(fd),
                descriptors: Descriptors::default(),
                tag_bits: u64::MAX >> unused_tag_bits,
                addresses: Vec::new(),
                scratches: (0..operations).map(|_| UnsafeCell::default()).collect(),
                operations: (0..operations).map(|_| None).collect(),
                vacancies: (0..operations).rev().collect(),
            })
        }
    }

    /// What peers reach the endpoint by.
    pub fn name(&self) -> [u8; NAME_BYTES] {
        self.name
    }

    /// The memory from which the endpoint sends, and into which it receives.
    #[inline]
    pub fn pool(&self) -> &Region {
        &self.pool
    }

    /// Makes a peer's endpoint known.
    pub fn insert(&mut self, name: [u8; NAME_BYTES]) -> Result<Address, Error> {
        let (av, name, mut address) = (self.av.0, AlignedName(name), abi::FI_ADDR_UNSPEC);
        // SAFETY: no name of this provider is longer, or `fi_getname` would have failed.
        let count = unsafe { ((*(*av).ops).insert)(av, name.0.as_ptr(), 1, &raw mut address, 0, null_mut()) };
        check("fi_av_insert", if count == 0 { -libc::EADDRNOTAVAIL } else { count })?;
        self.addresses.push(address);
        Ok(Address(self.addresses.len() - 1))
    }

    /// Starts to send a range of the pool.
    #[inline]
    pub fn send(&mut self, range: Range<usize>, to: Address, tag: u64, label: T) -> Result<(), Error> {
        let (Self { ep, mr, pool, .. }, to) = (&*self, self.addresses[to.0]);
        let (ep, mr, start) = (ep.0, mr.0, pool.source(range.start, range.len()));
        // SAFETY: the range is checked, and it and the scratch outlast the endpoint.
        self.begin(
            "fi_tsend",
            Operation { label, is_cancellable: false, is_receive: false },
            |scratch| unsafe {
                ((*(*ep).tagged).send)(ep, start, range.len(), (*mr).mem_desc, to, tag, scratch)
            },
        )
    }

    /// Sends a copy of a message of at most [`Provider::inject_bytes`]. It has no completion.
    #[inline]
    pub fn inject(&mut self, message: &[u8], to: Address, tag: u64) -> Result<(), Error> {
        // SAFETY: it is a slice.
        unsafe { self.inject_raw(message.as_ptr(), message.len(), to, tag) }
    }

    /// Like [`inject`](Self::inject), for the first `bytes` of a region.
    #[inline]
    pub fn inject_from(&mut self, region: &Region, bytes: usize, to: Address, tag: u64) -> Result<(), Error> {
        // SAFETY: the range is checked.
        unsafe { self.inject_raw(region.source(0, bytes), bytes, to, tag) }
    }

    /// # Safety
    /// `start` is valid for reads of `bytes`.
    #[inline]
    unsafe fn inject_raw(
        &mut self,
        start: *const u8,
        bytes: usize,
        to: Address,
        tag: u64,
    ) -> Result<(), Error> {
        let (ep, to) = (self.ep.0, self.addresses[to.0]);
        // SAFETY: the endpoint is open, and has done with the message when it returns.
        let inject = || unsafe { ((*(*ep).tagged).inject)(ep, start, bytes, to, tag) };
        check("fi_tinject", watched(inject)).map(drop).inspect_err(|&error| self.note(error))
    }

    /// What a peer needs in order to [`read`](Self::read) the pool from `offset` on.
    #[inline]
    pub fn remote_address(&self, offset: usize) -> RemoteAddress {
        let Self { mr, base, .. } = self;
        // SAFETY: the registration is open.
        [base + offset as u64, unsafe { (*mr.0).key }]
    }

    /// Starts to fill a range of the pool from a peer's.
    #[inline]
    pub fn read(
        &mut self,
        range: Range<usize>,
        (peer, [address, key]): (Address, RemoteAddress),
        label: T,
    ) -> Result<(), Error> {
        let (Self { ep, mr, pool, .. }, peer) = (&*self, self.addresses[peer.0]);
        let (ep, mr, start) = (ep.0, mr.0, pool.target(range.start, range.len()));
        // SAFETY: as in `send`.
        self.begin(
            "fi_read",
            Operation { label, is_cancellable: false, is_receive: true },
            |scratch| unsafe {
                ((*(*ep).rma).read)(ep, start, range.len(), (*mr).mem_desc, peer, address, key, scratch)
            },
        )
    }

    /// Offers a range of the pool for anybody's next message whose tag equals `tag` in the bits of `mask`.
    #[inline]
    pub fn receive(&mut self, range: Range<usize>, tag: u64, mask: u64, label: T) -> Result<(), Error> {
        let Self { ep, mr, pool, .. } = self;
        let (ep, mr, start) = (ep.0, mr.0, pool.target(range.start, range.len()));
        let ignored = !mask & self.tag_bits;
        // SAFETY: as in `send`.
        self.begin(
            "fi_trecv",
            Operation { label, is_cancellable: true, is_receive: true },
            |scratch| unsafe {
                ((*(*ep).tagged).recv)(
                    ep,
                    start,
                    range.len(),
                    (*mr).mem_desc,
                    abi::FI_ADDR_UNSPEC,
                    tag,
                    ignored,
                    scratch,
                )
            },
        )
    }

    #[inline]
    fn begin(
        &mut self,
        call: &'static str,
        operation: Operation<T>,
        begin: impl FnOnce(*mut c_void) -> isize,
    ) -> Result<(), Error> {
        let &index = self.vacancies.last().ok_or(Error { call, code: libc::EAGAIN })?;
        check(call, watched(|| begin(self.scratches[index].get().cast())))
            .inspect_err(|&error| self.note(error))?;
        self.vacancies.pop();
        self.operations[index] = Some(operation);
        Ok(())
    }

    /// Lets the provider make progress, and appends some of the operations that have ended.
    #[inline]
    pub fn poll(&mut self, ended: &mut Vec<Completion<T>>) {
        let (cq, mut entries) = (self.cq.0, [const { MaybeUninit::<abi::CqMsgEntry>::uninit() }; BATCH]);
        // SAFETY: there is room for so many entries of the queue's format.
        let count = watched(|| unsafe { ((*(*cq).ops).read)(cq, entries.as_mut_ptr().cast(), BATCH) });
        match check("fi_cq_read", count) {
            Ok(count) => {
                for entry in &entries[..count] {
                    // SAFETY: the provider has filled so many.
                    let abi::CqMsgEntry { op_context, len, .. } = unsafe { entry.assume_init() };
                    ended.extend(self.end(op_context, Some(len)));
                }
            }
            Err(error) if error.is_transient() => {}
            Err(error) => ended.extend(self.take_error(error)),
        }
    }

    #[cold]
    fn take_error(&mut self, error: Error) -> Option<Completion<T>> {
        let (cq, mut entry) = (self.cq.0, abi::CqErrEntry::default());
        if error.code != abi::FI_EAVAIL {
            self.note(error);
            return None;
        }
        // SAFETY: there is room for the entry, which asks for no further data.
        if unsafe { ((*(*cq).ops).readerr)(cq, &raw mut entry, 0) } <= 0 {
            return None;
        }
        self.note(Error { call: "a transfer", code: entry.err.saturating_abs() });
        self.end(entry.op_context, None)
    }

    fn note(&mut self, error: Error) {
        if !matches!(error.code, libc::EAGAIN | libc::EINTR | libc::ECANCELED) {
            self.latest_error = Some(error);
            self.is_broken |= error.code == abi::FI_EOVERRUN;
        }
    }

    /// Empties the event queue, which must be done now and then.
    #[cold]
    pub fn read_events(&mut self) {
        let Some(eq) = self.eq.as_ref().map(|eq| eq.0) else { return };
        for _ in 0..EVENTS {
            let (mut kind, mut event, mut entry) = (0, [0_usize; 64], abi::EqErrEntry::default());
            let (room, bytes) = (event.as_mut_ptr().cast(), size_of_val(&event));
            // SAFETY: the queue is open, and there is so much room.
            let read = || unsafe { ((*(*eq).ops).read)(eq, &raw mut kind, room, bytes, 0) };
            let Err(error) = check("fi_eq_read", watched(read)) else { continue };
            // SAFETY: there is room for the entry, which asks for no further data.
            if error.code != abi::FI_EAVAIL || unsafe { ((*(*eq).ops).readerr)(eq, &raw mut entry, 0) } <= 0 {
                return;
            }
            self.note(Error { call: "the endpoint", code: entry.err.saturating_abs() });
        }
    }

    /// The last failure of a call, of a transfer or of the endpoint.
    pub fn latest_error(&self) -> Option<Error> {
        self.latest_error
    }

    /// Whether completions have been lost, so that some operations will never end.
    #[inline]
    pub fn is_broken(&self) -> bool {
        self.is_broken
    }

    /// Providers also report failures of their own operations, which have no label.
    #[inline]
    fn end(&mut self, scratch: usize, bytes: Option<usize>) -> Option<Completion<T>> {
        let index = scratch.checked_sub(self.scratches.as_ptr().addr())? / size_of::<Scratch>();
        let label = self.operations.get_mut(index)?.take()?.label;
        self.vacancies.push(index);
        Some(Completion { label, bytes })
    }

    /// Cancels all receives, and returns whether they have ended. One that has begun cannot be cancelled.
    pub fn cancel_receives(&mut self) -> bool {
        for (operation, scratch) in self.operations.iter_mut().zip(&self.scratches) {
            if operation.as_mut().is_some_and(|it| mem::take(&mut it.is_cancellable)) {
                let ep = self.ep.0;
                // SAFETY: the endpoint is open, and only compares the scratch's address with those that it has.
                unsafe { ((*(*ep).ops).cancel)(ep, scratch.get().cast()) };
            }
        }
        // A poll takes one cancellation, or a batch of completions.
        for _ in 0..=self.operations.len() {
            if !self.operations.iter().flatten().any(|it| it.is_receive) {
                return true;
            }
            self.poll(&mut Vec::new());
        }
        false
    }

    /// What becomes readable when there is work, after [`may_sleep`](Self::may_sleep). Not every provider has one.
    pub fn wait_fd(&self) -> Option<BorrowedFd<'_>> {
        // SAFETY: the queue keeps it open.
        self.wait_fd.map(|fd| unsafe { BorrowedFd::borrow_raw(fd) })
    }

    /// Asks the provider to announce its next work. False if it has some already.
    pub fn may_sleep(&self) -> bool {
        let (fabric, mut cq) = (self.fabric.0, self.cq.fid());
        // SAFETY: the list holds one open queue, which has a descriptor.
        let try_wait = || unsafe { ((*(*fabric).ops).trywait)(fabric, ptr::from_mut(&mut cq), 1) };
        self.wait_fd.is_none() || watched(try_wait) != -libc::EAGAIN
    }
}

/// `ofi_rxm` crashes if a long message finishes arriving while its endpoint is being closed. So a device with a receive that
/// has begun is abandoned: it stays open for good, and keeps its memory.
impl<T> Drop for Domain<T> {
    fn drop(&mut self) {
        // The provider may have written to whatever the program has put there.
        assert!(!self.descriptors.is_any_replaced(), "{LOST}");
        if !self.cancel_receives() {
            mem::forget((self.pool.clone(), mem::take(&mut self.scratches), self.eq.take()));
            (self.ep.0, self.mr.0) = (null_mut(), null_mut());
            (self.av.0, self.cq.0, self.domain.0, self.fabric.0) =
                (null_mut(), null_mut(), null_mut(), null_mut());
        }
    }
}
