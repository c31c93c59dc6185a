//! `shoal run` with plain programs, and the library's start-up with real processes.

mod binding;
mod cleanup;
mod containers;
mod faults;
mod leftovers;
mod machines;
mod options;
mod signals;
mod startup;
mod streams;
mod support;
