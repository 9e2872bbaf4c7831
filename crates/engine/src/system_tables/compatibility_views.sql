-- The parts of PostgreSQL's catalog that its clients read. Object identifiers are BIGINTs.

CREATE VIEW pg_catalog.pg_namespace AS
SELECT *, 10 AS nspowner
FROM (VALUES (11, 'pg_catalog'), (2200, 'public'), (12000, 'cutwise')) AS namespaces (oid, nspname);

CREATE VIEW pg_catalog.pg_database AS
SELECT 1 AS oid, 'cutwise' AS datname, 10 AS datdba, 6 AS encoding, 'C' AS datcollate,
    'C' AS datctype, NULL::text AS daticulocale, 'c' AS datlocprovider, NULL::text[] AS datacl,
    true AS datallowconn, false AS datistemplate;

CREATE VIEW pg_catalog.pg_roles AS
SELECT rolname, rolsuper, true AS rolinherit, rolsuper AS rolcreaterole, false AS rolcreatedb,
    rolcanlogin, coalesce(connection_limit, -1) AS rolconnlimit, NULL::timestamptz AS rolvaliduntil, false AS rolreplication,
    false AS rolbypassrls, nullif(settings, '{}') AS rolconfig, oid
FROM (
    SELECT role_name, is_administrator, true, settings, oid, connection_limit
    FROM cutwise.roles LEFT JOIN cutwise.connection_limits USING (role_name)
    UNION ALL
    SELECT 'pg_read_all_data', false, false, NULL, 6181, NULL
    UNION ALL
    SELECT 'pg_write_all_data', false, false, NULL, 6182, NULL
) AS roles (rolname, rolsuper, rolcanlogin, settings, oid, connection_limit);

CREATE VIEW pg_catalog.pg_auth_members AS
SELECT parents.oid AS roleid, roles.oid AS member, 10 AS grantor, false AS admin_option
FROM cutwise.roles JOIN pg_catalog.pg_roles AS parents ON rolname = ANY (member_of);

CREATE VIEW pg_catalog.pg_db_role_setting AS
SELECT 0 AS setdatabase, oid AS setrole, settings AS setconfig
FROM cutwise.roles
WHERE settings <> '{}';

CREATE VIEW pg_catalog.pg_class AS
SELECT *, 10 AS relowner,
    -- psql looks for keys and foreign keys only if these are true.
    relkind = 'r' AS relhasindex, relkind = 'r' AS relhastriggers,
    'p' AS relpersistence, 'd' AS relreplident, 0 AS relchecks, 0 AS reloftype,
    CASE relkind WHEN 'i' THEN 403 ELSE 0 END AS relam, 0 AS relpages, -1::real AS reltuples,
    0 AS reltype, 0 AS reltablespace, 0 AS reltoastrelid, false AS relhasrules,
    false AS relrowsecurity, false AS relforcerowsecurity, false AS relispartition,
    NULL::text AS relpartbound,
    (
        SELECT array_agg(concat(role_name, '=', letters, '/cutwise') ORDER BY role_name)
        FROM (
            SELECT table_name, role_name, string_agg(letter, '' ORDER BY letter_index) AS letters
            FROM cutwise.privileges
            JOIN unnest('{INSERT,SELECT,UPDATE,DELETE,TRUNCATE}'::text[], '{a,r,w,d,D}'::text[])
                WITH ORDINALITY AS letters (privilege, letter, letter_index) USING (privilege)
            GROUP BY table_name, role_name
        ) AS grants
        WHERE table_name = relname AND relnamespace = 2200
    ) AS relacl
FROM (
    SELECT oid, table_name AS relname,
        CASE WHEN view_definition IS NULL THEN 'r' ELSE 'v' END AS relkind,
        string_to_array(nullif(concat_ws('|', 'nodes=' || nodes,
            'retention_column=' || retention_column, 'retention=' || retention), ''), '|') AS reloptions,
        2200 AS relnamespace
    FROM cutwise.tables
    UNION ALL
    SELECT oid, constraint_name, 'i', NULL, 2200 FROM cutwise.constraints WHERE referenced_oid IS NULL
    UNION ALL
    SELECT table_oid, table_name, 'v', NULL, 12000 FROM cutwise.system_columns WHERE ordinal_position = 1
) AS relations;

-- Clients find a primary key through its index.
CREATE VIEW pg_catalog.pg_index AS
SELECT oid AS indexrelid, table_oid AS indrelid, column_positions::smallint[] AS indkey,
    cardinality(column_positions) AS indnatts, cardinality(column_positions) AS indnkeyatts,
    string_to_array(repeat('0', cardinality(column_positions)), NULL)::bigint[] AS indclass,
    string_to_array(repeat('0', cardinality(column_positions)), NULL)::smallint[] AS indoption,
    true AS indisprimary, true AS indisunique, true AS indisvalid, false AS indisclustered,
    false AS indisreplident, false AS indnullsnotdistinct, NULL::text AS indexprs,
    NULL::text AS indpred
FROM cutwise.constraints
WHERE referenced_oid IS NULL;

CREATE VIEW pg_catalog.pg_attribute AS
SELECT table_oid AS attrelid, column_name AS attname, ordinal_position AS attnum,
    type_oid AS atttypid, type_modifier AS atttypmod, type_length AS attlen,
    NOT is_nullable AS attnotnull, column_default IS NOT NULL AS atthasdef,
    (data_type LIKE '%[]')::integer AS attndims,
    false AS attisdropped, 0 AS attcollation, '' AS attidentity, '' AS attgenerated,
    'p' AS attstorage, '' AS attcompression, -1 AS attstattarget, NULL::text[] AS attacl
FROM (TABLE cutwise.columns UNION ALL TABLE cutwise.system_columns) AS all_columns;

CREATE VIEW pg_catalog.pg_attrdef AS
SELECT table_oid AS adrelid, ordinal_position AS adnum, column_default AS adbin
FROM cutwise.columns
WHERE column_default IS NOT NULL;

CREATE VIEW pg_catalog.pg_constraint AS
SELECT oid, constraint_name AS conname, table_oid AS conrelid,
    CASE WHEN referenced_oid IS NULL THEN 'p' ELSE 'f' END AS contype,
    coalesce(referenced_oid, 0) AS confrelid, 2200 AS connamespace, 0 AS conparentid,
    coalesce((
        SELECT oid FROM cutwise.constraints AS keys
        WHERE referenced_oid IS NULL
            AND table_oid = coalesce(constraints.referenced_oid, constraints.table_oid)
    ), 0) AS conindid,
    'a' AS confupdtype, 'a' AS confdeltype, 's' AS confmatchtype,
    column_positions::smallint[] AS conkey, nullif(referenced_positions, '{}')::smallint[] AS confkey,
    false AS condeferrable, false AS condeferred
FROM cutwise.constraints;

CREATE VIEW pg_catalog.pg_type AS
SELECT oid, typname, typelem, typarray, typlen, 11 AS typnamespace, 'b'::"char" AS typtype,
    ','::"char" AS typdelim, false AS typnotnull, 0 AS typbasetype, -1 AS typtypmod,
    0 AS typcollation, 0 AS typrelid, NULL::text AS typdefault,
    (function_prefix || 'in')::regproc AS typinput, (function_prefix || 'out')::regproc AS typoutput,
    (function_prefix || 'recv')::regproc AS typreceive, (function_prefix || 'send')::regproc AS typsend
FROM (
    SELECT oid, short_name AS typname, 0 AS typelem, array_oid AS typarray, type_length AS typlen,
        function_prefix
    FROM cutwise.types
    UNION ALL
    SELECT array_oid, '_' || short_name, oid, 0, -1, 'array_' FROM cutwise.types
) AS types;

CREATE VIEW pg_catalog.pg_am AS
SELECT 403 AS oid, 'cutwise' AS amname;

CREATE VIEW pg_catalog.pg_indexes AS
SELECT 'public' AS schemaname, table_name AS tablename, constraint_name AS indexname,
    NULL::text AS tablespace, pg_get_indexdef(oid) AS indexdef
FROM cutwise.constraints
WHERE referenced_oid IS NULL;

CREATE VIEW pg_catalog.pg_settings AS
SELECT name, setting, description AS short_desc FROM cutwise.settings;

CREATE VIEW pg_catalog.pg_tables AS
SELECT 'public' AS schemaname, table_name AS tablename
FROM cutwise.tables
WHERE view_definition IS NULL;

CREATE VIEW pg_catalog.pg_views AS
SELECT 'public' AS schemaname, table_name AS viewname, view_definition AS definition
FROM cutwise.tables
WHERE view_definition IS NOT NULL;

CREATE VIEW pg_catalog.pg_stat_activity AS
SELECT 1 AS datid, 'cutwise' AS datname, pid, NULL::integer AS leader_pid, roles.oid AS usesysid,
    role_name AS usename, application_name, client_address AS client_addr,
    NULL::text AS client_hostname, NULL::integer AS client_port, connected_at AS backend_start,
    transaction_started_at AS xact_start, query_started_at AS query_start,
    state_changed_at AS state_change, NULL::text AS wait_event_type, NULL::text AS wait_event, state,
    NULL::bigint AS backend_xid, NULL::bigint AS backend_xmin, NULL::bigint AS query_id, query,
    'client backend' AS backend_type, node
FROM cutwise.sessions LEFT JOIN cutwise.roles USING (role_name);

-- These kinds of objects do not exist.

CREATE VIEW pg_catalog.pg_collation AS
SELECT 0 AS oid, '' AS collname, 0 AS collnamespace WHERE false;

CREATE VIEW pg_catalog.pg_depend AS
SELECT 0 AS classid, 0 AS objid, 0 AS objsubid, 0 AS refclassid, 0 AS refobjid, 0 AS refobjsubid,
    '' AS deptype WHERE false;

CREATE VIEW pg_catalog.pg_description AS
SELECT 0 AS objoid, 0 AS classoid, 0 AS objsubid, '' AS description WHERE false;

CREATE VIEW pg_catalog.pg_enum AS
SELECT 0 AS enumtypid, 0 AS enumsortorder, '' AS enumlabel WHERE false;

CREATE VIEW pg_catalog.pg_extension AS
SELECT 0 AS oid, '' AS extname, 0 AS extnamespace, '' AS extversion WHERE false;

CREATE VIEW pg_catalog.pg_inherits AS
SELECT 0 AS inhrelid, 0 AS inhparent, 0 AS inhseqno, false AS inhdetachpending WHERE false;

CREATE VIEW pg_catalog.pg_opclass AS
SELECT 0 AS oid, '' AS opcname, false AS opcdefault WHERE false;

CREATE VIEW pg_catalog.pg_policy AS
SELECT 0 AS oid, '' AS polname, 0 AS polrelid, '' AS polcmd, false AS polpermissive,
    '{}'::bigint[] AS polroles, '' AS polqual, '' AS polwithcheck WHERE false;

CREATE VIEW pg_catalog.pg_proc AS
SELECT 0 AS oid, '' AS proname, 0 AS pronamespace, '' AS prokind, false AS proretset,
    0 AS prorettype, NULL::regtype[] AS proargtypes, NULL::regtype[] AS proallargtypes,
    NULL::text[] AS proargmodes, NULL::text[] AS proargnames, '' AS proargdefaults WHERE false;

CREATE VIEW pg_catalog.pg_publication AS
SELECT 0 AS oid, '' AS pubname, false AS puballtables WHERE false;

CREATE VIEW pg_catalog.pg_publication_namespace AS
SELECT 0 AS oid, 0 AS pnpubid, 0 AS pnnspid WHERE false;

CREATE VIEW pg_catalog.pg_publication_rel AS
SELECT 0 AS oid, 0 AS prpubid, 0 AS prrelid, '' AS prqual, '{}'::bigint[] AS prattrs WHERE false;

CREATE VIEW pg_catalog.pg_range AS
SELECT 0 AS rngtypid, 0 AS rngsubtype, 0 AS rngmultitypid WHERE false;

CREATE VIEW pg_catalog.pg_rewrite AS
SELECT 0 AS oid, '' AS rulename, 0 AS ev_class, '' AS ev_enabled WHERE false;

CREATE VIEW pg_catalog.pg_sequence AS
SELECT 0 AS seqrelid, 0 AS seqtypid, 0 AS seqstart, 0 AS seqincrement, 0 AS seqmax, 0 AS seqmin,
    0 AS seqcache, false AS seqcycle WHERE false;

CREATE VIEW pg_catalog.pg_statistic_ext AS
SELECT 0 AS oid, 0 AS stxrelid, '' AS stxname, 0 AS stxnamespace, 0 AS stxstattarget,
    '{}'::text[] AS stxkind WHERE false;

CREATE VIEW pg_catalog.pg_tablespace AS
SELECT 0 AS oid, '' AS spcname WHERE false;

CREATE VIEW pg_catalog.pg_trigger AS
SELECT 0 AS oid, 0 AS tgrelid, 0 AS tgparentid, '' AS tgname, '' AS tgenabled,
    false AS tgisinternal, 0 AS tgconstraint WHERE false;

CREATE VIEW information_schema.schemata AS
SELECT 'cutwise' AS catalog_name, nspname AS schema_name, 'cutwise' AS schema_owner
FROM pg_catalog.pg_namespace;

CREATE VIEW information_schema.tables AS
SELECT 'cutwise' AS table_catalog, 'public' AS table_schema, table_name,
    CASE WHEN view_definition IS NULL THEN 'BASE TABLE' ELSE 'VIEW' END AS table_type
FROM cutwise.tables;

CREATE VIEW information_schema.columns AS
SELECT 'cutwise' AS table_catalog, 'public' AS table_schema, table_name, column_name,
    ordinal_position, column_default, CASE WHEN is_nullable THEN 'YES' ELSE 'NO' END AS is_nullable,
    coalesce(types.data_type, 'ARRAY') AS data_type
FROM cutwise.columns LEFT JOIN cutwise.types ON types.oid = type_oid;

CREATE VIEW information_schema.table_privileges AS
SELECT 'cutwise' AS grantor, coalesce(role_name, 'PUBLIC') AS grantee, 'cutwise' AS table_catalog,
    'public' AS table_schema, table_name, privilege AS privilege_type, 'NO' AS is_grantable
FROM cutwise.privileges;
