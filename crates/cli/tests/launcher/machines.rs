//! Jobs on several machines, which are supervisors on loopback.

use std::fs::{self, Permissions};
use std::io::{self, Read, Write};
use std::net::{Ipv4Addr, Shutdown, SocketAddr, TcpListener, TcpStream, UdpSocket};
use std::os::fd::OwnedFd;
use std::os::unix::fs::PermissionsExt;
use std::path::PathBuf;
use std::process::Command;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use rustix::net::{self, AddressFamily, SocketFlags, SocketType, sockopt};
use rustix::process::Signal;
use shoal::directory::MacTag;
use shoal::init::settings::Settings;
use shoal::init::{self, host_name};

use crate::startup::{members, node_names};
use crate::support::{Launcher, Outcome, SHOAL, eventually, run, shell};

const JOIN: &str = r#"exec "$@" 2>&1"#;

/// Gets through start-up, says so, and runs until its job's gate is opened.
const LINGER: &str = r#""$@" > /dev/null && echo started && until [ -e "$GATE" ]; do sleep 0.05; done"#;

struct Job {
    machines: usize,
    rendezvous: SocketAddr,
    folder: PathBuf,
    launcher: PathBuf,
    /// What a scheduler tells the machines that start from now on.
    batch_job: &'static [(&'static str, &'static str)],
    _reservation: OwnedFd,
}

impl Job {
    /// On a loopback address of its own, where nothing else will take the port.
    fn new(machines: usize) -> Self {
        let ip = Ipv4Addr::new(127, fastrand::u8(1..), fastrand::u8(..), fastrand::u8(1..255));
        let (rendezvous, _reservation) = reserve_port(ip);
        let folder = PathBuf::from(env!("CARGO_TARGET_TMPDIR")).join(format!("machines-{ip}"));
        fs::create_dir_all(&folder).unwrap();
        let job = Self { machines, rendezvous, folder, launcher: SHOAL.into(), batch_job: &[], _reservation };
        job.write_secret(0o600);
        job
    }

    fn write_secret(&self, mode: u32) {
        let file = self.folder.join("secret");
        fs::write(&file, fastrand::u128(..).to_le_bytes()).unwrap();
        fs::set_permissions(file, Permissions::from_mode(mode)).unwrap();
    }

    /// As in a new container, which remembers no launch. So a job needs its own name only if it overlaps another.
    fn start(&self, machine: usize, options: &str, script: &str) -> Launcher {
        let container = format!("container-{}", fastrand::u64(..));
        fs::create_dir(self.folder.join(&container)).unwrap();
        fs::copy(self.folder.join("secret"), self.folder.join(&container).join("secret")).unwrap();
        self.start_in(&container, machine, options, script)
    }

    /// With the secret of a folder, where the machine remembers its launches.
    fn start_in(&self, disk: &str, machine: usize, options: &str, script: &str) -> Launcher {
        let Self { machines, rendezvous, folder, .. } = self;
        let name = if options.contains("--job") { "" } else { "--job tide" };
        let options = format!(
            "--machines {machines} --machine {machine} --rendezvous {rendezvous} --secret-file {disk}/secret {name} {options}"
        );
        let (usual, mut command) = (members(&options, script), Command::new(&self.launcher));
        command
            .args(usual.get_args())
            .envs(usual.get_envs().filter_map(|(name, value)| Some((name, value?))));
        Launcher::start(command.current_dir(folder).env("GATE", "gate").envs(self.batch_job.iter().copied()))
    }

    /// Machines now start from a new file, which is the launcher as this script of `sed` leaves it.
    fn copy_launcher(&mut self, edit: &str) {
        self.launcher = self.folder.join("shoal");
        let script = r#"LC_ALL=C sed "$1" "$2" > new && chmod +x new && mv new shoal"#;
        let status =
            Command::new("sh").args(["-c", script, "sh", edit, SHOAL]).current_dir(&self.folder).status();
        assert!(status.unwrap().success());
    }

    fn start_all(&self, options: &str, script: &str) -> Vec<Launcher> {
        (0..self.machines).map(|machine| self.start(machine, options, script)).collect()
    }

    fn start_lingering(&self) -> Vec<Launcher> {
        let mut launchers = self.start_all("", LINGER);
        launchers.iter_mut().for_each(|launcher| assert_eq!(launcher.read_lines(1), ["started"]));
        launchers
    }

    /// How many launches are on record beside the job's own secret.
    fn marks(&self) -> usize {
        let marks = self.folder.join(format!("shoal-jobs-{}", rustix::process::geteuid().as_raw()));
        fs::read_dir(marks).map_or(0, Iterator::count)
    }

    /// Lets lingering ranks end, and checks that nothing else has ended them.
    fn open_gate(&self, launchers: Vec<Launcher>) {
        fs::write(self.folder.join("gate"), "").unwrap();
        for outcome in finish(launchers) {
            assert_eq!((outcome.status, outcome.errors.as_str()), (0, ""));
        }
    }
}

impl Drop for Job {
    fn drop(&mut self) {
        let _ = fs::remove_dir_all(&self.folder);
    }
}

/// The socket never listens. One that did would keep machine 0 off the port even when closed, for as long as a child
/// that another test has forked holds a copy.
fn reserve_port(ip: Ipv4Addr) -> (SocketAddr, OwnedFd) {
    let socket =
        net::socket_with(AddressFamily::INET, SocketType::STREAM, SocketFlags::CLOEXEC, None).unwrap();
    sockopt::set_socket_reuseaddr(&socket, true).unwrap();
    // By this the kernel tells machine 0 that the socket is its own user's.
    sockopt::set_socket_reuseport(&socket, true).unwrap();
    net::bind(&socket, &SocketAddr::from((ip, 0))).unwrap();
    (net::getsockname(&socket).unwrap().try_into().unwrap(), socket)
}

/// Should one never end, the failed test shows how those before it did.
fn finish(launchers: Vec<Launcher>) -> Vec<Outcome> {
    launchers.into_iter().map(Launcher::finish).inspect(|outcome| println!("{outcome:?}")).collect()
}

/// What all machines said, and the worst of their statuses.
fn together(launchers: Vec<Launcher>) -> Outcome {
    let join = |all: Outcome, one: Outcome| Outcome {
        status: all.status.max(one.status),
        output: all.output + &one.output,
        errors: all.errors + &one.errors,
    };
    finish(launchers).into_iter().reduce(join).unwrap()
}

/// The names of nodes, given their positions among those of this host.
fn named(nodes: impl IntoIterator<Item = usize>) -> Vec<String> {
    nodes.into_iter().map(|node| format!("{}/{node}", host_name())).collect()
}

#[test]
fn ranks_are_numbered_machine_by_machine_whichever_starts_first() {
    let job = Job::new(3);
    let mut launchers = vec![job.start(2, "-n 2", JOIN), job.start(1, "--layout 2,1 --latency 50us", JOIN)];
    std::thread::sleep(Duration::from_secs(2));
    launchers.push(job.start(0, "", JOIN));
    assert_eq!(node_names(&together(launchers)), named([0, 1, 1, 2, 3, 3]));
}

#[test]
fn ranks_are_placed_across_machines_and_the_last_processes_are_spares() {
    let job = Job::new(3);
    let script = r#"[ $SHOAL_SPARES = 3 ] && exec "$@""#;
    let outcome = together(job.start_all("-n 3 --place cyclic --spares 3", script));
    assert_eq!(node_names(&outcome), named([0, 1, 0, 1, 0, 1, 2, 2, 2]));
}

#[test]
fn a_random_placement_leaves_each_machine_its_own_nodes() {
    let job = Job::new(4);
    for (machine, outcome) in
        finish(job.start_all("--layout 2,1 --place random:5", "echo $SHOAL_NODE")).iter().enumerate()
    {
        assert_eq!(outcome.sorted_lines(), named([2 * machine, 2 * machine, 2 * machine + 1]));
    }
}

#[test]
fn a_job_spans_more_machines_than_one_supervisor_talks_to() {
    let job = Job::new(110);
    assert_eq!(node_names(&together(job.start_all("", JOIN))), named(0..110));
}

#[test]
fn one_job_follows_another_at_the_same_rendezvous() {
    let job = Job::new(2);
    let slow_first = r#""$@" > /dev/null && if [ $PMI_RANK = 0 ]; then sleep 8; fi"#;
    let (first, second) = (job.start(0, "", slow_first), job.start(1, "", slow_first));
    assert_eq!(second.finish().status, 0);
    let early = job.start(1, "--job next", JOIN);
    assert_eq!(first.finish().status, 0);
    assert_eq!(node_names(&together(vec![job.start(0, "--job next", JOIN), early])), named([0, 1]));
}

/// The machine whose rank has failed comes to its next job while the other is still at the first.
#[test]
fn a_machine_that_is_early_for_the_next_job_waits_for_it() {
    let try_with = |early: usize| {
        let job = Job::new(2);
        let script = format!(r#"[ $PMI_RANK = {early} ] && {{ "$@" > /dev/null; exit 3; }}; {LINGER}"#);
        let mut launchers = job.start_all("", &script);
        assert_eq!(launchers.remove(early).finish().status, 3);
        let next = job.start(early, "--job next --rendezvous-deadline 2m", JOIN);
        // Longer than a refusal takes to be final.
        std::thread::sleep(Duration::from_secs(7));
        fs::write(job.folder.join("gate"), "").unwrap();
        finish(launchers);
        let late = job.start(1 - early, "--job next --rendezvous-deadline 1m", JOIN);
        assert_eq!(node_names(&together(vec![next, late])), named([0, 1]));
    };
    std::thread::scope(|scope| [0, 1].map(|early| drop(scope.spawn(move || try_with(early)))));
}

/// If it were refused, it would be a job ahead from then on.
#[test]
fn a_machine_that_is_early_for_the_same_command_again_waits_for_it() {
    let try_with = |machines: usize, early: &[usize]| {
        let job = Job::new(machines);
        let script = r#""$@" > /dev/null && echo started
            until [ -e "$GATE" ]; do [ -e "fail$PMI_RANK" ] && exit 3; sleep 0.05; done"#;
        let mut launchers: Vec<_> = job.start_all("", script).into_iter().map(Some).collect();
        launchers.iter_mut().flatten().for_each(|launcher| assert_eq!(launcher.read_lines(1), ["started"]));
        let start = |machine| job.start(machine, "--job next --rendezvous-deadline 2m", script);
        let mut next = Vec::new();
        for &machine in early {
            fs::write(job.folder.join(format!("fail{machine}")), "").unwrap();
            assert_eq!(launchers[machine].take().unwrap().finish().status, 3);
            next.push(start(machine));
        }
        // Longer than a refusal takes to be final.
        std::thread::sleep(Duration::from_secs(7));
        job.open_gate(launchers.into_iter().flatten().collect());
        next.extend((0..machines).filter(|machine| !early.contains(machine)).map(start));
        job.open_gate(next);
    };
    // Machine 1 is the parent of machine 33.
    let trials = [(2, &[0][..]), (2, &[1]), (35, &[34, 1, 33])];
    std::thread::scope(|scope| {
        trials.map(|(machines, early)| drop(scope.spawn(move || try_with(machines, early))))
    });
}

/// Whatever kept machine 1 out of the second job, its script's third must not join machine 0's second.
#[test]
fn a_machine_that_may_be_a_job_ahead_joins_only_a_job_with_a_new_name() {
    fn start(job: &Job, machine: usize, options: &str) -> Launcher {
        job.start_in(".", machine, options, LINGER)
    }
    let try_with = |miss: fn(&Job)| {
        let job = Job::new(2);
        miss(&job);
        let again = start(&job, 1, "--rendezvous-deadline 1s").finish();
        again.assert_one_line(2, "machine 1 was launched with --job tide before");
        job.open_gate([0, 1].map(|machine| start(&job, machine, "--job next")).into());
    };
    let finished: fn(&Job) = |job| job.open_gate([0, 1].map(|machine| start(job, machine, "")).into());
    let refused: fn(&Job) = |job| {
        let mut launchers = job.start_lingering();
        launchers[1].signal(Signal::KILL);
        launchers.remove(1).finish();
        start(job, 1, "--rendezvous-deadline 2s").finish().assert_one_line(2, "machine 0");
        job.open_gate(launchers);
    };
    let timed_out: fn(&Job) =
        |job| start(job, 1, "--rendezvous-deadline 1ms").finish().assert_one_line(2, "did not answer");
    let killed: fn(&Job) = |job| {
        let waiting = start(job, 1, "");
        eventually("it has set out", || job.marks() == 1);
        waiting.signal(Signal::KILL);
        waiting.finish();
    };
    let failed: fn(&Job) =
        |job| start(job, 1, "--ports 9000-9000").finish().assert_one_line(2, "widen --ports");
    std::thread::scope(|scope| {
        [finished, refused, timed_out, killed, failed].map(|miss| drop(scope.spawn(move || try_with(miss))))
    });
}

#[test]
fn a_job_on_machines_needs_a_name() {
    let options = "--machines 2 --machine 0 --rendezvous 127.0.0.1:7000 --secret-file none";
    for name in ["", "--job="] {
        run(&mut shell(&format!("{options} {name}"), "true")).assert_one_line(2, "--job");
    }
}

#[test]
fn machines_are_one_job_only_if_their_commands_or_their_ranks_are_alike() {
    let job = Job::new(2);
    let run = |first: &str, second: &str| together(vec![job.start(0, "", first), job.start(1, "", second)]);
    let mixed = run(JOIN, r#"exec "$@" --test-threads=1 2>&1"#);
    assert!(mixed.status != 0 && mixed.output.contains("another command"), "{mixed:?}");
    assert_eq!(run(JOIN, &format!("true; {JOIN}")).status, 0);
    let coupled = format!(r#"[ $PMI_RANK = 0 ] || set -- "$@" --test-threads=1; {JOIN}"#);
    assert_eq!(run(&coupled, &coupled).status, 0);
}

#[test]
fn a_launcher_of_another_build_is_named_on_both_sides() {
    let mut job = Job::new(2);
    let first = job.start(0, "--rendezvous-deadline 15s", JOIN);
    job.copy_launcher("s/ from sources [0-9a-f]/ from sources z/g");
    job.start(1, "", JOIN).finish().assert_one_line(2, "from sources z");
    first.finish().assert_one_line(2, "from sources z");
}

#[test]
fn a_launcher_that_is_replaced_as_it_waits_still_starts_its_ranks() {
    let mut job = Job::new(2);
    job.copy_launcher("");
    let first = job.start_in(".", 0, "", JOIN);
    eventually("it has set out", || job.marks() == 1);
    job.copy_launcher("");
    assert_eq!(together(vec![first, job.start(1, "", JOIN)]).status, 0);
}

#[test]
fn machines_with_different_names_for_the_job_never_join() {
    let job = Job::new(2);
    let first = job.start(0, "--job ebb", JOIN);
    eventually("machine 0 listens", || TcpStream::connect(job.rendezvous).is_ok());
    job.start(1, "--job flood --rendezvous-deadline 1s", JOIN).finish().assert_one_line(2, "another job");
    assert_eq!(node_names(&together(vec![first, job.start(1, "--job ebb", JOIN)])), named([0, 1]));
}

#[test]
fn machines_of_two_batch_jobs_never_join_under_one_name() {
    let pairs: [[&[_]; 2]; 4] = [
        [&[("SLURM_JOB_ID", "7")], &[("SLURM_JOB_ID", "8")]],
        [&[("SLURM_JOB_ID", "7")], &[("SLURM_JOB_ID", "7"), ("SLURM_RESTART_COUNT", "1")]],
        [
            &[("PBS_JOBID", "7.head"), ("PBS_NUM_NODES", "2")],
            &[("PBS_JOBID", "8.head"), ("PBS_NUM_NODES", "2")],
        ],
        [&[("LSB_JOBID", "7")], &[("LSB_JOBID", "8")]],
    ];
    for [own, other] in pairs {
        let mut job = Job::new(2);
        job.batch_job = own;
        let first = job.start(0, "", JOIN);
        eventually("machine 0 listens", || TcpStream::connect(job.rendezvous).is_ok());
        job.batch_job = other;
        job.start(1, "--rendezvous-deadline 1s", JOIN).finish().assert_one_line(2, "another job");
        job.batch_job = own;
        assert_eq!(node_names(&together(vec![first, job.start(1, "", JOIN)])), named([0, 1]));
    }
}

#[test]
fn a_name_serves_once_in_each_batch_job_and_then_only_for_machines_that_know_theirs() {
    let mut job = Job::new(2);
    job.batch_job = &[("SLURM_JOB_ID", "7")];
    assert_eq!(together([0, 1].map(|machine| job.start_in(".", machine, "", JOIN)).into()).status, 0);
    job.start_in(".", 0, "", JOIN).finish().assert_one_line(2, "with --job tide before");
    job.batch_job = &[("SLURM_JOB_ID", "8")];
    let first = job.start_in(".", 0, "", JOIN);
    eventually("machine 0 listens", || TcpStream::connect(job.rendezvous).is_ok());
    job.batch_job = &[];
    job.start(1, "--rendezvous-deadline 1s", JOIN).finish().assert_one_line(2, "another job");
    job.batch_job = &[("SLURM_JOB_ID", "8")];
    assert_eq!(together(vec![first, job.start_in(".", 1, "", JOIN)]).status, 0);
}

#[test]
fn a_launch_may_span_small_batch_jobs_and_machines_that_know_of_none() {
    let pairs: [[&[_]; 2]; 2] = [
        [
            &[("SLURM_JOB_ID", "7"), ("SLURM_JOB_NUM_NODES", "1")],
            &[("SLURM_JOB_ID", "8"), ("SLURM_JOB_NUM_NODES", "1")],
        ],
        [&[("PBS_JOBID", "7.head"), ("PBS_NUM_NODES", "2")], &[]],
    ];
    for pair in pairs {
        let mut job = Job::new(2);
        let launchers = [0, 1].map(|machine| {
            job.batch_job = pair[machine];
            job.start(machine, "", JOIN)
        });
        assert_eq!(node_names(&together(launchers.into())), named([0, 1]));
    }
}

#[test]
fn machine_0_waits_for_a_port_that_is_about_to_be_free() {
    let job = Job::new(2);
    let holder = TcpListener::bind(job.rendezvous).unwrap();
    let launchers = job.start_all("--rendezvous-deadline 1m", JOIN);
    std::thread::sleep(Duration::from_secs(1));
    drop(holder);
    assert_eq!(node_names(&together(launchers)), named([0, 1]));
}

#[test]
fn every_machine_that_came_names_those_that_did_not() {
    let job = Job::new(8);
    let launchers = [(0, "1h"), (2, "1h"), (6, "5s")]
        .map(|(machine, time)| job.start(machine, &format!("--rendezvous-deadline {time}"), "echo ran"));
    for outcome in finish(launchers.into()) {
        outcome.assert_one_line(2, "machines 1, 3-5, 7 did not come");
        assert_eq!(outcome.output, "");
    }
    job.start(1, "--rendezvous-deadline 1s", "true").finish().assert_one_line(2, "machine 0 did not answer");
}

#[test]
fn strangers_and_other_jobs_change_nothing() {
    let (job, mut other) = (Job::new(3), Job::new(3));
    other.rendezvous = job.rendezvous;
    let mut launchers = vec![job.start(0, "", JOIN), job.start(1, "", JOIN)];
    eventually("machine 0 listens", || TcpStream::connect(job.rendezvous).is_ok());
    let mut strangers: Vec<_> = (0..200).map(|_| TcpStream::connect(job.rendezvous).unwrap()).collect();
    for (bytes, stranger) in strangers.iter_mut().enumerate().step_by(7) {
        let _ = stranger.write_all(&vec![0xff; bytes]);
    }
    let (wrong_secret, wrong_terms) = (other.start(2, "", JOIN), job.start(2, "--spares 1", JOIN));
    other.start(0, "", JOIN).finish().assert_one_line(2, "cannot listen at");
    wrong_secret.finish().assert_one_line(2, "another secret");
    wrong_terms.finish().assert_one_line(2, "--spares 1");
    job.start(1, "", JOIN).finish().assert_one_line(2, "has already come as machine 1");
    launchers.push(job.start(2, "", JOIN));
    assert_eq!(node_names(&together(launchers)), named(0..3));
}

/// Carries one call to `door`, unless it is the second to get past the proofs and speak.
fn carry_all_but_the_second(caller: TcpStream, door: SocketAddr, calls: &AtomicUsize) -> io::Result<()> {
    let pass = |mut from: &TcpStream, mut to: &TcpStream, bytes| {
        let mut chunk = vec![0; bytes];
        from.read_exact(&mut chunk).and_then(|()| to.write_all(&chunk))
    };
    let answerer = TcpStream::connect(door)?;
    // The challenges, and then the proofs.
    for bytes in [32, size_of::<MacTag>()] {
        pass(&caller, &answerer, bytes)?;
        pass(&answerer, &caller, bytes)?;
    }
    if caller.peek(&mut [0])? == 0 || calls.fetch_add(1, SeqCst) == 1 {
        return caller.shutdown(Shutdown::Both);
    }
    let copy = |mut from: &TcpStream, mut to: &TcpStream| {
        let _ = io::copy(&mut from, &mut to);
        to.shutdown(Shutdown::Write)
    };
    std::thread::scope(|scope| {
        scope.spawn(|| copy(&caller, &answerer));
        copy(&answerer, &caller)
    })
}

/// So it seems to a caller that has had to make way for strangers. Its first call enrols it, and its second attaches it.
#[test]
fn a_machine_whose_call_to_its_parent_is_cut_off_after_the_proofs_calls_again() {
    let mut job = Job::new(2);
    let (first, door) = (job.start(0, "", JOIN), job.rendezvous);
    eventually("machine 0 listens", || TcpStream::connect(door).is_ok());
    let (middleman, calls) = (TcpListener::bind((door.ip(), 0)).unwrap(), Arc::new(AtomicUsize::new(0)));
    job.rendezvous = middleman.local_addr().unwrap();
    let counted = calls.clone();
    std::thread::spawn(move || {
        for caller in middleman.incoming().flatten() {
            let counted = counted.clone();
            std::thread::spawn(move || carry_all_but_the_second(caller, door, &counted));
        }
    });
    let second = job.start(1, "", JOIN).finish();
    assert!(second.status == 0 && first.finish().status == 0, "{second:?}");
    assert!(calls.load(SeqCst) >= 3);
}

#[test]
fn a_secret_that_others_can_read_is_refused() {
    let job = Job::new(1);
    job.write_secret(0o640);
    job.start(0, "", "true").finish().assert_one_line(2, "chmod 600");
}

#[test]
fn the_options_for_several_machines_go_together() {
    run(&mut shell("--machines 2 --machine 0", "true")).assert_one_line(2, "--rendezvous");
    let job = Job::new(2);
    job.start(2, "", "true").finish().assert_one_line(2, "numbered 0 to 1");
    job.start(0, "-n 2 --fault cut:node=1", "true").finish().assert_one_line(2, "cannot cut");
}

#[test]
fn survivors_outlive_machine_0_and_a_frozen_machine_and_none_can_join_again() {
    let job = Job::new(36);
    let mut launchers = job.start_lingering();
    let restart = |machine, launcher: Launcher| {
        launcher.signal(Signal::KILL);
        launcher.finish();
        job.start(machine, "", LINGER).finish().assert_one_line(2, "already running");
    };
    // Machine 1 is the parent of the last three.
    restart(1, launchers.remove(1));
    restart(0, launchers.remove(0));
    job.open_gate(launchers);

    let job = Job::new(3);
    let mut launchers = job.start_lingering();
    let frozen = launchers.remove(0);
    frozen.signal(Signal::STOP);
    job.open_gate(launchers);
}

#[test]
fn a_failure_before_start_up_is_over_ends_the_job_on_every_machine() {
    let job = Job::new(35);
    for outcome in finish(job.start_all("", "[ $PMI_RANK = 34 ] && exit 7; [ $PMI_RANK -lt 2 ] || sleep 600"))
    {
        outcome.assert_one_line(7, &format!("rank 34 on {} exited with status 7", named([34])[0]));
    }
}

#[test]
fn a_program_that_is_not_shoals_ends_everywhere_if_it_aborts_or_loses_a_machine() {
    let job = Job::new(3);
    let abort = "[ $PMI_RANK = 2 ] && echo cmd=abort exitcode=9 >&$PMI_FD; sleep 600";
    let in_bash = format!("exec bash -c '{abort}'");
    assert!(finish(job.start_all("", &in_bash)).iter().all(|outcome| outcome.status == 9));

    let mut launchers = job.start_all("", "echo up; sleep 600");
    launchers.iter_mut().for_each(|launcher| drop(launcher.read_lines(1)));
    launchers.pop().unwrap().signal(Signal::KILL);
    finish(launchers).iter().for_each(|outcome| outcome.assert_one_line(1, "lost machine 2"));
}

#[test]
fn a_members_abort_ends_a_machine_whose_ranks_have_not_heard_of_it() {
    let abort = r"bash -c 'echo cmd=recovered >&$PMI_FD; echo cmd=abort exitcode=9 >&$PMI_FD'";
    let (job, script) =
        (Job::new(3), format!(r#""$@" > /dev/null; [ $PMI_RANK = 2 ] && {abort}; sleep 600"#));
    assert!(finish(job.start_all("--timeout 60", &script)).iter().all(|outcome| outcome.status == 9));
}

#[test]
fn nobody_waits_for_a_rank_that_has_ended_on_another_machine() {
    let job = Job::new(3);
    for outcome in finish(job.start_all("", r#"[ $PMI_RANK = 2 ] || exec "$@" 2> /dev/null"#)) {
        outcome.assert_one_line(1, "has ended while others wait");
    }
}

#[test]
fn nobody_waits_for_a_machine_whose_ranks_are_all_stopped() {
    let job = Job::new(3);
    let script = r#"case $PMI_RANK in 0) sleep 600 ;; 1) exec "$@" 2> /dev/null ;; 2) kill -STOP $$ ;; esac"#;
    for outcome in finish(job.start_all("", script)) {
        outcome.assert_one_line(1, "has been stopped for 8s while others wait");
    }
}

#[test]
fn nobody_waits_for_a_machine_whose_launcher_is_frozen() {
    let job = Job::new(3);
    // Once a barrier has been passed, every launcher has been heard from.
    let script = r#"bash -c 'echo cmd=barrier_in >&$PMI_FD; read -u $PMI_FD'
        [ $PMI_RANK = 1 ] && exec "$@" 2> /dev/null; echo up; sleep 600"#;
    let mut launchers = job.start_all("", script);
    let mut frozen = launchers.pop().unwrap();
    frozen.read_lines(1);
    frozen.signal(Signal::STOP);
    let since = std::time::Instant::now();
    for outcome in finish(launchers) {
        outcome.assert_one_line(1, "has been silent for 8s while others wait");
    }
    assert!(since.elapsed() < Duration::from_secs(30));
    frozen.signal(Signal::CONT);
    assert_eq!(frozen.finish().status, 1);
}

#[test]
fn a_fault_is_applied_by_the_machine_that_has_its_rank() {
    let job = Job::new(2);
    let script = r#""$@" > /dev/null; [ $PMI_RANK != 3 ] || sleep 600"#;
    let outcomes = finish(job.start_all("-n 2 --fault kill:rank=3@1s", script));
    assert_eq!((outcomes[0].status, outcomes[0].errors.as_str()), (0, ""));
    assert!(outcomes[1].errors.contains("kill:rank=3@1s applied"), "{outcomes:?}");
}

#[test]
fn a_process_listens_where_its_settings_say() {
    let settings = Settings::from_env().unwrap();
    let joined = init::join(&settings).unwrap();
    let address = joined.endpoint.address();
    assert!(TcpListener::bind(address).is_err());
    let agent = joined.directory.agent_address(joined.directory.node_of(joined.me));
    assert!(UdpSocket::bind(agent).is_err());
    println!("\nlistening {address}");
    joined.pmi.into_iter().for_each(|mut pmi| init::conclude(&mut *pmi).unwrap());
}

#[test]
fn ranks_listen_at_the_given_address_and_ports() {
    let job = Job::new(2);
    let script = r#"exec "$1" --exact machines::a_process_listens_where_its_settings_say --nocapture"#;
    let (own, given) = (job.rendezvous.ip(), Job::new(1).rendezvous.ip());
    let options = ["".into(), format!("--address {given}")].map(|it| format!("-n 7 --ports 9000-9008 {it}"));
    let launchers = vec![job.start(0, &options[0], script), job.start(1, &options[1], script)];
    for (outcome, ip) in finish(launchers).iter().zip([own, given]) {
        let is_listed = |port| outcome.output.contains(&format!("listening {ip}:{port}\n"));
        assert_eq!((9000..=9008).filter(|&port| is_listed(port)).count(), 7, "{outcome:?}");
    }
}

#[test]
fn ranks_take_a_list_of_addresses_in_turn() {
    let job = Job::new(1);
    let script = r#"echo $PMI_RANK $("$1" --exact machines::a_process_listens_where_its_settings_say --nocapture | grep ^listening)"#;
    let ips = [(); 2].map(|()| Job::new(1).rendezvous.ip());
    let outcomes = finish(vec![job.start(0, &format!("-n 5 --address {},{}", ips[0], ips[1]), script)]);
    for rank in 0..5 {
        assert!(outcomes[0].output.contains(&format!("{rank} listening {}:", ips[rank % 2])), "{outcomes:?}");
    }
}

#[test]
fn the_timeout_covers_the_wait_for_other_machines() {
    for machine in 0..2 {
        let job = Job::new(2);
        job.start(machine, "--timeout 1 --rendezvous-deadline 60s", JOIN)
            .finish()
            .assert_one_line(110, "--timeout");
    }
}
