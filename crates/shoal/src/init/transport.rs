//! Choosing between TCP and libfabric.
//!
//! Each process opens and checks its provider before it introduces itself, and its node's record says how that went.
//! The choice is a function of all records, so every process makes the same.

use serde::{Deserialize, Serialize};
use shoal_pmi::Bootstrap;
use shoal_transport::net::Carrier;
use shoal_transport::ofi::{Device, Name, Unavailable, Wish};
use shoal_wire::{Process, hash};

use super::limits::RDMA_CHECK_TIMEOUT;
use super::records::{self, Record};
use super::settings::Transport;
use super::{StartupError, terms};

/// What one process has found.
pub struct Attempt {
    /// `None` if it has not tried libfabric.
    outcome: Option<Result<Device, Unavailable>>,
    launch: String,
}

/// The transport of a job.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct TransportChoice {
    pub(super) uses_libfabric: bool,
    /// The [fingerprint](Attempt::fingerprint) of the first process that has a provider.
    provider: Option<u16>,
    /// The first process that has no provider, or has another than process 0.
    dissenter: Option<Process>,
    /// Which transport it is and why, for the user.
    pub description: String,
}

impl Attempt {
    /// Tries what the setting asks for. That names the provider, and `wish` says the rest.
    pub fn new(setting: &Transport, wish: Wish) -> Self {
        let outcome = match setting {
            Transport::Tcp => None,
            Transport::Auto(name) => {
                Some(Device::open_after_dry_run(Wish { provider: name.as_deref(), ..wish }))
            }
            Transport::Ofi(name) => Some(Device::open(Wish { provider: name.as_deref(), ..wish })),
        };
        Self { outcome, launch: wish.launch.into() }
    }

    /// Why the process cannot use libfabric, if it has tried.
    pub fn obstacle(&self) -> Option<&Unavailable> {
        self.outcome.as_ref()?.as_ref().err()
    }

    /// A hash of the provider's name and network, if it works.
    pub fn fingerprint(&self) -> Option<u16> {
        Some(hash(self.outcome.as_ref()?.as_ref().ok()?.network(&self.launch)) as u16)
    }

    /// The provider and its device, or why there is none.
    pub fn text(&self) -> String {
        match &self.outcome {
            Some(Ok(device)) => format!("`{}` on {}", device.provider().name(), device.provider().device()),
            Some(Err(obstacle)) => obstacle.to_string(),
            None => "SHOAL_TRANSPORT says so".into(),
        }
    }

    pub(super) fn endpoint_name(&self) -> Vec<u8> {
        self.outcome.iter().flatten().flat_map(Device::name).collect()
    }

    /// Has a node leader trade messages with those of the node before and the node after, and amends its record if that fails.
    /// Many Ethernet cards are RDMA adapters too, on networks that do not carry RDMA. It takes one barrier.
    pub(super) fn check_neighbours(
        &mut self,
        pmi: &mut dyn Bootstrap,
        own: &mut Record,
    ) -> Result<(), StartupError> {
        let drafts = records::exchange_drafts(pmi, own)?;
        let node =
            drafts.iter().position(|draft| draft.residents == own.residents).ok_or(StartupError::Damaged)?;
        let neighbours = [node + drafts.len() - 1, node + 1].map(|node| &drafts[node % drafts.len()]);
        if !TransportChoice::new(&drafts, &Transport::Auto(None)).uses_libfabric {
            return Ok(());
        }
        let mut names = neighbours.map(|it| it.name.as_str()).to_vec();
        names.dedup();
        let check = |device: Device| {
            let partners =
                Vec::from_iter(neighbours.iter().flat_map(|it| Name::try_from(&it.endpoint_name[..])));
            let outcome = device.check(&partners, RDMA_CHECK_TIMEOUT);
            outcome.map_err(|error| Unavailable::Unreachable(names.join(" or "), error))
        };
        self.outcome = self.outcome.take().map(|device| device.and_then(check));
        if self.obstacle().is_some() {
            (own.transport, own.endpoint_name) = (self.text(), Vec::new());
            if let Some(leader) = own.residents.iter_mut().find(|it| it.process == pmi.rank()) {
                leader.provider = None;
            }
        }
        Ok(())
    }

    /// What process `me` is to use. If that is TCP though some machine has RDMA, the dissenter says why.
    pub(super) fn conclude(
        self,
        choice: &TransportChoice,
        setting: &Transport,
        me: Process,
        node: &str,
    ) -> Result<Carrier, StartupError> {
        let reason = || {
            let cause = self.obstacle().map_or_else(
                || format!("its provider {} is not rank 0's, or is on another job's network", self.text()),
                |it| it.to_string(),
            );
            format!("rank {me} on node {node} cannot use libfabric: {cause}")
        };
        match (setting, choice.dissenter) {
            (Transport::Ofi(_), Some(process)) if process == me => {
                return Err(StartupError::Transport(reason()));
            }
            (Transport::Ofi(_), Some(_)) => terms::leave_to_reporter(),
            (_, Some(process))
                if process == me
                    && (choice.provider.is_some()
                        || !matches!(self.obstacle(), Some(Unavailable::NoAdapter))) =>
            {
                eprintln!("shoal: the job uses TCP, because {}", reason());
            }
            _ => {}
        }
        if !choice.uses_libfabric {
            return Ok(Carrier::Tcp);
        } else if self.fingerprint() != choice.provider {
            // Only a process that joins the running job comes here.
            eprintln!("shoal: a new process uses TCP, because {}", reason());
            return Ok(Carrier::Libfabric(None));
        }
        Ok(Carrier::Libfabric(self.outcome.and_then(Result::ok).map(Box::new)))
    }
}

impl TransportChoice {
    /// Takes libfabric if every process has the same provider.
    pub(super) fn new(records: &[Record], setting: &Transport) -> Self {
        let wanted = records[0].residents[0].provider;
        let mut residents =
            records.iter().flat_map(|record| record.residents.iter().map(move |it| (record, it)));
        // A job of one process does not even try.
        let is_moot = *setting == Transport::Tcp
            || records.len() == 1
                && (matches!(setting, Transport::Auto(_)) || records[0].residents.len() == 1);
        let dissent = residents.find(|(_, it)| !is_moot && (wanted.is_none() || it.provider != wanted));
        let first = &records[0].transport;
        let description = match (setting, dissent) {
            _ if records.len() == 1 => "shared memory, because the job has one node".into(),
            (Transport::Tcp, _) => format!("TCP, because {first}"),
            (_, Some((Record { name, transport, endpoint_name, .. }, _))) if endpoint_name.is_empty() => {
                format!("TCP, because on node {name} {transport}")
            }
            (_, Some((_, resident))) => {
                format!("TCP, because rank {} lacks the provider that others have", resident.process)
            }
            (Transport::Auto(None), None) => format!("libfabric's {first}, because every node has RDMA"),
            (_, None) => format!("libfabric's {first}, because SHOAL_TRANSPORT says so"),
        };
        Self {
            uses_libfabric: wanted.is_some() && dissent.is_none() && records.len() > 1,
            provider: records.iter().flat_map(|record| &record.residents).find_map(|it| it.provider),
            dissenter: dissent.map(|(_, resident)| resident.process),
            description,
        }
    }
}
