//! Inference over a factor model.

use cutwise_expression::Field;
use cutwise_types::{DataType, Error, Result, TableSchema, Value};
use serde::de::{MapAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize};

use crate::{Plan, Scan};

/// The table functions `marginals` and `most_probable_states`. In a distributed plan, its rows and
/// those of its children are on the coordinator.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Marginals {
    pub factors: FactorSource,
    /// Whether only the joint state of greatest weight is output.
    pub is_max_product: bool,
    pub arguments: InferenceArguments,
    /// Outputs one row for [`InferenceArguments::parse`], which replaces `arguments`.
    pub argument_plan: Option<Plan>,
    /// The output: `variable`, `state` and `probability`.
    pub fields: Vec<Field>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum FactorSource {
    /// The factors stay on their homes.
    Stored {
        /// Reads the columns of [`Marginals::list_model_columns`], in that order.
        scan: Scan,
        changes: Option<FactorChanges>,
    },
    /// A child that outputs the model columns and a text, which with `factor_id` identifies a factor.
    Computed(Plan),
}

/// How a view differs from the stored model.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct FactorChanges {
    pub view_name: String,
    /// Runs on each home by itself. For each row that differs, it outputs the model columns, the row
    /// id, and whether the view has the row.
    pub plan: Plan,
    /// Each valid row that differs satisfies this.
    pub filter: FactorFilter,
}

/// A condition on the `factor_id` and the `variables` of a row.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum FactorFilter {
    HasId(i64),
    HasVariable(String),
    /// True if it is empty.
    All(Vec<Self>),
    Any(Vec<Self>),
}

impl FactorFilter {
    pub const TRUE: Self = Self::All(Vec::new());

    pub fn matches_factor(&self, factor_id: i64, names: &[&str]) -> bool {
        let matches = |filter: &Self| filter.matches_factor(factor_id, names);
        match self {
            Self::HasId(id) => *id == factor_id,
            Self::HasVariable(name) => names.contains(&name.as_str()),
            Self::All(filters) => filters.iter().all(matches),
            Self::Any(filters) => filters.iter().any(matches),
        }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct InferenceArguments {
    /// `None` for all variables.
    pub variables: Option<Vec<String>>,
    pub evidence: Vec<(String, i32)>,
}

impl InferenceArguments {
    /// `variables` is a text array, and `evidence` the text of a JSON object. Either may be NULL.
    pub fn parse(variables: &Value, evidence: &Value) -> Result<Self> {
        let list_names = |elements: &[Value]| {
            let names = elements.iter().map(|element| element.as_text().map(String::from));
            names
                .collect::<Option<_>>()
                .ok_or_else(|| Error::invalid_parameter("a query variable of marginals is NULL"))
        };
        let mut reader = serde_json::Deserializer::from_str(evidence.as_text().unwrap_or("{}"));
        let evidence =
            reader.deserialize_map(EvidenceVisitor).and_then(|list| reader.end().map(|()| list));
        let evidence = evidence.map_err(|error| {
            Error::invalid_parameter(format!(
                "evidence must be a JSON object that maps variables to integer states: {error}"
            ))
        })?;
        Ok(Self { variables: variables.as_array().map(list_names).transpose()?, evidence })
    }
}

/// Keeps both of two contradicting observations, so that the outcome does not depend on their order.
struct EvidenceVisitor;

impl<'de> Visitor<'de> for EvidenceVisitor {
    type Value = Vec<(String, i32)>;

    fn expecting(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        formatter.write_str("a map")
    }

    fn visit_map<A: MapAccess<'de>>(self, mut map: A) -> Result<Self::Value, A::Error> {
        let observations = std::iter::from_fn(|| map.next_entry().transpose());
        Ok(Vec::from_iter(observations.collect::<Result<std::collections::BTreeSet<_>, _>>()?))
    }
}

impl Marginals {
    pub fn get_scan(&self) -> Option<&Scan> {
        match &self.factors {
            FactorSource::Stored { scan, .. } => Some(scan),
            FactorSource::Computed(_) => None,
        }
    }

    /// Returns the indexes of [`Self::list_model_columns`], if the table is a factor model.
    pub fn find_model_columns(schema: &TableSchema) -> Option<[usize; 4]> {
        let indexes = Self::list_model_columns().into_iter().filter_map(|(name, data_type)| {
            schema.columns.iter().position(|column| {
                column.name == name
                    && cutwise_expression::is_identity_cast(&column.data_type, &data_type)
            })
        });
        indexes.collect::<Vec<_>>().try_into().ok()
    }

    pub fn list_model_columns() -> [(&'static str, DataType); 4] {
        [
            ("factor_id", DataType::BigInt),
            ("variables", DataType::Text.to_array()),
            ("states", DataType::Integer.to_array()),
            ("weight", DataType::Double),
        ]
    }
}
