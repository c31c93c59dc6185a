//! Views and file pointers.

use std::cell::Cell;
use std::ffi::c_int;

use shoal_io::{Representation, View, Whence};

use super::{get, get_for_collective, hints, unsigned};
use crate::abi::*;
use crate::datatype::query::Span;
use crate::datatype::{self, Saved};
use crate::error::{Result, fail};
use crate::guard::lock;

const REPRESENTATIONS: [(&str, Representation); 3] = [
    ("native", Representation::Native),
    ("internal", Representation::Native),
    ("external32", Representation::External32),
];

/// A view as the program gave it, for `MPI_File_get_view`.
pub(super) struct Described {
    displacement: u64,
    etype: Saved,
    filetype: Saved,
    representation: &'static str,
}

impl Described {
    pub fn of_new_file() -> Result<Self> {
        Ok(Self {
            displacement: 0,
            etype: Saved::new(BYTE)?,
            filetype: Saved::new(BYTE)?,
            representation: "native",
        })
    }
}

pub fn file_set_view(
    file: File,
    displacement: Offset,
    etype: Datatype,
    filetype: Datatype,
    name: Text,
    info: Info,
) -> Result {
    let file = get_for_collective(file)?;
    let check = || {
        let displacement = match displacement {
            // MPI_DISPLACEMENT_CURRENT
            -1 if file.access_mode & MODE_SEQUENTIAL != 0 => None,
            _ => Some(unsigned(displacement, "displacement")?),
        };
        let name = name.read()?;
        let Some((name, representation)) =
            REPRESENTATIONS.into_iter().find(|known| known.0.eq_ignore_ascii_case(&name))
        else {
            fail!(
                ERR_UNSUPPORTED_DATAREP,
                "the representation {name:?} is not native, internal or external32"
            );
        };
        let is_writable = file.access_mode & MODE_RDONLY == 0;
        let view =
            View::new(datatype::typemap(etype)?, datatype::typemap(filetype)?, representation, is_writable)?;
        let (etype, filetype) = (Saved::new(etype)?, Saved::new(filetype)?);
        Ok((
            displacement,
            view,
            hints::read(info)?,
            Described { displacement: 0, etype, filetype, representation: name },
        ))
    };
    let (displacement, view, hints, described) = file.or_decline(check())?;
    let displacement = file.raw.set_view(displacement, view, hints)?;
    *lock(&file.view) = Described { displacement, ..described };
    Ok(())
}

pub fn file_get_view(
    file: File,
    displacement: &Cell<Offset>,
    etype: &Cell<Datatype>,
    filetype: &Cell<Datatype>,
    representation: Text,
) -> Result {
    let view = lock(&get(file)?.view);
    representation.store(view.representation.as_bytes(), MAX_DATAREP_STRING as usize)?;
    displacement.set(view.displacement as Offset);
    etype.set(view.etype.new_handle()?);
    filetype.set(view.filetype.new_handle()?);
    Ok(())
}

pub fn file_get_type_extent<S: Span>(file: File, datatype: Datatype, extent: &Cell<S>) -> Result {
    let stored = get(file)?.raw.representation().lay_out(datatype::typemap(datatype)?);
    extent.set(S::of(stored.extent_bytes()));
    Ok(())
}

pub fn file_get_byte_offset(file: File, etypes: Offset, bytes: &Cell<Offset>) -> Result {
    bytes.set(get(file)?.raw.byte_offset(unsigned(etypes, "offset")?)? as Offset);
    Ok(())
}

pub fn file_get_position(file: File, etypes: &Cell<Offset>) -> Result {
    etypes.set(get(file)?.raw.pointer()? as Offset);
    Ok(())
}

pub fn file_get_position_shared(file: File, etypes: &Cell<Offset>) -> Result {
    etypes.set(get(file)?.raw.shared_pointer()? as Offset);
    Ok(())
}

pub fn file_seek(file: File, etypes: Offset, origin: c_int) -> Result {
    Ok(get(file)?.raw.seek(etypes, whence(origin)?)?)
}

pub fn file_seek_shared(file: File, etypes: Offset, origin: c_int) -> Result {
    let file = get_for_collective(file)?;
    Ok(file.raw.seek_shared(etypes, file.or_decline(whence(origin))?)?)
}

fn whence(origin: c_int) -> Result<Whence> {
    match origin {
        SEEK_SET => Ok(Whence::Start),
        SEEK_CUR => Ok(Whence::Current),
        SEEK_END => Ok(Whence::End),
        _ => fail!(ERR_ARG, "{origin} is not MPI_SEEK_SET, MPI_SEEK_CUR or MPI_SEEK_END"),
    }
}
