//! Writes the generated `mpif.h` and the modules' source into a directory, for `make`.

use std::path::PathBuf;
use std::{env, fs, io};

const FILES: [(&str, &str); 5] = [
    ("mpif.h", include_str!(concat!(env!("OUT_DIR"), "/mpif.h"))),
    ("buffers.h", include_str!(concat!(env!("OUT_DIR"), "/buffers.h"))),
    ("wide.h", include_str!(concat!(env!("OUT_DIR"), "/wide.h"))),
    ("mpi.f90", include_str!(concat!(env!("OUT_DIR"), "/mpi.f90"))),
    ("standard.f90", include_str!(concat!(env!("OUT_DIR"), "/standard.f90"))),
];

fn main() -> io::Result<()> {
    let directory = PathBuf::from(env::args_os().nth(1).expect("the argument is a directory"));
    for (name, text) in FILES {
        // An unchanged file keeps its date, so that make does not compile it again.
        let path = directory.join(name);
        if fs::read_to_string(&path).ok().as_deref() != Some(text) {
            fs::write(path, text)?;
        }
    }
    Ok(())
}
