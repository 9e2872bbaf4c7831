//! Finds the groups of a match in one pass, if each byte leaves the expression one way to continue.
//!
//! A match then has only one division among its groups, which is also PostgreSQL's.

use std::cell::RefCell;

use regex_automata::dfa::onepass::{Cache, DFA};
use regex_automata::util::captures::Captures;
use regex_automata::{Anchored, Input, MatchKind};
use regex_syntax::ast::{Ast, RepetitionKind};

use super::regex_groups::{Match, count_groups};
use super::regex_search::configure_syntax;

/// Building the automaton cannot be cancelled.
const MAX_SOURCE_BYTES: usize = 1024;
const MAX_AUTOMATON_BYTES: usize = 1 << 20;

pub struct OnePassMatcher {
    dfa: DFA,
    /// Whether the expression ends with a `.*` that `dfa` lacks.
    matches_remainder: bool,
    scratch: RefCell<(Cache, Captures)>,
}

impl OnePassMatcher {
    /// `syntax` is the parsed `source`.
    pub fn new(source: &str, syntax: &Ast) -> Option<Self> {
        (source.len() <= MAX_SOURCE_BYTES && !repeats_group(syntax)).then_some(())?;
        let head = strip_final_wildcard(source, syntax);
        let config = DFA::config().match_kind(MatchKind::All).size_limit(Some(MAX_AUTOMATON_BYTES));
        let dfa = DFA::builder().syntax(configure_syntax()).configure(config).build(head).ok()?;
        let scratch = RefCell::new((dfa.create_cache(), dfa.create_captures()));
        Some(Self { dfa, matches_remainder: head.len() < source.len(), scratch })
    }

    /// Returns the longest match that starts at `start`.
    pub fn match_at(&self, text: &str, start: usize) -> Option<Match> {
        let (cache, captures) = &mut *self.scratch.borrow_mut();
        let input = Input::new(text).range(start..).anchored(Anchored::Yes);
        self.dfa.try_search(cache, &input, captures).ok()?;
        let end = captures.get_match()?.end();
        let groups =
            (1..captures.group_len()).map(|index| Some(captures.get_group(index)?.range()));
        let range = start..if self.matches_remainder { text.len() } else { end };
        Some(Match { range, groups: groups.collect() })
    }
}

/// Removes a final `.*` or `.*$`, which matches any remainder, from `source`.
pub fn strip_final_wildcard<'a>(source: &'a str, syntax: &Ast) -> &'a str {
    let Ast::Concat(concat) = syntax else { return source };
    let is_end = |node: &Ast| &source[node.span().start.offset..node.span().end.offset] == "$";
    match concat.asts.iter().rfind(|node| !is_end(node)) {
        Some(Ast::Repetition(repetition))
            if repetition.op.kind == RepetitionKind::ZeroOrMore
                && matches!(*repetition.ast, Ast::Dot(_)) =>
        {
            &source[..repetition.span.start.offset]
        }
        _ => source,
    }
}

/// PostgreSQL forgets the groups of all iterations but the last, and the automaton does not.
fn repeats_group(node: &Ast) -> bool {
    match node {
        Ast::Repetition(repetition) => count_groups(&repetition.ast) > 0,
        Ast::Group(group) => repeats_group(&group.ast),
        Ast::Alternation(alternation) => alternation.asts.iter().any(repeats_group),
        Ast::Concat(concat) => concat.asts.iter().any(repeats_group),
        _ => false,
    }
}
