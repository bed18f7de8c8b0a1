//! The card as a [`Device`](hivemesh_model::device::Device). It computes in 32-bit floats, so it differs only by
//! rounding from the processor at full precision.

mod attention;
mod device;
pub(crate) mod expert;
mod product;
mod pushes;
mod weights;

use std::ops::Range;
use std::sync::Arc;
use std::sync::mpsc::Receiver;
use std::time::Duration;

use parking_lot::Mutex;

pub use self::product::Tile;
use self::pushes::Residuals;
use self::weights::ResidentWeights;
use crate::Failure;
use crate::room::Seat;
use crate::session::{Buffer, Session, Shader, Traffic};

/// A dispatch may have 65,535 workgroups along each axis.
const ROWS_PER_AXIS: usize = 1 << 15;

/// A card, through one driver's process. Clones share it, and it ends with the last of them.
#[derive(Clone)]
pub struct Gpu {
    pub(crate) session: Arc<Session>,
    pub(crate) weights: Arc<Mutex<ResidentWeights>>,
    residuals: Arc<Residuals>,
    /// For small products, and for large ones.
    tiles: [Tile; 2],
    /// That of the step which this clone is for. Without one, a stage waits for nothing.
    seat: Option<Arc<Seat>>,
}

/// A matrix on the card, in row order. Clones share the numbers until one of them changes.
#[derive(Clone)]
pub struct Tensor {
    buffer: Arc<Buffer>,
    pub(crate) rows: usize,
    pub(crate) columns: usize,
}

impl Gpu {
    /// `command` must lead to [`crate::serve`]. The card is given up if any result takes longer than `timeout`.
    pub fn open(
        command: std::process::Command,
        timeout: Duration,
        memory_limit_bytes: u64,
    ) -> Result<Self, Failure> {
        let session = Arc::new(Session::start(command, timeout, memory_limit_bytes)?);
        Ok(Self {
            session,
            weights: Arc::default(),
            residuals: Arc::default(),
            tiles: [Tile::SMALL, Tile::LARGE],
            seat: None,
        })
    }

    /// For timing other tiles than the usual small and large one.
    pub fn with_tiles(self, tiles: [Tile; 2]) -> Self {
        Self { tiles, ..self }
    }

    pub(crate) fn in_seat(&self, seat: Arc<Seat>) -> Self {
        Self { seat: Some(seat), ..self.clone() }
    }

    pub fn name(&self) -> &str {
        &self.session.adapter.name
    }

    /// Once there is one, all that is read from the card is NaN.
    pub fn failure(&self) -> Option<Failure> {
        self.session.process.failure().cloned()
    }

    pub fn allocated_bytes(&self) -> u64 {
        self.session.allocated_bytes()
    }

    /// Since this was last called.
    pub fn take_traffic(&self) -> Traffic {
        self.session.take_traffic()
    }

    /// Its numbers are whatever the memory held.
    pub(crate) fn tensor(&self, rows: usize, columns: usize) -> Tensor {
        Tensor { buffer: Arc::new(self.session.allocate(rows * columns)), rows, columns }
    }

    fn zeros(&self, rows: usize, columns: usize) -> Tensor {
        let zeros = self.tensor(rows, columns);
        self.for_each_row("clear", &[], &[&zeros], &[]);
        zeros
    }

    fn upload_words(&self, words: Vec<u32>, columns: usize) -> Tensor {
        Tensor { rows: words.len() / columns, columns, buffer: Arc::new(self.session.upload(words)) }
    }

    fn read_rows(&self, tensor: &Tensor, rows: Range<usize>) -> Vec<f32> {
        self.session.read(&tensor.buffer, rows.start * tensor.columns..rows.end * tensor.columns)
    }

    /// Asks for the numbers, and doesn't wait.
    pub(crate) fn request(&self, tensor: &Tensor) -> Receiver<Vec<f32>> {
        self.session.request(&tensor.buffer, 0..tensor.rows * tensor.columns)
    }

    /// Call it before changing a tensor in place.
    fn unshare<'a>(&self, tensor: &'a mut Tensor) -> &'a Tensor {
        if Arc::strong_count(&tensor.buffer) > 1 {
            let copy = self.tensor(tensor.rows, tensor.columns);
            self.for_each_row("copy", &[tensor], &[&copy], &[]);
            *tensor = copy;
        }
        tensor
    }

    /// Runs a kernel of `rows.wgsl` over the rows of its first output.
    fn for_each_row(&self, kernel: &str, inputs: &[&Tensor], outputs: &[&Tensor], arguments: &[usize]) {
        self.for_each_row_of([outputs[0].rows, outputs[0].columns], kernel, inputs, outputs, arguments);
    }

    fn for_each_row_of(
        &self,
        shape: [usize; 2],
        kernel: &str,
        inputs: &[&Tensor],
        outputs: &[&Tensor],
        arguments: &[usize],
    ) {
        let source = || {
            let kernels = include_str!("rows.wgsl").replace("KERNEL", kernel);
            format!("const ROWS_PER_AXIS = {ROWS_PER_AXIS}u;\n{kernels}")
        };
        let [inputs, outputs] =
            [inputs, outputs].map(|tensors| Vec::from_iter(tensors.iter().map(|tensor| &*tensor.buffer)));
        self.session.run(
            Shader { name: kernel, entry: "for_each_row", source: &source },
            [&inputs, &outputs],
            shape.iter().chain(arguments).chain(&[0; 3]).take(5).map(|&argument| argument as u32).collect(),
            [shape[0].min(ROWS_PER_AXIS), shape[0].div_ceil(ROWS_PER_AXIS), 1],
        );
    }
}
