//! Any hello, and any record of a node, makes an error or else a directory that can be trusted.
//!
//! The records are private to start-up, so their source files are compiled here.
#![no_main]

#[path = "../../crates/shoal/src/init/cores.rs"]
#[expect(dead_code, reason = "only what is decoded is fuzzed")]
mod cores;
mod launcher;
#[path = "../../crates/shoal/src/init/limits.rs"]
#[expect(dead_code, reason = "the rest of start-up has the others")]
mod limits;
#[path = "../../crates/shoal/src/init/modex.rs"]
#[expect(dead_code, reason = "only the directory is looked at")]
mod modex;
#[path = "../../crates/shoal/src/init/program.rs"]
#[expect(dead_code, reason = "only what is decoded is fuzzed")]
mod program;
#[path = "../../crates/shoal/src/init/records.rs"]
#[expect(dead_code, reason = "what only writes is not fuzzed")]
mod records;
#[path = "../../crates/shoal/src/init/sample.rs"]
#[expect(dead_code, reason = "only what is decoded is fuzzed")]
mod sample;
#[path = "../../crates/shoal/src/init/scripts.rs"]
mod scripts;
#[path = "../../crates/shoal/src/init/transport.rs"]
#[expect(dead_code, reason = "only the choice is made from records")]
mod transport;
#[path = "../../crates/shoal/src/init/variables.rs"]
mod variables;

/// In place of the library's, which needs its build script.
mod terms {
    pub fn leave_to_reporter() -> ! {
        unreachable!("no transport is opened")
    }
}

/// No fingerprint is taken here.
mod link {
    pub fn is_keeper() -> bool {
        false
    }
}

/// No node joins the jobs here.
mod ticket {
    pub fn arrivals(_: &std::path::Path) -> Option<(usize, crate::directory::Arrival)> {
        None
    }
}

/// In place of the library's, which is private.
mod shm {
    pub fn file_size_limit() -> std::io::Error {
        std::io::ErrorKind::FileTooLarge.into()
    }
}

use base64::prelude::{BASE64_URL_SAFE_NO_PAD as BASE64, Engine};
use libfuzzer_sys::fuzz_target;
use shoal::directory::{self, Secret};
use shoal::init::{StartupError, settings};
use transport::TransportChoice;

const SIZE: usize = 3;

fn secret() -> Secret {
    Secret::from_bytes([1; 32])
}

fn check(records: Vec<records::Record>) {
    let (settings, writer) = (settings::Settings::default(), modex::Writer::Founder(0));
    if let Ok(file) = modex::write(&records, SIZE, &settings, writer, &secret()) {
        let directory = modex::read(file).expect("a host writes what its guests can read").directory;
        assert_eq!(directory.size(), SIZE);
        (0..SIZE).for_each(|process| _ = directory.address(process));
    }
}

fuzz_target!(|bytes: &[u8]| {
    let secret = secret();
    assert_eq!(records::open_hello(&secret, bytes), None);
    records::open_hello(&secret, &records::sign_hello(&secret, bytes));

    // Decoded, and as a node leader gets them from the launcher.
    postcard::from_bytes(bytes).into_iter().for_each(check);
    let reply = |value: &[u8]| format!("cmd=get_result value={}\n", BASE64.encode(value));
    let replies: String = bytes.split(|&byte| byte == b'|').map(reply).collect();
    for replies in [replies.as_bytes(), bytes] {
        let script = [launcher::greeting().as_bytes(), replies].concat();
        let collected = launcher::recite(&script, SIZE, |mut client| records::collect(&mut client));
        collected.into_iter().flatten().for_each(check);
    }
});
