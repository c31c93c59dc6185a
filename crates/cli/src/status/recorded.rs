//! Judges stragglers on samples of real jobs, kept in tests/recordings. In a live job on a busy machine, the scheduler
//! can make any rank a true straggler.
//!
//! A recording has a line for each rank. Each sample there has the collectives that the rank has started, the
//! microseconds that it has computed and lived, and its polls.

use std::fs;
use std::time::Instant;

use shoal::diagnose::status::Sighting;
use shoal::directory::{self, Directory, Listing};

use super::*;

/// The verdict on the recording called `name`, as if all its ranks were on one node.
fn verdict_on(name: &str) -> String {
    let path = format!("{}/../../tests/recordings/{name}.samples", env!("CARGO_MANIFEST_DIR"));
    let ranks: Vec<Vec<[u64; 4]>> =
        fs::read_to_string(path).unwrap().lines().map(|line| serde_json::from_str(line).unwrap()).collect();
    let sighting = |[collectives, computed_us, age_us, polls]: [u64; 4]| Sighting {
        collectives,
        computed_ns: 1000 * computed_us,
        age_ns: 1000 * age_us,
        polls,
        ..Sighting::default()
    };
    let sample = |index: usize| Sample {
        taken_at: Instant::now(),
        sightings: ranks.iter().map(|samples| Some(sighting(samples[index]))).collect(),
    };
    let stragglers = stragglers::of(&(0..ranks[0].len()).map(sample).collect::<Vec<_>>());
    let node = directory::Node::new("node0".into(), [127, 0, 0, 1].into(), 0);
    let listings = ranks.iter().map(|_| Listing { pid: 100, node: 0, port: 0 }).collect();
    let findings = Findings {
        deadlock: Vec::new(),
        groups: Vec::new(),
        ranks: Vec::new(),
        stragglers,
        nodes: Vec::new(),
        lossy_link: None,
    };
    verdict::of(&findings, &Directory::new(vec![node], listings))
}

#[test]
fn a_rank_that_is_5_ms_late_every_step_is_the_only_one_named() {
    let verdict = verdict_on("late");
    assert!(
        verdict.starts_with("STRAGGLER: rank 229 (") && verdict.ends_with(" ms late for each collective"),
        "{verdict}"
    );
}

#[test]
fn a_healthy_job_has_no_culprit() {
    assert_eq!(verdict_on("halos"), "RUNNING: no stalled collective, straggler or slow link");
}

#[test]
fn no_rank_is_blamed_for_a_link_that_is_narrow_or_long() {
    for program in ["only_steps", "only_sums", "only_halos", "only_transposes"] {
        for link in ["narrow", "long"] {
            let verdict = verdict_on(&format!("{program}-{link}"));
            assert!(verdict.starts_with("RUNNING: no"), "{program}, {link}: {verdict}");
        }
    }
}

#[test]
#[ignore = "tests/recordings/record.sh runs it on a live job"]
fn record() {
    let [pid, path] = ["RECORD_PID", "RECORD_TO"].map(|name| std::env::var(name).expect(name));
    let job = find::jobs(Some(pid.parse().unwrap())).unwrap().pop().expect("the job has started");
    let directory = &job.overview.directory;
    let samples = samples(&mut job.asker().unwrap(), &mut Sampler::new(directory), directory);
    let line = |rank: usize| {
        let seen = samples.iter().map(|sample| sample.sightings[rank].as_ref().expect("every node answers"));
        let rows = seen.map(|it| [it.collectives, it.computed_ns / 1000, it.age_ns / 1000, it.polls]);
        format!("{}\n", json!(rows.collect::<Vec<_>>()))
    };
    fs::write(path, (0..directory.size()).map(line).collect::<String>()).unwrap();
}
