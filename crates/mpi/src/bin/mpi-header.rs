//! Prints the generated `mpi.h`, for `make install`.

fn main() {
    print!("{}", include_str!(concat!(env!("OUT_DIR"), "/mpi.h")));
}
