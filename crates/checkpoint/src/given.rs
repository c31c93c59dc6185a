//! What an image says of the input that its rank was given: the files that the set-up has read, and the steps' place in
//! standard input.
//!
//! A job that resumes gets its standard input from the start. Its model may seek or skip to its place, so Shoal cannot put it
//! there. But a model that has read, and is still short of that place at a commit, has taken old records for new ones.

use std::os::unix::fs::FileExt;

use serde::{Deserialize, Serialize};
use shoal::link::{self, INPUT_HEAD_BYTES, Reading};
use shoal_program::files::inputs::{self, place_in_standard_input};

use crate::checkpoints::Checkpoints;
use crate::code::Settings;
use crate::error::{Result, fail};

/// The name under which an image has it. No name in C can begin so.
pub const GIVEN: &str = "\0inputs";

/// It is in users' checkpoints.
#[derive(Default, Serialize, Deserialize)]
struct Saved {
    settings: Settings,
    place: Option<Place>,
}

/// How far the steps had read at a commit.
#[derive(Clone, Serialize, Deserialize)]
struct Place {
    reading: Reading,
    /// They had read on since the commit before.
    was_moving: bool,
    /// They were an earlier job's, and this one's have yet to read.
    is_inherited: bool,
}

#[derive(Default)]
pub struct Given {
    is_set_up: bool,
    /// Where the set-up has left a file on standard input.
    start: Option<u64>,
    place: Option<Place>,
}

impl Place {
    /// Whether `now` is in the same input, and has not got beyond this place. A resumed job may be given only the rest.
    fn is_ahead_of(&self, now: &Reading) -> bool {
        let then = &self.reading;
        let is_same_input = then.head.iter().zip(&now.head).all(|(then, now)| then == now);
        let is_stuck = now.position == then.position && self.was_moving && now.is_exact;
        is_same_input && (now.position < then.position || is_stuck)
    }
}

impl Given {
    /// `None` unless this pass's steps have read.
    fn reading(&self) -> Option<Reading> {
        let Some(start) = self.start else { return link::piped_reading() };
        let (position, is_exact) = place_in_standard_input().filter(|it| it.0 > start)?;
        let mut head = vec![0; INPUT_HEAD_BYTES];
        let length = standard_input_file()?.read_at(&mut head, 0).ok()?;
        head.truncate(length);
        Some(Reading { head, position, is_exact })
    }
}

fn standard_input_file() -> Option<std::fs::File> {
    let file = std::fs::File::from(std::os::fd::AsFd::as_fd(&std::io::stdin()).try_clone_to_owned().ok()?);
    file.metadata().is_ok_and(|it| it.is_file() && it.len() > 0).then_some(file)
}

impl Checkpoints<'_> {
    /// For the first protect of each array. A model may read its settings between two of those, until it first commits.
    pub(crate) fn check_set_ups_input(&mut self) -> Result {
        if std::mem::replace(&mut self.given.is_set_up, true) {
            return self.code.check_settings(Settings::new());
        }
        let image = self.memory.image(self.latest.number, self.comm.rank());
        let is_resumed = image.is_some_and(|it| it.header.label.run != self.latest.run);
        let Saved { settings, place } =
            image.and_then(|it| postcard::from_bytes(it.array(GIVEN)?).ok()).unwrap_or_default();
        self.given.place = place.map(|it| Place { is_inherited: it.is_inherited || is_resumed, ..it });
        self.given.start = standard_input_file().and_then(|_| place_in_standard_input()).map(|it| it.0);
        // A new job may be given other settings.
        self.code.check_settings(if is_resumed { Settings::new() } else { settings })
    }

    /// For a commit, and the end of the pass.
    pub(crate) fn check_steps_input(&mut self) -> Result {
        if !self.given.is_set_up {
            self.check_set_ups_input()?;
        }
        inputs::end();
        let Some(reading) = self.given.reading() else { return Ok(()) };
        let last = self.given.place.as_ref();
        if let Some(last) = last.filter(|it| it.is_inherited && it.is_ahead_of(&reading))
            && self.proof.as_ref().is_some_and(|it| it.is_on)
        {
            fail!(
                Checkpoint,
                "the steps have read standard input from its beginning again, though those before the checkpoint had used {} bytes of it; \
                 have the model seek or skip to its step's place, or give it only the rest. If that is meant, set SHOAL_PROOF=off",
                last.reading.position
            );
        }
        let was_moving = last.is_none_or(|it| it.reading.position < reading.position);
        self.given.place = Some(Place { reading, was_moving, is_inherited: false });
        Ok(())
    }

    /// What an image has under the name [`GIVEN`], if anything.
    pub(crate) fn encode_given(&self) -> Option<Vec<u8>> {
        let (settings, place) = (self.code.settings(), &self.given.place);
        (!settings.is_empty() || place.is_some())
            .then(|| postcard::to_allocvec(&(settings, place)).expect("it is plain data"))
    }
}
