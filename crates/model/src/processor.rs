//! Where the trunk's arithmetic runs, and how numbers get there and back.

use burn::tensor::{Device, Int, Tensor, TensorData};

use crate::ModelSpec;

/// A narrower model spends its time starting the card's kernels, and is faster on the CPU.
const GPU_WIDTH_MIN: usize = 256;

/// The CPU, or a graphics card.
#[derive(Clone)]
pub struct Processor {
    device: Device,
    card: Option<String>,
}

impl Processor {
    pub fn cpu() -> Self {
        Self { device: Device::flex(), card: None }
    }

    /// A graphics card that has just got a small sum right. Always `None` without the `gpu` feature.
    pub fn gpu() -> Option<Self> {
        #[cfg(feature = "gpu")]
        {
            // burn reports a missing or broken driver by panicking.
            static FOUND: std::sync::OnceLock<Option<Processor>> = std::sync::OnceLock::new();
            FOUND.get_or_init(|| std::panic::catch_unwind(Self::find_card).ok().flatten()).clone()
        }
        #[cfg(not(feature = "gpu"))]
        None
    }

    #[cfg(feature = "gpu")]
    fn find_card() -> Option<Self> {
        use burn::tensor::{DeviceKind, DeviceType};
        let present = Device::enumerate(DeviceType::Wgpu).into_vec();
        // Not a software renderer, which would be slower than the CPU that it runs on.
        let cards = [DeviceKind::DiscreteGpu(0), DeviceKind::IntegratedGpu(0)].map(Device::wgpu);
        let device = cards.into_iter().find(|card| present.contains(card))?;
        let processor = Self { card: Some(device.identity()?.name), device };
        let matrix = processor.upload(vec![1.0, 2.0, 3.0, 4.0], 2);
        (download(matrix.clone().matmul(matrix)) == [7.0, 10.0, 15.0, 22.0]).then_some(processor)
    }

    /// What a trainer of this model uses on this machine.
    pub fn best_for(spec: &ModelSpec) -> Self {
        (spec.width >= GPU_WIDTH_MIN).then(Self::gpu).flatten().unwrap_or_else(Self::cpu)
    }

    /// For a person to read.
    pub fn name(&self) -> &str {
        self.card.as_deref().unwrap_or("CPU")
    }

    pub(crate) fn is_gpu(&self) -> bool {
        self.card.is_some()
    }

    pub(crate) fn upload(&self, values: Vec<f32>, columns: usize) -> Tensor<2> {
        let shape = [values.len() / columns, columns];
        Tensor::from_data(TensorData::new(values, shape), &self.device)
    }

    /// A token outside the vocabulary is taken for its last, rather than read out of bounds.
    pub(crate) fn upload_tokens(
        &self,
        tokens: impl Iterator<Item = u32>,
        vocab: usize,
        columns: usize,
    ) -> Tensor<2, Int> {
        let tokens: Vec<i32> = tokens.map(|token| token.min(vocab as u32 - 1) as i32).collect();
        let shape = [tokens.len() / columns, columns];
        Tensor::from_data(TensorData::new(tokens, shape), &self.device)
    }
}

pub(crate) fn download(tensor: Tensor<2>) -> Vec<f32> {
    tensor.try_into_vec_as().expect("the device holds 32-bit floats, and is still there")
}
