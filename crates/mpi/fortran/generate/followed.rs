//! Writes `MPIX_Checkpoint_protect(name, array)`, for allocatable and pointer arrays. See `src/followed.rs`.
//!
//! Such a dummy cannot be `type(*)`, so each type and kind has specific procedures of its own. gfortran objects to those
//! under `-std=f95` and `-std=f2003` even if they are never called, so the modules for an `OLD_STANDARD` leave them out.

use crate::procedure::Binding;

pub const GENERIC: &str = "MPIX_Checkpoint_protect";

const KINDS: [(&str, &[u8]); 4] =
    [("integer", &[1, 2, 4, 8]), ("logical", &[1, 4]), ("real", &[4, 8, 16]), ("complex", &[4, 8, 16])];

struct Specific {
    name: String,
    declaration: String,
    /// `-freal-4-real-8` and the like make it the same as another.
    is_real_4: bool,
}

fn specifics() -> impl Iterator<Item = Specific> {
    let types = KINDS.into_iter().flat_map(|(family, kinds)| kinds.iter().map(move |&kind| (family, kind)));
    types.flat_map(|(family, kind)| {
        ["allocatable", "pointer"].map(|attribute| Specific {
            name: format!("mpix_checkpoint_{attribute}_{family}{kind}"),
            declaration: format!("{family}({kind}), {attribute}"),
            is_real_4: kind == 4 && matches!(family, "real" | "complex"),
        })
    })
}

/// For the module that both bindings use.
pub fn specific_interfaces() -> String {
    let body = |Specific { name, declaration, .. }| {
        // `target` keeps the compiler from assuming that the array is forgotten when the call returns.
        let target = if declaration.ends_with("pointer") { "" } else { ", target" };
        format!(
            "  subroutine {name}(name, array, ierror)\n    character(len=*), intent(in) :: name\n    \
             {declaration}{target} :: array(..)\n    integer, optional, intent(out) :: ierror\n  end subroutine\n"
        )
    };
    format!(
        "#ifndef OLD_STANDARD\ninterface\n{}end interface\n#endif",
        specifics().map(body).collect::<String>()
    )
}

/// In `mpi_f08` it extends the generic that the other form has. In `mpi` it takes that form in.
pub fn generic_interface(binding: Binding) -> String {
    let line = |it: Specific| match it.is_real_4 {
        true => format!("#ifndef NO_REAL_4\n  procedure {}\n#endif\n", it.name),
        false => format!("  procedure {}\n", it.name),
    };
    let other_form = match binding {
        Binding::Mpi => {
            format!("#ifdef ADDRESSES\n  procedure {GENERIC}\n#else\n  procedure {GENERIC}_ts\n#endif\n")
        }
        Binding::F08 => String::new(),
    };
    let lines: String = specifics().map(line).collect();
    format!("interface {GENERIC}\n{other_form}#ifndef OLD_STANDARD\n{lines}#endif\nend interface")
}

pub fn entry_points() -> String {
    let entry_point = |Specific { name, .. }| {
        format!(
            "#[unsafe(no_mangle)]\nunsafe extern \"C\" fn {name}_(name: Ref, array: Ref, ierror: Ref, name_length: usize) \
             {{ unsafe {{ report(ierror, followed::protect(name, name_length, array)) }} }}\n"
        )
    };
    specifics().map(entry_point).collect()
}
