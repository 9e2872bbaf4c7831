//! Functions of long texts that a scan evaluates on its buffers match the reference.

use cutwise_algebra::{AggregateCall, AggregateFunction};
use cutwise_expression::{ColumnId, Expr, Function, PatternFunction, TextFunction};
use cutwise_types::{DataType, TableId, Value, mix_bits};

use crate::create_context;
use crate::differential::check_plan;
use crate::generator::Generator;

/// Segments store messages of repeated words as tokens, and those with a long common part as batches.
fn create_message(row: u64, has_words: bool) -> String {
    let words =
        (0..if has_words { 900 } else { 3 }).map(|index| match mix_bits(row << 10 | index) % 60 {
            0 if row > 2000 => "é ".to_owned(),
            word => format!("{:x} ", mix_bits(word) >> 28),
        });
    let padding = "x".repeat(if has_words { 0 } else { 9000 });
    format!("relay {} {padding}{}", mix_bits(row) % 50, words.collect::<String>())
}

#[test]
fn searches_lengths_and_replacements_match_the_reference() {
    for seed in [2, 6] {
        let mut generator = Generator::new(seed);
        let mut rows = generator.generate_rows(3200);
        for (index, row) in (0..).zip(&mut rows).filter(|(_, row)| !row[2].is_null()) {
            row[2] = create_message(index, seed == 2).into();
        }
        let mut context = create_context();
        context.tables.insert(TableId(0), generator.generate_snapshot(&rows));
        let (contexts, scan) = ([context.clone(), context], generator.generate_scan(TableId(0)));
        let [message, flag] = [2, 6].map(|index| scan.get_fields()[index].to_expr());
        let apply = |function, text: &Expr, constants: &[&str], data_type| {
            let arguments =
                [text.clone()].into_iter().chain(constants.iter().copied().map(Expr::text));
            Expr::call(function, arguments.collect(), data_type)
        };
        let measure = |function| apply(Function::Text(function), &message, &[], DataType::Integer);
        let replace = Function::Pattern(PatternFunction::RegexReplace);
        let relay = apply(replace, &message, &["^relay ([0-9]+) .*", "\\1"], DataType::Text);
        let search = apply(
            Function::Pattern(PatternFunction::Like),
            &message,
            &["%ay 1%"],
            DataType::Boolean,
        );
        // This cast fails in each row, but no row evaluates it.
        let is_never_true = Expr::predicate(
            Function::Less,
            vec![
                measure(TextFunction::Length),
                Expr::literal(Value::Integer(0), DataType::Integer),
            ],
        );
        let guarded_cast = Expr::call(
            Function::Case,
            vec![
                is_never_true,
                message.clone().cast_to(DataType::Integer),
                relay.clone().cast_to(DataType::Integer),
            ],
            DataType::Integer,
        );
        let arguments =
            [measure(TextFunction::Length), measure(TextFunction::OctetLength), guarded_cast];
        let calls = arguments
            .map(|value| AggregateCall::new(AggregateFunction::Sum, vec![value], DataType::BigInt));
        let plan = (scan.filter(flag).filter(search))
            .aggregate(vec![(ColumnId(100), relay)], (200..).map(ColumnId).zip(calls).collect());
        assert_eq!(check_plan(&plan, &contexts, seed), 11);
    }
}
