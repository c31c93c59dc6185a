//! The ten seconds run while other members compute, also for a link with no way round that the call has yet to use.

use std::cell::Cell;
use std::time::Duration;

use shoal_plan::{Collective, Layout};
use shoal_sim::{Caller, Damage, Setup, Simulation};

use super::detours::exact;

const PROMISED: Duration = Duration::from_secs(10);
const FAULT_AT: Duration = Duration::from_secs(4);
const LATENESS: Duration = Duration::from_secs(40);

/// The last rank is late for a transpose. Meanwhile `fault` takes every route from its data for rank 0.
fn rank_0_has_its_error_in_time(sizes: &[usize], fault: impl FnOnce(&mut Simulation)) {
    let (layout, error_at) = (Layout::block(sizes), Cell::new(None));
    let mut simulation = Simulation::new(&Setup::new(&layout, 1), async |caller: Caller| {
        caller.compute(u32::from(caller.me() == layout.size() - 1) * LATENESS).await;
        if exact(&caller, Collective::Alltoall, 16 << 10).await.is_err() && caller.me() == 0 {
            error_at.set(Some(caller.now()));
        }
        caller.compute(10 * LATENESS).await;
    });
    while simulation.step(FAULT_AT) {}
    fault(&mut simulation);
    while simulation.step(LATENESS + PROMISED) {}
    let time = error_at.get().expect("there is no error even once data waits") - FAULT_AT;
    assert!(time <= PROMISED, "the error is late: {time:?}");
}

#[test]
fn when_all_that_a_node_sends_is_damaged() {
    rank_0_has_its_error_in_time(&[1; 5], |it| it.damage(4, Damage::EveryFrame));
}

/// A known issue. Once it is mended, expect no panic.
#[test]
#[should_panic(expected = "the error is late")]
fn when_all_that_one_of_its_ranks_sends_is_damaged() {
    rank_0_has_its_error_in_time(&[2, 2], |it| it.damage(3, Damage::EveryFrame));
}

#[test]
fn when_a_link_is_cut_and_nobody_can_relay() {
    rank_0_has_its_error_in_time(&[1; 5], |it| {
        it.refuse_relays();
        it.set_cut(0, 4, true);
    });
}

#[test]
fn when_a_link_damages_data_and_nobody_can_relay() {
    rank_0_has_its_error_in_time(&[1; 5], |it| {
        it.refuse_relays();
        it.damage(4, Damage::EveryFrameTo(0));
    });
}

#[test]
fn when_no_tcp_passes_between_two_halves_of_the_job() {
    rank_0_has_its_error_in_time(&[1; 6], |it| {
        for (a, b) in (0..3).flat_map(|a| (3..6).map(move |b| (a, b))) {
            it.open_black_hole(a, b);
            it.open_black_hole(b, a);
        }
    });
}
