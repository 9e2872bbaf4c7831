//! The types that only queries of PostgreSQL's catalog use, such as `regclass`.
//!
//! Apart from `oid`, only the binder knows them. A value of such a type is its text output,
//! in a `VARCHAR` whose length identifies the type and is too large for a declaration. The binder
//! converts a name to its OID where a cast, a comparison or a function needs that.

use cutwise_algebra::{AggregateFunction, Plan, SortKey};
use cutwise_expression::{
    Coercion, Expr, MAX_VARCHAR_LENGTH, Operand, Resolver, evaluate_constant,
};
use cutwise_types::{DataType, Error, POSTGRES_TYPES, Result, SqlState, Text, Value};
use itertools::Itertools;
use sqlparser::ast;

use super::Binder;
use super::data_type::bind_data_type;
use super::naming::{get_catalog_object_name, split_object_name};
use super::query::BoundQuery;
use crate::parser::{parse_data_type, parse_object_name};
use crate::predicate::{build_coalesce, count_nodes};
use crate::{CatalogObject, ObjectKind, format_identifier};

/// The pseudo-type that clients exclude when they list functions.
const TRIGGER_OID: i64 = 2279;
const COMPARISONS: [&str; 8] = ["=", "<>", "<", "<=", ">", ">=", "in", "is not distinct from"];

#[derive(Clone, Copy, PartialEq)]
pub enum CatalogType {
    Oid,
    ObjectName(ObjectKind),
    /// The record `(x, n)` of `information_schema._pg_expandarray`.
    ArrayEntry,
    /// The result of `json_build_object`.
    Json,
}

const CATALOG_TYPES: [(&str, CatalogType); 8] = [
    ("oid", CatalogType::Oid),
    ("regclass", CatalogType::ObjectName(ObjectKind::Relation)),
    ("regtype", CatalogType::ObjectName(ObjectKind::Type)),
    ("regnamespace", CatalogType::ObjectName(ObjectKind::Schema)),
    ("regrole", CatalogType::ObjectName(ObjectKind::Role)),
    ("_pg_array_entry", CatalogType::ArrayEntry),
    ("json", CatalogType::Json),
    ("regproc", CatalogType::ObjectName(ObjectKind::Function)),
];

impl CatalogType {
    fn from_name(name: &str) -> Option<Self> {
        CATALOG_TYPES.iter().find(|entry| entry.0 == name).map(|entry| entry.1)
    }

    pub fn from_syntax(syntax: &ast::DataType) -> Option<Self> {
        match syntax {
            ast::DataType::Regclass => Self::from_name("regclass"),
            ast::DataType::Custom(name, modifiers) if modifiers.is_empty() => {
                Self::from_name(&get_catalog_object_name(name, "type").ok()?)
            }
            _ => None,
        }
    }

    pub fn from_data_type(data_type: &DataType) -> Option<Self> {
        let &DataType::Varchar(Some(length)) = data_type else { return None };
        let index = u64::from(length).checked_sub(MAX_VARCHAR_LENGTH + 1)?;
        Some(CATALOG_TYPES.get(index as usize)?.1)
    }

    fn get_index(self) -> usize {
        CATALOG_TYPES.iter().position(|entry| entry.1 == self).expect("every type is listed")
    }

    pub fn get_name(self) -> &'static str {
        CATALOG_TYPES[self.get_index()].0
    }

    pub fn to_data_type(self) -> DataType {
        match self {
            Self::Oid => DataType::Oid,
            _ => DataType::Varchar(Some(MAX_VARCHAR_LENGTH as u32 + 1 + self.get_index() as u32)),
        }
    }
}

pub fn get_json_type() -> DataType {
    CatalogType::Json.to_data_type()
}

/// Returns the result of `pg_typeof`.
pub fn format_type_name(data_type: &DataType) -> String {
    match CatalogType::from_data_type(data_type) {
        Some(catalog_type) => catalog_type.get_name().into(),
        None => data_type.strip_modifiers().to_string(),
    }
}

/// Whether `data_type` is a type such as `regclass`, or an array of one.
pub fn has_object_names(data_type: &DataType) -> bool {
    get_named_kind(data_type.get_element_type().unwrap_or(data_type)).is_some()
}

/// Returns the type in which a function returns its argument of `data_type`.
pub fn strip_declared_modifiers(data_type: &DataType) -> DataType {
    if has_object_names(data_type) { data_type.clone() } else { data_type.strip_modifiers() }
}

/// Fails if `construct` would order a value of `data_type` by its name instead of its OID.
pub fn reject_name_order(construct: &str, data_type: &DataType) -> Result<()> {
    if has_object_names(data_type) {
        let name = format_type_name(data_type.get_element_type().unwrap_or(data_type));
        return Err(Error::unsupported(format_args!(
            "{construct} of {name} values without a cast to oid or text"
        )));
    }
    Ok(())
}

fn get_object_kind(operand: &Operand) -> Option<ObjectKind> {
    get_named_kind(operand.get_type()?)
}

fn get_named_kind(data_type: &DataType) -> Option<ObjectKind> {
    match CatalogType::from_data_type(data_type)? {
        CatalogType::ObjectName(kind) => Some(kind),
        _ => None,
    }
}

/// Returns an expression that maps `key` to its value in `entries`, or to NULL.
pub fn build_lookup(
    key: Expr,
    value_type: &DataType,
    entries: impl IntoIterator<Item = (Value, Value)>,
) -> Result<Expr> {
    let (keys, values): (Vec<_>, Vec<_>) = entries.into_iter().unzip();
    let keys = Expr::literal(Value::Array(keys.into()), key.get_type().to_array());
    let values = Expr::literal(Value::Array(values.into()), value_type.to_array());
    let resolver = Resolver::default();
    let position = resolver.resolve_call("array_position", vec![keys, key])?;
    resolver.resolve_call("[]", vec![values, position])
}

impl Binder<'_> {
    /// Binds a cast to `"char"` or to an array of a catalog type. Returns `None` for another `target`.
    pub(super) fn bind_other_catalog_cast(
        &mut self,
        operand: &ast::Expr,
        target: &ast::DataType,
    ) -> Result<Option<Expr>> {
        let element_type = match target {
            ast::DataType::Custom(name, _) if name.to_string().ends_with("\"char\"") => {
                let text = self.bind_coerced(operand, &DataType::Text, Coercion::Implicit)?;
                let first = self
                    .resolver
                    .resolve_call("left", vec![text, super::literal::build_integer(1)])?;
                return Ok(Some(first.cast_to(DataType::CATALOG_CHAR)));
            }
            ast::DataType::Array(ast::ArrayElemTypeDef::SquareBracket(element, _)) => {
                CatalogType::from_syntax(element)
            }
            _ => None,
        };
        let Some(element_type) = element_type else { return Ok(None) };
        let array_type = element_type.to_data_type().to_array();
        if element_type == CatalogType::Oid {
            return self
                .bind_coerced(operand, &DataType::Oid.to_array(), Coercion::Explicit)
                .map(Some);
        }
        match self.bind_operand(operand)? {
            Operand::Unknown(None) => Ok(Some(Expr::null(array_type))),
            Operand::Typed(array) if *array.get_type() == array_type => Ok(Some(array)),
            _ => Err(Error::unsupported(format_args!("a conversion to {target}"))),
        }
    }

    pub(super) fn bind_catalog_cast(
        &mut self,
        operand: &ast::Expr,
        target: CatalogType,
    ) -> Result<Expr> {
        let value = match target {
            CatalogType::Oid => self.bind_oid(operand, None)?,
            CatalogType::ObjectName(kind) => {
                let oid = self.bind_oid(operand, Some(kind))?;
                self.convert_to_name(oid, kind)?
            }
            CatalogType::Json => return Err(Error::unsupported("type json")),
            CatalogType::ArrayEntry => {
                self.bind_coerced(operand, &DataType::Text, Coercion::Implicit)?
            }
        };
        Ok(value.cast_to(target.to_data_type()))
    }

    /// Binds `to_regclass` and its variants. Returns `None` for another function.
    pub(super) fn bind_name_lookup(
        &mut self,
        function: &str,
        arguments: &[&ast::Expr],
    ) -> Result<Option<Expr>> {
        let target = function.strip_prefix("to_").and_then(CatalogType::from_name);
        let (Some(target @ CatalogType::ObjectName(kind)), [name]) = (target, arguments) else {
            return Ok(None);
        };
        let name = self.bind_coerced(name, &DataType::Text, Coercion::Implicit)?;
        if !name.is_constant() {
            return Err(Error::unsupported(format_args!("{function} of a column")));
        }
        let oid = evaluate_constant(&name)?.as_text().and_then(|name| self.find_oid(kind, name));
        let oid = oid.map_or(Expr::null(DataType::BigInt), Expr::bigint);
        Ok(Some(self.convert_to_name(oid, kind)?.cast_to(target.to_data_type())))
    }

    /// Binds an integer, a value such as a `regclass`, or text that names an object of `kind`.
    pub(super) fn bind_oid(
        &mut self,
        syntax: &ast::Expr,
        kind: Option<ObjectKind>,
    ) -> Result<Expr> {
        let operand = self.bind_operand(syntax)?;
        let is_text = operand.get_type().is_none_or(DataType::is_text);
        if let Some(kind) = get_object_kind(&operand).or(kind.filter(|_| is_text)) {
            return self.convert_to_oid(operand.into_expr(), kind);
        }
        self.infer_parameter_type(syntax, &DataType::BigInt);
        if !is_text {
            // Only an integer converts to an OID.
            self.resolver.coerce(operand.clone(), &DataType::BigInt, Coercion::Implicit)?;
        }
        let oid = self.resolver.coerce(operand, &DataType::Oid, Coercion::Explicit)?;
        self.resolver.coerce(oid, &DataType::BigInt, Coercion::Implicit)
    }

    /// Returns the constant `text` as a value of `data_type`, if that is a type such as `regclass`.
    pub(super) fn parse_name_literal(
        &mut self,
        text: &Expr,
        data_type: &DataType,
    ) -> Result<Option<Expr>> {
        let Some(kind) = get_named_kind(data_type) else { return Ok(None) };
        let oid = self.convert_to_oid(text.clone(), kind)?;
        Ok(Some(self.convert_to_name(oid, kind)?.cast_to(data_type.clone())))
    }

    /// Parses the untyped literals among `operands`, if all others have one type such as `regclass`.
    pub(super) fn convert_name_literals(&mut self, operands: &mut [Operand]) -> Result<()> {
        let common_type = operands.iter().filter_map(Operand::get_type).all_equal_value().ok();
        let Some(data_type) = common_type.filter(|found| get_named_kind(found).is_some()).cloned()
        else {
            return Ok(());
        };
        for operand in operands {
            if let Operand::Unknown(Some(text)) = operand
                && let Some(name) = self.parse_name_literal(&Expr::text(text), &data_type)?
            {
                *operand = name.into();
            }
        }
        Ok(())
    }

    /// Replaces the object names in a comparison with OIDs, unless they are compared with text.
    pub(super) fn convert_compared_names(
        &mut self,
        operator: &str,
        operands: &mut [Operand],
    ) -> Result<()> {
        let is_plain_text = |operand: &Operand| {
            operand.get_type().is_some_and(DataType::is_text) && get_object_kind(operand).is_none()
        };
        if matches!(operator, "greatest" | "least") {
            let mut types = operands.iter().filter_map(Operand::get_type);
            return types.try_for_each(|data_type| reject_name_order(operator, data_type));
        }
        if !COMPARISONS.contains(&operator) || operands.iter().any(is_plain_text) {
            return Ok(());
        }
        for operand in operands {
            if let Some(kind) = get_object_kind(operand) {
                let oid = self.convert_to_oid(operand.clone().into_expr(), kind)?;
                *operand = self.resolver.coerce(oid, &DataType::Oid, Coercion::Implicit)?.into();
            }
        }
        Ok(())
    }

    /// Converts each column of `query` with a type such as `regclass` whose column in `earlier` is an
    /// integer, as a set operation does in PostgreSQL.
    pub(super) fn convert_names_to_oids(
        &mut self,
        mut query: BoundQuery,
        earlier: &BoundQuery,
    ) -> Result<BoundQuery> {
        let fields = query.plan.get_fields();
        if !fields.iter().any(|field| has_object_names(&field.data_type)) {
            return Ok(query);
        }
        let mut values = Vec::from_iter(fields.iter().map(|field| field.to_expr()));
        let mut is_changed = false;
        for (value, other) in values.iter_mut().zip(earlier.plan.get_fields()) {
            if let Some(kind) =
                get_named_kind(value.get_type()).filter(|_| other.data_type.is_integer())
            {
                (*value, is_changed) = (self.convert_to_oid(value.clone(), kind)?, true);
            }
        }
        if is_changed {
            query.plan = query.plan.project(self.factory.assign_ids(values));
        }
        Ok(query)
    }

    /// Replaces each sort key of `plan` that has a type such as `regclass` with its OID.
    pub(super) fn sort_names_by_oid(&mut self, plan: &mut Plan) -> Result<()> {
        let keys: Vec<&mut SortKey> = match plan {
            Plan::Sort { keys, .. } => keys.iter_mut().collect(),
            Plan::Window(window) => {
                window.order_by.iter_mut().chain(&mut window.tie_breakers).collect()
            }
            Plan::Aggregate(aggregate) => {
                let mut keys = Vec::new();
                for (_, call) in &mut aggregate.calls {
                    if let (AggregateFunction::Mode | AggregateFunction::PercentileDisc, [key]) =
                        (call.function, &call.order_by[..])
                    {
                        reject_name_order("an ordered-set aggregate", key.expr.get_type())?;
                    }
                    keys.extend(&mut call.order_by);
                }
                keys
            }
            _ => Vec::new(),
        };
        for key in keys {
            match get_named_kind(key.expr.get_type()) {
                Some(kind) => key.expr = self.convert_to_oid(key.expr.clone(), kind)?,
                None => reject_name_order("sorting arrays", key.expr.get_type())?,
            }
        }
        plan.list_children_mut().into_iter().try_for_each(|child| self.sort_names_by_oid(child))
    }

    /// As in PostgreSQL, the name of an unknown OID is its number.
    fn convert_to_name(&mut self, oid: Expr, kind: ObjectKind) -> Result<Expr> {
        let names = self.list_object_names(kind);
        self.factory.record_copy(count_nodes(&oid) + names.len())?;
        let name = build_lookup(oid.clone(), &DataType::Text, names)?;
        Ok(build_coalesce(name, oid.cast_to(DataType::Text)))
    }

    fn convert_to_oid(&mut self, name: Expr, kind: ObjectKind) -> Result<Expr> {
        let name = name.cast_to(DataType::Text);
        if !name.is_constant() {
            let oids = self.list_object_names(kind).into_iter().map(|(oid, name)| (name, oid));
            self.factory.record_copy(count_nodes(&name) + oids.len())?;
            let oid = build_lookup(name.clone(), &DataType::BigInt, oids)?;
            return Ok(build_coalesce(oid, name.cast_to(DataType::BigInt)));
        }
        let Value::Text(name) = evaluate_constant(&name)? else {
            return Ok(Expr::null(DataType::BigInt));
        };
        let oid = name.parse::<u32>().ok().map(i64::from).or_else(|| self.find_oid(kind, &name));
        oid.map(Expr::bigint).ok_or_else(|| create_missing_object_error(kind, name))
    }

    fn find_oid(&self, kind: ObjectKind, name: &str) -> Option<i64> {
        if kind == ObjectKind::Type && name == "trigger" {
            return Some(TRIGGER_OID);
        }
        if kind == ObjectKind::Type {
            return Some(
                parse_data_type(name).ok()?.walk_root(bind_data_type).ok()?.get_oid().into(),
            );
        }
        let (schema, name) = split_object_name(&parse_object_name(name).ok()?).ok()?;
        let is_in_schema = |object: &CatalogObject| match &schema {
            None => object.is_visible(),
            Some(schema) => object.schema == Some(schema),
        };
        let mut objects = self.context.list_objects(kind).into_iter();
        Some(objects.find(|object| object.name == name && is_in_schema(object))?.oid)
    }

    /// Returns the OID and the text output of each object.
    fn list_object_names(&self, kind: ObjectKind) -> Vec<(Value, Value)> {
        let build_entry = |oid: i64, name: String| (Value::Integer(oid), name.into());
        if kind == ObjectKind::Type {
            return (POSTGRES_TYPES.iter())
                .flat_map(|entry| [entry.data_type.clone(), entry.data_type.to_array()])
                .map(|data_type| build_entry(data_type.get_oid().into(), data_type.to_string()))
                .collect();
        }
        let format_name = |object: &CatalogObject| match object.schema {
            Some(schema) if !object.is_visible() => {
                format!("{schema}.{}", format_identifier(&object.name))
            }
            _ => format_identifier(&object.name),
        };
        let objects = self.context.list_objects(kind);
        objects.iter().map(|object| build_entry(object.oid, format_name(object))).collect()
    }
}

fn create_missing_object_error(kind: ObjectKind, name: Text) -> Error {
    let (state, noun) = match kind {
        ObjectKind::Relation => (SqlState::UNDEFINED_TABLE, "relation"),
        ObjectKind::Type if super::unsupported::is_postgresql_type(&name) => {
            return Error::unsupported(format_args!("type {name}"));
        }
        ObjectKind::Type => (SqlState::UNDEFINED_OBJECT, "type"),
        ObjectKind::Schema => (SqlState::UNDEFINED_OBJECT, "schema"),
        ObjectKind::Function => (SqlState::UNDEFINED_FUNCTION, "function"),
        ObjectKind::Role => (SqlState::UNDEFINED_OBJECT, "role"),
    };
    Error::new(state, format!("{noun} \"{name}\" does not exist"))
}
