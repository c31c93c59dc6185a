//! Prints what start-up has measured, and how long `init` took.

fn main() -> shoal::Result<()> {
    let start = std::time::Instant::now();
    let job = shoal::init()?;
    if job.world().rank() == 0 {
        println!("{:?} after {:.1?}", job.machine(), start.elapsed());
    }
    job.finalize()
}
