//! The `ToHolders` exchange that outputs only the rows of other ranks, each with its sender.

use std::sync::Arc;

use cutwise_algebra::ExchangeKind;
use cutwise_collective::Communicator;
use cutwise_expression::Field;
use cutwise_job::JobResult;
use cutwise_types::{Batch, Column, ColumnData, DataType, Error, Value};

use super::ExchangeRun;

impl ExchangeRun<'_> {
    pub(super) async fn send_to_other_holders(
        self,
        mut rows: Batch,
        kind: &ExchangeKind,
        communicator: &Communicator,
    ) -> JobResult<Batch> {
        let ExchangeKind::ToHolders { keys, source, target, receivers, sender_offset: Some(id) } =
            kind
        else {
            return Err(Error::internal("an exchange to other holders has no sender_offset").into());
        };
        let rank = i64::from(communicator.rank().0);
        rows.columns.push(Arc::new(Column::repeat(&Value::Integer(rank), rows.row_count)));
        let fields = &[self.fields, &[Field::new(*id, DataType::BigInt)]].concat();
        let run = ExchangeRun { fields, ..self };
        let (sources, routes_null) = ([source, target], kind.routes_null_key());
        let (mut rows, _) =
            run.send_to_holders(rows, keys, sources, receivers, routes_null, communicator).await?;
        let select_foreign_rows = run.interpreter.compute_rows(rows.row_count / 8, move |_| {
            let senders = rows.columns.last_mut().expect("the rows end with their sender");
            let offsets = senders.iter().map(|sender| sender.as_integer().unwrap_or(rank) - rank);
            let offsets = Vec::from_iter(offsets);
            let is_foreign = Vec::from_iter(offsets.iter().map(|&offset| offset != 0));
            *senders = Arc::new(ColumnData::Integer(offsets).into());
            Ok(rows.filter(&is_foreign))
        });
        Ok(select_foreign_rows.await?)
    }
}
