//! The device on which the trunk's large matrix products run. They are nearly all of its arithmetic.

use faer::MatRef;

use crate::ModelSpec;
#[cfg(feature = "gpu")]
use crate::kernels::gpu::Gpu;
use crate::kernels::matrix;

/// A narrower model spends its time starting the card's kernels, and is faster on the CPU.
const GPU_WIDTH_MIN: usize = 256;

/// The CPU, or a graphics card for as long as there is one that works.
#[derive(Clone, Default)]
pub struct Device {
    #[cfg_attr(not(feature = "gpu"), allow(dead_code))]
    prefers_gpu: bool,
}

impl Device {
    pub fn cpu() -> Self {
        Self::default()
    }

    /// Loads the driver, which nothing else does. `None` unless a card gets a small sum right, and always
    /// without the `gpu` feature.
    pub fn gpu() -> Option<Self> {
        #[cfg(feature = "gpu")]
        return Gpu::find().map(|_| Self { prefers_gpu: true });
        #[cfg(not(feature = "gpu"))]
        None
    }

    pub fn suits_a_gpu(spec: &ModelSpec) -> bool {
        spec.width >= GPU_WIDTH_MIN
    }

    /// What a trainer of this model uses: a card from when [`Self::gpu`] has found one.
    pub fn best_for(spec: &ModelSpec) -> Self {
        Self { prefers_gpu: Self::suits_a_gpu(spec) }
    }

    /// Whether a library's panic just now is likely to be the driver's. Those are caught, and cost only the card.
    pub fn is_in_driver() -> bool {
        #[cfg(feature = "gpu")]
        return crate::kernels::gpu::is_in_driver();
        #[cfg(not(feature = "gpu"))]
        false
    }

    /// If not, a thread that uses it spends most of its time waiting.
    pub fn is_cpu(&self) -> bool {
        #[cfg(feature = "gpu")]
        return self.working_gpu().is_none();
        #[cfg(not(feature = "gpu"))]
        true
    }

    /// For a person to read.
    pub fn name(&self) -> &str {
        #[cfg(feature = "gpu")]
        if let Some(gpu) = self.working_gpu() {
            return &gpu.name;
        }
        "CPU"
    }

    /// In row order.
    pub(crate) fn matmul(&self, left: MatRef<f32>, right: MatRef<f32>) -> Vec<f32> {
        #[cfg(feature = "gpu")]
        if let Some(product) = self.working_gpu().and_then(|gpu| gpu.matmul(left, right)) {
            return product;
        }
        matrix::matmul(left, right)
    }

    #[cfg(feature = "gpu")]
    fn working_gpu(&self) -> Option<&'static Gpu> {
        Gpu::found().filter(|_| self.prefers_gpu)
    }
}
