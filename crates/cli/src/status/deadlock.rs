//! Finding ranks that wait for each other.
//!
//! All ranks that have long been in a call are suspects. One is cleared if any of its sends or receives could be ended by a rank
//! that is no suspect, or if no suspect is absent from its collective. Those that remain all wait for each other.

use std::collections::{BTreeMap, HashMap};

use serde::Serialize;
use shoal::diagnose::recorder::CallKind;
use shoal::diagnose::status::{Answer, Asker, Health, NearMiss, Query, Sighting, Unmatched, Waits};
use shoal_plan::Rank;

use super::groups::Group;
use super::sample::Sample;
use super::{has_bit, is_long};

/// One rank of a cycle. It waits for the next, and the last for the first.
#[derive(Debug, Serialize)]
pub struct Waiter {
    pub rank: Rank,
    pub call: String,
    /// The call's file and line, or else its object and address.
    pub place: Option<String>,
    pub near_miss: Option<NearMiss>,
}

enum Need {
    /// `MPI_Waitany` would be ended by any one of them. A wildcard among them waits for any of the [`Senders`] with this index.
    Messages(Vec<Unmatched>, Option<usize>),
    /// All who are absent from the group with this index.
    Collective(usize),
}

/// The ranks that might yet match a wildcard, in ascending order, with the rank that has it.
type Senders = Vec<Rank>;

/// A cycle, or nothing. It starts with a rank that has a near miss, or else one that waits for a message.
pub fn of(sample: &Sample, groups: &[Group], asker: &mut Asker) -> Vec<Waiter> {
    let absent = |group: &Group| group.absent.iter().flat_map(|it| it.ranks.0.iter().copied()).collect();
    let absentees: Vec<Vec<Rank>> = groups.iter().map(absent).collect();
    let mut suspects = suspects(sample, groups, asker);
    let senders = find_senders(&mut suspects, asker);
    let cycle = find_cycle(&mut suspects, &absentees, &senders, sample.sightings.len());
    // Asking again shows that nobody has moved on meanwhile.
    let answers = ask(asker, &cycle, true);
    let mut lines = HashMap::new();
    let describe = |(index, waits): (usize, Option<Waits>)| {
        let (rank, next) = (cycle[index], cycle[(index + 1) % cycle.len()]);
        let (call, near_miss) = match &suspects[&rank] {
            Need::Collective(group) => (groups[*group].collective.clone(), None),
            Need::Messages(all, _) => {
                let message = all.iter().find(|it| it.peer.is_none_or(|peer| peer == next))?;
                (spell(message), message.near_miss.clone())
            }
        };
        let place = waits?.site.map(|site| {
            let line = lines.entry(site.clone()).or_insert_with(|| site.line());
            line.clone().unwrap_or(format!("{}+{:#x}", site.object.display(), site.address))
        });
        Some(Waiter { rank, call, place, near_miss })
    };
    let mut waiters: Vec<_> =
        answers.into_iter().enumerate().map(describe).collect::<Option<_>>().unwrap_or_default();
    let innocence =
        |it: &Waiter| (it.near_miss.is_none(), matches!(suspects[&it.rank], Need::Collective(_)), it.rank);
    let first = (0..waiters.len()).min_by_key(|&index| innocence(&waiters[index]));
    waiters.rotate_left(first.unwrap_or(0));
    waiters
}

fn suspects(sample: &Sample, groups: &[Group], asker: &mut Asker) -> BTreeMap<Rank, Need> {
    let stalled =
        sample.seen().filter(|(_, it)| it.health == Health::Running && it.is_inside && is_long(it.for_ns));
    let is_collective = |it: &Sighting| matches!(it.call_kind, Some(CallKind::Collective(_)));
    let (blocking, other): (Vec<_>, Vec<_>) = stalled.partition(|(_, it)| is_collective(it) && !it.is_wait);
    let in_group = |(rank, sighting): (Rank, &Sighting)| {
        let call = sighting.call_kind?.to_string();
        let has_arrived = |group: &Group| {
            group.ranks.0.binary_search(&rank).is_ok()
                && group.absent.iter().all(|it| !it.ranks.0.contains(&rank))
        };
        Some((
            rank,
            Need::Collective(groups.iter().position(|group| group.collective == call && has_arrived(group))?),
        ))
    };
    let mut suspects: BTreeMap<_, _> = blocking.into_iter().filter_map(in_group).collect();
    let waits = ask(asker, &Vec::from_iter(other.iter().map(|&(rank, _)| rank)), false);
    let unfinished = asker
        .query(other.iter().map(|&(rank, it)| (rank, Query::Unfinished { collectives: it.collectives })));
    for ((rank, sighting), answers) in other.into_iter().zip(waits.into_iter().zip(unfinished)) {
        let (Some(Waits { mut unmatched, .. }), Some(Answer::Standings(collectives))) = answers else {
            continue;
        };
        // Only the first request of a list is on record, so whatever is pending might end the wait.
        let has_list = sighting.is_wait || matches!(sighting.call_kind, Some(CallKind::Wait { .. }));
        if is_collective(sighting) {
            suspects.extend(
                in_group((rank, sighting)).filter(|_| unmatched.is_empty() && collectives.len() == 1),
            );
        } else if !unmatched.is_empty() && (collectives.is_empty() || !has_list) {
            unmatched.sort_by_key(|it| it.near_miss.is_none());
            suspects.insert(rank, Need::Messages(unmatched, None));
        }
    }
    suspects
}

/// Gives each suspect that has a wildcard its senders. The members of a communicator share one list.
fn find_senders(suspects: &mut BTreeMap<Rank, Need>, asker: &mut Asker) -> Vec<Senders> {
    let with_wildcard = suspects.iter_mut().filter_map(|(&rank, need)| match need {
        Need::Messages(all, index) if all.iter().any(|it| it.peer.is_none()) => {
            Some(((rank, Query::Senders), index))
        }
        _ => None,
    });
    let (queries, indices): (Vec<_>, Vec<_>) = with_wildcard.unzip();
    let (mut lists, mut known) = (Vec::new(), HashMap::new());
    for (index, answer) in indices.into_iter().zip(asker.query(queries)) {
        let Some(Answer::Group(bits)) = answer else { continue };
        *index = Some(*known.entry(bits).or_insert_with_key(|bits| {
            lists.push((0..8 * bits.len()).filter(|&rank| has_bit(bits, rank)).collect());
            lists.len() - 1
        }));
    }
    lists
}

/// `None` for a rank that does not answer, or is no longer stalled.
fn ask(asker: &mut Asker, ranks: &[Rank], wants_site: bool) -> Vec<Option<Waits>> {
    let stalled = |answer| match answer {
        Some(Answer::Waits(Some(waits))) if is_long(waits.for_ns) => Some(waits),
        _ => None,
    };
    asker
        .query(ranks.iter().map(|&rank| (rank, Query::Waits { wants_site })))
        .into_iter()
        .map(stalled)
        .collect()
}

fn find_cycle(
    suspects: &mut BTreeMap<Rank, Need>,
    absentees: &[Vec<Rank>],
    senders: &[Senders],
    size: usize,
) -> Vec<Rank> {
    loop {
        let is_suspect = |rank: &Rank| suspects.contains_key(rank);
        let culprits: Vec<_> =
            absentees.iter().map(|absent| absent.iter().copied().find(is_suspect)).collect();
        let are_stuck: Vec<_> = senders.iter().map(|list| list.iter().all(is_suspect)).collect();
        let awaited = |rank: Rank| match &suspects[&rank] {
            Need::Collective(group) => culprits[*group],
            Need::Messages(all, list) => {
                let next_sender = list.filter(|&list| are_stuck[list]).and_then(|list| {
                    let list = &senders[list];
                    list.get(list.partition_point(|&it| it <= rank)).or(list.first()).copied()
                });
                let peer = |it: &Unmatched| it.peer.or(next_sender).filter(is_suspect);
                peer(&all[0]).filter(|_| all.iter().all(|it| peer(it).is_some()))
            }
        };
        let cleared: Vec<_> = suspects.keys().copied().filter(|&rank| awaited(rank).is_none()).collect();
        if cleared.is_empty() {
            // A walk as long as the job has left any tail behind.
            let walk = |start| std::iter::successors(start, |&rank| awaited(rank));
            let start = walk(suspects.keys().next().copied()).nth(size);
            return start
                .into_iter()
                .chain(walk(start).skip(1).take_while(|&rank| Some(rank) != start))
                .collect();
        }
        clear(suspects, cleared);
    }
}

/// Removes these suspects, and all whose messages depend on them. A long chain would otherwise take a round for each rank.
fn clear(suspects: &mut BTreeMap<Rank, Need>, mut cleared: Vec<Rank>) {
    let mut dependents = HashMap::<_, Vec<_>>::new();
    for (&rank, need) in suspects.iter() {
        if let Need::Messages(all, _) = need {
            all.iter().for_each(|it| dependents.entry(it.peer).or_default().push(rank));
        }
    }
    while let Some(rank) = cleared.pop() {
        suspects.remove(&rank);
        cleared.extend(dependents.remove(&Some(rank)).unwrap_or_default());
    }
}

fn spell(&Unmatched { is_send, peer, tag, .. }: &Unmatched) -> String {
    match (peer, tag) {
        (Some(to), Some(tag)) if is_send => format!("send to rank {to} (tag {tag})"),
        _ => CallKind::Receive { from: peer, tag }.to_string(),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Rank 9 computes. The others, in order, wait for these peers; an empty list is a barrier that ranks 1 and 9 have not entered.
    fn cycle(peers: &[&[Rank]]) -> Vec<Rank> {
        let receive = |&peer: &Rank| Unmatched {
            request: 0,
            is_send: false,
            peer: Some(peer),
            tag: None,
            near_miss: None,
        };
        let need = |peers: &&[Rank]| {
            if peers.is_empty() {
                Need::Collective(0)
            } else {
                Need::Messages(peers.iter().map(receive).collect(), None)
            }
        };
        let mut cycle = find_cycle(&mut peers.iter().map(need).enumerate().collect(), &[vec![9, 1]], &[], 10);
        cycle.sort_unstable();
        cycle
    }

    #[test]
    fn those_who_only_wait_for_a_cycle_are_not_in_it() {
        assert_eq!(cycle(&[&[1], &[2], &[3], &[2]]), [2, 3]);
        assert_eq!(cycle(&[&[], &[2], &[]]), [1, 2]);
    }

    #[test]
    fn a_cycle_that_a_computing_rank_could_break_is_no_deadlock() {
        assert!(cycle(&[&[1], &[0, 2], &[9]]).is_empty());
        assert!(cycle(&[&[], &[9]]).is_empty());
    }
}
