//! `LIKE` patterns.

use cutwise_types::{Error, Result, SqlState};

use crate::resources::{record_work, reserve_bytes};

const BYTES_PER_WILDCARD: usize = 192;

/// A pattern split at each `%` into segments, and each segment at each `_` into literals.
pub struct LikePattern {
    segments: Vec<Vec<String>>,
}

impl LikePattern {
    pub fn parse(pattern: &str, escape: Option<char>, ignores_case: bool) -> Result<Self> {
        reserve_bytes(BYTES_PER_WILDCARD * pattern.matches(['%', '_']).count())?;
        let (mut segments, mut literals, mut literal) = (Vec::new(), Vec::new(), String::new());
        let mut characters = pattern.chars();
        while let Some(character) = characters.next() {
            if Some(character) == escape {
                let message = "LIKE pattern must not end with escape character";
                literal.push(
                    characters
                        .next()
                        .ok_or_else(|| Error::new(SqlState::INVALID_ESCAPE_SEQUENCE, message))?,
                );
            } else if character == '_' || character == '%' {
                literals.push(std::mem::take(&mut literal));
                if character == '%' {
                    segments.push(std::mem::take(&mut literals));
                }
            } else {
                literal.push(character);
            }
        }
        literals.push(literal);
        segments.push(literals);
        for literal in segments.iter_mut().flatten() {
            // A `String` without capacity has a dangling pointer, on which the masked load of an
            // AVX-512 `memcmp` is very slow.
            literal.reserve(1);
            if ignores_case {
                literal.make_ascii_lowercase();
            }
        }
        Ok(Self { segments })
    }

    pub fn is_match(&self, text: &str) -> Result<bool> {
        let Some(mut remainder) = strip_segment(text, &self.segments[0]) else { return Ok(false) };
        let Some((last, middle)) = self.segments[1..].split_last() else {
            return Ok(remainder.is_empty());
        };
        // A segment has a fixed length, so its earliest match leaves the most for the others.
        for segment in middle {
            let Some(next) = skip_past_segment(remainder, segment)? else { return Ok(false) };
            remainder = next;
        }
        Ok(strip_final_segment(remainder, last).is_some())
    }
}

fn strip_segment<'a>(text: &'a str, literals: &[String]) -> Option<&'a str> {
    let text = text.strip_prefix(&literals[0])?;
    literals[1..]
        .iter()
        .try_fold(text, |text, literal| text.strip_prefix(|_| true)?.strip_prefix(literal))
}

fn strip_final_segment<'a>(text: &'a str, literals: &[String]) -> Option<&'a str> {
    let strip_literal =
        |text: &'a str, literal: &String| text.strip_suffix(literal)?.strip_suffix(|_| true);
    literals[1..].iter().try_rfold(text, strip_literal)?.strip_suffix(&literals[0])
}

fn skip_past_segment<'a>(mut text: &'a str, literals: &[String]) -> Result<Option<&'a str>> {
    while let Some(start) = text.find(&literals[0]) {
        if let Some(remainder) = strip_segment(&text[start..], literals) {
            return Ok(Some(remainder));
        }
        record_work(literals.iter().map(|literal| 8 + literal.len()).sum())?;
        let Some(next) = text[start..].strip_prefix(|_| true) else { break };
        text = next;
    }
    Ok(None)
}
