//! Arrays that a rank has because of its place on its node.

use shoal_tests::{Program, Run};

use super::checkpoints::Site;

/// Takes two steps on 2x2, and two more on `layout`.
fn resumed_on(layout: &str, others: &str) -> Run {
    let (site, program) = (Site::new(), Program::test("node_table"));
    let first = site.job("STOP=2", &program, others).layout("2x2").run();
    assert!(first.status.success(), "{first}");
    site.job("STOP=4 SHOAL_RESUME=finished", &program, others).layout(layout).run()
}

#[test]
fn a_rank_that_now_leads_a_node_is_refused_the_table_that_it_never_saved() {
    for others in ["omit", "zero"] {
        let run = resumed_on("4x1", others);
        assert!(!run.status.success() && run.stderr.contains("`table`"), "{run}");
        assert!(!run.stderr.contains("has counted"), "{run}");
    }
}

#[test]
fn on_any_layout_a_step_may_make_an_array_that_others_have_saved() {
    for layout in ["2x2", "4x1"] {
        let run = resumed_on(layout, "late");
        assert!(run.status.success(), "{run}");
    }
}
