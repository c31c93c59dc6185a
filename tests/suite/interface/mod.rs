//! What a program is written and built against: the bindings, their objects and the installed tree.

mod attributes_and_handlers;
mod bad_arguments;
mod c_and_rust;
mod communicators;
mod examples;
pub mod fortran;
mod install;
mod mpich;
