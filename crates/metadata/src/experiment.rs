//! Switches that compare the designs for new keys. journal/new-keys.md has their results.

use std::sync::LazyLock;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Design {
    /// Writes register nothing.
    QuerySide,
    /// A write registers its keys, but does not wait.
    Background,
    /// A write waits until the leader and all other holders have recorded its keys.
    RegisteredHolders,
    /// A write waits for its claim. The owner learns of a new sender, and of values only in a query.
    Owners,
}

pub(crate) static DESIGN: LazyLock<Design> =
    LazyLock::new(|| match std::env::var("CUTWISE_NEW_KEY_DESIGN").as_deref() {
        Ok("query") => Design::QuerySide,
        Ok("holders") => Design::RegisteredHolders,
        Ok("owners") => Design::Owners,
        _ => Design::Background,
    });

pub(crate) static SEARCH_HOP_COUNT: LazyLock<usize> = LazyLock::new(|| {
    std::env::var("CUTWISE_SEARCH_HOPS").ok().and_then(|text| text.parse().ok()).unwrap_or(2)
});

impl Design {
    pub fn delays_writes(self) -> bool {
        matches!(self, Self::RegisteredHolders | Self::Owners)
    }
}
