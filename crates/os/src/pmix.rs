//! The few calls of a PMIx client that start-up needs. Their types have not changed since OpenPMIx 3. Any of them may block.

use std::ffi::{CStr, CString, c_char, c_int};
use std::path::Path;
use std::{io, ptr};

/// The rank that stands for the whole job.
pub const WILDCARD: u32 = u32::MAX - 1;

const BOOL: u16 = 1;
const STRING: u16 = 3;
const UINT32: u16 = 14;
const GLOBAL: u8 = 3;

/// `pmix_proc_t`
#[derive(Clone, Copy)]
#[repr(C)]
struct Process {
    namespace: [u8; 256],
    rank: u32,
}

/// `pmix_value_t`, whose data is a union.
#[repr(C)]
struct Value {
    kind: u16,
    data: [usize; 3],
}

/// `pmix_info_t`
#[repr(C)]
struct Info {
    key: [u8; 512],
    flags: u32,
    value: Value,
}

impl Info {
    fn flag(name: &str) -> Self {
        let mut key = [0; 512];
        key[..name.len()].copy_from_slice(name.as_bytes());
        Self { key, flags: 0, value: Value { kind: BOOL, data: [1, 0, 0] } }
    }
}

crate::library::functions!(Functions {
    fn PMIx_Init(*mut Process, *const Info, usize) -> c_int;
    fn PMIx_Finalize(*const Info, usize) -> c_int;
    fn PMIx_Put(u8, *const c_char, *mut Value) -> c_int;
    fn PMIx_Commit() -> c_int;
    fn PMIx_Fence(*const Process, usize, *const Info, usize) -> c_int;
    fn PMIx_Get(*const Process, *const c_char, *const Info, usize, *mut *mut Value) -> c_int;
    fn PMIx_Abort(c_int, *const c_char, *const Process, usize) -> c_int;
    fn PMIx_Error_string(c_int) -> *const c_char;
});

/// A process's connection to its launcher's PMIx server.
#[derive(Clone, Copy)]
pub struct Session {
    functions: Functions,
    me: Process,
}

impl Session {
    /// Loads `libpmix`, and connects. The library starts a thread, which has this one's mask of signals.
    pub fn open(libpmix: &Path) -> io::Result<Self> {
        // SAFETY: the declarations follow pmix.h.
        let functions = unsafe { Functions::load(libpmix) }?;
        let mut session = Self { functions, me: Process { namespace: [0; 256], rank: 0 } };
        // SAFETY: it fills in the process.
        let status = unsafe { (functions.PMIx_Init)(&mut session.me, ptr::null(), 0) };
        session.check("PMIx_Init", status).map(|()| session)
    }

    /// This process's number in the job.
    pub fn rank(&self) -> u32 {
        self.me.rank
    }

    /// The job's name.
    pub fn namespace(&self) -> String {
        CStr::from_bytes_until_nul(&self.me.namespace).unwrap_or_default().to_string_lossy().into()
    }

    /// Stores a value, which all can get after the next fence.
    pub fn put(&self, key: &str, text: &str) -> io::Result<()> {
        let (key, text) = (CString::new(key)?, CString::new(text)?);
        let mut value = Value { kind: STRING, data: [text.as_ptr().expose_provenance(), 0, 0] };
        // SAFETY: it copies both texts.
        self.check("PMIx_Put", unsafe { (self.functions.PMIx_Put)(GLOBAL, key.as_ptr(), &mut value) })
    }

    /// Waits for every process, and brings all that they have put to this node.
    pub fn fence(&self) -> io::Result<()> {
        // SAFETY: no list of processes means the whole job.
        unsafe {
            self.check("PMIx_Commit", (self.functions.PMIx_Commit)())?;
            self.check(
                "PMIx_Fence",
                (self.functions.PMIx_Fence)(ptr::null(), 0, &Info::flag("pmix.collect"), 1),
            )
        }
    }

    /// A text, or a number as text, that this node already has of `rank`.
    pub fn get(&self, rank: u32, key: &str) -> io::Result<String> {
        let (owner, name, mut value) = (Process { rank, ..self.me }, CString::new(key)?, ptr::null_mut());
        // SAFETY: on success there is a value whose kind says what its union holds. It and its text are the caller's to free.
        unsafe {
            let status = (self.functions.PMIx_Get)(
                &owner,
                name.as_ptr(),
                &Info::flag("pmix.immediate"),
                1,
                &mut value,
            );
            self.check(&format!("PMIx_Get of {key}"), status)?;
            let data = &raw const (*value).data;
            let text = match (*value).kind {
                UINT32 => Some(data.cast::<u32>().read().to_string()),
                STRING => ptr::NonNull::new(data.cast::<*mut c_char>().read()).map(|text| {
                    let copy = CStr::from_ptr(text.as_ptr()).to_string_lossy().into_owned();
                    libc::free(text.as_ptr().cast());
                    copy
                }),
                _ => None,
            };
            libc::free(value.cast());
            text.ok_or_else(|| io::Error::other(format!("PMIx has neither a text nor a number for {key}")))
        }
    }

    /// Asks the launcher to end the whole job.
    pub fn abort(&self, status: i32) -> io::Result<()> {
        // SAFETY: no list of processes means the whole job.
        self.check("PMIx_Abort", unsafe {
            (self.functions.PMIx_Abort)(status, c"MPI_Abort".as_ptr(), ptr::null(), 0)
        })
    }

    /// Disconnects, and ends the library's thread. Any later call fails.
    pub fn close(&self) -> io::Result<()> {
        // SAFETY: it needs no options.
        self.check("PMIx_Finalize", unsafe { (self.functions.PMIx_Finalize)(ptr::null(), 0) })
    }

    fn check(&self, call: &str, status: c_int) -> io::Result<()> {
        if status == 0 {
            return Ok(());
        }
        // SAFETY: it returns a static text for any status.
        let name = unsafe { CStr::from_ptr((self.functions.PMIx_Error_string)(status)) };
        Err(io::Error::other(format!("{call} failed with {}", name.to_string_lossy())))
    }
}
