//! A short list that only grows, and is read without a lock.

use std::iter;
use std::sync::OnceLock;

pub struct List<T>(OnceLock<Box<(T, List<T>)>>);

impl<T> List<T> {
    pub const fn new() -> Self {
        Self(OnceLock::new())
    }

    #[inline(always)]
    pub fn find(&self, is_wanted: impl Fn(&T) -> bool) -> Option<&T> {
        let links = iter::successors(self.0.get(), |link| link.1.0.get());
        links.map(|link| &link.0).find(|item| is_wanted(item))
    }

    pub fn add(&self, item: T) -> &T {
        let (mut rest, mut new) = (self, Some(Box::new((item, Self::new()))));
        loop {
            let link = rest.0.get_or_init(|| new.take().expect("it is added once"));
            if new.is_none() {
                return &link.0;
            }
            rest = &link.1;
        }
    }
}
