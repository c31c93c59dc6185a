//! Every other machine's part of the rendezvous: it calls machine 0 until it may proceed, and then its parent.

use std::io::{self, ErrorKind};
use std::net::{IpAddr, SocketAddr};
use std::time::Instant;

use anyhow::{Context, Result, bail, ensure};

use super::{Client, Enrolled, pause};
use crate::launch::limits::{CALL_TIMEOUT, LINK_TIMEOUT, SUCCESSION};
use crate::launch::machines::channel::Channel;
use crate::launch::machines::listener::{Answer, Call, Entrance};
use crate::launch::machines::roll::{Entry, Roll};
use crate::launch::machines::{port_of, tree};

impl Client {
    pub(super) fn enrol(&self) -> Result<Enrolled> {
        let (mut post, mut refused_since) = (None, None);
        let (job, parent) = loop {
            let refusal = match self.ask(&mut post)? {
                Ok(Answer::Proceed { job, parent }) => break (job, parent),
                Ok(Answer::Cancelled(why)) => bail!(why),
                Ok(Answer::Refused(why)) => why,
                Ok(Answer::OtherJob) => {
                    ensure!(
                        Instant::now() < self.deadline,
                        "machine 0 at {} was still at another job after {}; see --job and --rendezvous-deadline",
                        self.rendezvous,
                        humantime::format_duration(self.timeout)
                    );
                    pause();
                    continue;
                }
                Err(error) if error.kind() == ErrorKind::PermissionDenied => {
                    "it has another secret, or another version of Shoal".into()
                }
                Err(error) if error.kind() == ErrorKind::Unsupported => error.to_string(),
                Err(error) => {
                    refused_since = None;
                    ensure!(
                        Instant::now() < self.deadline,
                        "machine 0 did not answer at {} in {} ({error}); see --rendezvous-deadline",
                        self.rendezvous,
                        humantime::format_duration(self.timeout)
                    );
                    pause();
                    continue;
                }
            };
            ensure!(
                refused_since.get_or_insert_with(Instant::now).elapsed() < SUCCESSION
                    && Instant::now() < self.deadline,
                "refused by machine 0 at {}: {refusal}",
                self.rendezvous
            );
            pause();
        };
        let (ip, listener) = post.expect("an answer follows a call");
        let entrance = listener
            .map(|listener| self.open_listener(listener, tree::children(self.me, self.terms.machines).len()))
            .transpose()?;
        let address = parent.map_or(self.rendezvous.clone(), |address| address.to_string());
        let (roll, parent) = self.attach(&address, job).with_context(|| {
            format!("lost machine {} at {address} before the job began", tree::parent(self.me))
        })?;
        Ok(Enrolled { roll, ip, listener: entrance, parent: Some(parent) })
    }

    /// Calls machine 0 once. The first connection shows where to listen, which is kept in `post`. An inner
    /// error may pass, and an outer one will not.
    fn ask(&self, post: &mut Option<(IpAddr, Option<Entrance>)>) -> Result<io::Result<Answer>> {
        let mut channel = match self.call(&self.rendezvous) {
            Ok(channel) => channel,
            Err(error) => return Ok(Err(error)),
        };
        let (_, listener) = match post {
            Some(post) => post,
            None => {
                let ip = self.ip_or(channel.local_address()?.ip());
                let has_children = !tree::children(self.me, self.terms.machines).is_empty();
                post.insert((ip, has_children.then(|| self.listen_for_children(ip)).transpose()?))
            }
        };
        let entry = Entry {
            listener: listener.as_ref().map(Entrance::local_addr).transpose()?,
            ..self.entry.clone()
        };
        let timeout = self.deadline.saturating_duration_since(Instant::now());
        channel.stream().set_read_timeout(Some(timeout + CALL_TIMEOUT))?;
        let call = Call::Enrol { machine: self.me, name: self.name, terms: self.terms, entry, timeout };
        Ok(channel.sending.send(&call).and_then(|()| channel.receiving.receive()))
    }

    fn listen_for_children(&self, ip: IpAddr) -> Result<Entrance> {
        // Machine 0 may be on the same host, and is the first to need its port if it starts again.
        let ports =
            self.ports.clone().unwrap_or(0..=0).filter(|&port| Some(port) != port_of(&self.rendezvous));
        let mut entrance = Err(ErrorKind::AddrInUse.into());
        for port in ports {
            entrance =
                entrance.or_else(|_: io::Error| Entrance::bind(SocketAddr::new(ip, port), &self.secret));
        }
        entrance.with_context(|| format!("cannot listen on {ip}; see --address and --ports"))
    }

    fn attach(&self, address: &str, job: u64) -> io::Result<(Roll, Channel)> {
        let deadline = Instant::now() + LINK_TIMEOUT;
        let attach_once = || {
            let mut channel = self.call(address)?;
            channel.stream().set_read_timeout(Some(LINK_TIMEOUT))?;
            channel.sending.send(&Call::Attach { machine: self.me, job })?;
            io::Result::Ok((channel.receiving.receive()?, channel))
        };
        loop {
            match attach_once() {
                // The parent was listening before it enrolled, so a refusal means that it has gone. A call that is cut
                // off may only have made way for strangers.
                Err(error) if error.kind() != ErrorKind::ConnectionRefused && Instant::now() < deadline => {
                    pause()
                }
                outcome => return outcome,
            }
        }
    }
}
