//! MPI's files, windows and one-sided calls.

mod shared_windows;

#[path = ""]
mod long {
    mod file_company;
    mod file_losses;
    mod files;
    mod one_sided;
    mod one_sided_completion;
}
