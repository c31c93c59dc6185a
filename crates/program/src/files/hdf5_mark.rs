//! HDF5's newest format marks a file while it is open for writing, and refuses to open one that a killed process has left so.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;

/// The signature, the superblock's version, and the sizes of an offset and a length. The marks follow.
const START: &[u8] = b"\x89HDF\r\n\x1a\n\x03\x08\x08";
const CHECKED_BYTES: usize = 44;

/// Does what `h5clear -s` does, if the file is of that kind. Several ranks may do it at once.
pub fn clear(path: &Path) -> io::Result<()> {
    let mut block = [0; CHECKED_BYTES + 4];
    if File::open(path).and_then(|file| file.read_exact_at(&mut block, 0)).is_err()
        || !block.starts_with(START)
        || block[START.len()] == 0
    {
        return Ok(());
    }
    block[START.len()] = 0;
    let (checked, sum) = block.split_at_mut(CHECKED_BYTES);
    sum.copy_from_slice(&checksum(checked).to_le_bytes());
    File::options().write(true).open(path)?.write_all_at(&block, 0)
}

/// Bob Jenkins's lookup3, which the format prescribes, for whole words.
fn checksum(bytes: &[u8]) -> u32 {
    let words = Vec::from_iter(bytes.as_chunks().0.iter().map(|&word| u32::from_le_bytes(word)));
    let mut state = [0xdead_beef + bytes.len() as u32; 3];
    for (round, three) in words.chunks(3).enumerate() {
        if round > 0 {
            for (step, bits) in [4, 6, 8, 16, 19, 4].into_iter().enumerate() {
                let [a, b, c] = [step, step + 1, step + 2].map(|it| it % 3);
                state[a] = state[a].wrapping_sub(state[c]) ^ state[c].rotate_left(bits);
                state[c] = state[c].wrapping_add(state[b]);
            }
        }
        for (sum, word) in state.iter_mut().zip(three) {
            *sum = sum.wrapping_add(*word);
        }
    }
    for (step, bits) in [14, 11, 25, 16, 4, 14, 24].into_iter().enumerate() {
        let [last, next] = [step + 1, step + 2].map(|it| it % 3);
        state[next] = (state[next] ^ state[last]).wrapping_sub(state[last].rotate_left(bits));
    }
    state[2]
}
