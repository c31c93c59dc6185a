//! The part of libfabric's ABI that Shoal uses, as of symbol version `FABRIC_1.3`, which 1.9 to 2.x all export.
//!
//! Most of libfabric's functions are inline, and call through the tables below. Each struct that the library allocates ends
//! at the last field that Shoal needs. The names are those of the C headers.

use std::ffi::{c_char, c_int, c_void};

pub const FI_RMA: u64 = 1 << 2;
pub const FI_TAGGED: u64 = 1 << 3;
pub const FI_READ: u64 = 1 << 8;
pub const FI_RECV: u64 = 1 << 10;
pub const FI_SEND: u64 = 1 << 11;
pub const FI_REMOTE_READ: u64 = 1 << 12;
pub const FI_REMOTE_COMM: u64 = 1 << 52;
pub const FI_CONTEXT: u64 = 1 << 59;
pub const FI_CONTEXT2: u64 = 1 << 52;
pub const FI_ORDER_SAS: u64 = 1 << 8;
pub const FI_MR_LOCAL: c_int = 1 << 2;
pub const FI_MR_VIRT_ADDR: c_int = 1 << 4;
pub const FI_MR_ALLOCATED: c_int = 1 << 5;
pub const FI_MR_PROV_KEY: c_int = 1 << 6;
pub const FI_MR_ENDPOINT: c_int = 1 << 9;
pub const FI_SOCKADDR_IN: u32 = 2;
pub const FI_SOCKADDR_IN6: u32 = 3;
pub const FI_EP_RDM: c_int = 3;
pub const FI_THREAD_DOMAIN: c_int = 3;
pub const FI_RM_ENABLED: c_int = 2;
pub const FI_BUS_PCI: c_int = 1;
pub const FI_GETWAIT: c_int = 5;
pub const FI_ENABLE: c_int = 6;
pub const FI_CQ_FORMAT_MSG: c_int = 2;
pub const FI_WAIT_NONE: c_int = 0;
pub const FI_WAIT_FD: c_int = 3;
pub const FI_ERRNO_OFFSET: c_int = 256;
pub const FI_EAVAIL: c_int = 259;
pub const FI_EOVERRUN: c_int = 268;
pub const FI_ADDR_UNSPEC: u64 = u64::MAX;

/// Fields of a word each that Shoal does not use.
type Unused<const WORDS: usize> = [usize; WORDS];
type Context = *mut c_void;

/// `fi_context2`: memory that the provider may use while an operation lasts.
pub type Scratch = [usize; 8];

pub type GetInfo =
    unsafe extern "C" fn(u32, *const c_char, *const c_char, u64, *const Info, *mut *mut Info) -> c_int;
pub type DupInfo = unsafe extern "C" fn(*const Info) -> *mut Info;
pub type FreeInfo = unsafe extern "C" fn(*mut Info);
pub type OpenFabric = unsafe extern "C" fn(*mut FabricAttr, *mut *mut Fabric, Context) -> c_int;
pub type Version = unsafe extern "C" fn() -> u32;

#[repr(C)]
pub struct Info {
    pub next: *mut Info,
    pub caps: u64,
    pub mode: u64,
    pub addr_format: u32,
    pub src_addrlen: usize,
    _dest_addrlen: usize,
    pub src_addr: *const u8,
    _unused: Unused<2>,
    pub tx_attr: *mut TxAttr,
    pub rx_attr: *mut RxAttr,
    pub ep_attr: *mut EpAttr,
    pub domain_attr: *mut DomainAttr,
    pub fabric_attr: *mut FabricAttr,
    pub nic: *const Nic,
}

#[repr(C)]
pub struct Nic {
    _fid: Fid,
    _device_attr: Unused<1>,
    pub bus_attr: *const BusAttr,
}

#[repr(C)]
pub struct BusAttr {
    pub bus_type: c_int,
    pub domain_id: u16,
    pub bus_id: u8,
    pub device_id: u8,
    pub function_id: u8,
}

#[repr(C)]
pub struct TxAttr {
    _flags: [u64; 3],
    pub msg_order: u64,
    _comp_order: u64,
    pub inject_size: usize,
}

#[repr(C)]
pub struct RxAttr {
    _flags: [u64; 3],
    pub msg_order: u64,
}

#[repr(C)]
pub struct EpAttr {
    pub r#type: c_int,
    _protocol: [u32; 2],
    _sizes: Unused<5>,
    pub mem_tag_format: u64,
}

#[repr(C)]
pub struct DomainAttr {
    _domain: Unused<1>,
    pub name: *const c_char,
    pub threading: c_int,
    _progress: [c_int; 2],
    pub resource_mgmt: c_int,
    _av_type: c_int,
    pub mr_mode: c_int,
}

#[repr(C)]
pub struct FabricAttr {
    _unused: Unused<2>,
    pub prov_name: *const c_char,
}

/// The start of every object.
#[repr(C)]
pub struct Fid {
    _unused: Unused<2>,
    pub ops: *const FidOps,
}

#[repr(C)]
pub struct FidOps {
    _size: usize,
    pub close: unsafe extern "C" fn(*mut Fid) -> c_int,
    pub bind: unsafe extern "C" fn(*mut Fid, *mut Fid, u64) -> c_int,
    pub control: unsafe extern "C" fn(*mut Fid, c_int, *mut c_void) -> c_int,
}

#[repr(C)]
pub struct Fabric {
    _fid: Fid,
    pub ops: *const FabricOps,
}

#[repr(C)]
pub struct FabricOps {
    _size: usize,
    pub domain: unsafe extern "C" fn(*mut Fabric, *mut Info, *mut *mut Domain, Context) -> c_int,
    _passive_ep: Unused<1>,
    pub eq_open: unsafe extern "C" fn(*mut Fabric, *mut EqAttr, *mut *mut Eq, Context) -> c_int,
    _wait_open: Unused<1>,
    pub trywait: unsafe extern "C" fn(*mut Fabric, *mut *mut Fid, c_int) -> c_int,
}

#[repr(C)]
pub struct Domain {
    _fid: Fid,
    pub ops: *const DomainOps,
    pub mr: *const MrOps,
}

#[repr(C)]
pub struct DomainOps {
    _size: usize,
    pub av_open: unsafe extern "C" fn(*mut Domain, *mut AvAttr, *mut *mut Av, Context) -> c_int,
    pub cq_open: unsafe extern "C" fn(*mut Domain, *mut CqAttr, *mut *mut Cq, Context) -> c_int,
    pub endpoint: unsafe extern "C" fn(*mut Domain, *mut Info, *mut *mut Ep, Context) -> c_int,
}

#[repr(C)]
pub struct MrOps {
    _size: usize,
    /// The numbers are the access, an offset, a requested key and flags.
    pub reg: unsafe extern "C" fn(
        *mut Domain,
        *const u8,
        usize,
        u64,
        u64,
        u64,
        u64,
        *mut *mut Mr,
        Context,
    ) -> c_int,
}

#[repr(C)]
pub struct Mr {
    _fid: Fid,
    pub mem_desc: *mut c_void,
    pub key: u64,
}

#[derive(Default)]
#[repr(C)]
pub struct AvAttr {
    pub r#type: c_int,
    pub rx_ctx_bits: c_int,
    pub count: usize,
    pub unused: Unused<3>,
    pub flags: u64,
}

#[repr(C)]
pub struct Av {
    _fid: Fid,
    pub ops: *const AvOps,
}

#[repr(C)]
pub struct AvOps {
    _size: usize,
    pub insert: unsafe extern "C" fn(*mut Av, *const u8, usize, *mut u64, u64, Context) -> c_int,
}

#[derive(Default)]
#[repr(C)]
pub struct CqAttr {
    pub size: usize,
    pub flags: u64,
    pub format: c_int,
    pub wait_obj: c_int,
    pub signaling_vector: c_int,
    pub wait_cond: c_int,
    pub wait_set: usize,
}

#[repr(C)]
pub struct Cq {
    _fid: Fid,
    pub ops: *const CqOps,
}

#[repr(C)]
pub struct CqOps {
    _size: usize,
    pub read: unsafe extern "C" fn(*mut Cq, *mut CqMsgEntry, usize) -> isize,
    _readfrom: Unused<1>,
    pub readerr: unsafe extern "C" fn(*mut Cq, *mut CqErrEntry, u64) -> isize,
}

#[derive(Clone, Copy, Default)]
#[repr(C)]
pub struct CqMsgEntry {
    pub op_context: usize,
    _flags: u64,
    pub len: usize,
}

#[derive(Default)]
#[repr(C)]
pub struct CqErrEntry {
    pub op_context: usize,
    _unused: Unused<6>,
    pub err: c_int,
    /// More than any version fills.
    _rest: Unused<8>,
}

#[derive(Default)]
#[repr(C)]
pub struct EqAttr {
    pub size: usize,
    pub unused: Unused<3>,
}

#[repr(C)]
pub struct Eq {
    _fid: Fid,
    pub ops: *const EqOps,
}

#[repr(C)]
pub struct EqOps {
    _size: usize,
    /// It takes room for the kind of event and for the event, the length of that, and flags.
    pub read: unsafe extern "C" fn(*mut Eq, *mut u32, *mut c_void, usize, u64) -> isize,
    pub readerr: unsafe extern "C" fn(*mut Eq, *mut EqErrEntry, u64) -> isize,
}

#[derive(Default)]
#[repr(C)]
pub struct EqErrEntry {
    _unused: Unused<3>,
    pub err: c_int,
    /// More than any version fills.
    _rest: Unused<8>,
}

#[repr(C)]
pub struct Ep {
    _fid: Fid,
    pub ops: *const EpOps,
    pub cm: *const CmOps,
    _msg: Unused<1>,
    pub rma: *const RmaOps,
    pub tagged: *const TaggedOps,
}

#[repr(C)]
pub struct EpOps {
    _size: usize,
    pub cancel: unsafe extern "C" fn(*mut Ep, Context) -> isize,
}

#[repr(C)]
pub struct CmOps {
    _unused: Unused<2>,
    pub getname: unsafe extern "C" fn(*mut Ep, *mut u8, *mut usize) -> c_int,
}

#[repr(C)]
pub struct RmaOps {
    _size: usize,
    /// The numbers are the peer, the address in its memory, and the key to that.
    pub read: unsafe extern "C" fn(*mut Ep, *mut u8, usize, *mut c_void, u64, u64, u64, Context) -> isize,
}

#[repr(C)]
pub struct TaggedOps {
    _size: usize,
    /// The numbers are the source, the tag and the bits of it to ignore.
    pub recv: unsafe extern "C" fn(*mut Ep, *mut u8, usize, *mut c_void, u64, u64, u64, Context) -> isize,
    _unused: Unused<2>,
    /// The numbers are the destination and the tag.
    pub send: unsafe extern "C" fn(*mut Ep, *const u8, usize, *mut c_void, u64, u64, Context) -> isize,
    _other_sends: Unused<2>,
    pub inject: unsafe extern "C" fn(*mut Ep, *const u8, usize, u64, u64) -> isize,
}
