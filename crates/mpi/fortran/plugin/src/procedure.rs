//! MPI's procedures that have buffers.

pub struct Procedure {
    /// As gfortran spells it.
    pub specific_name: &'static str,
    pub name: &'static str,
    pub has_interface: bool,
    pub keeps_addresses: bool,
    /// Whether it applies an operation to its buffers.
    pub has_operands: bool,
    /// How many it has, with `ierror`.
    pub arguments: usize,
    /// Each one's place among the arguments, and whether it may be written.
    pub buffers: &'static [(usize, bool)],
}

static ALL: &[Procedure] = include!(concat!(env!("OUT_DIR"), "/procedures.rs"));

impl Procedure {
    pub fn named(name: &str) -> Option<&'static Self> {
        let name = Some(name.strip_prefix('p').unwrap_or(name)).filter(|name| name.starts_with("mpi"))?;
        // The form for wide integers has the same buffers.
        let name = name.strip_suffix("_sh8").map_or(name.to_owned(), |stem| format!("{stem}_ts"));
        ALL.iter().find(|it| it.specific_name == name)
    }
}
