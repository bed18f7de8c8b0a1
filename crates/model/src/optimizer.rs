//! Turns a part's gradients into steps.

use std::time::Duration;

use faer::{Mat, Side};

use crate::experiment::knob;
use crate::layout::{Block, Weight};
use crate::matrix::{add_product, add_scaled, blend, flush, product, root_mean_square, scale, view};

/// What a part's owner knows about the timing of a step.
#[derive(Clone, Copy, Debug)]
pub struct Pace {
    /// Since the part's last step.
    pub elapsed: Duration,
    /// The length of the run, if it has one. Steps shrink toward its end.
    pub planned: Option<Duration>,
    /// The organiser's factor on every learning rate; normally 1.
    pub rate_scale: f32,
    /// The mean number of steps that the part took between serving these gradients' callers and now.
    pub staleness: f32,
}

pub(crate) struct Optimizer {
    class: &'static str,
    rate: f32,
    rows: usize,
    columns: usize,
    steps: u32,
    mean: Vec<f32>,
    square: Vec<f32>,
    left: Option<Basis>,
    right: Option<Basis>,
    mass: (f32, f32),
}

struct Basis {
    covariance: Vec<f32>,
    vectors: Mat<f32>,
    values: Vec<f32>,
}

impl Basis {
    fn new(side: usize) -> Self {
        Self {
            covariance: vec![0.0; side * side],
            vectors: Mat::identity(side, side),
            values: vec![1.0; side],
        }
    }

    fn refresh(&mut self) {
        let side = self.vectors.nrows();
        let mut c = self.covariance.clone();
        let size = (0..side).map(|i| c[i * side + i]).sum::<f32>() / side as f32;
        if !size.is_normal() {
            return;
        }
        scale(&mut c, size.recip());
        (0..side).for_each(|i| c[i * side + i] += 1e-4);
        if let Ok(eigen) = view(&c, side).self_adjoint_eigen(Side::Lower) {
            self.vectors = eigen.U().to_owned();
            self.values = eigen.S().column_vector().iter().map(|v| v.max(1e-4)).collect();
        }
    }
}

impl Optimizer {
    fn knob(&self, name: &str, default: f32) -> f32 {
        let group = if self.class.starts_with("e") { "ex" } else { "tr" };
        knob(&format!("{}_{name}", self.class), knob(&format!("{group}_{name}"), knob(name, default)))
    }

    pub fn new(block: &Block) -> Self {
        let unit = (block.columns as f32).sqrt().recip();
        let (class, rate) = match block.weight {
            Weight::Embedding => ("tok", 0.08),
            Weight::Query(_) | Weight::Key(_) => ("qk", 0.08 * unit),
            Weight::Value(_) => ("v", 0.08 * unit),
            Weight::Output(_) => ("o", 0.08 * unit),
            Weight::Down(_) | Weight::Up(_) => ("proj", 0.08 * unit),
            Weight::Gate(_) => ("gate", 0.02 * unit),
            Weight::Head => ("head", 0.3 * unit),
            Weight::HeadBias => ("bias", 0.8),
            Weight::Dense => ("dense", 0.003),
            Weight::ExpertInput => ("e1", 0.08 * unit),
            Weight::ExpertOutput => ("e2", 0.08 * unit),
        };
        let (rows, columns) = (block.rows.len(), block.columns);
        let zeros = vec![0.0; block.len()];
        let mut this = Self {
            class,
            rate,
            rows,
            columns,
            steps: 0,
            mean: zeros.clone(),
            square: zeros,
            left: None,
            right: None,
            mass: (0.0, 0.0),
        };
        let soap = this.knob("kind", 2.0) == 2.0 && columns > 1;
        let side_max = this.knob("side_max", 512.0) as usize;
        this.left = (soap && rows <= side_max && this.knob("left", 0.0) > 0.0).then(|| Basis::new(rows));
        this.right =
            (soap && columns <= side_max && this.knob("right", 1.0) > 0.0).then(|| Basis::new(columns));
        this.rate *= this.knob("lr", 1.0) * knob("all", 1.0);
        this
    }

    fn rotate(&self, values: &[f32], back: bool) -> Vec<f32> {
        let mut values = values.to_vec();
        if let Some(left) = &self.left {
            let q = if back { left.vectors.as_ref() } else { left.vectors.transpose() };
            values = product(q, view(&values, self.columns));
        }
        if let Some(right) = &self.right {
            let q = if back { right.vectors.transpose() } else { right.vectors.as_ref() };
            values = product(view(&values, self.columns), q);
        }
        values
    }

    /// `share` is the part of a turnaround that this step stands for. Returns the velocity.
    pub fn velocity(&mut self, gradient: &[f32], share: f32) -> Vec<f32> {
        let fast = 1.0 - (-share / self.knob("t1", 0.5)).exp();
        let slow = 1.0 - (-share / self.knob("t2", 5.0)).exp();
        self.mass = (self.mass.0 + fast * (1.0 - self.mass.0), self.mass.1 + slow * (1.0 - self.mass.1));
        let (fast, slow) = (fast / self.mass.0, slow / self.mass.1);
        blend(&mut self.mean, fast, gradient);
        let mut mean = self.mean.clone();
        blend(&mut mean, self.knob("nest", 0.0), gradient);
        self.steps += 1;
        if self.knob("kind", 2.0) == 1.0 && self.columns > 1 {
            let mut update = orthogonalize(mean, self.rows, self.columns);
            scale(&mut update, self.rate * (self.rows.max(self.columns) as f32).sqrt());
            return update;
        }
        let g = view(gradient, self.columns);
        let refresh = self.steps < 4 || self.steps.is_multiple_of(self.knob("every", 4.0) as u32);
        let cov = 1.0 - (-share / self.knob("t3", 5.0)).exp();
        let kl = self.knob("kl", 0.0);
        let white = |basis: &Option<Basis>, g: faer::MatRef<f32>| -> Mat<f32> {
            match basis {
                Some(basis) if kl > 0.0 => {
                    let r = g * &basis.vectors;
                    let s: Vec<f32> = basis.values.iter().map(|v| (v + 0.01).powf(-0.5 * kl)).collect();
                    Mat::from_fn(r.nrows(), r.ncols(), |i, j| r[(i, j)] * s[j])
                }
                _ => g.to_owned(),
            }
        };
        let (gl, gr) = (white(&self.right, g), white(&self.left, g.transpose()));
        for (basis, g) in [(&mut self.left, gl), (&mut self.right, gr)] {
            if let Some(basis) = basis {
                scale(&mut basis.covariance, 1.0 - cov);
                add_product(&mut basis.covariance, cov, g.as_ref(), g.transpose());
                if refresh {
                    basis.refresh();
                }
            }
        }
        let (rotated, mut update) = (self.rotate(gradient, false), self.rotate(&mean, false));
        for (square, g) in self.square.iter_mut().zip(&rotated) {
            *square = flush(*square + slow * (g * g - *square));
        }
        let floor = self.knob("floor", 0.003)
            * (self.square.iter().sum::<f32>() / self.square.len() as f32).sqrt()
            + 1e-15;
        let cap = self.knob("cap", 2.0);
        for (update, square) in update.iter_mut().zip(&self.square) {
            *update = (*update / (square.sqrt() + floor)).clamp(-cap, cap);
        }
        let (lp, rp, damp) = (self.knob("lp", 0.0), self.knob("rp", 0.25), self.knob("damp", 0.1));
        if lp + rp > 0.0 {
            let factors = |basis: &Option<Basis>, n, p: f32| match basis {
                Some(basis) => basis.values.iter().map(|v| (v + damp).powf(-p)).collect(),
                None => vec![1.0; n],
            };
            let (l, r): (Vec<f32>, Vec<f32>) =
                (factors(&self.left, self.rows, lp), factors(&self.right, self.columns, rp));
            let norm = (root_mean_square(&l) * root_mean_square(&r)).recip();
            for (row, l) in update.chunks_mut(self.columns).zip(l) {
                row.iter_mut().zip(&r).for_each(|(u, r)| *u *= l * r * norm);
            }
        }
        let mut update = self.rotate(&update, true);
        scale(&mut update, self.rate);
        update
    }
}

fn orthogonalize(mut x: Vec<f32>, rows: usize, columns: usize) -> Vec<f32> {
    let norm = root_mean_square(&x) * (x.len() as f32).sqrt();
    scale(&mut x, 1.0 / (norm + 1e-20));
    let side = rows.min(columns);
    for _ in 0..5 {
        let m = view(&x, columns);
        let a = if rows <= columns { product(m, m.transpose()) } else { product(m.transpose(), m) };
        let mut b = product(view(&a, side), view(&a, side));
        scale(&mut b, 2.0315);
        add_scaled(&mut b, -4.7750, &a);
        let mut next = if rows <= columns { product(view(&b, side), m) } else { product(m, view(&b, side)) };
        add_scaled(&mut next, 3.4445, &x);
        x = next;
    }
    x
}
