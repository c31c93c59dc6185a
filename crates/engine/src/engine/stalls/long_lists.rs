//! A wait for more requests than can be looked at in every pass.
//!
//! The caller watches a few at a time. The rest are read through now and then, for a failure, and for two *samples*:
//! one that is hopeless and one that is not. With those beside it, the watched part is judged as the whole list would be.

use std::time::Duration;

use rustc_hash::FxHashMap;
use shoal_wire::Fabric;
use shoal_wire::limits::BEAT;

use crate::base::Request;
use crate::comm::Comm;
use crate::engine::Engine;

/// What one wait knows of the requests that it has yet to watch.
#[derive(Default)]
pub struct Samples {
    taken_at: Option<Duration>,
    /// How many of the process's requests had ended by then.
    endings: u64,
    hopeless: Option<Request>,
    hopeful: Option<Request>,
}

impl<F: Fabric> Engine<F> {
    /// Like [`insist_on_all`](Self::insist_on_all), for `watched` and `rest` together. Returns whether it has found that
    /// one of `rest` has failed.
    pub fn insist_on_long_list(
        &mut self,
        watched: impl Iterator<Item = Request> + Clone,
        rest: impl Iterator<Item = Request> + Clone,
        samples: &mut Samples,
    ) -> bool {
        let is_due = self.worker.clock >= *samples.taken_at.get_or_insert(self.worker.clock) + BEAT;
        let seems_hopeless = self.worker.health.anybody_spent
            && self.first_if_all(watched.clone().chain(samples.hopeful), Comm::prognosis).is_some();
        if is_due || seems_hopeless {
            *samples = self.take_samples(rest.clone());
            if rest.into_iter().any(|request| self.worker.requests.has_failed(request)) {
                return true;
            }
            // Reading millions of requests may take a beat, which must not make the reading due again.
            self.worker.read_clock();
            samples.taken_at = Some(self.worker.clock);
        }
        if samples.endings != self.endings() {
            // One of the rest may have failed. A caller that sleeps must be woken until it has read them again.
            self.has_news = true;
            self.drop_deadlock_probes();
        }
        self.insist_on_all(watched.chain(samples.hopeful).chain(samples.hopeless));
        false
    }

    #[cold]
    fn take_samples(&self, requests: impl Iterator<Item = Request>) -> Samples {
        let worker = &self.worker;
        let mut samples =
            Samples { taken_at: Some(worker.clock), endings: self.endings(), ..Samples::default() };
        if !worker.health.anybody_spent {
            return samples;
        }
        let mut culprits = FxHashMap::default();
        for comm in self.comms.values() {
            let hopeless = comm.hopeless_requests(worker);
            culprits.extend(hopeless.map(|(part, it)| (part, comm.peer_table.group.process(it.culprit))));
        }
        for request in requests.filter(|&request| !self.is_complete(request)) {
            match self.proxies(request).find_map(|part| culprits.get(&part)) {
                None => samples.hopeful = samples.hopeful.or(Some(request)),
                // A request to a departed member fails even where another thread could cancel it.
                Some(culprit) if worker.health.departed_members.contains(culprit) => {
                    samples.hopeless = Some(request)
                }
                Some(_) => samples.hopeless = samples.hopeless.or(Some(request)),
            }
        }
        samples
    }
}
