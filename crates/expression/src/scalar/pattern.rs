//! The functions that match text against a pattern.

use std::cell::RefCell;
use std::rc::Rc;

use cutwise_types::{Error, Result, SqlState, Text, Value};
use foldhash::HashMap;

use super::Call;
use super::like::LikePattern;
use super::regex::Regex;
use super::regex_groups::Match;
use super::text::{check_text_length, reserve_text};
use crate::PatternFunction::{self, *};
use crate::memoize::get_evaluation_state;
use crate::resources::{MemoryScope, record_work, reserve_bytes};
use crate::text_buffer::{TextBuilder, append_text};

const MAX_CACHED_PATTERNS: usize = 32;
const MAX_CACHED_PATTERN_BYTES: usize = 4096;

/// The function, the pattern, and its escape or flags.
type PatternKey = (PatternFunction, Text, Option<Value>);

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
    let [Value::Text(text), _, ..] = values else {
        return Err(call.create_mismatch_error(values));
    };
    let matcher = get_matcher(function, call, &values[1..])?;
    let Matcher::Regex(regex) = &*matcher else {
        return Ok(Value::Boolean(match_texts(function, call, &[text], &values[1..])?[0]));
    };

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
            let mut output = TextBuilder::default();
            replace_in_texts(call, &[text], &values[1..], &mut output)?;
            output.finish(None).text.into()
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

/// Adds `regexp_replace` of each of `texts`, with the arguments `others`, to `output`.
pub fn replace_in_texts(
    call: &Call<'_>,
    texts: &[&str],
    others: &[Value],
    output: &mut TextBuilder,
) -> Result<()> {
    let matcher = get_matcher(RegexReplace, call, others)?;
    let (Matcher::Regex(regex), [_, Value::Text(replacement), flags @ ..]) = (&*matcher, others)
    else {
        return Err(call.create_mismatch_error(others));
    };
    let is_global = flags.first().and_then(Value::as_text).is_some_and(|flags| flags.contains('g'));
    output.add_rows(texts.iter(), |output, text| {
        let (scope, first_length) = (MemoryScope::open(), output.len());
        let matches = regex.find_matches(text, if is_global { usize::MAX } else { 1 })?;
        replace_matches(output, text, &matches, replacement)?;
        drop((matches, scope));
        reserve_bytes(2 * (output.len() - first_length))
    })
}

fn replace_matches(
    output: &mut Vec<u8>,
    text: &str,
    matches: &[Match],
    replacement: &str,
) -> Result<()> {
    let (first_length, mut reserved_length, mut start) = (output.len(), output.len(), 0);
    for Match { range, groups } in matches {
        append_text(output, &text[start..range.start]);
        start = range.end;
        let get_group = |index: u8| Some(&text[groups.get(usize::from(index))?.clone()?]);
        let mut bytes = replacement.bytes().peekable();
        while let Some(byte) = bytes.next() {
            match bytes.next_if(|next| byte == b'\\' && matches!(next, b'1'..=b'9' | b'&' | b'\\'))
            {
                Some(b'&') => append_text(output, &text[range.clone()]),
                Some(digit @ b'1'..=b'9') => {
                    append_text(output, get_group(digit - b'1').unwrap_or(""))
                }
                _ => output.push(byte),
            }
            check_text_length(output.len() - first_length)?;
            reserve_text(output.len() - std::mem::replace(&mut reserved_length, output.len()))?;
            record_work(4)?;
        }
    }
    append_text(output, &text[start..]);
    Ok(())
}
