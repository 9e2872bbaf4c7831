"""The comparison with other systems. docs/benchmarks.md has the method."""
