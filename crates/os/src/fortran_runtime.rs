//! The calls that gfortran makes for `INQUIRE`, `CLOSE` and the like, for a program that goes on running.

use std::ffi::{c_char, c_int};
use std::os::fd::RawFd;
use std::{io, mem, ptr};

use crate::exit::objects::{self, Listing, Object};
use crate::limits::{FORTRAN_UNITS, HIGH_FORTRAN_UNITS};
use crate::open_files;
use crate::unit_watch::Stream;

const HAS_IOSTAT: c_int = 1 << 5;
const HAS_NUMBER: c_int = 1 << 9;
const HAS_FILE: c_int = 1 << 14;
const HAS_ACCESS: c_int = 1 << 15;
const HAS_POSITION: c_int = 1 << 18;
const HAS_MORE_FLAGS: c_int = 1 << 31;
const MORE_HAS_SHARE: c_int = 1 << 9;
const OPEN_HAS_FILE: c_int = 1 << 8;
const READ_IS_LIST_DIRECTED: c_int = 1 << 7;
const READ_HAS_SIZE: c_int = 1 << 10;
const READ_HAS_FORMAT: c_int = 1 << 12;
const READ_HAS_ADVANCE: c_int = 1 << 13;
const READ_HAS_POSITION: c_int = 1 << 17;
const FIRST_NEW_UNIT: c_int = -10;
const INPUT_UNIT: c_int = 5;
const OPTION_CONFLICT: c_int = 5001;
const NO_UNIT: c_int = -1;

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
    rest: [usize; 40],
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
    access_bytes: usize,
    access: *mut u8,
    form_and_blank: [usize; 4],
    position: *mut u8,
    position_bytes: usize,
    action_to_convert: [[usize; 2]; 12],
    more_flags: c_int,
    asynchronous_to_stream: [usize; 15],
    share_bytes: usize,
    share: *mut u8,
}

/// `st_parameter_dt`, whose end is the runtime's own scratch space.
#[repr(C)]
struct ReadParameters {
    common: Common,
    record: i64,
    size: *mut i64,
    length_and_descriptor: [usize; 2],
    format: *const u8,
    format_bytes: usize,
    advance_bytes: usize,
    advance: *const u8,
    internal_unit_to_id: [usize; 5],
    position: i64,
    asynchronous_to_transfer: [usize; 15],
    unit_record: *mut UnitRecord,
    rest: [usize; 128],
}

/// The start of `gfc_unit`.
#[repr(C)]
pub(crate) struct UnitRecord {
    number: c_int,
    pub stream: *mut Stream,
}

type Read = unsafe extern "C" fn(*mut ReadParameters);
type Statement = unsafe extern "C" fn(*mut Parameters);
type Open = unsafe extern "C" fn(*mut OpenParameters);
type DescriptorOf = unsafe extern "C" fn(unit: &c_int) -> c_int;
type Tell = unsafe extern "C" fn(unit: &c_int) -> i64;
type Seek = unsafe extern "C" fn(unit: &c_int, offset: &i64, whence: &c_int, status: &mut c_int);

/// A copy of gfortran's runtime.
#[derive(Clone, Copy)]
pub(crate) struct Runtime {
    inquire: Statement,
    flush: Statement,
    close: Statement,
    rewind: Statement,
    /// A static runtime may lack these three.
    read: Option<[Read; 2]>,
    open: Option<Open>,
    descriptor_of: Option<DescriptorOf>,
    tell: Tell,
    seek: Seek,
}

/// Carries out a statement on a unit, or on a file. Only `INQUIRE` knows the flag that asks for the number.
fn execute(statement: Statement, unit: c_int, file: Option<&str>) -> io::Result<c_int> {
    let (mut iostat, mut number) = (0, NO_UNIT);
    // SAFETY: zeroes are valid in all fields, and the flags name only those that are set.
    unsafe {
        statement(&mut Parameters {
            common: Common::new(HAS_NUMBER | file.map_or(0, |_| HAS_FILE), unit, &mut iostat),
            number: &mut number,
            file: file.map_or(ptr::null(), str::as_ptr),
            file_bytes: file.map_or(0, str::len),
            ..mem::zeroed()
        });
    }
    if iostat == 0 { Ok(number) } else { Err(io::Error::from_raw_os_error(iostat)) }
}

impl Runtime {
    /// All that are loaded and not hidden. Python's packages may each bring their own.
    pub fn all() -> Vec<Self> {
        let mut all = Vec::new();
        objects::for_each(Listing::Locked, None, &mut |object| all.extend(Self::inside(object)));
        all
    }

    fn inside(object: &Object) -> Option<Self> {
        // SAFETY: the symbols are functions of these types.
        unsafe {
            let find = |name| object.function(name);
            let statement = |name| find(name).map(|it| mem::transmute::<usize, Statement>(it));
            Some(Self {
                inquire: statement(c"_gfortran_st_inquire")?,
                flush: statement(c"_gfortran_st_flush")?,
                close: statement(c"_gfortran_st_close")?,
                rewind: statement(c"_gfortran_st_rewind")?,
                read: find(c"_gfortran_st_read")
                    .zip(find(c"_gfortran_st_read_done"))
                    .map(|(begin, end)| [begin, end].map(|it| mem::transmute::<usize, Read>(it))),
                open: find(c"_gfortran_st_open").map(|it| mem::transmute::<usize, Open>(it)),
                descriptor_of: find(c"_gfortran_fnum_i4").map(|it| mem::transmute::<usize, DescriptorOf>(it)),
                tell: mem::transmute::<usize, Tell>(find(c"_gfortran_ftell")?),
                seek: mem::transmute::<usize, Seek>(find(c"_gfortran_fseek_sub")?),
            })
        }
    }

    /// The unit must be connected.
    pub fn tell(self, unit: c_int) -> i64 {
        // SAFETY: it only reads the number.
        unsafe { (self.tell)(&unit) }
    }

    pub fn seek(self, unit: c_int, offset: i64) -> io::Result<()> {
        // Only rewinding forgets that the end was met. It is refused for direct access, which needs no position.
        if execute(self.rewind, unit, None).is_err() {
            return Ok(());
        }
        self.set_stream_position(unit, offset);
        // SAFETY: the unit is connected.
        unsafe { (self.seek)(&unit, &offset, &libc::SEEK_SET, &mut 0) };
        if self.tell(unit) == offset {
            Ok(())
        } else {
            Err(io::Error::other(format!("cannot rewind unit {unit}")))
        }
    }

    /// A unit with stream access counts its position apart from its file's, and skips a seek to that count. Only `POS=` sets it.
    /// This reads no data. The runtime refuses the form that does not fit the unit, and both for other kinds of access.
    fn set_stream_position(self, unit: c_int, offset: i64) {
        let Some([begin, end]) = self.read else { return };
        let (format, advance) = ("()", "no");
        for form in [0, READ_HAS_FORMAT | READ_HAS_ADVANCE] {
            let mut iostat = 0;
            // SAFETY: zeroes are valid in all fields, and the flags name only those that are set.
            unsafe {
                let mut parameters = ReadParameters {
                    common: Common::new(READ_HAS_POSITION | form, unit, &mut iostat),
                    format: format.as_ptr(),
                    format_bytes: format.len(),
                    advance_bytes: advance.len(),
                    advance: advance.as_ptr(),
                    position: offset + 1,
                    ..mem::zeroed()
                };
                begin(&mut parameters);
                end(&mut parameters);
            }
        }
    }

    /// Lends the locked record of a connected unit, inside a `READ` that the runtime refuses for its `ADVANCE=` without a format.
    pub fn with_record<T>(
        self,
        unit: c_int,
        has_size: bool,
        act: impl FnOnce(*mut UnitRecord) -> T,
    ) -> Option<T> {
        self.refused_read(unit, if has_size { READ_HAS_SIZE } else { 0 }, "no", act).map(|(result, _)| result)
    }

    /// Whether a sequential unit refuses every read. Otherwise the form that fits it would get as far as the bad `ADVANCE=`.
    pub fn is_after_end(self, unit: c_int) -> bool {
        [0, READ_IS_LIST_DIRECTED]
            .into_iter()
            .all(|form| self.refused_read(unit, form, "?", drop) == Some(((), OPTION_CONFLICT)))
    }

    /// Also returns the statement's first error.
    fn refused_read<T>(
        self,
        unit: c_int,
        flags: c_int,
        advance: &str,
        act: impl FnOnce(*mut UnitRecord) -> T,
    ) -> Option<(T, c_int)> {
        let [begin, end] = self.read?;
        let (mut iostat, mut size) = (0, 0);
        // SAFETY: zeroes are valid in all fields, and the flags name only those that are set.
        unsafe {
            let mut parameters = ReadParameters {
                common: Common::new(READ_HAS_ADVANCE | flags, unit, &mut iostat),
                size: &mut size,
                advance_bytes: advance.len(),
                advance: advance.as_ptr(),
                ..mem::zeroed()
            };
            begin(&mut parameters);
            let record = parameters.unit_record;
            let result = (!record.is_null() && (*record).number == unit).then(|| act(record));
            end(&mut parameters);
            Some((result?, iostat))
        }
    }

    /// The start of the one answer that the flags ask for.
    fn ask(self, unit: c_int, flags: c_int, more_flags: c_int) -> [u8; 6] {
        let (mut iostat, mut answer) = (0, [0; 6]);
        let (bytes, start) = (answer.len(), answer.as_mut_ptr());
        // SAFETY: zeroes are valid in all fields, and the flags name only those that are set.
        unsafe {
            (self.inquire)(&mut Parameters {
                common: Common::new(flags | HAS_MORE_FLAGS, unit, &mut iostat),
                more_flags,
                access: start,
                access_bytes: bytes,
                position: start,
                position_bytes: bytes,
                share: start,
                share_bytes: bytes,
                ..mem::zeroed()
            });
        }
        answer
    }

    pub fn is_sequential(self, unit: c_int) -> bool {
        self.ask(unit, HAS_ACCESS, 0) == *b"SEQUEN"
    }

    fn has_input_ended(self) -> bool {
        // SAFETY: no unit of that number is left over from internal I/O.
        self.descriptor_of
            .is_some_and(|descriptor_of| unsafe { descriptor_of(&INPUT_UNIT) } == libc::STDIN_FILENO)
            && self.ask(INPUT_UNIT, HAS_POSITION, 0) == *b"APPEND"
    }

    pub fn rewind_input(self) {
        if self.has_input_ended() {
            let _ = execute(self.rewind, INPUT_UNIT, None);
        }
    }

    pub fn flush(self, unit: c_int) -> io::Result<()> {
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
    }

    pub fn close(self, unit: c_int) -> io::Result<()> {
        execute(self.close, unit, None).map(drop)
    }

    /// It waits for the unit's lock. One that is left over from internal I/O counts too.
    pub fn has(self, unit: c_int) -> bool {
        execute(self.inquire, unit, None).is_ok_and(|number| number != NO_UNIT)
    }

    /// Any of those that the file has.
    pub fn unit_named(self, name: &str) -> Option<c_int> {
        execute(self.inquire, 0, Some(name)).ok().filter(|&unit| unit != NO_UNIT)
    }

    pub fn unit_of(self, descriptor: RawFd) -> Option<c_int> {
        let of_same_file = self.unit_named(&format!("/proc/thread-self/fd/{descriptor}"))?;
        let Some(descriptor_of) = self.descriptor_of else { return Some(of_same_file) };
        // SAFETY: it crashes only for a unit that is left over from internal I/O, and is given none.
        let is_it = |unit: &c_int| unsafe { descriptor_of(unit) } == descriptor;
        let new_units =
            (FORTRAN_UNITS.start..=FIRST_NEW_UNIT).rev().filter(|&unit| self.has_shared_file(unit));
        [of_same_file, 0, 5, 6].into_iter().chain(new_units).chain(0..HIGH_FORTRAN_UNITS).find(is_it)
    }

    /// What internal I/O leaves over looks like a unit of `NEWUNIT=`. But it was never opened, so its `SHARE` is still `DENYRW`.
    fn has_shared_file(self, unit: c_int) -> bool {
        matches!(&self.ask(unit, 0, MORE_HAS_SHARE), b"NODENY" | b"DENYNO")
    }

    /// Connects the unit to a device, which the runtime neither buffers nor truncates.
    fn open_device(self, unit: c_int) -> Option<()> {
        // A program's own `OPEN` of the same one would change nothing.
        const DEVICE: &str = "/dev/zero";
        let mut iostat = 0;
        // SAFETY: the flags name only fields that are set.
        unsafe {
            self.open?(&mut OpenParameters {
                common: Common::new(OPEN_HAS_FILE, unit, &mut iostat),
                file_bytes: DEVICE.len(),
                file: DEVICE.as_ptr(),
                ..mem::zeroed()
            });
        }
        (iostat == 0).then_some(())
    }

    /// Connects a closed unit to a standard descriptor. Opening that by name would fail for a socket, and overwrite a file.
    pub fn connect(self, unit: c_int, descriptor: RawFd) -> io::Result<()> {
        let Some(descriptor_of) = self.open_device(unit).and(self.descriptor_of) else {
            return Err(io::Error::other("it cannot be opened again; link the program with this mpifort"));
        };
        // SAFETY: the unit is connected.
        open_files::redirect(unsafe { descriptor_of(&unit) }, open_files::borrow(descriptor))
    }
}
