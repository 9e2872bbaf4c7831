//! Calls give the type, text or SQLSTATE that PostgreSQL 15 gives, unless they are unsupported.
//!
//! The ignored test asks the server that `POSTGRES_DSN` names, which has the C locale.
//! With `UPDATE_GOLDEN=1` it also records a sample of the answers for the other test.

use std::io::Write;
use std::process::Command;

use cutwise_expression::{Coercion, Operand, Resolver, evaluate_constant};
use cutwise_types::{DataType, Result, SqlState, TimeZone, format_value_in_zone};
use itertools::Itertools;
use rand::SeedableRng;
use rand::seq::SliceRandom;
use rand_chacha::ChaCha8Rng;

use crate::cases::{CallShape, list_cast_targets, list_names, list_shapes};

const GOLDEN_PATH: &str = "tests/integration/postgresql.tsv";
const MIN_CASES_PER_NAME: usize = 600;
const RECORDED_CASES_PER_NAME: usize = 8;

const EVALUATION_FUNCTION: &str = "
    CREATE FUNCTION pg_temp.evaluate(zone text, expr text) RETURNS text LANGUAGE plpgsql AS $$
    DECLARE result text;
    BEGIN
        PERFORM set_config('timezone', zone, true);
        EXECUTE 'SELECT concat(pg_typeof(x), CASE WHEN x IS NOT NULL THEN ''='' END, x) FROM (SELECT '
            || expr || ' AS x) AS input' INTO result;
        RETURN result;
    EXCEPTION WHEN OTHERS THEN RETURN SQLSTATE;
    END $$;";

struct Case {
    zone: &'static str,
    shape: CallShape,
    arguments: Vec<Option<&'static str>>,
}

/// `type=text`, or only the type for NULL.
fn format_cell(data_type: Option<&DataType>, text: Option<&str>) -> String {
    let type_name = data_type.map_or("unknown".into(), DataType::to_string);
    [type_name.as_str()].into_iter().chain(text).join("=")
}

impl Case {
    fn evaluate_locally(&self) -> Result<String> {
        let resolver = Resolver::new(TimeZone::from_setting(self.zone)?);
        let build_operand = |(data_type, text): (&Option<DataType>, &Option<&str>)| {
            let literal = Operand::Unknown(text.map(Into::into));
            data_type.as_ref().map_or(Ok(literal.clone()), |data_type| {
                Ok(resolver.coerce(literal, data_type, Coercion::Explicit)?.into())
            })
        };
        let expr = self.shape.build_expr(
            self.shape
                .types
                .iter()
                .zip(&self.arguments)
                .map(build_operand)
                .collect::<Result<_>>()?,
            &resolver,
        )?;
        let value = evaluate_constant(&expr)?;
        resolver.session_zone.check_output(&value, expr.get_type())?;
        let text = (!value.is_null())
            .then(|| format_value_in_zone(&value, expr.get_type(), &resolver.session_zone));
        Ok(format_cell(Some(&expr.get_type().strip_modifiers()), text.as_deref()))
    }

    fn describe_outcome(&self) -> String {
        self.evaluate_locally().unwrap_or_else(|error| error.state.as_str().into())
    }

    fn format_sql(&self) -> String {
        let format_argument = |(data_type, text): (&Option<DataType>, &Option<&str>)| {
            let literal =
                text.map_or("NULL".into(), |text| format!("'{}'", text.replace('\'', "''")));
            data_type
                .as_ref()
                .map_or(literal.clone(), |data_type| format!("({literal}::{data_type})"))
        };
        let arguments =
            self.shape.types.iter().zip(&self.arguments).map(format_argument).collect_vec();
        let name = self.shape.name;
        let is_infix = !name.starts_with(char::is_alphabetic)
            || ["like", "ilike", "similar to", "is not distinct from"].contains(&name);
        match (name, &arguments[..], &self.shape.cast_target) {
            (_, [argument], Some(target)) => format!("{argument}::{target}"),
            ("and" | "or", ..) => arguments.join(&format!(" {name} ")),
            ("array", ..) => format!("ARRAY[{}]", arguments.join(", ")),
            ("in", [value, list @ ..], _) => format!("{value} IN ({})", list.join(", ")),
            ("[]" | "[:]", [array, bounds @ ..], _) => format!("{array}[{}]", bounds.join(":")),
            ("position", [text, target], _) => format!("position({target} IN {text})"),
            ("generate_series", ..) => format!("ARRAY(SELECT {name}({}))", arguments.join(", ")),
            ("extract", ..) => format!("\"extract\"({})", arguments.join(", ")),
            (_, [argument], _) if is_infix => format!("{name} {argument}"),
            (_, [left, right @ ..], _) if is_infix => {
                format!("{left} {name} {}", right.join(" ESCAPE "))
            }
            _ => format!("{name}({})", arguments.join(", ")),
        }
    }

    /// The calls that `docs/functions.md` lists as failing on one side, or as differing in the last digit.
    fn is_documented_difference(&self, expected: &str, actual: &str) -> bool {
        let is_error =
            |outcome: &str| outcome.starts_with(|character: char| character.is_ascii_digit());
        match self.shape.name {
            "like" | "ilike" | "similar to" => self.arguments.contains(&None) && is_error(expected),
            // Both are no rows.
            "generate_series" => {
                self.arguments.contains(&None) && expected == format!("{actual}={{}}")
            }
            "log" | "log10" | "sinh" | "cosh" | "tanh" | "cbrt" | "||/" | "atan2" => {
                let parse_bits = |outcome: &str| {
                    Some(outcome.strip_prefix("double precision=")?.parse::<f64>().ok()?.to_bits())
                };
                let pair = parse_bits(expected).zip(parse_bits(actual));
                pair.is_some_and(|(expected, actual)| expected.abs_diff(actual) <= 2)
            }
            "to_date" | "to_timestamp" => actual == "22007",
            "make_interval" => actual == "22008",
            "power" | "pow" | "^" => actual == "22003" && expected.len() > 2600,
            "width_bucket" => actual == "22003",
            "trunc" => expected == "42725",
            "cast" => self.arguments == [Some("0x1")] && is_error(actual),
            _ => false,
        }
    }

    /// The session time zone, the function name or the cast's type, then the arguments.
    fn format_cells(&self) -> Vec<String> {
        let label = self
            .shape
            .cast_target
            .as_ref()
            .map_or(self.shape.name.into(), |target| format!("::{target}"));
        let arguments = self.shape.types.iter().zip(&self.arguments);
        [self.zone.into(), label]
            .into_iter()
            .chain(arguments.map(|(data_type, text)| format_cell(data_type.as_ref(), *text)))
            .collect()
    }

    fn parse_cells(line: &'static str) -> Self {
        let find_type = |name: &str| {
            list_cast_targets().into_iter().find(|data_type| data_type.to_string() == name)
        };
        let mut cells = line.split('\t');
        let (zone, label) = cells.next_tuple().unwrap();
        let parse_cell = |cell: &'static str| match cell.split_once('=') {
            Some((type_name, text)) => (find_type(type_name), Some(text)),
            None => (find_type(cell), None),
        };
        let (types, arguments) = cells.map(parse_cell).unzip();
        let name = list_names().find(|&name| name == label).unwrap_or("cast");
        Self {
            zone,
            shape: CallShape {
                name,
                types,
                cast_target: label.strip_prefix("::").and_then(find_type),
            },
            arguments,
        }
    }
}

fn draw_cases() -> Vec<Case> {
    let rng = &mut ChaCha8Rng::seed_from_u64(1);
    let shapes = list_shapes();
    let shape_counts = shapes.iter().counts_by(|shape| (shape.name, &shape.cast_target));
    let mut cases = Vec::new();
    for shape in &shapes {
        for _ in 0..MIN_CASES_PER_NAME / shape_counts[&(shape.name, &shape.cast_target)].min(20) {
            cases.push(Case {
                zone: shape.draw_zone(rng),
                shape: shape.clone(),
                arguments: shape.draw_arguments(rng),
            });
        }
    }
    cases.shuffle(rng);
    cases.into_iter().unique_by(Case::format_cells).collect()
}

fn query_server(cases: &[Case]) -> Vec<String> {
    let dsn = std::env::var("POSTGRES_DSN").expect("POSTGRES_DSN is not set");
    let mut queries = cases.iter().map(|case| {
        format!("SELECT pg_temp.evaluate('{}', $sql${} $sql$);", case.zone, case.format_sql())
    });
    let mut script = tempfile::NamedTempFile::new().unwrap();
    writeln!(script, "{EVALUATION_FUNCTION}\n{}", queries.join("\n")).unwrap();
    let output = Command::new("psql")
        .env("PGCLIENTENCODING", "UTF8")
        .args([&dsn, "-XAtq", "-f"])
        .arg(script.path())
        .output()
        .unwrap();
    assert!(
        output.status.success() && output.stderr.is_empty(),
        "{}",
        String::from_utf8_lossy(&output.stderr)
    );
    String::from_utf8(output.stdout).unwrap().lines().map(String::from).collect()
}

#[test]
#[ignore = "needs psql and a PostgreSQL 15 server"]
fn calls_match_a_postgresql_server() {
    let cases = draw_cases();
    let (mut agreements, mut differences) = (Vec::new(), Vec::new());
    let (mut unsupported_count, mut documented_count) = (0, 0);
    for (case, expected) in cases.iter().zip_eq(query_server(&cases)) {
        match case.describe_outcome() {
            actual if actual == expected => {
                agreements.push([case.format_cells(), vec![expected]].concat())
            }
            actual if actual == SqlState::UNSUPPORTED.as_str() => unsupported_count += 1,
            actual if case.is_documented_difference(&expected, &actual) => documented_count += 1,
            actual => differences.push(format!(
                "{}: {} in {}: expected {expected}, found {actual}",
                case.shape.name,
                case.format_sql(),
                case.zone
            )),
        }
    }
    println!(
        "{} calls agree, {unsupported_count} are unsupported, {documented_count} differ as documented",
        agreements.len()
    );
    assert!(differences.is_empty(), "\n{}", differences.iter().sorted().join("\n"));
    if std::env::var_os("UPDATE_GOLDEN").is_some() {
        let groups = agreements.iter().into_group_map_by(|cells| &cells[1]).into_values();
        let recorded = groups.flat_map(|group| group.into_iter().take(RECORDED_CASES_PER_NAME));
        std::fs::write(
            GOLDEN_PATH,
            recorded.map(|cells| cells.join("\t") + "\n").sorted().collect::<String>(),
        )
        .unwrap();
    }
}

#[test]
fn calls_match_recorded_postgresql_answers() {
    for line in include_str!("postgresql.tsv").lines() {
        let (cells, expected) = line.rsplit_once('\t').unwrap();
        assert_eq!(Case::parse_cells(cells).describe_outcome(), expected, "{cells}");
    }
}
