//! No packet or report makes an agent panic, spin, name a node that does not exist or save what cannot be resumed.
#![no_main]

use std::time::Duration;

use libfuzzer_sys::arbitrary::{self, Arbitrary};
use libfuzzer_sys::fuzz_target;
use shoal_agent::{Agent, AgentConfig, Vitals, describe_packet};

/// The node of each process. The last is a spare.
const NODE_OF: [u32; 6] = [0, 1, 1, 2, 3, 1];
const NODES: usize = 4;
const OWN_NODE: usize = 1;
const LOCALS: usize = 3;

#[derive(Arbitrary, Debug)]
enum Move<'a> {
    Packet { from: u8, bytes: &'a [u8] },
    Report { local: u8, bytes: &'a [u8] },
    Beat(u8),
    End(u8),
    Wait { ms: u16 },
    Handover,
}

fuzz_target!(|moves: Vec<Move<'_>>| {
    let config = AgentConfig {
        node: OWN_NODE,
        nodes: NODE_OF.into_iter().collect(),
        spares: 1,
        vacancies: 0,
        timeouts: true,
        outage_deadline: Duration::from_secs(30),
    };
    let (mut agent, mut now) = (Agent::new(&config), Duration::ZERO);
    let mut vitals = [Vitals::BeatAt(now); LOCALS];
    for choice in moves.into_iter().take(100) {
        match choice {
            Move::Packet { from, bytes } => {
                describe_packet(bytes);
                agent.receive(from.into(), bytes);
            }
            Move::Report { local, bytes } => agent.read_report(usize::from(local) % LOCALS, bytes),
            Move::Beat(local) => vitals[usize::from(local) % LOCALS] = Vitals::BeatAt(now),
            Move::End(local) => vitals[usize::from(local) % LOCALS] = Vitals::Ended,
            Move::Wait { ms } => now += Duration::from_millis(ms.into()),
            Move::Handover => agent = Agent::resume(&config, &agent.save()).expect("it has just been saved"),
        }
        let actions = agent.tick(now, &vitals);
        assert!(actions.next_tick > now);
        assert!(actions.packets.iter().all(|&(to, _)| to < NODES));
    }
});
