//! The *set-up* is all that a program does before it enters the loop. Every pass runs it again, but its files must fare as if
//! it had run once. So it works on [drafts](super::drafts), and at the loop the ranks [settle](Setup::settle) which of those count.

use std::collections::BTreeMap;
use std::ffi::{OsStr, OsString, c_int, c_void};
use std::path::{Path, PathBuf};
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{LazyLock, Mutex, MutexGuard, OnceLock};
use std::time::{Duration, SystemTime, UNIX_EPOCH};
use std::{env, io};

use super::calls::{CALLS, CALLS_OF_A_SETUP, Call};
use super::drafts::{Draft, Drafts, Origin, reconnect};
use super::manifest::{self, HOME, Manifest, name_of, stamp};
use super::{changes, formats, hdf5_mark, places};
use crate::exit::objects::{self, Listing};
use crate::interception::{intercept, release, unseen};
use crate::open_files::{cannot_write, list_regular};

/// Has the keeper's process number, the name of a [`Start`], and the time of [`Setup::since`].
const VARIABLE: &str = "PMI_SHOAL_SETUP";

/// For the commands that a set-up runs: the folder of its drafts, which goes at the loop.
const COMMANDS_VARIABLE: &str = "PMI_SHOAL_DRAFTS";

/// What a keeper knows of the pass that it starts.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Start {
    /// No pass has written anything.
    First,
    /// It may go on from an earlier job's checkpoint, or may never enter the loop.
    Resumed,
    /// An earlier pass has entered the loop.
    Again,
}

/// What the ranks know of a file that a set-up has changed. The greatest counts.
#[derive(Clone, Copy, PartialEq)]
pub enum Standing {
    /// This job has not touched it.
    Unknown,
    /// It is as an earlier pass's set-up has left it.
    SetUp,
    /// The loop has written it.
    Output,
}

/// Tells the states of files apart, by their names.
pub type Stamps = BTreeMap<OsString, u64>;

static SINCE_NS: OnceLock<u64> = OnceLock::new();
static DRAFTS: Mutex<Option<Drafts>> = Mutex::new(None);

fn drafts() -> MutexGuard<'static, Option<Drafts>> {
    DRAFTS.lock().expect("nothing panics under it")
}

/// This is one of the commands of a set-up that is run again.
static IS_COMMAND: AtomicBool = AtomicBool::new(false);

/// For a keeper: adds to its model's `variables` what has that see its set-up from the first instruction.
pub fn announce(start: Start, since: SystemTime, variables: &mut BTreeMap<OsString, OsString>) {
    let since_ns = since.duration_since(UNIX_EPOCH).unwrap_or_default().as_nanos();
    variables.insert(VARIABLE.into(), format!("{}:{start:?}:{since_ns}", std::process::id()).into());
    let mut is_linked = None;
    objects::for_each(Listing::Locked, None, &mut |object| {
        _ = is_linked.get_or_insert(object.needs("libmpi"))
    });
    // An interpreter would load the library only when the script has run as far as its import.
    if is_linked == Some(false) {
        variables.extend(preloading(variables.get(OsStr::new("LD_PRELOAD")).cloned()));
    }
}

/// `LD_PRELOAD` with this library at its end. `None` if Shoal is linked into the executable, or its path cannot be listed there.
fn preloading(others: Option<OsString>) -> Option<(OsString, OsString)> {
    let mut own = None;
    objects::for_each(Listing::Locked, None, &mut |object| {
        if crate::interception::is_shoal(object) {
            own = object.file().filter(|path| !path.to_string_lossy().contains([':', ' ']));
        }
    });
    let mut list = others.unwrap_or_default();
    list.extend([if list.is_empty() { "" } else { ":" }.as_ref(), own?.as_os_str()]);
    Some(("LD_PRELOAD".into(), list))
}

#[used]
#[unsafe(link_section = ".init_array")]
static BEFORE_MAIN: extern "C" fn() = begin;

extern "C" fn begin() {
    let Ok(offer) = env::var(VARIABLE) else { return };
    let own = offer.strip_prefix(&format!("{}:", std::os::unix::process::parent_id()));
    let Some((start, since_ns)) = own.and_then(|rest| rest.split_once(':')) else { return begin_command() };
    SINCE_NS.get_or_init(|| since_ns.parse().unwrap_or(u64::MAX));
    LazyLock::force(&HOME);
    changes::watch();
    if start == format!("{:?}", Start::First) {
        return;
    }
    let new = Drafts::new().unwrap_or_else(|cause| {
        eprintln!("shoal: cannot make a folder in {}: {cause}; set TMPDIR", env::temp_dir().display());
        crate::process::exit_now(1)
    });
    let variables = preloading(env::var_os("LD_PRELOAD")).into_iter();
    for (name, value) in variables.chain([(COMMANDS_VARIABLE.into(), new.folder.path().into())]) {
        // SAFETY: the program has yet to begin.
        unsafe { env::set_var(name, value) };
    }
    *drafts() = Some(new);
    intercept(CALLS_OF_A_SETUP);
    unsafe extern "C" {
        fn on_exit(handler: extern "C" fn(c_int, *mut c_void), argument: *mut c_void) -> c_int;
    }
    let is_first_pass = usize::from(start == format!("{:?}", Start::Resumed));
    // SAFETY: the library is never unloaded, and the argument is only a flag.
    unsafe { on_exit(end_without_a_loop, std::ptr::without_provenance_mut(is_first_pass)) };
}

/// A command cannot leave drafts for the model to settle. So those that remove or make names just leave the old ones alone.
fn begin_command() {
    const COMMANDS: [&str; 6] = ["rm", "rmdir", "unlink", "find", "mkdir", "ln"];
    let is_listed = env::current_exe().is_ok_and(|path| COMMANDS.iter().any(|name| path.ends_with(name)));
    if is_listed && env::var_os(COMMANDS_VARIABLE).is_some_and(|folder| Path::new(&folder).exists()) {
        IS_COMMAND.store(true, Relaxed);
        intercept(CALLS);
    }
}

/// A program that succeeds without its loop has had some other job to do. Any other end leaves the files as they were.
extern "C" fn end_without_a_loop(status: c_int, is_first_pass: *mut c_void) {
    if !crate::interception::is_own_process() || drafts().is_none() {
        return;
    }
    if status != 0 || is_first_pass.is_null() {
        return drafts()
            .iter()
            .for_each(|drafts| _ = unseen(|| std::fs::remove_dir_all(drafts.folder.path())));
    }
    if let Err(cause) = Setup::end().and_then(|setup| unseen(|| setup.adopt(|_, _| true))) {
        eprintln!("shoal: {cause}");
        crate::process::exit_now(1)
    }
}

/// With `Some`, the call is not to be made.
pub(super) fn divert(call: Call) -> Option<io::Result<isize>> {
    if IS_COMMAND.load(Relaxed) {
        return match call {
            Call::Remove(name)
                if name.resolved(false)?.symlink_metadata().is_ok_and(|it| !it.is_symlink()) =>
            {
                Some(Ok(0))
            }
            Call::Add(name) if name.resolved(false)?.exists() => Some(Ok(0)),
            _ => None,
        };
    }
    drafts().as_mut()?.divert(call).transpose()
}

/// A set-up that has ended.
pub struct Setup {
    drafts: Option<Drafts>,
    /// All that it has opened for writing, made or removed.
    touched: Vec<PathBuf>,
}

impl Setup {
    /// For a program that enters its loop. From now on its calls reach their files, and a commit covers those.
    pub fn end() -> io::Result<Self> {
        LazyLock::force(&HOME);
        changes::watch();
        // A header that is still in a buffer belongs to the set-up, and so perhaps to a draft.
        super::flush_all(&list_regular("".as_ref())?)?;
        super::cpp::forget();
        let drafts = drafts().take();
        release(CALLS_OF_A_SETUP);
        let drafted = drafts.iter().flat_map(|drafts| drafts.all.keys().cloned());
        Ok(Self { touched: unseen(changes::take_paths).into_iter().chain(drafted).collect(), drafts })
    }

    /// The time from which only this rank's wrapper and set-up have run, in nanoseconds of the calendar.
    pub fn since(&self) -> u64 {
        SINCE_NS.get().copied().unwrap_or(u64::MAX)
    }

    /// The files whose [`Standing`] it needs to know.
    pub fn questions(&self) -> Vec<OsString> {
        self.drafts.iter().flat_map(|drafts| drafts.all.keys()).map(|path| name_of(path)).collect()
    }

    /// What this rank knows of files, from its `manifest` and from the stamps that its last set-up has left.
    pub fn standings(
        manifest: Option<&Manifest>,
        left: &Stamps,
    ) -> impl Iterator<Item = (OsString, Standing)> {
        let judge = |(name, &then): (&OsString, &u64)| {
            (name.clone(), if stamp(HOME.join(name)) == then { Standing::SetUp } else { Standing::Output })
        };
        left.iter().map(judge).chain(
            manifest.into_iter().flat_map(Manifest::outputs).map(|name| (name.clone(), Standing::Output)),
        )
    }

    /// Adopts the drafts that count, and gives the program's descriptors their files. `manifest` is that of the pass's checkpoint, if
    /// it has one. `since_ns` is the earliest [`since`](Self::since) of any rank.
    pub fn settle(
        &self,
        standing: impl Fn(&OsStr) -> Standing,
        manifest: Option<&Manifest>,
        since_ns: u64,
    ) -> io::Result<()> {
        let counts = |path: &Path, draft: &Draft| match standing(&name_of(
            draft.former_name.as_deref().unwrap_or(path),
        )) {
            _ if manifest.is_some() && standing(&name_of(path)) == Standing::Output => false,
            Standing::Unknown => true,
            // What was added or moved once must not be added or moved again.
            _ if draft.origin != Origin::Nothing || draft.former_name.is_some() => false,
            Standing::SetUp => true,
            Standing::Output => manifest.is_none(),
        };
        unseen(|| {
            if let Some(manifest) = manifest {
                manifest.check_whole(UNIX_EPOCH + Duration::from_nanos(since_ns))?;
                let open = list_regular("".as_ref())?;
                let paths = manifest.outputs().map(|name| HOME.join(name));
                let mut closed = paths.filter(|path| open.iter().all(|file| file.path != *path));
                closed.try_for_each(|path| {
                    hdf5_mark::clear(&path).map_err(|cause| cannot_write(&path, cause))
                })?;
            }
            self.adopt(counts)
        })
    }

    fn adopt(&self, counts: impl Fn(&Path, &Draft) -> bool) -> io::Result<()> {
        let Some(drafts) = &self.drafts else { return Ok(()) };
        let open = list_regular("".as_ref())?;
        for (path, draft) in &drafts.all {
            let mut users = open.iter().filter(|file| file.path == draft.path);
            let is_adopted = counts(path, draft);
            let settled = if is_adopted {
                draft.adopt(path)
            } else if let Some(format) =
                users.clone().find_map(formats::format_of).filter(|_| draft.origin == Origin::Nothing)
            {
                Err(io::Error::other(format!(
                    "{format} has made it anew before the loop, and would overwrite its records; make it inside the loop, at step 0"
                )))
            } else {
                Ok(())
            };
            let connect = |file| {
                places::before_reconnecting(file, path.metadata().map_or(0, |facts| facts.len()))?;
                reconnect(file, path)
            };
            settled.and_then(|()| users.try_for_each(connect)).map_err(|cause| cannot_write(path, cause))?;
        }
        Ok(())
    }

    /// For when all ranks have settled. Returns the stamps for the next pass. An output gets none that it could have.
    pub fn begin_loop(
        self,
        standing: impl Fn(&OsStr) -> Standing,
        manifest: Option<Manifest>,
    ) -> io::Result<Stamps> {
        let is_output = |name: &OsStr| manifest.is_some() && standing(name) == Standing::Output;
        let stamp_of =
            |path: &PathBuf| (name_of(path), if is_output(&name_of(path)) { u64::MAX } else { stamp(path) });
        let stamps = self.touched.iter().filter(|path| !path.is_dir()).map(stamp_of).collect();
        unseen(|| {
            let open = list_regular("".as_ref())?;
            let is_written = |name: &OsStr| {
                is_output(name) || manifest.as_ref().is_some_and(|it| it.outputs.contains_key(name))
            };
            places::begin_loop(&open, manifest.as_ref().map(|it| &it.places[..]), is_written)?;
            super::note_open(&open, false);
            *manifest::current() = manifest.clone().unwrap_or_default();
            drop(self.drafts);
            Ok(stamps)
        })
    }
}
