//! The checker can fail: each test spoils real plans in one way, and names the rule that must catch it.

use shoal_plan::limits::MESSAGE_BYTES;
use shoal_plan::limits::SHARED_BYTES;
use shoal_plan::{BufferOffset, Collective, Lane, Layout, Plan, Rank, Space, Step, Strand, candidates};
use shoal_sim::cases::{Case, narrow_machine, with_single_copy};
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
            // A receive that is left out is not awaited either.
            let (mut edited, mut left_out) = (Vec::new(), 0);
            for mut step in steps {
                if let Step::AwaitReceive { count } = &mut step {
                    *count -= std::mem::take(&mut left_out);
                }
                let is_post = matches!(step, Step::PostReceive { .. });
                let replacement = edit(rank, step);
                left_out += usize::from(is_post && replacement.is_empty());
                edited.extend(replacement);
            }
            edited
        };
        let rounds: Vec<Vec<Step>> = (0..strand.rounds()).map(round).collect();
        let mut edited =
            Strand::repeat(rounds.len(), move |round, steps| steps.extend_from_slice(&rounds[round]));
        (edited.awaiter, edited.sends_in_place) = (strand.awaiter, strand.sends_in_place);
        edited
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
            shared_bytes: SHARED_BYTES,
            staging_bytes: 0,
        });
        Case::new(Layout::block(&[2]), Collective::Broadcast { root: 0 }, 8).check(&plans)
    };
    assert!(check([&put, &signal, &wait]).is_ok());
    let flaw = check([&signal, &put, &wait]).unwrap_err();
    assert!(flaw.to_string().starts_with("Race on rank 1, strand 0, round 0, step 2"), "{flaw}");
}

#[test]
fn a_slot_that_is_filled_again_before_its_release_is_caught() {
    assert_change_caught(transpose(), &[Rule::Race], |step| {
        if let Step::Release { kept } = step {
            *kept += 1;
        }
    });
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
        matches!(step, Step::Send { bytes: 0, .. } | Step::PostReceive { bytes: 0, .. }).then(Vec::new)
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
    let copy = |from, to| copy(from, to, 8);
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
fn assert_exposed_buffer_caught(rule: Rule, edit: impl Fn(&Step) -> Option<Vec<Step>>) {
    for collective in [Collective::Alltoall, Collective::Allgather, Collective::Broadcast { root: 1 }] {
        let case = Case::new(Layout::block(&[3]), collective, 1000).on(with_single_copy(Default::default()));
        let (_, plans) = case.candidates().find(|(name, _)| name.ends_with("copies=1")).unwrap();
        case.check(&plans).expect("the plans are right before they are spoilt");
        let flaw =
            case.check(&rewrite(&plans, &mut |_, step| edit(&step).unwrap_or(vec![step]))).unwrap_err();
        assert_eq!(flaw.rule, rule, "{collective:?}: {flaw}");
    }
}

#[test]
fn a_lender_that_leaves_before_its_readers_is_caught() {
    assert_exposed_buffer_caught(Rule::EarlyFinish, |step| match step {
        Step::Await { locals, strand: 1, mark } => {
            Some(vec![Step::Await { locals: locals.clone(), strand: 0, mark: *mark }])
        }
        _ => None,
    });
}

#[test]
fn a_fetch_that_does_not_await_the_loan_is_caught() {
    assert_exposed_buffer_caught(Rule::Race, |step| {
        matches!(step, Step::Await { strand: 0, .. }).then(Vec::new)
    });
}

#[test]
fn a_fetch_beyond_the_loan_is_caught() {
    assert_exposed_buffer_caught(Rule::OutOfBounds, |step| match *step {
        Step::Expose { from, bytes } => Some(vec![Step::Expose { from, bytes: bytes - 1 }]),
        _ => None,
    });
}

#[test]
fn a_write_to_a_buffer_that_is_being_read_is_caught() {
    let case = Case::new(Layout::block(&[3]), Collective::Broadcast { root: 0 }, 1000);
    assert_caught(case.on(with_single_copy(Default::default())), &[Rule::Race], |rank, step| {
        let Step::Await { strand: 1, mark: 1, locals } = step else { return None };
        let (from, to) = (Space::Output.at(0).every(0), Space::Output.at(8).every(0));
        (rank == 0 && locals.len() == 3)
            .then(|| vec![Step::Copy { from, to, count: 1, bytes: 8 }, step.clone()])
    });
}

/// Checks plans for one node, given as the steps of each strand of each rank.
fn verdict(case: &Case, ranks: Vec<Vec<Vec<Step>>>) -> Result<(), Rule> {
    let plan = |strands: Vec<Vec<Step>>| Plan {
        lane: Lane::Small,
        strands: strands.into_iter().map(Strand::once).collect(),
        scratch_bytes: 64,
        shared_bytes: SHARED_BYTES,
        staging_bytes: 0,
    };
    case.check(&ranks.into_iter().map(plan).collect::<Vec<_>>()).map(drop).map_err(|flaw| flaw.rule)
}

fn copy(from: BufferOffset, to: BufferOffset, bytes: usize) -> Step {
    Step::Copy { from: from.every(0), to: to.every(0), count: 1, bytes }
}

fn await_own(strand: usize, mark: usize) -> Step {
    Step::Await { locals: 0..1, strand, mark }
}

const INPUT: BufferOffset = Space::Input.at(0);
const OUTPUT: BufferOffset = Space::Output.at(0);
const SCRATCH: BufferOffset = Space::Scratch.at(0);

fn lone_allgather() -> Case {
    Case::new(Layout::block(&[1]), Collective::Allgather, 32)
}

#[test]
fn an_output_that_is_checked_as_it_is_written_must_still_have_each_byte_once() {
    let write = |parts: &[(usize, usize)]| {
        let steps = parts.iter().map(|&(at, bytes)| copy(INPUT + at, OUTPUT + at, bytes)).collect();
        verdict(&lone_allgather(), vec![vec![steps]])
    };
    assert_eq!(write(&[(16, 16), (0, 16)]), Ok(()));
    assert_eq!(write(&[(0, 15), (16, 16)]), Err(Rule::Undefined));
    assert_eq!(write(&[(0, 31)]), Err(Rule::Undefined));
    assert_eq!(write(&[(0, 16), (15, 16)]), Err(Rule::Overlap));
}

#[test]
fn a_race_on_an_output_that_is_already_right_is_caught() {
    let writer = vec![copy(INPUT, OUTPUT, 32), Step::Signal { mark: 1 }];
    let then = |steps| verdict(&lone_allgather(), vec![vec![writer.clone(), steps]]);
    assert_eq!(then(vec![await_own(0, 1), copy(OUTPUT, SCRATCH, 8)]), Ok(()));
    assert_eq!(then(vec![copy(OUTPUT, SCRATCH, 8)]), Err(Rule::Race));
    assert_eq!(then(vec![copy(INPUT + 1, OUTPUT, 8)]), Err(Rule::Race));
    assert_eq!(then(vec![await_own(0, 1), copy(INPUT + 1, OUTPUT, 8)]), Err(Rule::WrongResult));
}

#[test]
fn a_write_races_with_the_rows_of_a_strided_read_and_not_with_its_gaps() {
    let gather = Step::Copy { from: SCRATCH.every(8), to: (SCRATCH + 32).every(2), count: 4, bytes: 2 };
    let reader = vec![copy(INPUT, OUTPUT, 32), copy(INPUT, SCRATCH, 32), Step::Signal { mark: 1 }, gather];
    for offset in 0..32 {
        // The first write cuts what was read in two.
        let writer = vec![await_own(0, 1), copy(INPUT, SCRATCH + 12, 1), copy(INPUT, SCRATCH + offset, 1)];
        let expected = if offset % 8 < 2 { Err(Rule::Race) } else { Ok(()) };
        assert_eq!(verdict(&lone_allgather(), vec![vec![reader.clone(), writer]]), expected, "{offset}");
    }
}

#[test]
fn an_await_of_a_signal_long_past_learns_exactly_what_that_signal_published() {
    const MARKS: usize = 20_000;
    let mut writer = Vec::new();
    for mark in 1..=MARKS {
        writer.extend((mark == 5).then(|| copy(INPUT, SCRATCH, 32)));
        writer.extend([Step::Signal { mark }, await_own(1, mark)]);
    }
    let echo: Vec<_> = (1..=MARKS).flat_map(|mark| [await_own(0, mark), Step::Signal { mark }]).collect();
    let late = Step::Pace { local: 0, strand: 1, mark: MARKS, widening: 0 };
    for (mark, expected) in [(5, Ok(())), (4, Err(Rule::Race))] {
        let reader = vec![late.clone(), await_own(0, mark), copy(SCRATCH, OUTPUT, 32)];
        assert_eq!(verdict(&lone_allgather(), vec![vec![writer.clone(), echo.clone(), reader]]), expected);
    }
}

#[test]
fn blocks_that_are_stored_by_seat_instead_of_by_rank_are_caught() {
    for collective in [Collective::Allgather, Collective::Alltoall] {
        let (_, plans) = Case::new(Layout::block(&[3, 3]), collective, 8).candidates().next().unwrap();
        let cyclic = Layout::cyclic(&[3, 3]);
        let mut moved = rewrite(&plans, &mut |_, mut step| {
            if let Step::Send { to: peer, .. } | Step::PostReceive { from: peer, .. } = &mut step {
                *peer = cyclic.rank_at_sorted(*peer);
            }
            vec![step]
        })
        .into_iter()
        .enumerate()
        .collect::<Vec<_>>();
        moved.sort_by_key(|&(seat, _)| cyclic.rank_at_sorted(seat));
        let plans: Vec<_> = moved.into_iter().map(|(_, plan)| plan).collect();
        assert_eq!(Case::new(cyclic, collective, 8).check(&plans).unwrap_err().rule, Rule::WrongResult);
    }
}

#[test]
fn one_wrong_step_among_32768_ranks_is_caught() {
    const LAST_LEADER: Rank = 511 * 64;
    let case = allreduce(&[64; 512], Operator::Mix);
    let all = candidates(&case.layout, &case.calls[0], &case.machine);
    let candidate =
        all.iter().find(|candidate| candidate.answers_to("exchange:radix=8x8x8,leaders=1")).unwrap();
    let plans: Vec<_> = (0..case.layout.size()).map(|rank| candidate.plan(rank)).collect();
    let spoilt = rewrite(&plans, &mut |rank, mut step| {
        if let (LAST_LEADER, Step::Fold { count: count @ 32.., .. }) = (rank, &mut step) {
            *count -= 1;
        }
        vec![step]
    });
    assert_eq!(case.check(&spoilt).unwrap_err().rule, Rule::WrongResult);
}

#[test]
fn a_receive_that_is_never_awaited_is_caught() {
    let case = Case::new(Layout::block(&[2, 2]), Collective::Allgather, 8);
    assert_caught(case, &[Rule::Race, Rule::Unpaired], |_, step| {
        matches!(step, Step::AwaitReceive { .. }).then(Vec::new)
    });
}

#[test]
fn a_step_that_uses_the_buffer_of_a_posted_receive_is_caught() {
    let case = Case::new(Layout::block(&[2, 2]), Collective::Allgather, 8);
    assert_caught(case, &[Rule::Race], |_, step| match *step {
        Step::PostReceive { to, bytes: 8.., .. } => Some(vec![step.clone(), Step::Stamp { to, digest: 0 }]),
        _ => None,
    });
}

/// Two ranks swap blocks through scratch, which a second strand uses first.
fn swap_through_scratch(receive: impl Fn([Step; 3]) -> [Step; 3]) -> Result<(), Rule> {
    let case = Case::new(Layout::block(&[1, 1]), Collective::Allgather, 8);
    let copy = |from: BufferOffset, to: BufferOffset| Step::Copy {
        from: from.every(0),
        to: to.every(0),
        count: 1,
        bytes: 8,
    };
    let (input, scratch) = (Space::Input.at(0), Space::Scratch.at(0));
    let (_, mut plans) = case.candidates().next().unwrap();
    for (rank, plan) in plans.iter_mut().enumerate() {
        let own =
            vec![copy(input, scratch), copy(scratch, Space::Output.at(8 * rank)), Step::Signal { mark: 1 }];
        let mut other = vec![Step::Send { to: 1 - rank, tag: 0, from: input, bytes: 8 }];
        other.extend(receive([
            Step::Await { locals: 0..1, strand: 0, mark: 1 },
            Step::PostReceive { from: 1 - rank, tag: 0, to: scratch, bytes: 8 },
            Step::AwaitReceive { count: 1 },
        ]));
        other.push(copy(scratch, Space::Output.at(8 - 8 * rank)));
        (plan.strands, plan.scratch_bytes) = (vec![Strand::once(own), Strand::once(other)], 8);
    }
    case.check(&plans).map(drop).map_err(|flaw| flaw.rule)
}

#[test]
fn a_receive_that_is_posted_before_its_buffer_is_free_is_caught() {
    assert_eq!(swap_through_scratch(|steps| steps), Ok(()));
    assert_eq!(swap_through_scratch(|[free, post, arrive]| [post, free, arrive]), Err(Rule::Race));
}

#[test]
fn a_transpose_is_proved_node_by_node_only_if_each_is_right_and_all_are_alike() {
    let case = Case::new(Layout::block(&[3; 5]), Collective::Alltoall, 1000).on(narrow_machine(100));
    let (_, plans) = case.candidates().into_iter().find(|(name, _)| name.starts_with("streamed")).unwrap();
    let check = |nodes: &[usize], edit: fn(Rank, &mut Step)| {
        case.check_nodes(nodes, |rank| {
            let mut change = |_, mut step| {
                edit(rank, &mut step);
                vec![step]
            };
            rewrite(&plans[rank..=rank], &mut change).remove(0)
        })
    };
    let all = [0, 1, 2, 3, 4];
    assert_eq!(check(&all, |_, _| ()).unwrap(), case.check(&plans).unwrap());

    let read_a_wrong_block = |rank, step: &mut Step| {
        if let (7, Step::Copy { from, .. }) = (rank, step)
            && from.first.space == Space::Input
            && from.first.offset >= 12_000
        {
            from.first.offset -= 3000;
        }
    };
    assert_eq!(check(&all, read_a_wrong_block).unwrap_err().rule, Rule::WrongResult);

    let use_other_tags = |rank, step: &mut Step| {
        if let (6..9, Step::Send { tag, .. } | Step::PostReceive { tag, .. }) = (rank, step) {
            *tag += 10;
        }
    };
    assert!(check(&[2], use_other_tags).is_ok());
    assert_eq!(check(&all, use_other_tags).unwrap_err().rule, Rule::Unpaired);
}
