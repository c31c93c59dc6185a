//! Whether an interface's queueing discipline lets a step's packets pass a transpose's.

use std::process::Command;

use serde::Deserialize;

use super::Finding;

/// These send all packets in the order in which they came. `pfifo_fast` and `prio` go by the socket's priority, and
/// `fq_codel` and `fq` serve a flow first if it has nothing queued.
const SINGLE_QUEUES: [&str; 5] = ["pfifo", "bfifo", "codel", "pie", "red"];

#[derive(Deserialize)]
struct Qdisc {
    kind: String,
}

pub fn examine(device: &str) -> Finding {
    let ask = |tc| Command::new(tc).args(["-json", "qdisc", "show", "dev", device]).output().ok();
    let answer = ["tc", "/usr/sbin/tc"].into_iter().find_map(ask);
    judge(device, &answer.map(|output| output.stdout).unwrap_or_default())
}

/// `listing` is what `tc -json` prints.
fn judge(device: &str, listing: &[u8]) -> Finding {
    let qdiscs: Vec<Qdisc> = serde_json::from_slice(listing).unwrap_or_default();
    let mut kinds: Vec<&str> = qdiscs.iter().map(|qdisc| qdisc.kind.as_str()).collect();
    kinds.dedup();
    if kinds.is_empty() {
        return Finding::new("qdisc", format!("unknown, since `tc` does not show that of {device}"));
    }
    let is_single = kinds.iter().any(|kind| SINGLE_QUEUES.contains(kind));
    let effect = if is_single { ", so small calls wait behind bulk data" } else { "" };
    Finding::new("qdisc", format!("{device} has {}{effect}", kinds.join(" over ")))
        .warning_if(is_single, format!("tc qdisc replace dev {device} root fq_codel"))
}

#[cfg(test)]
mod tests {
    use super::super::Verdict;
    use super::*;

    #[test]
    fn only_a_single_queue_is_warned_of() {
        let verdict = |leaf| {
            let listing = format!(r#"[{{"kind":"mq","root":true}},{{"kind":"{leaf}"}},{{"kind":"{leaf}"}}]"#);
            let finding = judge("eth0", listing.as_bytes());
            assert!(finding.found.starts_with(&format!("eth0 has mq over {leaf}")), "{}", finding.found);
            finding.verdict
        };
        assert_eq!(
            ["fq_codel", "pfifo_fast", "pfifo"].map(verdict),
            [Verdict::Ok, Verdict::Ok, Verdict::Warning]
        );
        assert!(judge("eth0", b"").found.starts_with("unknown"));
    }
}
