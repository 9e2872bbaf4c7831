-- The functions of PostgreSQL's catalog. `parse_catalog_functions` describes the syntax, and
-- functions.rs builds the internal ones. A body sees a regclass parameter as an OID.

CREATE FUNCTION version()
RETURN 'PostgreSQL ' || current_setting('server_version');

CREATE FUNCTION pg_backend_pid()
LANGUAGE internal;

CREATE FUNCTION current_schemas(includes_implicit boolean)
RETURN CASE includes_implicit WHEN true THEN ARRAY['pg_catalog', 'public'] WHEN false THEN ARRAY['public'] END;

-- The catalog lists no temporary table.
CREATE FUNCTION pg_my_temp_schema()
RETURN 0::oid;

-- Accepts only the value that the setting already has, because a query has no effects.
CREATE FUNCTION set_config(name text, value text, is_local boolean)
LANGUAGE internal;

CREATE FUNCTION pg_is_in_recovery()
RETURN false;

-- No function takes an advisory lock. PostgreSQL prints its result, a void, as empty text.
CREATE FUNCTION pg_advisory_unlock_all()
RETURN '';

CREATE FUNCTION pg_encoding_to_char(code integer)
RETURN CASE code WHEN 6 THEN 'UTF8' END;

CREATE FUNCTION pg_size_pretty(byte_count numeric)
RETURN CASE
    WHEN abs(byte_count) < 10240 THEN byte_count || ' bytes'
    WHEN abs(byte_count) < (20479::bigint << 9) THEN _pg_round_size(byte_count, 10) || ' kB'
    WHEN abs(byte_count) < (20479::bigint << 19) THEN _pg_round_size(byte_count, 20) || ' MB'
    WHEN abs(byte_count) < (20479::bigint << 29) THEN _pg_round_size(byte_count, 30) || ' GB'
    WHEN abs(byte_count) < (20479::bigint << 39) THEN _pg_round_size(byte_count, 40) || ' TB'
    ELSE _pg_round_size(byte_count, 50) || ' PB'
END;

-- Divides by 2 to the power of `exponent`, and rounds a tie away from zero.
CREATE FUNCTION _pg_round_size(byte_count numeric, exponent integer)
RETURN div(div(byte_count, 1::bigint << (exponent - 1)) + sign(byte_count), 2);

-- A node does not know the sizes of other nodes' fragments.
CREATE FUNCTION pg_table_size(relation regclass)
RETURN NULL::bigint;

-- Every object that the catalog lists is on the search path.

CREATE FUNCTION pg_table_is_visible(relation oid)
RETURN relation::bigint NOT BETWEEN 12001 AND 12999;

CREATE FUNCTION pg_type_is_visible(data_type oid)
RETURN data_type = data_type;

-- The views in compatibility_views.sql use these. An element of a list has two numbers of 32 bits.

CREATE FUNCTION _list_view_dependencies()
LANGUAGE internal;

CREATE FUNCTION _list_dropped_columns()
LANGUAGE internal;

-- The owner is no role that can log in, so no list of privileges names it.
CREATE FUNCTION acldefault(kind text, owner oid)
RETURN '{}'::text[];

-- Definitions.

CREATE FUNCTION format_type(data_type oid, modifier bigint)
LANGUAGE internal;

CREATE FUNCTION pg_get_userbyid(role_oid oid)
LANGUAGE internal;

CREATE FUNCTION pg_get_viewdef(relation regclass, is_pretty boolean DEFAULT false)
LANGUAGE internal;

CREATE FUNCTION pg_get_constraintdef(constraint_oid oid, is_pretty boolean DEFAULT false)
LANGUAGE internal;

CREATE FUNCTION pg_get_indexdef(
    index_oid oid, column_number bigint DEFAULT 0, is_pretty boolean DEFAULT false)
LANGUAGE internal;

-- Expressions are stored as text.
CREATE FUNCTION pg_get_expr(expression text, relation oid, is_pretty boolean DEFAULT false)
RETURN expression;

CREATE FUNCTION json_build_object(VARIADIC)
LANGUAGE internal;

-- Returns each key column `x` of an index with its position `n`.
CREATE FUNCTION _pg_expandarray(elements smallint[])
RETURN concat('(', unnest(elements), ',', generate_series(1, cardinality(elements)), ')')::_pg_array_entry;

CREATE FUNCTION _pg_array_entry_x(entry text)
RETURN nullif(split_part(btrim(entry, '()'), ',', 1), '')::smallint;

CREATE FUNCTION _pg_array_entry_n(entry text)
RETURN split_part(btrim(entry, '()'), ',', 2)::integer;

-- These describe kinds of objects that do not exist.

CREATE FUNCTION obj_description(object_oid oid, catalog_name text DEFAULT NULL)
RETURN NULL::text;

CREATE FUNCTION shobj_description(object_oid oid, catalog_name text)
RETURN NULL::text;

CREATE FUNCTION col_description(relation oid, column_number bigint)
RETURN NULL::text;

CREATE FUNCTION pg_collation_is_visible(collation_oid oid)
RETURN NULL::boolean;

CREATE FUNCTION pg_get_ruledef(rule_oid oid, is_pretty boolean DEFAULT false)
RETURN NULL::text;

CREATE FUNCTION pg_get_triggerdef(trigger_oid oid, is_pretty boolean DEFAULT false)
RETURN NULL::text;

CREATE FUNCTION pg_get_statisticsobjdef_columns(statistics_oid oid)
RETURN NULL::text;

CREATE FUNCTION pg_get_serial_sequence(relation regclass, column_name text)
RETURN NULL::text;

CREATE FUNCTION pg_partition_ancestors(relation regclass)
RETURNS SETOF regclass RETURN '{}'::text[];

CREATE FUNCTION pg_relation_is_publishable(relation regclass)
RETURN false;
