//! The checker's verdict on every algorithm.
//!
//! Rank count, placement, collective, root and candidate are crossed in full. Sizes and calling modes are
//! crossed in full with the rootless collectives, and dealt out in turn over the roots of the others.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;
use std::sync::Arc;

use fastrand::Rng;
use rayon::prelude::*;
use shoal_plan::limits::NODE_RANKS;
use shoal_plan::{ALGORITHMS, Call, Collective, Layout, Machine, Plan, Reduction, Step, candidates, choose};
use shoal_sim::cases::{
    Case, Placement, call_of_about, narrow_machine, partial, rooted_at, rootless, with_single_copy,
};
use shoal_sim::reference::Operator;

const MOST_RANKS: usize = 70;
const ELEMENT_BYTES: usize = Operator::ELEMENT_BYTES;

#[derive(Clone, Copy)]
enum Size {
    Nothing,
    OneElement,
    /// Not a multiple of anything, and fewer elements than there may be ranks.
    Awkward,
    /// Beyond what small algorithms are meant for.
    Large,
    /// Enough slabs to go round every staging ring more than once.
    ManyRounds,
}

const SIZES: [Size; 5] = [Size::Nothing, Size::OneElement, Size::Awkward, Size::Large, Size::ManyRounds];

impl Size {
    fn case(self, layout: &Arc<Layout>, collective: Collective, rng: &mut Rng) -> Case {
        let per_block = matches!(collective, Collective::Allgather | Collective::Alltoall);
        let unit_bytes = if collective.reduction().is_some() { ELEMENT_BYTES } else { 1 };
        let machine = Machine { crowding: if rng.bool() { 1 } else { 8 }, ..Machine::default() };
        let (bytes, machine) = match self {
            Self::Nothing => (0, machine),
            Self::OneElement => (unit_bytes, machine),
            Self::Awkward => (rng.usize(2..200) * unit_bytes, machine),
            Self::Large if per_block => (rng.usize(1 << 10..1 << 12), machine),
            Self::Large => (rng.usize(1 << 15..1 << 17), machine),
            Self::ManyRounds if per_block => (rng.usize(200..400), narrow_machine(32 * layout.most_locals())),
            Self::ManyRounds if unit_bytes == 1 => {
                (rng.usize(1000..2000) * layout.nodes(), narrow_machine(256))
            }
            Self::ManyRounds => {
                (rng.usize(100..200) * layout.nodes(), narrow_machine(32 * layout.most_locals()))
            }
        };
        Case::new(layout.clone(), collective, bytes.next_multiple_of(unit_bytes))
            .on(with_single_copy(machine))
    }
}

/// Nobody in place, everybody who may be, or some.
fn in_mode(case: Case, mode: usize, rng: &mut Rng) -> Case {
    case.in_place(|| [false, true, rng.bool()][mode % 3])
}

/// Returns the names of the algorithms that it proved.
fn prove(case: &Case) -> BTreeSet<String> {
    let prove_one = |(name, plans): (String, Vec<_>)| match case.check(&plans) {
        Ok(_) => name.split(':').next().unwrap_or_default().to_owned(),
        Err(flaw) => panic!("{name} fails for {case}\n{flaw}"),
    };
    case.candidates().map(prove_one).collect()
}

/// Proves the cases that `cases` makes for each of the rank counts in each placement. A count has the same cases in any range.
fn prove_on_layouts(
    ranks: RangeInclusive<usize>,
    seed: u64,
    cases: impl Fn(&Arc<Layout>, &mut Rng) -> Vec<Case> + Sync,
) -> BTreeSet<String> {
    let mut rng = Rng::with_seed(seed);
    let layouts = (1..=*ranks.end()).flat_map(|size| Placement::ALL.map(|placement| (size, placement)));
    let layouts: Vec<_> = layouts.map(|(size, placement)| (size, placement, rng.fork())).collect();
    layouts
        .into_par_iter()
        .filter(|(size, ..)| ranks.contains(size))
        .flat_map(|(size, placement, mut rng)| cases(&Arc::new(placement.layout(size, &mut rng)), &mut rng))
        .flat_map_iter(|case| prove(&case))
        .collect()
}

#[test]
fn every_algorithm_is_exact_for_every_collective_and_root_on_1_to_16_ranks() {
    let kinds = [prove_rootless, prove_rooted, prove_partial];
    let proved: BTreeSet<_> = kinds.iter().flat_map(|prove| prove(1..=16)).collect();
    assert_eq!(proved, ALGORITHMS.iter().map(|algorithm| algorithm.name().to_owned()).collect());
}

#[test]
fn small_calls_are_exact_among_nodes_that_share_hosts() {
    prove_on_layouts(3..=24, 4, |layout, rng| {
        let roots = [0, rng.usize(..layout.size()), layout.size() - 1];
        let rooted = roots.into_iter().flat_map(|root| rooted_at(root).into_iter().chain(partial(root)));
        let collectives = rootless().into_iter().chain(rooted);
        let case = |collective: Collective| {
            let elements = if collective == Collective::Barrier { 0 } else { rng.usize(1..200) };
            let call = call_of_about(collective, elements, layout.size(), rng);
            let machine = Machine { host_nodes: rng.usize(2..=4), ..Machine::default() };
            in_mode(Case::of(layout.clone(), call).on(machine), rng.usize(..3), rng)
        };
        collectives.map(case).collect()
    });
}

fn prove_rootless(ranks: RangeInclusive<usize>) -> BTreeSet<String> {
    prove_on_layouts(ranks, 1, |layout, rng| {
        let mut cases = Vec::new();
        for collective in rootless() {
            let modes = if matches!(collective, Collective::Barrier | Collective::Alltoall) { 1 } else { 3 };
            for (size, mode) in SIZES.into_iter().flat_map(|size| (0..modes).map(move |mode| (size, mode))) {
                cases.push(in_mode(size.case(layout, collective, rng), mode, rng));
            }
        }
        cases
    })
}

fn prove_rooted(ranks: RangeInclusive<usize>) -> BTreeSet<String> {
    prove_on_layouts(ranks, 2, |layout, rng| {
        let first_turn = rng.usize(..SIZES.len());
        let mut cases = Vec::new();
        for root in 0..layout.size() {
            // With nothing to move the root plays no part, so one root is enough for that size.
            let sizes =
                if root == 0 { &SIZES } else { &SIZES[1 + (first_turn + root) % (SIZES.len() - 1)..][..1] };
            for (collective, size) in sizes.iter().flat_map(|size| rooted_at(root).map(|each| (each, size))) {
                cases.push(size.case(layout, collective, rng).in_place(|| rng.bool()));
            }
        }
        cases
    })
}

/// Gathers, scatters and scans.
fn prove_partial(ranks: RangeInclusive<usize>) -> BTreeSet<String> {
    prove_on_layouts(ranks, 3, |layout, rng| {
        let mut cases = Vec::new();
        for (index, size) in SIZES.into_iter().enumerate() {
            for collective in partial(rng.usize(..layout.size())) {
                let sized = size.case(layout, collective, rng);
                let call = call_of_about(
                    collective,
                    sized.calls[0].bytes / collective.element_bytes(),
                    layout.size(),
                    rng,
                );
                cases.push(in_mode(
                    Case::of(layout.clone(), call).on(sized.machine),
                    index + layout.size(),
                    rng,
                ));
            }
        }
        cases
    })
}

#[test]
fn every_plan_fits_the_shared_space_of_the_fullest_nodes() {
    let fast = Machine { link_bytes_per_ms: 12_500_000, ..Machine::default() };
    let layout = Arc::new(Layout::block(&[NODE_RANKS; 3]));
    for collective in rootless().into_iter().chain(rooted_at(0)).chain(partial(0)) {
        for elements in [1, 1000, 1 << 20] {
            let elements = if collective == Collective::Barrier { 0 } else { elements };
            let call = call_of_about(collective, elements, layout.size(), &mut Rng::with_seed(5));
            // Planning panics if it claims too much.
            candidates(&layout, &call, &fast).iter().for_each(|candidate| drop(candidate.plan(0)));
        }
    }
}

#[test]
fn a_transpose_is_exact_with_the_unequal_rings_of_the_fastest_links() {
    let fastest = Machine { link_bytes_per_ms: 25_000_000, ..Machine::default() };
    for (sizes, bytes) in [(&[384; 2][..], 300), (&[7, 1, 5, 3], 300_000), (&[3; 24], 40_000)] {
        let case = Case::new(Layout::cyclic(sizes), Collective::Alltoall, bytes).on(fastest);
        let all = candidates(&case.layout, &case.calls[0], &fastest);
        let streamed = all.iter().find(|candidate| candidate.answers_to("streamed")).unwrap();
        let plans: Vec<_> = (0..case.layout.size()).map(|rank| streamed.plan(rank)).collect();
        case.check(&plans).unwrap_or_else(|flaw| panic!("{case}\n{flaw}"));
    }
}

#[test]
fn the_first_ranks_of_a_large_node_carry_no_slabs_of_a_transpose() {
    let case = Case::new(Layout::block(&[64, 13, 1, 24, 12]), Collective::Alltoall, 1536);
    let (_, plans) = case.candidates().find(|(name, _)| name == "streamed:copies=2").unwrap();
    case.check(&plans).unwrap();
    let sends = |plan| !sent_bytes(plan).is_empty();
    let first_sender = |node| case.layout.ranks_on(node).position(|rank| sends(&plans[rank])).unwrap();
    assert_eq!([0, 1, 2, 3, 4].map(first_sender), [8, 1, 0, 3, 0]);
}

#[test]
fn the_allreduces_of_two_and_three_hops_are_exact_on_512_nodes_of_64() {
    let case =
        Case::new(Layout::block(&[64; 512]), Collective::Allreduce(Operator::Mix.reduction()), ELEMENT_BYTES);
    let all = candidates(&case.layout, &case.calls[0], &case.machine);
    let three_hops = all.iter().find(|candidate| candidate.cost.hops == 3).expect("512 nodes are 8x8x8");
    let two_hops =
        all.iter().find(|candidate| candidate.answers_to("exchange:radix=23x23,leaders=22")).unwrap();
    for candidate in [two_hops, three_hops] {
        let plans: Vec<_> = (0..case.layout.size()).map(|rank| candidate.plan(rank)).collect();
        case.check(&plans).unwrap_or_else(|flaw| panic!("{} fails: {flaw}", candidate.name));
    }
}

#[test]
fn long_allgathers_are_exact_in_chunks_among_hundreds_of_nodes() {
    let mut rng = Rng::with_seed(6);
    let sizes = Vec::from_iter((0..263).map(|node| 1 + node % 3));
    for layout in [Layout::block(&sizes), Layout::cyclic(&sizes)] {
        let counts = (0..layout.size()).map(|_| rng.usize(..10_000) * rng.usize(..2));
        let uneven = Call::with_counts(Collective::Allgatherv, counts.collect());
        for call in [uneven, Call::new(Collective::Allgather, 2500)] {
            let case = Case::of(layout.clone(), call);
            let chosen = choose(&case.layout, &case.calls[0], &case.machine, None);
            assert!(chosen.name.contains("chunks"), "{}", chosen.name);
            let plans = Vec::from_iter((0..layout.size()).map(|rank| chosen.plan(rank)));
            case.check(&plans).unwrap_or_else(|flaw| panic!("{} fails: {flaw}", chosen.name));
        }
    }
}

/// Each call has more pieces than strands, so that some strand takes a second turn.
#[test]
fn long_reductions_and_broadcasts_are_exact_in_pieces_among_hundreds_of_nodes() {
    let (mut rng, mut cases) = (Rng::with_seed(7), Vec::new());
    let sizes = Vec::from_iter((0..263).map(|node| 1 + node % 3));
    for layout in [Layout::block(&sizes), Layout::cyclic(&sizes)].map(Arc::new) {
        let (root, reduction) = (rng.usize(..layout.size()), Operator::Mix.reduction());
        let scanned_bytes = if layout.is_block() { 100_000 } else { 4_000 };
        for (algorithm, collective, bytes) in [
            ("halving", Collective::Allreduce(reduction), 400_000),
            ("halving", Collective::Reduce { root, reduction }, 400_000),
            ("halving", Collective::ReduceScatter(reduction), 400_000),
            ("halving", Collective::Broadcast { root }, 700_000),
            ("exchange", Collective::Allreduce(Operator::Sum.reduction()), 200_000),
            ("exchange", Collective::Scan { reduction, is_exclusive: layout.is_block() }, scanned_bytes),
        ] {
            let call = call_of_about(collective, bytes / collective.element_bytes(), layout.size(), &mut rng);
            cases.push((algorithm, Case::of(layout.clone(), call).in_place(|| rng.bool())));
        }
    }
    cases.into_par_iter().for_each(|(algorithm, case)| {
        let pieces = |name: &str| name.split_once(",chunks=").map_or(0, |(_, count)| count.parse().unwrap());
        let [apart, in_place] = [false, true].map(|in_place| {
            let all = candidates(&case.layout, &case.calls[0].clone().in_place(in_place), &case.machine);
            let long = all.into_iter().filter(|it| it.answers_to(algorithm) && pieces(&it.name) > 4);
            long.min_by_key(|it| pieces(&it.name))
                .unwrap_or_else(|| panic!("no {algorithm} in pieces for {case}"))
        });
        let plan = |(rank, call): (usize, &Call)| if call.in_place { &in_place } else { &apart }.plan(rank);
        let plans = Vec::from_iter(case.calls.iter().enumerate().map(plan));
        case.check(&plans).unwrap_or_else(|flaw| panic!("{} fails for {case}\n{flaw}", apart.name));
    });
}

/// In the second layout, half of the ranks are in order, so some values cover several ranks' shares.
#[test]
fn small_calls_are_exact_where_a_node_divides_the_work_on_scattered_ranks() {
    let mut rng = Rng::with_seed(1);
    for ordered_ranks in [0, 300] {
        let mut nodes: Vec<_> = (0..601).map(|rank| rank / 40).collect();
        rng.shuffle(&mut nodes[ordered_ranks..]);
        let layout = Layout::new(nodes);
        for collective in [Collective::Allreduce(Operator::Mix.reduction()), Collective::Allgather] {
            let case = in_mode(Case::new(layout.clone(), collective, ELEMENT_BYTES), 2, &mut rng);
            let all = candidates(&case.layout, &case.calls[0], &case.machine);
            assert!(prove(&case).contains("exchange"));
            let (plan, mut steps) =
                (all.iter().find(|it| it.answers_to("exchange")).unwrap().plan(599), Vec::new());
            plan.strands[0].write_round(0, &mut steps);
            assert!(steps.len() < layout.size() / 4, "{} steps", steps.len());
        }
    }
}

#[test]
fn among_few_nodes_a_long_transpose_is_exact_with_hardly_any_grants() {
    let layouts = [Layout::block(&[1, 1]), Layout::block(&[4; 6]), Layout::cyclic(&[7, 1, 5, 3, 2, 6])];
    for layout in layouts {
        let (bytes, machine) = ((192 << 10) / layout.size(), narrow_machine(64 * layout.most_locals()));
        let case = Case::new(layout, Collective::Alltoall, bytes).on(machine);
        let (_, plans) = case.candidates().find(|(name, _)| name.starts_with("streamed")).unwrap();
        case.check(&plans).unwrap_or_else(|flaw| panic!("{case}\n{flaw}"));
        let (grants, slabs): (Vec<_>, Vec<_>) =
            plans.iter().flat_map(sent_bytes).partition(|&bytes| bytes == 0);
        assert!(10 * grants.len() < slabs.len(), "{} grants for {} slabs", grants.len(), slabs.len());
    }
}

/// The size of each message that a plan sends.
fn sent_bytes(plan: &Plan) -> Vec<usize> {
    let (mut steps, mut sizes) = (Vec::new(), Vec::new());
    for strand in &plan.strands {
        for round in 0..strand.rounds() {
            strand.write_round(round, &mut steps);
            for step in &steps {
                if let Step::Send { bytes, .. } = *step {
                    sizes.push(bytes);
                }
            }
        }
    }
    sizes
}

mod long {
    use super::*;

    #[test]
    fn collectives_without_a_root_are_exact_on_17_to_48_ranks() {
        prove_rootless(17..=48);
    }

    #[test]
    fn collectives_without_a_root_are_exact_on_49_to_60_ranks() {
        prove_rootless(49..=60);
    }

    #[test]
    fn collectives_without_a_root_are_exact_on_61_to_70_ranks() {
        prove_rootless(61..=MOST_RANKS);
    }

    #[test]
    fn collectives_from_every_root_are_exact_on_17_to_48_ranks() {
        prove_rooted(17..=48);
    }

    #[test]
    fn collectives_from_every_root_are_exact_on_49_to_60_ranks() {
        prove_rooted(49..=60);
    }

    #[test]
    fn collectives_from_every_root_are_exact_on_61_to_70_ranks() {
        prove_rooted(61..=MOST_RANKS);
    }

    #[test]
    fn gathers_scatters_and_scans_are_exact_on_17_to_70_ranks() {
        prove_partial(17..=MOST_RANKS);
    }

    #[test]
    fn small_calls_are_exact_where_free_ranks_receive() {
        let machine = Machine { hop_ns: Machine::default().message_ns, ..Machine::default() };
        prove_on_layouts(1..=MOST_RANKS, 35, |layout, rng| {
            let root = rng.usize(..layout.size());
            let collectives = rootless().into_iter().chain(rooted_at(root)).chain(partial(root));
            let case = |collective| {
                let elements = if collective == Collective::Barrier { 0 } else { rng.usize(1..8) };
                let call = call_of_about(collective, elements, layout.size(), rng);
                in_mode(
                    Case::of(layout.clone(), call).on(machine),
                    2 * usize::from(collective != Collective::Alltoall),
                    rng,
                )
            };
            collectives.filter(|_| layout.size() <= MOST_RANKS / 2).map(case).collect()
        });
    }

    #[test]
    fn every_reduction_is_exact_for_elements_of_any_size() {
        prove_on_layouts(1..=MOST_RANKS, 4, |layout, rng| {
            let element_bytes = 1 + (2f64.powf(25.0 * rng.f64()) as usize);
            let (reduction, root) = (Reduction { element_bytes, ordered: true }, rng.usize(..layout.size()));
            let collectives = [
                Collective::Reduce { root, reduction },
                Collective::Allreduce(reduction),
                Collective::ReduceScatter(reduction),
                Collective::Scan { reduction, is_exclusive: rng.bool() },
            ];
            let case = |collective| {
                let call = call_of_about(collective, rng.usize(1..5), layout.size(), rng);
                Case::of(layout.clone(), call).in_place(|| rng.bool())
            };
            collectives.map(case).into()
        });
    }

    #[test]
    fn buffers_over_4_gib_are_exact() {
        let fast = Machine { link_bytes_per_ms: 12_500_000, ..Machine::default() };
        let layout = Arc::new(Layout::block(&[2, 1, 2]));
        let collectives: Vec<_> = rootless().into_iter().chain(rooted_at(3)).collect();
        collectives.into_par_iter().for_each(|collective| {
            prove(&Case::new(layout.clone(), collective, (4 << 30) + 24).on(with_single_copy(fast)));
        });
    }
}
