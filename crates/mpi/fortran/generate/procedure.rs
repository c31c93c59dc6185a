//! Which calls Fortran has, and under what names and with what arguments.

use crate::table::{Call, Kind, Parameter, Shape, Signature, Table, prefixed};

/// `mpif.h` has the same handles and arguments as `use mpi`.
#[derive(Clone, Copy, PartialEq)]
pub enum Binding {
    Mpi,
    F08,
}

/// The calls of MPI-1 whose attribute values are default integers, not addresses.
const NARROW_ATTRIBUTES: [&str; 3] = ["Attr_get", "Attr_put", "Keyval_create"];
/// The other calls that were deprecated before `mpi_f08` came.
const NOT_IN_F08: [&str; 2] = ["Attr_delete", "Keyval_free"];

/// A call as one binding has it.
pub struct Procedure<'a> {
    pub call: &'a Call,
    pub binding: Binding,
    /// False for the twin that a program calls if it sees no interface. That gets only the addresses of buffers.
    pub has_interface: bool,
}

pub fn procedures(table: &Table, binding: Binding) -> impl Iterator<Item = Procedure<'_>> {
    table
        .calls
        .iter()
        .map(move |call| Procedure { call, binding, has_interface: true })
        .filter(Procedure::exists)
}

/// Those of both bindings, and the twins for calls without an interface.
pub fn all(table: &Table) -> impl Iterator<Item = Procedure<'_>> {
    let both = [Binding::Mpi, Binding::F08].into_iter().flat_map(|binding| procedures(table, binding));
    let twins = procedures(table, Binding::Mpi).filter(Procedure::takes_descriptors);
    both.chain(twins.map(|procedure| Procedure { has_interface: false, ..procedure }))
}

/// The handle types that Fortran has: all but those of the tools interface.
pub fn handle_types(table: &Table) -> impl Iterator<Item = &'static str> {
    table.handles.iter().map(|handle| handle.name).filter(|name| !name.starts_with("T_"))
}

pub fn is_handle(table: &Table, kind: &Kind) -> bool {
    handle_types(table).any(|name| name == kind.base)
}

/// The function of this crate that implements a call which C does not have.
pub fn own_function(call: &Call) -> Option<&str> {
    call.function.as_deref()?.strip_prefix("fortran/")
}

impl Procedure<'_> {
    pub fn signature(&self) -> &Signature {
        &self.call.signature
    }

    pub fn name(&self) -> &str {
        &self.signature().name
    }

    fn exists(&self) -> bool {
        let name = self.name();
        let only_in_c = name.starts_with("T_") || name.ends_with("_toint") || name.ends_with("_fromint");
        // Fortran has this as a form of `MPIX_Checkpoint_protect`.
        let only_in_c = only_in_c || name == "MPIX_Checkpoint_follow";
        let only_in_c = only_in_c || name.starts_with("MPIX_Adapter_");
        let is_old = self.has_narrow_attributes() || NOT_IN_F08.contains(&name);
        !only_in_c
            && match self.binding {
                Binding::Mpi => !name.ends_with("_c"),
                Binding::F08 => !is_old && own_function(self.call).is_none(),
            }
    }

    /// The name of the specific procedure, which the standard sets so that profilers can wrap it.
    /// Its `_fts` is cut to `_ts`, for the longest line of `mpif.h` to fit.
    pub fn specific_name(&self) -> String {
        let suffix = match self.binding {
            Binding::Mpi if self.takes_descriptors() => "_ts",
            Binding::Mpi => "",
            Binding::F08 if self.takes_descriptors() => "_f08ts",
            Binding::F08 => "_f08",
        };
        prefixed(self.name()) + suffix
    }

    /// Whether its buffers come with gfortran's descriptors. `src/section.rs` says why they are not C's.
    pub fn takes_descriptors(&self) -> bool {
        self.has_interface && self.has("buffer") && !self.is_about_booleans()
    }

    /// Whether it has a second form, for `src/c_descriptor.rs`. That would pass a string by a descriptor too.
    pub fn has_c_form(&self) -> bool {
        self.takes_descriptors() && !self.has("string")
    }

    pub fn buffers(&self) -> impl Iterator<Item = &Parameter> {
        self.arguments().filter(|parameter| parameter.kind.base == "buffer")
    }

    /// Whether it goes on moving data after it has returned.
    pub fn is_nonblocking(&self) -> bool {
        self.parameter("request").is_some()
            || self.name().contains("_begin")
            || self.name().contains("_protect")
            || self.has("Win")
    }

    /// Whether the address of a buffer is used after the call, so that a copy would not do.
    pub fn keeps_addresses(&self) -> bool {
        self.is_nonblocking() || !(self.has("Datatype") || self.has("Status"))
    }

    /// C takes their values as bytes of any size, and Fortran as default logicals.
    pub fn is_about_booleans(&self) -> bool {
        self.name().ends_with("_fortran_booleans")
    }

    /// Whether `use mpi` has a second form, `_cptr`, that gives the address as a `C_PTR`.
    pub fn has_cptr_form(&self) -> bool {
        self.binding == Binding::Mpi && self.parameter("baseptr").is_some()
    }

    /// The arguments before `ierror`.
    pub fn arguments(&self) -> impl Iterator<Item = &Parameter> {
        // Fortran's procedure for the resilient loop has no context.
        self.signature().parameters.iter().filter(|it| !self.is_command_line(it) && it.name != "context")
    }

    /// Fortran does not pass its command line.
    pub fn is_command_line(&self, parameter: &Parameter) -> bool {
        self.parameter("argc").is_some() && matches!(parameter.name, "argc" | "argv")
    }

    /// The name of the one datatype that describes this buffer, if it has one. It is the next among the parameters.
    pub fn datatype_of(&self, buffer: &str) -> Option<&str> {
        let is_packed = buffer == "inbuf" && self.name().starts_with("Unpack");
        let mut rest = self.signature().parameters.iter().skip_while(|it| it.name != buffer);
        let datatype = rest.find(|it| it.kind.base == "Datatype")?;
        (datatype.kind.shape == Shape::Scalar && !is_packed).then_some(datatype.name)
    }

    /// The count of this buffer's elements, or the list of them.
    pub fn count_of(&self, buffer: &str) -> Option<&Parameter> {
        let mut rest = self.signature().parameters.iter().skip_while(|it| it.name != buffer);
        rest.find(|it| it.name.trim_end_matches('s').ends_with("count"))
    }

    /// The name of a collective's buffer that may be in place.
    pub fn in_place_buffer(&self) -> Option<&'static str> {
        let (name, has) = (self.name().to_lowercase(), |name| self.parameter(name).is_some());
        if !has("sendbuf") || !has("recvbuf") || has("dest") || name.contains("neighbor") {
            None
        } else if name.contains("scatter") && has("root") {
            Some("recvbuf")
        } else {
            Some("sendbuf")
        }
    }

    /// The names for that buffer, its count and its type. It leaves out alltoallv and alltoallw, in which a rank that
    /// sends nothing may pass a null buffer and still receive.
    pub fn in_place_block(&self) -> Option<[&'static str; 3]> {
        match self.in_place_buffer().filter(|_| self.parameter("sdispls").is_none())? {
            "recvbuf" => Some(["recvbuf", "recvcount", "recvtype"]),
            _ => Some(["sendbuf", "sendcount", "sendtype"]),
        }
    }

    pub fn has_ierror(&self) -> bool {
        self.signature().result.is_none() && self.name() != "Pcontrol"
    }

    pub fn has_narrow_attributes(&self) -> bool {
        NARROW_ATTRIBUTES.contains(&self.name())
    }

    pub fn has(&self, base: &str) -> bool {
        self.signature().parameters.iter().any(|parameter| parameter.kind.base == base)
    }

    pub fn parameter(&self, name: &str) -> Option<&Parameter> {
        self.signature().parameters.iter().find(|parameter| parameter.name == name)
    }

    /// An argument's keyword. The table has C's names, and a few are not Fortran's.
    pub fn keyword(&self, parameter: &Parameter) -> &'static str {
        match parameter.name {
            "indx" => "index",
            "error" => "err",
            "dest" if self.name().starts_with("Precv_init") => "source",
            name => name,
        }
    }
}
