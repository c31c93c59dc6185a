//! Graph topologies, whole and distributed.

use std::cell::Cell;
use std::ffi::c_int;
use std::iter;

use shoal::raw::Purpose;
use shoal::raw::topology::{Adjacency, Edge, Graph, Topology};

use crate::abi::*;
use crate::argument::{List, natural, store};
use crate::comm::{self, Communicator};
use crate::env::info;
use crate::error::{Result, fail};
use crate::topo;

/// The addresses of `MPI_UNWEIGHTED` and `MPI_WEIGHTS_EMPTY`.
const UNWEIGHTED: usize = 10;
const WEIGHTS_EMPTY: usize = 11;

pub fn graph_create(
    comm: Comm,
    size: c_int,
    ends: List<c_int>,
    edges: List<c_int>,
    _reorder: c_int,
    child: &Cell<Comm>,
) -> Result {
    child.set(COMM_NULL);
    let parent = comm::get_intra(comm)?;
    let graph = described(parent, size, ends, edges)?;
    child.set(topo::create(parent, Purpose::Graph.with(&graph), graph.ends.len(), Topology::Graph(graph))?);
    Ok(())
}

pub fn graph_map(
    comm: Comm,
    size: c_int,
    ends: List<c_int>,
    edges: List<c_int>,
    rank: &Cell<c_int>,
) -> Result {
    let parent = comm::get_intra(comm)?;
    rank.set(topo::place(parent, described(parent, size, ends, edges)?.ends.len()));
    Ok(())
}

pub fn graphdims_get(comm: Comm, size: &Cell<c_int>, edges: &Cell<c_int>) -> Result {
    let graph = whole(comm)?;
    size.set(graph.ends.len() as c_int);
    edges.set(graph.edges.len() as c_int);
    Ok(())
}

pub fn graph_get(
    comm: Comm,
    ends_room: c_int,
    edges_room: c_int,
    ends: List<c_int>,
    edges: List<c_int>,
) -> Result {
    let graph = whole(comm)?;
    store_within(ends, ends_room, graph.ends.iter().copied())?;
    store_within(edges, edges_room, graph.edges.iter().copied())
}

pub fn graph_neighbors_count(comm: Comm, rank: c_int, count: &Cell<c_int>) -> Result {
    count.set(whole(comm)?.neighbours(comm::get(comm)?.member(rank, ERR_RANK)?).len() as c_int);
    Ok(())
}

pub fn graph_neighbors(comm: Comm, rank: c_int, room: c_int, neighbours: List<c_int>) -> Result {
    let found = whole(comm)?.neighbours(comm::get(comm)?.member(rank, ERR_RANK)?);
    store_within(neighbours, room, found.iter().copied())
}

pub fn dist_graph_create_adjacent(
    comm: Comm,
    in_degree: c_int,
    sources: List<c_int>,
    source_weights: List<c_int>,
    out_degree: c_int,
    destinations: List<c_int>,
    destination_weights: List<c_int>,
    hints: Info,
    _reorder: c_int,
    child: &Cell<Comm>,
) -> Result {
    child.set(COMM_NULL);
    let parent = comm::get_intra(comm)?;
    info::check(hints)?;
    let own = parent.rank() as u32;
    let sources = far_ends(parent, natural(in_degree, "indegree", ERR_ARG)?, sources, source_weights)?;
    let destinations =
        far_ends(parent, natural(out_degree, "outdegree", ERR_ARG)?, destinations, destination_weights)?;
    let adjacency = parent.pair_up(
        sources.into_iter().map(|(from, weight)| Edge { from, to: own, weight }).collect(),
        destinations.into_iter().map(|(to, weight)| Edge { from: own, to, weight }).collect(),
        source_weights.address() != UNWEIGHTED || destination_weights.address() != UNWEIGHTED,
    )?;
    let signature = Purpose::AdjacentGraph.signature();
    child.set(topo::create(parent, signature, parent.size(), Topology::Adjacency(adjacency))?);
    Ok(())
}

pub fn dist_graph_create(
    comm: Comm,
    count: c_int,
    sources: List<c_int>,
    degrees: List<c_int>,
    destinations: List<c_int>,
    weights: List<c_int>,
    hints: Info,
    _reorder: c_int,
    child: &Cell<Comm>,
) -> Result {
    child.set(COMM_NULL);
    let (parent, count) = (comm::get_intra(comm)?, natural(count, "n", ERR_ARG)?);
    info::check(hints)?;
    let mut starts = Vec::new();
    for (source, degree) in sources.values(count)?.zip(degrees.values(count)?) {
        starts.extend(iter::repeat_n(
            parent.member(source, ERR_RANK)? as u32,
            natural(degree, "a degree", ERR_ARG)?,
        ));
    }
    let ends = far_ends(parent, starts.len(), destinations, weights)?;
    let edges: Vec<Edge> =
        iter::zip(starts, ends).map(|(from, (to, weight))| Edge { from, to, weight }).collect();
    let adjacency = parent.distribute(&edges, weights.address() != UNWEIGHTED)?;
    let signature = Purpose::DistributedGraph.signature();
    child.set(topo::create(parent, signature, parent.size(), Topology::Adjacency(adjacency))?);
    Ok(())
}

pub fn dist_graph_neighbors_count(
    comm: Comm,
    in_degree: &Cell<c_int>,
    out_degree: &Cell<c_int>,
    is_weighted: &Cell<c_int>,
) -> Result {
    let adjacency = distributed(comm)?;
    in_degree.set(adjacency.incoming.len() as c_int);
    out_degree.set(adjacency.outgoing.len() as c_int);
    is_weighted.set(adjacency.is_weighted.into());
    Ok(())
}

pub fn dist_graph_neighbors(
    comm: Comm,
    in_room: c_int,
    sources: List<c_int>,
    source_weights: List<c_int>,
    out_room: c_int,
    destinations: List<c_int>,
    destination_weights: List<c_int>,
) -> Result {
    let Adjacency { incoming, outgoing, is_weighted, .. } = distributed(comm)?;
    store_within(sources, in_room, incoming.iter().map(|edge| edge.from as usize))?;
    store_within(destinations, out_room, outgoing.iter().map(|edge| edge.to as usize))?;
    for (weights, room, edges) in
        [(source_weights, in_room, incoming), (destination_weights, out_room, outgoing)]
    {
        if *is_weighted && !matches!(weights.address(), UNWEIGHTED | WEIGHTS_EMPTY) {
            store_within(weights, room, edges.iter().map(|edge| edge.weight as usize))?;
        }
    }
    Ok(())
}

fn whole<'call>(comm: Comm) -> Result<&'call Graph> {
    match &topo::shape(comm::get(comm)?)?.topology {
        Topology::Graph(graph) => Ok(graph),
        _ => fail!(ERR_TOPOLOGY, "the communicator's topology is not from MPI_Graph_create"),
    }
}

fn distributed<'call>(comm: Comm) -> Result<&'call Adjacency> {
    match &topo::shape(comm::get(comm)?)?.topology {
        Topology::Adjacency(adjacency) => Ok(adjacency),
        _ => fail!(ERR_TOPOLOGY, "the communicator's topology is not a distributed graph"),
    }
}

fn described(parent: &Communicator, size: c_int, ends: List<c_int>, edges: List<c_int>) -> Result<Graph> {
    let size = natural(size, "nnodes", ERR_ARG)?;
    if size > parent.size() {
        fail!(ERR_ARG, "the graph has {size} nodes, and the communicator {} ranks", parent.size());
    }
    let ends = ends.values(size)?.map(|end| natural(end, "an index", ERR_ARG)).collect::<Result<Vec<_>>>()?;
    if !ends.is_sorted() {
        fail!(ERR_ARG, "the graph's indices descend");
    }
    let node = |edge| match usize::try_from(edge) {
        Ok(node) if node < size => Ok(node),
        _ => fail!(ERR_RANK, "there is no node {edge} in a graph of {size}"),
    };
    let edges = edges.values(ends.last().map_or(0, |&end| end))?.map(node).collect::<Result<_>>()?;
    Ok(Graph { ends, edges })
}

/// The ranks that `count` edges lead to, each with its weight.
fn far_ends(
    comm: &Communicator,
    count: usize,
    ranks: List<c_int>,
    weights: List<c_int>,
) -> Result<Vec<(u32, u32)>> {
    let weights = match weights.address() {
        _ if count == 0 => Vec::new(),
        UNWEIGHTED => vec![1; count],
        WEIGHTS_EMPTY => fail!(ERR_ARG, "MPI_WEIGHTS_EMPTY is given for {count} edges"),
        _ => weights.values(count)?.collect(),
    };
    let end = |(rank, weight)| {
        Ok((comm.member(rank, ERR_RANK)? as u32, natural(weight, "a weight", ERR_ARG)? as u32))
    };
    ranks.values(count)?.zip(weights).map(end).collect()
}

/// Stores the first values, if the array has no `room` for all.
fn store_within(array: List<c_int>, room: c_int, values: impl ExactSizeIterator<Item = usize>) -> Result {
    store(array.places(natural(room, "an array's length", ERR_ARG)?.min(values.len()))?, values);
    Ok(())
}
