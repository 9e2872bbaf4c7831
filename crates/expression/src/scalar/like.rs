//! `LIKE` patterns.

use cutwise_types::{Error, Result, SqlState};

use memchr::memmem::Finder;

use super::text::find_text;
use crate::resources::{record_work, reserve_bytes};

const BYTES_PER_WILDCARD: usize = 192;
const MAX_FINDER_COUNT: usize = 8;
/// A prepared searcher is faster from this length of the text on.
const MIN_FINDER_TEXT_BYTES: usize = 32;

/// A pattern split at each `%` into segments, and each segment at each `_` into literals.
pub struct LikePattern {
    segments: Vec<Vec<String>>,
    /// For the first literal of each segment between two `%`, while there are few.
    finders: Vec<Finder<'static>>,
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
        if ignores_case {
            segments.iter_mut().flatten().for_each(|literal| literal.make_ascii_lowercase());
        }
        let middle = segments[..segments.len() - 1].iter().skip(1).take(MAX_FINDER_COUNT);
        let finders = middle.map(|literals| Finder::new(&literals[0]).into_owned()).collect();
        Ok(Self { segments, finders })
    }

    #[inline]
    pub fn is_match(&self, text: &str) -> Result<bool> {
        let Some(mut remainder) = strip_segment(text, &self.segments[0]) else { return Ok(false) };
        let Some((last, middle)) = self.segments[1..].split_last() else {
            return Ok(remainder.is_empty());
        };
        // A segment has a fixed length, so its earliest match leaves the most for the others.
        for (index, segment) in middle.iter().enumerate() {
            let Some(next) = skip_past_segment(remainder, segment, self.finders.get(index))? else {
                return Ok(false);
            };
            remainder = next;
        }
        Ok(strip_final_segment(remainder, last).is_some())
    }
}

/// Literals are short or empty, so a loop is faster than a call of `memcmp`.
#[inline(always)]
fn strip_prefix<'a>(text: &'a str, literal: &str) -> Option<&'a str> {
    let (prefix, remainder) = text.split_at_checked(literal.len())?;
    prefix.bytes().zip(literal.bytes()).all(|(left, right)| left == right).then_some(remainder)
}

#[inline(always)]
fn strip_suffix<'a>(text: &'a str, literal: &str) -> Option<&'a str> {
    let (remainder, suffix) = text.split_at_checked(text.len().checked_sub(literal.len())?)?;
    strip_prefix(suffix, literal).map(|_| remainder)
}

#[inline(always)]
fn strip_segment<'a>(text: &'a str, literals: &[String]) -> Option<&'a str> {
    let text = strip_prefix(text, &literals[0])?;
    literals[1..]
        .iter()
        .try_fold(text, |text, literal| strip_prefix(text.strip_prefix(|_| true)?, literal))
}

#[inline(always)]
fn strip_final_segment<'a>(text: &'a str, literals: &[String]) -> Option<&'a str> {
    let strip_literal =
        |text: &'a str, literal: &String| strip_suffix(text, literal)?.strip_suffix(|_| true);
    strip_suffix(literals[1..].iter().try_rfold(text, strip_literal)?, &literals[0])
}

#[inline]
fn skip_past_segment<'a>(
    mut text: &'a str,
    literals: &[String],
    finder: Option<&Finder<'_>>,
) -> Result<Option<&'a str>> {
    let find_literal = |text: &str| match finder {
        Some(finder) if text.len() >= MIN_FINDER_TEXT_BYTES => finder.find(text.as_bytes()),
        _ => find_text(text, &literals[0]),
    };
    while let Some(start) = find_literal(text) {
        if let [literal] = literals {
            return Ok(Some(&text[start + literal.len()..]));
        }
        if let Some(remainder) = strip_segment(&text[start..], literals) {
            return Ok(Some(remainder));
        }
        record_work(literals.iter().map(|literal| 8 + literal.len()).sum())?;
        let Some(next) = text[start..].strip_prefix(|_| true) else { break };
        text = next;
    }
    Ok(None)
}
