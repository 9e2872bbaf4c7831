//! Grid data generators, the centralized oracle and the benchmark driver.
