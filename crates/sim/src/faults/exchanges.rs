//! The workload's acts that fill the engine's tables: floods of messages, crowds of groups, and exchanges of every kind.

use shoal_engine::{Engine, Guarding, Outcome, SendMode, Subtask};
use shoal_plan::{Call, Rank};
use shoal_wire::{Buffer, CommId, Tag};

use super::history::{Activity, Meeting, TeamId};
use super::script::{self, Crowd, Flood, Means, Swap};
use super::workload::{Application, Seat, Stop};
use crate::fabric::{Memory, Port};

/// A shift uses the tags below this.
const FIRST_TAG: Tag = 2;

impl Application<'_> {
    /// Each rank sends to one peer and receives from another.
    pub async fn swap(&mut self, seat: &mut Seat, Swap { means, distance, bytes }: Swap) -> Result<(), Stop> {
        let (meeting, comm, (to, from)) = (self.enter(seat), seat.comm, seat.peers(distance));
        self.caller.trace(format_args!("starts {meeting:?}: {means:?} of {bytes} bytes to rank {to}"));
        let data = |rank| script::data(self.script.seed, (meeting, rank), bytes);
        let memories = [Memory::from(data(seat.rank)), Memory::undefined(bytes)];
        let [input, output] = memories.clone().map(|memory| Buffer { memory, bytes });
        let expected = data(from);
        let (request, send) = self.caller.with(|engine| match means {
            Means::Neighbourhood { kind } => {
                let legs = |peer, buffer| vec![Subtask { peer, label: 0, buffer }];
                (engine.exchange(comm, kind, legs(to, input), legs(from, output), Guarding::Off), None)
            }
            Means::Pair => {
                let receive = engine.receive(comm, Some(from), Some(FIRST_TAG), output);
                let send = engine.send(comm, to, FIRST_TAG, input, SendMode::Standard);
                (engine.pair(comm, Some(send), Some(receive)), None)
            }
            Means::Partitioned => {
                let tag = engine.open_channel(comm, from, 0);
                let receive = engine.receive(comm, Some(from), Some(tag), output);
                let (channel, ready) = (engine.find_channel(comm, to, 0), engine.start_grequest());
                let send = engine.send_partitioned(comm, channel, input, ready);
                engine.fulfil(ready);
                (receive, Some(send))
            }
        });
        self.compute().await;
        let (to, from) = (seat.members[to], seat.members[from]);
        let is_collective = matches!(means, Means::Neighbourhood { .. });
        let activity =
            if send.is_some() { Activity::Message(from) } else { Activity::Swap { to, from, is_collective } };
        let mut result = self.observe(meeting, activity, self.caller.run(|_| request)).await;
        if let Some(send) = send {
            if result.is_err() {
                self.revoke(seat);
            }
            result =
                result.and(self.observe(meeting, Activity::Message(to), self.caller.run(|_| send)).await);
        }
        let [_, received] = memories.map(Memory::withdraw);
        result.map_err(|_| Stop::Recover)?;
        assert!(received == expected, "process {} got wrong data in {meeting:?}", self.caller.me());
        Ok(())
    }

    /// Each rank sends all its messages before it receives any, and may then want the last one first.
    pub async fn flood(&mut self, seat: &mut Seat, flood: &Flood) -> Result<(), Stop> {
        let (sending, seed) = (self.enter(seat), self.script.seed);
        self.caller.trace(format_args!("starts {sending:?}: {flood:?}"));
        // A tag belongs to one sender and one flood, so even a receive from any rank has only one match.
        let tag = |index: usize| FIRST_TAG + (sending.1 * script::MOST_LETTERS + index) as Tag;
        let data =
            |rank: Rank, index: usize| script::data(seed, (sending, rank, index), flood.letters[index].1);
        let send = |(index, &(distance, _))| {
            let to = seat.peers(distance).0;
            (to, self.caller.send(seat.comm, to, tag(index), data(seat.rank, index), SendMode::Standard))
        };
        let sends: Vec<_> = flood.letters.iter().enumerate().map(send).collect();
        self.compute().await;
        let (receiving, mut order) = (self.enter(seat), Vec::from_iter(0..flood.letters.len()));
        if flood.is_shuffled {
            self.whim.shuffle(&mut order);
        }
        let mut is_sound = true;
        for batch in order.chunks(flood.posted_at_once) {
            let post = |&index: &usize| {
                let (distance, bytes) = flood.letters[index];
                let from = seat.peers(distance).1;
                let source = Some(from).filter(|_| self.whim.u8(..4) > 0);
                let kind = if source.is_some() { Activity::Message } else { Activity::Wildcard };
                let receive = self.caller.receive(seat.comm, source, Some(tag(index)), bytes);
                (index, from, kind(seat.members[from]), receive)
            };
            for (index, from, activity, receive) in batch.iter().map(post).collect::<Vec<_>>() {
                match self.observe(receiving, activity, self.caller.finish(receive)).await {
                    Ok((_, received)) => {
                        assert!(received == data(from, index), "a wrong message in {sending:?}")
                    }
                    Err(_) if std::mem::take(&mut is_sound) => self.revoke(seat),
                    Err(_) => {}
                }
            }
        }
        // A receiver may be waiting for others' messages first, so a send is not due before all its receives have ended.
        let done = self.enter(seat);
        for (to, send) in sends {
            let sent =
                self.observe(done, Activity::Message(seat.members[to]), self.caller.finish(send)).await;
            if sent.is_err() && std::mem::take(&mut is_sound) {
                self.revoke(seat);
            }
        }
        if is_sound { Ok(()) } else { Err(Stop::Recover) }
    }

    /// Makes several groups with the members of one, calls a collective in each, and frees them.
    pub async fn crowd(&mut self, parent: &mut Seat, crowd: &Crowd) -> Result<(), Stop> {
        let mut seats = Vec::new();
        let mut result = self.use_copies(parent, crowd, &mut seats).await;
        for mut seat in seats {
            if let Some(shift) = crowd.shift.filter(|_| result.is_ok()) {
                result = self.shift(&mut seat, shift).await;
            }
            if result.is_err() {
                self.revoke(&seat);
            }
            self.caller.with(|engine| engine.free(seat.comm));
        }
        result
    }

    /// Leaves in `seats` those that it has not freed.
    async fn use_copies(
        &mut self,
        parent: &mut Seat,
        crowd: &Crowd,
        seats: &mut Vec<Seat>,
    ) -> Result<(), Stop> {
        for _ in &crowd.calls {
            seats.push(self.copy(parent, crowd.is_mustered).await?);
        }
        self.compute().await;
        let mut starts: Vec<(Meeting, CommId, &Call)> = seats
            .iter_mut()
            .zip(&crowd.calls)
            .map(|(seat, call)| (seat.next_meeting(), seat.comm, call))
            .collect();
        self.whim.shuffle(&mut starts);
        let started = self.start_collectives(parent, starts, None);
        // Pending calls still complete.
        if crowd.shift.is_none() && self.whim.bool() {
            seats.drain(..).for_each(|seat| self.caller.with(|engine| engine.free(seat.comm)));
        }
        self.compute().await;
        let mut result = Ok(());
        for started in started {
            result = result.and(self.finish_collective(parent, started).await.map_err(|_| Stop::Recover));
        }
        result
    }

    pub async fn copy(&mut self, parent: &mut Seat, is_mustered: bool) -> Result<Seat, Stop> {
        let meeting = self.enter(parent);
        let id = TeamId { copy: Some(meeting.1), ..parent.id };
        self.history().found(id, parent.members.clone(), self.caller.now());
        let group = self.caller.select(parent.comm, 0..parent.members.len());
        let make = |engine: &mut Engine<Port>| {
            if is_mustered {
                engine.create_from_group(parent.comm, group, 0)
            } else {
                engine.duplicate(parent.comm)
            }
        };
        let activity = if is_mustered { Activity::CreateFromGroup } else { Activity::Collective };
        let made = self.observe(meeting, activity, self.caller.run(make)).await;
        let Ok(Outcome::Created(comm)) = made else { return Err(self.miss(id)) };
        Ok(self.take_seat(id, comm))
    }
}
