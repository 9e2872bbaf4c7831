//! Draws the literals and the client of a query.

use std::ops::{Range, RangeInclusive};

use cutwise_types::NodeId;
use rand::RngExt;
use rand_chacha::ChaCha8Rng;

use crate::grid::Layout;
use crate::grid::calendar::{Day, HISTORY_DAY_COUNT, HISTORY_END, HOUR, MINUTE, format_day};
use crate::oracle::Window;

const CONTROL_CENTRE_SHARE: f64 = 0.8;

pub struct Literals<'a> {
    layout: &'a Layout,
    pub rng: ChaCha8Rng,
}

impl<'a> Literals<'a> {
    pub fn new(layout: &'a Layout) -> Self {
        Self { layout, rng: layout.create_query_rng() }
    }

    pub fn draw_client(&mut self) -> NodeId {
        if self.rng.random_bool(CONTROL_CENTRE_SHARE) {
            *self.draw_item(&self.layout.control_centres)
        } else {
            self.draw_node()
        }
    }

    pub fn draw_node(&mut self) -> NodeId {
        self.layout.draw_node(&mut self.rng)
    }

    pub fn draw_item<'b, T>(&mut self, items: &'b [T]) -> &'b T {
        &items[self.rng.random_range(0..items.len())]
    }

    pub fn draw_integer(&mut self, range: RangeInclusive<i32>) -> i32 {
        self.rng.random_range(range)
    }

    pub fn draw_district(&mut self) -> i32 {
        self.rng.random_range(0..self.layout.district_count as i32)
    }

    pub fn draw_region_name(&mut self) -> &'static str {
        self.draw_item::<&str>(self.layout.get_region_names())
    }

    /// Draws a window that starts at any minute of the history.
    pub fn draw_window(&mut self, hour_counts: RangeInclusive<i32>) -> Window {
        let length = self.draw_integer(hour_counts) * HOUR;
        let start = self.draw_integer(0..=(HISTORY_END - length) / MINUTE) * MINUTE;
        Window { start, end: start + length }
    }

    /// Draws a range within the last `total_day_count` days, and its predicate on `column`.
    pub fn draw_days(
        &mut self,
        column: &str,
        day_counts: RangeInclusive<Day>,
        total_day_count: Day,
    ) -> (Range<Day>, String) {
        let length = self.draw_integer(day_counts);
        let end = HISTORY_DAY_COUNT - self.draw_integer(0..=total_day_count - length);
        let (first, last) = (format_day(end - length), format_day(end - 1));
        (end - length..end, format!("{column} BETWEEN DATE '{first}' AND DATE '{last}'"))
    }
}
