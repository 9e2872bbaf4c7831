//! The clauses of a query in parentheses. As in PostgreSQL, `(SELECT ... LIMIT 2) ORDER BY x` is one
//! query with both clauses.

use cutwise_types::Result;
use sqlparser::ast;

use super::{create_syntax_error, reject_features};

pub struct QueryClauses<'a> {
    /// Outermost first.
    pub withs: Vec<&'a ast::With>,
    pub body: &'a ast::SetExpr,
    pub order_by: Option<&'a ast::OrderBy>,
    pub limit: Option<&'a ast::Expr>,
    pub fetch: Option<&'a ast::Fetch>,
    pub offset: Option<&'a ast::Expr>,
}

impl<'a> QueryClauses<'a> {
    /// Merges the clauses inside and outside parentheses. If both have one kind of clause, which
    /// PostgreSQL rejects, the inner query remains a subquery.
    pub fn from_query(query: &'a ast::Query) -> Result<Self> {
        let mut clauses = Self::from_own_clauses(query)?;
        while let ast::SetExpr::Query(query) = clauses.body {
            let inner = Self::from_own_clauses(query)?;
            if std::iter::zip(clauses.list_kinds(), inner.list_kinds())
                .any(|pair| pair == (true, true))
            {
                break;
            }
            clauses = Self {
                withs: [clauses.withs, inner.withs].concat(),
                body: inner.body,
                order_by: clauses.order_by.or(inner.order_by),
                limit: clauses.limit.or(inner.limit),
                fetch: clauses.fetch.or(inner.fetch),
                offset: clauses.offset.or(inner.offset),
            };
        }
        Ok(clauses)
    }

    fn from_own_clauses(query: &'a ast::Query) -> Result<Self> {
        reject_features(&[
            (!query.locks.is_empty(), "row locking with FOR UPDATE or FOR SHARE"),
            (query.for_clause.is_some(), "FOR XML or FOR JSON"),
        ])?;
        let (limit, offset) = match &query.limit_clause {
            None => (None, None),
            Some(ast::LimitClause::LimitOffset { limit, offset, limit_by })
                if limit_by.is_empty() =>
            {
                (limit.as_ref(), offset.as_ref().map(|offset| &offset.value))
            }
            Some(clause) => return Err(create_syntax_error(format!("invalid clause{clause}"))),
        };
        let (order_by, fetch) = (query.order_by.as_ref(), query.fetch.as_ref());
        Ok(Self {
            withs: Vec::from_iter(&query.with),
            body: &query.body,
            order_by,
            limit,
            fetch,
            offset,
        })
    }

    /// Returns whether there is an order, a limit and an offset.
    fn list_kinds(&self) -> [bool; 3] {
        [
            self.order_by.is_some(),
            self.limit.is_some() || self.fetch.is_some(),
            self.offset.is_some(),
        ]
    }
}
