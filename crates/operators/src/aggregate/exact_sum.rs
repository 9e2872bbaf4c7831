//! The sum of any number of values, without rounding or overflow.

use cutwise_types::{DataType, Error, ExactFloat, Interval, Numeric, Result, Value};

#[derive(Clone, Default)]
pub(crate) enum ExactSum {
    #[default]
    Empty,
    Numeric(Numeric),
    Float(ExactFloat),
    /// Months, days and microseconds.
    Interval(Box<[i128; 3]>),
}

impl ExactSum {
    pub fn from_value(value: Value) -> Result<Self> {
        Ok(match value {
            Value::Null => Self::Empty,
            Value::Integer(value) => Self::Numeric(value.into()),
            Value::Numeric(value) => Self::Numeric(value),
            Value::Float(value) => Self::Float(value.into()),
            Value::ExactFloat(value) => Self::Float(value),
            Value::Interval(Interval { months, days, microseconds }) => {
                Self::Interval(Box::new([months.into(), days.into(), microseconds.into()]))
            }
            _ => return Err(Error::internal(format!("cannot sum {value:?}"))),
        })
    }

    pub fn merge(&mut self, other: &Self) -> Result<()> {
        match (&mut *self, other) {
            (_, Self::Empty) => {}
            (Self::Empty, _) => self.clone_from(other),
            (Self::Numeric(sum), Self::Numeric(addend)) => *sum = &*sum + addend,
            (Self::Float(sum), Self::Float(addend)) => *sum = &*sum + addend,
            (Self::Interval(sums), Self::Interval(addends)) => {
                sums.iter_mut().zip(**addends).for_each(|(sum, addend)| *sum += addend);
            }
            _ => return Err(Error::internal("the arguments of a sum differ in type")),
        }
        Ok(())
    }

    #[inline]
    pub fn into_value(self, data_type: &DataType) -> Result<Value> {
        Ok(match self {
            Self::Empty => Value::Null,
            Self::Numeric(sum) if data_type.is_integer() => {
                let sum = sum.to_i64().filter(|sum| data_type.get_integer_range().contains(sum));
                Value::Integer(sum.ok_or_else(|| Error::out_of_range(data_type))?)
            }
            Self::Numeric(sum) if matches!(data_type, DataType::Numeric(_)) => {
                Value::Numeric(sum.check_limits()?)
            }
            Self::Float(sum) if *data_type == DataType::ExactFloat => Value::ExactFloat(sum),
            Self::Interval(sums) => {
                Value::Interval(Interval::from_wide_fields(sums[0], sums[1], sums[2])?)
            }
            _ => return Err(Error::internal(format!("this sum cannot have type {data_type}"))),
        })
    }
}
