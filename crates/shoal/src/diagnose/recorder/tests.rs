use std::thread;
use std::time::Duration;

use shoal_os::Region;

use super::limits::{RECORDS, SLOT_BYTES};
use super::*;

fn recorder() -> (Recorder, Slot) {
    let slot = Slot::new(Region::zeroed(SLOT_BYTES));
    assert!(slot.read().is_none());
    (Recorder::new(slot.clone(), 7), slot)
}

fn send(number: usize) -> CallKind {
    CallKind::Send { to: number, tag: number as _, bytes: number }
}

#[test]
fn a_stuck_threads_call_outlasts_the_calls_of_others() {
    let (mut recorder, slot) = recorder();
    let stuck = CallKind::Receive { from: Some(3), tag: None };
    let ticket = recorder.enter(stuck, CommId::WORLD, 0);
    (0..1000).for_each(|number| recorder.note(send(number), CommId::WORLD, 0));
    let history = slot.read().unwrap();
    assert_eq!((history.process, history.totals.calls, history.records.len()), (7, 1001, RECORDS));
    assert_eq!(
        (history.current().unwrap().call_kind, history.records[RECORDS - 1].call_kind),
        (stuck, send(999))
    );
    recorder.leave(ticket);
    assert!(slot.read().unwrap().current().is_none());
}

#[test]
fn more_stuck_threads_than_records_do_no_harm() {
    let (mut recorder, slot) = recorder();
    let tickets: Vec<_> = (0..3 * RECORDS).map(|it| recorder.enter(send(it), CommId::WORLD, 0)).collect();
    tickets[..3 * RECORDS - 1].iter().for_each(|&ticket| recorder.leave(ticket));
    assert_eq!(slot.read().unwrap().current().unwrap().call_kind, send(3 * RECORDS - 1));
}

#[test]
fn polls_leave_the_history_alone() {
    let (mut recorder, slot) = recorder();
    recorder.note(send(1), CommId::WORLD, 0);
    (0..1000).for_each(|_| recorder.count_poll());
    let history = slot.read().unwrap();
    assert_eq!((history.records.len(), history.totals.polls), (1, 1000));
}

#[test]
fn a_wait_leads_to_the_call_that_it_waits_for() {
    let (mut recorder, slot) = recorder();
    (0..3).for_each(|number| recorder.note(send(number), CommId::WORLD, number as u64));
    recorder.enter(CallKind::Wait { request: 1 }, CommId::JOB, 3);
    let history = slot.read().unwrap();
    assert_eq!(history.awaited_by(history.current().unwrap()).unwrap().call_kind, send(1));
}

#[test]
fn times_are_on_the_machines_clock() {
    let (mut recorder, slot) = recorder();
    let (pause, before) = (Duration::from_millis(20), now());
    thread::sleep(pause);
    recorder.note(send(0), CommId::WORLD, 0);
    thread::sleep(pause);
    let after = now();
    assert!((before..after).contains(&slot.read().unwrap().records[0].entered));
}

#[test]
fn a_call_after_a_pause_does_not_take_the_time_of_the_one_before() {
    let (mut recorder, slot) = recorder();
    let pause = Duration::from_millis(200);
    recorder.note(send(0), CommId::WORLD, 0);
    thread::sleep(pause);
    recorder.note(send(1), CommId::WORLD, 0);
    let records = slot.read().unwrap().records;
    assert!(records[1].entered > records[0].entered + pause / 2);
}

#[test]
fn a_reader_never_sees_half_a_record() {
    let (mut recorder, slot) = recorder();
    let writer = thread::spawn(move || {
        (1..2_000_000).for_each(|number| recorder.note(send(number), CommId::WORLD, number as u64));
    });
    while !writer.is_finished() {
        for record in slot.read().unwrap().records {
            assert_eq!(
                (record.call_kind, record.first_request),
                (send(record.serial as usize), record.serial)
            );
        }
    }
}

#[test]
fn numbers_fold_into_ranges() {
    assert_eq!(in_ranges([128, 5].into_iter().chain(0..64)), "0-63,128");
}
