//! The default memory limit of a node, from the memory of its machine and of its control groups.

use std::path::Path;

use cutwise_engine::NodeConfig;

/// The rest is for the page cache, and for memory that the limit does not cover.
const USABLE_PERCENT: usize = 60;

pub fn choose_default_memory_limit() -> usize {
    let available_bytes = find_available_bytes(|path| std::fs::read_to_string(path).ok());
    (available_bytes.map_or(usize::MAX, |bytes| bytes / 100 * USABLE_PERCENT))
        .min(NodeConfig::DEFAULT_MEMORY_LIMIT_BYTES)
}

/// Returns `None` on a system without Linux's files.
fn find_available_bytes(read_file: impl Fn(&Path) -> Option<String>) -> Option<usize> {
    let machine_bytes = read_file(Path::new("/proc/meminfo")).and_then(|text| {
        let value = text.lines().find_map(|line| line.strip_prefix("MemTotal:"))?;
        value.trim_end_matches("kB").trim().parse::<usize>().ok()?.checked_mul(1024)
    });
    let groups = read_file(Path::new("/proc/self/cgroup")).unwrap_or_default();
    let limit_paths = groups.lines().filter_map(|line| {
        let (controllers, group) = line.split_once(':')?.1.split_once(":/")?;
        let (root, name) = match controllers {
            "" => ("/sys/fs/cgroup", "memory.max"),
            "memory" => ("/sys/fs/cgroup/memory", "memory.limit_in_bytes"),
            _ => return None,
        };
        Some(Path::new(group).ancestors().map(move |group| Path::new(root).join(group).join(name)))
    });
    let group_limits =
        limit_paths.flatten().filter_map(|path| read_file(&path)?.trim().parse().ok());
    group_limits.chain(machine_bytes).min()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_least_limit_of_the_machine_and_of_any_enclosing_group_applies() {
        let files = [
            ("/proc/self/cgroup", "4:memory:/docker/1f\n0::/system.slice/cutwise.service\n", None),
            ("/proc/meminfo", "MemTotal:       8 kB\nMemFree: 1 kB\n", Some(8192)),
            ("/sys/fs/cgroup/system.slice/cutwise.service/memory.max", "max\n", Some(8192)),
            ("/sys/fs/cgroup/system.slice/memory.max", "5000\n", Some(5000)),
            ("/sys/fs/cgroup/memory/memory.limit_in_bytes", "4000\n", Some(4000)),
        ];
        for (index, (.., expected)) in files.into_iter().enumerate() {
            let actual = find_available_bytes(|path| {
                let file = files[..=index].iter().find(|file| Path::new(file.0) == path)?;
                Some(file.1.to_owned())
            });
            assert_eq!(actual, expected);
        }
    }
}
