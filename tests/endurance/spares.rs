//! Spares cost nothing while they wait, and never outlive the job.

use shoal_tests::{Program, Run};

fn run(case: &str, spares: usize) -> Run {
    Program::test("spares").job(case).layout("3x2").options(&format!("--spares {spares}")).run()
}

fn lines_with(run: &Run, text: &str) -> usize {
    run.stderr.lines().filter(|line| line.contains(text)).count()
}

#[test]
fn idle_spares_use_under_a_hundredth_of_a_core_and_exit_with_the_job() {
    let run = run("work_for_seconds 7", 3);
    assert_eq!(run.assert_passed() + 3, lines_with(&run, "exited with 0"), "{run}");
    let percent = |line: &str| line.strip_prefix("idle at ")?.split(' ').next()?.parse::<f64>().ok();
    let percents: Vec<_> = run.stderr.lines().filter_map(percent).collect();
    assert!(percents.len() == 3 && percents.iter().all(|&percent| percent < 1.0), "{run}");
    println!("idle spares used {percents:?} % of a core");
}

#[test]
fn spares_exit_when_every_rank_has_crashed() {
    let run = run("all_crash", 3);
    assert_eq!(lines_with(&run, "exited with 0"), 3, "{run}");
}

#[test]
fn with_too_few_spares_a_rebuild_says_so_and_a_shrink_works() {
    let run = run("too_few 3", 2);
    let survivors = run.assert_passed();
    assert_eq!(lines_with(&run, "3 ranks are missing and 2 spares are left"), survivors, "{run}");
    assert_eq!(lines_with(&run, "exited with 0"), survivors + 2, "{run}");
}

#[test]
fn groups_that_rebuild_at_once_are_never_given_the_same_spare() {
    for (spares, rebuilt, refused) in [(2, 6, 0), (1, 3, 2)] {
        let run = run(&format!("two_rebuilds {spares}"), spares);
        assert_eq!(
            (lines_with(&run, "rebuilt with 3"), lines_with(&run, "not rebuilt")),
            (rebuilt, refused),
            "{run}"
        );
    }
}
