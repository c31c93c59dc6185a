//! Whatever a launcher says, each of a rank's requests returns.
#![no_main]

mod launcher;

use libfuzzer_sys::fuzz_target;
use shoal_pmi::Bootstrap;

fuzz_target!(|said: &[u8]| {
    for script in [said, &[launcher::greeting().as_bytes(), said].concat()] {
        let _ = launcher::recite(script, 4, |mut client| {
            let _ = (client.get(0, "key"), client.put("key", "value"), client.fence());
            Box::new(client).finalize();
        });
    }
});
