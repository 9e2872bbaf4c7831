"""The full-size workload. README.md in this directory specifies it."""
