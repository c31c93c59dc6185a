//! Telling two jobs apart that `shoal run --machines` was given one name for.
//!
//! Machines with one command are one job, whatever that makes each rank run. Commands may also differ in a wrapper or a
//! path, but then the ranks must run the same program with the same arguments.

use std::env;

use shoal_pmi::COMMAND_VARIABLE;
use shoal_wire::hash;

use super::program::{arguments, hash_executable, name};

/// What rank 0 tells the others. It is empty unless the job has several launchers.
pub fn describe() -> String {
    let Ok(command) = env::var(COMMAND_VARIABLE) else { return String::new() };
    let code = hash_executable().unwrap_or(hash(name()));
    format!("{command} {:x} {:x} {code:x}", hash(arguments()), hash(name()))
}

/// Whether this process may belong to another job than rank 0, which is described as `first`.
pub fn differs(first: &str) -> bool {
    let [command, arguments, name, code] = first.split(' ').collect::<Vec<_>>()[..] else { return false };
    env::var(COMMAND_VARIABLE).is_ok_and(|own| own != command) && {
        let own = describe();
        let own: Vec<_> = own.split(' ').collect();
        own[1] != arguments || own[2] != name && own[3] != code
    }
}
