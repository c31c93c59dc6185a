//! The launcher in a namespace of processes, where some numbers are 0 and the first process gets few signals.

use std::fs;
use std::process::Command;

use rustix::process::{Pid, Signal, kill_process};

use crate::support::{Launcher, SHOAL, eventually, run};

const CONTAINER: [&str; 5] = ["--map-root-user", "--pid", "--fork", "--kill-child", "--mount-proc"];

/// Neither its own process group nor the terminal's has a number there.
#[test]
fn a_launcher_in_the_background_is_not_stopped_by_what_is_typed() {
    let terminal = r#"import fcntl, os, signal, sys, termios
keyboard, terminal = os.openpty()
os.setsid()
fcntl.ioctl(terminal, termios.TIOCSCTTY, 0)
signal.signal(signal.SIGTTIN, signal.SIG_DFL)
os.write(keyboard, b"for the shell\n")
if (job := os.fork()) == 0:
    os.setpgid(0, 0)
    os.dup2(terminal, 0)
    os.execvp("unshare", sys.argv[1:])
status = os.waitpid(job, os.WUNTRACED)[1]
if os.WIFSTOPPED(status):
    os.kill(job, signal.SIGKILL)
print(status, os.read(terminal, 100), flush=True)
os._exit(0)"#;
    let mut command = Command::new("python3");
    let outcome =
        run(command.args(["-c", terminal, "unshare"]).args(CONTAINER).args([SHOAL, "run", "sleep", "1"]));
    assert_eq!(outcome.output, "0 b'for the shell\\n'\n", "{outcome:?}");
}

#[test]
fn a_launcher_that_is_the_first_process_can_be_ended_at_the_rendezvous() {
    let folder = format!("{}/first-process-{}", env!("CARGO_TARGET_TMPDIR"), fastrand::u64(..));
    fs::create_dir_all(&folder).unwrap();
    let script = r#"umask 077; head -c 32 /dev/urandom > secret; read pid rest < /proc/self/stat; echo $pid
        exec "$0" run --machines 2 --machine 1 --job "$(date +%s%N)" --rendezvous 127.0.0.1:1 --rendezvous-deadline 20s --secret-file secret true"#;
    let mut command = Command::new("unshare");
    // Without a `/proc` of its own, the script reads the number that it has outside.
    let mut launcher =
        Launcher::start(command.args(&CONTAINER[..4]).args(["sh", "-c", script, SHOAL]).current_dir(&folder));
    let pid = Pid::from_raw(launcher.read_lines(1)[0].parse().unwrap()).unwrap();
    eventually("it has left its mark", || fs::read_dir(&folder).unwrap().count() == 2);
    kill_process(pid, Signal::TERM).unwrap();
    assert_eq!(launcher.finish().status, 143);
    fs::remove_dir_all(folder).unwrap();
}
