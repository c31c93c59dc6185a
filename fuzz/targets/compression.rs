//! Any bytes may be expanded, whatever is compressed comes back, and a damaged code gives nothing else.
#![no_main]

use libfuzzer_sys::fuzz_target;
use shoal_os::{Compressor, Region};

fn expand(code: &Region, bytes: usize) -> Option<Vec<u8>> {
    let to = Region::zeroed(Compressor::expanded_bytes((code, 0, bytes)).filter(|&bytes| bytes <= 1 << 20)?);
    Compressor::default().expand((code, 0, bytes), &to, to.len()).map(|_| to.to_vec(0, to.len()))
}

fuzz_target!(|input: (usize, u8, &[u8])| {
    let (place, change, data) = input;
    let (original, code) = (Region::zeroed(data.len()), Region::zeroed(2 * data.len()));
    original.write(0, data);
    expand(&original, data.len());

    if let Some((bytes, _)) = Compressor::default().compress((&original, 0, data.len()), &code, code.len()) {
        assert_eq!(expand(&code, bytes).as_deref(), Some(data));
        code.write(place % bytes, &[code.to_vec(place % bytes, 1)[0] ^ change]);
        assert!(expand(&code, bytes).is_none_or(|expanded| expanded == data));
    }
});
