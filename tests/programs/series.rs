//! The twin of series.c. After step 25, the first rank 0 stops, with its keeper, until its replacement has reached step 35.

use std::fs::{self, File};
use std::io::{BufWriter, Write};
use std::thread;
use std::time::Duration;

use rustix::process::{Pid, Signal, getpid, getppid, kill_process};
use shoal_checkpoint::{Array, Result, run_resilient};

fn open_series(length: u64) -> BufWriter<File> {
    let file = File::options().append(true).create(true).open("series").unwrap();
    file.set_len(length).unwrap();
    BufWriter::new(file)
}

fn fall_asleep() {
    fs::write("sleeper", format!("{} {}", std::process::id(), std::os::unix::process::parent_id())).unwrap();
    kill_process(getppid().unwrap(), Signal::STOP).unwrap();
    kill_process(getpid(), Signal::STOP).unwrap();
}

/// The sleeper gets a head start on its keeper, which ends it.
fn see_sleeper_out() {
    let note = fs::read_to_string("sleeper").unwrap();
    fs::create_dir("woken").unwrap();
    let (sleeper, keeper) = note.split_once(' ').unwrap();
    for process in [sleeper, keeper] {
        kill_process(Pid::from_raw(process.parse().unwrap()).unwrap(), Signal::CONT).unwrap();
        thread::sleep(Duration::from_millis(500));
    }
    while fs::metadata(format!("/proc/{sleeper}/exe")).is_ok() {
        thread::sleep(Duration::from_millis(1));
    }
}

fn main() -> Result {
    let job = shoal::init()?;
    run_resilient(job.world(), |world, checkpoints| {
        let (mut step, mut length) = ([0u64], [0u64]);
        checkpoints.restore("step", &mut step)?;
        checkpoints.restore("length", &mut length)?;
        let mut series = (world.rank() == 0).then(|| open_series(length[0]));
        while step[0] < 40 {
            world.barrier()?;
            step[0] += 1;
            if let Some(series) = &mut series {
                length[0] += series.write(format!("{}\n", step[0]).as_bytes()).unwrap() as u64;
            }
            if step[0] % 10 == 0 {
                series.as_mut().map_or(Ok(()), Write::flush).unwrap();
                checkpoints.commit(&[Array::new("step", &step), Array::new("length", &length)])?;
            }
            match (world.rank(), step[0], job.is_replacement()) {
                (0, 25, false) => fall_asleep(),
                (0, 35, _) if fs::metadata("woken").is_err() => see_sleeper_out(),
                _ => {}
            }
        }
        Ok(())
    })?;
    println!("ranks {}", job.world().allreduce_one(1, shoal::Operation::Sum)?);
    Ok(job.finalize()?)
}
