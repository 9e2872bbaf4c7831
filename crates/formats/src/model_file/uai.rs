//! The format of the UAI inference competitions. Variable `i` gets the name `v{i}`.

use cutwise_types::Result;

use super::tokens::Tokens;
use super::{DenseFactor, count_joint_states};

pub fn parse_factors(tokens: &mut Tokens) -> Result<Vec<DenseFactor>> {
    if !tokens.consume_token("BAYES") {
        tokens.expect_token("MARKOV")?;
    }
    let mut state_counts = Vec::new();
    for _ in 0..tokens.read_count()? {
        let parse = |token: &str| token.parse().ok().filter(|&count: &usize| count > 0);
        state_counts.push(tokens.read_value("a positive number of states", parse)?);
    }
    let parse_variable = |token: &str| {
        let index: usize = token.parse().ok()?;
        Some((format!("v{index}"), *state_counts.get(index)?))
    };
    let mut factors = Vec::new();
    for _ in 0..tokens.read_count()? {
        let variables = (0..tokens.read_count()?)
            .map(|_| tokens.read_value("a variable index", parse_variable));
        factors.push(DenseFactor {
            variables: variables.collect::<Result<_>>()?,
            weights: Vec::new(),
        });
    }
    for factor in &mut factors {
        let (count, expected_count) = (tokens.read_count()?, count_joint_states(&factor.variables));
        if count != expected_count {
            return Err(tokens.create_error(format_args!(
                "a factor with {expected_count} joint states has {count} weights"
            )));
        }
        factor.weights = tokens.read_weights(count)?;
    }
    match tokens.read_token() {
        Some(token) => {
            Err(tokens.create_error(format_args!("\"{token}\" follows the last factor")))
        }
        None => Ok(factors),
    }
}
