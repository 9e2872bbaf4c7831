"""The statements of the comparison."""

from datasets import METER_IDS, filter_period
from engines import Query


def list_reading_queries(day_count: int) -> list[Query]:
    by_meter = "OVER (PARTITION BY meter_id ORDER BY read_at)"
    newest = "SELECT count(*), sum(register_kwh) FROM ({}) newest"
    newest_clickhouse = newest.format(
        "SELECT argMax(r.register_kwh, read_at) AS register_kwh FROM readings r GROUP BY meter_id"
    )
    feeder = "meter_id IN (SELECT meter_id FROM meters WHERE feeder = 7)"
    middle_hour = day_count // 2 * 24
    return [
        Query(
            "meter_history",
            f"SELECT read_at, kwh, voltage FROM readings WHERE meter_id = {METER_IDS[1234]} ORDER BY read_at",
        ),
        Query(
            "feeder_by_day",
            "SELECT date_trunc('day', read_at), sum(kwh) FROM readings WHERE meter_id IN (SELECT meter_id FROM meters WHERE feeder = 7) GROUP BY 1",
        ),
        Query(
            "one_hour",
            f"SELECT count(*), sum(kwh), avg(voltage) FROM readings WHERE {filter_period(middle_hour, 1)}",
        ),
        Query(
            "one_day_by_region",
            f"SELECT region, sum(kwh) FROM readings JOIN meters USING (meter_id) WHERE {filter_period(middle_hour, 24)} GROUP BY 1",
        ),
        Query(
            "one_week_by_region",
            f"SELECT region, sum(kwh) FROM readings JOIN meters USING (meter_id) WHERE {filter_period(middle_hour, 168)} GROUP BY 1",
        ),
        Query(
            "latest_distinct_on",
            newest.format(
                "SELECT DISTINCT ON (meter_id) register_kwh FROM readings ORDER BY meter_id, read_at DESC"
            ),
            None,
            newest_clickhouse,
        ),
        Query(
            "latest_lateral",
            newest.format(
                "SELECT register_kwh FROM meters m, LATERAL (SELECT register_kwh FROM readings r WHERE r.meter_id = m.meter_id ORDER BY read_at DESC LIMIT 1) l"
            ),
            newest.format(
                "SELECT arg_max(register_kwh, read_at) AS register_kwh FROM readings GROUP BY meter_id"
            ),
            newest_clickhouse,
        ),
        Query(
            "latest_of_feeder",
            newest.format(
                "SELECT register_kwh FROM meters m, LATERAL (SELECT register_kwh FROM readings r WHERE r.meter_id = m.meter_id ORDER BY read_at DESC LIMIT 1) l WHERE feeder = 7"
            ),
            newest.format(
                f"SELECT arg_max(register_kwh, read_at) AS register_kwh FROM readings WHERE {feeder} GROUP BY meter_id"
            ),
            newest_clickhouse.replace("GROUP BY", f"WHERE {feeder} GROUP BY"),
        ),
        Query(
            "latest_hours",
            "SELECT date_trunc('hour', read_at) AS bucket, max(voltage) FROM readings GROUP BY 1 ORDER BY 1 DESC LIMIT 6",
        ),
        Query("latest_time", "SELECT meter_id, max(read_at) FROM readings GROUP BY 1"),
        Query("total", "SELECT sum(kwh), min(voltage), max(voltage) FROM readings"),
        Query(
            "by_region",
            "SELECT region, sum(kwh) FROM readings JOIN meters USING (meter_id) GROUP BY 1",
        ),
        Query(
            "by_hour",
            "SELECT date_trunc('hour', read_at), sum(kwh), avg(voltage) FROM readings GROUP BY 1",
        ),
        Query(
            "by_region_and_day",
            "SELECT region, date_trunc('day', read_at), sum(kwh) FROM readings JOIN meters USING (meter_id) GROUP BY 1, 2",
        ),
        Query(
            "by_hour_of_day",
            "SELECT extract(hour FROM read_at), sum(kwh) FROM readings GROUP BY 1",
        ),
        Query(
            "by_meter_and_day",
            "SELECT count(*), max(total) FROM (SELECT sum(kwh) AS total FROM readings GROUP BY meter_id, date_trunc('day', read_at)) days",
        ),
        Query(
            "by_meter_and_hour",
            "SELECT count(*), sum(peak) FROM (SELECT max(total) AS peak FROM (SELECT meter_id, sum(kwh) AS total FROM readings GROUP BY meter_id, date_trunc('hour', read_at)) hours GROUP BY meter_id) peaks",
        ),
        Query(
            "meters_by_day",
            "SELECT date_trunc('day', read_at), count(DISTINCT meter_id) FROM readings GROUP BY 1",
        ),
        Query(
            "above_threshold",
            "SELECT region, count(*) FROM readings JOIN meters USING (meter_id) WHERE voltage > 240.3 AND quality = 'measured' GROUP BY 1",
        ),
        Query(
            "float_averages",
            "SELECT meter_id, avg(voltage), avg(power_factor) FROM readings GROUP BY 1",
        ),
        Query(
            "float_hourly_averages",
            "SELECT count(*) FROM (SELECT avg(voltage) AS mean FROM readings GROUP BY meter_id, date_trunc('hour', read_at)) hours WHERE mean > 240.01",
        ),
        Query(
            "float_deviation",
            "SELECT meter_id, stddev_samp(voltage) FROM readings GROUP BY 1",
        ),
        Query(
            "float_correlation",
            "SELECT meter_id, round(corr(voltage, power_factor) * 1e4) FROM readings GROUP BY 1",
        ),
        Query(
            "numeric_division",
            "SELECT sum(kwh / ct_ratio) FROM readings JOIN meters USING (meter_id)",
            None,
            "SELECT sum(toFloat64(kwh) / ct_ratio) FROM readings JOIN meters USING (meter_id)",
        ),
        Query(
            "numeric_ratio",
            "SELECT avg(kwh / register_kwh) FROM readings",
            None,
            "SELECT avg(toFloat64(kwh) / toFloat64(register_kwh)) FROM readings",
        ),
        Query(
            "percentile_by_meter",
            "SELECT meter_id, percentile_cont(0.95) WITHIN GROUP (ORDER BY voltage) FROM readings GROUP BY 1",
            None,
            "SELECT meter_id, quantileExactInclusive(0.95)(voltage) FROM readings GROUP BY 1",
        ),
        Query(
            "percentile",
            "SELECT percentile_cont(0.99) WITHIN GROUP (ORDER BY voltage) FROM readings",
            None,
            "SELECT quantileExactInclusive(0.99)(voltage) FROM readings",
        ),
        Query(
            "register_steps",
            f"SELECT count(*) FROM (SELECT register_kwh - lag(register_kwh) {by_meter} AS step FROM readings) steps WHERE step > 2",
            None,
            f"SELECT count(*) FROM (SELECT register_kwh - lag(toNullable(register_kwh)) {by_meter} AS step FROM readings) steps WHERE step > 2",
        ),
    ]


def list_second_reading_queries(day_count: int) -> list[Query]:
    """Return statements that were written after the tuning on those of `list_reading_queries`."""
    three_meters = ", ".join(map(str, METER_IDS[[77, 4242, 9001]]))
    joined = "readings JOIN meters USING (meter_id)"
    most_days = filter_period(31, day_count * 24 - 50)
    return [
        Query(
            "measured_by_feeder",
            f"SELECT feeder, sum(kwh), count(*) FROM {joined} WHERE quality = 'measured' AND {most_days} GROUP BY 1",
        ),
        Query(
            "estimated_share",
            f"SELECT region, sum(CASE WHEN quality = 'estimated' THEN kwh ELSE 0 END), sum(kwh) FROM {joined} GROUP BY 1",
        ),
        Query(
            "scaled_by_week",
            f"SELECT date_trunc('week', read_at)::date, sum(kwh * ct_ratio) FROM {joined} GROUP BY 1",
        ),
        Query(
            "consumption_by_register",
            "SELECT count(*), max(used) FROM (SELECT max(register_kwh) - min(register_kwh) AS used FROM readings GROUP BY meter_id) totals",
        ),
        Query(
            "estimates_by_hour",
            "SELECT date_trunc('hour', read_at), count(*), avg(power_factor) FROM readings WHERE quality <> 'measured' GROUP BY 1",
        ),
        Query(
            "overvoltage_meters",
            "SELECT count(DISTINCT meter_id) FROM readings WHERE voltage > 247.05",
        ),
        Query(
            "voltage_bands",
            "SELECT floor(voltage / 5), count(*) FROM readings GROUP BY 1",
        ),
        Query(
            "low_power_factor",
            f"SELECT region, count(*), sum(kwh) FROM {joined} WHERE power_factor < 0.85 GROUP BY 1",
        ),
        Query(
            "evening_load",
            f"SELECT region, sum(kwh) FROM {joined} WHERE extract(hour FROM read_at) BETWEEN 17 AND 20 GROUP BY 1",
        ),
        Query(
            "apparent_energy",
            "SELECT meter_id, sum(voltage * power_factor) FROM readings GROUP BY 1",
        ),
        Query(
            "peak_days",
            "SELECT count(*) FROM (SELECT max(kwh) AS peak FROM readings GROUP BY meter_id, date_trunc('day', read_at)) days WHERE peak > 3",
        ),
        Query(
            "largest_readings",
            "SELECT meter_id, read_at, kwh FROM readings ORDER BY kwh DESC, meter_id, read_at LIMIT 20",
        ),
        Query(
            "three_meter_registers",
            f"SELECT meter_id, read_at, register_kwh FROM readings WHERE meter_id IN ({three_meters}) AND {filter_period(100, 500)}",
        ),
        Query(
            "meter_profile",
            f"SELECT extract(hour FROM read_at), avg(voltage) FROM readings WHERE meter_id = {METER_IDS[600]} GROUP BY 1",
        ),
    ]


def list_window_queries(_day_count: int) -> list[Query]:
    """Return windows by meter that were written after the tuning. The odd factors avoid ties, which the peers decide in doubles."""
    by_meter = "PARTITION BY meter_id ORDER BY read_at"
    by_day = "PARTITION BY meter_id, date_trunc('day', read_at)"

    def count_rows(columns: str, condition: str) -> str:
        return f"SELECT count(*) FROM (SELECT {columns} FROM readings) results WHERE {condition}"

    def create_range_query(name: str, bounds: str) -> Query:
        """`bounds` has format fields before and after each number of seconds."""
        sql = count_rows(
            f"sum(kwh) OVER ({by_meter} RANGE BETWEEN {bounds}) AS total", "total > 5"
        )
        seconds_sql = sql.replace("BY read_at", "BY toUInt32(read_at)").format("", "")
        return Query(name, sql.format("INTERVAL '", " seconds'"), None, seconds_sql)

    return [
        Query(
            "above_moving_mean",
            count_rows(
                f"kwh, avg(kwh) OVER ({by_meter} ROWS BETWEEN 48 PRECEDING AND 1 PRECEDING) AS mean",
                "kwh > 1.700001 * mean",
            ),
        ),
        Query(
            "voltage_outliers",
            count_rows(
                f"voltage, avg(voltage) OVER ({by_meter} ROWS 11 PRECEDING) AS mean, stddev_samp(voltage) OVER ({by_meter} ROWS 11 PRECEDING) AS deviation",
                "abs(voltage - mean) > 2.500001 * deviation + 0.001",
            ),
        ),
        Query(
            "rolling_peaks",
            count_rows(
                f"kwh, max(kwh) OVER ({by_meter} ROWS 15 PRECEDING) AS peak",
                "kwh = peak",
            ),
        ),
        create_range_query(
            "earlier_hours", "{0}21600{1} PRECEDING AND {0}3600{1} PRECEDING"
        ),
        create_range_query("later_hours", "CURRENT ROW AND {0}14400{1} FOLLOWING"),
        Query(
            "first_of_each_reading",
            count_rows(
                "voltage, row_number() OVER (PARTITION BY meter_id, read_at ORDER BY kwh DESC) AS number",
                "number = 1 AND voltage > 235",
            ),
        ),
        Query(
            "daily_allowance",
            count_rows(
                f"sum(kwh) OVER ({by_day} ORDER BY read_at) AS used", "used > 20"
            ),
        ),
        Query(
            "near_daily_peak",
            count_rows(f"kwh, max(kwh) OVER ({by_day}) AS peak", "kwh * 10 > peak * 9"),
        ),
        Query(
            "hourly_ranks",
            count_rows(
                "rank() OVER (PARTITION BY meter_id, date_trunc('hour', read_at) ORDER BY voltage) AS position",
                "position > 2",
            ),
        ),
        Query(
            "quality_changes",
            count_rows(
                f"quality, lag(quality, 1, quality) OVER ({by_meter}) AS previous",
                "quality <> previous",
            ),
        ),
    ]


EVENT_QUERIES = [
    Query(
        "text_search", "SELECT count(*) FROM events WHERE message LIKE '%overcurrent%'"
    ),
    Query(
        "text_length", "SELECT severity, max(length(message)) FROM events GROUP BY 1"
    ),
    Query(
        "text_pattern",
        "SELECT count(DISTINCT regexp_replace(message, '^relay ([0-9]+) .*', '\\1')) FROM events",
    ),
    Query(
        "text_groups",
        "SELECT count(*), max(total) FROM (SELECT count(*) AS total FROM events GROUP BY message) totals",
    ),
    Query(
        "text_of_one_meter",
        f"SELECT logged_at, message FROM events WHERE meter_id = {METER_IDS[1234]}",
    ),
    Query(
        "text_two_words",
        "SELECT severity, count(*) FROM events WHERE message LIKE 'relay 1%' AND message LIKE '%ba%st%' GROUP BY 1",
    ),
    Query(
        "text_prefix_groups",
        "SELECT substring(message, 7, 3), count(*) FROM events GROUP BY 1",
    ),
    Query(
        "text_any_case",
        "SELECT count(*) FROM events WHERE severity > 1 AND lower(message) LIKE '%reports a%'",
    ),
    Query(
        "random_keys",
        "SELECT severity, count(DISTINCT incident_id) FROM events GROUP BY 1",
    ),
]

# No stored summary answers these.
AD_HOC_QUERIES = [
    Query(
        "sag_energy",
        "SELECT region, count(*), sum(kwh) FROM readings JOIN meters USING (meter_id) WHERE voltage < 239.5 AND power_factor > 0.85 GROUP BY 1",
    ),
    Query(
        "loaded_voltage",
        "SELECT meter_id, min(voltage), avg(voltage), stddev_pop(voltage) FROM readings WHERE kwh > 0.1 GROUP BY 1",
    ),
    Query(
        "power_factor_bands",
        "SELECT floor(power_factor * 20), quality, count(*), max(kwh) FROM readings GROUP BY 1, 2",
    ),
    Query(
        "night_share",
        "SELECT feeder, sum(CASE WHEN extract(hour FROM read_at) < 5 THEN kwh ELSE 0 END), sum(kwh) FROM readings JOIN meters USING (meter_id) WHERE power_factor < 0.99 GROUP BY 1",
    ),
    Query(
        "feeder_hours",
        "SELECT count(*), max(total) FROM (SELECT sum(kwh) AS total FROM readings JOIN meters USING (meter_id) WHERE voltage > 225 GROUP BY feeder, date_trunc('hour', read_at)) hours",
    ),
    Query(
        "apparent_power",
        "SELECT region, avg(voltage * power_factor) FROM readings JOIN meters USING (meter_id) WHERE kwh > 0.05 GROUP BY 1",
    ),
    Query(
        "register_ranges",
        "SELECT meter_id, max(register_kwh) - min(register_kwh) FROM readings WHERE voltage > 228 GROUP BY 1",
    ),
    Query(
        "daily_low_meters",
        "SELECT date_trunc('day', read_at), count(DISTINCT meter_id) FROM readings WHERE voltage < 235 AND kwh > 0.2 GROUP BY 1",
    ),
    Query(
        "scaled_profile",
        "SELECT extract(hour FROM read_at), sum(kwh * ct_ratio) FROM readings JOIN meters USING (meter_id) WHERE quality = 'measured' GROUP BY 1",
    ),
    Query(
        "meter_day_peaks",
        "SELECT count(*), sum(peak) FROM (SELECT max(kwh) AS peak FROM readings WHERE power_factor > 0.8 GROUP BY meter_id, date_trunc('day', read_at)) days",
    ),
]
