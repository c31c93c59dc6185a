//! An open device: one queue of completions, and endpoints that each have a pool of registered memory.
//!
//! libfabric cannot take a transfer back. So transfers reach only a pool, which outlasts its endpoint.

use std::cell::UnsafeCell;
use std::ffi::{c_int, c_void};
use std::mem;
use std::ops::Range;
use std::os::fd::{BorrowedFd, RawFd};
use std::ptr::{self, null_mut};

use super::abi::{self, Fid, Scratch};
use super::descriptors::Descriptors;
use super::library::keeping_signals;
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

/// How the network is to treat an endpoint's messages. Most providers ignore it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[repr(u32)]
pub enum TrafficClass {
    /// As the provider sees fit.
    Any = 0,
    /// Ahead of bulk data.
    LowLatency = abi::FI_TC_LOW_LATENCY,
    /// Behind other messages.
    BulkData = abi::FI_TC_BULK_DATA,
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

/// The fields are closed in this order.
struct Endpoint {
    ep: Object<abi::Ep>,
    mr: Object<abi::Mr>,
    pool: Region,
    /// The address by which peers know the start of the pool.
    base: u64,
}

struct Operation<T> {
    label: T,
    /// For a receive that has not been cancelled: its endpoint.
    cancellable_on: Option<usize>,
    is_receive: bool,
}

/// An open device. Each operation carries a label of type `T` until it completes.
pub struct Domain<T> {
    // The objects are closed in this order.
    endpoints: Vec<Endpoint>,
    av: Object<abi::Av>,
    cq: Object<abi::Cq>,
    domain: Object<abi::Domain>,
    fabric: Object<abi::Fabric>,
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
    /// Opens a device, with room for so many `operations` at once and about so many `addresses`.
    pub fn open(provider: &Provider, operations: usize, addresses: usize) -> Result<Self, Error> {
        let mut descriptors = Descriptors::default();
        let mut domain = descriptors.made_by(|| Self::open_objects(provider, operations, addresses))?;
        domain.descriptors = descriptors;
        Ok(domain)
    }

    fn open_objects(provider: &Provider, operations: usize, addresses: usize) -> Result<Self, Error> {
        let info = provider.info.as_ptr();
        // SAFETY: each call gets open objects and valid attributes, and stores a new object if it succeeds.
        keeping_signals(|| unsafe {
            let fabric = Object::open("fi_fabric", |new| {
                (provider.library.fabric)((*info).fabric_attr, new, null_mut())
            })?;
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
            let cq = open_cq(abi::FI_WAIT_FD)
                .inspect(|cq| _ = cq.control("fi_control", abi::FI_GETWAIT, (&raw mut fd).cast()))
                .or_else(|_| open_cq(abi::FI_WAIT_NONE))?;
            let mut attr = abi::AvAttr { count: addresses, ..Default::default() };
            let av =
                Object::open("fi_av_open", |new| ((*ops).av_open)(domain.0, &raw mut attr, new, null_mut()))?;
            // A provider that gives no format has all 64.
            let unused_tag_bits = (*(*info).ep_attr).mem_tag_format.leading_zeros() % u64::BITS;
            Ok(Self {
                endpoints: Vec::new(),
                av,
                cq,
                domain,
                fabric,
                wait_fd: (fd >= 0).then_some(fd),
                descriptors: Descriptors::default(),
                tag_bits: u64::MAX >> unused_tag_bits,
                addresses: Vec::new(),
                scratches: (0..operations).map(|_| UnsafeCell::default()).collect(),
                operations: (0..operations).map(|_| None).collect(),
                vacancies: (0..operations).rev().collect(),
            })
        })
    }

    /// Adds an endpoint, with a new pool. They are numbered from zero. Returns its name, by which peers reach it.
    pub fn add_endpoint(
        &mut self,
        provider: &mut Provider,
        class: TrafficClass,
        pool_bytes: usize,
    ) -> Result<[u8; NAME_BYTES], Error> {
        let (info, domain, pool) = (provider.info.as_ptr(), self.domain.0, Region::sparse(pool_bytes));
        let (directions, key) = (abi::FI_SEND | abi::FI_RECV, self.endpoints.len() as u64 | 1 << 24);
        // SAFETY: as in `open`. The pool outlasts its registration.
        let open = || unsafe {
            (*(*info).tx_attr).tclass = class as u32;
            let has_reads = (*info).caps & abi::FI_RMA != 0;
            let access = directions | if has_reads { abi::FI_READ | abi::FI_REMOTE_READ } else { 0 };
            let is_virtual = (*(*info).domain_attr).mr_mode & abi::FI_MR_VIRT_ADDR != 0;
            let base = if is_virtual { pool.source(0, pool_bytes).addr() as u64 } else { 0 };
            let mr = Object::open("fi_mr_reg", |new| {
                ((*(*domain).mr).reg)(
                    domain,
                    pool.source(0, pool_bytes),
                    pool_bytes,
                    access,
                    0,
                    key,
                    0,
                    new,
                    null_mut(),
                )
            })?;
            let ep = Object::open("fi_endpoint", |new| {
                ((*(*domain).ops).endpoint)(domain, info, new, null_mut())
            })?;
            ep.bind(&self.av, 0)?;
            ep.bind(&self.cq, directions)?;
            ep.enable()?;
            if (*(*info).domain_attr).mr_mode & abi::FI_MR_ENDPOINT != 0 {
                mr.bind(&ep, 0)?;
                mr.enable()?;
            }
            let (mut name, mut bytes) = (AlignedName([0; NAME_BYTES]), NAME_BYTES);
            check("fi_getname", ((*(*ep.0).cm).getname)(ep.0, name.0.as_mut_ptr(), &raw mut bytes))?;
            self.endpoints.push(Endpoint { ep, mr, pool, base });
            Ok(name.0)
        };
        self.descriptors.made_by(|| keeping_signals(open))
    }

    /// The memory from which an endpoint sends, and into which it receives.
    #[inline]
    pub fn pool(&self, endpoint: usize) -> &Region {
        &self.endpoints[endpoint].pool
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

    /// Starts to send a range of an endpoint's pool.
    #[inline]
    pub fn send(
        &mut self,
        endpoint: usize,
        range: Range<usize>,
        to: Address,
        tag: u64,
        label: T,
    ) -> Result<(), Error> {
        let (Endpoint { ep, mr, pool, .. }, to) = (&self.endpoints[endpoint], self.addresses[to.0]);
        let (ep, mr, start) = (ep.0, mr.0, pool.source(range.start, range.len()));
        // SAFETY: the range is checked, and it and the scratch outlast the endpoint.
        self.begin(
            "fi_tsend",
            Operation { label, cancellable_on: None, is_receive: false },
            |scratch| unsafe {
                ((*(*ep).tagged).send)(ep, start, range.len(), (*mr).mem_desc, to, tag, scratch)
            },
        )
    }

    /// Sends a copy of a message of a few words. It has no completion.
    #[inline]
    pub fn inject(&mut self, endpoint: usize, message: &[u8], to: Address, tag: u64) -> Result<(), Error> {
        let (ep, to) = (self.endpoints[endpoint].ep.0, self.addresses[to.0]);
        // SAFETY: the endpoint is open, and has done with the message when it returns.
        let inject = || unsafe { ((*(*ep).tagged).inject)(ep, message.as_ptr(), message.len(), to, tag) };
        check("fi_tinject", watched(inject)).map(drop)
    }

    /// What a peer needs in order to [`read`](Self::read) an endpoint's pool from `offset` on.
    #[inline]
    pub fn remote_address(&self, endpoint: usize, offset: usize) -> RemoteAddress {
        let Endpoint { mr, base, .. } = &self.endpoints[endpoint];
        // SAFETY: the registration is open.
        [base + offset as u64, unsafe { (*mr.0).key }]
    }

    /// Starts to fill a range of an endpoint's pool from a peer's.
    #[inline]
    pub fn read(
        &mut self,
        endpoint: usize,
        range: Range<usize>,
        (peer, [address, key]): (Address, RemoteAddress),
        label: T,
    ) -> Result<(), Error> {
        let (Endpoint { ep, mr, pool, .. }, peer) = (&self.endpoints[endpoint], self.addresses[peer.0]);
        let (ep, mr, start) = (ep.0, mr.0, pool.target(range.start, range.len()));
        // SAFETY: as in `send`.
        self.begin("fi_read", Operation { label, cancellable_on: None, is_receive: true }, |scratch| unsafe {
            ((*(*ep).rma).read)(ep, start, range.len(), (*mr).mem_desc, peer, address, key, scratch)
        })
    }

    /// Offers a range of an endpoint's pool for anybody's next message whose tag equals `tag` in the bits of `mask`.
    #[inline]
    pub fn receive(
        &mut self,
        endpoint: usize,
        range: Range<usize>,
        tag: u64,
        mask: u64,
        label: T,
    ) -> Result<(), Error> {
        let Endpoint { ep, mr, pool, .. } = &self.endpoints[endpoint];
        let (ep, mr, start) = (ep.0, mr.0, pool.target(range.start, range.len()));
        let ignored = !mask & self.tag_bits;
        // SAFETY: as in `send`.
        self.begin(
            "fi_trecv",
            Operation { label, cancellable_on: Some(endpoint), is_receive: true },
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
        check(call, watched(|| begin(self.scratches[index].get().cast())))?;
        self.vacancies.pop();
        self.operations[index] = Some(operation);
        Ok(())
    }

    /// Lets the provider make progress, and appends some of the operations that have ended.
    #[inline]
    pub fn poll(&mut self, ended: &mut Vec<Completion<T>>) {
        let (cq, mut entries) = (self.cq.0, [abi::CqMsgEntry::default(); BATCH]);
        // SAFETY: there is room for so many entries of the queue's format.
        let count = watched(|| unsafe { ((*(*cq).ops).read)(cq, entries.as_mut_ptr(), BATCH) });
        match check("fi_cq_read", count) {
            Ok(count) => {
                ended.extend(entries[..count].iter().filter_map(|it| self.end(it.op_context, Some(it.len))))
            }
            Err(Error { code: abi::FI_EAVAIL, .. }) => {
                let mut entry = abi::CqErrEntry::default();
                // SAFETY: there is room for the entry, which asks for no further data.
                if unsafe { ((*(*cq).ops).readerr)(cq, &raw mut entry, 0) } > 0 {
                    ended.extend(self.end(entry.op_context, None));
                }
            }
            Err(_) => {}
        }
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
            if let Some(endpoint) = operation.as_mut().and_then(|it| it.cancellable_on.take()) {
                let ep = self.endpoints[endpoint].ep.0;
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
            mem::forget((mem::take(&mut self.endpoints), mem::take(&mut self.scratches)));
            (self.av.0, self.cq.0, self.domain.0, self.fabric.0) =
                (null_mut(), null_mut(), null_mut(), null_mut());
        }
    }
}
