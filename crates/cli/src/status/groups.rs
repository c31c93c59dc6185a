//! The collective that each communicator is in, and who has not arrived there.
//!
//! A sample shows only the last collective that each rank started. Where that is old, one of those ranks is
//! asked what it still waits for and who is in the communicator, and members that may be missing are asked
//! for themselves.

use std::collections::{BTreeMap, HashMap};

use serde::Serialize;
use shoal::diagnose::recorder::CallKind;
use shoal::diagnose::status::limits::LISTED_COMMS;
use shoal::diagnose::status::{Answer, Asker, CommId, Health, Mark, Query, Sighting, Standing};
use shoal_plan::Rank;

use super::activity::{self, Activity};
use super::is_long;
use super::sample::Sample;
use super::words::{Ranks, seconds};

#[derive(Debug, Serialize)]
pub struct Group {
    /// All its members if it has stalled, and otherwise those whose last collective was in it.
    pub ranks: Ranks,
    pub collective: String,
    /// Set if it has stalled.
    pub waiting_s: Option<f64>,
    pub absent: Vec<Activity>,
}

/// A collective that some have long since started, and not ended.
struct Stall {
    number: u64,
    collective: String,
    waiting_ns: u64,
    witness: Rank,
}

/// A stalled collective that a rank may not have entered.
struct Doubt {
    /// Its place among the stalls.
    index: usize,
    id: CommId,
    number: u64,
}

/// The communicators in a sample. Stalled ones come first, led by the one whose absentees are most to blame.
pub fn of(sample: &Sample, asker: &mut Asker) -> Vec<Group> {
    let stalls = stalls(sample, asker);
    let members = members(&stalls, asker);
    let absentees = absentees(&stalls, &members, sample, asker);
    let mut groups: Vec<_> = (stalls.values().zip(members).zip(absentees))
        .filter(|((_, members), _)| !members.is_empty())
        .map(|((stall, members), absent)| Group {
            ranks: Ranks(members),
            collective: stall.collective.clone(),
            waiting_s: Some(seconds(stall.waiting_ns)),
            absent: activity::of(sample, absent.into_iter()),
        })
        .collect();
    groups.sort_by_key(|group| {
        (group.absent.is_empty(), group.absent.first().map(|worst| (worst.state, worst.ranks.0.len())))
    });
    groups.extend(others(sample, &stalls));
    groups
}

fn stalls(sample: &Sample, asker: &mut Asker) -> BTreeMap<CommId, Stall> {
    // Ranks that are alike in all this probably wait for the same thing, so the one that has waited longest will do.
    let mut alike = HashMap::<_, (u64, Rank, u64)>::new();
    for (rank, it) in sample.seen().filter(|(_, it)| it.health == Health::Running) {
        let mark_ns = it.latest.as_ref().map_or(0, |mark| mark.age_ns);
        let waiting_ns = if it.is_inside && is_long(it.for_ns) { it.for_ns } else { mark_ns };
        if is_long(waiting_ns) {
            let latest = it.latest.as_ref().map(|mark| (mark.comm, mark.signature));
            let longest =
                alike.entry((latest, it.call_kind.map(activity::likeness), it.is_inside)).or_default();
            *longest = (waiting_ns, rank, it.collectives).max(*longest);
        }
    }
    let queries = alike.values().map(|&(_, rank, collectives)| (rank, Query::Unfinished { collectives }));
    let mut stalls = BTreeMap::<_, Stall>::new();
    for (&(waiting_ns, witness, _), answer) in alike.values().zip(asker.query(queries)) {
        for Standing { comm: group, pending, .. } in standings(answer) {
            if let Some((number, collective)) = pending
                && stalls.get(&group).is_none_or(|it| (number, it.waiting_ns) < (it.number, waiting_ns))
            {
                stalls.insert(group, Stall { number, collective, waiting_ns, witness });
            }
        }
    }
    stalls
}

fn members(stalls: &BTreeMap<CommId, Stall>, asker: &mut Asker) -> Vec<Vec<Rank>> {
    let queries = stalls.iter().map(|(&id, stall)| (stall.witness, Query::Group(id)));
    let ranks = |answer| match answer {
        Some(Answer::Group(bits)) => {
            (0..8 * bits.len()).filter(|rank| bits[rank / 8] & 1 << (rank % 8) != 0).collect()
        }
        _ => Vec::new(),
    };
    asker.query(queries).into_iter().map(ranks).collect()
}

fn absentees(
    stalls: &BTreeMap<CommId, Stall>,
    members: &[Vec<Rank>],
    sample: &Sample,
    asker: &mut Asker,
) -> Vec<Vec<Rank>> {
    let (mut absent, mut doubts) = (vec![Vec::new(); members.len()], BTreeMap::<_, Vec<_>>::new());
    for (index, ((&id, stall), members)) in stalls.iter().zip(members).enumerate() {
        for rank in members {
            match &sample.sightings[*rank] {
                // Whether or not it has arrived, it holds the others up.
                None | Some(Sighting { health: Health::Stopped | Health::LeftOut | Health::Dead, .. }) => {
                    absent[index].push(*rank)
                }
                Some(Sighting { latest: Some(mark), .. })
                    if mark.comm == id && mark.signature.number() >= stall.number => {}
                Some(_) => doubts.entry(*rank).or_default().push(Doubt { index, id, number: stall.number }),
            }
        }
    }
    let batches: Vec<_> = (doubts.iter())
        .flat_map(|(&rank, doubts)| doubts.chunks(LISTED_COMMS).map(move |batch| (rank, batch)))
        .collect();
    let query = |batch: &[Doubt]| Query::Standings(batch.iter().map(|doubt| doubt.id).collect());
    let answers = asker.query(batches.iter().map(|&(rank, batch)| (rank, query(batch))));
    for ((rank, batch), answer) in batches.into_iter().zip(answers) {
        let standings = standings(answer);
        for doubt in batch {
            if !standings.iter().any(|standing| standing.comm == doubt.id && standing.calls >= doubt.number) {
                absent[doubt.index].push(rank);
            }
        }
    }
    absent.iter_mut().for_each(|ranks| ranks.sort_unstable());
    absent
}

/// The communicators that have not stalled, the largest first.
fn others(sample: &Sample, stalls: &BTreeMap<CommId, Stall>) -> Vec<Group> {
    let mut seen = BTreeMap::<_, (Vec<Rank>, &Mark)>::new();
    for (rank, mark) in sample.seen().filter_map(|(rank, it)| Some((rank, it.latest.as_ref()?))) {
        if !stalls.contains_key(&mark.comm) {
            let (ranks, furthest) = seen.entry(mark.comm).or_insert((Vec::new(), mark));
            ranks.push(rank);
            *furthest = std::cmp::max_by_key(*furthest, mark, |mark| mark.signature.number());
        }
    }
    let group = |(ranks, furthest): (_, &Mark)| Group {
        ranks: Ranks(ranks),
        collective: CallKind::Collective(furthest.signature).to_string(),
        waiting_s: None,
        absent: Vec::new(),
    };
    let mut groups: Vec<_> = seen.into_values().map(group).collect();
    groups.sort_by_key(|group| (usize::MAX - group.ranks.0.len(), group.ranks.0[0]));
    groups
}

fn standings(answer: Option<Answer>) -> Vec<Standing> {
    if let Some(Answer::Standings(standings)) = answer { standings } else { Vec::new() }
}
