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

    /// Runs the hook, and returns the parameters of PARM03.
    fn restart(&self) -> String {
        let mut hook = Command::new(repository().join("examples/mitgcm/before_restart.py"));
        let output =
            hook.current_dir(self.0.path()).env("SHOAL_JOB_START", JOB_START_S.to_string()).output().unwrap();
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
