//! Divides a match among capture groups by PostgreSQL's rules: the match is as long as possible,
//! and so is each part of it, from left to right. `regex-automata` would prefer earlier
//! alternatives instead, so it is only asked for the longest match of a subexpression.

use std::cell::{Cell, RefCell};
use std::ops::Range;

use cutwise_types::{Error, Result, SqlState};
use foldhash::HashMap;
use regex_automata::MatchKind;
use regex_syntax::ast::{self, Ast, RepetitionKind, RepetitionRange};

use super::regex::create_syntax_error;
use super::regex_one_pass::OnePassMatcher;
use super::regex_search::Searcher;
use crate::resources::record_work;

/// Bounds the backtracking of one match, which is quadratic in its length at worst.
const MAX_RESCANNED_BYTES: u64 = 1 << 32;

const MAX_CACHED_MATCHERS: usize = 64;

pub struct Match {
    pub range: Range<usize>,
    /// `None` for a group that took no part in the match.
    pub groups: Vec<Option<Range<usize>>>,
}

pub struct GroupMatcher {
    source: String,
    syntax: Ast,
    whole_matcher: Searcher,
    one_pass: Option<OnePassMatcher>,
    /// By the source of a subexpression.
    matchers: RefCell<HashMap<String, Searcher>>,
    rescanned_bytes: Cell<u64>,
}

pub fn parse_syntax(source: &str) -> Result<Ast> {
    ast::parse::Parser::new()
        .parse(source)
        .map_err(|error| create_syntax_error(&error.kind().to_string()))
}

impl GroupMatcher {
    pub fn new(source: &str) -> Result<Self> {
        let syntax = parse_syntax(source)?;
        Ok(Self {
            source: source.to_owned(),
            one_pass: OnePassMatcher::new(source, &syntax),
            syntax,
            whole_matcher: Searcher::new(source, MatchKind::All)?,
            matchers: RefCell::default(),
            rescanned_bytes: Cell::new(0),
        })
    }

    /// The expression must have a match that starts at `start`.
    pub fn match_at(&self, text: &str, start: usize) -> Result<Match> {
        if let Some(found) =
            self.one_pass.as_ref().and_then(|matcher| matcher.match_at(text, start))
        {
            return record_work(32 + text.len() - start).map(|()| found);
        }
        self.rescanned_bytes.set(0);
        let range =
            start..self.whole_matcher.find_longest(text, start..text.len())?.unwrap_or(start);
        let mut groups = vec![None; count_groups(&self.syntax)];
        let mut pending =
            Vec::from_iter((!groups.is_empty()).then(|| (&self.syntax, range.clone())));
        while let Some((node, range)) = pending.pop() {
            match node {
                _ if !can_capture(node) => {}
                Ast::Group(group) => {
                    if let Some(number) = group.capture_index() {
                        groups[number as usize - 1] = Some(range.clone());
                    }
                    pending.push((&group.ast, range));
                }
                Ast::Alternation(alternation) => {
                    for branch in &alternation.asts {
                        if self.matches_range(self.get_source(branch), text, range.clone())? {
                            pending.push((branch, range));
                            break;
                        }
                    }
                }
                Ast::Concat(concat) => pending.extend(self.divide_sequence(concat, text, range)?),
                Ast::Repetition(repetition) => {
                    let last_range = self.find_last_iteration(repetition, text, range)?;
                    pending.extend(last_range.map(|range| (&*repetition.ast, range)));
                }
                _ => {}
            }
        }
        Ok(Match { range, groups })
    }

    /// Adjacent elements without groups form one part.
    fn divide_sequence<'a>(
        &self,
        concat: &'a ast::Concat,
        text: &str,
        mut range: Range<usize>,
    ) -> Result<Vec<(&'a Ast, Range<usize>)>> {
        let mut parts = Vec::new();
        for part in concat.asts.chunk_by(|left, right| !can_capture(left) && !can_capture(right)) {
            let (start, end) =
                (part[0].span().start.offset, part[part.len() - 1].span().end.offset);
            let (head, tail) =
                (&self.source[start..end], &self.source[end..concat.span.end.offset]);
            let split = self.find_split(head, tail, text, range.clone())?;
            parts.push((&part[0], range.start..split));
            range.start = split;
        }
        Ok(parts)
    }

    fn find_last_iteration(
        &self,
        repetition: &ast::Repetition,
        text: &str,
        mut range: Range<usize>,
    ) -> Result<Option<Range<usize>>> {
        let body = self.get_source(&repetition.ast);
        let (min_count, max_count) = get_bounds(&repetition.op.kind);
        let format_remainder = |used_count: u32| {
            let max_count = max_count.map(|count| count.saturating_sub(used_count).to_string());
            format!(
                "{body}{{{},{}}}",
                min_count.saturating_sub(used_count),
                max_count.unwrap_or_default()
            )
        };
        if min_count > 0 {
            return Ok(Some(
                self.find_split(&format_remainder(1), body, text, range.clone())?..range.end,
            ));
        }
        let mut used_count = 0;
        while !self.matches_range(body, text, range.clone())? {
            used_count += 1;
            if range.is_empty() {
                return Ok(None);
            }
            let split =
                self.find_split(body, &format_remainder(used_count), text, range.clone())?;
            range.start = split;
        }
        Ok(Some(range))
    }

    /// Returns the last offset such that `head` matches the part of `range` before it, and `tail`
    /// the part after it.
    fn find_split(&self, head: &str, tail: &str, text: &str, range: Range<usize>) -> Result<usize> {
        let mut max_split = range.end;
        while let Some(split) = self.find_longest(head, text, range.start..max_split)? {
            if split == range.start || self.matches_range(tail, text, split..range.end)? {
                return Ok(split);
            }
            self.rescanned_bytes.update(|byte_count| byte_count + range.len() as u64);
            if self.rescanned_bytes.get() > MAX_RESCANNED_BYTES {
                let message =
                    format!("finding the groups of a match scans over {MAX_RESCANNED_BYTES} bytes");
                return Err(Error::new(SqlState::LIMIT_EXCEEDED, message));
            }
            max_split = text.floor_char_boundary(split - 1);
        }
        Err(Error::internal(format!("a match of \"{}\" cannot be divided", self.source)))
    }

    fn matches_range(&self, source: &str, text: &str, range: Range<usize>) -> Result<bool> {
        Ok(Some(range.end) == self.find_longest(source, text, range)?)
    }

    /// Returns the end of the longest match within `range` that starts at its start.
    fn find_longest(&self, source: &str, text: &str, range: Range<usize>) -> Result<Option<usize>> {
        let mut matchers = self.matchers.borrow_mut();
        if !matchers.contains_key(source) {
            if matchers.len() == MAX_CACHED_MATCHERS {
                matchers.clear();
            }
            matchers.insert(source.to_owned(), Searcher::new(source, MatchKind::All)?);
        }
        matchers[source].find_longest(text, range)
    }

    fn get_source(&self, node: &Ast) -> &str {
        &self.source[node.span().start.offset..node.span().end.offset]
    }
}

fn can_capture(node: &Ast) -> bool {
    match node {
        Ast::Group(group) => group.is_capturing() || can_capture(&group.ast),
        Ast::Repetition(repetition) => {
            get_bounds(&repetition.op.kind).1 != Some(0) && can_capture(&repetition.ast)
        }
        Ast::Alternation(alternation) => alternation.asts.iter().any(can_capture),
        Ast::Concat(concat) => concat.asts.iter().any(can_capture),
        _ => false,
    }
}

pub fn count_groups(node: &Ast) -> usize {
    match node {
        Ast::Group(group) => usize::from(group.is_capturing()) + count_groups(&group.ast),
        Ast::Repetition(repetition) => count_groups(&repetition.ast),
        Ast::Alternation(alternation) => alternation.asts.iter().map(count_groups).sum(),
        Ast::Concat(concat) => concat.asts.iter().map(count_groups).sum(),
        _ => 0,
    }
}

/// Returns the least and the greatest number of iterations.
fn get_bounds(kind: &RepetitionKind) -> (u32, Option<u32>) {
    match *kind {
        RepetitionKind::ZeroOrOne => (0, Some(1)),
        RepetitionKind::ZeroOrMore => (0, None),
        RepetitionKind::OneOrMore => (1, None),
        RepetitionKind::Range(RepetitionRange::Exactly(count)) => (count, Some(count)),
        RepetitionKind::Range(RepetitionRange::AtLeast(min_count)) => (min_count, None),
        RepetitionKind::Range(RepetitionRange::Bounded(min_count, max_count)) => {
            (min_count, Some(max_count))
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::seq::IndexedRandom;
    use rand::{RngExt, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    #[test]
    fn one_pass_matches_have_the_groups_of_the_general_division() {
        let mut rng = ChaCha8Rng::seed_from_u64(1);
        let mut draw = |parts: &[&str]| -> String {
            (0..rng.random_range(1..6)).map(|_| *parts.choose(&mut rng).unwrap()).collect()
        };
        let mut match_count = 0;
        for _ in 0..1000 {
            let parts = [
                "a", "b*", "c?", "é", "(a+)", "(b|cc)", "(c*)", "(|é)", "((a)b?)", "([^ ]+) ", "|",
                "^", "$", "(c)?",
            ];
            let source = draw(&parts) + &draw(&["", "", "", "", ".*", "$"]);
            let matcher = GroupMatcher::new(&source).unwrap();
            let Some(one_pass) = &matcher.one_pass else { continue };
            let general = GroupMatcher { one_pass: None, ..GroupMatcher::new(&source).unwrap() };
            for _ in 0..12 {
                let text = draw(&["a", "b", "c", "cc", "ab", "é", " "]);
                for (start, _) in text.char_indices() {
                    let end = general.whole_matcher.find_longest(&text, start..text.len()).unwrap();
                    let expected = end.map(|_| general.match_at(&text, start).unwrap());
                    let [actual, expected] = [one_pass.match_at(&text, start), expected]
                        .map(|found| found.map(|found| (found.range, found.groups)));
                    match_count += usize::from(actual.is_some());
                    assert_eq!(actual, expected, "{source} on {text} at {start}");
                }
            }
        }
        assert!(match_count > 3000, "only {match_count} texts matched");
    }
}
