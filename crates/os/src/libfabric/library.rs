//! Loading libfabric, and asking it for providers.

use std::ffi::{CStr, CString, c_char, c_int, c_void};
use std::net::IpAddr;
use std::ptr::{self, NonNull};
use std::sync::OnceLock;
use std::{mem, slice};

use super::abi::{self, Info};
use super::variables::{self, with_variables};
use crate::process::with_signals_blocked;

/// The versions of the API that Shoal can use: 1.9 has the structs that it knows, and later libraries serve 1.17.
const OLDEST_API: u32 = 1 << 16 | 9;
const NEWEST_API: u32 = 1 << 16 | 17;

/// The loaded library. It stays until the process ends.
pub struct Library {
    version: u32,
    getinfo: abi::GetInfo,
    dupinfo: abi::DupInfo,
    freeinfo: abi::FreeInfo,
    pub(super) fabric: abi::OpenFabric,
}

pub(super) fn action_of(signal: c_int) -> libc::sigaction {
    // SAFETY: zeroes are a valid action, and the call only fills it in.
    unsafe {
        let mut action: libc::sigaction = mem::zeroed();
        libc::sigaction(signal, ptr::null(), &raw mut action);
        action
    }
}

/// Runs `body`, which loads or opens something of libfabric's, with Shoal's [variables]. Any signal handlers that it installs
/// are taken back. A thread that it starts never runs one of the program's.
pub(super) fn setting_up<T>(body: impl FnOnce() -> T) -> T {
    with_signals_blocked(|| {
        let before: Vec<_> = (1..=libc::SIGSYS).map(|signal| (signal, action_of(signal))).collect();
        let outcome = with_variables(body);
        for (signal, action) in before {
            if action_of(signal).sa_sigaction != action.sa_sigaction {
                // SAFETY: this action was in force a moment ago.
                unsafe { libc::sigaction(signal, &raw const action, ptr::null_mut()) };
            }
        }
        outcome
    })
}

/// What a provider must be able to do, besides reliable unconnected endpoints that match tagged messages in the order of their sending.
#[derive(Clone, Copy)]
pub struct Needs {
    /// To reach other machines.
    pub is_remote: bool,
    /// To [read](super::Domain::read) a peer's pool.
    pub has_reads: bool,
}

impl Library {
    /// Loads it, once. The first call's `variables` stand in for those that the environment lacks. The error is the dynamic
    /// linker's.
    pub fn load(variables: &[(&str, String)]) -> Result<&'static Self, String> {
        static LIBRARY: OnceLock<Result<Library, String>> = OnceLock::new();
        LIBRARY.get_or_init(|| setting_up(|| Self::open(variables))).as_ref().map_err(String::clone)
    }

    fn open(variables: &[(&str, String)]) -> Result<Self, String> {
        let earlier = variables::loaded_objects();
        // SAFETY: the names end in a zero, and each symbol has the type that its version gives it.
        unsafe {
            let found = |it: *mut c_void| if it.is_null() { Err(text(libc::dlerror())) } else { Ok(it) };
            let handle = found(libc::dlopen(c"libfabric.so.1".as_ptr(), libc::RTLD_NOW | libc::RTLD_LOCAL))?;
            let symbol =
                |name: &CStr, version: &CStr| found(libc::dlvsym(handle, name.as_ptr(), version.as_ptr()));
            let inside = symbol(c"fi_version", c"FABRIC_1.0")?.addr();
            super::sockets::guard(inside);
            variables::offer(variables, inside, &earlier);
            Ok(Self {
                getinfo: mem::transmute::<*mut c_void, abi::GetInfo>(symbol(c"fi_getinfo", c"FABRIC_1.3")?),
                dupinfo: mem::transmute::<*mut c_void, abi::DupInfo>(symbol(c"fi_dupinfo", c"FABRIC_1.3")?),
                freeinfo: mem::transmute::<*mut c_void, abi::FreeInfo>(symbol(
                    c"fi_freeinfo",
                    c"FABRIC_1.3",
                )?),
                fabric: mem::transmute::<*mut c_void, abi::OpenFabric>(symbol(c"fi_fabric", c"FABRIC_1.1")?),
                version: mem::transmute::<*mut c_void, abi::Version>(symbol(c"fi_version", c"FABRIC_1.0")?)(),
            })
        }
    }

    /// Its major and minor version.
    pub fn version(&self) -> (u32, u32) {
        (self.version >> 16, self.version & 0xffff)
    }

    /// Each device on which the provider of this name meets the `needs`. The best comes first.
    pub fn providers(&'static self, name: &str, needs: Needs) -> Vec<Provider> {
        let (Ok(name), Some(hints)) = (CString::new(name), self.copy(ptr::null())) else { return Vec::new() };
        let mut list = ptr::null_mut();
        // SAFETY: a new description has all its parts, and owns its strings. The list is read before it is freed.
        unsafe {
            let wanted = hints.info.as_ptr();
            (*wanted).caps = abi::FI_TAGGED
                | if needs.is_remote { abi::FI_REMOTE_COMM } else { 0 }
                | if needs.has_reads { abi::FI_RMA } else { 0 };
            (*wanted).mode = abi::FI_CONTEXT | abi::FI_CONTEXT2;
            (*(*wanted).ep_attr).r#type = abi::FI_EP_RDM;
            (*(*wanted).tx_attr).msg_order = abi::FI_ORDER_SAS;
            (*(*wanted).rx_attr).msg_order = abi::FI_ORDER_SAS;
            (*(*wanted).fabric_attr).prov_name = libc::strdup(name.as_ptr());
            let domain = (*wanted).domain_attr;
            (*domain).threading = abi::FI_THREAD_DOMAIN;
            (*domain).resource_mgmt = abi::FI_RM_ENABLED;
            (*domain).mr_mode = abi::FI_MR_LOCAL
                | abi::FI_MR_VIRT_ADDR
                | abi::FI_MR_ALLOCATED
                | abi::FI_MR_PROV_KEY
                | abi::FI_MR_ENDPOINT;
            let api = self.version.clamp(OLDEST_API, NEWEST_API);
            if setting_up(|| (self.getinfo)(api, ptr::null(), ptr::null(), 0, wanted, &raw mut list)) != 0 {
                return Vec::new();
            }
            let entries = std::iter::successors(NonNull::new(list), |it| NonNull::new(it.as_ref().next));
            let providers = entries.filter_map(|entry| self.copy(entry.as_ptr())).collect();
            (self.freeinfo)(list);
            providers
        }
    }

    /// A copy of one of the library's descriptions, or a blank one for null.
    fn copy(&'static self, info: *const Info) -> Option<Provider> {
        // SAFETY: both callers pass what the library has made, or null.
        NonNull::new(unsafe { (self.dupinfo)(info) }).map(|info| Provider { library: self, info })
    }
}

/// A provider on one device.
pub struct Provider {
    pub(super) library: &'static Library,
    pub(super) info: NonNull<Info>,
}

// SAFETY: the description is plain memory, which this handle alone reaches.
unsafe impl Send for Provider {}

impl Provider {
    /// Its name with any layer above it, such as `verbs;ofi_rxm`.
    pub fn name(&self) -> String {
        // SAFETY: a description has all its parts.
        unsafe { text((*self.info.as_ref().fabric_attr).prov_name) }
    }

    /// The name of the device, such as `mlx5_0`.
    pub fn device(&self) -> String {
        // SAFETY: as above.
        unsafe { text((*self.info.as_ref().domain_attr).name) }
    }

    /// The longest message that may be [injected](super::Domain::inject).
    pub fn inject_bytes(&self) -> usize {
        // SAFETY: as above.
        unsafe { (*self.info.as_ref().tx_attr).inject_size }
    }

    /// Where the device is on the PCI bus, as Linux writes that, if the provider says.
    pub fn pci_address(&self) -> Option<String> {
        // SAFETY: each pointer is null, or the description owns what it points to.
        let bus = unsafe { self.info.as_ref().nic.as_ref()?.bus_attr.as_ref()? };
        let abi::BusAttr { bus_type, domain_id, bus_id, device_id, function_id } = *bus;
        (bus_type == abi::FI_BUS_PCI)
            .then(|| format!("{domain_id:04x}:{bus_id:02x}:{device_id:02x}.{function_id:x}"))
    }

    /// The IP address of the device, if the provider goes by those.
    pub fn ip(&self) -> Option<IpAddr> {
        // SAFETY: the description owns an address of the length that it gives.
        let (format, address) = unsafe {
            let info = self.info.as_ref();
            (
                info.addr_format,
                slice::from_raw_parts(NonNull::new(info.src_addr.cast_mut())?.as_ptr(), info.src_addrlen),
            )
        };
        match format {
            abi::FI_SOCKADDR_IN => Some(
                (*address.get(mem::offset_of!(libc::sockaddr_in, sin_addr)..)?.first_chunk::<4>()?).into(),
            ),
            abi::FI_SOCKADDR_IN6 => Some(
                (*address.get(mem::offset_of!(libc::sockaddr_in6, sin6_addr)..)?.first_chunk::<16>()?).into(),
            ),
            _ => None,
        }
    }
}

impl Drop for Provider {
    fn drop(&mut self) {
        // SAFETY: the library made it, and this is its last use.
        unsafe { (self.library.freeinfo)(self.info.as_ptr()) }
    }
}

/// # Safety
/// `start` is null, or a string that ends in a zero.
unsafe fn text(start: *const c_char) -> String {
    if start.is_null() {
        String::new()
    } else {
        // SAFETY: the caller's promise.
        unsafe { CStr::from_ptr(start) }.to_string_lossy().into_owned()
    }
}
