//! Prints how long one rank takes to choose and to plan each collective in a large job, and what its rounds hold.

use std::sync::Arc;
use std::time::Instant;

use shoal_plan::{Call, Collective, CountExchange, Flow, Layout, Machine, Reduction, Step, choose};

fn main() {
    for (nodes, locals) in [(512, 64), (1000, 4), (1024, 192)] {
        let sizes = vec![locals; nodes];
        let mut labels: Vec<_> = (0..nodes * locals).map(|rank| rank / locals).collect();
        fastrand::Rng::with_seed(1).shuffle(&mut labels);
        let layouts = [Layout::block(&sizes), Layout::cyclic(&sizes), Layout::new(labels)];
        for (placement, layout) in ["block", "cyclic", "random"].into_iter().zip(layouts.map(Arc::new)) {
            for (name, collective, bytes) in calls() {
                print!("{nodes}x{locals} {placement:6} {name:9} {bytes:7} B  ");
                report(&layout, &Call::new(collective, bytes));
            }
            for bytes in [0, 1536] {
                print!("{nodes}x{locals} {placement:6} alltoallv {bytes:7} B  ");
                report_vector(&layout, bytes);
            }
        }
    }
}

fn calls() -> impl Iterator<Item = (&'static str, Collective, usize)> {
    let [min, sum] = [false, true].map(|ordered| Reduction { element_bytes: 8, ordered });
    let collectives: [(_, _, &[usize]); 7] = [
        ("barrier", Collective::Barrier, &[0]),
        ("broadcast", Collective::Broadcast { root: 0 }, &[8, 1 << 20]),
        ("min", Collective::Allreduce(min), &[8]),
        ("sum", Collective::Allreduce(sum), &[8, 32, 16 << 10, 1 << 20]),
        ("reduce", Collective::Reduce { root: 0, reduction: sum }, &[8, 1 << 20]),
        ("allgather", Collective::Allgather, &[8, 1536]),
        ("alltoall", Collective::Alltoall, &[8, 256, 1536]),
    ];
    collectives.into_iter().flat_map(|(name, it, sizes)| sizes.iter().map(move |&bytes| (name, it, bytes)))
}

fn report(layout: &Arc<Layout>, call: &Call) {
    let start = Instant::now();
    let candidate = choose(layout, call, &Machine::default(), None);
    let chosen = start.elapsed();
    let plan = candidate.plan(0);
    let mut steps = Vec::new();
    let mut first_steps = 0;
    for strand in plan.strands.iter().filter(|strand| strand.rounds() > 0) {
        strand.write_round(0, &mut steps);
        first_steps += steps.len();
    }
    let (planned, kib) =
        (start.elapsed() - chosen, (first_steps * size_of::<Step>() + plan.scratch_bytes) >> 10);
    let [chosen_ms, planned_ms] = [chosen, planned].map(|time| 1e3 * time.as_secs_f64());
    println!("choose {chosen_ms:6.1} ms  plan {planned_ms:5.1} ms {kib:5} KiB  {}", candidate.name);
}

/// A call with new counts. The whole node's count exchange is made here, and a rank's share of the time is shown.
fn report_vector(layout: &Arc<Layout>, bytes: usize) {
    let counts = std::iter::repeat_n(bytes, 2 * layout.size()).collect();
    let call = Call::vector_coll(Flow::AllToAll, counts);
    let tallies: Vec<_> =
        layout.ranks_on(0).map(|rank| CountExchange::new(layout, &call, rank, &Machine::default())).collect();
    let start = Instant::now();
    let entries: Vec<_> = tallies.iter().map(CountExchange::entries).collect();
    let words = entries[0].len() / tallies.len();
    let sums_from = |(local, tally): (usize, &CountExchange)| {
        let slices: Vec<_> = entries.iter().map(|row| &row[local * words..][..words]).collect();
        tally.add_up(&slices.concat(), false)[..2 * words + 1].to_vec()
    };
    let sums: Vec<_> = tallies.iter().enumerate().flat_map(sums_from).collect();
    let all_tallied = start.elapsed();
    tallies[0].plan(&sums).expect("the counts agree");
    let times = [all_tallied / tallies.len() as u32, start.elapsed() - all_tallied];
    let [tallied_ms, planned_ms] = times.map(|time| 1e3 * time.as_secs_f64());
    println!("tally  {tallied_ms:6.1} ms  plan {planned_ms:5.1} ms");
}
