//! The irregular mesh: random sites, links between near sites, and a few long links to hubs.
//!
//! It has 1,100 links and about 25 bridges for every 640 nodes, and as many long links as bring its
//! diameter down to 15.

use cutwise_types::NodeId;
use rand::RngExt;
use rand::seq::SliceRandom;
use rand_chacha::ChaCha8Rng;

use crate::{Graph, Topology};

const LINKS_PER_NODE: f64 = 1100.0 / 640.0;
const BRIDGES_PER_NODE: f64 = 25.0 / 640.0;
const MAX_DIAMETER: usize = 15;
/// A short link ends at one of a site's nearest sites.
const NEAR_SITE_COUNT: usize = 6;
const NODES_PER_HUB: usize = 8;

type Pair = (usize, usize);

/// Returns the ascending endpoints of each link.
pub(crate) fn generate_mesh(node_count: usize, rng: &mut ChaCha8Rng) -> Vec<Pair> {
    let sites: Vec<(f64, f64)> = (0..node_count).map(|_| (rng.random(), rng.random())).collect();
    // The last sites are spurs, each on a single link. The others form a core without bridges.
    let spur_count = (node_count as f64 * BRIDGES_PER_NODE).round() as usize;
    let core_count = node_count - spur_count.max(usize::from(node_count > 3));
    let nearest: Vec<_> = (0..node_count).map(|node| sort_core(&sites, core_count, node)).collect();
    let mut links = build_spanning_tree(&sites[..core_count]);
    remove_bridges(&sites[..core_count], &nearest, &mut links);
    links.extend((core_count..node_count).map(|spur| (nearest[spur][0].into(), spur)));

    let mut short_links: Vec<_> = (0..core_count)
        .flat_map(|node| {
            nearest[node].iter().take(NEAR_SITE_COUNT).map(move |&near| (node, near.into()))
        })
        .collect();
    short_links.shuffle(rng);
    let hub_count = node_count.div_ceil(NODES_PER_HUB);
    let long_links: Vec<_> = list_remote_sites(&build_graph(node_count, &links), core_count)
        .into_iter()
        .map(|site| (rng.random_range(0..hub_count), site))
        .filter(|(hub, site)| hub != site)
        .collect();

    let link_count = (node_count as f64 * LINKS_PER_NODE).round() as usize;
    let complete_links = |long_count: usize| {
        let mut completed: std::collections::BTreeSet<_> = links.iter().copied().collect();
        for &pair in long_links[..long_count].iter().chain(&short_links) {
            if completed.len() < link_count {
                completed.insert(sort_pair(pair));
            }
        }
        Vec::from_iter(completed)
    };
    let long_counts =
        Vec::from_iter(0..long_links.len().min(link_count.saturating_sub(links.len())));
    complete_links(long_counts.partition_point(|&long_count| {
        exceeds_max_diameter(node_count, &complete_links(long_count))
    }))
}

/// Searches from 64 sites at once, with one bit for each.
fn exceeds_max_diameter(node_count: usize, links: &[Pair]) -> bool {
    (0..node_count).step_by(64).any(|first_source| {
        let mut reached = vec![0u64; node_count];
        for (bit, sources) in reached[first_source..].iter_mut().take(64).enumerate() {
            *sources = 1 << bit;
        }
        for _ in 0..MAX_DIAMETER {
            let previous = reached.clone();
            for &(first, second) in links {
                reached[first] |= previous[second];
                reached[second] |= previous[first];
            }
        }
        reached
            .iter()
            .any(|sources| sources.count_ones() as usize != 64.min(node_count - first_source))
    })
}

/// Lists the core sites, each next one being the farthest in hops from those before it.
fn list_remote_sites(graph: &Graph, core_count: usize) -> Vec<usize> {
    let mut distances = vec![u16::MAX; core_count];
    let take_farthest = |_| {
        let site = (0..core_count).max_by_key(|&site| distances[site])?;
        for (distance, &hops) in distances.iter_mut().zip(graph.get_hop_counts(NodeId(site as u16)))
        {
            *distance = hops.min(*distance);
        }
        Some(site)
    };
    (0..core_count).filter_map(take_farthest).collect()
}

fn sort_pair((first, second): Pair) -> Pair {
    (first.min(second), first.max(second))
}

/// Returns a key that orders pairs of sites by distance.
fn measure_distance(sites: &[(f64, f64)], (first, second): Pair) -> u64 {
    let (x, y) = (sites[first].0 - sites[second].0, sites[first].1 - sites[second].1);
    (x * x + y * y).to_bits()
}

/// Returns the other core sites by ascending distance from `node`.
fn sort_core(sites: &[(f64, f64)], core_count: usize, node: usize) -> Vec<u16> {
    let mut others: Vec<_> = (0..core_count).filter(|&other| other != node).collect();
    others.sort_by_cached_key(|&other| measure_distance(sites, (node, other)));
    Vec::from_iter(others.iter().map(|&other| other as u16))
}

/// Returns the Euclidean minimum spanning tree, by Prim's algorithm.
fn build_spanning_tree(sites: &[(f64, f64)]) -> Vec<Pair> {
    let mut candidates: Vec<Pair> = (1..sites.len()).map(|node| (0, node)).collect();
    let mut links = Vec::new();
    while let Some(index) =
        (0..candidates.len()).min_by_key(|&index| measure_distance(sites, candidates[index]))
    {
        let (parent, node) = candidates.swap_remove(index);
        links.push(sort_pair((parent, node)));
        for candidate in &mut candidates {
            if measure_distance(sites, (node, candidate.1)) < measure_distance(sites, *candidate) {
                candidate.0 = node;
            }
        }
    }
    links
}

/// Closes a cycle over each link of a spanning tree, leaves first, with the shortest link that
/// leaves the subtree below it.
fn remove_bridges(sites: &[(f64, f64)], nearest: &[Vec<u16>], links: &mut Vec<Pair>) {
    let graph = build_graph(sites.len(), links);
    let depths = graph.get_hop_counts(NodeId(0));
    let mut parents = vec![0; sites.len()];
    for &(first, second) in links.iter() {
        let (parent, child) =
            if depths[first] < depths[second] { (first, second) } else { (second, first) };
        parents[child] = parent;
    }
    let mut children = Vec::from_iter(1..sites.len());
    children.sort_by_key(|&child| std::cmp::Reverse(depths[child]));
    let mut is_on_cycle = vec![false; sites.len()];
    for child in children {
        if is_on_cycle[child] {
            continue;
        }
        let hop_counts = graph.get_hop_counts(NodeId(child as u16));
        let is_below = |node: usize| depths[node] == depths[child] + hop_counts[node];
        let find_exit = |inner: usize| {
            let pairs = nearest[inner].iter().map(move |&outer| (inner, usize::from(outer)));
            pairs.into_iter().find(|&pair| !is_below(pair.1) && pair != (child, parents[child]))
        };
        let exits = (0..sites.len()).filter(|&node| is_below(node)).filter_map(find_exit);
        let Some(mut ends) = exits.min_by_key(|&pair| measure_distance(sites, pair)) else {
            continue;
        };
        links.push(sort_pair(ends));
        while ends.0 != ends.1 {
            let deeper = if depths[ends.0] > depths[ends.1] { &mut ends.0 } else { &mut ends.1 };
            is_on_cycle[*deeper] = true;
            *deeper = parents[*deeper];
        }
    }
}

fn build_graph(node_count: usize, links: &[Pair]) -> Graph {
    Graph::new(&Topology::from_pairs(node_count, links).expect("the links span every site"))
}
