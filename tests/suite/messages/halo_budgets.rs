//! What a halo exchange with four neighbours may cost in instructions, copies and system calls.
//!
//! Housekeeping and other processes add to some exchanges. So each budget is for the cheapest of 200, which they cannot raise.

use std::fs;

use shoal_tests::{Program, Run, repository};

const NEIGHBOURS: usize = 4;
const ONE_NODE: &str = "1x5";
const FIVE_NODES: &str = "5x1";

/// Runs the exchanges with rank 0 under `tool`. Also returns what that has written to the file `$COUNTS`.
fn exchanges(layout: &str, bytes: usize, tool: &str) -> (Run, String) {
    let folder = tempfile::tempdir().unwrap();
    let [turns, counts] = ["turns", "counts"].map(|name| folder.path().join(name));
    fs::write(&turns, [0; 8]).unwrap();
    let job = Program::test("halo_budgets").job(&format!("exchanges {bytes}")).layout(layout);
    let job = job.env("TURNS", turns.to_str().unwrap()).env("COUNTS", counts.to_str().unwrap());
    let run = job.env("TOOL", tool).env("SHOAL_MACHINE", "crowding=1").run();
    assert!(run.status.success(), "{run}");
    (run, fs::read_to_string(counts).unwrap_or_default())
}

/// Leaves out the handing over to the service thread, which is due in every exchange that is as slow as these.
fn instructions(layout: &str) -> usize {
    let tool = "valgrind --quiet --tool=callgrind --callgrind-out-file=$COUNTS --combine-dumps=yes \
                --toggle-collect=counted_exchange --dump-after=counted_exchange \
                '--toggle-collect=*State::hand_over*' '--toggle-collect=*State::leave_nothing_pending*'";
    let counts = exchanges(layout, 8, tool).1;
    let totals = counts.lines().filter_map(|line| line.strip_prefix("totals: ")?.parse().ok());
    // The last dump is that of the process's end.
    totals.rev().skip(1).min().expect("callgrind has counted")
}

/// A draft has no optimisation across crates, and takes up to three times as many.
fn instruction_budget(of_release: usize) -> usize {
    let [staged, draft] = ["build/prefix/lib/libmpi_abi.so.1", "target/draft/libmpi_abi.so"]
        .map(|path| fs::read(repository().join(path)).ok());
    if staged == draft { 3 * of_release } else { of_release }
}

/// The least number in any exchange of the system calls that have one of these names.
fn system_calls(layout: &str, bytes: usize, names: &str) -> usize {
    let tool = format!("strace -DD -qq -o $COUNTS -e signal=none -e trace=getpgid,{names}");
    let counts = exchanges(layout, bytes, &tool).1;
    let calls = |exchange: &str| Some(exchange.split_once("getpgid(2)")?.0.lines().count() - 1);
    counts.split("getpgid(1)").skip(1).filter_map(calls).min().expect("strace has counted")
}

fn copied_bytes(layout: &str, bytes: usize) -> usize {
    exchanges(layout, bytes, "").0.value("copied").parse().unwrap()
}

/// A release takes 8,300 inside a node. Between nodes it takes 18,500 with datagrams, and 31,500 if it is too slow for those.
#[test]
fn a_short_halo_keeps_to_its_instructions() {
    for (layout, budget) in [(ONE_NODE, 9_600), (FIVE_NODES, 37_000)] {
        let counted = instructions(layout);
        assert!((1000..instruction_budget(budget)).contains(&counted), "{counted} instructions on {layout}");
    }
}

#[test]
fn a_halo_inside_a_node_moves_no_data_and_takes_no_memory_by_a_system_call() {
    for bytes in [8, 32 << 10] {
        assert_eq!(
            system_calls(ONE_NODE, bytes, "sendto,sendmsg,process_vm_readv,mmap,brk"),
            0,
            "{bytes} bytes"
        );
    }
}

#[test]
fn a_halo_between_nodes_makes_one_write_for_each_neighbour() {
    for bytes in [8, 16 << 10] {
        let calls = system_calls(FIVE_NODES, bytes, "sendto,sendmsg,mmap,brk");
        assert!(calls <= NEIGHBOURS, "{calls} calls for {bytes} bytes");
    }
}

/// One copy for each send, into the ring or to keep, and one for each receive.
#[test]
fn a_halo_is_copied_once_at_each_end() {
    const BYTES: usize = 16 << 10;
    for layout in [ONE_NODE, FIVE_NODES] {
        let copied = copied_bytes(layout, BYTES);
        assert!(copied <= 2 * NEIGHBOURS * BYTES, "{copied} bytes on {layout}");
    }
}
