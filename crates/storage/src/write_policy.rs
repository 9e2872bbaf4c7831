//! Alternative write protocols. journal/write-confirmation.md compares them.

/// Whether `CUTWISE_WRITE_POLICY` lists `name`: `live`, `listed`, `parallel` or `rare-ping`.
pub(crate) fn has_policy(name: &str) -> bool {
    std::env::var("CUTWISE_WRITE_POLICY").is_ok_and(|list| list.split(',').any(|item| item == name))
}
