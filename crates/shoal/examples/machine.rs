//! Prints what start-up has measured, how long `init` took, and which algorithms follow for the main job's calls.

use shoal_plan::{Call, Collective, Reduction, choose};

fn main() -> shoal::Result<()> {
    let start = std::time::Instant::now();
    let job = shoal::init()?;
    if job.world().rank() == 0 {
        println!("{:?} after {:.1?}", job.machine(), start.elapsed());
        let step = Call::new(Collective::Allreduce(Reduction { element_bytes: 8, ordered: false }), 8);
        let transposes = [1536, (48 << 20) / job.layout().size()];
        for call in [step].into_iter().chain(transposes.map(|bytes| Call::new(Collective::Alltoall, bytes))) {
            println!("{} B: {}", call.bytes, choose(&job.layout(), &call, &job.machine(), None).name);
        }
    }
    job.finalize()
}
