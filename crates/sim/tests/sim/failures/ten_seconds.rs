//! A node that is cut off, paused or killed during a transpose or a halo exchange gives errors in time. A bad link gives none.

use std::cell::{Cell, RefCell};
use std::time::Duration;

use shoal_engine::Error;
use shoal_plan::{Collective, Layout, Node};
use shoal_sim::fabric::Hardware;
use shoal_sim::{Caller, Setup, Simulation};

use crate::links::detours::exact;

const PROMISED: Duration = Duration::from_secs(10);
const ENTRY_AT: Duration = Duration::from_secs(1);
const FAULT_AT: Duration = Duration::from_millis(2250);
const STEP: Duration = Duration::from_millis(500);
const LIMIT: Duration = Duration::from_secs(15);

/// What a node sends in a transpose, which at full size is a byte for each pair of ranks. Links are so slow that it lasts.
const NODE_BYTES: usize = 2 << 20;
const TRANSPOSE_SECONDS: f64 = 2.5;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Work {
    Transpose,
    /// With the ranks in the same place on the two nodes beside its own, and with the two ranks beside it.
    Halo,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Fault {
    /// The node passes only datagrams.
    Cut,
    Pause,
    Kill,
}

/// Does the work once, and checks the result.
async fn step(caller: &Caller, work: Work, each: usize) -> Result<(), Error> {
    let (_, size) = caller.place_in(caller.world().await);
    match work {
        Work::Transpose => exact(caller, Collective::Alltoall, NODE_BYTES / (each * size)).await,
        Work::Halo => caller.exchange_halos(each).await,
    }
}

/// Repeats the work until it fails, and returns when that call began.
async fn fail(caller: &Caller, work: Work, each: usize) -> Duration {
    caller.compute(ENTRY_AT).await;
    loop {
        let entered_at = caller.now();
        if step(caller, work, each).await.is_err() {
            return entered_at;
        }
        caller.compute(STEP).await;
    }
}

fn hardware(work: Work) -> Hardware {
    let mut hardware = Hardware { tick: Duration::from_millis(100), ..Hardware::default() };
    if work == Work::Transpose {
        hardware.link_bytes_per_second = NODE_BYTES as f64 / TRANSPOSE_SECONDS;
    }
    hardware
}

/// No call may take 5 s longer than the link's rate allows.
fn a_bad_link_costs_seconds(nodes: usize, each: usize, work: Work, fault: fn(&mut Simulation, Node, Node)) {
    let (layout, victim) = (Layout::block(&vec![each; nodes]), nodes / 2);
    let (longest, finished) = (Cell::new(Duration::ZERO), Cell::new(0));
    let program = async |caller: Caller| {
        caller.compute(ENTRY_AT).await;
        for _ in 0..if work == Work::Halo { 8 } else { 2 } {
            let entered_at = caller.now();
            step(&caller, work, each).await.unwrap();
            longest.set(longest.get().max(caller.now() - entered_at));
            caller.compute(STEP).await;
        }
        finished.set(finished.get() + 1);
        caller.compute(2 * LIMIT).await;
    };
    let mut simulation =
        Simulation::new(&Setup { hardware: hardware(work), ..Setup::new(&layout, 1) }, program);
    while simulation.step(FAULT_AT) {}
    fault(&mut simulation, victim, if work == Work::Halo { victim + 1 } else { 0 });
    while finished.get() < layout.size() {
        assert!(simulation.step(2 * LIMIT), "a call is late");
    }
    let stall = longest.get().as_secs_f64() - if work == Work::Halo { 0.0 } else { TRANSPOSE_SECONDS };
    println!("{nodes}x{each}, {work:?}, a bad link: a stall of {stall:.1} s");
    assert!(stall <= 5.0);
}

fn errors_come_in_time(nodes: usize, each: usize, work: Work, fault: Fault) {
    let (layout, victim, hardware) = (Layout::block(&vec![each; nodes]), nodes / 2, hardware(work));
    let failures = RefCell::new(vec![None; layout.size()]);
    let program = async |caller: Caller| {
        let entered_at = fail(&caller, work, each).await;
        failures.borrow_mut()[caller.me()] = Some((entered_at, caller.now()));
        caller.compute(2 * LIMIT).await;
    };
    let mut simulation = Simulation::new(&Setup { hardware, ..Setup::new(&layout, 1) }, program);
    while simulation.step(FAULT_AT) {}
    match fault {
        Fault::Cut => (0..nodes).for_each(|other| simulation.open_black_hole(victim, other)),
        Fault::Pause => layout.ranks_on(victim).for_each(|rank| simulation.set_paused(rank, true)),
        Fault::Kill => layout.ranks_on(victim).for_each(|rank| simulation.kill(rank)),
    }
    let survivors =
        || (0..layout.size()).filter(|&rank| fault == Fault::Cut || layout.node_of(rank) != victim);
    let mut now = FAULT_AT;
    while now < LIMIT && survivors().any(|rank| failures.borrow()[rank].is_none()) {
        now += STEP;
        while simulation.step(now) {}
    }
    let delay = |rank: usize| {
        let (entered_at, failed_at) = failures.borrow()[rank].expect("every survivor has an error");
        assert!(failed_at >= FAULT_AT, "rank {rank} failed before the fault");
        failed_at - entered_at.max(FAULT_AT)
    };
    let slowest = survivors().map(delay).max().unwrap();
    println!(
        "{nodes}x{each}, {work:?}, {fault:?}: {} errors, the slowest after {slowest:.1?}",
        survivors().count()
    );
    assert!(slowest <= PROMISED);
}

#[test]
fn on_a_few_dozen_nodes() {
    for fault in [Fault::Kill, Fault::Cut, Fault::Pause] {
        errors_come_in_time(40, 4, Work::Halo, fault);
        errors_come_in_time(40, 4, Work::Transpose, fault);
    }
}

#[test]
fn a_bad_link_on_a_few_dozen_nodes() {
    a_bad_link_costs_seconds(40, 4, Work::Halo, |it, a, b| it.set_cut(a, b, true));
    a_bad_link_costs_seconds(40, 4, Work::Transpose, |it, a, b| it.set_cut(a, b, true));
    a_bad_link_costs_seconds(40, 4, Work::Transpose, |it, a, b| it.limit_size(a, b));
}

#[test]
#[ignore = "takes 15 GB"]
fn a_bad_link_at_full_size() {
    a_bad_link_costs_seconds(512, 64, Work::Halo, |it, a, b| it.set_cut(a, b, true));
    a_bad_link_costs_seconds(512, 64, Work::Transpose, |it, a, b| it.limit_size(a, b));
}

#[test]
#[ignore = "takes 3 GB"]
fn a_cut_in_a_halo_exchange_at_full_size() {
    errors_come_in_time(512, 64, Work::Halo, Fault::Cut);
}

#[test]
#[ignore = "takes 3 GB"]
fn a_pause_in_a_halo_exchange_at_full_size() {
    errors_come_in_time(512, 64, Work::Halo, Fault::Pause);
}

#[test]
#[ignore = "takes 3 GB"]
fn a_kill_in_a_halo_exchange_at_full_size() {
    errors_come_in_time(512, 64, Work::Halo, Fault::Kill);
}

#[test]
#[ignore = "takes 15 GB"]
fn a_cut_in_a_transpose_at_full_size() {
    errors_come_in_time(512, 64, Work::Transpose, Fault::Cut);
}

#[test]
#[ignore = "takes 15 GB"]
fn a_pause_in_a_transpose_at_full_size() {
    errors_come_in_time(512, 64, Work::Transpose, Fault::Pause);
}

#[test]
#[ignore = "takes 15 GB"]
fn a_kill_in_a_transpose_at_full_size() {
    errors_come_in_time(512, 64, Work::Transpose, Fault::Kill);
}
