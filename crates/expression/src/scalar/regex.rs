//! PostgreSQL's regular expressions, translated for a linear-time engine.
//!
//! The engines agree on whether a text matches and on where the first match starts. PostgreSQL
//! selects the longest match from there, and `regex-automata` by default the first alternative.

use std::borrow::Cow;
use std::cell::OnceCell;
use std::str::Chars;

use cutwise_types::{Error, Result, SqlState};
use regex_automata::MatchKind;

use super::regex_groups::{GroupMatcher, Match, parse_syntax};
use super::regex_one_pass::strip_final_wildcard;
use super::regex_search::Searcher;
use crate::resources::{ELEMENT_BYTES, reserve_bytes};

/// Compiling a pattern cannot be interrupted.
const MAX_PATTERN_BYTES: usize = 128 << 10;

pub struct Regex {
    source: String,
    first_matcher: Searcher,
    group_matcher: OnceCell<Result<GroupMatcher>>,
    ignores_case: bool,
    has_lazy_quantifier: bool,
}

impl Regex {
    pub fn compile(pattern: &str, ignores_case: bool) -> Result<Self> {
        if pattern.len() > MAX_PATTERN_BYTES {
            let message =
                format!("a regular expression exceeds the limit of {MAX_PATTERN_BYTES} bytes");
            return Err(Error::new(SqlState::LIMIT_EXCEEDED, message));
        }
        let (pattern, ignores_case) =
            pattern.strip_prefix("(?i)").map_or((pattern, ignores_case), |pattern| (pattern, true));
        let mut translator = Translator {
            input: pattern.chars(),
            output: String::new(),
            ignores_case,
            has_lazy_quantifier: false,
        };
        translator.translate_pattern()?;
        let Translator { output: source, has_lazy_quantifier, .. } = translator;
        let head =
            parse_syntax(&source).map_or(&*source, |syntax| strip_final_wildcard(&source, &syntax));
        let first_matcher = Searcher::new(head, MatchKind::LeftmostFirst)?;
        Ok(Self {
            source,
            first_matcher,
            group_matcher: OnceCell::new(),
            ignores_case,
            has_lazy_quantifier,
        })
    }

    /// Compiles a `SIMILAR TO` pattern.
    pub fn compile_similar(pattern: &str, escape: Option<char>) -> Result<Self> {
        let mut regex = String::new();
        let mut bracket_depth = 0;
        let mut characters = pattern.chars();
        while let Some(character) = characters.next() {
            match character {
                _ if Some(character) == escape => {
                    regex.extend(
                        characters
                            .next()
                            .filter(|&escaped| escaped != '"')
                            .into_iter()
                            .flat_map(|escaped| ['\\', escaped]),
                    );
                }
                '\\' => regex.push_str(r"\\"),
                _ if character == '[' || bracket_depth > 0 => {
                    bracket_depth += i32::from(character == '[') - i32::from(character == ']');
                    regex.push(character);
                }
                '%' => regex.push_str(".*"),
                '_' => regex.push('.'),
                '.' | '^' | '$' => regex.extend(['\\', character]),
                _ => regex.push(character),
            }
        }
        Self::compile(&format!("^(?:{regex})$"), false)
    }

    pub fn is_match(&self, text: &str) -> Result<bool> {
        self.first_matcher.is_match(&self.fold_case(text))
    }

    /// Returns up to `max_count` matches that do not overlap.
    pub fn find_matches(&self, text: &str, max_count: usize) -> Result<Vec<Match>> {
        if self.has_lazy_quantifier {
            return Err(Error::unsupported("extracting the match of a non-greedy quantifier"));
        }
        let group_matcher = self.group_matcher.get_or_init(|| GroupMatcher::new(&self.source));
        let group_matcher = group_matcher.as_ref().map_err(Error::clone)?;
        let text = self.fold_case(text);
        let (mut matches, mut start) = (Vec::new(), 0);
        while start <= text.len()
            && matches.len() < max_count
            && let Some(first) = self.first_matcher.find_start(&text, start)?
        {
            let found = group_matcher.match_at(&text, first)?;
            // The caller may make an array element of each match.
            reserve_bytes(size_of::<Match>() + size_of_val(&*found.groups) + ELEMENT_BYTES)?;
            start = found.range.end;
            if found.range.is_empty() {
                start += text[start..].chars().next().map_or(1, char::len_utf8);
            }
            matches.push(found);
        }
        Ok(matches)
    }

    /// Folds only ASCII letters, as the C collation does, which preserves byte offsets.
    fn fold_case<'a>(&self, text: &'a str) -> Cow<'a, str> {
        if self.ignores_case { text.to_ascii_lowercase().into() } else { text.into() }
    }
}

pub fn create_syntax_error(cause: &str) -> Error {
    Error::new(SqlState::INVALID_REGULAR_EXPRESSION, format!("invalid regular expression: {cause}"))
}

struct Translator<'a> {
    input: Chars<'a>,
    output: String,
    ignores_case: bool,
    has_lazy_quantifier: bool,
}

impl Translator<'_> {
    fn translate_pattern(&mut self) -> Result<()> {
        while let Some(character) = self.input.next() {
            let remainder = self.input.as_str();
            match character {
                '\\' => self.translate_escape()?,
                '[' => self.translate_brackets()?,
                '(' if remainder.starts_with('?') && !remainder.starts_with("?:") => {
                    return Err(Error::unsupported(
                        "a lookaround or an option in a regular expression",
                    ));
                }
                '{' if !remainder.starts_with(|next: char| next.is_ascii_digit()) => {
                    self.push_literal('{')
                }
                '*' | '+' | '?' | '}' => {
                    self.has_lazy_quantifier |= remainder.starts_with('?');
                    self.output.push(character);
                }
                _ if self.ignores_case => self.output.push(character.to_ascii_lowercase()),
                _ => self.output.push(character),
            }
        }
        Ok(())
    }

    fn translate_escape(&mut self) -> Result<()> {
        let escaped =
            self.input.next().ok_or_else(|| create_syntax_error("invalid escape \\ sequence"))?;
        let translation = match escaped {
            'd' => "[[:digit:]]",
            'D' => "[^[:digit:]]",
            's' => "[[:space:]]",
            'S' => "[^[:space:]]",
            'w' => "[[:word:]]",
            'W' => "[^[:word:]]",
            'm' => r"(?-u:\b{start})",
            'M' => r"(?-u:\b{end})",
            'y' => r"(?-u:\b)",
            'A' => r"\A",
            'Z' => r"\z",
            'b' => "\x08",
            'n' => "\n",
            'r' => "\r",
            't' => "\t",
            _ if escaped.is_ascii_alphanumeric() => {
                return Err(Error::unsupported(format_args!(
                    "the regular expression escape \\{escaped}"
                )));
            }
            _ => {
                self.push_literal(escaped);
                return Ok(());
            }
        };
        self.output.push_str(translation);
        Ok(())
    }

    fn translate_brackets(&mut self) -> Result<()> {
        let create_error = || create_syntax_error("brackets [] not balanced");
        self.output.push('[');
        if self.input.as_str().starts_with('^') {
            self.output.extend(self.input.next());
        }
        let start_length = self.output.len();
        loop {
            let is_first = self.output.len() == start_length;
            let character = self.input.next().ok_or_else(create_error)?;
            let remainder = self.input.as_str();
            match character {
                ']' if !is_first => break,
                '\\' => self.translate_escape()?,
                '-' if !is_first && !remainder.starts_with(']') => self.output.push('-'),
                '[' if remainder.starts_with([':', '.', '=']) => {
                    let (class, remainder) = remainder.split_once(']').ok_or_else(create_error)?;
                    self.push_class(class)?;
                    self.input = remainder.chars();
                }
                _ => self.push_literal(character),
            }
        }
        if self.ignores_case {
            // The text is in lower case. Folding the ends of a range would change its other members.
            let class =
                Searcher::new(&format!("[{}]", &self.output[start_length..]), MatchKind::All)?;
            let letters = (b'A'..=b'Z')
                .filter(|&letter| class.is_match(&char::from(letter).to_string()) == Ok(true));
            letters.for_each(|letter| self.push_literal(letter.to_ascii_lowercase().into()));
        }
        self.output.push(']');
        Ok(())
    }

    fn push_class(&mut self, class: &str) -> Result<()> {
        let class = match class {
            ":alnum:" | ":alpha:" | ":ascii:" | ":blank:" | ":digit:" | ":graph:" | ":lower:"
            | ":print:" | ":punct:" | ":space:" | ":upper:" | ":word:" | ":xdigit:" => class,
            _ => return Err(Error::unsupported(format_args!("the character class [{class}]"))),
        };
        self.output.extend(["[", class, "]"]);
        Ok(())
    }

    fn push_literal(&mut self, character: char) {
        self.output.extend(character.escape_unicode());
    }
}
