-- count_filtered
SELECT count(*) FROM readings WHERE kwh > 12.5;
-- sum_numeric
SELECT sum(kwh) FROM readings;
-- sum_double
SELECT sum(voltage) FROM readings;
-- extremes
SELECT min(kwh), max(kwh), min(voltage), max(voltage) FROM readings WHERE meter_id % 2 = 0;
-- text_extremes
SELECT min(serial), max(serial) FROM readings WHERE kwh > 1;
-- filtered_aggregates
SELECT count(*) FILTER (WHERE voltage < 222), sum(kwh) FILTER (WHERE status = 'ok') FROM readings;
-- sum_of_case
SELECT sum(CASE WHEN voltage > 235 THEN kwh * 2 ELSE kwh END) FROM readings;
-- stddev_by_status
SELECT status, stddev(voltage) FROM readings GROUP BY 1 ORDER BY 1;
-- correlation
SELECT corr(voltage, kwh::float8) FROM readings;
-- text_equality
SELECT count(*), sum(kwh) FROM readings WHERE serial = 'SN-00012345';
-- in_list
SELECT count(*), max(kwh) FROM readings WHERE meter_id IN (5, 17, 170, 999, 4242, 7001, 12000, 15555, 19999);
-- like
SELECT count(*) FROM readings WHERE serial LIKE '%77%';
-- regular_expression
SELECT count(*) FROM readings WHERE serial ~ '^SN-0+1[0-4].*9$';
-- disjunction
SELECT count(*) FROM readings WHERE status <> 'ok' OR voltage < 221 OR kwh IS NULL;
-- sum_by_meter
SELECT meter_id, sum(kwh) FROM readings GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 10;
-- average_by_serial
SELECT serial, avg(voltage) FROM readings GROUP BY 1 ORDER BY 2, 1 LIMIT 10;
-- by_day
SELECT date_trunc('day', read_at), sum(kwh) FROM readings GROUP BY 1 ORDER BY 1;
-- by_hour_and_status
SELECT extract(hour FROM read_at), status, count(*) FROM readings GROUP BY 1, 2 ORDER BY 1, 2;
-- by_meter_and_day
SELECT meter_id, read_at::date, sum(kwh) FROM readings GROUP BY 1, 2 ORDER BY 3 DESC, 1, 2 LIMIT 10;
-- by_serial_and_hour
SELECT serial, date_trunc('hour', read_at), sum(kwh) FROM readings GROUP BY 1, 2 ORDER BY 3 DESC, 1, 2 LIMIT 10;
-- by_local_day
SELECT (read_at AT TIME ZONE 'Europe/Oslo')::date, max(kwh) FROM readings GROUP BY 1 ORDER BY 1;
-- by_formatted_day
SELECT to_char(read_at, 'YYYY-MM-DD'), count(*) FROM readings GROUP BY 1 ORDER BY 1;
-- by_rounded_numeric
SELECT round(kwh, 1), count(*) FROM readings GROUP BY 1 ORDER BY 1;
-- by_rounded_double
SELECT floor(voltage), count(*) FROM readings GROUP BY 1 ORDER BY 1;
-- by_text_function
SELECT lower(right(serial, 2)) || '/' || status, count(*) FROM readings GROUP BY 1 ORDER BY 1;
-- numeric_division
SELECT max(kwh / (meter_id + 1)) FROM readings;
-- math_functions
SELECT max(sqrt(voltage) * ln(kwh::float8 + 1)) FROM readings;
-- rollup
SELECT status, meter_id % 4, sum(kwh) FROM readings GROUP BY ROLLUP (status, meter_id % 4) ORDER BY 1, 2;
-- duplicates
SELECT count(*) FROM (SELECT 1 FROM readings GROUP BY meter_id, read_at HAVING count(*) > 1) d;
-- distinct_few
SELECT count(DISTINCT serial) FROM readings;
-- distinct_many
SELECT count(DISTINCT voltage) FROM readings;
-- distinct_by_meter
SELECT meter_id, count(DISTINCT kwh) FROM readings GROUP BY 1 ORDER BY 2, 1 LIMIT 10;
-- distinct_rows
SELECT count(*) FROM (SELECT DISTINCT serial, status FROM readings) d;
-- median_numeric
SELECT percentile_disc(0.5) WITHIN GROUP (ORDER BY kwh) FROM readings;
-- percentile_double
SELECT percentile_cont(0.99) WITHIN GROUP (ORDER BY voltage) FROM readings;
-- median_by_meter
SELECT meter_id, percentile_disc(0.5) WITHIN GROUP (ORDER BY kwh) FROM readings GROUP BY 1 ORDER BY 2, 1 LIMIT 10;
-- mode_by_meter
SELECT count(DISTINCT s) FROM (SELECT mode() WITHIN GROUP (ORDER BY status) AS s FROM readings GROUP BY meter_id) m;
-- string_agg
SELECT max(md5(s)) FROM (SELECT string_agg(status, ',' ORDER BY read_at) AS s FROM readings GROUP BY meter_id) m;
-- array_agg
SELECT sum(a[3]) FROM (SELECT array_agg(kwh ORDER BY read_at) AS a FROM readings WHERE status <> 'ok' GROUP BY meter_id) m;
-- top_rows
SELECT meter_id, read_at, voltage FROM readings ORDER BY voltage DESC LIMIT 100;
-- deep_offset
SELECT meter_id, kwh FROM readings ORDER BY kwh, meter_id LIMIT 5 OFFSET 5000000;
-- latest_by_meter
SELECT count(*), sum(kwh) FROM (SELECT DISTINCT ON (meter_id) kwh FROM readings ORDER BY meter_id, read_at DESC) l;
-- top_three_by_serial
SELECT sum(kwh) FROM (SELECT kwh, row_number() OVER (PARTITION BY serial ORDER BY voltage DESC) AS n FROM readings) r WHERE n <= 3;
-- lag
SELECT max(step) FROM (SELECT kwh - lag(kwh) OVER (PARTITION BY meter_id ORDER BY read_at) AS step FROM readings) s;
-- moving_sum
SELECT max(s) FROM (SELECT sum(kwh) OVER (PARTITION BY serial ORDER BY read_at ROWS 3 PRECEDING) AS s FROM readings) s;
-- moving_average
SELECT max(a) FROM (SELECT avg(voltage) OVER (PARTITION BY meter_id ORDER BY read_at ROWS 7 PRECEDING) AS a FROM readings) s;
-- moving_maximum_by_time
SELECT min(m) FROM (SELECT max(kwh) OVER (PARTITION BY meter_id ORDER BY read_at RANGE INTERVAL '6 hours' PRECEDING) AS m FROM readings) s;
-- partition_total
SELECT count(*) FROM (SELECT kwh, max(kwh) OVER (PARTITION BY meter_id) AS m FROM readings) s WHERE kwh = m;
-- running_total
SELECT count(*) FROM (SELECT sum(kwh) OVER (ORDER BY read_at, meter_id) AS s FROM readings) s WHERE s < 1000000;
-- global_rank
SELECT sum(n) FROM (SELECT meter_id, rank() OVER (ORDER BY voltage) AS n FROM readings) s WHERE meter_id = 7;
-- dimension_join
SELECT m.region, max(r.voltage), count(*) FROM readings r JOIN meters m USING (meter_id) GROUP BY 1 ORDER BY 1;
-- text_join
SELECT m.tariff, sum(r.kwh) FROM readings r JOIN meters m USING (serial) WHERE m.region < 5 GROUP BY 1 ORDER BY 1;
-- inequality_join
SELECT count(*) FROM readings r JOIN meters m ON m.meter_id = r.meter_id AND r.voltage > 232 + m.tariff;
-- outer_join
SELECT count(*), count(r.kwh) FROM meters m LEFT JOIN readings r ON r.meter_id = m.meter_id AND r.kwh > 15.998;
-- semi_join
SELECT avg(kwh) FROM readings WHERE meter_id IN (SELECT meter_id FROM meters WHERE tariff = 3);
-- anti_join
SELECT count(*) FROM meters m WHERE NOT EXISTS (SELECT 1 FROM readings r WHERE r.meter_id = m.meter_id AND r.voltage > 239.99);
-- self_join
SELECT count(*) FROM readings a JOIN readings b ON b.meter_id = a.meter_id AND b.read_at = a.read_at + INTERVAL '15 minutes' WHERE b.kwh > a.kwh;
-- above_own_average
SELECT count(*) FROM readings r WHERE voltage > (SELECT avg(voltage) FROM readings WHERE meter_id = r.meter_id);
-- intersect
SELECT count(*) FROM (SELECT meter_id, kwh FROM readings WHERE status = 'estimated' INTERSECT SELECT meter_id, kwh FROM readings WHERE voltage < 225) i;
-- union
SELECT count(*) FROM (SELECT read_at, kwh FROM readings WHERE status = 'missing' UNION SELECT read_at, kwh FROM readings WHERE voltage > 239) u;
