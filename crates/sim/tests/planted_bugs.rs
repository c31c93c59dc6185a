//! The checker can fail: each test spoils real plans in one way, and names the rule that must catch it.

use shoal_plan::limits::MESSAGE_BYTES;
use shoal_plan::{Collective, Lane, Layout, Place, Plan, Rank, Space, Step, Strand};
use shoal_sim::cases::{Case, narrow_machine, with_loans};
use shoal_sim::checker::Rule;
use shoal_sim::reference::Operator;

fn allreduce(sizes: &[usize], operator: Operator) -> Case {
    Case::new(Layout::block(sizes), Collective::Allreduce(operator.reduction()), 24)
}

fn transpose() -> Case {
    Case::new(Layout::block(&[3, 2, 2]), Collective::Alltoall, 1000).on(narrow_machine(100))
}

/// Replaces each step of each plan by what `edit` makes of it.
fn rewrite(plans: &[Plan], edit: &mut impl FnMut(Rank, Step) -> Vec<Step>) -> Vec<Plan> {
    let mut rewrite_strand = |rank, strand: &Strand| {
        let round = |round| {
            let mut steps = Vec::new();
            strand.write_round(round, &mut steps);
            steps.into_iter().flat_map(|step| edit(rank, step)).collect()
        };
        let rounds: Vec<Vec<Step>> = (0..strand.rounds()).map(round).collect();
        Strand::repeat(rounds.len(), move |round, steps| steps.extend_from_slice(&rounds[round]))
    };
    let rewrite_plan = |(rank, plan): (Rank, &Plan)| Plan {
        strands: plan.strands.iter().map(|strand| rewrite_strand(rank, strand)).collect(),
        ..*plan
    };
    plans.iter().enumerate().map(rewrite_plan).collect()
}

/// Spoils the steps for which `edit` returns others, under every candidate that has such steps.
#[track_caller]
fn assert_caught(case: Case, rules: &[Rule], mut edit: impl FnMut(Rank, &Step) -> Option<Vec<Step>>) {
    let mut planted = 0;
    for (name, plans) in case.candidates() {
        case.check(&plans).expect("the plans are right before they are spoilt");
        let before = planted;
        let spoilt = rewrite(&plans, &mut |rank, step| {
            edit(rank, &step).inspect(|_| planted += 1).unwrap_or(vec![step])
        });
        if planted > before {
            let flaw = case.check(&spoilt).expect_err(&name);
            assert!(rules.contains(&flaw.rule), "{name}: {flaw}");
        }
    }
    assert!(planted > 0, "no plan has such a step");
}

/// Like [`assert_caught`], for edits that change a step where it stands.
#[track_caller]
fn assert_change_caught(case: Case, rules: &[Rule], change: impl Fn(&mut Step)) {
    assert_caught(case, rules, |_, step| {
        let mut changed = step.clone();
        change(&mut changed);
        (changed != *step).then(|| vec![changed])
    });
}

#[test]
fn a_dropped_remainder_rank_is_caught() {
    for operator in [Operator::Mix, Operator::Sum] {
        assert_change_caught(allreduce(&[5], operator), &[Rule::WrongResult], |step| {
            if let Step::Fold { count: count @ 5, .. } = step {
                *count = 4;
            }
        });
    }
}

#[test]
fn swapped_operands_are_caught() {
    assert_caught(allreduce(&[2, 2, 2], Operator::Mix), &[Rule::WrongResult], |_, step| match *step {
        Step::Combine { left, right, to, bytes } => {
            Some(vec![Step::Combine { left: right, right: left, to, bytes }])
        }
        Step::Fold { from, count: 2, to, bytes } => {
            Some(vec![Step::Combine { left: from.row(1), right: from.first, to, bytes }])
        }
        _ => None,
    });
}

#[test]
fn an_operand_taken_twice_is_caught_even_where_order_is_free() {
    assert_change_caught(allreduce(&[4], Operator::Sum), &[Rule::WrongResult], |step| {
        if let Step::Fold { from, count: 2.., .. } = step {
            from.stride = 0;
        }
    });
}

#[test]
fn a_result_that_skips_canonical_nans_is_caught() {
    assert_caught(allreduce(&[1], Operator::Mix), &[Rule::WrongResult], |_, step| match *step {
        Step::Fold { from, to, .. } if from.first == to => Some(Vec::new()),
        Step::Fold { from, count, to, bytes } => {
            Some(vec![Step::Copy { from, to: to.every(0), count, bytes }])
        }
        _ => None,
    });
}

#[test]
fn a_missing_await_is_caught() {
    let rules = [Rule::Race, Rule::Undefined];
    for case in [allreduce(&[3, 2, 2], Operator::Mix), transpose()] {
        assert_caught(case, &rules, |rank, step| {
            (rank == 1 && matches!(step, Step::Await { .. })).then(Vec::new)
        });
    }
}

#[test]
fn a_race_is_caught_although_the_checkers_own_schedule_gets_the_right_answer() {
    // Rank 0 runs first and publishes its data after it has signalled. Nothing but luck orders the two copies.
    let note = Space::Shared.at(1 << 20).every(0);
    let output = Space::Output.at(0).every(0);
    let meet =
        |other| [Step::Signal { mark: 1 }, Step::Await { locals: other..other + 1, strand: 0, mark: 1 }];
    let ([signal, wait], put) = (meet(1), Step::Copy { from: output, to: note, count: 1, bytes: 8 });
    let get = Step::Copy { from: note, to: output, count: 1, bytes: 8 };
    let check = |root_steps: [&Step; 3]| {
        let steps =
            [root_steps.map(Step::clone).to_vec(), [&meet(0)[..], std::slice::from_ref(&get)].concat()];
        let plans = steps.map(|steps| Plan {
            lane: Lane::Small,
            strands: vec![Strand::once(steps)],
            scratch_bytes: 0,
        });
        Case::new(Layout::block(&[2]), Collective::Broadcast { root: 0 }, 8).check(&plans)
    };
    assert!(check([&put, &signal, &wait]).is_ok());
    let flaw = check([&signal, &put, &wait]).unwrap_err();
    assert!(flaw.to_string().starts_with("Race on rank 1, strand 0, round 0, step 2"), "{flaw}");
}

#[test]
fn a_lost_send_is_caught() {
    for case in [allreduce(&[1, 2, 2], Operator::Mix), transpose()] {
        assert_caught(case, &[Rule::Deadlock], |rank, step| {
            (rank == 0 && matches!(step, Step::Send { .. })).then(Vec::new)
        });
    }
}

#[test]
fn a_message_that_nobody_receives_is_caught() {
    assert_caught(allreduce(&[1, 1], Operator::Sum), &[Rule::Unpaired], |_, step| match *step {
        Step::Send { to, tag, from, bytes } => {
            Some(vec![step.clone(), Step::Send { to, tag: !tag, from, bytes }])
        }
        _ => None,
    });
}

#[test]
fn a_short_message_is_caught() {
    assert_change_caught(transpose(), &[Rule::Unpaired], |step| {
        if let Step::Send { bytes: bytes @ 2.., .. } = step {
            *bytes -= 1;
        }
    });
}

#[test]
fn a_root_that_finishes_before_the_others_start_is_caught() {
    let case = Case::new(Layout::block(&[1, 1, 1]), Collective::Broadcast { root: 0 }, 8);
    assert_caught(case, &[Rule::EarlyFinish], |_, step| {
        matches!(step, Step::Send { bytes: 0, .. } | Step::Receive { bytes: 0, .. }).then(Vec::new)
    });
}

#[test]
fn a_misplaced_block_is_caught() {
    let case = Case::new(Layout::block(&[2, 2]), Collective::Allgather, 8);
    assert_caught(case, &[Rule::WrongResult, Rule::Race], |_, step| match *step {
        Step::Copy { from, to, bytes, .. } if to.first.space == Space::Output && bytes > 1 => {
            Some(vec![step.clone(), Step::Copy { from: (from.first + 1).every(0), to, count: 1, bytes: 1 }])
        }
        _ => None,
    });
}

#[test]
fn a_cut_element_is_caught() {
    assert_change_caught(allreduce(&[3], Operator::Sum), &[Rule::Misaligned], |step| {
        if let Step::Fold { bytes: bytes @ 1.., .. } = step {
            *bytes -= 1;
        }
    });
}

#[test]
fn illegal_steps_are_caught() {
    let (input, output) = (Space::Input.at(0), Space::Output.at(0));
    let copy =
        |from: Place, to: Place| Step::Copy { from: from.every(0), to: to.every(0), count: 1, bytes: 8 };
    let send = |to, bytes| Step::Send { to, tag: u8::MAX, from: input, bytes };
    let mistakes = [
        (Rule::OutOfBounds, vec![copy(input, output + 17)]),
        (Rule::OutOfBounds, vec![copy(input, output), copy(output, input)]),
        (Rule::Undefined, vec![copy(output + 8, output)]),
        (Rule::Overlap, vec![copy(input, output), copy(output, output + 4)]),
        (Rule::Counter, vec![copy(input, Space::Shared.at(127))]),
        (Rule::Counter, vec![Step::Signal { mark: 2 }, Step::Signal { mark: 1 }]),
        (Rule::Malformed, vec![send(1, 8)]),
        (Rule::Malformed, vec![send(2, MESSAGE_BYTES + 1)]),
        (Rule::Race, vec![send(2, 8), send(2, 0)]),
    ];
    let case = allreduce(&[2, 1], Operator::Sum);
    for (rule, steps) in mistakes {
        let (_, mut plans) = case.candidates().next().unwrap();
        plans[0].strands[0] = Strand::once(steps.clone());
        assert_eq!(case.check(&plans).unwrap_err().rule, rule, "{steps:?}");
    }
}

#[test]
fn ranks_on_different_lanes_are_caught() {
    let case = allreduce(&[2, 1], Operator::Sum);
    let (_, mut plans) = case.candidates().next().unwrap();
    plans[2].lane = Lane::Bulk;
    assert_eq!(case.check(&plans).unwrap_err().rule, Rule::Malformed);
}

/// Spoils only the plans that lend.
#[track_caller]
fn assert_loan_caught(rule: Rule, edit: impl Fn(&Step) -> Option<Vec<Step>>) {
    for collective in [Collective::Alltoall, Collective::Allgather, Collective::Broadcast { root: 1 }] {
        let case = Case::new(Layout::block(&[3]), collective, 1000).on(with_loans(Default::default()));
        let (_, plans) = case.candidates().find(|(name, _)| name.ends_with("copies=1")).unwrap();
        case.check(&plans).expect("the plans are right before they are spoilt");
        let flaw =
            case.check(&rewrite(&plans, &mut |_, step| edit(&step).unwrap_or(vec![step]))).unwrap_err();
        assert_eq!(flaw.rule, rule, "{collective:?}: {flaw}");
    }
}

#[test]
fn a_lender_that_leaves_before_its_readers_is_caught() {
    assert_loan_caught(Rule::EarlyFinish, |step| match step {
        Step::Await { locals, strand: 1, mark } => {
            Some(vec![Step::Await { locals: locals.clone(), strand: 0, mark: *mark }])
        }
        _ => None,
    });
}

#[test]
fn a_fetch_that_does_not_await_the_loan_is_caught() {
    assert_loan_caught(Rule::Race, |step| matches!(step, Step::Await { strand: 0, .. }).then(Vec::new));
}

#[test]
fn a_fetch_beyond_the_loan_is_caught() {
    assert_loan_caught(Rule::OutOfBounds, |step| match *step {
        Step::Lend { from, bytes } => Some(vec![Step::Lend { from, bytes: bytes - 1 }]),
        _ => None,
    });
}

#[test]
fn a_write_to_a_buffer_that_is_being_read_is_caught() {
    let case = Case::new(Layout::block(&[3]), Collective::Broadcast { root: 0 }, 1000);
    assert_caught(case.on(with_loans(Default::default())), &[Rule::Race], |rank, step| {
        let Step::Await { strand: 1, mark: 1, locals } = step else { return None };
        let (from, to) = (Space::Output.at(0).every(0), Space::Output.at(8).every(0));
        (rank == 0 && locals.len() == 3)
            .then(|| vec![Step::Copy { from, to, count: 1, bytes: 8 }, step.clone()])
    });
}
