//! Which buffers gfortran passes wrongly, of those that the library cannot see to be wrong. `tests/fortran/matrix` tries each.

use crate::buffer::{Buffer, Origin};
use crate::tree::Call;

const USE_MPI: &str = "Use mpi, with this procedure in any list after only:, or copy it to an array";
const COPY_IT: &str = "Copy it to a variable";

/// Up to this version of gfortran, the library can refuse just those arrays of `class(*)` that may hold strings.
const LAST_TO_SHOW_UNLIMITED_STRINGS: u32 = 12;

/// Later versions of gfortran copy the unit of a section's strides from its allocatable array.
const LAST_TO_SET_A_SECTIONS_UNIT: u32 = 12;

/// Earlier versions of gfortran have more faults in their own descriptors, and many in C's.
pub const FIRST_WITH_MENDED_DESCRIPTORS: u32 = 12;

impl Call {
    pub fn errors(&self, version: u32) -> impl Iterator<Item = String> {
        self.buffers.iter().zip(self.procedure.buffers).filter_map(move |(buffer, &(at, is_written))| {
            let (caller, name, place) = (&self.caller, self.procedure.name, at + 1);
            let (what, remedy) = match buffer {
                Ok(buffer) if self.mended.contains(&at) => {
                    self.fault(&Buffer { is_allocatable: false, is_whole_allocatable: false, ..*buffer }, is_written, version)?
                }
                Ok(buffer) => self.fault(buffer, is_written, version)?,
                Err(text) => (&*format!("which Shoal cannot make out in the parse tree: {text}"), COPY_IT),
            };
            Some(format!("in {caller}, gfortran may pass {name} the wrong elements for argument {place}, {what}. {remedy}."))
        })
    }

    /// What the buffer is, and what to do about it.
    fn fault(&self, it: &Buffer, is_written: bool, version: u32) -> Option<(&'static str, &'static str)> {
        let (is_bare, is_kept) = (!self.procedure.has_interface, self.procedure.keeps_addresses);
        let is_described_badly = !is_bare && version < FIRST_WITH_MENDED_DESCRIPTORS;
        let name = it.name.unwrap_or_default();
        Some(if self.is_under_unset_name {
            (
                "since it never sets an associate name of this construct",
                "Leave out the parentheses round the selector",
            )
        } else if it.is_misplaced {
            (
                "a section of an array of character(:)",
                "Pass its first element, or give the array a fixed length",
            )
        } else if it.is_address && !is_bare {
            ("which is passed by %VAL or %REF", "Make a pointer of it with c_f_pointer")
        } else if it.is_transposed && it.is_parts {
            ("the transpose of a part of each element", COPY_IT)
        } else if it.is_unlimited_section && version > LAST_TO_SHOW_UNLIMITED_STRINGS {
            ("a section of an array of class(*), which may hold strings", "Use select type")
        } else if is_described_badly && it.is_unlimited {
            ("an array of class(*)", "Use select type, or gfortran 12")
        } else if is_described_badly && it.is_literal_string {
            ("a constant string", COPY_IT)
        } else if is_described_badly && it.is_c_pointer && it.rank == 0 {
            ("a scalar of type(c_ptr)", "Pass an array of one")
        } else if name.drops_strides {
            ("an associate name for a polymorphic section with gaps", "Pass the section itself")
        } else if name.loses_length && !is_bare && it.rank > 0 {
            ("an associate name for an array of character(*)", "Pass the array itself")
        } else if name.hides_pointer && self.may_point_to_parts {
            (
                "an associate name for a pointer that may point to a part of each element",
                "Pass the pointer itself",
            )
        } else if is_bare && it.is_class && it.rank > 0 {
            ("a polymorphic array", "Use select type")
        } else if is_bare && name.hides_gaps {
            ("an associate name that may have gaps", USE_MPI)
        } else if it.origin == Origin::Temporary && (is_kept || is_written)
            || it.origin == Origin::Value && is_kept
        {
            ("of which it makes a temporary copy", COPY_IT)
        } else if it.has_vector_subscript && (is_kept || is_written) && (is_bare || it.name.is_some()) {
            ("a section with a vector subscript, of which it makes a temporary copy", COPY_IT)
        } else if is_bare && is_kept && it.is_parts {
            ("a part of each element, of which it makes a temporary copy", USE_MPI)
        } else if self.has_c_descriptors && !suits_c_descriptors(it, version) {
            ("which a C descriptor cannot describe", COPY_IT)
        } else if !is_bare && !self.has_c_descriptors && it.is_pointer && it.rank == 0 {
            ("a scalar that a function points to", "Pass a pointer that has been set to it")
        } else {
            return None;
        })
    }

    /// Whether a valid buffer may be refused, or a wrong kind go unseen, if it comes with gfortran's own descriptor.
    pub fn needs_c_descriptors(&self) -> bool {
        let needs = |it: &Buffer| {
            let looks_copied = it.is_parts || it.keeps_bounds;
            it.is_pointer && !it.is_section
                || it.is_c_pointer && it.rank == 0
                || self.procedure.keeps_addresses && looks_copied
        };
        self.procedure.has_interface
            && (self.buffers.iter().flatten().any(needs) || self.may_hide_its_format())
    }

    pub fn keeps_bare_address(&self) -> bool {
        !self.procedure.has_interface && self.procedure.keeps_addresses
    }
}

/// The library believes a C descriptor, since a wrong one looks like any other.
fn suits_c_descriptors(it: &Buffer, version: u32) -> bool {
    !(it.name.is_some()
        || it.is_handed_on
        || it.has_assumed_type && it.rank > 0
        || it.is_whole_allocatable
        || it.is_allocatable && version > LAST_TO_SET_A_SECTIONS_UNIT
        || it.is_transposed
        || it.is_polymorphic
        || it.has_deferred_length
        || it.has_awkward_parts
        || it.has_vector_subscript
        || it.is_pointer && it.is_section
        || it.origin == Origin::Constant && it.rank > 0)
}

#[cfg(test)]
mod tests {
    #[test]
    fn after_gfortran_12_no_section_of_an_allocatable_array_gets_a_c_descriptor() {
        let tree = "procedure name = s
  symtree: 'mpi_send_ts' || symbol: 'mpi_send_ts'
    attributes: (PROCEDURE BIND(C) EXTERNAL SUBROUTINE)
  symtree: 'wet' || symbol: 'wet'
    attributes: (VARIABLE ALLOCATABLE DIMENSION)
    Array spec:(1 [0] AS_DEFERRED () () )
  code:
  CALL mpi_send_ts ((s:wet(1_8:4_8)))";
        let (calls, _) = crate::tree::read(tree, Default::default());
        assert_eq!([12, 13, 16].map(|version| calls[0].errors(version).count()), [0, 1, 1]);
    }

    #[test]
    fn gfortran_11_may_not_describe_what_only_later_ones_get_right() {
        let tree = "procedure name = s
  symtree: 'd' || symbol: 'd'
    type spec : (CLASS __class__STAR_1_0t)
  symtree: '__class__STAR_1_0t' || symbol: '__class__STAR_1_0t'
    (_data (DERIVED STAR) POINTER DIMENSION (1 [0] AS_ASSUMED_SHAPE 1 () ) PRIVATE)
  symtree: 'a' || symbol: 'a'
    type spec : (DERIVED c_ptr)
  code:
  CALL mpi_send_ts ((s:d))
  CALL mpi_send_ts (('salt'))
  CALL mpi_send_ts ((s:a))";
        let (calls, _) = crate::tree::read(tree, Default::default());
        let errors = |version| calls.iter().flat_map(|it| it.errors(version)).count();
        assert_eq!([11, 12].map(errors), [3, 0]);
    }
}
