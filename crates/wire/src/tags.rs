//! Tags: the program's, and the four ranges of the library's own.

/// A message's tag. The program's are below 2^31.
pub type Tag = u64;

/// Tags from here on are the library's own, and no wildcard matches them.
pub const FIRST_OWN_TAG: Tag = 1 << 31;

/// The library's tags fall into four ranges of this length, each for one purpose. Each has room for all the program's
/// tags.
const RANGE: Tag = 1 << 60;

/// The bits of an exchange's tag that say what kind of call sent it.
const KIND_BITS: Tag = 0xff << u16::BITS;

/// The bits of an exchange's tag that hold the low bits of its call's number. For two numbers to be confused, a process
/// would need 268 million collectives under way at once.
const NUMBER_BITS: Tag = RANGE - (1 << u32::BITS);

/// The tag of one message of the neighbourhood collective with this number.
pub fn exchange_tag(number: u64, kind: u8, label: u16) -> Tag {
    FIRST_OWN_TAG + ((number << u32::BITS) & NUMBER_BITS) + (Tag::from(kind) << u16::BITS) + Tag::from(label)
}

/// What a receive must ask for to match `tag`. An exchange's kind and number are left out, so that two calls that differ meet
/// and fail, and do not wait for ever.
#[inline(always)]
pub fn matched_part(tag: Tag) -> Tag {
    if (FIRST_OWN_TAG..FIRST_OWN_TAG + RANGE).contains(&tag) { tag & !(KIND_BITS | NUMBER_BITS) } else { tag }
}

/// The tag for creating a communicator. Of a digest, only the low bits count.
pub fn create_tag(tag: Tag) -> Tag {
    FIRST_OWN_TAG + RANGE + tag % RANGE
}

/// The tag for saying which channel a partitioned message is to take.
pub fn invitation_tag(tag: Tag) -> Tag {
    FIRST_OWN_TAG + 2 * RANGE + tag
}

/// The tag of a partitioned message itself.
pub fn channel_tag(number: u64) -> Tag {
    FIRST_OWN_TAG + 3 * RANGE + number
}

/// What a message on a window's communicator is for. Each has a tag of its own.
#[derive(Clone, Copy)]
pub enum WindowMessage {
    /// The result of a batch.
    Reply,
    /// The data of a long put.
    Data,
    /// That data is in the window.
    Stored,
    /// A target has opened an exposure epoch.
    Posted,
    /// An origin has ended its access epoch.
    Completed,
    /// Nobody sends this. A receive for it has the engine watch a rank.
    Never,
}
