//! Regular expression searches that can be cancelled.
//!
//! A search takes time proportional to the text times the automaton at worst, and `regex-automata`
//! cannot interrupt one. So a long text is read by a loop here, which steps a lazy DFA.

use std::cell::RefCell;
use std::ops::Range;

use cutwise_types::{Error, Result};
use regex_automata::hybrid::dfa::{Cache, DFA};
use regex_automata::nfa::thompson;
use regex_automata::util::syntax;
use regex_automata::{Anchored, Input, MatchKind, meta};

use super::regex::create_syntax_error;
use crate::resources::record_work;

/// The bytes of text times the bytes of automaton that are searched without interruption.
const MAX_UNINTERRUPTED_WORK: usize = 1 << 30;

type Automaton = Box<(DFA, Cache)>;

pub struct Searcher {
    regex: meta::Regex,
    source: String,
    match_kind: MatchKind,
    automaton_bytes: usize,
    /// The forward and the reverse automaton, built at first use.
    automata: [RefCell<Option<Automaton>>; 2],
}

pub fn configure_syntax() -> syntax::Config {
    syntax::Config::new().dot_matches_new_line(true)
}

fn create_search_error(error: impl std::fmt::Display) -> Error {
    Error::internal(format!("a regular expression search failed: {error}"))
}

impl Searcher {
    pub fn new(source: &str, match_kind: MatchKind) -> Result<Self> {
        let regex = meta::Regex::builder()
            .syntax(configure_syntax())
            .configure(meta::Config::new().match_kind(match_kind))
            .build(source);
        let regex = regex.map_err(|error| {
            let details = error.syntax_error().map_or(error.to_string(), ToString::to_string);
            create_syntax_error(details.rsplit("error: ").next().unwrap_or_default())
        })?;
        let automaton_bytes = regex.memory_usage().max(1);
        record_work(32 * automaton_bytes)?;
        Ok(Self {
            regex,
            source: source.into(),
            match_kind,
            automaton_bytes,
            automata: Default::default(),
        })
    }

    pub fn is_match(&self, text: &str) -> Result<bool> {
        let input = Input::new(text).earliest(true);
        if self.admit_short_search(&input)? {
            return Ok(self.regex.is_match(input));
        }
        Ok(self.step_automaton(&input, false)?.is_some())
    }

    /// Returns the start of the first match at or after `start`. Needs `MatchKind::LeftmostFirst`.
    pub fn find_start(&self, text: &str, start: usize) -> Result<Option<usize>> {
        let input = Input::new(text).range(start..);
        if self.admit_short_search(&input)? {
            return Ok(self.regex.search(&input).map(|found| found.start()));
        }
        let Some(end) = self.step_automaton(&input, false)? else { return Ok(None) };
        self.step_automaton(&input.range(start..end).anchored(Anchored::Yes), true)
    }

    /// Returns the end of the longest match within `range` that starts at its start. Needs
    /// `MatchKind::All`.
    pub fn find_longest(&self, text: &str, range: Range<usize>) -> Result<Option<usize>> {
        let input = Input::new(text).range(range).anchored(Anchored::Yes);
        if self.admit_short_search(&input)? {
            return Ok(self.regex.search_half(&input).map(|end| end.offset()));
        }
        self.step_automaton(&input, false)
    }

    /// Returns whether the search needs no interruption, and if so records its work.
    fn admit_short_search(&self, input: &Input<'_>) -> Result<bool> {
        let work = input.get_span().len().saturating_mul(self.automaton_bytes);
        if work > MAX_UNINTERRUPTED_WORK {
            return Ok(false);
        }
        record_work(32 + work / 256).map(|()| true)
    }

    /// Returns the last offset at which the automaton matches.
    fn step_automaton(&self, input: &Input<'_>, is_reverse: bool) -> Result<Option<usize>> {
        let mut automaton = self.automata[usize::from(is_reverse)].borrow_mut();
        let (dfa, cache) = &mut **match &mut *automaton {
            Some(automaton) => automaton,
            empty => empty.insert(self.build_automaton(is_reverse)?),
        };
        let start_state = if is_reverse {
            dfa.start_state_reverse(cache, input)
        } else {
            dfa.start_state_forward(cache, input)
        };
        let (mut state, mut last_match) = (start_state.map_err(create_search_error)?, None);
        // A match is reported one byte late, so the byte beyond the span is read too.
        for step in 0..=input.get_span().len() {
            if step % 16 == 0 {
                record_work(32 + self.automaton_bytes / 16)?;
            }
            let offset = if is_reverse { input.end() - step } else { input.start() + step };
            let next_state = match input.haystack().get(offset.wrapping_sub(is_reverse.into())) {
                Some(&byte) => dfa.next_state(cache, state, byte),
                None => dfa.next_eoi_state(cache, state),
            };
            state = next_state.map_err(create_search_error)?;
            if state.is_match() {
                last_match = Some(offset);
            }
            if state.is_dead() || state.is_match() && input.get_earliest() {
                break;
            }
        }
        Ok(last_match)
    }

    fn build_automaton(&self, is_reverse: bool) -> Result<Automaton> {
        let match_kind = if is_reverse { MatchKind::All } else { self.match_kind };
        let dfa = DFA::builder()
            .syntax(configure_syntax())
            .thompson(thompson::Config::new().reverse(is_reverse))
            .configure(DFA::config().match_kind(match_kind).skip_cache_capacity_check(true))
            .build(&self.source)
            .map_err(create_search_error)?;
        let cache = dfa.create_cache();
        Ok(Box::new((dfa, cache)))
    }
}

#[cfg(test)]
mod tests {
    use rand::seq::IndexedRandom;
    use rand::{RngExt, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    #[test]
    fn stepped_searches_equal_uninterrupted_ones() {
        let mut rng = ChaCha8Rng::seed_from_u64(1);
        let mut draw = |parts: &[&str]| -> String {
            (0..rng.random_range(0..6)).map(|_| *parts.choose(&mut rng).unwrap()).collect()
        };
        for _ in 0..400 {
            let source =
                draw(&["a", "b*", "é", ".", "|", "(a|ab)+", "^", "$", r"(?-u:\b)", "[^a]?"]);
            let [(first, stepped_first), (all, stepped_all)] =
                [MatchKind::LeftmostFirst, MatchKind::All].map(|kind| {
                    let build = || Searcher::new(&source, kind).unwrap();
                    (build(), Searcher { automaton_bytes: 2 * MAX_UNINTERRUPTED_WORK, ..build() })
                });
            for _ in 0..8 {
                let text = draw(&["a", "b", "ab", "é", " "]);
                assert_eq!(
                    first.is_match(&text),
                    stepped_first.is_match(&text),
                    "{source} on {text}"
                );
                for (start, _) in text.char_indices() {
                    assert_eq!(
                        first.find_start(&text, start),
                        stepped_first.find_start(&text, start),
                        "{source} on {text}"
                    );
                    for range in [0..start, start..text.len()] {
                        assert_eq!(
                            all.find_longest(&text, range.clone()),
                            stepped_all.find_longest(&text, range),
                            "{source} on {text}"
                        );
                    }
                }
            }
        }
    }
}
