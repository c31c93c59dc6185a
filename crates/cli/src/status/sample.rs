//! Every rank at about one moment, for one question to each node.

use std::time::Instant;

use shoal::diagnose::status::limits::{PAGE_PROCESSES, RETRY_PAUSE, TRIES};
use shoal::diagnose::status::{Answer, Asker, Health, Question, Sighting};
use shoal::directory::Directory;
use shoal_plan::{Node, Rank};
use shoal_report::links::{Path, one_for_each_host, partners};

pub struct Sample {
    pub taken_at: Instant,
    /// By rank. `None` where the node is silent.
    pub sightings: Vec<Option<Sighting>>,
}

impl Sample {
    pub fn seen(&self) -> impl Iterator<Item = (Rank, &Sighting)> {
        self.sightings.iter().enumerate().filter_map(|(rank, sighting)| Some((rank, sighting.as_ref()?)))
    }
}

/// Some of the ranks of one node.
struct Page {
    node: Node,
    name: String,
    number: usize,
    ranks: Vec<Rank>,
    is_silent: bool,
}

pub struct Sampler {
    size: usize,
    founders: usize,
    pages: Vec<Page>,
}

impl Sampler {
    pub fn new(directory: &Directory) -> Self {
        let mut pages = Vec::new();
        for (node, residents) in residents(directory).iter().enumerate() {
            for (number, ranks) in residents.chunks(PAGE_PROCESSES).enumerate() {
                pages.push(Page {
                    node,
                    name: directory.node(node).name.clone(),
                    number,
                    ranks: ranks.into(),
                    is_silent: false,
                });
            }
        }
        Self { size: directory.size(), founders: directory.founders().len(), pages }
    }

    /// Gives silent nodes another chance.
    pub fn forgive(&mut self) {
        self.pages.iter_mut().for_each(|page| page.is_silent = false);
    }

    pub fn take(&mut self, asker: &mut Asker) -> Sample {
        let pages: Vec<_> = self.pages.iter_mut().filter(|page| !page.is_silent).collect();
        let inquiries: Vec<_> =
            pages.iter().map(|page| (page.node, Question::Sightings(page.number))).collect();
        let (taken_at, answers) = (Instant::now(), asker.ask(&inquiries));
        let mut sightings = vec![None; self.size];
        for (page, answer) in pages.into_iter().zip(answers) {
            let Some(Answer::Sightings(seen)) = answer else {
                page.is_silent = true;
                continue;
            };
            page.ranks.iter().zip(seen).for_each(|(&rank, sighting)| sightings[rank] = Some(sighting));
        }
        Sample { taken_at, sightings }
    }

    /// Marks the ranks of the silent nodes that the job still hears, or knows to have failed.
    pub fn explain_silence(&self, asker: &mut Asker, sample: &mut Sample) {
        let (silent, heard): (Vec<_>, Vec<_>) = self.pages.iter().partition(|page| page.is_silent);
        let Some(witness) = heard.first().filter(|_| !silent.is_empty()) else { return };
        let questions = [Question::HeardNodes(TRIES * RETRY_PAUSE), Question::FailedNodes];
        let answers = asker.ask(&questions.map(|question| (witness.node, question)));
        for (answer, health) in answers.into_iter().zip([Health::Unreachable, Health::Gone]) {
            let Some(Answer::Nodes(bits)) = answer else { continue };
            for &rank in
                silent.iter().filter(|page| super::has_bit(&bits, page.node)).flat_map(|page| &page.ranks)
            {
                sample.sightings[rank] = Some(Sighting { health, ..Sighting::default() });
            }
        }
    }

    /// Asks each node that answers how good its paths are. With a `turn`, it then pings the partner whose turn that is.
    pub fn paths(&self, asker: &mut Asker, turn: Option<usize>) -> Vec<Path> {
        let heard = self.pages.iter().filter(|page| page.number == 0 && !page.is_silent);
        let nodes = one_for_each_host(heard.map(|page| (page.node, &*page.name)), self.founders);
        let inquiry = |place: usize| {
            let partner = turn.and_then(|turn| partners(place, nodes.len()).into_iter().cycle().nth(turn));
            (nodes[place], Question::Paths { ping: partner.map(|partner| nodes[partner]) })
        };
        let answers = asker.ask(&(0..nodes.len()).map(inquiry).collect::<Vec<_>>());
        let paths = |answer| if let Answer::Paths(paths) = answer { paths } else { Vec::new() };
        answers.into_iter().flatten().flat_map(paths).collect()
    }
}

/// The ranks of each node.
pub fn residents(directory: &Directory) -> Vec<Vec<Rank>> {
    let mut residents = vec![Vec::new(); directory.nodes().len()];
    directory.processes().for_each(|rank| residents[directory.node_of(rank)].push(rank));
    residents
}
