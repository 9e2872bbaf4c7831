//! Overload resolution, by the steps of the chapter "Type Conversion" of the PostgreSQL manual.

use cutwise_types::{DataType, Error, Result, SqlState};

use crate::coerce::{Category, get_category, is_preferred_type};
use crate::signature::{Overload, TypePattern, find_overloads};
use crate::zoned::{build_call, is_zoned_cast};
use crate::{
    ArrayFunction, Coercion, ElementTest, Expr, Function, Operand, Resolver, TextFunction,
    can_coerce, find_common_type, is_identity_cast,
};

/// The overload that a call selects, with concrete types.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Signature {
    pub function: Function,
    pub parameter_types: Vec<DataType>,
    pub result_type: DataType,
}

impl Resolver {
    /// Builds a call of the function or operator `name`, which is in lower case.
    ///
    /// Besides PostgreSQL's function names and operator symbols, `name` may be `and`, `or`, `not`,
    /// `is null`, `is not null`, `is not distinct from`, `in` (the value, then the list), `like`,
    /// `ilike` and `similar to` (each with an optional escape), `array` (the constructor), `[]` (a
    /// subscript) or `[:]` (a slice).
    pub fn resolve_call(&self, name: &str, arguments: Vec<impl Into<Operand>>) -> Result<Expr> {
        let operands: Vec<Operand> = arguments.into_iter().map(Into::into).collect();
        let types: Vec<Option<&DataType>> = operands.iter().map(Operand::get_type).collect();
        let Signature { function, parameter_types, result_type } = resolve_signature(name, &types)?;
        if name == "nullif" {
            let value = self.coerce(operands[0].clone(), &result_type, Coercion::Implicit)?;
            let arguments = self.coerce_arguments(operands, &parameter_types)?;
            let branches =
                vec![Expr::predicate(function, arguments), Expr::null(result_type.clone()), value];
            return Ok(Expr::call(Function::Case, branches, result_type));
        }
        let arguments = self.coerce_arguments(operands, &parameter_types)?;
        let call = build_call(function, arguments, result_type, &self.session_zone);
        Ok(negate_if(strip_negation(name).is_some(), call))
    }

    /// Builds `value operator ANY (array)`, or `ALL` if `is_all`.
    pub fn resolve_quantified(
        &self,
        operator: &str,
        is_all: bool,
        value: Operand,
        array: Operand,
    ) -> Result<Expr> {
        let signature =
            resolve_quantified_signature(operator, is_all, value.get_type(), array.get_type())?;
        let arguments = self.coerce_arguments(vec![value, array], &signature.parameter_types)?;
        Ok(negate_if(
            strip_negation(operator).is_some(),
            Expr::predicate(signature.function, arguments),
        ))
    }

    /// Omits casts that change no value, so that a compared or joined column stays a plain column.
    fn coerce_arguments(
        &self,
        operands: Vec<Operand>,
        parameter_types: &[DataType],
    ) -> Result<Vec<Expr>> {
        let coerce_argument = |(operand, target)| match operand {
            Operand::Typed(expr)
                if expr.as_literal().is_none()
                    && is_identity_cast(expr.get_type(), target)
                    && !is_zoned_cast(expr.get_type(), target, &self.session_zone) =>
            {
                Ok(expr)
            }
            _ => self.coerce(operand, target, Coercion::Implicit),
        };
        operands.into_iter().zip(parameter_types).map(coerce_argument).collect()
    }
}

/// Returns the types that [`Resolver::resolve_quantified`] selects.
pub fn resolve_quantified_signature(
    operator: &str,
    is_all: bool,
    value_type: Option<&DataType>,
    array_type: Option<&DataType>,
) -> Result<Signature> {
    let element_type = array_type.and_then(DataType::get_element_type);
    if let (Some(array_type), None) = (array_type, element_type) {
        let message = format!("ANY and ALL require an array, not type {array_type}");
        return Err(Error::new(SqlState::DATATYPE_MISMATCH, message));
    }
    let mut signature = resolve_signature(operator, &[value_type, element_type])?;
    let test = ElementTest::ALL.into_iter().find(|test| test.to_function() == signature.function);
    let test = test
        .ok_or_else(|| Error::unsupported(format_args!("operator {operator} with ANY or ALL")))?;
    let is_negated = strip_negation(operator).is_some();
    signature.function =
        if is_all == is_negated { Function::Any(test) } else { Function::All(test) };
    signature.parameter_types[1] = signature.parameter_types[1].to_array();
    Ok(signature)
}

/// Returns the types that [`Resolver::resolve_call`] selects. `None` in `types` is an unknown type.
pub fn resolve_signature(name: &str, types: &[Option<&DataType>]) -> Result<Signature> {
    if let Some(signature) = resolve_variadic(name, types)? {
        return Ok(signature);
    }
    if types.contains(&Some(&DataType::Oid)) {
        return resolve_with_oid(name, types);
    }
    let mut candidates: Vec<Candidate> = find_overloads(strip_negation(name).unwrap_or(name))
        .filter_map(|(function, overload)| Candidate::instantiate(function, overload, types))
        .collect();
    if candidates.is_empty() {
        return Err(Error::new(
            SqlState::UNDEFINED_FUNCTION,
            describe_failure(name, types, "does not exist"),
        ));
    }
    narrow_candidates(&mut candidates, types, is_operator(name));
    match <[Candidate; 1]>::try_from(candidates) {
        Ok([candidate]) => Ok(candidate.signature),
        Err(_) => Err(Error::new(
            SqlState::AMBIGUOUS_FUNCTION,
            describe_failure(name, types, "is not unique"),
        )),
    }
}

/// An `oid` selects the overload of a `BIGINT`, but an integer that is compared with it becomes an `oid`.
fn resolve_with_oid(name: &str, types: &[Option<&DataType>]) -> Result<Signature> {
    let widened = types.iter().map(|&data_type| match data_type {
        Some(DataType::Oid) => Some(&DataType::BigInt),
        _ => data_type,
    });
    let mut signature = resolve_signature(name, &Vec::from_iter(widened))?;
    let convert = |data_type: &mut DataType| match data_type {
        DataType::BigInt => *data_type = DataType::Oid,
        DataType::Array(element_type) if **element_type == DataType::BigInt => {
            **element_type = DataType::Oid
        }
        _ => {}
    };
    use ArrayFunction::{Append, Position, Positions, Prepend, Remove, Replace};
    if signature.function.is_comparison()
        || matches!(
            signature.function,
            Function::IsNotDistinctFrom
                | Function::Array(Append | Prepend | Position | Positions | Remove | Replace)
        )
    {
        signature.parameter_types.iter_mut().chain([&mut signature.result_type]).for_each(convert);
    }
    Ok(signature)
}

fn is_operator(name: &str) -> bool {
    !name.starts_with(char::is_alphabetic) || name == "is not distinct from"
}

/// Maps `!~`, `!~*`, `!~~` and `!~~*` to the operators that they negate.
fn strip_negation(name: &str) -> Option<&str> {
    name.strip_prefix('!').filter(|operator| operator.starts_with('~'))
}

fn negate_if(is_negated: bool, expr: Expr) -> Expr {
    if is_negated { Expr::predicate(Function::Not, vec![expr]) } else { expr }
}

/// Resolves the constructs that accept any number or any types of arguments.
fn resolve_variadic(name: &str, types: &[Option<&DataType>]) -> Result<Option<Signature>> {
    let with_uniform_type = |function, parameter_type, result_type| Signature {
        function,
        parameter_types: vec![parameter_type; types.len()],
        result_type,
    };
    let with_own_types = |function, result_type| {
        let parameter_types =
            types.iter().map(|data_type| data_type.cloned().unwrap_or(DataType::Text)).collect();
        Signature { function, parameter_types, result_type }
    };
    let find_common = || find_common_type(&name.to_uppercase(), types.iter().copied());
    let with_common_type =
        |function| find_common().map(|common| with_uniform_type(function, common.clone(), common));
    let starts_with_text = types.first().is_some_and(|first| first.is_none_or(DataType::is_text));
    Ok(Some(match (name, types.len()) {
        ("and", 2..) => with_uniform_type(Function::And, DataType::Boolean, DataType::Boolean),
        ("or", 2..) => with_uniform_type(Function::Or, DataType::Boolean, DataType::Boolean),
        ("not", 1) => with_uniform_type(Function::Not, DataType::Boolean, DataType::Boolean),
        ("is null", 1) => with_own_types(Function::IsNull, DataType::Boolean),
        ("is not null", 1) => with_own_types(Function::IsNotNull, DataType::Boolean),
        ("in", 2) => resolve_signature("=", types)?,
        ("in", 3..) => {
            let common = find_common()
                .map_err(|error| Error::new(SqlState::UNDEFINED_FUNCTION, error.message))?;
            with_uniform_type(Function::InList, common, DataType::Boolean)
        }
        ("nullif", 2) => {
            let equality = resolve_signature("=", types)?;
            // PostgreSQL compares two integer or two datetime types without a cast.
            let result_type = match (types[0], &equality.parameter_types[0]) {
                (Some(first), compared) if compared.is_integer() || compared.is_datetime() => {
                    first.clone()
                }
                (Some(first), compared) if first.strip_modifiers() == *compared => first.clone(),
                (_, compared) => compared.clone(),
            };
            Signature { result_type, ..equality }
        }
        ("coalesce", 1..) => with_common_type(Function::Coalesce)?,
        ("greatest", 1..) => with_common_type(Function::Greatest)?,
        ("least", 1..) => with_common_type(Function::Least)?,
        ("array", _) => match find_common()? {
            DataType::Array(_) => return Err(Error::unsupported("a multidimensional array")),
            common => with_uniform_type(
                Function::Array(ArrayFunction::Construct),
                common.clone(),
                common.to_array(),
            ),
        },
        ("cutwise_row_hash", 1..) => with_own_types(Function::RowHash, DataType::BigInt),
        ("concat", 1..) => with_own_types(Function::Text(TextFunction::Concat), DataType::Text),
        ("concat_ws", 2..) if starts_with_text => {
            with_own_types(Function::Text(TextFunction::ConcatWithSeparator), DataType::Text)
        }
        ("format", 1..) if starts_with_text => {
            with_own_types(Function::Text(TextFunction::Format), DataType::Text)
        }
        (_, 1) => return Ok(resolve_cast_function(name, types[0])),
        _ => return Ok(None),
    }))
}

/// Resolves a cast that is written as a call, such as `date(measured_at)`.
fn resolve_cast_function(name: &str, source: Option<&DataType>) -> Option<Signature> {
    let result_type = match name {
        "bool" => DataType::Boolean,
        "int2" => DataType::SmallInt,
        "int4" => DataType::Integer,
        "int8" => DataType::BigInt,
        "float4" => DataType::Real,
        "float8" => DataType::Double,
        "text" => DataType::Text,
        "date" => DataType::Date,
        "timestamptz" => DataType::TimestampTz,
        _ => return None,
    };
    let source = source.unwrap_or(&result_type).clone();
    can_coerce(&source, &result_type, Coercion::Explicit).then(|| Signature {
        function: Function::Cast,
        parameter_types: vec![source],
        result_type,
    })
}

struct Candidate {
    signature: Signature,
    patterns: &'static [TypePattern],
}

impl Candidate {
    /// Returns `None` unless every argument converts implicitly to its parameter.
    fn instantiate(
        function: Function,
        (patterns, result): Overload,
        types: &[Option<&DataType>],
    ) -> Option<Self> {
        if patterns.len() != types.len() {
            return None;
        }
        let instantiate_pattern =
            |pattern: TypePattern, argument_type: Option<&DataType>| match pattern {
                TypePattern::Element => find_element_type(patterns, types),
                TypePattern::Array => Some(find_element_type(patterns, types)?.to_array()),
                TypePattern::Scalar => argument_type
                    .filter(|data_type| data_type.get_element_type().is_none())
                    .cloned(),
                _ => pattern.to_concrete_type(),
            };
        let instantiate_parameter = |(&pattern, &source): (&TypePattern, &Option<&DataType>)| {
            instantiate_pattern(pattern, source).filter(|target| {
                source.is_none_or(|source| can_coerce(source, target, Coercion::Implicit))
            })
        };
        let parameter_types =
            patterns.iter().zip(types).map(instantiate_parameter).collect::<Option<_>>()?;
        let result_type = instantiate_pattern(result, None)?;
        Some(Self { signature: Signature { function, parameter_types, result_type }, patterns })
    }

    /// Counts the arguments of known type that satisfy `test` with their concrete parameter type.
    fn count_matches(
        &self,
        types: &[Option<&DataType>],
        test: impl Fn(DataType, DataType) -> bool,
    ) -> usize {
        let pairs = types
            .iter()
            .zip(self.patterns)
            .filter_map(|(data_type, pattern)| data_type.zip(pattern.to_concrete_type()));
        pairs
            .map(|(argument, parameter)| usize::from(test(argument.strip_modifiers(), parameter)))
            .sum()
    }
}

fn find_element_type(patterns: &[TypePattern], types: &[Option<&DataType>]) -> Option<DataType> {
    let element_types: Vec<&DataType> = (patterns.iter().zip(types))
        .filter_map(|(pattern, &data_type)| match pattern {
            TypePattern::Element => data_type,
            TypePattern::Array => data_type?.get_element_type(),
            _ => None,
        })
        .collect();
    let common = find_common_type("array", element_types.iter().copied().map(Some)).ok()?;
    (!element_types.is_empty() && common.get_element_type().is_none())
        .then(|| common.strip_modifiers())
}

fn narrow_candidates(
    candidates: &mut Vec<Candidate>,
    types: &[Option<&DataType>],
    is_operator: bool,
) {
    if is_operator && let [Some(known), None] | [None, Some(known)] = types {
        let known = known.strip_modifiers();
        keep_best(candidates, |candidate| {
            candidate.signature.parameter_types.iter().all(|parameter| *parameter == known)
        });
    }
    keep_best(candidates, |candidate| {
        candidate.count_matches(types, |argument, parameter| argument == parameter)
    });
    keep_best(candidates, |candidate| {
        candidate.count_matches(types, |argument, parameter| {
            argument == parameter || is_preferred_type(&parameter)
        })
    });
    for index in (0..types.len()).filter(|&index| types[index].is_none()) {
        let get_parameter_category = |candidate: &Candidate| {
            candidate.patterns[index].to_concrete_type().as_ref().map(get_category)
        };
        keep_best(candidates, |candidate| {
            get_parameter_category(candidate) == Some(Category::String)
        });
        let category = get_parameter_category(&candidates[0]);
        if candidates.iter().all(|candidate| get_parameter_category(candidate) == category) {
            keep_best(candidates, |candidate| {
                is_preferred_type(&candidate.signature.parameter_types[index])
            });
        }
    }
    let mut known_types = types.iter().flatten().map(|data_type| data_type.strip_modifiers());
    if let Some(known) = known_types.next()
        && known_types.all(|other| other == known)
    {
        keep_best(candidates, |candidate| {
            candidate
                .signature
                .parameter_types
                .iter()
                .all(|parameter| can_coerce(&known, parameter, Coercion::Implicit))
        });
    }
}

fn keep_best<S: Ord>(candidates: &mut Vec<Candidate>, compute_score: impl Fn(&Candidate) -> S) {
    let best_score = candidates.iter().map(&compute_score).max();
    candidates.retain(|candidate| Some(compute_score(candidate)) == best_score);
}

fn describe_failure(name: &str, types: &[Option<&DataType>], problem: &str) -> String {
    let format_type = |data_type: &Option<&DataType>| {
        data_type.map_or("unknown".into(), |data_type| data_type.strip_modifiers().to_string())
    };
    match &types.iter().map(format_type).collect::<Vec<String>>()[..] {
        [left, right] if is_operator(name) => format!("operator {problem}: {left} {name} {right}"),
        [operand] if is_operator(name) => format!("operator {problem}: {name} {operand}"),
        type_names => format!("function {name}({}) {problem}", type_names.join(", ")),
    }
}
