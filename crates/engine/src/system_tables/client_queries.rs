//! Adapts the introspection queries of psql, psycopg, SQLAlchemy and the JDBC driver.
//!
//! Most of them run unchanged on the compatibility views. The rules here replace the parts that
//! ask, in unsupported SQL, about objects that never exist in cutwise.

use regex::Regex;

struct Rule {
    /// Text that identifies one client's query.
    marker: &'static str,
    pattern: &'static str,
    replacement: &'static str,
}

const fn replace(marker: &'static str, pattern: &'static str, replacement: &'static str) -> Rule {
    Rule { marker, pattern, replacement }
}

const fn return_no_rows(marker: &'static str) -> Rule {
    replace(marker, "^SELECT .*", "SELECT NULL WHERE false")
}

const PSQL_RULES: &[Rule] = &[
    replace(
        "OPERATOR(pg_catalog.~)",
        r"OPERATOR\(pg_catalog\.~\)( +E?'.*?') COLLATE pg_catalog\.default",
        "~$1",
    ),
    replace(r#"(c.oid)) as "Size""#, r"pg_catalog\.pg_size_pretty\(.*?\)\)", "NULL"),
    replace(
        "SELECT c.relchecks, c.relkind,",
        r" \|\| array\(select 'toast.*? x\)|::pg_catalog\.regtype",
        "",
    ),
    replace("SELECT pg_catalog.pg_get_viewdef(", r"::pg_catalog\.oid", ""),
    replace(
        "SELECT c2.relname, i.indisprimary, i.indisunique,",
        r"^.*WHERE c\.oid = ('\d+').*",
        "SELECT constraint_name, true, true, false, true, substr(definition, 13), definition, 'p', false, false, false, 0 \
         FROM cutwise.constraints WHERE table_oid = $1 AND referenced_oid IS NULL",
    ),
    replace("SELECT true as sametable, conname,", r"conrelid::pg_catalog\.regclass", "NULL"),
    replace(
        "SELECT conname, conrelid::pg_catalog.regclass AS ontable,",
        r"^.*pg_partition_ancestors\(('\d+').*",
        "SELECT constraint_name, table_name, definition FROM cutwise.constraints WHERE referenced_oid = $1 ORDER BY 1",
    ),
    replace("SELECT r.rolname, r.rolsuper,", r"ARRAY\(SELECT b\.rolname.*?r\.oid\)", "'{}'"),
    return_no_rows("SELECT pol.polname, pol.polpermissive,"),
    return_no_rows("SELECT oid, stxrelid::pg_catalog.regclass,"),
    return_no_rows("FROM pg_catalog.pg_publication p\n"),
    return_no_rows("FROM pg_catalog.pg_class c, pg_catalog.pg_inherits i\n"),
    return_no_rows("FROM pg_catalog.pg_trigger t\n"),
    return_no_rows("FROM pg_catalog.pg_rewrite r\n"),
];

const PYTHON_RULES: &[Rule] = &[
    replace("::text AS regtype, typdelim AS delimiter", "oid::regtype::text", "typname"),
    replace(
        " AS identity_options",
        r" AS generated, .* AS identity_options",
        " AS generated, NULL AS identity_options",
    ),
    replace(
        "END AS collation \nFROM pg_catalog",
        r"identity_options, .* AS collation ",
        r#"identity_options, NULL AS "collation" "#,
    ),
    replace(
        "FROM pg_catalog.pg_attribute JOIN (SELECT pg_catalog.pg_constraint.conrelid AS conrelid",
        r"\nFROM \(SELECT con\.conrelid.*contype = (\S+) AND .* IN (\([^()]*\))\) AS attr",
        " FROM (SELECT conrelid, conname, attname, ord, NULL::text AS description, cardinality(column_names) AS indnkeyatts, \
         false AS indnullsnotdistinct FROM pg_catalog.pg_constraint JOIN cutwise.constraints USING (oid), \
         unnest(column_names) WITH ORDINALITY AS key_column (attname, ord) WHERE contype = $1 AND conrelid IN $2) AS attr",
    ),
    replace(
        " AS has_constraint, pg_catalog.pg_index.indoption",
        r"\nFROM pg_catalog\.pg_index .*",
        " WHERE false",
    ),
    replace(
        " AS has_constraint, pg_catalog.pg_index.indoption",
        r"CASE WHEN .*? END|(pg_catalog\.\w+|idx_cols|cls_idx)\.\w+",
        "NULL",
    ),
    replace(
        "pg_catalog.pg_description.classoid = CAST(",
        r"classoid = CAST\(\S+ AS REGCLASS\)",
        "classoid = 0",
    ),
];

const JDBC_RULES: &[Rule] = &[
    replace(" AS SELF_REFERENCING_COL_NAME", "'pg_class'::regclass", "0"),
    replace(
        "information_schema._pg_expandarray(i.indkey) AS KEYS",
        r"^.* WHERE true (.*) AND i\.indisprimary.*",
        "SELECT NULL AS table_cat, n.nspname AS table_schem, table_name, column_name, key_seq, constraint_name AS pk_name \
         FROM pg_catalog.pg_namespace n, pg_catalog.pg_class ct, cutwise.constraints, \
         unnest(column_names) WITH ORDINALITY AS key_column (column_name, key_seq) \
         WHERE ct.oid = table_oid AND ct.relnamespace = n.oid AND referenced_oid IS NULL $1 ORDER BY table_name, key_seq",
    ),
];

pub fn rewrite_client_query(mut text: String) -> String {
    if !text.starts_with("SELECT") || !text.contains("pg_") {
        return text;
    }
    for rule in [PSQL_RULES, PYTHON_RULES, JDBC_RULES].into_iter().flatten() {
        if text.contains(rule.marker) {
            let pattern =
                Regex::new(&format!("(?s){}", rule.pattern)).expect("the pattern is valid");
            text = pattern.replace_all(&text, rule.replacement).into_owned();
        }
    }
    text
}
