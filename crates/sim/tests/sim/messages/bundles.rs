//! Neighbourhood calls in quick succession, whose datagrams for one node share a packet.

use std::cell::Cell;
use std::time::Duration;

use fastrand::Rng;
use shoal_engine::{Error, Guarding, Subtask};
use shoal_plan::Layout;
use shoal_sim::fabric::{Damage, Hardware, Memory, Weather};
use shoal_sim::{Caller, Setup, Simulation};
use shoal_wire::{Buffer, CommId};

const NODES: [usize; 4] = [4; 4];
const SIZE: usize = 16;
const PROMISED: Duration = Duration::from_secs(10);

/// How far ahead each of a rank's receivers is.
const BOTH_WAYS: &[usize] = &[1, 4, 5, SIZE - 5, SIZE - 4, SIZE - 1];

async fn exchange(caller: &Caller, world: CommId, round: usize) -> Result<(), Error> {
    // Its desk is open meanwhile.
    let pause = Duration::from_micros(if (round + caller.me()).is_multiple_of(3) { 80 } else { 0 });
    exchange_with(caller, world, round, BOTH_WAYS, Guarding::Off, pause).await
}

/// One checked exchange, with a `pause` between its start and its wait. Every seventh fits no bundle.
async fn exchange_with(
    caller: &Caller,
    world: CommId,
    round: usize,
    distances: &[usize],
    guarding: Guarding,
    pause: Duration,
) -> Result<(), Error> {
    let (me, bytes) = (caller.me(), if round.is_multiple_of(7) { 2000 } else { round % 600 + 1 });
    let block = |from: usize, to: usize| vec![(round + 16 * from + to) as u8; bytes];
    let leg = |peer, memory| Subtask { peer, label: 0, buffer: Buffer { memory, bytes } };
    let sends = distances.iter().map(|it| (me + it) % SIZE).map(|to| leg(to, Memory::from(block(me, to))));
    let receives =
        Vec::from_iter(distances.iter().map(|it| leg((me + SIZE - it) % SIZE, Memory::undefined(bytes))));
    let request = caller.with(|engine| engine.exchange(world, 0, sends, receives.clone(), guarding));
    if !pause.is_zero() {
        caller.compute(pause).await;
    }
    caller.run(|_| request).await?;
    for Subtask { peer, buffer, .. } in receives {
        assert!(buffer.memory.withdraw() == block(peer, me), "from {peer} to {me} in round {round}");
    }
    Ok(())
}

/// Exchanges until an error, and counts each rank's rounds.
async fn exchange_for_ever(caller: Caller, rounds: &[Cell<usize>; SIZE]) {
    let (world, own) = (caller.world().await, &rounds[caller.me()]);
    while exchange(&caller, world, own.get() + 1).await.is_ok() {
        own.set(own.get() + 1);
    }
    own.set(usize::MAX);
    caller.compute(2 * PROMISED).await;
}

fn run_until(simulation: &mut Simulation, limit: Duration, seed: u64, is_done: impl Fn() -> bool) {
    while !is_done() {
        assert!(simulation.step(limit), "seed {seed} is stuck");
    }
}

/// A round has 72 blocks between nodes. Simulated ranks take turns, so only each one's own share packets, which leaves 45.
#[test]
fn blocks_for_one_node_share_a_packet() {
    let weather = Some(Weather { packets_per_second: f64::INFINITY, queue: PROMISED, loss: 0.0 });
    let setup = Setup {
        hardware: Hardware { weather, ..Hardware::default() },
        ..Setup::new(&Layout::block(&NODES), 0)
    };
    let rounds = Default::default();
    let mut simulation = Simulation::new(&setup, |caller| exchange_for_ever(caller, &rounds));
    let [before, after] = [50, 150].map(|goal| {
        run_until(&mut simulation, PROMISED, 0, || rounds[0].get() >= goal);
        simulation.packets().sent
    });
    assert!(after - before < 100 * 55, "{} packets in 100 rounds", after - before);
}

#[test]
fn bundled_blocks_arrive_whole_through_loss_resets_damage_and_pauses() {
    for seed in 0..12 {
        let (rng, rounds) = (&mut Rng::with_seed(seed), Default::default());
        let hardware = if seed % 2 == 0 { Hardware::default() } else { Hardware::random(rng) };
        let setup = Setup { hardware, ..Setup::new(&Layout::block(&NODES), seed) };
        let mut simulation = Simulation::new(&setup, |caller| exchange_for_ever(caller, &rounds));
        for goal in (40..400).step_by(40) {
            run_until(&mut simulation, 60 * PROMISED, seed, || rounds.iter().all(|it| it.get() >= goal));
            assert!(rounds.iter().all(|it| it.get() < usize::MAX), "seed {seed}: a call has failed");
            let victim = rng.usize(..SIZE);
            match rng.u8(..3) {
                0 => simulation.reset(victim, (victim + 4) % SIZE),
                1 => simulation.damage(victim, Damage::OneFrame),
                _ => {
                    simulation.set_paused(victim, true);
                    for _ in 0..rng.usize(..400) {
                        simulation.step(60 * PROMISED);
                    }
                    simulation.set_paused(victim, false);
                }
            }
        }
    }
}

#[test]
fn a_porter_that_is_killed_fails_every_call_in_time() {
    for seed in 0..SIZE as u64 {
        let (victim, rounds) = (seed as usize, Default::default());
        let setup = Setup::new(&Layout::block(&NODES), seed);
        let mut simulation = Simulation::new(&setup, |caller| exchange_for_ever(caller, &rounds));
        run_until(&mut simulation, PROMISED, seed, || rounds[victim].get() >= 30 + victim);
        simulation.kill(victim);
        run_until(&mut simulation, PROMISED, seed, || {
            (0..SIZE).all(|rank| rank == victim || rounds[rank].get() == usize::MAX)
        });
    }
}

/// Each rank in turn stays away from a call, either before it or between its start and its wait. Whoever finishes computes, so
/// nothing is repaired behind the scenes.
#[test]
fn a_rank_that_stays_away_holds_up_only_those_that_receive_from_it() {
    const ROUNDS: usize = 40;
    const ABSENCE: Duration = Duration::from_secs(5);
    const LONGEST_WAIT: Duration = Duration::from_millis(1);
    // With the long hop, no connection's own timer is as quick as the limit.
    for (distances, hop_us) in [(BOTH_WAYS, 50), (BOTH_WAYS, 300), (&[1, 4, 5, 6, 8][..], 50)] {
        for (absent, guarding) in (0..SIZE).flat_map(|rank| [(rank, Guarding::Off), (rank, Guarding::On)]) {
            let program = async |caller: Caller| {
                let (world, me) = (caller.world().await, caller.me());
                for round in 1..ROUNDS {
                    exchange_with(&caller, world, round, distances, Guarding::Off, Duration::ZERO)
                        .await
                        .unwrap();
                }
                let (start, absence) = (caller.now(), if me == absent { ABSENCE } else { Duration::ZERO });
                let between = if guarding == Guarding::On { absence } else { Duration::ZERO };
                if absence > between {
                    caller.compute(absence).await;
                }
                exchange_with(&caller, world, ROUNDS, distances, guarding, between).await.unwrap();
                let waited = caller.now() - start;
                let must_wait = me == absent || distances.contains(&((me + SIZE - absent) % SIZE));
                assert!(
                    must_wait || waited < LONGEST_WAIT + 2 * Duration::from_micros(hop_us),
                    "{me} waited {waited:?} for {absent}: {distances:?}, {hop_us} us, {guarding:?}"
                );
                caller.compute(ABSENCE).await;
                caller.run(|engine| engine.finalize()).await.unwrap();
            };
            let hardware = Hardware { latency: Duration::from_micros(hop_us), ..Hardware::default() };
            let setup = Setup { hardware, ..Setup::new(&Layout::block(&NODES), 0) };
            Simulation::new(&setup, program).run(10 * PROMISED);
        }
    }
}
