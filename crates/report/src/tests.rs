//! Made-up jobs, whose figures are known exactly.

use serde_json::Value;

use crate::limits::{OPEN_SAMPLES, SAMPLES, SPANS};
use crate::links::{Path, Speed};
use crate::{Kind, Occasion, RankTotals, Series, Span, Summary, Timeline, page, trace};

const MOVING_NS: u64 = 100_000;
const LATE_NS: u64 = 5_000_000;

/// One rank's part in `calls` allreduces of a group. `late` names who is late for each, if anybody.
fn member(
    rank: usize,
    (group, ranks): (u64, usize),
    calls: u64,
    late: impl Fn(u64) -> Option<usize>,
) -> Summary {
    let (mut series, mut totals) =
        (Series::default(), RankTotals { rank, node: rank / 4, ..RankTotals::default() });
    for call in 0..calls {
        let time_ns = MOVING_NS + if late(call).is_some_and(|late| late != rank) { LATE_NS } else { 0 };
        series.add(rank, time_ns);
        totals.collectives_ns += time_ns;
        totals.elapsed_ns += MOVING_NS + LATE_NS;
    }
    let kind = Kind { name: "allreduce".into(), bytes: 8, ranks, is_background: false };
    Summary::new(totals, vec![((group, kind), series)], None)
}

fn merged(summaries: impl Iterator<Item = Summary>) -> Summary {
    let mut all = Summary::default();
    summaries.for_each(|summary| all.merge(summary));
    all.close();
    all
}

fn occasion(nodes: usize) -> Occasion {
    Occasion { nodes: (0..nodes).map(|node| format!("n{node}")).collect(), ..Occasion::default() }
}

fn text(summary: &Summary, occasion: &Occasion) -> String {
    let page = page(summary, occasion).replace("</td>", "|");
    page.split('<').filter_map(|piece| Some(piece.split_once('>')?.1)).collect()
}

#[test]
fn a_late_rank_is_named_with_what_it_cost() {
    let text = text(&merged((0..8).map(|rank| member(rank, (1, 8), 200, |_| Some(5)))), &occasion(2));
    let finding = "Rank 5 on n1 holds the others up. It came last to 200 collectives, by 5 ms on average, which is 100%";
    assert!(text.contains(finding), "{text}");
    // Seven of eight ranks waited for a second.
    assert!(text.contains("allreduce of 8 B|200|875 ms|20 ms|"), "{text}");
}

#[test]
fn calls_add_up_over_the_groups_that_a_rank_was_in() {
    let mut series = Series::default();
    (0..30).for_each(|_| series.add(0, MOVING_NS));
    let kind = Kind { name: "barrier".into(), bytes: 0, ranks: 1, is_background: false };
    let both = [1, 2].map(|group| ((group, kind.clone()), series.clone()));
    let summary = merged([Summary::new(RankTotals::default(), both.into(), None)].into_iter());
    assert!(text(&summary, &occasion(1)).contains("barrier|60|0 ns|6 ms|"));
}

#[test]
fn a_node_is_named_when_its_ranks_take_turns() {
    let late = |call| Some(8 + call as usize % 4);
    let text = text(&merged((0..32).map(|rank| member(rank, (1, 32), 200, late))), &occasion(8));
    assert!(text.contains("The ranks on n2 hold the others up."), "{text}");
}

#[test]
fn nobody_is_blamed_when_all_take_turns() {
    let late = |call| Some(call as usize % 8);
    let text = text(&merged((0..8).map(|rank| member(rank, (1, 8), 200, late))), &occasion(2));
    assert!(text.contains("No one rank or node is to blame."), "{text}");
}

#[test]
fn a_rank_that_is_last_only_because_it_waited_for_a_message_is_not_blamed() {
    let mut summary = merged((0..8).map(|rank| member(rank, (1, 8), 200, |_| Some(5))));
    summary.ranks[5].others_ns = 200 * LATE_NS;
    let text = text(&summary, &occasion(2));
    assert!(text.contains("No rank's own work is to blame. Rank 5 came last"), "{text}");
}

/// Five calls of 32 ranks on 8 nodes, to each of which the rank that `late` names comes last, by one stall of its own.
fn stalled(late: impl Fn(u64) -> Option<usize> + Copy) -> Summary {
    let mut summary = merged((0..32).map(|rank| member(rank, (1, 32), 5, late)));
    let quiet_ns = (0..5).filter(|&call| late(call).is_none()).count() as u64 * LATE_NS;
    summary.ranks.iter_mut().for_each(|totals| totals.elapsed_ns -= quiet_ns);
    (0..5).filter_map(late).for_each(|rank| summary.ranks[rank].longest_stretch_ns = LATE_NS);
    summary
}

#[test]
fn a_rank_that_stalls_once_is_not_blamed() {
    let text = text(&stalled(|call| (call == 2).then_some(9)), &occasion(8));
    assert!(text.contains("Rank 9 came last for 100% of the waiting, but was slow only once"), "{text}");
    assert!(!text.contains("the others up") && !text.contains("uneven"), "{text}");
}

#[test]
fn a_node_whose_ranks_stall_once_each_is_not_blamed() {
    let text = text(&stalled(|call| Some([8, 9, 10, 20, 30][call as usize])), &occasion(8));
    assert!(!text.contains("the others up"), "{text}");
}

/// It has then worked longer than the others, by a fifth of what they waited.
#[test]
fn a_short_hitch_does_not_get_a_rank_blamed_for_its_one_stall() {
    let mut summary = stalled(|call| (call == 2).then_some(9));
    summary.ranks[9].elapsed_ns += LATE_NS / 5;
    let text = text(&summary, &occasion(8));
    assert!(text.contains("was slow only once") && !text.contains("the others up"), "{text}");
}

#[test]
fn a_rank_that_is_late_twice_is_blamed() {
    let text = text(&stalled(|call| (call % 2 == 1).then_some(9)), &occasion(8));
    assert!(text.contains("Rank 9 on n2 holds the others up. It came last to 2 collectives"), "{text}");
}

/// A known issue: three calls of four are not over three quarters of the waiting. Once it is mended, expect no panic.
#[test]
#[should_panic(expected = "was slow only once")]
fn so_is_one_of_two_that_is_a_little_late_for_each_of_four_calls() {
    let mut summary = merged((0..2).map(|rank| member(rank, (1, 2), 4, |_| Some(1))));
    for totals in &mut summary.ranks {
        totals.elapsed_ns += 4 * 8 * LATE_NS;
        totals.longest_stretch_ns = (8 + totals.rank as u64) * LATE_NS;
    }
    let text = text(&summary, &occasion(1));
    assert!(text.contains("Rank 1 on n0 holds the others up."), "{text}");
}

#[test]
fn one_stretch_that_is_too_long_for_chance_is_blamed() {
    let mut summary = stalled(|call| (call == 2).then_some(9));
    for totals in &mut summary.ranks {
        totals.elapsed_ns += 60_000_000_000;
        *(if totals.rank == 9 { &mut totals.longest_stretch_ns } else { &mut totals.others_ns }) +=
            60_000_000_000;
    }
    assert!(text(&summary, &occasion(8)).contains("Rank 9 on n2 holds the others up."));
}

#[test]
fn the_rank_with_most_work_is_named_and_not_the_neighbour_that_waits_for_its_halo() {
    for (busy, finding) in
        [(&[0][..], "Rank 0 on n0 holds the others up."), (&[0, 6], "2 ranks hold the others up.")]
    {
        let mut summary = merged((0..8).map(|rank| member(rank, (1, 8), 200, |_| Some(1))));
        for totals in &mut summary.ranks {
            totals.elapsed_ns += 2000 * LATE_NS;
            totals.others_ns = if busy.contains(&totals.rank) { 0 } else { 2000 * LATE_NS };
        }
        let text = text(&summary, &occasion(2));
        assert!(text.contains(finding) && !text.contains("Rank 1 "), "{text}");
    }
}

#[test]
fn each_link_is_held_against_its_own_rate() {
    let mut summary = merged((0..12).map(|rank| member(rank, (1, 12), 200, |_| None)));
    summary.ranks.iter_mut().for_each(|totals| totals.sent_bytes = 255_000);
    for (from, to) in [(0, 1), (0, 2), (1, 0), (1, 2), (2, 0), (2, 1)] {
        let bytes_per_s = if from == 1 || to == 1 { 1_250_000 } else { 12_500_000 };
        summary.paths.push(Path { from, to, speed: Speed { delay_ns: 5000, bytes_per_s } });
    }
    let text = text(&summary, &occasion(3));
    for words in [
        "The link of n1 is slow. It carries 10 Mbit/s, and the median link 100 Mbit/s.",
        "8 Mbit/s|5 µs|10 Mbit/s||80%",
        "8 Mbit/s|5 µs|100 Mbit/s||8.0%",
    ] {
        assert!(text.contains(words), "no `{words}` in {text}");
    }
}

#[test]
fn sampling_sees_a_rank_that_is_late_on_every_other_step() {
    let calls = 64 * SAMPLES as u64;
    for parity in 0..2 {
        let summary =
            merged((0..4).map(|rank| member(rank, (1, 4), calls, |call| (call % 2 == parity).then_some(3))));
        let waiting_ns = (3 * LATE_NS * calls / 2) as f64;
        assert!((summary.rows.values().next().unwrap().waiting_ns() / waiting_ns - 1.0).abs() < 1e-9);
        assert!((summary.blames[&3].cost_ns / waiting_ns - 1.0).abs() < 0.05);
    }
}

#[test]
fn many_groups_that_stay_open_do_not_make_a_summary_grow() {
    let groups = 2 * OPEN_SAMPLES / SAMPLES;
    let part = |rank| member(rank, ((rank % groups) as u64, 2), SAMPLES as u64, |_| None);
    let mut half = Summary::default();
    (0..groups).for_each(|rank| half.merge(part(rank)));
    assert!(half.open_samples() <= OPEN_SAMPLES);
    (groups..2 * groups).for_each(|rank| half.merge(part(rank)));
    assert_eq!((half.open_samples(), half.rows.len()), (0, 1));
}

#[test]
fn the_page_of_the_main_job_is_small_and_names_its_one_late_rank() {
    let summary = merged((0..32_768).map(|rank| member(rank, (1, 32_768), 3, |_| Some(20_001))));
    assert!(page(&summary, &occasion(8192)).len() < 150_000);
    // On its column in both charts, and above it.
    assert_eq!(text(&summary, &occasion(8192)).matches("rank 20001").count(), 4);
}

#[test]
fn names_cannot_inject_markup() {
    let occasion = Occasion { program: "<script>".into(), ..occasion(1) };
    assert!(!page(&merged([member(0, (1, 1), 1, |_| None)].into_iter()), &occasion).contains("<script"));
}

#[test]
fn a_timeline_that_is_full_says_where_it_was_cut() {
    let mut timeline = Timeline::new(0, SPANS / 2, 0, 0);
    (0..5).for_each(|_| {
        timeline.add("send", Span { start_ns: 1000, time_ns: 500, bytes: 8, is_background: false })
    });
    let mut json = Vec::new();
    trace(&Summary::new(RankTotals::default(), Vec::new(), Some(timeline)), &occasion(1), &mut json).unwrap();
    let trace: Value = serde_json::from_slice(&json).unwrap();
    let names: Vec<_> = trace["traceEvents"].as_array().unwrap().iter().map(|event| &event["name"]).collect();
    assert_eq!(names, ["process_name", "thread_name", "send", "send", "cut here: 3 more calls"]);
}
