//! The simulated statements, and their meaning as a model that shares no code with the engine.
//!
//! Each write also inserts its number into `writes`, in the same transaction, and each query also
//! returns that table. So an answer names its own snapshot, and the model can evaluate it.

use std::collections::{BTreeMap, BTreeSet};

use cutwise_types::NodeId;
use rand::{Rng, RngExt};

const METER_COUNT: i64 = 40;
const REGION_COUNT: i64 = 4;
/// Enough rows to replicate as a segment.
const BULK_ROW_COUNT: i64 = 4500;
/// The first column of the answer rows that name a write.
pub const WRITE_ROW_TAG: i64 = -1;

/// Stands for NULL, in a change and in an answer.
pub const NULL_METER: i64 = i64::MIN;

pub type Row = [i64; 3];

pub fn format_schema(pinned_node_name: &str) -> String {
    format!(
        "CREATE TABLE writes (number BIGINT PRIMARY KEY);
         CREATE TABLE readings (writer BIGINT, number BIGINT, meter BIGINT, amount BIGINT);
         CREATE TABLE meters (meter BIGINT, region BIGINT);
         CREATE TABLE tariffs (region BIGINT, price BIGINT) WITH (nodes = '{pinned_node_name}');"
    )
}

/// Returns a meter for each `index`, such that a set of them does not compress.
pub fn scatter_meter(index: i64) -> i64 {
    index * index * index * 7919 % 1_000_000_000_039
}

/// A writer changes only its own readings, so the writes of different writers commute.
#[derive(Clone, Copy, Debug)]
pub enum Change {
    /// Row `index` has the meter `meter + index % 3` and the amount `amount + index`.
    InsertReadings {
        meter: i64,
        amount: i64,
        row_count: i64,
    },
    /// Inserts a meter and a reading for each index of [`scatter_meter`].
    InsertRange {
        first: i64,
        end: i64,
    },
    MoveReadings {
        remainder: i64,
        meter: i64,
    },
    DeleteReadings {
        remainder: i64,
    },
    InsertMeter {
        meter: i64,
        region: i64,
    },
    InsertTariff {
        region: i64,
        price: i64,
    },
}

impl Change {
    /// Most meters are near `home_index`, so that some join values are private to one node.
    pub fn generate(random: &mut impl Rng, home_index: usize, has_tariffs: bool) -> Self {
        let meter = match random.random_bool(0.8) {
            true => home_index as i64 * 5 + random.random_range(0..3),
            false => random.random_range(0..METER_COUNT),
        };
        Self::generate_for_meter(random, meter, has_tariffs)
    }

    pub fn generate_for_meter(random: &mut impl Rng, meter: i64, has_tariffs: bool) -> Self {
        let (amount, region) = (random.random_range(1..1000), random.random_range(0..REGION_COUNT));
        let remainder = random.random_range(0..3);
        match random.random_range(0..500) {
            0 => Self::InsertReadings { meter, amount, row_count: BULK_ROW_COUNT },
            1..60 => Self::MoveReadings { remainder, meter },
            60..120 => Self::DeleteReadings { remainder },
            120..180 if has_tariffs => Self::InsertTariff { region, price: amount },
            180..280 => Self::InsertMeter { meter, region },
            _ => Self::InsertReadings { meter, amount, row_count: random.random_range(1..6) },
        }
    }

    pub fn format_sql(self, writer: usize, number: usize) -> String {
        let format_filter = |remainder| {
            format!(
                "cutwise_node = current_node() AND writer = {writer} AND amount % 3 = {remainder}"
            )
        };
        let statement = match self {
            Self::InsertReadings { meter, amount, row_count } => format!(
                "INSERT INTO readings (writer, number, meter, amount) \
                 SELECT {writer}, {number}, {meter} + i % 3, {amount} + i \
                 FROM generate_series(0, {row_count} - 1) AS series (i)"
            ),
            Self::InsertRange { first, end } => {
                let meter = "i * i * i * 7919 % 1000000000039";
                let series = format!("generate_series({first}::bigint, {end} - 1) AS i");
                format!(
                    "INSERT INTO meters SELECT {meter}, i % {REGION_COUNT} FROM {series}; \
                     INSERT INTO readings (writer, number, meter, amount) \
                     SELECT {writer}, {number}, {meter}, i FROM {series}"
                )
            }
            Self::MoveReadings { remainder, meter } => format!(
                "UPDATE readings SET meter = {meter}, amount = amount + 1 WHERE {}",
                format_filter(remainder)
            ),
            Self::DeleteReadings { remainder } => {
                format!("DELETE FROM readings WHERE {}", format_filter(remainder))
            }
            Self::InsertMeter { meter, region } => {
                format!("INSERT INTO meters VALUES ({meter}, {region})")
            }
            Self::InsertTariff { region, price } => {
                format!("INSERT INTO tariffs VALUES ({region}, {price})")
            }
        };
        let statement = statement.replace(&NULL_METER.to_string(), "NULL::bigint");
        format!("BEGIN; {statement}; INSERT INTO writes VALUES ({number}); COMMIT")
    }
}

#[derive(Clone, Copy, Debug)]
pub enum QueryShape {
    Aggregate,
    Join,
    PinnedJoin,
    AntiJoin,
    DistinctCount,
    /// Returns only the writes of one home, which a pattern selects.
    OneHome(NodeId),
    /// Returns only the writes whose numbers are in one of two windows, with one scan or with two.
    Windows {
        windows: [(usize, usize); 2],
        has_two_scans: bool,
    },
}

impl QueryShape {
    pub const ALL: [Self; 5] =
        [Self::Aggregate, Self::Join, Self::PinnedJoin, Self::AntiJoin, Self::DistinctCount];

    pub fn format_sql(self) -> String {
        let query = match self {
            Self::Aggregate => {
                "SELECT meter, count(*), sum(amount)::bigint FROM readings GROUP BY 1"
            }
            Self::Join => {
                "SELECT region, count(*), sum(amount)::bigint \
                 FROM readings JOIN meters USING (meter) GROUP BY 1"
            }
            Self::PinnedJoin => {
                "SELECT region, count(*), sum(amount * price)::bigint \
                 FROM readings JOIN meters USING (meter) JOIN tariffs USING (region) GROUP BY 1"
            }
            Self::AntiJoin => {
                "SELECT meter, count(*), sum(amount)::bigint FROM readings WHERE NOT EXISTS \
                 (SELECT 1 FROM meters WHERE meters.meter = readings.meter) GROUP BY 1"
            }
            Self::DistinctCount => {
                "SELECT region, count(*), count(DISTINCT meter) FROM meters GROUP BY 1"
            }
            Self::OneHome(NodeId(index)) => {
                return format!(
                    "SELECT {WRITE_ROW_TAG}, number, 0 FROM writes WHERE cutwise_node LIKE '%{index:03}'"
                );
            }
            Self::Windows { windows, has_two_scans } => {
                let scan = format!("SELECT {WRITE_ROW_TAG}, number, 0 FROM writes WHERE");
                let [first, second] =
                    windows.map(|(start, end)| format!("number >= {start} AND number < {end}"));
                return match has_two_scans {
                    true => format!("{scan} {first} UNION ALL {scan} {second}"),
                    false => format!("{scan} {first} OR {second}"),
                };
            }
        };
        format!("{query} UNION ALL SELECT {WRITE_ROW_TAG}, number, 0 FROM writes")
    }
}

#[derive(Default)]
pub struct Database {
    /// The meter and the amount of each reading, by writer.
    readings: BTreeMap<usize, Vec<(i64, i64)>>,
    regions_by_meter: BTreeMap<i64, Vec<i64>>,
    prices_by_region: BTreeMap<i64, Vec<i64>>,
}

impl Database {
    pub fn apply_change(&mut self, writer: usize, change: Change) {
        let readings = self.readings.entry(writer).or_default();
        match change {
            Change::InsertReadings { meter, amount, row_count } => {
                let step = i64::from(meter != NULL_METER);
                readings
                    .extend((0..row_count).map(|index| (meter + index % 3 * step, amount + index)));
            }
            Change::InsertRange { first, end } => {
                for index in first..end {
                    readings.push((scatter_meter(index), index));
                    self.regions_by_meter
                        .entry(scatter_meter(index))
                        .or_default()
                        .push(index % REGION_COUNT);
                }
            }
            Change::MoveReadings { remainder, meter } => {
                let moved = readings.iter_mut().filter(|(_, amount)| amount % 3 == remainder);
                moved.for_each(|reading| *reading = (meter, reading.1 + 1));
            }
            Change::DeleteReadings { remainder } => {
                readings.retain(|(_, amount)| amount % 3 != remainder)
            }
            Change::InsertMeter { meter, region } => {
                self.regions_by_meter.entry(meter).or_default().push(region)
            }
            Change::InsertTariff { region, price } => {
                self.prices_by_region.entry(region).or_default().push(price)
            }
        }
    }

    /// Returns the rows in ascending order.
    pub fn evaluate_query(&self, shape: QueryShape) -> Vec<Row> {
        let mut groups: BTreeMap<i64, Row> = BTreeMap::new();
        let mut add_row = |group: i64, value: i64| {
            let [_, count, sum] = groups.entry(group).or_insert([group, 0, 0]);
            (*count, *sum) = (*count + 1, *sum + value);
        };
        for &(meter, amount) in self.readings.values().flatten() {
            let regions = self.regions_by_meter.get(&meter).filter(|_| meter != NULL_METER);
            let regions = regions.map_or(&[][..], Vec::as_slice);
            match shape {
                QueryShape::Aggregate => add_row(meter, amount),
                QueryShape::Join => regions.iter().for_each(|&region| add_row(region, amount)),
                QueryShape::PinnedJoin => regions.iter().for_each(|&region| {
                    let prices = self.prices_by_region.get(&region).into_iter().flatten();
                    prices.for_each(|price| add_row(region, amount * price));
                }),
                QueryShape::AntiJoin if regions.is_empty() => add_row(meter, amount),
                QueryShape::AntiJoin
                | QueryShape::DistinctCount
                | QueryShape::OneHome(_)
                | QueryShape::Windows { .. } => {}
            }
        }
        if let QueryShape::DistinctCount = shape {
            for (&meter, regions) in &self.regions_by_meter {
                let mut seen = BTreeSet::new();
                regions.iter().for_each(|&region| {
                    add_row(region, i64::from(meter != NULL_METER && seen.insert(region)))
                });
            }
        }
        groups.into_values().collect()
    }
}
