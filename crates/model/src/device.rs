//! Where the trunk's arithmetic runs, and how numbers get there and back.

use burn::tensor::{Device, Tensor, TensorData};

pub(crate) fn device() -> Device {
    Device::flex()
}

/// What a trainer on this machine computes on, for a person to read.
pub fn device_name() -> String {
    "CPU".into()
}

pub(crate) fn upload(values: Vec<f32>, columns: usize) -> Tensor<2> {
    let shape = [values.len() / columns, columns];
    Tensor::from_data(TensorData::new(values, shape), &device())
}

pub(crate) fn download(tensor: Tensor<2>) -> Vec<f32> {
    tensor.try_into_vec_as().expect("the device holds 32-bit floats, and is still there")
}
