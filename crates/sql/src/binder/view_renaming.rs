//! Rewrites the text of a view when a relation that it reads gets another name.

use std::collections::BTreeMap;

use cutwise_types::{Result, ViewEnvironment, format_identifier};
use sqlparser::ast::{self, Spanned};
use sqlparser::tokenizer::Location;

use super::{Binder, Parameters};
use crate::BindContext;
use crate::parser::advance_location;

/// The spans of one view's text that name a relation.
pub(super) struct RelationReferences {
    name: String,
    /// By its start, the end of each name, and whether an alias follows it.
    spans: BTreeMap<Location, (Location, bool)>,
}

/// Returns `text` with `new_name` wherever its `FROM` clauses read `name`, which becomes the alias.
/// `context` has the relation under `name`. The caller must check that the result binds.
pub fn rename_read_relation(
    context: &dyn BindContext,
    (text, environment): (&str, Option<ViewEnvironment>),
    name: &str,
    new_name: &str,
) -> Result<String> {
    let mut binder = Binder::new(context, Parameters::Types(Vec::new()));
    binder.references = Some(RelationReferences { name: name.into(), spans: BTreeMap::new() });
    binder.bind_view(text, environment)?;
    let spans = binder.references.map(|references| references.spans).unwrap_or_default();
    let (mut result, mut location, mut skipped_end) = (String::new(), Location::new(1, 1), None);
    for character in text.chars() {
        if let Some(&(end, has_alias)) = spans.get(&location) {
            result.extend(result.ends_with(char::is_alphabetic).then_some(' '));
            result += &format!("public.{}", format_identifier(new_name));
            result.extend((!has_alias).then(|| format!(" AS {}", format_identifier(name))));
            skipped_end = Some(end);
        }
        // A quoted name needs no space before the next word.
        result.extend((skipped_end == Some(location) && character.is_alphabetic()).then_some(' '));
        result.extend(skipped_end.is_none_or(|end| location >= end).then_some(character));
        location = advance_location(location, character);
    }
    Ok(result)
}

impl Binder<'_> {
    /// `syntax` is an item of `FROM`.
    pub(super) fn record_reference(
        &mut self,
        syntax: &ast::ObjectName,
        has_alias: bool,
    ) -> Result<()> {
        let Some(references) = &mut self.references else { return Ok(()) };
        let (schema, name) = super::naming::split_object_name(syntax)?;
        let is_public = match schema {
            Some(schema) => schema == "public",
            None => self.ctes.iter().all(|cte| cte.name != name),
        };
        if is_public && name == references.name {
            references.spans.insert(syntax.span().start, (syntax.span().end, has_alias));
        }
        Ok(())
    }
}
