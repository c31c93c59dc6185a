//! Repairs that do not work keep to the budget of their node, and of their pair of nodes.

use super::*;

const EACH: usize = 32;

/// Each process of node 0 is connected to so many peers on each of so many other nodes. Then all is cut. Returns the connects of
/// the next 6 s, and checks that every frame arrives after the heal.
fn connects_in_a_cut(nodes: usize, peers: usize) -> usize {
    let far = (0..nodes * peers).map(|index| (1 + index / peers) as u16);
    let places: Vec<_> = [0; EACH].into_iter().chain(far).collect();
    let mut job = Job::on_nodes(&places, Weather::FINE, 0);
    let send =
        |job: &mut Job| (0..EACH).for_each(|from| (EACH..places.len()).for_each(|to| job.send(from, to, 8)));
    send(&mut job);
    job.deliver_within(ms(5000));
    job.run_for(ms(3000));
    job.world().weather.passes_bytes = None;
    let before = job.world().connects;
    send(&mut job);
    job.run_for(ms(6000));
    let connects = job.world().connects - before;
    job.world().weather = Weather::FINE;
    job.deliver_within(ms(1500));
    connects
}

#[test]
fn a_thousand_stalled_channels_between_two_nodes_make_few_connects() {
    let connects = connects_in_a_cut(1, 32);
    assert!((12..100).contains(&connects), "{connects} connects");
}

#[test]
fn so_do_as_many_from_one_node_to_many() {
    let connects = connects_in_a_cut(32, 1);
    assert!((25..200).contains(&connects), "{connects} connects");
}

/// A repair that works is paid back. The budget alone would take over a minute.
#[test]
fn a_thousand_dead_flows_between_two_nodes_are_all_repaired_in_time() {
    let mut job = Job::on_nodes(&[[0; EACH], [1; EACH]].concat(), Weather::FINE, 0);
    for _ in 0..2 {
        (0..EACH * EACH).for_each(|pair| job.send(pair / EACH, EACH + pair % EACH, 8));
        job.deliver_within(ms(7000));
        job.run_for(ms(3000));
        (0..EACH).for_each(|host| job.world().kill_flows(host));
    }
}
