//! What a healthy job costs its agents and its ranks, in counts.

use std::time::Duration;

use shoal_wire::{RangeSet, Signature};

use crate::control::{Age, OpenCall, Report, StallQuery, Topic, Waits, encode};
use crate::tests::COMM;
use crate::tests::cluster::Cluster;
use crate::{Agent, AgentConfig, Vitals};

#[test]
fn an_idle_agent_judges_and_saves_only_at_its_ticks() {
    let mut cluster = Cluster::new(130, 0);
    cluster.run(2.0);
    cluster.sites.iter_mut().for_each(|site| site.full_runs = 0);
    cluster.run(2.0);
    assert!(cluster.sites.iter().all(|site| site.full_runs == 20));
}

fn stalled_in(call: u64, rank: usize, locals: usize) -> Report {
    let topic = Topic::Collective(OpenCall { signature: Signature([call, 0]), rank, age: Age::Stalled });
    let query = StallQuery { comm: COMM, topic, askers: RangeSet::of(rank), about: (0..locals).into() };
    Report { waits: Waits { stall_queries: vec![query] }, ..Report::default() }
}

#[test]
fn a_view_wakes_only_the_ranks_that_it_concerns() {
    const LOCALS: usize = 64;
    let (mut agent, mut now) =
        (Agent::new(&AgentConfig::new(0, [0; LOCALS].into_iter().collect())), Duration::ZERO);
    // Returns whom the views of the next four seconds concern.
    let mut report = |ranks: std::ops::Range<usize>, report_of: &dyn Fn(usize) -> Report| {
        ranks.for_each(|rank| agent.read_report(rank, &encode(&report_of(rank))));
        let views = (0..40).filter_map(|_| {
            now += Duration::from_millis(100);
            agent.tick(now, &[Vitals::BeatAt(now); LOCALS]).view
        });
        Vec::from_iter(views.map(|view| view.concerned))
    };
    assert_eq!(report(0..LOCALS, &|_| Report::default()), [(0..LOCALS).into()]);
    assert_eq!(report(1..LOCALS, &|rank| stalled_in(1, rank, LOCALS)), [RangeSet::of(0)], "the late one");
    assert_eq!(report(1..LOCALS, &|_| Report::default()), [RangeSet::EMPTY], "when the query lapses");
    assert_eq!(report(7..8, &|_| Report { receipt: 1, ..Report::default() }), [RangeSet::of(7)]);
    let withdrawal = |_| Report { has_withdrawn: true, ..Report::default() };
    assert_eq!(report(8..9, &withdrawal), [(0..LOCALS).into()], "a failure");
}
