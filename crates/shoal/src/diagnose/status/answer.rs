//! Answering the owner. The node's agent does so from the recorder's slots, and passes on what only an engine knows.

use std::fs;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use shoal_wire::Process;

use super::limits::{LISTED_COMMS, LISTED_MESSAGES, PAGE_PROCESSES, RECENTLY};
use super::{Answer, CommId, ControlMessage, Drain, Health, Mark, Query, Question, Sighting, Waits};
use crate::control::{ControlQueues, Driver};
use crate::diagnose::CallSite;
use crate::diagnose::messages::{Delivery, deliveries, encode};
use crate::diagnose::recorder::{CallKind, History, Record, Slot};
use crate::link::page::{Word, word};
use crate::link::{self, moves};
use crate::progress::RealEngine;

/// The agent's part. `slots` are those of the node's `residents`.
pub fn answer_for_node(holder: &mut Driver, slots: &[Slot], residents: &[Process], bytes: &[u8]) {
    let Ok(message) = postcard::from_bytes::<ControlMessage>(bytes) else { return };
    let answer = match message.question {
        Question::Sightings(page) => {
            let look = |(local, slot): (usize, &Slot)| match slot.read().map(sight).unwrap_or_default() {
                it if it.health == Health::Stopped && holder.agent().has_resident_failed(local) => {
                    Sighting { health: Health::LeftOut, ..it }
                }
                it => it,
            };
            let page =
                slots.iter().enumerate().skip(page.saturating_mul(PAGE_PROCESSES)).take(PAGE_PROCESSES);
            Answer::Sightings(page.map(look).collect())
        }
        Question::Paths { ping } => Answer::Paths(holder.paths(ping)),
        Question::FailedNodes => Answer::Nodes(bits(holder.agent().failed_nodes())),
        Question::SuspendTimeouts(time) => {
            holder.suspend_timeouts(time);
            Answer::Nodes(bits(holder.agent().failed_nodes()))
        }
        Question::Suspension => Answer::Suspension(holder.suspension()),
        Question::HeardNodes(time) => Answer::Nodes(bits(holder.agent().nodes_heard_within(time))),
        Question::WorkingNodes => Answer::Nodes(bits(holder.agent().working_nodes())),
        Question::For(process, _) => {
            if let Ok(local) = residents.binary_search(&process) {
                holder.deliver(local, &encode(&Delivery::Question(message)));
            }
            return;
        }
    };
    holder.answer_owner(message.reply_to, &encode(&(message.serial, answer)));
}

/// A process's part. If it `has_sleeper`, it may return a question for that thread to [answer](answer_from_call).
#[inline]
pub fn answer_questions(
    engine: &mut RealEngine,
    queues: &mut ControlQueues,
    has_sleeper: bool,
) -> Option<ControlMessage> {
    let mut for_sleeper = None;
    for delivery in deliveries(queues) {
        let Delivery::Question(message) = delivery else { continue };
        match message.question {
            Question::For(_, Query::Waits { wants_site: true }) if has_sleeper => for_sleeper = Some(message),
            Question::For(_, Query::Outlives(_)) if engine.world().is_none() => {}
            Question::For(_, query) => {
                queues.answer_owner(message.reply_to, &encode(&(message.serial, answer(engine, query))))
            }
            _ => {}
        }
    }
    for_sleeper
}

/// The part of a thread that was asleep in a call, which it made at `site`.
pub fn answer_from_call(
    engine: &mut RealEngine,
    queues: &ControlQueues,
    message: &ControlMessage,
    site: Option<CallSite>,
) {
    let answer = Answer::Waits(waits(engine).map(|waits| Waits { site, ..waits }));
    queues.answer_owner(message.reply_to, &encode(&(message.serial, answer)));
}

fn waits(engine: &mut RealEngine) -> Option<Waits> {
    let history = engine.fabric().recorder().history()?;
    let (call, most) = (history.current()?, LISTED_MESSAGES + 1);
    let mut unmatched = engine.unmatched(|request| may_wait_for(call, request), most)?;
    if let CallKind::Probe { from, tag } = call.call_kind {
        unmatched.extend(engine.unmatched_probe(call.comm, from, tag));
    }
    if unmatched.len() > LISTED_MESSAGES {
        unmatched.clear();
    }
    Some(Waits { for_ns: nanoseconds(history.read.saturating_sub(call.entered)), unmatched, site: None })
}

/// The record of a wait has only one request of a list, so any that is pending may be meant.
fn may_wait_for(call: &Record, request: u64) -> bool {
    matches!(call.call_kind, CallKind::Wait { .. }) || request >= call.first_request
}

fn senders(engine: &mut RealEngine) -> Option<Vec<u8>> {
    let history = engine.fabric().recorder().history()?;
    let call = history.current()?;
    let probed = matches!(call.call_kind, CallKind::Probe { from: None, .. }).then_some(call.comm);
    Some(bits(engine.wildcard_senders(|request| may_wait_for(call, request), probed)))
}

#[cold]
fn answer(engine: &mut RealEngine, query: Query) -> Answer {
    match query {
        Query::Unfinished { collectives } => {
            let has_moved_on = engine.fabric().recorder().collectives() != collectives;
            Answer::Standings(engine.unfinished().take(if has_moved_on { 0 } else { LISTED_COMMS }).collect())
        }
        Query::Standings(comms) => Answer::Standings(
            comms.into_iter().take(LISTED_COMMS).filter_map(|comm| engine.standing(comm)).collect(),
        ),
        Query::Waits { .. } => Answer::Waits(waits(engine)),
        Query::Senders => Answer::Group(senders(engine).unwrap_or_default()),
        Query::Outlives(signal) => Answer::Outlives(shoal_program::exit::is_outlived(signal)),
        Query::Group(comm) => Answer::Group(members(engine, comm)),
        Query::Drain(time) => Answer::Drain(drain(engine, time)),
    }
}

fn drain(engine: &RealEngine, time: Option<Duration>) -> Drain {
    let (config, is_keeper) = (engine.config(), link::is_keeper());
    time.into_iter().filter(|_| is_keeper).for_each(moves::ask_to_drain);
    let host = &config.node_names[config.nodes.at(config.me)];
    let elsewhere = moves::spares_of(engine).into_iter().filter(|(name, _)| **name != **host);
    Drain {
        is_idle: engine.world().is_none(),
        is_movable: is_keeper && moves::are_possible() && word(Word::IsAskedToEnd).load(Relaxed) == 0,
        is_asked: is_keeper && moves::is_asked_to_drain(),
        spares_elsewhere: elsewhere.map(|(_, count)| count).sum(),
    }
}

fn members(engine: &RealEngine, comm: CommId) -> Vec<u8> {
    let mut bits = engine.standing(comm).map(|_| bits(engine.group(comm).processes())).unwrap_or_default();
    bits.resize(engine.config().nodes.len().div_ceil(8), 0);
    bits
}

/// A bit for each number up to the last of these.
fn bits(numbers: impl Iterator<Item = usize>) -> Vec<u8> {
    let mut bits = Vec::new();
    for number in numbers {
        bits.resize(bits.len().max(number / 8 + 1), 0);
        bits[number / 8] |= 1 << (number % 8);
    }
    bits
}

fn sight(history: History) -> Sighting {
    let History { started, read, totals, .. } = history;
    let since = |time| nanoseconds(read.saturating_sub(time));
    let record = history.current().or(history.records.last());
    let changed = record.map_or(started, |record| record.left.unwrap_or(record.entered));
    let awaited = record.and_then(|record| history.awaited_by(record));
    let mark = |record: &Record| match record.call_kind {
        CallKind::Collective(signature) => {
            Some(Mark { comm: record.comm, signature, age_ns: since(record.entered) })
        }
        _ => None,
    };
    Sighting {
        health: if read.saturating_sub(changed) < RECENTLY { Health::Running } else { health(history.pid) },
        call_kind: awaited.or(record).map(|record| record.call_kind),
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
        losses: totals.losses,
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
