//! "No fault, no error", on networks that are slow, short of packets, lossy, and full of the job's own traffic.

use std::cell::{Cell, RefCell};
use std::time::Duration;

use shoal_engine::Outcome;
use shoal_plan::{Call, Collective, Layout};
use shoal_sim::fabric::{Hardware, Weather};
use shoal_sim::{Caller, Setup, Simulation};

const PROMISED_FOR_A_SHRINK: Duration = Duration::from_secs(30);
const LIMIT: Duration = Duration::from_secs(300);

/// 50 Mbit/s and 1,500 packets a second, behind a buffer of 4 MiB.
fn narrow_network() -> Hardware {
    Hardware {
        latency: Duration::from_micros(700),
        link_bytes_per_second: 6.25e6,
        weather: Some(Weather { packets_per_second: 1500.0, queue: Duration::from_millis(670), loss: 0.0 }),
        ..Hardware::default()
    }
}

fn lossy_network() -> Hardware {
    let weather = Weather { packets_per_second: 1e6, queue: Duration::from_millis(13), loss: 0.1 };
    Hardware { link_bytes_per_second: 312.5e6, weather: Some(weather), ..Hardware::default() }
}

/// Runs `program` everywhere, and then keeps the process alive. Fails if any has an error to tell of, or has not ended.
fn all_succeed(layout: &Layout, hardware: Hardware, program: impl AsyncFn(&Caller) -> Result<(), String>) {
    let ends = RefCell::new(Vec::new());
    let live = async |caller: Caller| {
        let outcome = program(&caller).await;
        ends.borrow_mut().push((caller.now(), outcome));
        caller.compute(LIMIT).await;
    };
    let mut simulation = Simulation::new(&Setup { hardware, ..Setup::new(layout, 1) }, live);
    while ends.borrow().len() < layout.size() && simulation.step(LIMIT) {}
    let ends = ends.borrow();
    let errors: Vec<_> = ends.iter().filter(|(_, outcome)| outcome.is_err()).collect();
    let last_at = ends.last().map(|&(at, _)| at);
    println!(
        "the last ended at {last_at:.1?}; {:?}, at most {} control packets a second",
        simulation.packets(),
        simulation.peak_control_rate()
    );
    assert!(errors.is_empty(), "{} ranks failed, the first with {:?}", errors.len(), errors[0]);
    assert_eq!(ends.len(), layout.size(), "some ranks hang");
}

fn transposes(layout: &Layout, hardware: Hardware, block_bytes: usize) {
    all_succeed(layout, hardware, async |caller| {
        let (world, me) = (caller.world().await, caller.me());
        for call in [Call::BARRIER, Call::new(Collective::Alltoall, block_bytes)].iter().cycle().take(4) {
            let pending = caller.collective(world, call.clone(), &vec![me as u8; call.bytes * layout.size()]);
            let (_, output) = caller.finish(pending).await.map_err(|error| error.to_string())?;
            assert!(output.iter().enumerate().all(|(index, &byte)| byte == (index / block_bytes) as u8));
        }
        Ok(())
    });
}

/// One rank revokes the group in the middle of a transpose. Nobody has failed, so the shrink must keep everybody.
fn rebuild(layout: &Layout, hardware: Hardware, block_bytes: usize) {
    let last_entry = Cell::new(Duration::ZERO);
    all_succeed(layout, hardware, async |caller| {
        let (world, size) = (caller.world().await, layout.size());
        let call = Call::new(Collective::Alltoall, block_bytes);
        let transpose = caller.collective(world, call, &vec![0; block_bytes * size]);
        if caller.me() == size / 2 {
            caller.compute(Duration::from_secs(2)).await;
            caller.with(|engine| engine.revoke(world));
        }
        drop(caller.finish(transpose).await);
        last_entry.set(last_entry.get().max(caller.now()));
        let outcome = caller.run(|engine| engine.shrink(world)).await.map_err(|error| error.to_string())?;
        let Outcome::Created(comm) = outcome else { panic!("a shrink gives a group") };
        let (kept, time) = (caller.place_in(comm).1, caller.now() - last_entry.get());
        if kept < size || time > PROMISED_FOR_A_SHRINK {
            return Err(format!("the shrink kept {kept} ranks and took {time:?}"));
        }
        let barrier = caller.finish(caller.collective(comm, Call::BARRIER, &[])).await;
        barrier.map(drop).map_err(|error| error.to_string())
    });
}

#[test]
#[ignore = "large"]
fn transposes_finish_on_a_link_that_is_short_of_packets() {
    transposes(&Layout::block(&[16; 128]), narrow_network(), 88);
}

#[test]
#[ignore = "large"]
fn a_shrink_on_a_full_link_keeps_everybody() {
    rebuild(&Layout::block(&[16; 128]), narrow_network(), 256);
}

#[test]
#[ignore = "large"]
fn transposes_finish_though_a_tenth_of_the_packets_are_lost() {
    transposes(&Layout::block(&[2; 200]), lossy_network(), 88);
}

/// A known issue: see journal/bugs/swamped-node.md. Once it is mended, expect no panic.
#[test]
#[ignore = "large"]
#[should_panic(expected = "is broken")]
fn transposes_finish_beside_a_slow_node() {
    transposes(&Layout::block(&[8; 128]), Hardware { slow_nodes: vec![(5, 4)], ..narrow_network() }, 88);
}
