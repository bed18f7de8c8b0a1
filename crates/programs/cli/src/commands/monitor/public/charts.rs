//! The public page's two pictures, as SVG.

use std::fmt::{self, Display, Formatter};
use std::ops::Range;

use hivemesh_ids::PartId;
use hivemesh_model::ModelSpec;
use hivemesh_node::Point;

use crate::commands::monitor::Survey;
use crate::words::count;

/// The most intervals along an axis.
const INTERVALS_MAX: f64 = 5.0;
/// The side of a cell of the map, in pixels, which shrinks to keep the whole map within about this area.
const CELL_PIXELS: (f64, f64) = (4.0, 18.0);
const MAP_PIXELS: f64 = 300_000.0;

pub struct Curve<'a>(pub &'a [Point]);

/// Round numbers from at most `low` to at least `high`. There are two or more.
fn ticks(low: f64, high: f64, step_min: f64) -> Vec<f64> {
    let least = ((high - low) / INTERVALS_MAX).max(step_min);
    let power = 10_f64.powf(least.log10().floor());
    let step = [1.0, 2.0, 5.0]
        .map(|digit| digit * power)
        .into_iter()
        .find(|&step| step >= least)
        .unwrap_or(10.0 * power);
    let first = (low / step).floor() as i64;
    (first..=((high / step).ceil() as i64).max(first + 1)).map(|index| index as f64 * step).collect()
}

impl Display for Curve<'_> {
    fn fmt(&self, f: &mut Formatter) -> fmt::Result {
        let scored =
            |point: &Point| Some((point.tokens as f64, point.bits_per_byte.filter(|bits| bits.is_finite())?));
        let points =
            Vec::from_iter(self.0.iter().filter_map(scored).map(|(tokens, bits)| (tokens, f64::from(bits))));
        let Some(&(last_tokens, last_bits)) = points.last() else {
            return write!(f, "<p>The curve starts once the swarm has scored its model.</p>");
        };
        let bits = || points.iter().map(|&(_, bits)| bits);
        let across = ticks(0.0, points.iter().map(|&(tokens, _)| tokens).fold(0.0, f64::max), 1.0);
        let up = ticks(bits().fold(f64::MAX, f64::min), bits().fold(0.0, f64::max), 0.01);
        let percent =
            |ticks: &[f64], value: f64| 100.0 * (value - ticks[0]) / (ticks[ticks.len() - 1] - ticks[0]);
        let (x, y) = (|tokens| percent(&across, tokens), |bits| 100.0 - percent(&up, bits));
        // Only the line is stretched to the page's width, so that the labels keep their size on a phone.
        writeln!(f, r#"<svg class="curve" role="img" aria-label="The loss against the tokens trained on">"#)?;
        for &bits in &up {
            let y = y(bits);
            writeln!(
                f,
                r#"<line x2="100%" y1="{y:.2}%" y2="{y:.2}%"/><text class="y" x="-8" y="{y:.2}%">{bits:.2}</text>"#
            )?;
        }
        for &tokens in &across {
            let label = if tokens == 0.0 { "0 tokens".into() } else { count(tokens) };
            writeln!(f, r#"<text x="{:.2}%" y="100%" dy="20">{label}</text>"#, x(tokens))?;
        }
        write!(f, r#"<svg viewBox="0 0 100 100" preserveAspectRatio="none"><polyline points=""#)?;
        points.iter().try_for_each(|&(tokens, bits)| write!(f, "{:.2},{:.2} ", x(tokens), y(bits)))?;
        write!(f, r#""/></svg><circle cx="{:.2}%" cy="{:.2}%" r="4"/></svg>"#, x(last_tokens), y(last_bits))
    }
}

#[derive(Clone, Copy, PartialEq)]
pub enum Cell {
    Waiting,
    Unsaved,
    Saved { step: u64, copies: usize },
}

impl Cell {
    pub fn all(survey: &Survey, parts: u32) -> Vec<Self> {
        let mut cells = vec![Self::Waiting; parts as usize];
        let hosted = survey.parts.iter().filter(|one| one.owner.is_some()).map(|one| match &one.saved {
            Some(saved) => (one.part, Self::Saved { step: saved.version.step, copies: saved.holders.len() }),
            None => (one.part, Self::Unsaved),
        });
        for (part, cell) in hosted.chain(survey.waiting.iter().map(|one| (one.part, Self::Waiting))) {
            cells.get_mut(part.0 as usize).into_iter().for_each(|place| *place = cell);
        }
        cells
    }
}

/// A block for each layer's experts, and one for the trunk's shards.
pub struct Map<'a> {
    pub model: &'a ModelSpec,
    pub cells: &'a [Cell],
}

impl Map<'_> {
    fn block(&self, f: &mut Formatter, title: &str, parts: Range<u32>) -> fmt::Result {
        let cells = &self.cells[parts.start as usize..parts.end as usize];
        let steps = |cell: &Cell| if let Cell::Saved { step, .. } = cell { *step } else { 0 };
        let most = cells.iter().map(steps).fold(1, u64::max);
        // A few layers have wide blocks, and many have square ones.
        let widening = (4.0 / self.model.expert_layers() as f64).max(1.0);
        let columns = (cells.len() as f64 * widening).sqrt().ceil() as usize;
        let pixels = (MAP_PIXELS / self.cells.len() as f64).sqrt().clamp(CELL_PIXELS.0, CELL_PIXELS.1);
        let (rows, width) = (cells.len().div_ceil(columns.max(1)), pixels * columns as f64);
        writeln!(
            f,
            r#"<figure><figcaption>{title}</figcaption><svg viewBox="0 0 {columns} {rows}" width="{width:.0}">"#
        )?;
        for (place, (part, cell)) in parts.zip(cells).enumerate() {
            let (look, state) = match *cell {
                Cell::Waiting => (r#"class="waiting""#.into(), "waiting for a host".into()),
                Cell::Unsaved => (r#"class="unsaved""#.into(), "not saved yet".into()),
                Cell::Saved { step, copies } => (
                    format!(r#"opacity="{:.2}""#, 0.3 + 0.7 * step as f64 / most as f64),
                    format!("step {step} saved on {copies} machines"),
                ),
            };
            let (x, y, name) = (place % columns, place / columns, self.model.part_name(PartId(part)));
            writeln!(
                f,
                r#"<rect x="{x}" y="{y}" width=".88" height=".88" rx=".2" {look}><title>{name}: {state}</title></rect>"#
            )?;
        }
        writeln!(f, "</svg></figure>")
    }
}

impl Display for Map<'_> {
    fn fmt(&self, f: &mut Formatter) -> fmt::Result {
        if self.cells.is_empty() {
            return write!(f, "<p>The swarm has yet to say who has them.</p>");
        }
        writeln!(f, r#"<div class="map">"#)?;
        for layer in 0..self.model.expert_layers() {
            self.block(f, &format!("Layer {}", layer + 1), self.model.experts_in(layer))?;
        }
        self.block(f, "Trunk", self.model.experts()..self.model.parts())?;
        write!(
            f,
            r#"</div><p class="key"><i></i>saved, and stronger for more steps <i class="unsaved"></i>not saved yet <i class="waiting"></i>waiting for a host</p>"#
        )
    }
}
