-- The parts of PostgreSQL's catalog that its clients read. Object identifiers are BIGINTs.
-- `*` leaves out `tableoid` and the columns after it, so a new column belongs there.
-- The values of `tableoid` and `classid` are those of CATALOG_OIDS in objects.rs.

CREATE VIEW pg_catalog.pg_namespace AS
SELECT *, CASE oid WHEN 2200 THEN 6171 ELSE 10 END AS nspowner,
    2615 AS tableoid,
    CASE oid WHEN 2200 THEN '{pg_database_owner=UC/pg_database_owner,=U/pg_database_owner}'::text[] END AS nspacl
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
    SELECT 'cutwise', false, false, NULL, 10, NULL
    UNION ALL
    SELECT 'pg_database_owner', false, false, NULL, 6171, NULL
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
    ) AS relacl,
    1259 AS tableoid, 0 AS relfrozenxid, 0 AS relminmxid, true AS relispopulated
FROM (
    SELECT oid, table_name AS relname,
        CASE WHEN view_definition IS NULL THEN 'r' ELSE 'v' END AS relkind,
        string_to_array(nullif(concat_ws('|', 'nodes=' || nodes,
            'retention_column=' || retention_column, 'retention=' || retention,
            'distribution=' || nullif(distribution, 'fragmented')), ''), '|') AS reloptions,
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
    NULL::text AS indpred, 2610 AS tableoid, true AS indisready
FROM cutwise.constraints
WHERE referenced_oid IS NULL;

CREATE VIEW pg_catalog.pg_attribute AS
SELECT table_oid AS attrelid, coalesce(column_name, '........pg.dropped.' || ordinal_position || '........') AS attname,
     ordinal_position AS attnum,
    type_oid AS atttypid, type_modifier AS atttypmod, type_length AS attlen,
    NOT is_nullable AS attnotnull, column_default IS NOT NULL AS atthasdef,
    (data_type LIKE '%[]')::integer AS attndims,
    column_name IS NULL AS attisdropped, 0 AS attcollation, '' AS attidentity, '' AS attgenerated,
    'p' AS attstorage, '' AS attcompression, -1 AS attstattarget, NULL::text[] AS attacl,
    1249 AS tableoid, 'i' AS attalign, true AS attislocal,
    NULL::text[] AS attoptions, NULL::text[] AS attfdwoptions, false AS atthasmissing, NULL::text[] AS attmissingval
FROM (
    TABLE cutwise.columns
    UNION ALL
    TABLE cutwise.system_columns
    UNION ALL
    SELECT NULL, NULL, pair & 4294967295, '', true, NULL, pair >> 32, 0::oid, -1, -1
    FROM unnest(_list_dropped_columns()) AS pair
) AS all_columns;

CREATE VIEW pg_catalog.pg_attrdef AS
SELECT table_oid AS adrelid, ordinal_position AS adnum, column_default AS adbin,
    2604 AS tableoid, table_oid + ordinal_position AS oid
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
    false AS condeferrable, false AS condeferred, 2606 AS tableoid,
    true AS convalidated, true AS conislocal
FROM cutwise.constraints;

CREATE VIEW pg_catalog.pg_type AS
SELECT oid, typname, typelem, typarray, typlen, 11 AS typnamespace, 'b'::"char" AS typtype,
    ','::"char" AS typdelim, false AS typnotnull, 0 AS typbasetype, -1 AS typtypmod,
    0 AS typcollation, 0 AS typrelid, NULL::text AS typdefault,
    (function_prefix || 'in')::regproc AS typinput, (function_prefix || 'out')::regproc AS typoutput,
    (function_prefix || 'recv')::regproc AS typreceive, (function_prefix || 'send')::regproc AS typsend,
    1247 AS tableoid, 10 AS typowner, NULL::text[] AS typacl,
    true AS typisdefined, 'p' AS typstorage
FROM (
    SELECT oid, short_name AS typname, 0 AS typelem, array_oid AS typarray, type_length AS typlen,
        function_prefix
    FROM cutwise.types
    UNION ALL
    SELECT array_oid, '_' || short_name, oid, 0, -1, 'array_' FROM cutwise.types
) AS types;

CREATE VIEW pg_catalog.pg_am AS
SELECT 403 AS oid, 'cutwise' AS amname, 2601 AS tableoid, 'i' AS amtype, 0 AS amhandler;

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

-- As its members, the schema `cutwise` and its tables stay out of a dump.
CREATE VIEW pg_catalog.pg_extension AS
SELECT 12000 AS oid, 'cutwise' AS extname, 11 AS extnamespace, '1' AS extversion,
    3079 AS tableoid, false AS extrelocatable,
    NULL::bigint[] AS extconfig, NULL::text[] AS extcondition;

-- The rule of a view has the view's OID.
CREATE VIEW pg_catalog.pg_rewrite AS
SELECT oid, '_RETURN' AS rulename, oid AS ev_class, 'O' AS ev_enabled,
    2618 AS tableoid, '1' AS ev_type, true AS is_instead
FROM cutwise.tables
WHERE view_definition IS NOT NULL;

CREATE VIEW pg_catalog.pg_depend AS
SELECT classid, objid, 0 AS objsubid, refclassid, refobjid, 0 AS refobjsubid, deptype
FROM (
    SELECT tableoid, oid, 1259, oid, 'i' FROM pg_catalog.pg_rewrite
    UNION ALL
    SELECT 2618, pair >> 32, 1259, pair & 4294967295, 'n'
    FROM unnest(_list_view_dependencies()) AS pair
    UNION ALL
    SELECT 1259, table_oid, 3079, 12000, 'e'
    FROM cutwise.system_columns
    WHERE ordinal_position = 1
    UNION ALL
    SELECT 2615, 12000, 3079, 12000, 'e'
) AS dependencies (classid, objid, refclassid, refobjid, deptype);

CREATE VIEW pg_catalog.pg_description AS
SELECT 2200 AS objoid, 2615 AS classoid, 0 AS objsubid,
    'standard public schema' AS description;

-- These kinds of objects do not exist.

CREATE VIEW pg_catalog.pg_amop AS
SELECT 0 AS oid, 0 AS amopfamily, 0 AS tableoid WHERE false;

CREATE VIEW pg_catalog.pg_amproc AS
SELECT 0 AS oid, 0 AS amprocfamily, 0 AS tableoid WHERE false;

CREATE VIEW pg_catalog.pg_cast AS
SELECT 0 AS oid, 0 AS castsource, 0 AS casttarget, 0 AS castfunc, '' AS castcontext,
    '' AS castmethod, 0 AS tableoid WHERE false;

CREATE VIEW pg_catalog.pg_collation AS
SELECT 0 AS oid, '' AS collname, 0 AS collnamespace, 0 AS tableoid, 0 AS collowner,
    0 AS collencoding WHERE false;

CREATE VIEW pg_catalog.pg_conversion AS
SELECT 0 AS oid, '' AS conname, 0 AS connamespace, 0 AS conowner, 0 AS tableoid WHERE false;

CREATE VIEW pg_catalog.pg_default_acl AS
SELECT 0 AS oid, 0 AS defaclrole, 0 AS defaclnamespace, '' AS defaclobjtype,
    NULL::text[] AS defaclacl, 0 AS tableoid WHERE false;

CREATE VIEW pg_catalog.pg_enum AS
SELECT 0 AS enumtypid, 0 AS enumsortorder, '' AS enumlabel, 0 AS tableoid, 0 AS oid WHERE false;

CREATE VIEW pg_catalog.pg_event_trigger AS
SELECT 0 AS oid, '' AS evtname, '' AS evtenabled, '' AS evtevent, 0 AS evtowner,
    NULL::text[] AS evttags, 0 AS evtfoid, 0 AS tableoid WHERE false;

CREATE VIEW pg_catalog.pg_foreign_data_wrapper AS
SELECT 0 AS oid, '' AS fdwname, 0 AS fdwowner, 0 AS fdwhandler, 0 AS fdwvalidator,
    NULL::text[] AS fdwacl, NULL::text[] AS fdwoptions, 0 AS tableoid WHERE false;

CREATE VIEW pg_catalog.pg_foreign_server AS
SELECT 0 AS oid, '' AS srvname, 0 AS srvowner, 0 AS srvfdw, '' AS srvtype, '' AS srvversion,
    NULL::text[] AS srvacl, NULL::text[] AS srvoptions, 0 AS tableoid WHERE false;

CREATE VIEW pg_catalog.pg_foreign_table AS
SELECT 0 AS ftrelid, 0 AS ftserver WHERE false;

CREATE VIEW pg_catalog.pg_inherits AS
SELECT 0 AS inhrelid, 0 AS inhparent, 0 AS inhseqno, false AS inhdetachpending WHERE false;

CREATE VIEW pg_catalog.pg_init_privs AS
SELECT 0 AS objoid, 0 AS classoid, 0 AS objsubid, '' AS privtype,
    NULL::text[] AS initprivs WHERE false;

CREATE VIEW pg_catalog.pg_language AS
SELECT 0 AS oid, '' AS lanname, false AS lanpltrusted, 0 AS lanplcallfoid, 0 AS laninline,
    0 AS lanvalidator, NULL::text[] AS lanacl, 0 AS lanowner, false AS lanispl,
    0 AS tableoid WHERE false;

CREATE VIEW pg_catalog.pg_matviews AS
SELECT '' AS schemaname, '' AS matviewname, '' AS definition WHERE false;

CREATE VIEW pg_catalog.pg_opclass AS
SELECT 0 AS oid, '' AS opcname, false AS opcdefault, 0 AS tableoid, 0 AS opcmethod,
    0 AS opcnamespace, 0 AS opcowner WHERE false;

CREATE VIEW pg_catalog.pg_operator AS
SELECT 0 AS oid, '' AS oprname, 0 AS oprnamespace, 0 AS oprowner, '' AS oprkind, 0 AS oprleft,
    0 AS oprright, 0 AS oprcode, 0 AS tableoid WHERE false;

CREATE VIEW pg_catalog.pg_opfamily AS
SELECT 0 AS oid, 0 AS opfmethod, '' AS opfname, 0 AS opfnamespace, 0 AS opfowner,
    0 AS tableoid WHERE false;

CREATE VIEW pg_catalog.pg_policy AS
SELECT 0 AS oid, '' AS polname, 0 AS polrelid, '' AS polcmd, false AS polpermissive,
    '{}'::bigint[] AS polroles, '' AS polqual, '' AS polwithcheck, 0 AS tableoid WHERE false;

CREATE VIEW pg_catalog.pg_proc AS
SELECT 0 AS oid, '' AS proname, 0 AS pronamespace, '' AS prokind, false AS proretset,
    0 AS prorettype, NULL::regtype[] AS proargtypes, NULL::regtype[] AS proallargtypes,
    NULL::text[] AS proargmodes, NULL::text[] AS proargnames, '' AS proargdefaults, 0 AS tableoid,
    0 AS prolang, 0 AS pronargs, NULL::text[] AS proacl, 0 AS proowner WHERE false;

CREATE VIEW pg_catalog.pg_publication AS
SELECT 0 AS oid, '' AS pubname, false AS puballtables, 0 AS tableoid, 0 AS pubowner,
    false AS pubinsert, false AS pubupdate, false AS pubdelete, false AS pubtruncate,
    false AS pubviaroot WHERE false;

CREATE VIEW pg_catalog.pg_publication_namespace AS
SELECT 0 AS oid, 0 AS pnpubid, 0 AS pnnspid, 0 AS tableoid WHERE false;

CREATE VIEW pg_catalog.pg_publication_rel AS
SELECT 0 AS oid, 0 AS prpubid, 0 AS prrelid, '' AS prqual, '{}'::bigint[] AS prattrs,
    0 AS tableoid WHERE false;

CREATE VIEW pg_catalog.pg_range AS
SELECT 0 AS rngtypid, 0 AS rngsubtype, 0 AS rngmultitypid WHERE false;

CREATE VIEW pg_catalog.pg_seclabels AS
SELECT 0 AS objoid, 0 AS classoid, 0 AS objsubid, '' AS provider, '' AS label WHERE false;

CREATE VIEW pg_catalog.pg_sequence AS
SELECT 0 AS seqrelid, 0 AS seqtypid, 0 AS seqstart, 0 AS seqincrement, 0 AS seqmax, 0 AS seqmin,
    0 AS seqcache, false AS seqcycle WHERE false;

CREATE VIEW pg_catalog.pg_statistic_ext AS
SELECT 0 AS oid, 0 AS stxrelid, '' AS stxname, 0 AS stxnamespace, 0 AS stxstattarget,
    '{}'::text[] AS stxkind, 0 AS tableoid, 0 AS stxowner WHERE false;

CREATE VIEW pg_catalog.pg_subscription AS
SELECT 0 AS oid, 0 AS subdbid, '' AS subname, 0 AS subowner, '' AS subconninfo, '' AS subslotname,
    '' AS subsynccommit, NULL::text[] AS subpublications, false AS subbinary, false AS substream,
    '' AS subtwophasestate, false AS subdisableonerr, 0 AS tableoid WHERE false;

CREATE VIEW pg_catalog.pg_tablespace AS
SELECT 0 AS oid, '' AS spcname WHERE false;

CREATE VIEW pg_catalog.pg_transform AS
SELECT 0 AS oid, 0 AS trftype, 0 AS trflang, 0 AS trffromsql, 0 AS trftosql,
    0 AS tableoid WHERE false;

CREATE VIEW pg_catalog.pg_trigger AS
SELECT 0 AS oid, 0 AS tgrelid, 0 AS tgparentid, '' AS tgname, '' AS tgenabled,
    false AS tgisinternal, 0 AS tgconstraint, 0 AS tableoid, 0 AS tgfoid WHERE false;

CREATE VIEW pg_catalog.pg_ts_config AS
SELECT 0 AS oid, '' AS cfgname, 0 AS cfgnamespace, 0 AS cfgowner, 0 AS cfgparser,
    0 AS tableoid WHERE false;

CREATE VIEW pg_catalog.pg_ts_dict AS
SELECT 0 AS oid, '' AS dictname, 0 AS dictnamespace, 0 AS dictowner, 0 AS dicttemplate,
    '' AS dictinitoption, 0 AS tableoid WHERE false;

CREATE VIEW pg_catalog.pg_ts_parser AS
SELECT 0 AS oid, '' AS prsname, 0 AS prsnamespace, 0 AS prsstart, 0 AS prstoken, 0 AS prsend,
    0 AS prsheadline, 0 AS prslextype, 0 AS tableoid WHERE false;

CREATE VIEW pg_catalog.pg_ts_template AS
SELECT 0 AS oid, '' AS tmplname, 0 AS tmplnamespace, 0 AS tmplinit, 0 AS tmpllexize,
    0 AS tableoid WHERE false;

CREATE VIEW information_schema.schemata AS
SELECT 'cutwise' AS catalog_name, nspname AS schema_name, 'cutwise' AS schema_owner
FROM pg_catalog.pg_namespace;

CREATE VIEW information_schema.tables AS
SELECT 'cutwise' AS table_catalog, 'public' AS table_schema, table_name,
    CASE WHEN view_definition IS NULL THEN 'BASE TABLE' ELSE 'VIEW' END AS table_type
FROM cutwise.tables;

CREATE VIEW information_schema.columns AS
SELECT 'cutwise' AS table_catalog, table_schema, table_name, column_name,
    ordinal_position, column_default, CASE WHEN is_nullable THEN 'YES' ELSE 'NO' END AS is_nullable,
    coalesce(types.data_type, 'ARRAY') AS data_type, 0 AS tableoid,
    CASE WHEN short_name = 'varchar' THEN nullif(type_modifier, -1) - 4 END::integer AS character_maximum_length,
    CASE short_name
        WHEN 'int2' THEN 16 WHEN 'int4' THEN 32 WHEN 'int8' THEN 64 WHEN 'float4' THEN 24 WHEN 'float8' THEN 53
        WHEN 'numeric' THEN (nullif(type_modifier, -1) - 4) >> 16
    END::integer AS numeric_precision,
    CASE
        WHEN short_name IN ('int2', 'int4', 'int8') THEN 0
        WHEN short_name = 'numeric' THEN (nullif(type_modifier, -1) - 4) & 65535
    END::integer AS numeric_scale
FROM (
    SELECT 'public' AS table_schema, * FROM cutwise.columns
    UNION ALL
    SELECT 'pg_temp', * FROM cutwise.temporary_columns
) AS all_columns
LEFT JOIN cutwise.types ON types.oid = type_oid;

CREATE VIEW information_schema.table_privileges AS
SELECT 'cutwise' AS grantor, coalesce(role_name, 'PUBLIC') AS grantee, 'cutwise' AS table_catalog,
    'public' AS table_schema, table_name, privilege AS privilege_type, 'NO' AS is_grantable
FROM cutwise.privileges;

CREATE VIEW information_schema.role_table_grants AS
SELECT current_role AS grantor, grantee, table_catalog, table_schema, table_name, privilege_type, is_grantable
FROM information_schema.table_privileges
WHERE grantee <> 'PUBLIC';
