//! The wire form of a tree: at most one bit for each link that touches it.
//!
//! Members are visited breadth first from the root. Each writes one bit for each topology neighbour
//! that is not yet a member, set if that neighbour is its child. So every bit string decodes to an
//! acyclic tree over topology links, and a spanning tree of the reference mesh takes 1.7 bits a
//! node. The header has the root and a checksum of the parents, which detects a different topology.
//! A rank whose host is no neighbour of its home has a virtual link outside the topology. Such links
//! follow the header as pairs of nodes, and a flag in the byte before each pair announces it.

use cutwise_types::{Error, NodeId, Result};

use crate::{Topology, Tree};

const HEADER_LENGTH: usize = 5;
const VIRTUAL_LINK_FLAG: u8 = 0x80;

impl Tree {
    /// Fails if a member is not connected to the root by links of `topology`.
    pub fn encode(&self, topology: &Topology) -> Result<Vec<u8>> {
        let mut bytes = self.create_header().to_vec();
        let virtual_links = self.list_virtual_links(topology);
        for (child, parent) in &virtual_links {
            let last_index = bytes.len() - 1;
            bytes[last_index] |= VIRTUAL_LINK_FLAG;
            bytes.extend([child.0, parent.0].into_iter().flat_map(u16::to_le_bytes).chain([0]));
        }
        let mut bit_index = 8 * bytes.len();
        let visited = visit_links(self.root, topology, &virtual_links, |parent, neighbour| {
            let is_child = self.get_parent(neighbour) == Some(parent);
            if is_child {
                // Trailing zero bytes are never written.
                bytes.resize(bit_index / 8 + 1, 0);
                bytes[bit_index / 8] |= 1 << (bit_index % 8);
            }
            bit_index += 1;
            is_child
        });
        if !visited.iterate_links().eq(self.iterate_links()) {
            let root_name = topology.get_name(self.root);
            let message = format!("the tree rooted at {root_name} has a link outside the topology");
            return Err(Error::internal(message));
        }
        Ok(bytes)
    }

    /// The result has one entry in `parents` for each node index of `topology`.
    pub fn decode(bytes: &[u8], topology: &Topology) -> Result<Self> {
        let create_error =
            || Error::corrupted("an encoded tree is malformed or belongs to a different topology");
        let (header, mut bits) =
            bytes.split_first_chunk::<HEADER_LENGTH>().ok_or_else(create_error)?;
        let root = NodeId(u16::from_le_bytes([header[0], header[1]]));
        let (mut header, mut virtual_links) = (*header, Vec::new());
        let mut flags = header[HEADER_LENGTH - 1];
        header[HEADER_LENGTH - 1] &= !VIRTUAL_LINK_FLAG;
        while flags & VIRTUAL_LINK_FLAG != 0 {
            let (link, remainder) = bits.split_first_chunk::<5>().ok_or_else(create_error)?;
            let [child, parent] =
                [0, 2].map(|index| NodeId(u16::from_le_bytes([link[index], link[index + 1]])));
            virtual_links.extend(topology.contains(child).then_some((child, parent)));
            (flags, bits) = (link[4], remainder);
        }
        let mut bits = bits.iter().flat_map(|byte| (0..8).map(move |index| byte >> index & 1 == 1));
        let tree = visit_links(root, topology, &virtual_links, |_, _| bits.next().unwrap_or(false));
        let is_valid = topology.contains(root) && tree.create_header() == header;
        is_valid.then_some(tree).ok_or_else(create_error)
    }

    fn create_header(&self) -> [u8; HEADER_LENGTH] {
        let mut links = Vec::with_capacity(4 * self.parents.len());
        for (child, parent) in self.iterate_links() {
            links.extend((u32::from(child.0) << 16 | u32::from(parent.0)).to_le_bytes());
        }
        let checksum = xxhash_rust::xxh3::xxh3_64_with_seed(&links, self.root.0.into());
        let (root, checksum) = (self.root.0.to_le_bytes(), checksum.to_le_bytes());
        [root[0], root[1], checksum[0], checksum[1], checksum[2] & !VIRTUAL_LINK_FLAG]
    }

    /// Lists the links outside `topology` that are the only link of one of their ends.
    fn list_virtual_links(&self, topology: &Topology) -> Vec<(NodeId, NodeId)> {
        let has_one_link = |node| {
            self.iterate_links().filter(|link| link.0 == node || link.1 == node).count() == 1
        };
        let is_virtual = |&(child, parent): &(NodeId, NodeId)| {
            topology.contains(child)
                && !topology.get_neighbours(child).contains(&parent)
                && (has_one_link(child) || has_one_link(parent))
        };
        self.iterate_links().filter(is_virtual).collect()
    }

    /// Iterates over the pairs of a member and its parent, ascending by member.
    fn iterate_links(&self) -> impl Iterator<Item = (NodeId, NodeId)> {
        (0..).map(NodeId).zip(&self.parents).filter_map(|(child, &parent)| Some((child, parent?)))
    }
}

/// Builds the tree that `is_child(member, neighbour)` describes, in the order of the encoding.
fn visit_links(
    root: NodeId,
    topology: &Topology,
    virtual_links: &[(NodeId, NodeId)],
    mut is_child: impl FnMut(NodeId, NodeId) -> bool,
) -> Tree {
    let mut tree = Tree { root, parents: vec![None; topology.get_index_count()] };
    let mut queue = std::collections::VecDeque::from([root]);
    while let Some(member) = queue.pop_front() {
        let virtual_children = virtual_links.iter().filter(|link| link.1 == member);
        let neighbours = topology.get_neighbours(member).iter().map(|&node| (node, false));
        for (neighbour, is_virtual) in virtual_children.map(|link| (link.0, true)).chain(neighbours)
        {
            if !tree.contains(neighbour) && (is_virtual || is_child(member, neighbour)) {
                tree.parents[neighbour.index()] = Some(member);
                queue.push_back(neighbour);
            }
        }
    }
    tree
}
