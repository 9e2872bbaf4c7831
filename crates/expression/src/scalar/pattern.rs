//! The functions that match text against a pattern.

use std::cell::RefCell;
use std::rc::Rc;
use std::sync::Arc;

use cutwise_types::{Error, Result, SqlState, Value};
use foldhash::HashMap;

use super::Call;
use super::like::LikePattern;
use super::regex::Regex;
use super::regex_groups::Match;
use super::text::{check_text_length, reserve_text};
use crate::PatternFunction::{self, *};
use crate::memoize::get_evaluation_state;
use crate::resources::record_work;

const MAX_CACHED_PATTERNS: usize = 32;
const MAX_CACHED_PATTERN_BYTES: usize = 4096;

/// The function, the pattern, and its escape or flags.
type PatternKey = (PatternFunction, Arc<str>, Option<Value>);

#[derive(Default)]
pub struct PatternCache(RefCell<HashMap<PatternKey, Rc<Matcher>>>);

enum Matcher {
    Like(LikePattern),
    Regex(Box<Regex>),
}

/// Applies a function with a Boolean result to each of `texts`, with the arguments `others`.
pub fn match_texts(
    function: PatternFunction,
    call: &Call<'_>,
    texts: &[&str],
    others: &[Value],
) -> Result<Vec<bool>> {
    let (matcher, mut results) = (get_matcher(function, call, others)?, vec![false; texts.len()]);
    let mut lowercase = String::new();
    for (result, text) in results.iter_mut().zip(texts) {
        *result = match &*matcher {
            Matcher::Like(pattern) if function == Like => pattern.is_match(text)?,
            Matcher::Like(pattern) => {
                lowercase.clear();
                lowercase.push_str(text);
                lowercase.make_ascii_lowercase();
                pattern.is_match(&lowercase)?
            }
            Matcher::Regex(regex) => regex.is_match(text)?,
        };
    }
    Ok(results)
}

/// `arguments` are those after the text.
fn get_matcher(
    function: PatternFunction,
    call: &Call<'_>,
    arguments: &[Value],
) -> Result<Rc<Matcher>> {
    let [Value::Text(pattern), others @ ..] = arguments else {
        return Err(call.create_mismatch_error(arguments));
    };
    let option_value = others.get(usize::from(function == RegexReplace));
    let option = option_value.and_then(Value::as_text);
    let state = get_evaluation_state();
    let mut matchers = state.patterns.0.borrow_mut();
    let key = (function, pattern.clone(), option_value.cloned());
    if let Some(matcher) = matchers.get(&key) {
        return Ok(matcher.clone());
    }
    if matchers.len() == MAX_CACHED_PATTERNS || pattern.len() > MAX_CACHED_PATTERN_BYTES {
        matchers.clear();
    }
    let matcher = Rc::new(compile_matcher(function, pattern, option)?);
    matchers.insert(key, matcher.clone());
    Ok(matcher)
}

pub fn apply_pattern(
    function: PatternFunction,
    call: &Call<'_>,
    values: &[Value],
) -> Result<Value> {
    let [Value::Text(text), _, others @ ..] = values else {
        return Err(call.create_mismatch_error(values));
    };
    let matcher = get_matcher(function, call, &values[1..])?;
    let Matcher::Regex(regex) = &*matcher else {
        return Ok(Value::Boolean(match_texts(function, call, &[text], &values[1..])?[0]));
    };
    let option = others.get(1).and_then(Value::as_text);
    let find_groups = || {
        Ok::<_, Error>(regex.find_matches(text, 1)?.first().map(|found| get_groups(text, found)))
    };
    Ok(match function {
        RegexSubstring => find_groups()?.map_or(Value::Null, |mut groups| groups.swap_remove(0)),
        RegexWholeMatch => {
            regex.find_matches(text, 1)?.pop().map_or(Value::Null, |found| text[found.range].into())
        }
        RegexMatch => find_groups()?.map_or(Value::Null, |groups| Value::Array(groups.into())),
        RegexCount => Value::Integer(regex.find_matches(text, usize::MAX)?.len() as i64),
        RegexSplit => split_at_matches(text, &regex.find_matches(text, usize::MAX)?),
        RegexReplace => {
            let max_count =
                if option.is_some_and(|flags| flags.contains('g')) { usize::MAX } else { 1 };
            let replacement = others.first().and_then(Value::as_text).unwrap_or_default();
            replace_matches(text, &regex.find_matches(text, max_count)?, replacement)?.into()
        }
        _ => Value::Boolean(regex.is_match(text)?),
    })
}

fn compile_matcher(
    function: PatternFunction,
    pattern: &str,
    option: Option<&str>,
) -> Result<Matcher> {
    match function {
        Like | LikeIgnoringCase => {
            LikePattern::parse(pattern, parse_escape(option)?, function != Like).map(Matcher::Like)
        }
        SimilarTo => {
            Regex::compile_similar(pattern, parse_escape(option)?).map(Box::new).map(Matcher::Regex)
        }
        RegexSubstring if option.is_some() => Err(Error::unsupported("SUBSTRING with SIMILAR")),
        _ => {
            let mut ignores_case = function == RegexLikeIgnoringCase;
            for flag in option.unwrap_or_default().chars() {
                match flag {
                    'i' | 'c' => ignores_case = flag == 'i',
                    'g' if function == RegexReplace => {}
                    _ => {
                        return Err(Error::unsupported(format_args!(
                            "the regular expression flag \"{flag}\" in this function"
                        )));
                    }
                }
            }
            Regex::compile(pattern, ignores_case).map(Box::new).map(Matcher::Regex)
        }
    }
}

fn parse_escape(option: Option<&str>) -> Result<Option<char>> {
    let escape = option.unwrap_or("\\");
    if escape.chars().count() > 1 {
        return Err(Error::new(
            SqlState::INVALID_ESCAPE_SEQUENCE,
            format!("invalid escape string \"{escape}\""),
        ));
    }
    Ok(escape.chars().next())
}

/// The parenthesized groups, or the whole match if there are none.
fn get_groups(text: &str, found: &Match) -> Vec<Value> {
    if found.groups.is_empty() {
        return vec![text[found.range.clone()].into()];
    }
    found
        .groups
        .iter()
        .map(|range| range.clone().map_or(Value::Null, |range| text[range].into()))
        .collect()
}

/// Ignores an empty match at either end of `text` or directly after another match.
fn split_at_matches(text: &str, matches: &[Match]) -> Value {
    let (mut parts, mut start) = (Vec::new(), 0);
    for Match { range, .. } in matches {
        if range.start < text.len() && range.end > start {
            parts.push(text[start..range.start].into());
            start = range.end;
        }
    }
    parts.push(text[start..].into());
    Value::Array(parts.into())
}

fn replace_matches(text: &str, matches: &[Match], replacement: &str) -> Result<String> {
    let (mut output, mut start, mut reserved_length) = (String::new(), 0, 0);
    for Match { range, groups } in matches {
        output.push_str(&text[start..range.start]);
        start = range.end;
        let get_group = |index: usize| Some(&text[groups.get(index)?.clone()?]);
        let mut characters = replacement.chars().peekable();
        while let Some(character) = characters.next() {
            match characters
                .next_if(|next| character == '\\' && matches!(next, '1'..='9' | '&' | '\\'))
            {
                Some('&') => output.push_str(&text[range.clone()]),
                Some(digit @ '1'..='9') => output.extend(get_group(digit as usize - '1' as usize)),
                _ => output.push(character),
            }
            check_text_length(output.len())?;
            reserve_text(output.len() - std::mem::replace(&mut reserved_length, output.len()))?;
            record_work(4)?;
        }
    }
    Ok(output + &text[start..])
}
