//! A tick costs only what is due.

use super::*;

const PEERS: usize = 100;

/// Member 0 has sent a frame to each other, and all that has been acknowledged.
fn quiet_job() -> Job {
    let mut job = Job::new(PEERS + 1, Weather::FINE, 0);
    job.members.iter_mut().for_each(|member| member.channels.set_watched(true));
    (1..=PEERS).for_each(|peer| job.send(0, peer, 8));
    job.deliver_within(ms(10));
    job.run_for(ms(3000));
    job
}

#[test]
fn a_tick_visits_only_the_channels_that_have_something_to_find_out() {
    let mut job = quiet_job();
    job.send(0, 1, 8);
    job.run_for(ms(600));
    let channels = &job.members[0].channels;
    assert_eq!((channels.channels.len(), channels.awake.len()), (PEERS, 1));
}

#[test]
fn no_alarm_is_set_while_all_is_quiet_and_somebody_watches_for_frames() {
    let mut job = quiet_job();
    assert!(job.world().hosts.iter().all(|host| host.alarm.is_none()));
    job.world().kill_flows(0);
    job.send(0, 1, 8);
    job.deliver_within(ms(2000));
    job.assert_comes_to_rest();
    assert!(job.world().hosts.iter().all(|host| host.alarm.is_none()));
}

#[test]
fn a_process_that_goes_back_to_computing_still_reads_its_frames() {
    let mut job = quiet_job();
    job.members[1].mode = Mode::Computing;
    job.members[1].channels.set_watched(false);
    job.run_for(MINUTE);
    job.send(0, 1, 8);
    job.deliver_within(limits::IDLE_TICK);
}
