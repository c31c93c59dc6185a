//! One rank's part of a checkpoint. It has the same bytes in memory, on the wire and in a file.
//!
//! | Bytes | Of version 2 |
//! |---|---|
//! | 8 | `SHOALCKP` |
//! | 4 | The version, little-endian |
//! | | The [`Header`], in postcard's encoding |
//! | | Its `types`, likewise. Version 1 lacks them |
//! | | The arrays' bytes, end to end |
//! | 8 | The CRC-64/NVME of all before it, little-endian |

use std::collections::BTreeMap;
use std::io::{self, Write};
use std::sync::Arc;

use crc_fast::{CrcAlgorithm, Digest};
use serde::{Deserialize, Serialize};
use shoal::Rank;
use shoal_os::slot::Slot;
use shoal_os::{Bytes, Region};

use crate::limits::{COPY_BYTES, WRITE_BYTES};

const MAGIC: &[u8] = b"SHOALCKP";
const VERSION: u32 = 2;
const CRC: CrcAlgorithm = CrcAlgorithm::Crc64Nvme;

pub fn checksum(bytes: &[u8]) -> u64 {
    crc_fast::checksum(CRC, bytes)
}

/// The same for all that `source` has, which may not fit in memory.
pub fn checksum_of(mut source: impl io::Read) -> io::Result<u64> {
    let mut digest = Digest::new(CRC);
    io::copy(&mut io::BufReader::with_capacity(COPY_BYTES, &mut source), &mut digest)?;
    Ok(digest.finalize())
}

/// Which checkpoint an image is part of. Later ones compare greater.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Label {
    /// Counts a run's commits, from 1.
    pub number: u64,
    /// The id of the job that has made it.
    pub run: u64,
    /// Random, since a number is used again after a rollback.
    pub pass: u64,
    pub ranks: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Header {
    pub label: Label,
    pub rank: Rank,
    /// The program's name and arguments.
    pub command: Vec<String>,
    /// The name of each array, and its size in bytes.
    pub arrays: Vec<(String, usize)>,
    /// What the binding calls the elements of each array, where it knows. Those names must never change.
    #[serde(skip)]
    pub types: BTreeMap<String, String>,
}

impl Header {
    /// All that comes before the arrays.
    fn encode(&self) -> Vec<u8> {
        let encoded = postcard::to_allocvec(&(self, &self.types)).expect("a header is plain data");
        [MAGIC, &VERSION.to_le_bytes(), &encoded].concat()
    }
}

/// A model has its images in slots. Its keeper reads copies.
pub struct Image<B = Slot> {
    pub header: Header,
    pub bytes: Arc<B>,
    data_offset: usize,
}

impl Clone for Image {
    fn clone(&self) -> Self {
        Self { header: self.header.clone(), bytes: self.bytes.clone(), ..*self }
    }
}

impl Image {
    /// Copies `regions`, which are the header's arrays, into a slot of the size that `find_slot` is asked for.
    pub fn capture<'a>(
        header: Header,
        regions: impl Iterator<Item = &'a Region>,
        find_slot: impl FnOnce(usize) -> io::Result<Slot>,
    ) -> io::Result<Self> {
        let front = header.encode();
        let data_bytes: usize = header.arrays.iter().map(|array| array.1).sum();
        let mut slot = find_slot(front.len() + data_bytes + size_of::<u64>())?;
        slot[..front.len()].copy_from_slice(&front);

        let (mut digest, mut end) = (Digest::new(CRC), front.len());
        digest.update(&front);
        for region in regions {
            for (index, part) in slot[end..][..region.len()].chunks_mut(COPY_BYTES).enumerate() {
                region.read(index * COPY_BYTES, part);
                digest.update(part);
            }
            end += region.len();
        }
        slot[end..].copy_from_slice(&digest.finalize().to_le_bytes());
        Ok(Self { header, bytes: slot.into(), data_offset: front.len() })
    }
}

impl<B: Bytes> Image<B> {
    /// Checks `bytes`. An error completes a sentence about them.
    pub fn open(bytes: Arc<B>) -> Result<Self, String> {
        const DAMAGED: &str = "is damaged or cut short";
        let (covered, sum) = bytes.split_last_chunk().ok_or(DAMAGED)?;
        let rest = covered.strip_prefix(MAGIC).ok_or("is not a checkpoint of Shoal's")?;
        let (version, rest) = rest.split_first_chunk().ok_or(DAMAGED)?;
        let version = u32::from_le_bytes(*version);
        if !(1..=VERSION).contains(&version) {
            return Err(format!(
                "has format version {version}, and this Shoal reads versions 1 to {VERSION}"
            ));
        }
        if checksum(covered) != u64::from_le_bytes(*sum) {
            return Err(DAMAGED.into());
        }
        let (mut header, mut data) = postcard::take_from_bytes::<Header>(rest).map_err(|_| DAMAGED)?;
        if version > 1 {
            (header.types, data) = postcard::take_from_bytes(data).map_err(|_| DAMAGED)?;
        }
        if header.arrays.iter().try_fold(data.len(), |left, array| left.checked_sub(array.1)) != Some(0) {
            return Err(DAMAGED.into());
        }
        Ok(Self { header, data_offset: covered.len() - data.len(), bytes })
    }

    /// Writes the same arrays under `label`. It fails if they have changed, so that damage never gets a good checksum.
    pub fn write_as(&self, label: Label, file: &mut impl Write) -> io::Result<()> {
        let (covered, sum) = self.bytes.split_last_chunk().expect("it has been checked");
        let (old_front, data) = covered.split_at(self.data_offset);
        let front = Header { label, ..self.header.clone() }.encode();
        let (mut old, mut new, mut part) = (Digest::new(CRC), Digest::new(CRC), Vec::new());
        old.update(old_front);
        new.update(&front);
        file.write_all(&front)?;
        for chunk in data.chunks(WRITE_BYTES) {
            chunk.clone_into(&mut part);
            old.update(&part);
            new.update(&part);
            file.write_all(&part)?;
        }
        if old.finalize() != u64::from_le_bytes(*sum) {
            return Err(io::Error::other("its image has changed in memory"));
        }
        file.write_all(&new.finalize().to_le_bytes())
    }

    pub fn number(&self) -> u64 {
        self.header.label.number
    }

    pub fn array(&self, name: &str) -> Option<&[u8]> {
        let arrays = &self.header.arrays;
        let index = arrays.iter().position(|array| array.0 == name)?;
        let offset: usize = arrays[..index].iter().map(|array| array.1).sum();
        Some(&self.bytes[self.data_offset + offset..][..arrays[index].1])
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Never make this file again: it stands for the checkpoints on users' disks.
    const VERSION_1: &[u8] = include_bytes!("../tests/version-1.checkpoint");

    fn refusal(bytes: &[u8]) -> String {
        Image::open(Arc::new(bytes.to_vec())).err().expect("it is refused")
    }

    #[test]
    fn a_file_of_version_1_opens() {
        let image = Image::open(Arc::new(VERSION_1.to_vec())).unwrap();
        assert_eq!(image.header.label, Label { number: 300, run: 0x0123_4567_89ab_cdef, pass: 7, ranks: 12 });
        assert_eq!((image.header.rank, image.header.command.join(" ")), (5, "tidal --steps 600".into()));
        assert_eq!(image.array("step").unwrap(), 560u64.to_le_bytes());
        assert_eq!(image.array("level").unwrap(), [1.5f64, -0.25].map(f64::to_le_bytes).concat());
        assert_eq!(image.array("flow"), None);
    }

    #[test]
    fn an_image_is_written_under_another_label_unless_it_has_changed() {
        let mut image = Image::open(Arc::new(VERSION_1.to_vec())).unwrap();
        let (label, mut file) = (Label { pass: u64::MAX, ..image.header.label }, Vec::new());
        image.write_as(label, &mut file).unwrap();
        let copy = Image::open(Arc::new(file)).unwrap();
        assert_eq!((copy.header.label, copy.array("level")), (label, image.array("level")));

        Arc::make_mut(&mut image.bytes)[image.data_offset] ^= 1;
        assert!(image.write_as(label, &mut Vec::new()).is_err());
    }

    #[test]
    fn any_flipped_bit_and_any_other_length_is_refused() {
        for bit in 0..8 * VERSION_1.len() {
            let mut bytes = VERSION_1.to_vec();
            bytes[bit / 8] ^= 1 << (bit % 8);
            refusal(&bytes);
            refusal(&VERSION_1[..bit / 8]);
        }
        refusal(&[VERSION_1, &[0]].concat());
    }

    #[test]
    fn a_later_version_is_refused_by_its_number() {
        let mut bytes = VERSION_1.to_vec();
        bytes[MAGIC.len()] = 3;
        assert_eq!(refusal(&bytes), "has format version 3, and this Shoal reads versions 1 to 2");
    }
}
