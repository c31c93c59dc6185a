//! Whatever a rank says, the launcher answers in single lines and keeps a bounded rest.
#![no_main]

use libfuzzer_sys::fuzz_target;
use shoal_pmi::limits::LINE_BYTES;
use shoal_pmi::pmi1::{Action, Server};

fuzz_target!(|said: &[u8]| {
    let (mut server, mut unread) = (Server::new("job".into(), 4), Vec::new());
    for piece in said.chunks(100) {
        unread.extend(piece);
        while let Some(action) = server.next_action(&mut unread) {
            match action {
                Action::Reply(line) => assert_eq!(line.find('\n'), Some(line.len() - 1)),
                Action::Unknown(_) => return,
                _ => {}
            }
        }
        assert!(unread.len() <= LINE_BYTES);
    }
});
