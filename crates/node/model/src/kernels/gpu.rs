//! Matrix products on any vendor's graphics card, through burn and wgpu.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};

use burn::tensor::{Device, DeviceKind, DeviceType, Tensor, TensorData};
use faer::MatRef;

use crate::kernels::matrix::view;

/// A smaller product is done sooner than it can be sent to the card and back.
const MULTIPLICATIONS_MIN: usize = 1 << 26;

static FOUND: OnceLock<Option<Gpu>> = OnceLock::new();
static HAS_FAILED: AtomicBool = AtomicBool::new(false);
static CALLS_IN_DRIVER: AtomicUsize = AtomicUsize::new(0);

pub(crate) fn is_in_driver() -> bool {
    CALLS_IN_DRIVER.load(Ordering::SeqCst) > 0
}

/// burn reports a missing or broken driver by panicking. After that the card is never used again.
fn in_driver<T>(call: impl FnOnce() -> Option<T>) -> Option<T> {
    CALLS_IN_DRIVER.fetch_add(1, Ordering::SeqCst);
    let outcome = catch_unwind(AssertUnwindSafe(call));
    CALLS_IN_DRIVER.fetch_sub(1, Ordering::SeqCst);
    outcome.inspect_err(|_| HAS_FAILED.store(true, Ordering::SeqCst)).ok()?
}

pub(crate) struct Gpu {
    device: Device,
    pub name: String,
}

impl Gpu {
    pub fn find() -> Option<&'static Self> {
        FOUND.get_or_init(|| in_driver(Self::try_each));
        Self::found()
    }

    pub fn found() -> Option<&'static Self> {
        FOUND.get()?.as_ref().filter(|_| !HAS_FAILED.load(Ordering::SeqCst))
    }

    fn try_each() -> Option<Self> {
        let present = Device::enumerate(DeviceType::Wgpu).into_vec();
        // Not a software renderer, which would be slower than the CPU that it runs on.
        let gpus = [DeviceKind::DiscreteGpu(0), DeviceKind::IntegratedGpu(0)].map(Device::wgpu);
        let device = gpus.into_iter().find(|gpu| present.contains(gpu))?;
        let gpu = Self { name: device.identity()?.name, device };
        let matrix = view(&[1.0, 2.0, 3.0, 4.0], 2);
        (gpu.multiply(matrix, matrix.transpose())? == [5.0, 11.0, 11.0, 25.0]).then_some(gpu)
    }

    /// In row order; `None` if the CPU had better do it.
    pub fn matmul(&self, left: MatRef<f32>, right: MatRef<f32>) -> Option<Vec<f32>> {
        let is_large = left.nrows() * left.ncols() * right.ncols() >= MULTIPLICATIONS_MIN;
        is_large.then(|| in_driver(|| self.multiply(left, right)))?
    }

    fn multiply(&self, left: MatRef<f32>, right: MatRef<f32>) -> Option<Vec<f32>> {
        self.upload(left)?.matmul(self.upload(right)?).try_into_vec_as().ok()
    }

    /// A transposed view is sent as it lies in memory.
    fn upload(&self, matrix: MatRef<f32>) -> Option<Tensor<2>> {
        let as_it_lies = |matrix: MatRef<f32>| {
            let rows: Vec<&[f32]> = matrix.try_as_row_major()?.row_iter().map(|row| row.as_slice()).collect();
            Some(Tensor::<2>::from_data(
                TensorData::new(rows.concat(), [matrix.nrows(), matrix.ncols()]),
                &self.device,
            ))
        };
        as_it_lies(matrix).or_else(|| Some(as_it_lies(matrix.transpose())?.transpose()))
    }
}
