//! Matrix products on any vendor's graphics card, through burn and wgpu.

use std::sync::OnceLock;

use burn::tensor::{Device, DeviceKind, DeviceType, Tensor, TensorData};
use faer::MatRef;

use crate::matrix::view;

/// A smaller product is done sooner than it can be sent to the card and back.
const MULTIPLICATIONS_MIN: usize = 1 << 26;

#[derive(Clone)]
pub(crate) struct Card {
    device: Device,
    pub name: String,
}

impl Card {
    pub fn find() -> Option<Self> {
        // burn reports a missing or broken driver by panicking.
        static FOUND: OnceLock<Option<Card>> = OnceLock::new();
        FOUND.get_or_init(|| std::panic::catch_unwind(Self::try_each).ok().flatten()).clone()
    }

    fn try_each() -> Option<Self> {
        let present = Device::enumerate(DeviceType::Wgpu).into_vec();
        // Not a software renderer, which would be slower than the CPU that it runs on.
        let cards = [DeviceKind::DiscreteGpu(0), DeviceKind::IntegratedGpu(0)].map(Device::wgpu);
        let device = cards.into_iter().find(|card| present.contains(card))?;
        let card = Self { name: device.identity()?.name, device };
        let matrix = view(&[1.0, 2.0, 3.0, 4.0], 2);
        (card.multiply(matrix, matrix.transpose())? == [5.0, 11.0, 11.0, 25.0]).then_some(card)
    }

    /// In row order; `None` if the CPU had better do it.
    pub fn product(&self, left: MatRef<f32>, right: MatRef<f32>) -> Option<Vec<f32>> {
        let is_large = left.nrows() * left.ncols() * right.ncols() >= MULTIPLICATIONS_MIN;
        is_large.then(|| self.multiply(left, right))?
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
