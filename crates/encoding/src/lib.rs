//! Compact encodings of batches and integer sets for links.
