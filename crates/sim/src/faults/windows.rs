//! The workload's one-sided calls. The engine carries commands without reading them, so these are the simulator's own.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::sync::Arc;

use shoal_engine::{Error, Guarding, Sequel, Server};
use shoal_plan::{Call, Rank};
use shoal_wire::{At, Buffer, Process};

use super::history::Activity;
use super::script::{self, Access, Epoch, Verb};
use super::workload::{Application, Seat, Stop};
use crate::fabric::Memory;

thread_local! {
    /// Each process's part of its window. A [`Server`] must be `Send`, which simulated memory is not.
    static PARTS: RefCell<BTreeMap<Process, Memory>> = RefCell::default();
}

/// A command is these three words, and then any operand: the verb, the offset and the length.
const HEAD_BYTES: usize = 3 * size_of::<usize>();

struct Target(Process);

impl Server<Memory> for Target {
    fn serve(&mut self, _: Rank, At(memory, start): At<Memory>, bytes: usize) -> Option<Buffer<Memory>> {
        let (part, batch) = (PARTS.with_borrow(|parts| parts[&self.0].clone()), memory.read(start, bytes));
        let (mut rest, mut result) = (&batch[..], buffer(Vec::new()));
        while let Some(head) = rest.split_off(..HEAD_BYTES) {
            let [verb, offset, bytes] = [0, 1, 2].map(|word| usize::from_le_bytes(head.as_chunks().0[word]));
            result = match Verb::ALL[verb] {
                Verb::LongPut | Verb::LongGet => Buffer { memory: part.clone(), bytes },
                verb => {
                    let former = part.read(offset, bytes);
                    part.write(offset, &accumulated(&former, rest.split_off(..bytes)?));
                    buffer(if verb == Verb::GetAccumulate { former } else { Vec::new() })
                }
            };
        }
        Some(result)
    }

    fn is_programs_memory(&self) -> bool {
        true
    }
}

/// The result shows an operand that is lost, repeated or out of order.
fn accumulated(former: &[u8], operand: &[u8]) -> Vec<u8> {
    former
        .iter()
        .zip(operand)
        .map(|(former, operand)| former.wrapping_mul(3).wrapping_add(*operand))
        .collect()
}

fn buffer(data: Vec<u8>) -> Buffer<Memory> {
    Buffer { bytes: data.len(), memory: data.into() }
}

impl Epoch {
    /// Carries out the accesses on a model of a part. Returns what each fetches.
    fn play(&self, part: &mut [u8], operand: impl Fn(usize) -> Vec<u8>) -> Vec<Vec<u8>> {
        let play = |(index, &Access { verb, offset, bytes })| {
            let place = &mut part[offset..][..bytes];
            let former = place.to_vec();
            match verb {
                Verb::LongPut => place.copy_from_slice(&operand(index)),
                Verb::LongGet => {}
                _ => place.copy_from_slice(&accumulated(&former, &operand(index))),
            }
            if matches!(verb, Verb::LongGet | Verb::GetAccumulate) { former } else { Vec::new() }
        };
        self.accesses.iter().enumerate().map(play).collect()
    }
}

impl Application<'_> {
    /// Makes a window, uses it between fences, and frees it.
    pub async fn window(&mut self, parent: &mut Seat, epochs: &[Epoch]) -> Result<(), Stop> {
        let (mut seat, me) = (self.copy(parent, false).await?, self.caller.me());
        let part = Memory::from(vec![0; script::PART_BYTES]);
        PARTS.with_borrow_mut(|parts| parts.insert(me, part.clone()));
        self.caller.with(|engine| engine.open_window(seat.comm, Some(Box::new(Target(me))), Arc::default()));
        let result = self.use_window(&mut seat, &part, epochs).await;
        if result.is_err() {
            self.revoke(&seat);
        }
        self.caller.with(|engine| {
            engine.close_window(seat.comm);
            engine.free(seat.comm);
        });
        part.withdraw();
        result
    }

    async fn use_window(&mut self, seat: &mut Seat, part: &Memory, epochs: &[Epoch]) -> Result<(), Stop> {
        let (seed, id) = (self.script.seed, seat.id);
        let (to, from) = seat.peers(script::rng_for(seed, ("distance", id)).usize(1..seat.members.len()));
        let [mut own, mut targets] = [(); 2].map(|()| vec![0; script::PART_BYTES]);
        for (number, epoch) in epochs.iter().enumerate() {
            let operand = |origin: Rank, index: usize| {
                script::data(seed, (id, number, origin, index), epoch.accesses[index].bytes)
            };
            self.fence(seat).await?;
            self.compute().await;
            let (rank, me) = (seat.rank, self.caller.me());
            let fetched = self.access(seat, to, epoch, |index| operand(rank, index)).await;
            let is_exact =
                fetched.map_err(|_| Stop::Recover)? == epoch.play(&mut targets, |index| operand(rank, index));
            assert!(is_exact, "process {me} fetched wrong data in epoch {number} of {id:?}");
            self.fence(seat).await?;
            epoch.play(&mut own, |index| operand(from, index));
            assert!(
                part.read(0, own.len()) == own,
                "process {me} has a wrong part after epoch {number} of {id:?}"
            );
        }
        Ok(())
    }

    async fn fence(&mut self, seat: &mut Seat) -> Result<(), Stop> {
        let meeting = seat.next_meeting();
        self.collectives(seat, vec![(meeting, seat.comm, &Call::BARRIER)], None).await
    }

    /// Makes an epoch's accesses and flushes them. Returns what each has fetched.
    async fn access(
        &mut self,
        seat: &mut Seat,
        to: Rank,
        epoch: &Epoch,
        operand: impl Fn(usize) -> Vec<u8>,
    ) -> Result<Vec<Vec<u8>>, Error> {
        let (meeting, comm, target) = (self.enter(seat), seat.comm, seat.members[to]);
        self.caller.trace(format_args!("starts {meeting:?}: {:?} at rank {to}", epoch.accesses));
        let start = |(index, &Access { verb, offset, bytes })| {
            let fetches = matches!(verb, Verb::LongGet | Verb::GetAccumulate);
            let (input, output) =
                (Memory::from(operand(index)), Memory::undefined(if fetches { bytes } else { 0 }));
            let [data, space] = [&input, &output].map(|memory| Buffer { memory: memory.clone(), bytes });
            let (operands, sequel) = match verb {
                Verb::Accumulate => (vec![data], Sequel::Nothing),
                Verb::GetAccumulate => (vec![data], Sequel::Reply(space)),
                Verb::LongPut => (Vec::new(), Sequel::Data(data)),
                Verb::LongGet => (Vec::new(), Sequel::Reply(space)),
            };
            let head = [verb as usize, offset, bytes].map(usize::to_le_bytes);
            self.caller.with(|engine| {
                engine.command(comm, to, &[head.as_flattened()], &operands, sequel, Guarding::Off)
            });
            (input, output)
        };
        let buffers: Vec<_> = epoch.accesses.iter().enumerate().map(start).collect();
        self.compute().await;
        let flush = async {
            if self.caller.with(|engine| engine.is_window_settled(comm)) {
                return Ok(());
            }
            // As a commit does it.
            for request in self.caller.with(|engine| engine.flush_windows()) {
                self.caller.run(|_| request).await?;
            }
            self.caller.with(|engine| engine.check_window(comm, "a flush"))
        };
        let result = self
            .observe(meeting, Activity::Swap { to: target, from: target, is_collective: true }, flush)
            .await;
        let take_back = |(input, output): (Memory, Memory)| (input.withdraw(), output.withdraw()).1;
        let fetched = buffers.into_iter().map(take_back).collect();
        result.map(|()| fetched)
    }
}
