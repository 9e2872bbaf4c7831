//! Keeps the output of a write's query on the ranks that computed it, until its homes have taken it.
//!
//! The last column of such a plan names each row's home. The query's answer is only a directory.

use std::collections::BTreeMap;
use std::ops::ControlFlow;
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use cutwise_algebra::Plan;
use cutwise_collective::Communicator;
use cutwise_encoding::encode_batch;
use cutwise_expression::{ColumnId, Field};
use cutwise_job::{JobNode, JobResult};
use cutwise_operators::{Relation, stream_local};
use cutwise_runtime::Reservation;
use cutwise_topology::Topology;
use cutwise_types::{Batch, ColumnData, DataType, Error, NodeId, Result, SqlState, Value};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep_until};

use crate::interpreter::Interpreter;
use crate::stage::{Pipeline, StageId, StageOutput};

/// Rows are kept for this long after their query has ended, or a home has last read some.
const RETENTION: Duration = Duration::from_secs(60);
const BLOCK_BYTES: usize = 1 << 20;
const DIRECTORY_COLUMN_COUNT: usize = 4;

/// Where some rows of one home are.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct RowLocation {
    pub host: NodeId,
    /// Names a [`RowsByHome`] on `host`.
    pub id: u64,
    pub block_count: u32,
}

pub type RowDirectory = BTreeMap<NodeId, Vec<RowLocation>>;

/// Encoded batches without the column of their home.
pub struct RowsByHome {
    homes: BTreeMap<NodeId, HomeRows>,
    reservation: Reservation,
    read_time: Instant,
}

#[derive(Default)]
struct HomeRows {
    blocks: Vec<Bytes>,
    pending: Vec<Batch>,
    pending_bytes: usize,
}

/// Dropping it frees the rows.
pub struct RetainedOutput {
    rows: Arc<Mutex<RowsByHome>>,
    host: NodeId,
    id: u64,
}

/// The outputs that a node retains.
#[derive(Default)]
pub struct RetainedOutputs(Mutex<BTreeMap<u64, Weak<Mutex<RowsByHome>>>>);

/// Returns the node that `name`, a value of `cutwise_node`, stands for.
pub fn find_named_home(topology: &Topology, name: &Value) -> Result<NodeId> {
    let Some(name) = name.as_text() else {
        let message = "null value in column \"cutwise_node\" violates not-null constraint";
        return Err(Error::new(SqlState::NOT_NULL_VIOLATION, message));
    };
    topology.find_node(name).ok_or_else(|| {
        let message = format!("cutwise_node names node \"{name}\", which does not exist");
        Error::new(SqlState::UNDEFINED_OBJECT, message)
    })
}

impl HomeRows {
    /// Returns the bytes of the new blocks.
    fn encode_pending_rows(&mut self) -> usize {
        let (batches, block_count) = (std::mem::take(&mut self.pending), self.blocks.len());
        if let Some(first) = batches.first() {
            self.encode_rows(Batch::concatenate(first.columns.len(), &batches));
        }
        self.pending_bytes = 0;
        self.blocks[block_count..].iter().map(Bytes::len).sum()
    }

    fn encode_rows(&mut self, rows: Batch) {
        if rows.row_count > 1 && rows.count_referenced_bytes() > 2 * BLOCK_BYTES {
            self.encode_rows(rows.slice(0..rows.row_count / 2));
            return self.encode_rows(rows.slice(rows.row_count / 2..rows.row_count));
        }
        self.blocks.push(encode_batch(&rows).into());
    }
}

impl RowsByHome {
    pub fn new(reservation: Reservation) -> Self {
        Self { homes: BTreeMap::new(), reservation, read_time: Instant::now() }
    }

    /// The last column of `rows` names their homes. CPU-bound.
    pub fn add_rows(&mut self, mut rows: Batch, topology: &Topology) -> Result<()> {
        let names = rows.columns.pop().ok_or_else(|| Error::internal("rows have no home"))?;
        let mut indexes = BTreeMap::<NodeId, Vec<u32>>::new();
        let mut previous: Option<(usize, NodeId)> = None;
        for row in 0..rows.row_count {
            let is_repeated = |&(other, _): &(usize, NodeId)| match &names.data {
                ColumnData::Text { codes, .. } if names.nulls.is_none() => {
                    codes[row] == codes[other]
                }
                _ => names.compare_at(row, &names, other).is_eq(),
            };
            let home = match previous.filter(is_repeated) {
                Some((_, home)) => home,
                None => find_named_home(topology, &names.get_value(row))?,
            };
            previous = Some((row, home));
            indexes.entry(home).or_default().push(row as u32);
        }
        let mut byte_count = self.reservation.get_byte_count();
        for (home, indexes) in indexes {
            let part =
                if indexes.len() == rows.row_count { rows.clone() } else { rows.take(&indexes) };
            let (home_rows, part_bytes) =
                (self.homes.entry(home).or_default(), part.count_referenced_bytes());
            home_rows.pending.push(part);
            home_rows.pending_bytes += part_bytes;
            byte_count += part_bytes;
            if home_rows.pending_bytes >= BLOCK_BYTES {
                byte_count -= home_rows.pending_bytes;
                byte_count += home_rows.encode_pending_rows();
            }
        }
        self.reservation.resize(byte_count)
    }

    /// CPU-bound.
    pub fn finish(mut self) -> Result<Self> {
        self.homes.values_mut().for_each(|rows| _ = rows.encode_pending_rows());
        self.update_reservation().map(|()| self)
    }

    fn update_reservation(&mut self) -> Result<()> {
        let blocks = self.homes.values().flat_map(|rows| &rows.blocks);
        self.reservation.resize(blocks.map(Bytes::len).sum())
    }
}

impl RetainedOutputs {
    /// `rows` are finished.
    pub fn retain_rows(&self, node: &JobNode, rows: RowsByHome) -> RetainedOutput {
        let (id, rows) = (node.draw_random(), Arc::new(Mutex::new(rows)));
        let mut outputs = self.0.lock();
        outputs.retain(|_, rows| rows.strong_count() > 0);
        outputs.insert(id, Arc::downgrade(&rows));
        RetainedOutput { rows, host: node.id, id }
    }

    /// Returns `None` if the rows have expired, or this process never had them.
    pub fn read_block(&self, id: u64, home: NodeId, index: u32) -> Option<Bytes> {
        let rows = self.0.lock().get(&id)?.upgrade()?;
        let mut rows = rows.lock();
        rows.read_time = Instant::now();
        rows.homes.get(&home)?.blocks.get(index as usize).cloned()
    }

    /// Frees the rows of a `home` that has read all of them.
    pub fn release_rows(&self, id: u64, home: NodeId) {
        if let Some(rows) = self.0.lock().get(&id).and_then(Weak::upgrade) {
            let mut rows = rows.lock();
            rows.homes.remove(&home);
            // It only shrinks.
            rows.update_reservation().ok();
        }
    }
}

impl RetainedOutput {
    pub fn list_locations(&self) -> Vec<(NodeId, RowLocation)> {
        let Self { host, id, .. } = *self;
        let locate = |(&home, rows): (&NodeId, &HomeRows)| {
            (home, RowLocation { host, id, block_count: rows.blocks.len() as u32 })
        };
        self.rows.lock().homes.iter().map(locate).collect()
    }

    async fn wait_for_expiry(self) {
        self.rows.lock().read_time = Instant::now();
        loop {
            let expiry = self.rows.lock().read_time + RETENTION;
            if expiry <= Instant::now() {
                return;
            }
            sleep_until(expiry).await;
        }
    }
}

/// `answer` is that of a query whose ranks have retained their rows.
pub fn decode_row_directory(answer: &Batch) -> RowDirectory {
    let mut directory = RowDirectory::new();
    for row in answer.to_rows() {
        let [home, host, id, block_count] =
            std::array::from_fn(|index| row[index].as_integer().unwrap_or_default());
        let location = RowLocation {
            host: NodeId(host as u16),
            id: id as u64,
            block_count: block_count as u32,
        };
        directory.entry(NodeId(home as u16)).or_default().push(location);
    }
    directory
}

fn encode_row_directory(locations: Vec<(NodeId, RowLocation)>) -> Relation {
    let rows = Vec::from_iter(locations.into_iter().map(|(home, location)| {
        [home.0.into(), location.host.0.into(), location.id as i64, location.block_count.into()]
            .map(Value::Integer)
    }));
    let ids = (0..DIRECTORY_COLUMN_COUNT as u32).map(ColumnId);
    let fields = ids.map(|id| Field::new(id, DataType::BigInt)).collect();
    Relation { batch: Batch::from_rows(DIRECTORY_COLUMN_COUNT, &rows), ..Relation::empty(fields) }
}

impl Interpreter<'_> {
    /// Retains `output`, that of the last stage `id`, and delivers the directory of all ranks.
    pub(crate) async fn retain_output(
        &self,
        id: StageId,
        output: StageOutput,
        channel: &Communicator,
    ) -> JobResult<()> {
        let (rank, is_short) = (self.rank, output.is_held() && output.rows.row_count() == 0);
        let plan = Plan::Reference { id: id.to_output_id(), fields: output.rows.fields.clone() };
        let pipeline = Pipeline::bind_inputs(plan, &[(id, output)].into());
        let topology = rank.catalog.topology.clone();
        let split_rows = self.compute_rows(if is_short { 0 } else { usize::MAX }, move |context| {
            let mut rows = RowsByHome::new(context.reserve_memory(0)?);
            let _ =
                stream_local(&pipeline.plan, &pipeline.create_context(context), &mut |batch| {
                    rows.add_rows(batch, &topology).map(ControlFlow::Continue)
                })?;
            rows.finish()
        });
        let output = self.executor.retained_outputs.retain_rows(&rank.node, split_rows.await?);
        let locations = output.list_locations();
        let has_rows = !locations.is_empty();
        let directory = channel.reduce(&rank.control_tree, locations, Vec::extend).await?;
        let end = directory.map(|locations| {
            rank.deliver_answer(encode_row_directory(locations), channel.get_logical_time())
        });
        // The retention starts when the slowest rank has finished.
        channel.open_channel(0).broadcast(&rank.control_tree, end).await?;
        if has_rows {
            rank.node.spawn_task(output.wait_for_expiry());
        }
        Ok(())
    }
}
