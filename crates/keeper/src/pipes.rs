//! The pipes that a program inherits beside its standard input, as by `./model <(sed ... template)`.
//!
//! The first model reads the real ones, and what it has taken is gone. So later ones get a [tripwire](crate::input) in their place.

use std::io;
use std::os::fd::{AsFd, RawFd};

use shoal_program::beginning::{inherited_pipes, is_pipe_in_use, replace_pipe};

use crate::input::Feeder;

const TAKEN: &str = "the model reads from a pipe that it has inherited, and a new pass cannot be given that again; use a file, or standard input";

pub struct Pipes {
    descriptors: Vec<RawFd>,
    has_been_given: bool,
    pub tripwire: Option<Feeder>,
}

impl Pipes {
    pub fn own() -> Self {
        Self { descriptors: inherited_pipes(), has_been_given: false, tripwire: None }
    }

    pub fn begin_pass(&mut self) -> io::Result<()> {
        if std::mem::replace(&mut self.has_been_given, true) && !self.descriptors.is_empty() {
            let reader = self.tripwire.insert(Feeder::tripwire(TAKEN)).begin_pass()?;
            self.descriptors.iter().try_for_each(|&descriptor| replace_pipe(descriptor, reader.as_fd()))?;
        }
        Ok(())
    }

    /// Why a new pass might fail. Launchers leave pipes open that never carry anything.
    pub fn objection(&self) -> Option<&'static str> {
        (self.tripwire.is_none() && self.descriptors.iter().copied().any(is_pipe_in_use)).then_some(TAKEN)
    }
}
