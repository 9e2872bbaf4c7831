CREATE TABLE regions (
  region_id INTEGER PRIMARY KEY,
  name TEXT NOT NULL
) WITH (nodes = '{regions}');

CREATE TABLE substations (
  substation_id INTEGER PRIMARY KEY,
  name TEXT NOT NULL,
  region_id INTEGER NOT NULL REFERENCES regions
) WITH (nodes = '{substations}');

CREATE TABLE tariffs (
  tariff_code TEXT PRIMARY KEY,
  customer_class TEXT NOT NULL,
  price_per_kwh DECIMAL(9,4) NOT NULL
) WITH (nodes = '{tariffs}');

CREATE TABLE feeders (
  feeder_id INTEGER PRIMARY KEY,
  substation_id INTEGER NOT NULL REFERENCES substations,
  capacity_kw INTEGER NOT NULL
);

CREATE TABLE meters (
  meter_id BIGINT PRIMARY KEY,
  feeder_id INTEGER NOT NULL REFERENCES feeders,
  tariff_code TEXT REFERENCES tariffs
);

CREATE TABLE readings (
  meter_id BIGINT NOT NULL REFERENCES meters,
  read_at TIMESTAMP NOT NULL,
  energy_kwh DECIMAL(9,3),
  voltage DOUBLE PRECISION NOT NULL,
  quality SMALLINT NOT NULL
);

CREATE TABLE line_sections (
  section_id BIGINT PRIMARY KEY,
  feeder_id INTEGER NOT NULL REFERENCES feeders,
  length_m INTEGER NOT NULL
);

CREATE TABLE section_links (
  from_section BIGINT NOT NULL REFERENCES line_sections,
  to_section BIGINT NOT NULL REFERENCES line_sections
);

CREATE TABLE faults (
  section_id BIGINT NOT NULL REFERENCES line_sections,
  occurred_at TIMESTAMP NOT NULL,
  severity SMALLINT NOT NULL,
  cause TEXT,
  duration_ms INTEGER NOT NULL
);

CREATE TABLE switches (
  switch_name TEXT PRIMARY KEY,
  section_id BIGINT NOT NULL,
  kind TEXT NOT NULL
);

CREATE TABLE switch_states (
  switch_name TEXT NOT NULL,
  changed_at TIMESTAMP NOT NULL,
  is_closed BOOLEAN NOT NULL,
  is_remote BOOLEAN NOT NULL
);

CREATE TABLE failure_model (
  factor_id BIGINT,
  variables TEXT[],
  states INTEGER[],
  weight DOUBLE PRECISION
);

CREATE TABLE observations (
  incident_id INTEGER NOT NULL,
  variable TEXT NOT NULL,
  state INTEGER NOT NULL
) WITH (nodes = '{observations}');

CREATE TABLE meter_registry (
  meter_id BIGINT NOT NULL,
  customer_id BIGINT NOT NULL,
  model TEXT NOT NULL,
  postcode INTEGER NOT NULL
) WITH (nodes = '{meter_registry}');

CREATE TABLE invoices (
  customer_id BIGINT NOT NULL,
  billed_on DATE NOT NULL,
  amount DECIMAL(9,2) NOT NULL,
  is_paid BOOLEAN NOT NULL
) WITH (nodes = '{invoices}');

CREATE TABLE work_orders (
  section_id BIGINT NOT NULL,
  opened_on DATE NOT NULL,
  trade TEXT NOT NULL,
  cost DECIMAL(9,2) NOT NULL
) WITH (nodes = '{work_orders}');
