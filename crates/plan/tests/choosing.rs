//! Choosing by size classes: it must not depend on a rank's history, nor pick what the checker does not prove.

use std::sync::Arc;

use shoal_plan::{Call, Chooser, Collective, Layout, Machine, Plan, Reduction, Step, candidates, choose};

const SUM: Reduction = Reduction { element_bytes: 8, ordered: true };

fn any_call(random: &mut fastrand::Rng, ranks: usize) -> Call {
    let (root, most_words) = (random.usize(..ranks), 1 << random.usize(..17));
    let mut bytes = || 8 * random.usize(..=most_words);
    let calls = [
        Call::new(Collective::Broadcast { root }, bytes() / 7),
        Call::new(Collective::Reduce { root, reduction: SUM }, bytes()),
        Call::new(Collective::Allreduce(SUM), bytes()),
        Call::new(Collective::Scan { reduction: SUM, is_exclusive: true }, bytes()),
        Call::new(Collective::Gather { root }, bytes()),
        Call::new(Collective::Scatter { root }, bytes()),
        Call::new(Collective::Allgather, bytes()),
        Call::new(Collective::Alltoall, bytes() / 7),
        Call::new(Collective::ReduceScatter(SUM), ranks * bytes()),
        Call::with_counts(Collective::ReduceScatter(SUM), (0..ranks).map(|_| bytes()).collect()),
        Call::with_counts(Collective::Allgatherv, (0..ranks).map(|_| bytes()).collect()),
        Call::with_counts(
            Collective::Allgatherv,
            (0..ranks).map(|rank| bytes() * usize::from(rank == root)).collect(),
        ),
    ];
    random.choice(calls).unwrap()
}

fn first_rounds(plan: &Plan) -> Vec<Vec<Step>> {
    let strands = plan.strands.iter().filter(|strand| strand.rounds() > 0);
    let write = |strand: &shoal_plan::Strand| {
        let mut steps = Vec::new();
        strand.write_round(0, &mut steps);
        steps
    };
    strands.map(write).collect()
}

#[test]
fn whatever_came_before_a_call_gets_the_same_plan_and_that_is_a_candidate_nearly_as_cheap_as_any() {
    let (mut random, machine) = (fastrand::Rng::with_seed(1), Machine::default());
    for layout in
        [Layout::block(&[5]), Layout::block(&[3; 8]), Layout::cyclic(&[7, 1, 5, 3, 2, 6])].map(Arc::new)
    {
        let mut chooser = Chooser::default();
        for _ in 0..4000 {
            let (call, rank) = (any_call(&mut random, layout.size()), random.usize(..layout.size()));
            let mut name = String::new();
            let plan =
                chooser.plan(&layout, &call, &machine, None, rank, |chosen, _| name = chosen.to_owned());
            assert_eq!(name, choose(&layout, &call, &machine, None).name, "{call:?}");

            let all = candidates(&layout, &call, &machine);
            let same = all.iter().find(|candidate| candidate.name == name).expect("its preconditions hold");
            assert_eq!(first_rounds(&plan), first_rounds(&same.plan(rank)), "{name} for {call:?}");
            assert!(
                same.cost.time_ns <= all[0].cost.time_ns * 3 / 2,
                "{name} loses to {} for {call:?}",
                all[0].name
            );
        }
    }
}

/// Where the cores set the pace, start-up gives the same figures each time but for the link's rate.
#[test]
fn on_a_fast_network_the_main_job_gets_the_same_plans_whatever_rate_was_measured() {
    let min = Call::new(Collective::Allreduce(Reduction { element_bytes: 8, ordered: false }), 8);
    for (nodes, locals, step) in [
        (2, 16, "exchange:radix=2,leaders=2"),
        (4, 4, "exchange:radix=4,leaders=3"),
        (4, 8, "exchange:radix=4,leaders=6"),
        (8, 4, "exchange:radix=8,leaders=4"),
    ] {
        let layout = Arc::new(Layout::block(&vec![locals; nodes]));
        let transpose = Call::new(Collective::Alltoall, (48 << 20) / layout.size());
        for link_bytes_per_ms in [1_000_000, 1_600_000, 2_000_000, 3_150_000].map(|each| each * locals) {
            let machine = bridged(link_bytes_per_ms);
            let chosen = [&min, &transpose].map(|call| choose(&layout, call, &machine, None).name);
            assert_eq!(
                chosen,
                [step, "flat:copies=1"],
                "{nodes}x{locals} at {link_bytes_per_ms} bytes a millisecond"
            );
        }
    }
}

/// One round would connect every pair of nodes, and a third costs a hop.
#[test]
fn the_main_jobs_allreduce_takes_two_hops_at_full_size() {
    let min = Call::new(Collective::Allreduce(Reduction { element_bytes: 8, ordered: false }), 8);
    for (nodes, locals, step) in
        [(512, 64, "exchange:radix=23x23,leaders=22"), (1024, 192, "exchange:radix=32x32,leaders=31")]
    {
        let layout = Arc::new(Layout::block(&vec![locals; nodes]));
        for link_bytes_per_ms in [6_300_000, 12_500_000, 25_000_000] {
            let machine = Machine { hop_ns: 63_000, ..bridged(link_bytes_per_ms) };
            assert_eq!(
                choose(&layout, &min, &machine, None).name,
                step,
                "{link_bytes_per_ms} bytes a millisecond"
            );
        }
    }
}

/// Through tunnels, a step with one round among 64 machines took 1.3 times as long as with two. Among 20, one was best.
#[test]
fn rounds_through_tunnels_are_narrow() {
    let min = Call::new(Collective::Allreduce(Reduction { element_bytes: 8, ordered: false }), 8);
    for (nodes, hops) in [(16, 1), (64, 2)] {
        let layout = Arc::new(Layout::block(&vec![2; nodes]));
        for hop_ns in [500_000, 800_000, 1_600_000, 3_150_000] {
            let chosen = choose(&layout, &min, &Machine { hop_ns, ..bridged(250_000) }, None);
            assert!(
                chosen.answers_to("exchange") && chosen.cost.hops == hops,
                "{} at {hop_ns} ns",
                chosen.name
            );
        }
    }
}

/// Each peer added half a hop to a round on 64 machines, where three rounds were quickest. Two starts read that twice apart.
#[test]
fn a_tunnel_that_was_found_dear_takes_three_rounds_however_dear() {
    let min = Call::new(Collective::Allreduce(Reduction { element_bytes: 8, ordered: false }), 8);
    let layout = Arc::new(Layout::block(&[2; 64]));
    for hop_ns in [500_000, 800_000, 1_600_000, 3_150_000] {
        let name =
            |tunnel_ns| choose(&layout, &min, &Machine { hop_ns, tunnel_ns, ..bridged(250_000) }, None).name;
        for tunnel_ns in [hop_ns / 4, hop_ns, 10 * hop_ns] {
            assert!(
                name(tunnel_ns).starts_with("exchange:radix=4x4x4,"),
                "{} at {hop_ns} ns",
                name(tunnel_ns)
            );
        }
        assert_eq!(name(10_000), name(0));
    }
}

/// Slices of 10 KiB took up to 1.4 times as long, since each has a grant and acknowledgements.
#[test]
fn a_long_reduce_on_a_slow_link_is_cut_coarsely() {
    let call = Call::new(Collective::Reduce { root: 5, reduction: SUM }, 8 << 20);
    let machine = Machine { hop_ns: 63_000, link_bytes_per_ms: 315_000, ..Machine::default() };
    let chosen = choose(&Arc::new(Layout::block(&[4; 6])), &call, &machine, None);
    assert_eq!(chosen.name, "reduce-scatter:chunks=36");
}

#[test]
fn shared_cores_on_a_fast_link_send_long_blocks_directly_and_stage_short_ones() {
    let layout = Arc::new(Layout::block(&[64; 4]));
    for link_bytes_per_ms in [4_000_000, 8_000_000, 12_500_000] {
        let machine = Machine { crowding: 8, ..bridged(link_bytes_per_ms) };
        let is_direct = |bytes| {
            choose(&layout, &Call::new(Collective::Alltoall, bytes), &machine, None).answers_to("flat")
        };
        assert_eq!([1536, 48 << 10].map(is_direct), [false, true], "{link_bytes_per_ms} bytes a millisecond");
    }
}

/// What start-up measures over a kernel bridge.
fn bridged(link_bytes_per_ms: usize) -> Machine {
    Machine {
        hop_ns: 10_000,
        message_ns: 10_000,
        link_bytes_per_ms,
        socket_bytes_per_ms: 4_000_000,
        copy_bytes_per_ms: 16_000_000,
        fetch_bytes_per_ms: 12_500_000,
        ..Machine::default()
    }
}
