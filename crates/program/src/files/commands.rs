//! The commands of a set-up that is run again, such as `system("cp template history")`.
//!
//! A command cannot leave drafts for the model to settle. So none changes a file that this rank's loop is known to have written, and
//! those that only remove or make names leave all old ones alone.

use std::env;
use std::path::{Path, PathBuf};
use std::sync::OnceLock;

use super::calls::{CALLS, Call, Name};
use super::start::{OUTPUTS, paths_in};
use crate::interception::intercept;

/// Has the folder of the set-up's drafts, which goes at the loop.
pub const COMMANDS_VARIABLE: &str = "PMI_SHOAL_DRAFTS";

pub struct Command {
    outputs: Vec<PathBuf>,
    only_changes_names: bool,
}

static OWN: OnceLock<Command> = OnceLock::new();

/// For any process that is not a model.
pub fn begin() {
    const OF_NAMES: [&str; 6] = ["rm", "rmdir", "unlink", "find", "mkdir", "ln"];
    if !is_in_set_up() {
        return;
    }
    let only_changes_names =
        env::current_exe().is_ok_and(|path| OF_NAMES.iter().any(|name| path.ends_with(name)));
    OWN.get_or_init(|| Command { outputs: paths_in(OUTPUTS), only_changes_names });
    intercept(CALLS, "");
}

fn is_in_set_up() -> bool {
    env::var_os(COMMANDS_VARIABLE).is_some_and(|folder| Path::new(&folder).exists())
}

impl Command {
    /// If this process is one.
    pub fn own() -> Option<&'static Self> {
        OWN.get()
    }

    /// With `Some`, the call is not to be made.
    pub fn divert(&self, call: Call) -> Option<isize> {
        let is_skipped = match call {
            Call::Open(name, flags) => {
                if flags & libc::O_ACCMODE == libc::O_WRONLY && self.is_output(&name, true) {
                    name.replace(c"/dev/null");
                }
                false
            }
            Call::Remove(name) if self.only_changes_names => {
                name.resolved(false)?.symlink_metadata().is_ok_and(|it| !it.is_symlink())
            }
            Call::Remove(name) => self.holds_output(&name),
            Call::Add(name) => self.only_changes_names && name.resolved(false)?.exists(),
            Call::Rename(from, to) => self.holds_output(&from) || self.is_output(&to, false),
            Call::Look(_) | Call::Write(_) | Call::Resize(..) | Call::Map(_) => false,
        };
        is_skipped.then_some(0)
    }

    fn is_output(&self, name: &Name, follows: bool) -> bool {
        self.guards(name, follows, |output, path| output == path)
    }

    /// An output holds itself.
    fn holds_output(&self, name: &Name) -> bool {
        self.guards(name, false, |output, path| output.starts_with(path))
    }

    /// A command that outlasts the set-up is let be.
    fn guards(&self, name: &Name, follows: bool, is_meant: fn(&Path, &Path) -> bool) -> bool {
        let is_guarded = |path: PathBuf| self.outputs.iter().any(|it| is_meant(it, &path) && it.exists());
        !self.outputs.is_empty() && name.resolved(follows).is_some_and(is_guarded) && is_in_set_up()
    }
}
