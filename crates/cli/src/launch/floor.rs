//! Keeping a long line whole. It comes in pieces, and its rank *has the floor* until the last: other text for that file waits.

use std::mem;

use shoal_plan::Rank;

use super::limits::{HELD_BYTES, LINE_BYTES};
use super::wire::Stream;

pub struct Text {
    /// A rank, or else the launcher.
    pub author: Option<Rank>,
    pub stream: Stream,
    pub bytes: Vec<u8>,
}

#[derive(Default)]
pub struct Floor {
    holder: Option<(Rank, Stream)>,
    held: Vec<Text>,
    held_bytes: usize,
}

impl Floor {
    pub fn offer(&mut self, text: Text, write: &mut impl FnMut(Text)) {
        let source = text.author.map(|rank| (rank, text.stream));
        if let Some((rank, _)) = self.holder.filter(|_| self.holder != source) {
            self.held_bytes += text.bytes.len() + size_of::<Text>();
            self.held.push(text);
            if self.held_bytes > HELD_BYTES {
                super::console::say(format_args!(
                    "breaking a long line of rank {rank}, since {} MiB of other output wait for its end",
                    HELD_BYTES >> 20
                ));
                self.release(write);
            }
            return;
        }
        let is_piece = text.bytes.len() >= LINE_BYTES && !matches!(text.bytes.last(), Some(b'\n' | b'\r'));
        self.holder = source.filter(|_| is_piece);
        write(text);
        if self.holder.is_none() {
            self.held_bytes = 0;
            for text in mem::take(&mut self.held) {
                self.offer(text, write);
            }
        }
    }

    /// Writes all that waits, whoever has the floor.
    pub fn release(&mut self, write: &mut impl FnMut(Text)) {
        mem::take(self).held.into_iter().for_each(write);
    }
}
