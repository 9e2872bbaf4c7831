//! Keeps decoded trees, because decoding visits every node and a cached plan repeats its trees.

use bytes::Bytes;
use cutwise_catalog::CatalogSnapshot;
use cutwise_topology::Tree;
use cutwise_types::Result;
use lru::LruCache;
use parking_lot::Mutex;

/// Bounds the sum of the trees' lengths. An entry of a tree takes four bytes.
const MAX_ENTRY_COUNT: usize = 128 << 10;
const MAX_TREE_COUNT: usize = 256;

/// By topology version and encoding.
pub struct TreeCache(Mutex<LruCache<(u64, Bytes), Tree>>);

impl Default for TreeCache {
    fn default() -> Self {
        Self(Mutex::new(LruCache::unbounded()))
    }
}

impl TreeCache {
    pub fn decode_tree(&self, bytes: &Bytes, catalog: &CatalogSnapshot) -> Result<Tree> {
        if let Some(tree) = self.0.lock().get(&(catalog.topology_version, bytes.clone())) {
            return Ok(tree.clone());
        }
        let (tree, mut trees) = (Tree::decode(bytes, &catalog.topology)?, self.0.lock());
        while trees.len() >= MAX_TREE_COUNT.min(MAX_ENTRY_COUNT / tree.parents.len()) {
            trees.pop_lru();
        }
        trees.put((catalog.topology_version, bytes.clone()), tree.clone());
        Ok(tree)
    }
}
