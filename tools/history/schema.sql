CREATE TABLE meters (batch BIGINT, meter_id BIGINT, amount BIGINT);
CREATE TABLE readings (batch BIGINT, meter_id BIGINT REFERENCES meters (meter_id), amount BIGINT);
CREATE TABLE factors (factor_id BIGINT, variables TEXT[], states INTEGER[], weight DOUBLE PRECISION);
CREATE TABLE commands (batch BIGINT, meter_id BIGINT, amount BIGINT);
