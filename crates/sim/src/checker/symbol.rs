//! What runs of bytes stand for.

use std::ops::{Add, Range};

use smallvec::SmallVec;

/// An expression over whole buffers. Equal expressions have equal numbers, and rank `r`'s input has number `r`.
pub type Term = u32;

/// A byte of a term's value.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Symbol {
    pub term: Term,
    /// Whether it has been through arithmetic, which makes NaNs canonical.
    pub canonical: bool,
    pub position: usize,
}

impl Add<usize> for Symbol {
    type Output = Self;

    fn add(self, bytes: usize) -> Self {
        Self { position: self.position + bytes, ..self }
    }
}

/// A run of consecutive symbols, from the end of the piece before it.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct Piece {
    first: Symbol,
    end: usize,
}

/// The contents of some memory, in as few pieces as possible. So equal contents are equal values.
#[derive(Clone, Default, PartialEq, Eq, Hash)]
pub struct Value {
    pieces: SmallVec<[Piece; 2]>,
    /// The symbol that would continue the last piece.
    next: Option<Symbol>,
}

impl Value {
    /// An empty value with room for some pieces.
    pub fn with_capacity(pieces: usize) -> Self {
        Self { pieces: SmallVec::with_capacity(pieces), next: None }
    }

    #[inline]
    pub fn push(&mut self, first: Symbol, bytes: usize) {
        if bytes == 0 {
            return;
        }
        let end = self.bytes() + bytes;
        match self.pieces.last_mut() {
            Some(last) if self.next == Some(first) => last.end = end,
            _ => self.pieces.push(Piece { first, end }),
        }
        self.next = Some(first + bytes);
    }

    /// Appends a part of another value.
    pub fn append(&mut self, other: &Self, part: Range<usize>) {
        self.append_near(other, part, &mut 0);
    }

    /// Like [`append`](Self::append), for a series of parts. `index` is the piece of `other` after the last part, where
    /// the next is likely to lie.
    #[inline]
    pub fn append_near(&mut self, other: &Self, mut part: Range<usize>, index: &mut usize) {
        let pieces = other.pieces.as_slice();
        let start_of = |index: usize| index.checked_sub(1).map_or(0, |before| pieces[before].end);
        if !pieces.get(*index).is_some_and(|piece| (start_of(*index)..piece.end).contains(&part.start)) {
            *index = pieces.partition_point(|piece| piece.end <= part.start);
        }
        while !part.is_empty() {
            let end = pieces[*index].end.min(part.end);
            self.push(pieces[*index].first + (part.start - start_of(*index)), end - part.start);
            (part.start, *index) = (end, *index + 1);
        }
    }

    pub fn slice(&self, part: Range<usize>) -> Self {
        let mut slice = Self::default();
        slice.append(self, part);
        slice
    }

    #[inline]
    pub fn bytes(&self) -> usize {
        self.pieces.last().map_or(0, |piece| piece.end)
    }

    /// The first symbol and the size of each piece.
    pub fn runs(&self) -> impl Iterator<Item = (Symbol, usize)> {
        self.pieces
            .iter()
            .scan(0, |start, piece| Some((piece.first, piece.end - std::mem::replace(start, piece.end))))
    }

    /// Walks two values of one size together, cut wherever either is.
    pub fn zip(&self, other: &Self) -> impl Iterator<Item = (Symbol, Symbol, usize)> {
        let (mut lefts, mut rights) = (self.runs(), other.runs());
        let (mut left, mut right) = (lefts.next(), rights.next());
        std::iter::from_fn(move || {
            let (a, b) = (left?, right?);
            let bytes = a.1.min(b.1);
            let rest = |(first, all): (Symbol, usize)| (all > bytes).then(|| (first + bytes, all - bytes));
            left = rest(a).or_else(|| lefts.next());
            right = rest(b).or_else(|| rights.next());
            Some((a.0, b.0, bytes))
        })
    }
}
