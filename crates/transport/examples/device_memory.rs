//! Prints the memory of a process whose RDMA device has traded messages with more and more peers. `tests/run rdma` runs it.
//!
//! An emulated machine is too slow for hundreds of ranks, so the peers are devices of one child process.

use std::error::Error;
use std::io::{self, Read, Write};
use std::process::{Command, Stdio};
use std::time::Duration;
use std::{env, fs};

use shoal_transport::ofi::{Device, Wish};

const PEERS: usize = 256;
const TIMEOUT: Duration = Duration::from_secs(60);

type Outcome<T> = Result<T, Box<dyn Error>>;

fn open() -> Outcome<Device> {
    Ok(Device::open(Wish::default())?)
}

fn trade(device: Device, mut from_peer: impl Read, mut to_peer: impl Write) -> Outcome<Device> {
    let mut name = device.name();
    to_peer.write_all(&name)?;
    to_peer.flush()?;
    from_peer.read_exact(&mut name)?;
    Ok(device.check(&[name], TIMEOUT)?)
}

fn be_the_peers() -> Outcome<()> {
    let _devices =
        (0..PEERS).map(|_| trade(open()?, io::stdin(), io::stdout())).collect::<Outcome<Vec<_>>>()?;
    io::copy(&mut io::stdin(), &mut io::sink())?;
    Ok(())
}

fn main() -> Outcome<()> {
    if env::args().len() > 1 {
        return be_the_peers();
    }
    let mut child = Command::new(env::current_exe()?)
        .arg("peers")
        .stdin(Stdio::piped())
        .stdout(Stdio::piped())
        .spawn()?;
    let mut device = open()?;
    for peers in 1..=PEERS {
        let (from_peer, to_peer) = child.stdout.as_mut().zip(child.stdin.as_mut()).expect("both are piped");
        device = trade(device, from_peer, to_peer)?;
        if peers.is_power_of_two() {
            let status = fs::read_to_string("/proc/self/status")?;
            let lines = status
                .lines()
                .filter(|line| ["VmPin", "RssAnon", "RssFile"].iter().any(|it| line.starts_with(it)));
            println!("{peers} devices: {}", Vec::from_iter(lines.flat_map(str::split_whitespace)).join(" "));
        }
    }
    child.wait()?;
    Ok(())
}
