//! Answering the owner, from the engine and from the recorder's slots of this node.

use std::fs;
use std::time::Duration;

use super::limits::{LISTED_GROUPS, PAGE_PROCESSES, RECENTLY};
use super::{Answer, GroupId, Health, Mark, Question, Sighting};
use crate::recorder::{Deed, History, Record, Slot};
use crate::runtime::RealEngine;

#[inline]
pub fn answer_questions(engine: &mut RealEngine) {
    while let Some(bytes) = engine.fabric().network().next_question() {
        let Ok(letter) = postcard::from_bytes::<super::Letter>(&bytes) else { continue };
        let answer = answer(engine, letter.question);
        engine.fabric().network().answer(letter.reply_to, &super::encode(&(letter.serial, answer)));
    }
}

#[cold]
fn answer(engine: &mut RealEngine, question: Question) -> Answer {
    match question {
        Question::Neighbours(page) => {
            let slots = engine.fabric().slots();
            let page = slots.chunks(PAGE_PROCESSES).nth(page).unwrap_or_default();
            Answer::Neighbours(
                page.iter().map(Slot::read).map(|it| it.map(sight).unwrap_or_default()).collect(),
            )
        }
        Question::Unfinished { collectives } => {
            let has_moved_on = engine.fabric().recorder().collectives() != collectives;
            Answer::Standings(
                engine.unfinished().take(if has_moved_on { 0 } else { LISTED_GROUPS }).collect(),
            )
        }
        Question::Standing(group) => Answer::Standings(engine.standing(group).into_iter().collect()),
        Question::Members(group) => Answer::Members(members(engine, group)),
        Question::Paths { ping } => {
            let network = engine.fabric().network();
            let paths = network.paths();
            ping.inspect(|&peer| network.ping(peer));
            Answer::Paths(paths)
        }
    }
}

fn members(engine: &RealEngine, group: GroupId) -> Vec<u8> {
    let mut bits = vec![0; engine.job().nodes.len().div_ceil(8)];
    if engine.standing(group).is_some() {
        engine.members(group).processes().for_each(|process| bits[process / 8] |= 1 << (process % 8));
    }
    bits
}

fn sight(history: History) -> Sighting {
    let History { started, read, totals, .. } = history;
    let since = |time| nanoseconds(read.saturating_sub(time));
    let record = history.current().or(history.records.last());
    let changed = record.map_or(started, |record| record.left.unwrap_or(record.entered));
    let awaited = record.and_then(|record| history.awaited_by(record));
    let mark = |record: &Record| match record.deed {
        Deed::Collective(signature) => {
            Some(Mark { group: record.group, signature, age_ns: since(record.entered) })
        }
        _ => None,
    };
    Sighting {
        health: if read.saturating_sub(changed) < RECENTLY { Health::Running } else { health(history.pid) },
        deed: awaited.or(record).map(|record| record.deed),
        is_wait: awaited.is_some(),
        is_inside: history.current().is_some(),
        is_polling: history.polled.is_some_and(|polled| read.saturating_sub(polled) < RECENTLY),
        for_ns: since(changed),
        latest: history.records.iter().rev().find_map(mark),
        collectives: totals.collectives,
        computed_ns: nanoseconds(changed.saturating_sub(started + totals.inside)),
        age_ns: since(started),
        sent_bytes: totals.sent_bytes,
        received_bytes: totals.received_bytes,
        polls: totals.polls,
    }
}

fn health(pid: u32) -> Health {
    // The state follows the program's name, which may itself hold brackets.
    let state = |stat: Vec<u8>| stat.rsplit(|&byte| byte == b')').next()?.get(1).copied();
    match fs::read(format!("/proc/{pid}/stat")).map(state) {
        Ok(Some(b'T' | b't')) => Health::Stopped,
        Ok(Some(b'Z' | b'X')) => Health::Dead,
        Err(error) if error.kind() == std::io::ErrorKind::NotFound => Health::Dead,
        _ => Health::Running,
    }
}

fn nanoseconds(time: Duration) -> u64 {
    time.as_nanos() as u64
}
