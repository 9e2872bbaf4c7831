//! The tables that every substation has a fragment of, with the defects of real data: moved and
//! unregistered meters, duplicates, NULLs and dangling references.

use cutwise_types::NodeId;
use rand::RngExt;
use rand::seq::IndexedRandom;
use rand_chacha::ChaCha8Rng;

use super::calendar::{HISTORY_END, HOUR, Time};
use super::layout::RandomStream;
use super::pinned::TARIFFS;
use super::{
    FEEDERS_PER_NODE, Fault, Feeder, Layout, LineSection, Meter, SectionLink, Series, SwitchState,
    Tables,
};

const MOVED_METER_PERCENT: u64 = 3;
const STORM_COUNT: i64 = 12;
const FAULTS_PER_SECTION: usize = 2;
const SWITCH_CHANGES_PER_SECTION: usize = 4;
const CAUSES: [&str; 8] = [
    "vegetation",
    "vegetation",
    "vegetation",
    "equipment",
    "equipment",
    "animal",
    "vehicle",
    "ice",
];
const SEVERITIES: [i16; 12] = [1, 1, 1, 1, 2, 2, 2, 3, 3, 4, 4, 5];

pub(super) fn add_fragments(layout: &Layout, node: NodeId, tables: &mut Tables) {
    let rng = layout.create_rng(RandomStream::Fragments, node);
    let mut generator = Generator { layout, node, rng, tables };
    generator.add_feeders();
    generator.add_own_meters();
    generator.add_arrived_meters();
    generator.add_sections();
    generator.add_faults();
    generator.add_switch_states();
}

/// A meter that a neighbouring substation has read since `interval`.
struct Relocation {
    destination: NodeId,
    interval: usize,
}

fn find_relocation(layout: &Layout, origin: NodeId, meter_id: i64) -> Option<Relocation> {
    let bits = layout.hash_key(meter_id);
    let neighbours = layout.topology.get_neighbours(origin);
    (bits % 100 < MOVED_METER_PERCENT && !neighbours.is_empty()).then(|| Relocation {
        destination: neighbours[usize::from((bits >> 16) as u16) % neighbours.len()],
        interval: (bits >> 32) as usize % layout.interval_count,
    })
}

struct Generator<'a> {
    layout: &'a Layout,
    node: NodeId,
    rng: ChaCha8Rng,
    tables: &'a mut Tables,
}

impl Generator<'_> {
    fn add_feeders(&mut self) {
        let meters_per_feeder = self.layout.get_meter_count(self.node).div_ceil(FEEDERS_PER_NODE);
        for index in 0..FEEDERS_PER_NODE {
            self.tables.feeders.push(Feeder {
                feeder_id: self.layout.get_feeder_id(self.node, index),
                substation_id: self.node.0.into(),
                capacity_kw: (meters_per_feeder as f64 * self.rng.random_range(1.4..4.0)) as i32,
            });
        }
    }

    fn add_own_meters(&mut self) {
        let Self { layout, node, .. } = *self;
        let meter_count = layout.get_meter_count(node);
        let unregistered_count = meter_count.div_ceil(200);
        for index in 0..meter_count + unregistered_count {
            let meter_id = layout.get_meter_id(node, index);
            let mut end = layout.interval_count;
            if index < meter_count {
                self.add_meter(meter_id);
                if let Some(relocation) = find_relocation(layout, node, meter_id) {
                    end = relocation.interval;
                } else if self.rng.random_bool(0.01) {
                    end = self.rng.random_range(0..end);
                }
            }
            self.tables.reading_series.push(Series::new(layout, meter_id, 0..end));
        }
    }

    fn add_arrived_meters(&mut self) {
        let Self { layout, node, .. } = *self;
        for &origin in layout.topology.get_neighbours(node) {
            for index in 0..layout.get_meter_count(origin) {
                let meter_id = layout.get_meter_id(origin, index);
                if let Some(relocation) = find_relocation(layout, origin, meter_id)
                    && relocation.destination == node
                {
                    let intervals = relocation.interval..layout.interval_count;
                    self.tables.reading_series.push(Series::new(layout, meter_id, intervals));
                    // The origin keeps its row, so these meters are in two fragments.
                    if self.rng.random_bool(0.2) {
                        self.add_meter(meter_id);
                    }
                }
            }
        }
    }

    fn add_meter(&mut self, meter_id: i64) {
        let Self { layout, node, rng, tables } = self;
        let supplier = match rng.random_range(0..200) {
            0 => None,
            1 => Some(NodeId(layout.get_node_count() as u16)),
            2..6 => layout.topology.get_neighbours(*node).choose(rng).copied(),
            _ => Some(*node),
        };
        let feeder_index = rng.random_range(0..FEEDERS_PER_NODE);
        let tariff_code = match rng.random_range(0..100) {
            0 => None,
            1 => Some("LEGACY"),
            _ => Some(TARIFFS[draw_skewed_index(TARIFFS.len(), rng)].tariff_code),
        };
        let feeder_id = supplier.map(|supplier| layout.get_feeder_id(supplier, feeder_index));
        tables.meters.push(Meter { meter_id, feeder_id, tariff_code });
    }

    /// Each feeder is a branching line with a few bypasses. Section 0 is linked to section 0 of
    /// each neighbour with a higher index, and one other section crosses each such border.
    fn add_sections(&mut self) {
        let Self { layout, node, rng, tables } = self;
        let get_id = |index| layout.get_section_id(*node, index);
        let mut add_link = |from_section, to_section| {
            tables.section_links.push(SectionLink { from_section, to_section });
        };
        for index in 0..layout.section_count {
            tables.line_sections.push(LineSection {
                section_id: get_id(index),
                feeder_id: layout.get_feeder_id(*node, index),
                length_m: rng.random_range(40..2500),
            });
            let upstream_steps: &[usize] = match rng.random_range(0..10) {
                0 => &[1, 2],
                1..3 => &[2],
                _ => &[1],
            };
            for step in upstream_steps {
                if let Some(upstream) = index.checked_sub(step * FEEDERS_PER_NODE) {
                    add_link(get_id(upstream), get_id(index));
                }
            }
        }
        for neighbour in list_borders(layout, *node) {
            add_link(get_id(0), layout.get_section_id(neighbour, 0));
            add_link(layout.draw_section_id(*node, rng), layout.draw_section_id(neighbour, rng));
        }
    }

    /// Most faults are independent. A storm faults the first sections of one region within hours.
    fn add_faults(&mut self) {
        let Self { layout, node, rng, tables } = self;
        let mut events = Vec::new();
        for _ in 0..layout.section_count * FAULTS_PER_SECTION {
            let dangling_offset = i64::from(rng.random_bool(0.01));
            let section_id = layout.draw_section_id(*node, rng) + dangling_offset;
            let cause = draw_cause(rng);
            events.push((rng.random_range(0..HISTORY_END), section_id, cause));
        }
        for bits in (0..STORM_COUNT).map(|storm| layout.hash_key(-storm)) {
            if (bits >> 32) as usize % layout.get_region_names().len() == layout.get_region(*node) {
                let start = (bits % (HISTORY_END - 3 * HOUR) as u64) as Time;
                for step in 0..rng.random_range(1..=3) {
                    let section_id = layout.get_section_id(*node, step * FEEDERS_PER_NODE);
                    events.push((start + rng.random_range(0..3 * HOUR), section_id, Some("storm")));
                }
            }
        }
        events.sort_unstable();
        for (index, event) in events.into_iter().enumerate() {
            let fault = draw_fault(*node, i64::from(node.0) * 1_000_000 + index as i64, event, rng);
            let copy_count = 1 + usize::from(rng.random_bool(0.005));
            tables.faults.extend(std::iter::repeat_n(fault, copy_count));
        }
    }

    /// Both substations of a border log its tie switch, under the same name.
    fn add_switch_states(&mut self) {
        let Self { layout, node, rng, tables } = self;
        let count = layout.section_count * SWITCH_CHANGES_PER_SECTION;
        let mut times: Vec<_> = (0..count).map(|_| rng.random_range(0..HISTORY_END)).collect();
        times.sort_unstable();
        for changed_at in times {
            let index = draw_skewed_index(layout.section_count, rng);
            let border = layout.topology.get_neighbours(*node).choose(rng);
            let (switch_name, section_id) = match border.filter(|_| rng.random_bool(0.03)) {
                Some(&other) => {
                    let (lower, upper) = (other.min(*node), other.max(*node));
                    (format!("TIE-{}-{}", lower.0, upper.0), layout.get_section_id(lower, 0))
                }
                None => (format!("SW-{}-{index}", node.0), layout.get_section_id(*node, index)),
            };
            let is_closed = rng.random_bool(0.6);
            tables.switch_states.push(SwitchState {
                switch_name,
                section_id,
                changed_at,
                is_closed,
            });
        }
    }
}

pub(super) fn draw_cause(rng: &mut ChaCha8Rng) -> Option<&'static str> {
    CAUSES.choose(rng).copied().filter(|_| rng.random_bool(0.9))
}

pub(super) fn draw_fault(
    node: NodeId,
    fault_id: i64,
    (occurred_at, section_id, cause): (Time, i64, Option<&'static str>),
    rng: &mut ChaCha8Rng,
) -> Fault {
    let severity = SEVERITIES[rng.random_range(0..SEVERITIES.len())];
    Fault {
        fault_id,
        section_id,
        substation_id: node.0.into(),
        occurred_at,
        severity: if cause == Some("storm") { severity.max(4) } else { severity },
        cause,
        repair_minutes: rng.random_bool(0.95).then(|| rng.random_range(5..600)),
    }
}

/// Power lines follow at most four of a node's links, however dense the topology is.
fn list_borders(layout: &Layout, node: NodeId) -> impl Iterator<Item = NodeId> {
    layout.topology.get_neighbours(node).iter().copied().filter(move |&other| other > node).take(4)
}

/// Draws an index below `count`, with a probability that falls linearly.
pub(super) fn draw_skewed_index(count: usize, rng: &mut ChaCha8Rng) -> usize {
    rng.random_range(0..count).min(rng.random_range(0..count))
}
