//! The units of a program that goes on running, by way of the calls that gfortran makes for `INQUIRE`, `CLOSE` and the like.
//!
//! Nothing lists the units, so the runtime is asked about each file that the process has open.

use std::ffi::{CStr, OsStr, c_char, c_int, c_void};
use std::sync::mpsc;
use std::{io, mem, ptr};

use crate::limits::{UNIT_PROBE_STACK_BYTES, UNIT_TIMEOUT};
use crate::open_files::{self, OpenFile};
use crate::process::spawn_library_thread;

const HAS_IOSTAT: c_int = 1 << 5;
const HAS_NUMBER: c_int = 1 << 9;
const HAS_FILE: c_int = 1 << 14;
const OPEN_HAS_FILE: c_int = 1 << 8;
const NO_UNIT: c_int = -1;
/// The units that a process starts with for output, and their descriptors.
const OUTPUT_UNITS: [(c_int, c_int); 2] = [(0, libc::STDERR_FILENO), (6, libc::STDOUT_FILENO)];

/// `st_parameter_common`, which is part of libgfortran's ABI. A statement reads only those further fields that its flags name.
#[repr(C)]
struct Common {
    flags: c_int,
    unit: c_int,
    source_file: *const c_char,
    line_and_message: [usize; 3],
    iostat: *mut c_int,
}

impl Common {
    fn new(flags: c_int, unit: c_int, iostat: *mut c_int) -> Self {
        Self {
            flags: HAS_IOSTAT | flags,
            unit,
            source_file: c"Shoal".as_ptr(),
            line_and_message: [0; 3],
            iostat,
        }
    }
}

/// The start of `st_parameter_open`.
#[repr(C)]
struct OpenParameters {
    common: Common,
    record_length: i64,
    file_bytes: usize,
    file: *const u8,
}

/// The start of `st_parameter_inquire`.
#[repr(C)]
struct Parameters {
    common: Common,
    exist_and_opened: [usize; 2],
    number: *mut c_int,
    named_to_position: [usize; 4],
    file: *const u8,
    file_bytes: usize,
}

type Statement = unsafe extern "C" fn(*mut Parameters);
type Open = unsafe extern "C" fn(*mut OpenParameters);
type DescriptorOf = unsafe extern "C" fn(unit: &c_int) -> c_int;
type Tell = unsafe extern "C" fn(unit: &c_int) -> i64;
type Seek = unsafe extern "C" fn(unit: &c_int, offset: &i64, whence: &c_int, status: &mut c_int);

/// A unit, and the inode of the file that it is connected to.
pub type Connection = (c_int, u64);

/// gfortran's runtime.
#[derive(Clone, Copy)]
pub struct Units {
    inquire: Statement,
    flush: Statement,
    close: Statement,
    rewind: Statement,
    /// A static runtime may lack these two.
    open: Option<Open>,
    descriptor_of: Option<DescriptorOf>,
    tell: Tell,
    seek: Seek,
}

/// Carries out a statement on a unit, or else asks for the unit of a file.
fn execute(statement: Statement, unit: c_int, file: Option<&str>) -> io::Result<c_int> {
    let (mut iostat, mut number) = (0, NO_UNIT);
    // SAFETY: zeroes are valid in all fields, and the flags name only those that are set.
    unsafe {
        statement(&mut Parameters {
            common: Common::new(file.map_or(0, |_| HAS_NUMBER | HAS_FILE), unit, &mut iostat),
            number: &mut number,
            file: file.map_or(ptr::null(), str::as_ptr),
            file_bytes: file.map_or(0, str::len),
            ..mem::zeroed()
        });
    }
    if iostat == 0 { Ok(number) } else { Err(io::Error::from_raw_os_error(iostat)) }
}

impl Units {
    /// `None` if the process has no such runtime, or hides it.
    pub fn find() -> Option<Self> {
        // SAFETY: the symbols are functions of these types.
        unsafe {
            let find =
                |name: &CStr| Some(libc::dlsym(libc::RTLD_DEFAULT, name.as_ptr())).filter(|it| !it.is_null());
            let statement = |name| find(name).map(|it| mem::transmute::<*mut c_void, Statement>(it));
            Some(Self {
                inquire: statement(c"_gfortran_st_inquire")?,
                flush: statement(c"_gfortran_st_flush")?,
                close: statement(c"_gfortran_st_close")?,
                rewind: statement(c"_gfortran_st_rewind")?,
                open: find(c"_gfortran_st_open").map(|it| mem::transmute::<*mut c_void, Open>(it)),
                descriptor_of: find(c"_gfortran_fnum_i4")
                    .map(|it| mem::transmute::<*mut c_void, DescriptorOf>(it)),
                tell: mem::transmute::<*mut c_void, Tell>(find(c"_gfortran_ftell")?),
                seek: mem::transmute::<*mut c_void, Seek>(find(c"_gfortran_fseek_sub")?),
            })
        }
    }

    pub(crate) fn tell(self, file: &OpenFile) -> Option<i64> {
        // SAFETY: the unit is connected.
        self.unit_of(file).map(|unit| unsafe { (self.tell)(&unit) })
    }

    pub(crate) fn seek(self, file: &OpenFile, offset: i64) -> io::Result<()> {
        // Only rewinding forgets that the end was met. It is refused for direct access, which needs no position.
        let Some(unit) = self.unit_of(file).filter(|&unit| execute(self.rewind, unit, None).is_ok()) else {
            return Ok(());
        };
        // SAFETY: the unit is connected.
        unsafe { (self.seek)(&unit, &offset, &libc::SEEK_SET, &mut 0) };
        if self.tell(file) == Some(offset) {
            Ok(())
        } else {
            Err(io::Error::other(format!("cannot rewind unit {unit}")))
        }
    }

    fn unit_named(self, name: &str) -> Option<c_int> {
        execute(self.inquire, 0, Some(name)).ok().filter(|&unit| unit != NO_UNIT)
    }

    fn unit_of(self, file: &OpenFile) -> Option<c_int> {
        self.unit_named(&format!("/proc/thread-self/fd/{}", file.descriptor))
    }

    pub(crate) fn flush(self, file: &OpenFile) -> io::Result<()> {
        // After `2>&1` the file has both standard units, and the runtime names only one.
        let standard = OUTPUT_UNITS.iter().find(|it| it.1 == file.descriptor).map(|it| it.0);
        standard.into_iter().chain(self.unit_of(file)).try_for_each(|unit| {
            // SAFETY: it is this thread's own.
            unsafe { *libc::__errno_location() = 0 };
            // The statement's status says only whether the unit is connected. Only `errno` shows a failed write.
            let is_connected = execute(self.flush, unit, None).is_ok();
            let cause = io::Error::last_os_error();
            if is_connected && !matches!(cause.raw_os_error(), Some(0 | libc::EINTR)) {
                Err(cause)
            } else {
                Ok(())
            }
        })
    }

    /// Connects a closed unit to a standard descriptor. Opening that by name would fail for a socket, and overwrite a file.
    fn connect(self, unit: c_int, descriptor: c_int) -> io::Result<()> {
        // The runtime neither buffers nor truncates a device. A program's own `OPEN` of the same one would change nothing.
        const DEVICE: &str = "/dev/zero";
        let Some((open, descriptor_of)) = self.open.zip(self.descriptor_of) else {
            return Err(io::Error::other("it cannot be opened again; link the program with this mpifort"));
        };
        let mut iostat = 0;
        let common = Common::new(OPEN_HAS_FILE, unit, &mut iostat);
        // SAFETY: the flags name only fields that are set. If it fails, the unit's descriptor is -1, which is refused.
        let own = unsafe {
            open(&mut OpenParameters {
                common,
                record_length: 0,
                file_bytes: DEVICE.len(),
                file: DEVICE.as_ptr(),
            });
            descriptor_of(&unit)
        };
        open_files::redirect(own, open_files::borrow(descriptor))
    }

    /// Whether `unit` is connected to the file that it gets if it is used without an `OPEN`.
    pub fn has_default_file(self, unit: c_int) -> bool {
        self.unit_named(&format!("fort.{unit}")) == Some(unit)
    }

    /// Those to regular files.
    pub fn connections(self) -> io::Result<Vec<Connection>> {
        let files = open_files::list(OsStr::new(""))?.into_iter();
        Ok(files.filter_map(|file| Some((self.unit_of(&file)?, file.inode))).collect())
    }

    /// Closes all connections but the `older`, and gives a standard output unit its stream back.
    /// Returns the units that had no default file.
    /// See [`sync_all`](open_files::sync_all) for `spared`.
    pub fn close_all_but(self, older: &[Connection], spared: &OsStr) -> io::Result<Vec<c_int>> {
        let mut closed = Vec::new();
        // A file may have several units, and any of them may be given for each of its descriptors.
        while let Some(unit) = open_files::list(spared)?.into_iter().find_map(|file| {
            let unit = self.unit_of(&file)?;
            (!older.contains(&(unit, file.inode))).then_some(unit)
        }) {
            if !self.has_default_file(unit) {
                closed.push(unit);
            }
            let standard =
                OUTPUT_UNITS.iter().find(|it| it.0 == unit && older.iter().all(|old| old.0 != unit));
            execute(self.close, unit, None)
                .and_then(|_| standard.map_or(Ok(()), |&(_, descriptor)| self.connect(unit, descriptor)))
                .map_err(|cause| io::Error::other(format!("cannot close unit {unit}: {cause}")))?;
        }
        Ok(closed)
    }

    /// Fails if a statement keeps its unit locked, as one does for good if a jump has left it.
    pub fn check_unlocked(self, spared: &OsStr) -> io::Result<()> {
        let (files, (sender, receiver)) = (open_files::list(spared)?, mpsc::channel());
        spawn_library_thread("shoal-units", UNIT_PROBE_STACK_BYTES, move || {
            for (unit, _) in OUTPUT_UNITS {
                let _ = execute(self.inquire, unit, None);
            }
            for file in &files {
                self.unit_of(file);
            }
            let _ = sender.send(());
        })?;
        receiver.recv_timeout(UNIT_TIMEOUT).map_err(|_| {
            io::Error::other(
                "a fault has left a Fortran I/O statement unfinished; call MPI before such a statement, and not in its list",
            )
        })
    }
}
