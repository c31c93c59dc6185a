//! Writes `docs/calls.md`.

use crate::table::{Call, Table, prefixed};

const WIDTH_COLUMNS: usize = 120;

/// The families of calls that are left out, by how their names begin. The first that fits counts.
const FAMILIES: [(&str, &[&str]); 5] = [
    ("Files", &["File_", "Register_datarep"]),
    (
        "Spawning and connecting",
        &[
            "Comm_spawn",
            "Comm_accept",
            "Comm_connect",
            "Comm_join",
            "Open_",
            "Close_",
            "Lookup",
            "Publish",
            "Unpublish",
        ],
    ),
    ("Sessions", &["Session_", "Group_from_session"]),
    ("Tools", &["T_"]),
    ("Others", &[""]),
];

pub fn page(table: &Table) -> String {
    let (extensions, standard): (Vec<_>, Vec<_>) =
        table.calls.iter().partition(|call| call.signature.name.starts_with("MPIX_"));
    let (present, mut absent): (Vec<&Call>, Vec<_>) =
        standard.iter().partition(|call| call.function.is_some());
    let mut parts = vec![
        "# Which calls Shoal implements\n\n<!-- `make pages` writes this page from crates/mpi/table. -->"
            .to_owned(),
        format!(
            "The standard ABI has {} functions. Shoal exports them all, and implements {}. Each of the other {} raises\n\
             `MPI_ERR_UNSUPPORTED_OPERATION`, with its name, through the error handler. In [some cases](unsupported.md#calls) it ends\n\
             the job instead. The tools interface only returns the code.\n\
             It also exports `exit`, `__libc_start_main` and `__cxa_thread_atexit_impl`, so as to stop using the buffers of pending requests before any exit handler runs. Its `sigaction`, `signal` and `__sysv_signal` hide its own handler of SIGTERM and the like from the program. All call the C library's. Its `_exit` and `_Exit` tell the launcher how a process ends.",
            standard.len(),
            present.len(),
            absent.len()
        ),
        "## Not implemented".to_owned(),
    ];
    for (title, beginnings) in FAMILIES {
        let belongs =
            |call: &mut &Call| beginnings.iter().any(|start| call.signature.name.starts_with(start));
        let family: Vec<_> = absent.extract_if(.., belongs).collect();
        parts.extend((!family.is_empty()).then(|| format!("### {title}\n\n{}", names(&family))));
    }
    parts.push(format!("## Implemented\n\n{}", names(&present)));
    parts.push(format!(
        "### Beyond the standard: [recovery](recovery.md) and [exact sums](rules.md#reductions)\n\n{}",
        names(&extensions)
    ));
    parts.join("\n\n") + "\n"
}

/// A paragraph of names, in alphabetical order.
fn names(calls: &[&Call]) -> String {
    let mut words: Vec<_> =
        calls.iter().map(|call| format!("`{}`", prefixed(&call.signature.name))).collect();
    words.sort_by_key(|word| word.trim_matches('`').to_lowercase());
    let mut lines: Vec<String> = Vec::new();
    for word in words {
        match lines.last_mut().filter(|line| line.len() + word.len() < WIDTH_COLUMNS) {
            Some(line) => *line += &format!(" {word}"),
            None => lines.push(word),
        }
    }
    lines.join("\n")
}
