-- energy_by_account
SELECT a.account, coalesce(total, 0) FROM accounts a LEFT JOIN (
  SELECT account, sum(energy) AS total FROM accounts JOIN samples USING (sensor)
  WHERE sampled_at >= opened_at AND (closed_at IS NULL OR sampled_at < closed_at) GROUP BY 1) t USING (account);
SELECT account, coalesce(sum(energy), 0) FROM accounts a LEFT JOIN samples s ON s.sensor = a.sensor
  AND sampled_at >= opened_at AND (closed_at IS NULL OR sampled_at < closed_at) GROUP BY 1;
SELECT account, sum(coalesce(energy, 0)) FROM accounts a LEFT JOIN samples s ON s.sensor = a.sensor
  AND sampled_at >= opened_at AND sampled_at < coalesce(closed_at, 'infinity') GROUP BY 1;
SELECT account, (SELECT coalesce(sum(energy), 0) FROM samples s WHERE s.sensor = a.sensor
  AND sampled_at >= opened_at AND (closed_at IS NULL OR sampled_at < closed_at)) FROM accounts a;

-- sensors_by_day
SELECT day, coalesce(n, 0) FROM generate_series(TIMESTAMP '2025-01-15', TIMESTAMP '2025-03-05', INTERVAL '1 day') g(day)
  LEFT JOIN (SELECT date_trunc('day', sampled_at) AS day, count(DISTINCT sensor) AS n FROM samples GROUP BY 1) d USING (day);
SELECT day, count(DISTINCT sensor) FROM generate_series(TIMESTAMP '2025-01-15', '2025-03-05', '1 day') g(day)
  LEFT JOIN samples ON sampled_at >= day AND sampled_at < day + INTERVAL '1 day' GROUP BY 1;
SELECT day, count(DISTINCT sensor) FROM generate_series(TIMESTAMP '2025-01-15', '2025-03-05', '1 day') g(day)
  LEFT JOIN samples ON sampled_at::date = day::date GROUP BY 1;
SELECT day, (SELECT count(DISTINCT sensor) FROM samples WHERE sampled_at >= day AND sampled_at < day + INTERVAL '1 day')
  FROM generate_series(TIMESTAMP '2025-01-15', '2025-03-05', '1 day') g(day);

-- missing_hours
SELECT plan, 168 * count(*) - sum(n) FROM accounts JOIN (
  SELECT sensor, count(*) AS n FROM samples WHERE sampled_at >= '2025-02-24' GROUP BY 1) s USING (sensor) GROUP BY 1;
SELECT plan, count(*) - count(energy) FROM accounts a
  CROSS JOIN generate_series(TIMESTAMP '2025-02-24', '2025-03-02 23:00', '1 hour') g(hour)
  LEFT JOIN samples s ON s.sensor = a.sensor AND sampled_at = hour GROUP BY 1;
SELECT plan, count(*) FROM accounts a, generate_series(TIMESTAMP '2025-02-24', '2025-03-02 23:00', '1 hour') g(hour)
  WHERE NOT EXISTS (SELECT FROM samples s WHERE s.sensor = a.sensor AND sampled_at = hour) GROUP BY 1;

-- alarm_days_without_samples
SELECT DISTINCT sensor, raised_at::date FROM alarms a
  WHERE NOT EXISTS (SELECT 1 FROM samples s WHERE s.sensor = a.sensor AND sampled_at::date = raised_at::date);
SELECT sensor, raised_at::date FROM alarms EXCEPT SELECT sensor, sampled_at::date FROM samples;
SELECT DISTINCT a.sensor, raised_at::date FROM alarms a
  LEFT JOIN samples s ON s.sensor = a.sensor AND sampled_at::date = raised_at::date WHERE s.sensor IS NULL;
SELECT a.sensor, raised_at::date FROM alarms a
  LEFT JOIN samples s ON s.sensor = a.sensor AND sampled_at::date = raised_at::date GROUP BY 1, 2 HAVING count(energy) = 0;

-- repeated_values
SELECT count(*) FROM (SELECT DISTINCT sensor, energy FROM samples JOIN old_samples USING (sensor, energy)) v;
SELECT count(*) FROM (SELECT sensor, energy FROM samples INTERSECT SELECT sensor, energy FROM old_samples) v;
SELECT count(*) FROM (SELECT DISTINCT sensor, energy FROM samples
  WHERE (sensor, energy) IN (SELECT sensor, energy FROM old_samples)) v;

-- new_values
SELECT count(*) FROM samples s
  WHERE NOT EXISTS (SELECT 1 FROM old_samples o WHERE o.sensor = s.sensor AND o.energy = s.energy);
SELECT count(*) FROM samples WHERE (sensor, energy) NOT IN (SELECT sensor, energy FROM old_samples);
SELECT count(*) FROM samples s WHERE energy NOT IN (SELECT energy FROM old_samples o WHERE o.sensor = s.sensor);

-- accounts_without_alarms
SELECT plan, count(*) FROM accounts a WHERE NOT EXISTS (SELECT 1 FROM alarms WHERE sensor = a.sensor) GROUP BY 1;
SELECT plan, count(*) FROM accounts WHERE sensor NOT IN (SELECT sensor FROM alarms WHERE sensor IS NOT NULL) GROUP BY 1;
SELECT plan, count(*) FROM accounts a LEFT JOIN alarms l USING (sensor) WHERE raised_at IS NULL GROUP BY 1;
SELECT plan, count(*) FROM accounts a WHERE (SELECT count(*) FROM alarms WHERE sensor = a.sensor) = 0 GROUP BY 1;

-- alarms_and_energy_by_day
WITH s AS (SELECT sensor, sampled_at::date AS day, sum(energy) AS energy FROM samples GROUP BY 1, 2),
  a AS (SELECT sensor, raised_at::date AS day, count(*) AS n FROM alarms GROUP BY 1, 2)
SELECT n, count(*), sum(energy) FROM s FULL JOIN a USING (sensor, day) GROUP BY 1;
WITH s AS (SELECT sensor, sampled_at::date AS day, sum(energy) AS energy FROM samples GROUP BY 1, 2),
  a AS (SELECT sensor, raised_at::date AS day, count(*) AS n FROM alarms GROUP BY 1, 2)
SELECT n, count(*), sum(energy) FROM (SELECT sum(n) AS n, sum(energy) AS energy FROM (
  SELECT *, NULL::bigint AS n FROM s UNION ALL SELECT sensor, day, NULL, n FROM a) u GROUP BY sensor, day) d GROUP BY 1;
SELECT n, count(*), sum(energy) FROM (SELECT sum(n) AS n, sum(energy) AS energy FROM (
  SELECT sensor, sampled_at, energy, NULL::int AS n FROM samples UNION ALL SELECT sensor, raised_at, NULL, 1 FROM alarms) u
  GROUP BY sensor, sampled_at::date) d GROUP BY 1;

-- jumps_across_two_tables
WITH u AS (SELECT * FROM samples WHERE sampled_at < '2025-01-23' UNION ALL SELECT * FROM old_samples WHERE sampled_at >= '2025-01-17')
SELECT count(*) FROM u a JOIN u b ON b.sensor = a.sensor AND b.sampled_at = a.sampled_at + INTERVAL '1 hour'
  WHERE b.energy - a.energy > 4500;
WITH u AS (SELECT * FROM samples WHERE sampled_at < '2025-01-23' UNION ALL SELECT * FROM old_samples WHERE sampled_at >= '2025-01-17')
SELECT count(*) FROM (SELECT energy - lag(energy) OVER w AS jump, sampled_at - lag(sampled_at) OVER w AS gap FROM u
  WINDOW w AS (PARTITION BY sensor ORDER BY sampled_at)) j WHERE jump > 4500 AND gap = INTERVAL '1 hour';

-- energy_during_alarms_in_two_tables
SELECT plan, sum(energy) FROM (
  SELECT plan, energy FROM samples s JOIN accounts USING (sensor) JOIN alarms a ON a.sensor = s.sensor
    AND sampled_at = date_trunc('hour', raised_at) - INTERVAL '7 days' UNION ALL
  SELECT plan, energy FROM old_samples s JOIN accounts USING (sensor) JOIN alarms a ON a.sensor = s.sensor
    AND sampled_at = date_trunc('hour', raised_at) - INTERVAL '7 days') u GROUP BY 1;
SELECT plan, sum(energy) FROM (SELECT * FROM samples UNION ALL SELECT * FROM old_samples) s JOIN accounts USING (sensor)
  JOIN alarms a ON a.sensor = s.sensor AND sampled_at = date_trunc('hour', raised_at) - INTERVAL '7 days' GROUP BY 1;

-- share_of_district
WITH e AS (SELECT sensor, district, sampled_at, energy FROM samples JOIN sensors USING (sensor) JOIN stations USING (station)
  WHERE sampled_at >= '2025-02-24')
SELECT count(*) FROM e JOIN (SELECT district, sampled_at, sum(energy) AS total FROM e GROUP BY 1, 2) t
  USING (district, sampled_at) WHERE 1600 * energy > total;
WITH e AS (SELECT sensor, district, sampled_at, energy FROM samples JOIN sensors USING (sensor) JOIN stations USING (station)
  WHERE sampled_at >= '2025-02-24')
SELECT count(*) FROM (SELECT energy, sum(energy) OVER (PARTITION BY district, sampled_at) AS total FROM e) t
  WHERE 1600 * energy > total;

-- overloaded_stations
WITH loads AS (SELECT station, sum(energy) AS energy FROM samples JOIN sensors USING (sensor) GROUP BY station, sampled_at)
SELECT station FROM stations JOIN loads USING (station) GROUP BY station, capacity HAVING max(energy) > capacity;
SELECT station FROM stations t WHERE capacity < (SELECT sum(energy) FROM samples JOIN sensors n USING (sensor)
  WHERE n.station = t.station GROUP BY sampled_at ORDER BY 1 DESC LIMIT 1);
SELECT station FROM stations t WHERE EXISTS (SELECT FROM samples JOIN sensors n USING (sensor)
  WHERE n.station = t.station GROUP BY sampled_at HAVING sum(energy) > capacity);
SELECT DISTINCT station FROM samples JOIN sensors USING (sensor) JOIN stations USING (station)
  GROUP BY station, capacity, sampled_at HAVING sum(energy) > capacity;

-- tap_at_each_alarm
SELECT tap, count(*) FROM alarms JOIN sensors n USING (sensor) JOIN (
  SELECT *, lead(switched_at) OVER (PARTITION BY station ORDER BY switched_at) AS next_at FROM switchings) w
  ON w.station = n.station AND switched_at <= raised_at AND (next_at IS NULL OR raised_at < next_at) GROUP BY 1;
SELECT tap, count(*) FROM alarms JOIN sensors n USING (sensor), LATERAL (SELECT tap FROM switchings w
  WHERE w.station = n.station AND switched_at <= raised_at ORDER BY switched_at DESC LIMIT 1) w GROUP BY 1;
SELECT tap, count(*) FROM alarms JOIN sensors n USING (sensor) JOIN switchings w ON w.station = n.station AND switched_at = (
  SELECT max(switched_at) FROM switchings v WHERE v.station = n.station AND v.switched_at <= raised_at) GROUP BY 1;
SELECT tap, count(*) FROM alarms JOIN sensors n USING (sensor) JOIN switchings w ON w.station = n.station
  AND switched_at <= raised_at WHERE NOT EXISTS (SELECT FROM switchings v WHERE v.station = w.station
  AND v.switched_at > w.switched_at AND v.switched_at <= raised_at) GROUP BY 1;

-- latest_sample
SELECT sum(energy) FROM samples JOIN (SELECT sensor, max(sampled_at) AS sampled_at FROM samples GROUP BY 1) l
  USING (sensor, sampled_at);
SELECT sum(energy) FROM (SELECT DISTINCT ON (sensor) energy FROM samples ORDER BY sensor, sampled_at DESC) l;
SELECT sum(energy) FROM (SELECT (array_agg(energy ORDER BY sampled_at DESC))[1] AS energy FROM samples GROUP BY sensor) l;
SELECT sum(energy) FROM samples s
  WHERE NOT EXISTS (SELECT FROM samples l WHERE l.sensor = s.sensor AND l.sampled_at > s.sampled_at);
SELECT sum(s.energy) FROM samples s LEFT JOIN samples l ON l.sensor = s.sensor AND l.sampled_at > s.sampled_at
  WHERE l.sensor IS NULL;
SELECT sum((SELECT energy FROM samples WHERE sensor = a.sensor ORDER BY sampled_at DESC LIMIT 1)) FROM accounts a;

-- largest_sensor_by_hour
SELECT DISTINCT ON (sampled_at) sampled_at, sensor FROM old_samples ORDER BY 1, energy DESC, 2;
SELECT sampled_at, (array_agg(sensor ORDER BY energy DESC, sensor))[1] FROM old_samples GROUP BY 1;
SELECT DISTINCT sampled_at, first_value(sensor) OVER (PARTITION BY sampled_at ORDER BY energy DESC, sensor) FROM old_samples;

-- cost_at_hourly_rates
SELECT sensor, sum(energy * rate) FROM samples JOIN rates ON starts_at = date_trunc('hour', sampled_at)
  GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 10;
SELECT sensor, sum(energy * rate) FROM samples JOIN rates ON sampled_at >= starts_at AND sampled_at < ends_at
  GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 10;
SELECT sensor, sum(energy * (SELECT rate FROM rates WHERE sampled_at >= starts_at AND sampled_at < ends_at)) FROM samples
  GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 10;

-- energy_around_alarms_of_one_day
SELECT kind, sum(energy) FROM alarms JOIN samples USING (sensor) WHERE raised_at >= '2025-02-10' AND raised_at < '2025-02-11'
  AND sampled_at BETWEEN raised_at - INTERVAL '2 hours' AND raised_at + INTERVAL '2 hours' GROUP BY 1;
SELECT kind, sum(energy) FROM alarms JOIN samples USING (sensor) WHERE raised_at::date = '2025-02-10'
  AND sampled_at - raised_at BETWEEN INTERVAL '-2 hours' AND INTERVAL '2 hours' GROUP BY 1;

-- energy_around_alarms
SELECT kind, sum(energy) FROM alarms JOIN samples USING (sensor)
  WHERE sampled_at BETWEEN raised_at - INTERVAL '2 hours' AND raised_at + INTERVAL '2 hours' GROUP BY 1;
SELECT kind, sum(energy) FROM alarms JOIN samples USING (sensor)
  WHERE sampled_at - raised_at BETWEEN INTERVAL '-2 hours' AND INTERVAL '2 hours' GROUP BY 1;
SELECT kind, sum(energy) FROM alarms JOIN samples USING (sensor)
  WHERE abs(extract(epoch FROM sampled_at - raised_at)) <= 7200 GROUP BY 1;

-- samples_of_changing_sensors
SELECT count(*) FROM samples WHERE sensor IN (SELECT sensor FROM samples GROUP BY 1 HAVING min(energy) < max(energy));
SELECT count(*) FROM samples s WHERE EXISTS (SELECT FROM samples o WHERE o.sensor = s.sensor AND o.energy <> s.energy);

-- samples_at_rate_changes
SELECT count(*) FROM samples JOIN (SELECT starts_at AS sampled_at FROM rates WHERE rate > 100 UNION ALL
  SELECT ends_at FROM rates WHERE rate > 100) r USING (sampled_at);
SELECT count(*) FROM samples JOIN rates ON sampled_at IN (starts_at, ends_at) WHERE rate > 100;

-- energy_of_one_plan
SELECT sum(energy) FROM samples JOIN accounts USING (sensor) WHERE plan = 2;
SELECT sum(energy) FROM samples WHERE sensor = ANY (ARRAY(SELECT sensor FROM accounts WHERE plan = 2));
SELECT sum(energy) FROM samples s WHERE (SELECT plan FROM accounts WHERE sensor = s.sensor) = 2;
SELECT sum(CASE WHEN plan = 2 THEN energy END) FROM samples LEFT JOIN accounts USING (sensor);

-- distinct_counts_by_sensor_and_week
WITH s AS (SELECT sensor, date_trunc('week', raised_at) AS week, kind, raised_at::date AS day FROM alarms WHERE sensor IS NOT NULL)
SELECT count(*) FROM (SELECT sensor, week, count(DISTINCT kind) AS kinds FROM s GROUP BY 1, 2) k
  JOIN (SELECT sensor, week, count(DISTINCT day) AS days FROM s GROUP BY 1, 2) d USING (sensor, week) WHERE kinds < days;
SELECT count(sensor) FROM (SELECT sensor FROM alarms GROUP BY sensor, date_trunc('week', raised_at)
  HAVING count(DISTINCT kind) < count(DISTINCT raised_at::date)) w;

-- sensors_above_the_mean
SELECT count(*), max(total - mean) FROM (SELECT sum(energy) AS total, floor(avg(sum(energy)) OVER ()) AS mean
  FROM samples GROUP BY sensor) t WHERE total > mean;
WITH totals AS (SELECT sum(energy) AS total FROM samples GROUP BY sensor), m AS (SELECT floor(avg(total)) AS mean FROM totals)
SELECT count(*), max(total) - (SELECT mean FROM m) FROM totals WHERE total > (SELECT mean FROM m);

-- distinct_counts_of_a_join
WITH j AS MATERIALIZED (SELECT DISTINCT sensor % 100 AS batch, energy % 50 AS level, s.sampled_at::date AS day
  FROM samples s JOIN old_samples USING (sensor, energy))
SELECT count(DISTINCT batch), count(DISTINCT level), count(DISTINCT day) FROM j;
SELECT count(DISTINCT sensor % 100), count(DISTINCT energy % 50), count(DISTINCT s.sampled_at::date)
  FROM samples s JOIN old_samples USING (sensor, energy);

-- sensors_above_an_earlier_value
SELECT count(DISTINCT sensor) FROM samples JOIN (SELECT sensor, min(energy) AS lowest FROM old_samples GROUP BY 1) o
  USING (sensor) WHERE energy > lowest;
SELECT count(DISTINCT s.sensor) FROM samples s JOIN old_samples o ON o.sensor = s.sensor AND s.energy > o.energy;
SELECT count(DISTINCT sensor) FROM samples s
  WHERE (SELECT count(*) FROM old_samples o WHERE o.sensor = s.sensor AND s.energy > o.energy) > 0;

-- energy_of_one_district_through_a_view
SELECT sum(energy) FROM samples JOIN sensors USING (sensor) JOIN stations USING (station) WHERE district = 1;
SELECT sum(energy) FROM (SELECT * FROM accounts LEFT JOIN samples USING (sensor)) v JOIN rates ON starts_at = sampled_at
  JOIN sensors USING (sensor) JOIN stations USING (station) WHERE district = 1;

-- plans_through_a_view
SELECT DISTINCT plan FROM accounts;
SELECT DISTINCT plan FROM accounts LEFT JOIN samples USING (sensor) LEFT JOIN rates ON starts_at = sampled_at;

-- samples_before_alarms_of_one_day
SELECT count(*) FROM alarms a JOIN samples s ON s.sensor = a.sensor AND sampled_at < raised_at WHERE raised_at::date = '2025-02-10';
SELECT sum(n) FROM (SELECT raised_at, (SELECT count(*) FROM samples s WHERE s.sensor = a.sensor AND sampled_at < raised_at) AS n
  FROM alarms a) v WHERE raised_at::date = '2025-02-10';

-- changes_on_the_last_day
SELECT sum(abs(a.energy - b.energy)) FROM samples a JOIN samples b ON b.sensor = a.sensor
  AND b.sampled_at = a.sampled_at - INTERVAL '1 hour' WHERE a.sampled_at > '2025-03-01 23:00';
WITH p (start_time) AS (VALUES (TIMESTAMP '2025-03-01 23:00'))
SELECT sum(abs(a.energy - b.energy)) FROM p, samples a JOIN samples b ON b.sensor = a.sensor
  AND b.sampled_at = a.sampled_at - INTERVAL '1 hour' WHERE a.sampled_at > start_time;
WITH p AS (SELECT TIMESTAMP '2025-03-01 23:00' AS start_time)
SELECT sum(abs(a.energy - b.energy)) FROM samples a JOIN samples b ON b.sensor = a.sensor
  AND b.sampled_at = a.sampled_at - INTERVAL '1 hour' WHERE a.sampled_at > (SELECT start_time FROM p);
SELECT sum(abs(a.energy - b.energy)) FROM samples a JOIN samples b ON b.sensor = a.sensor
  AND b.sampled_at = a.sampled_at - INTERVAL '1 hour' WHERE a.sampled_at > (SELECT max(sampled_at) FROM samples) - INTERVAL '1 day';

-- any_repeated_value
SELECT EXISTS (SELECT 1 FROM samples JOIN old_samples USING (sensor, energy));
SELECT count(*) > 0 FROM samples JOIN old_samples USING (sensor, energy);

-- largest_samples_with_accounts
SELECT account, energy FROM samples JOIN accounts USING (sensor) ORDER BY energy DESC, sensor, sampled_at LIMIT 10;
SELECT account, energy FROM (SELECT *, row_number() OVER (ORDER BY energy DESC, sensor, sampled_at) AS position
  FROM samples JOIN accounts USING (sensor)) s WHERE position <= 10;

-- peaks_of_each_station
SELECT count(*) FROM samples JOIN sensors USING (sensor) JOIN (
  SELECT station, max(energy) AS energy FROM samples JOIN sensors USING (sensor) GROUP BY 1) p USING (station, energy);
SELECT count(*) FROM (SELECT rank() OVER (PARTITION BY station ORDER BY energy DESC) AS position
  FROM samples JOIN sensors USING (sensor)) s WHERE position = 1;
SELECT count(*) FROM (SELECT energy, max(energy) OVER (PARTITION BY station) AS peak
  FROM samples JOIN sensors USING (sensor)) s WHERE energy = peak;
SELECT count(*) FROM samples JOIN sensors n USING (sensor)
  WHERE energy >= ALL (SELECT energy FROM samples JOIN sensors USING (sensor) WHERE station = n.station);

-- sample_before_each_alarm
SELECT sum(energy) FROM alarms a JOIN samples s ON s.sensor = a.sensor AND sampled_at = (SELECT max(sampled_at) FROM samples
  WHERE sensor = a.sensor AND sampled_at <= raised_at) WHERE kind = 1;
SELECT sum(energy) FROM (SELECT DISTINCT ON (sensor, raised_at) energy FROM alarms JOIN samples USING (sensor)
  WHERE sampled_at <= raised_at AND kind = 1 ORDER BY sensor, raised_at, sampled_at DESC) s;

-- samples_of_each_station
SELECT station, count(*) FROM samples JOIN sensors USING (sensor) GROUP BY 1;
SELECT station, count(*) FROM stations LEFT JOIN sensors USING (station) LEFT JOIN samples USING (sensor) GROUP BY 1;
SELECT station, count(*) FROM stations FULL JOIN (sensors JOIN samples USING (sensor)) USING (station) GROUP BY 1;
SELECT DISTINCT station, count(*) OVER (PARTITION BY station) FROM samples JOIN sensors USING (sensor);
SELECT station, (SELECT count(*) FROM samples WHERE sensor IN (SELECT sensor FROM sensors WHERE station = t.station)) FROM stations t;

-- accounts_with_a_peak_or_an_alarm
SELECT count(*) FROM accounts WHERE sensor IN (
  SELECT sensor FROM samples WHERE energy = 4999 UNION SELECT sensor FROM alarms WHERE kind = 1);
SELECT count(*) FROM accounts a WHERE EXISTS (SELECT FROM samples WHERE sensor = a.sensor AND energy = 4999)
  OR sensor IN (SELECT sensor FROM alarms WHERE kind = 1);
SELECT count(DISTINCT account) FROM accounts LEFT JOIN samples USING (sensor) LEFT JOIN alarms USING (sensor)
  WHERE energy = 4999 OR kind = 1;
SELECT count(*) FROM accounts a WHERE EXISTS (SELECT FROM samples WHERE sensor = a.sensor AND energy = 4999
  UNION ALL SELECT FROM alarms WHERE sensor = a.sensor AND kind = 1);

-- accounts_with_samples_after_closing
SELECT count(*) FROM accounts a WHERE EXISTS (SELECT 1 FROM samples WHERE sensor = a.sensor AND sampled_at > closed_at);
SELECT count(*) FROM accounts a, LATERAL (SELECT FROM samples WHERE sensor = a.sensor AND sampled_at > closed_at LIMIT 1) s;
SELECT count((SELECT min(sampled_at) FROM samples WHERE sensor = a.sensor AND sampled_at > closed_at)) FROM accounts a;

-- change_from_first_to_last_sample
SELECT sum(l.energy - f.energy) FROM (SELECT DISTINCT ON (sensor) sensor, energy FROM old_samples ORDER BY 1, sampled_at) f
  JOIN (SELECT DISTINCT ON (sensor) sensor, energy FROM old_samples ORDER BY 1, sampled_at DESC) l USING (sensor);
SELECT sum(change) FROM (SELECT DISTINCT sensor, last_value(energy) OVER w - first_value(energy) OVER w AS change FROM old_samples
  WINDOW w AS (PARTITION BY sensor ORDER BY sampled_at ROWS BETWEEN UNBOUNDED PRECEDING AND UNBOUNDED FOLLOWING)) s;

-- running_total_by_hour
SELECT sampled_at, sum(sum(energy)) OVER (ORDER BY sampled_at) FROM old_samples GROUP BY 1;
SELECT DISTINCT sampled_at, sum(energy) OVER (ORDER BY sampled_at) FROM old_samples;
SELECT sampled_at, (SELECT sum(energy) FROM old_samples o WHERE o.sampled_at <= h.sampled_at)
  FROM (SELECT DISTINCT sampled_at FROM old_samples) h;

-- samples_in_the_top_percent
SELECT sum(n) FROM (SELECT count(*) AS n, sum(count(*)) OVER (ORDER BY energy) / sum(count(*)) OVER () AS share
  FROM old_samples GROUP BY energy) h WHERE share > 0.99;
SELECT count(*) FROM (SELECT cume_dist() OVER (ORDER BY energy) AS share FROM old_samples) s WHERE share > 0.99;

-- alarms_of_a_sensor_or_an_account
SELECT count(*) FROM (SELECT account, l.sensor, raised_at FROM alarms l JOIN accounts USING (sensor)
  UNION ALL SELECT account, l.sensor, raised_at FROM alarms l JOIN accounts a ON account = kind AND l.sensor IS DISTINCT FROM a.sensor) u;
SELECT count(*) FROM alarms l JOIN accounts a ON l.sensor = a.sensor OR account = kind;
