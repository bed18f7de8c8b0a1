//! What keeps bad gradients, outputs and saves from spoiling the model.

#[cfg(feature = "hostile")]
pub mod attack;
pub mod clipping;
pub mod influence;
pub mod outliers;
pub mod plausibility;
#[cfg(test)]
mod poisoning_tests;
