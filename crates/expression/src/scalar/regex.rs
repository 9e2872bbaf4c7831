//! PostgreSQL's regular expressions, translated for a linear-time engine.
//!
//! The engines agree on whether a text matches and on where the first match starts. PostgreSQL
//! selects the longest match from there, and `regex-automata` by default the first alternative.

use std::borrow::Cow;
use std::cell::OnceCell;
use std::str::Chars;

use cutwise_types::{Error, Result, SqlState};
use regex_automata::util::syntax;
use regex_automata::{Input, MatchKind, meta};

use super::regex_groups::{GroupMatcher, Match};

pub struct Regex {
    source: String,
    first_matcher: meta::Regex,
    group_matcher: OnceCell<Result<GroupMatcher>>,
    ignores_case: bool,
    has_lazy_quantifier: bool,
}

impl Regex {
    pub fn compile(pattern: &str, ignores_case: bool) -> Result<Self> {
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
        let first_matcher = build_matcher(&source, MatchKind::LeftmostFirst)?;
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

    pub fn is_match(&self, text: &str) -> bool {
        self.first_matcher.is_match(&*self.fold_case(text))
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
            && let Some(first) = self.first_matcher.search(&Input::new(&*text).range(start..))
        {
            let found = group_matcher.match_at(&text, first.start())?;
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

pub fn build_matcher(source: &str, match_kind: MatchKind) -> Result<meta::Regex> {
    let matcher = meta::Regex::builder()
        .syntax(syntax::Config::new().dot_matches_new_line(true))
        .configure(meta::Config::new().match_kind(match_kind))
        .build(source);
    matcher.map_err(|error| {
        let details = error.syntax_error().map_or(error.to_string(), ToString::to_string);
        create_syntax_error(details.rsplit("error: ").next().unwrap_or_default())
    })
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
                build_matcher(&format!("[{}]", &self.output[start_length..]), MatchKind::All)?;
            let letters = (b'A'..=b'Z').filter(|&letter| class.is_match(&[letter]));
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
