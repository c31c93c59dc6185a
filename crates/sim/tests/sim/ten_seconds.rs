//! A cut link, a paused node and a killed node, during a transpose and during a halo exchange, give errors in time.

use std::cell::RefCell;
use std::time::Duration;

use shoal_engine::SendMode;
use shoal_plan::{Call, Collective, Layout, Node};
use shoal_sim::fabric::Hardware;
use shoal_sim::{Caller, Setup, Simulation};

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
    Cut,
    Pause,
    Kill,
}

/// Repeats the work until it fails, and returns when that call began. As a model does, a rank whose halo fails revokes.
async fn fail(caller: &Caller, work: Work, each: usize) -> Duration {
    let world = caller.world().await;
    let (me, size) = caller.place_in(world);
    caller.compute(ENTRY_AT).await;
    loop {
        let entered_at = caller.now();
        let calls = match work {
            Work::Transpose => {
                let bytes = NODE_BYTES / (each * size);
                vec![caller.collective(world, Call::new(Collective::Alltoall, bytes), &vec![0; size * bytes])]
            }
            Work::Halo => {
                let peers = [1, size - 1, each, size - each].map(|step| (me + step) % size);
                let receives = peers.map(|peer| caller.receive(world, Some(peer), None, 64));
                let sends = peers.map(|peer| caller.send(world, peer, 0, vec![0; 64], SendMode::Standard));
                receives.into_iter().chain(sends).collect()
            }
        };
        for call in calls {
            if caller.finish(call).await.is_err() {
                if work == Work::Halo {
                    caller.with(|engine| engine.revoke(world));
                }
                return entered_at;
            }
        }
        caller.compute(STEP).await;
    }
}

fn errors_come_in_time(nodes: usize, each: usize, work: Work, fault: Fault) {
    let (layout, victim): (_, Node) = (Layout::block(&vec![each; nodes]), nodes / 2);
    let mut hardware = Hardware { tick: Duration::from_millis(100), ..Hardware::default() };
    if work == Work::Transpose {
        hardware.link_bytes_per_second = NODE_BYTES as f64 / TRANSPOSE_SECONDS;
    }
    let failures = RefCell::new(vec![None; layout.size()]);
    let program = async |caller: Caller| {
        let entered_at = fail(&caller, work, each).await;
        failures.borrow_mut()[caller.me()] = Some((entered_at, caller.now()));
        caller.compute(2 * LIMIT).await;
    };
    let mut simulation = Simulation::new(&Setup { hardware, ..Setup::new(&layout, 1) }, program);
    while simulation.step(FAULT_AT) {}
    match fault {
        Fault::Cut => simulation.set_cut(victim, if work == Work::Halo { victim + 1 } else { 0 }, true),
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
