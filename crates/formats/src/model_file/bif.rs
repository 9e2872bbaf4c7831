//! The Bayesian Interchange Format. A state is the index of its name in the variable's declaration.

use std::collections::BTreeMap;

use cutwise_types::Result;

use super::tokens::Tokens;
use super::{DenseFactor, count_joint_states};

/// Bounds what a `default` row expands to. Inference accepts no larger table.
const MAX_ENTRY_COUNT: usize = 1 << 23;

/// The state names of each variable.
type Domains<'a> = BTreeMap<&'a str, Vec<&'a str>>;

pub fn parse_factors(tokens: &mut Tokens) -> Result<Vec<DenseFactor>> {
    let (mut domains, mut factors) = (Domains::new(), Vec::new());
    tokens.expect_token("network")?;
    tokens.read_until("}")?;
    while tokens.clone().read_token().is_some() {
        if tokens.consume_token("variable") {
            domains.insert(tokens.read_value("a name", Some)?, parse_states(tokens)?);
        } else {
            tokens.expect_token("probability")?;
            factors.push(parse_distribution(tokens, &domains)?);
        }
    }
    if factors.len() != domains.len() {
        let (variable_count, block_count) = (domains.len(), factors.len());
        return Err(tokens.create_error(format_args!(
            "{variable_count} variables have {block_count} probability blocks"
        )));
    }
    Ok(factors)
}

fn skip_properties(tokens: &mut Tokens) -> Result<()> {
    while tokens.consume_token("property") {
        tokens.read_until(";")?;
    }
    Ok(())
}

fn parse_states<'a>(tokens: &mut Tokens<'a>) -> Result<Vec<&'a str>> {
    tokens.expect_token("{")?;
    skip_properties(tokens)?;
    ["type", "discrete", "["].into_iter().try_for_each(|token| tokens.expect_token(token))?;
    let state_count = tokens.read_count()?;
    ["]", "{"].into_iter().try_for_each(|token| tokens.expect_token(token))?;
    let states = tokens.read_until("}")?;
    if states.len() != state_count.max(1) {
        return Err(tokens.create_error(format_args!(
            "a variable with {state_count} states names {}",
            states.len()
        )));
    }
    tokens.read_until("}")?;
    Ok(states)
}

fn parse_distribution(tokens: &mut Tokens, domains: &Domains) -> Result<DenseFactor> {
    tokens.expect_token("(")?;
    let mut variables = Vec::new();
    while variables.is_empty() || !tokens.consume_token(")") {
        variables.push(tokens.read_value("a declared variable", |name| {
            Some((name.to_owned(), domains.get(name)?.len()))
        })?);
        tokens.consume_token("|");
    }
    tokens.expect_token("{")?;
    skip_properties(tokens)?;
    if tokens.consume_token("table") {
        let weights = tokens.read_weights(count_joint_states(&variables))?;
        tokens.expect_token(";")?;
        skip_properties(tokens)?;
        tokens.expect_token("}")?;
        return Ok(DenseFactor { variables, weights });
    }

    // Each row has the weights of the first variable's states, for one joint state of the others.
    let ((name, state_count), parents) = (&variables[0], &variables[1..]);
    let (mut rows, mut default_row) = (BTreeMap::new(), None);
    while !tokens.consume_token("}") {
        if tokens.consume_token("default") {
            default_row = Some(tokens.read_weights(*state_count)?);
        } else {
            tokens.expect_token("(")?;
            let mut row_index: usize = 0;
            for (parent, count) in parents {
                let find_state =
                    |token| domains[&**parent].iter().position(|&state| state == token);
                let state = tokens.read_value(&format!("a state of {parent}"), find_state)?;
                row_index = row_index.saturating_mul(*count).saturating_add(state);
            }
            tokens.expect_token(")")?;
            if rows.insert(row_index, tokens.read_weights(*state_count)?).is_some() {
                return Err(
                    tokens.create_error(format_args!("{name} has two rows for the same states"))
                );
            }
        }
        tokens.expect_token(";")?;
        skip_properties(tokens)?;
    }
    if count_joint_states(&variables) > MAX_ENTRY_COUNT {
        return Err(tokens
            .create_error(format_args!("{name} exceeds the limit of {MAX_ENTRY_COUNT} weights")));
    }
    let mut weights = Vec::new();
    for row_index in 0..count_joint_states(parents) {
        let row = rows.get(&row_index).or(default_row.as_ref());
        weights.extend(row.ok_or_else(|| {
            tokens.create_error(format_args!("{name} lacks a row for some states of its parents"))
        })?);
    }
    variables.rotate_left(1);
    Ok(DenseFactor { variables, weights })
}
