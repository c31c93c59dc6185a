//! Put, get and accumulate: straight to a part that this process has mapped, and otherwise as commands.

use std::ops::Range;
use std::sync::atomic::Ordering::Relaxed;

use shoal_engine::limits::BATCH_BYTES;
use shoal_engine::{Guarding, Sequel, WindowUse};
use shoal_os::{Region, Runs, Update};
use shoal_plan::Rank;
use shoal_wire::hash;
use zerocopy::IntoBytes;

use super::command::{Command, Stretch, Verb};
use super::{Window, WindowError, locked};
use crate::Failure;
use crate::datatype::Typemap;
use crate::raw::action::whole;
use crate::raw::{Request, Result};

/// From this size on, a get inside a node is a single copy. Below it, a round trip costs less than the system call.
const SINGLE_COPY_BYTES: usize = 16 << 10;

/// Where the data of an access lies in a window.
#[derive(Clone, Copy)]
pub struct Place<'a> {
    /// The rank whose part it is in.
    pub target: Rank,
    /// In that rank's units. In a dynamic window it is an address.
    pub displacement: isize,
    /// The datatype there, unless the data is dense.
    pub typemap: Option<&'a Typemap>,
}

type Checked = std::result::Result<(), WindowError>;

/// A place that has been checked, with its displacement in bytes.
struct Span<'a> {
    target: Rank,
    origin: isize,
    typemap: Option<&'a Typemap>,
    bytes: usize,
}

/// What goes with the command for one piece of an access.
type Piece = ([Region; 2], Sequel<Region>);

impl Window {
    /// The mapped part in which dense `bytes` lie, and their offset in it. `None` unless they can be reached there at once.
    #[inline(always)]
    pub fn locate(&self, target: Rank, displacement: isize, bytes: usize) -> Option<(&Region, usize)> {
        let part = self.mapped(target)?;
        let offset = usize::try_from(displacement).ok()?.checked_mul(self.share(target).unit_bytes)?;
        let is_open = self.flavour.is_shared() && !self.status.has_failed() && !self.status.is_watched();
        (is_open && offset.checked_add(bytes)? <= part.len()).then_some((part, offset))
    }

    /// Stores `data`, which must stay as it is until the target has been flushed.
    #[inline(always)]
    pub fn put(&self, place: Place, data: &Region) -> Checked {
        let Some(span) = self.check(place, data.len())? else { return Ok(()) };
        match self.mapped(span.target) {
            Some(part) => span.within(part, |memory, offset| data.copy_to(0, memory, offset, data.len())),
            None => self.put_by_commands(&span, data)?,
        }
        self.note_use(WindowUse::Store);
        Ok(())
    }

    /// Fills `space`, by the time that the target has been flushed.
    #[inline(always)]
    pub fn get(&self, place: Place, space: &Region) -> Checked {
        let Some(span) = self.check(place, space.len())? else { return Ok(()) };
        match self.mapped(span.target) {
            Some(part) => span.within(part, |memory, offset| memory.copy_to(offset, space, 0, space.len())),
            None => self.get_unmapped(&span, space)?,
        }
        Ok(self.note_result(&span, space)?)
    }

    /// Changes each element atomically, after this process's earlier accumulates. The operands are read at once, and the
    /// former values are there when the target has been flushed.
    #[inline(always)]
    pub fn accumulate(&self, place: Place, update: &Update) -> Checked {
        let Some(span) = self.check(place, update.operand.len().max(update.previous.len()))? else {
            return Ok(());
        };
        match self.mapped(span.target).filter(|_| self.flavour.is_shared() || !self.is_served) {
            Some(part) => {
                let is_one_element = span.typemap.is_none() && span.bytes == update.element_bytes;
                if !(is_one_element && update.try_apply_to_word(part, span.origin as usize)) {
                    self.accumulate_in(part, &span, update)?;
                }
            }
            None => self.accumulate_by_commands(&span, update)?,
        }
        Ok(self.note_result(&span, &update.previous)?)
    }

    #[inline(always)]
    fn note_result(&self, span: &Span, result: &Region) -> Result<()> {
        if self.status.is_watched() { self.show_result(span, result) } else { Ok(()) }
    }

    /// Tells the engine what an access has fetched. That is awaited here, since the program may free the buffer once it has it.
    #[cold]
    fn show_result(&self, span: &Span, result: &Region) -> Result<()> {
        if result.is_empty() {
            self.note_use(WindowUse::Store);
        } else {
            self.flush_local(span.target..span.target + 1)?;
            self.note_use(WindowUse::Fetch(hash((
                span.target,
                span.origin,
                result.checksum(0, result.len()),
            ))));
        }
        Ok(())
    }

    fn accumulate_in(&self, part: &Region, span: &Span, update: &Update) -> Result<()> {
        let memory = span.within(part, |memory, offset| memory.slice(offset, span.bytes));
        if update.is_lock_free(&memory) {
            update.apply(&memory, true);
        } else if self.is_served {
            // Only the target's engine changes such elements. The flush keeps this ahead of the next accumulate.
            self.accumulate_by_commands(span, update)?;
            self.flush(span.target..span.target + 1)?;
        } else {
            let _turn = locked(&self.accumulating);
            self.with_accumulate_lock(span.target, || update.apply(&memory, true))?;
        }
        Ok(())
    }

    /// Makes an access to `target`, and returns a request that ends when that has done with its buffers.
    pub fn with_request<E: From<Failure>>(
        &self,
        target: Rank,
        access: impl FnOnce() -> std::result::Result<(), E>,
    ) -> std::result::Result<Request, E> {
        let since = self.comm.runtime.with(|engine| engine.requests_made());
        access()?;
        let request =
            self.comm.runtime.with(|engine| engine.await_buffers(self.comm.comm, target..target + 1, since));
        if request.is_none() {
            self.check_intact()?;
        }
        Ok(Request(request))
    }

    /// `None` if there is no data. Only its target can check an access to a dynamic window.
    #[inline(always)]
    fn check<'a>(
        &self,
        place: Place<'a>,
        bytes: usize,
    ) -> std::result::Result<Option<Span<'a>>, WindowError> {
        if self.status.has_failed() {
            self.sync()?;
        }
        if bytes == 0 {
            return Ok(None);
        }
        let (target, share) = (place.target, self.share(place.target));
        let typemap = place.typemap.filter(|typemap| !typemap.is_dense());
        let origin = place.displacement as i128 * share.unit_bytes as i128;
        let reach = typemap.map_or(0..bytes as i128, |typemap| reach(typemap, bytes));
        let (start, end) = (origin + reach.start, origin + reach.end);
        if start < 0 || end > share.bytes as i128 {
            return Err(WindowError::outside(target, start..end, share.bytes));
        }
        Ok(Some(Span { target, origin: origin as isize, typemap, bytes }))
    }

    fn put_by_commands(&self, span: &Span, data: &Region) -> Result<()> {
        if span.bytes <= self.operand_bytes(span.target) {
            self.send_pieces(span, Command::new(Verb::Put), |range| {
                ([cut(data, range), Region::default()], Sequel::Nothing)
            })
        } else {
            self.send_pieces(span, Command::new(Verb::Locate), |range| {
                (Default::default(), Sequel::Data(whole(cut(data, range))))
            })
        }
    }

    fn get_unmapped(&self, span: &Span, space: &Region) -> Result<()> {
        let neighbour = self.local(span.target).map(|local| &self.neighbours[local]);
        let is_long_run = span.typemap.is_none() && span.bytes >= SINGLE_COPY_BYTES;
        if is_long_run && neighbour.is_some_and(|it| it.fetch(span.origin as usize, space)) {
            return Ok(());
        }
        let command = Command::new(Verb::Locate);
        self.send_pieces(span, command, |range| (Default::default(), Sequel::Reply(whole(cut(space, range)))))
    }

    fn accumulate_by_commands(&self, span: &Span, update: &Update) -> Result<()> {
        let fetches = !update.previous.is_empty();
        let command = Command::new(if fetches { Verb::GetAccumulate } else { Verb::Accumulate });
        self.send_pieces(span, command.with_rule(update.rule, update.element_bytes), |range| {
            let sequel =
                if fetches { Sequel::Reply(whole(cut(&update.previous, range))) } else { Sequel::Nothing };
            ([cut(&update.operand, range), cut(&update.comparand, range)], sequel)
        })
    }

    /// A command's operands may take half of it, and its stretches a quarter.
    fn operand_bytes(&self, target: Rank) -> usize {
        self.local(target).map_or(BATCH_BYTES, |_| self.near_command_bytes) / 2
    }

    /// Cuts an access into pieces of whole elements, each of which fits a command.
    fn send_pieces(
        &self,
        span: &Span,
        command: Command,
        piece: impl Fn(&Range<usize>) -> Piece,
    ) -> Result<()> {
        let (operand_bytes, element_bytes) =
            (self.operand_bytes(span.target), usize::from(command.element_bytes));
        let most_bytes = if command.verb == Verb::Locate { span.bytes } else { operand_bytes };
        let most_stretches = operand_bytes / 2 / size_of::<Stretch>();
        let (mut done, mut tried_bytes, mut list) = (0, most_bytes, Vec::new());
        while done < span.bytes {
            let tried = done..span.bytes.min(done + tried_bytes - tried_bytes % element_bytes);
            let dense = [Runs {
                address: (span.origin as usize).wrapping_add(done),
                bytes: tried.len(),
                count: 1,
                stride: 0,
            }
            .into()];
            let (bytes, stretches) = match span.typemap {
                Some(typemap) => (span.list_stretches(typemap, tried, most_stretches, &mut list), &list[..]),
                None => (tried.len(), &dense[..]),
            };
            let mut command = command;
            (command.bytes, command.stretches) = (bytes - bytes % element_bytes, stretches.len() as u32);
            let (operands, sequel) = piece(&(done..done + command.bytes));
            self.send(span.target, &[command.as_bytes(), stretches.as_bytes()], operands, sequel)?;
            done += command.bytes;
            // Walking far more than fits a command, again and again, would take the square of the time.
            tried_bytes = most_bytes.min(2 * command.bytes);
        }
        Ok(())
    }

    /// Gives one command, once there is room for it.
    pub(super) fn send(
        &self,
        target: Rank,
        head: &[&[u8]],
        [operand, comparand]: [Region; 2],
        sequel: Sequel<Region>,
    ) -> Result<()> {
        let mut engine = self.comm.runtime.lock_engine();
        if engine.is_window_congested(self.comm.comm) {
            engine.end();
            self.flush(self.comm.side())?;
            engine = self.comm.runtime.lock_engine();
        }
        self.settled_until_ns.store(0, Relaxed);
        engine.command(
            self.comm.comm,
            target,
            head,
            &[whole(operand), whole(comparand)],
            sequel,
            Guarding::On,
        );
        engine.end();
        Ok(())
    }
}

impl Span<'_> {
    /// Shows `act` a region and the offset in it at which the data starts.
    #[inline(always)]
    fn within<T>(&self, part: &Region, act: impl FnOnce(&Region, usize) -> T) -> T {
        let Some(typemap) = self.typemap else { return act(part, self.origin as usize) };
        let count = self.bytes.div_ceil(typemap.shape().bytes());
        let memory = part.select(self.origin, count, typemap.extent_bytes(), typemap.shape());
        act(&memory.expect("the span has been checked"), 0)
    }

    /// Lists up to `most` stretches of a range of the data. Returns how many bytes they hold.
    fn list_stretches(
        &self,
        typemap: &Typemap,
        range: Range<usize>,
        most: usize,
        list: &mut Vec<Stretch>,
    ) -> usize {
        let mut bytes = 0;
        list.clear();
        typemap.shape().walk_tiled(self.origin, typemap.extent_bytes(), range, |runs| {
            if list.len() < most {
                bytes += runs.count * runs.bytes;
                list.push(runs.into());
            }
        });
        bytes
    }
}

/// From the lowest byte to beyond the highest, of as many elements as hold `bytes`.
fn reach(typemap: &Typemap, bytes: usize) -> Range<i128> {
    let last = (bytes.div_ceil(typemap.shape().bytes()) - 1) as i128 * typemap.extent_bytes() as i128;
    let start = typemap.true_lower_bound() as i128;
    start + last.min(0)..start + typemap.true_extent_bytes() as i128 + last.max(0)
}

/// A range of a region, unless that is absent.
fn cut(region: &Region, range: &Range<usize>) -> Region {
    if region.is_empty() || range.len() == region.len() {
        region.clone()
    } else {
        region.slice(range.start, range.len())
    }
}
