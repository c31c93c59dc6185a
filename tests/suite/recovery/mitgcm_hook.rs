//! examples/mitgcm/before_restart.py, on made-up pickups of two packages in two tiles.

use std::fs::{self, File};
use std::path::PathBuf;
use std::process::Command;
use std::time::{Duration, SystemTime};

use shoal_tests::repository;
use tempfile::TempDir;

const JOB_START_S: u64 = 1_000_000;
const PIECES: [(&str, &str); 4] =
    [("pickup_cd", "001.001"), ("pickup_cd", "002.001"), ("pickup", "001.001"), ("pickup", "002.001")];
const FROM_0_TO_100: &str = " nIter0=       0,\n nTimeSteps = 100,\n#nIter0=5,\n deltaTClock = 10.,";

/// The directory of a run.
struct Folder(TempDir);

impl Folder {
    fn new(times: &str) -> Self {
        let folder = Self(tempfile::tempdir().unwrap());
        fs::write(folder.path("data"), format!(" &PARM01\n viscAh=5.E5,\n &\n &PARM03\n{times}\n &\n"))
            .unwrap();
        folder
    }

    fn path(&self, name: &str) -> PathBuf {
        self.0.path().join(name)
    }

    fn write(&self, name: &str, contents: &[u8], time_s: u64) {
        fs::write(self.path(name), contents).unwrap();
        let time = SystemTime::UNIX_EPOCH + Duration::from_secs(time_s);
        File::open(self.path(name)).unwrap().set_modified(time).unwrap();
    }

    fn pickup_at(self, suffix: &str, iteration: u8, time_s: u64) -> Self {
        for (package, tile) in PIECES {
            let range = if tile == "001.001" { "1, 3" } else { "4, 6" };
            let fields =
                if package == "pickup" { " nFlds = [ 1 ];\n fldList = {\n 'Uvel    '\n };\n" } else { "" };
            let meta = format!(
                " nDims = [ 2 ];\n dimList = [\n 6, {range},\n 2, 1, 2\n ];\n dataprec = [ 'float64' ];\n \
                 nrecords = [ 5 ];\n timeStepNumber = [ {iteration} ];\n{fields}"
            );
            self.write(&format!("{package}.{suffix}.{tile}.data"), &[iteration; 3 * 2 * 5 * 8], time_s);
            self.write(&format!("{package}.{suffix}.{tile}.meta"), meta.as_bytes(), time_s);
        }
        self
    }

    fn rolling(self, suffix: &str, iteration: u8) -> Self {
        self.pickup_at(suffix, iteration, JOB_START_S + u64::from(iteration))
    }

    fn pickup(self, iteration: u8) -> Self {
        self.rolling(&format!("{iteration:010}"), iteration)
    }

    fn cut_short(&self, name: &str, before: &str) {
        let text = fs::read_to_string(self.path(name)).unwrap();
        fs::write(self.path(name), &text[..text.find(before).unwrap()]).unwrap();
    }

    /// One file for all ranks, and its description. The model has started at `JOB_START_S`.
    fn global(self, suffix: &str, iteration: u8) -> Self {
        let meta = format!(
            " dimList = [\n 6, 1, 6,\n 2, 1, 2\n ];\n dataprec = [ 'float64' ];\n nrecords = [ 1 ];\n \
             timeStepNumber = [ {iteration} ];\n fldList = {{\n 'Uvel    '\n }};\n"
        );
        let time_s = JOB_START_S + u64::from(iteration);
        self.write(&format!("pickup.{suffix}.data"), &[iteration; 6 * 2 * 8], time_s);
        self.write(&format!("pickup.{suffix}.meta"), meta.as_bytes(), time_s);
        self.write("data", &fs::read(self.path("data")).unwrap(), JOB_START_S);
        self
    }

    fn hook(&self) -> Command {
        let mut hook = Command::new(repository().join("examples/mitgcm/before_restart.py"));
        hook.current_dir(self.0.path()).env("SHOAL_JOB_START", JOB_START_S.to_string());
        hook
    }

    #[track_caller]
    fn assert_refused(&self, hook: &mut Command, cause: &str) {
        let (data, output) = (fs::read(self.path("data")).unwrap(), hook.output().unwrap());
        let is_named = String::from_utf8_lossy(&output.stderr).contains(cause);
        assert!(!output.status.success() && is_named, "{output:?}");
        assert_eq!(fs::read(self.path("data")).unwrap(), data);
    }

    /// Runs the hook, and returns the parameters of PARM03.
    fn restart(&self) -> String {
        let output = self.hook().output().unwrap();
        assert!(output.status.success(), "{output:?}");
        let data = fs::read_to_string(self.path("data")).unwrap();
        assert!(data.starts_with(" &PARM01\n viscAh=5.E5,\n &\n &PARM03\n"), "{data}");
        let lines = data.lines().skip(4).filter(|line| !line.starts_with('#'));
        lines.flat_map(|line| line.chars()).filter(|it| !" &".contains(*it)).collect()
    }
}

#[test]
fn it_goes_on_from_the_last_pickup_to_the_same_end_each_time() {
    let folder = Folder::new(FROM_0_TO_100).pickup(20).pickup(40);
    assert_eq!(folder.restart(), "nIter0=40,nTimeSteps=60,deltaTClock=10.,");
    assert_eq!(folder.restart(), "nIter0=40,nTimeSteps=60,deltaTClock=10.,");
    assert_eq!(folder.pickup(80).pickup(100).restart(), "nIter0=80,nTimeSteps=20,deltaTClock=10.,");
}

#[test]
fn it_passes_over_a_last_pickup_that_is_torn_in_any_way() {
    fn remove(folder: &Folder, names: &[&str]) {
        for name in names.iter().flat_map(|name| ["data", "meta"].map(|end| format!("{name}.{end}"))) {
            fs::remove_file(folder.path(&name)).unwrap();
        }
    }
    let tears: [fn(&Folder); 9] = [
        |it| it.write("pickup.0000000040.002.001.data", &[0; 232], JOB_START_S),
        |it| it.write("pickup_cd.0000000040.001.001.data", &[], JOB_START_S),
        |it| it.cut_short("pickup.0000000040.002.001.meta", " nDims"),
        |it| it.cut_short("pickup.0000000040.002.001.meta", " nFlds"),
        |it| it.cut_short("pickup_cd.0000000040.002.001.meta", " timeStep"),
        |it| fs::remove_file(it.path("pickup.0000000040.001.001.meta")).unwrap(),
        |it| remove(it, &["pickup_cd.0000000040.002.001"]),
        |it| remove(it, &["pickup_cd.0000000040.001.001", "pickup_cd.0000000040.002.001"]),
        |it| remove(it, &["pickup_cd.0000000040.002.001", "pickup.0000000040.002.001"]),
    ];
    for (number, tear) in tears.into_iter().enumerate() {
        let folder = Folder::new(FROM_0_TO_100).pickup(20).pickup(40);
        tear(&folder);
        assert_eq!(folder.restart(), "nIter0=20,nTimeSteps=80,deltaTClock=10.,", "tear {number}");
    }
}

#[test]
fn it_keeps_a_copy_of_the_rolling_pickup_that_the_model_will_overwrite() {
    let folder = Folder::new(FROM_0_TO_100).rolling("ckptB", 20).rolling("ckptA", 30);
    assert_eq!(folder.restart(), "nIter0=30,nTimeSteps=70,deltaTClock=10.,");
    for (package, tile) in PIECES {
        assert_eq!(fs::read(folder.path(&format!("{package}.0000000030.{tile}.data"))).unwrap(), [30; 240]);
    }
}

#[test]
fn a_rolling_pickup_is_torn_once_the_model_has_begun_to_overwrite_it() {
    let folder = Folder::new(FROM_0_TO_100).rolling("ckptA", 20).rolling("ckptB", 30);
    folder.write("pickup_cd.ckptB.002.001.data", &[50; 240], JOB_START_S + 50);
    assert_eq!(folder.restart(), "nIter0=20,nTimeSteps=80,deltaTClock=10.,");
}

#[test]
fn it_takes_no_pickup_of_an_earlier_job() {
    let folder = Folder::new(FROM_0_TO_100).pickup_at("0000000060", 60, JOB_START_S - 1);
    assert_eq!(folder.restart(), "nIter0=0,nTimeSteps=100,deltaTClock=10.,");
}

#[test]
fn it_takes_the_times_in_each_of_the_models_forms() {
    for (given, expected) in [
        (" startTime=100., endTime=1.D3, deltaT=10.,", "nIter0=40,endTime=1.D3,deltaT=10.,"),
        (" STARTTIME=100., ntimesteps=50, deltaT=10.,", "nIter0=40,nTimeSteps=20,deltaT=10.,"),
        (
            " nIter0=10, startTime=600., nEndIter=90, deltaT=10.,",
            "nIter0=40,baseTime=500.0,nEndIter=90,deltaT=10.,",
        ),
        (" nIter0=10, pickupSuff='ckptB', nTimeSteps=50, deltaT=10.,", "nIter0=40,nTimeSteps=20,deltaT=10.,"),
    ] {
        assert_eq!(Folder::new(given).pickup(40).restart(), expected);
    }
}

#[test]
fn it_keeps_each_starts_logs_and_leaves_a_linked_namelist_alone() {
    let folder = Folder::new(FROM_0_TO_100).pickup(20);
    fs::rename(folder.path("data"), folder.path("shared")).unwrap();
    std::os::unix::fs::symlink("shared", folder.path("data")).unwrap();
    for start in ["1", "2"] {
        fs::write(folder.path("STDOUT.0000"), start).unwrap();
        folder.restart();
    }
    let read = |name: &str| fs::read_to_string(folder.path(name)).unwrap();
    assert_eq!([read("restart.1/STDOUT.0000"), read("restart.2/STDOUT.0000")], ["1", "2"]);
    assert!(read("shared").contains(FROM_0_TO_100) && read("restart.1/data") == read("shared"));
}

#[test]
fn a_global_pickup_counts_only_once_a_later_one_has_been_begun() {
    let folder = || Folder::new(FROM_0_TO_100).global("ckptA", 10).global("ckptB", 20);
    assert_eq!(folder().restart(), "nIter0=10,nTimeSteps=90,deltaTClock=10.,");
    let overwritten = folder();
    overwritten.write("pickup.ckptA.data", &[30; 96], JOB_START_S + 30);
    assert_eq!(overwritten.restart(), "nIter0=20,nTimeSteps=80,deltaTClock=10.,");
}

#[test]
fn a_later_start_proves_no_global_pickup_of_an_earlier_one() {
    let folder = Folder::new(FROM_0_TO_100).global("ckptA", 10).global("ckptB", 20);
    folder.restart();
    fs::write(folder.path("pickup.ckptA.data"), [20; 96]).unwrap();
    assert_eq!(folder.restart(), "nIter0=10,nTimeSteps=90,deltaTClock=10.,");
}

#[test]
fn a_global_pickup_that_one_rank_writes_counts_at_once() {
    let folder = Folder::new(&format!("{FROM_0_TO_100} useSingleCpuIO=.TRUE.,")).global("ckptA", 10);
    assert!(folder.restart().starts_with("nIter0=10,"));
}

#[test]
fn it_fails_if_the_run_has_overwritten_the_pickup_that_it_began_from() {
    let times = " nIter0=10, pickupSuff='ckptA', nTimeSteps=50, deltaT=10.,";
    let folder = Folder::new(times).pickup_at("ckptA", 10, JOB_START_S - 1);
    assert_eq!(folder.restart(), "nIter0=10,pickupSuff='ckptA',nTimeSteps=50,deltaT=10.,");
    folder.write("pickup_cd.ckptA.001.001.data", &[20; 240], JOB_START_S + 20);
    folder.assert_refused(&mut folder.hook(), "the pickup ckptA");
    // The last step's pickup is whole, but there is nothing left to run from it.
    let folder = folder.rolling("ckptA", 60);
    folder.assert_refused(&mut folder.hook(), "the pickup ckptA");
}

#[test]
fn it_fails_if_it_is_not_told_when_the_job_started() {
    let folder = Folder::new(FROM_0_TO_100).pickup(20);
    folder.assert_refused(folder.hook().env_remove("SHOAL_JOB_START"), "SHOAL_JOB_START");
}

#[test]
fn it_reads_only_what_the_model_reads() {
    for (given, expected) in [
        (
            " nTimeSteps=50, ! or nTimeSteps=45\n deltaT=10.,",
            "nIter0=40,nTimeSteps=10,!ornTimeSteps=45deltaT=10.,",
        ),
        (
            " nTimeSteps=50, deltaT=10., x='a/b!nIter0=45',",
            "nIter0=40,nTimeSteps=10,deltaT=10.,x='a/b!nIter0=45',",
        ),
        (
            " nTimeSteps=\n 50\n deltaT=10. /\nonce nTimeSteps=45",
            "nIter0=40,nTimeSteps=10,deltaT=10./oncenTimeSteps=45",
        ),
        (" startTime=100., nTimeSteps=50, dTtracerLev=2*10.,", "nIter0=40,nTimeSteps=20,dTtracerLev=2*10.,"),
        ("\tnIter0 = 0 ,\r\n nTimeSteps=50,\r\n deltaT=1.d1,\r", "nIter0=40,nTimeSteps=10,deltaT=1.d1,"),
    ] {
        assert_eq!(Folder::new(given).pickup(40).restart(), expected);
    }
    let folder = Folder::new(" nTimeSteps=50, deltaT=1.0+1,").pickup(40);
    folder.assert_refused(&mut folder.hook(), "the value of deltaT");
}

#[test]
fn its_copy_of_a_rolling_pickup_destroys_no_older_pickup_of_that_number() {
    let folder = Folder::new(FROM_0_TO_100).pickup_at("0000000030", 7, JOB_START_S - 1).rolling("ckptA", 30);
    folder.restart();
    assert_eq!(fs::read(folder.path("restart.1/pickup.0000000030.001.001.data")).unwrap(), [7; 240]);
}

#[test]
fn no_global_file_of_an_older_run_stays_beside_the_tiles_that_it_has_chosen() {
    for suffix in ["ckptA", "0000000030"] {
        let folder = Folder::new(FROM_0_TO_100).rolling(suffix, 30);
        for end in ["", ".data", ".meta"] {
            folder.write(&format!("pickup.{suffix}{end}"), b"older", JOB_START_S - 1);
        }
        assert_eq!(folder.restart(), "nIter0=30,nTimeSteps=70,deltaTClock=10.,");
        assert!(
            !folder.path("pickup.0000000030").exists() && !folder.path("pickup.0000000030.data").exists()
        );
        let older = format!("pickup.{suffix}.data");
        assert!(folder.path(&older).exists() || folder.path("restart.1").join(older).exists());
    }
}
