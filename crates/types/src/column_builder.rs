//! Builds a column in its fastest representation, from values or from other columns.

use std::borrow::Borrow;
use std::sync::Arc;

use foldhash::HashMap;

use crate::{Column, ColumnData, NULL_INDEX, Text, Value};

impl FromIterator<Value> for Column {
    fn from_iter<I: IntoIterator<Item = Value>>(values: I) -> Self {
        Self::from_values(values)
    }
}

impl Column {
    pub fn from_values(values: impl IntoIterator<Item = Value>) -> Self {
        let values: Vec<Value> = values.into_iter().collect();
        let nulls = values.iter().map(Value::is_null).collect();
        Self::new(pack_values(&values).unwrap_or(ColumnData::Generic(values)), Some(nulls))
    }

    /// Concatenates columns of one type, which may differ in representation.
    pub fn concatenate<C: Borrow<Self>>(columns: &[C]) -> Self {
        let columns: Vec<&Self> =
            columns.iter().map(Borrow::borrow).filter(|column| !column.is_empty()).collect();
        if let [column] = columns[..] {
            return column.clone();
        }
        let Some(data) = concatenate_data(&columns) else {
            return columns.iter().flat_map(|column| column.iter()).collect();
        };
        let nulls = columns.iter().any(|column| column.nulls.is_some()).then(|| {
            let mut nulls = Vec::new();
            for column in &columns {
                match &column.nulls {
                    Some(column_nulls) => nulls.extend_from_slice(column_nulls),
                    None => nulls.resize(nulls.len() + column.len(), false),
                }
            }
            nulls
        });
        Self { data, nulls }
    }
}

fn pack_values(values: &[Value]) -> Option<ColumnData> {
    Some(match values.iter().find(|value| !value.is_null())? {
        Value::Boolean(_) => ColumnData::Boolean(unwrap_values(values, Value::as_boolean)?),
        Value::Integer(_) => ColumnData::Integer(unwrap_values(values, Value::as_integer)?),
        Value::Float(_) => ColumnData::Float(unwrap_values(values, Value::as_float)?),
        Value::Numeric(first) => {
            let mantissas = unwrap_values(values, |value| {
                let numeric = value.as_numeric().filter(|numeric| numeric.scale == first.scale)?;
                i64::try_from(&numeric.mantissa).ok()
            })?;
            ColumnData::Decimal { scale: first.scale, mantissas }
        }
        Value::Text(_) => {
            let mut builder = DictionaryBuilder::default();
            let codes = unwrap_values(values, |value| match value {
                Value::Text(text) => Some(builder.intern_text(text)),
                _ => None,
            })?;
            ColumnData::Text { dictionary: Arc::new(builder.entries), codes }
        }
        Value::Interval(_) => [true, false].into_iter().find_map(|has_days| {
            let lengths = unwrap_values(values, |value| value.as_interval()?.to_length(has_days))?;
            Some(ColumnData::Interval { has_days, lengths })
        })?,
        _ => return None,
    })
}

/// Returns `None` if `unwrap` does for any non-NULL value.
fn unwrap_values<'a, T: Default>(
    values: &'a [Value],
    mut unwrap: impl FnMut(&'a Value) -> Option<T>,
) -> Option<Vec<T>> {
    let mut rows = Vec::with_capacity(values.len());
    for value in values {
        rows.push(if value.is_null() { T::default() } else { unwrap(value)? });
    }
    Some(rows)
}

/// Returns `None` unless the columns that have a non-NULL row share one representation.
fn concatenate_data(columns: &[&Column]) -> Option<ColumnData> {
    macro_rules! concatenate {
        ($pattern:pat $(if $guard:expr)? => $rows:ident) => {
            concatenate_rows(columns, |data, output| match data {
                $pattern $(if $guard)? => {
                    output.extend_from_slice($rows);
                    true
                }
                _ => false,
            })?
        };
    }
    let mut representations = columns.iter().map(|column| &column.data);
    Some(match representations.find(|data| !matches!(data, ColumnData::Generic(_)))? {
        ColumnData::Boolean(_) => {
            ColumnData::Boolean(concatenate!(ColumnData::Boolean(rows) => rows))
        }
        ColumnData::Integer(_) => {
            ColumnData::Integer(concatenate!(ColumnData::Integer(rows) => rows))
        }
        ColumnData::Float(_) => ColumnData::Float(concatenate!(ColumnData::Float(rows) => rows)),
        ColumnData::Decimal { scale: first_scale, .. } => ColumnData::Decimal {
            scale: *first_scale,
            mantissas: concatenate!(
                ColumnData::Decimal { scale, mantissas } if scale == first_scale => mantissas
            ),
        },
        ColumnData::Text { dictionary, .. } => concatenate_text(columns, dictionary)?,
        ColumnData::Interval { has_days: first_has_days, .. } => ColumnData::Interval {
            has_days: *first_has_days,
            lengths: concatenate!(
                ColumnData::Interval { has_days, lengths } if has_days == first_has_days => lengths
            ),
        },
        ColumnData::Generic(_) | ColumnData::Array { .. } | ColumnData::FloatTerms(_) => {
            return None;
        }
    })
}

/// `append` returns whether it appended the rows.
fn concatenate_rows<'a, T: Default + Clone>(
    columns: &[&'a Column],
    mut append: impl FnMut(&'a ColumnData, &mut Vec<T>) -> bool,
) -> Option<Vec<T>> {
    let mut output = Vec::with_capacity(columns.iter().map(|column| column.len()).sum());
    for column in columns {
        if !append(&column.data, &mut output) {
            if column.count_nulls() < column.len() {
                return None;
            }
            output.resize(output.len() + column.len(), T::default());
        }
    }
    Some(output)
}

/// Once this many texts have hardly repeated, those of small dictionaries are appended unhashed.
const MAX_INTERNED_COUNT: usize = 1 << 15;

fn concatenate_text(columns: &[&Column], first: &Arc<Vec<Text>>) -> Option<ColumnData> {
    let is_shared = columns.iter().all(|column| match &column.data {
        ColumnData::Text { dictionary, .. } => Arc::ptr_eq(dictionary, first),
        _ => true,
    });
    let mut builder = DictionaryBuilder::default();
    let mut translations =
        if is_shared { HashMap::default() } else { create_translations(columns) };
    let codes = concatenate_rows(columns, |data, output| {
        let ColumnData::Text { dictionary, codes } = data else { return false };
        if is_shared {
            output.extend_from_slice(codes);
        } else if dictionary.len() < codes.len() {
            let new_codes: Vec<u32> =
                dictionary.iter().map(|text| builder.intern_text(text)).collect();
            output.extend(codes.iter().map(|&code| new_codes[code as usize]));
        } else if dictionary.len() < MAX_INTERNED_COUNT
            && builder.entries.len() > MAX_INTERNED_COUNT.max(output.len() / 2)
        {
            output.extend((builder.entries.len() as u32..).take(codes.len()));
            builder.entries.extend(codes.iter().map(|&code| dictionary[code as usize].clone()));
        } else if let Some(new_codes) = translations.get_mut(&Arc::as_ptr(dictionary)) {
            let first_new_code = builder.entries.len();
            let mut used_codes = Vec::new();
            output.extend(codes.iter().map(|&code| {
                if new_codes[code as usize] == NULL_INDEX {
                    new_codes[code as usize] = (first_new_code + used_codes.len()) as u32;
                    used_codes.push(code);
                }
                new_codes[code as usize]
            }));
            builder
                .entries
                .extend(used_codes.iter().map(|&code| dictionary[code as usize].clone()));
        } else {
            output
                .extend(codes.iter().map(|&code| builder.intern_text(&dictionary[code as usize])));
        }
        true
    })?;
    let dictionary = if is_shared { first.clone() } else { Arc::new(builder.entries) };
    Some(ColumnData::Text { dictionary, codes })
}

/// Returns an empty table of new codes for each large dictionary whose rows repay one. Its used
/// entries are then copied without hashing.
fn create_translations(columns: &[&Column]) -> HashMap<*const Vec<Text>, Vec<u32>> {
    const MAX_ENTRIES_PER_ROW: usize = 16;
    let mut counts = HashMap::default();
    for column in columns {
        if let ColumnData::Text { dictionary, codes } = &column.data
            && dictionary.len() >= MAX_INTERNED_COUNT
        {
            counts.entry(Arc::as_ptr(dictionary)).or_insert((dictionary.len(), 0)).1 += codes.len();
        }
    }
    // Texts that repeat often are still interned, because other dictionaries probably have them too.
    counts.retain(|_, &mut (entry_count, row_count)| {
        (row_count / 4..MAX_ENTRIES_PER_ROW * row_count).contains(&entry_count)
    });
    counts.into_iter().map(|(address, counts)| (address, vec![NULL_INDEX; counts.0])).collect()
}

#[derive(Default)]
struct DictionaryBuilder<'a> {
    codes: HashMap<&'a str, u32>,
    entries: Vec<Text>,
}

impl<'a> DictionaryBuilder<'a> {
    fn intern_text(&mut self, text: &'a Text) -> u32 {
        *self.codes.entry(text).or_insert_with(|| {
            self.entries.push(text.clone());
            self.entries.len() as u32 - 1
        })
    }
}
