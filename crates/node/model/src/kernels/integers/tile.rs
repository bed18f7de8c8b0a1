//! The innermost loop, for each instruction set. It keeps a tile of the product in registers.
//!
//! This is the model's only unsafe code. All of it rests on one rule: an [`InstructionSet`] exists only if the processor
//! has its instructions. No memory is reached except through slices.

#![allow(unsafe_code, reason = "instructions are chosen at run time")]

use std::arch::asm;
use std::arch::x86_64::*;
use std::ops::Range;

use pulp::bytemuck::cast;

use super::{Line, PANEL, STRIP, Target, UNROLLED, Upcoming, Vectors, narrow, pack};
use crate::kernels::product::{Precision, Side};

#[derive(Clone, Copy, Debug)]
pub(in crate::kernels) struct InstructionSet(Kind);

#[derive(Clone, Copy, Debug)]
enum Kind {
    Avx512Vnni,
    AvxVnni,
    Avx512,
    Avx2,
}

impl InstructionSet {
    /// Those that this processor has, the fastest first.
    pub fn available() -> impl Iterator<Item = Self> {
        let has_avx2 = is_x86_feature_detected!("avx2") && is_x86_feature_detected!("fma");
        let kinds = [
            (Kind::Avx512Vnni, is_x86_feature_detected!("avx512f") && is_x86_feature_detected!("avx512vnni")),
            (Kind::AvxVnni, is_x86_feature_detected!("avxvnni")),
            (Kind::Avx512, is_x86_feature_detected!("avx512f") && is_x86_feature_detected!("avx512bw")),
            (Kind::Avx2, true),
        ];
        kinds.into_iter().filter_map(move |(kind, has_rest)| (has_avx2 && has_rest).then_some(Self(kind)))
    }

    pub(super) fn pack(
        self,
        source: &Vectors,
        vectors: Range<usize>,
        depth: &Range<usize>,
        strips: &mut [Line],
    ) {
        // SAFETY: `available` found AVX2 and FMA.
        unsafe { pack::pack(source, vectors, depth, strips) }
    }

    pub(super) fn narrow(self, wide: &[Line], vectors: usize, side: Side, panel: &mut [Line]) {
        // SAFETY: `available` found AVX2 and FMA.
        unsafe { narrow::narrow(wide, vectors, side, panel) }
    }

    pub(super) fn multiply_panel(
        self,
        precision: Precision,
        target: Target,
        panel: &[Line],
        strip: &[Line],
        upcoming: &mut Upcoming,
    ) {
        let kernel = match (self.0, precision == Precision::Quarter) {
            (Kind::Avx512Vnni, false) => avx512_vnni::multiply_panel,
            (Kind::Avx512Vnni, true) => avx512_vnni_bytes::multiply_panel,
            (Kind::AvxVnni, false) => avx_vnni::multiply_panel,
            (Kind::AvxVnni, true) => avx_vnni_bytes::multiply_panel,
            (Kind::Avx512, false) => avx512::multiply_panel,
            (Kind::Avx512, true) => avx512_bytes::multiply_panel,
            (Kind::Avx2, false) => avx2::multiply_panel,
            (Kind::Avx2, true) => avx2_bytes::multiply_panel,
        };
        // SAFETY: `available` found the features that each of these enables.
        unsafe { kernel(target, panel, strip, upcoming) }
    }
}

#[inline(always)]
fn segments(panel: &[Line]) -> &[[Line; UNROLLED]] {
    panel[1..].as_chunks().0
}

/// How a kernel's instructions add up their products.
#[derive(PartialEq)]
enum Sums {
    /// Two of 16 bits into each 32-bit lane.
    Words,
    /// Four of 8 bits into each 32-bit lane, which begins with the left side's total correction.
    Bytes,
    /// Two of 8 bits into each 16-bit lane, which begins with the segment's correction and is widened at its end.
    Segments,
}

/// One or two instructions that add the products of `$left` and `$right` to `$sums`. They are not intrinsics, since LLVM
/// reorders those until it runs out of registers, and splits `vpdpwssd` in two.
macro_rules! add_products {
    ($class:ident, [$fused:literal], $sums:expr, $left:expr, $right:expr) => {
        // SAFETY: it touches only its registers.
        unsafe {
            asm!(concat!($fused, " {}, {}, {}"), inout($class) $sums, in($class) $right, in($class) $left,
                options(pure, nomem, nostack, preserves_flags))
        }
    };
    ($class:ident, [$multiply:literal, $add:literal], $sums:expr, $left:expr, $right:expr) => {
        // SAFETY: it touches only its registers.
        unsafe {
            asm!(concat!($multiply, " {3}, {1}, {2}"), concat!($add, " {0}, {0}, {3}"), inout($class) $sums,
                in($class) $right, in($class) $left, out($class) _, options(pure, nomem, nostack, preserves_flags))
        }
    };
}

/// A tile has at most `$rows` rows.
macro_rules! kernel {
    ($name:ident, $features:literal, $register:ty, $class:ident, $rows:literal, $sums:ident, $instructions:tt) => {
        mod $name {
            use super::*;

            const LANES: usize = size_of::<$register>() / 4;

            #[target_feature(enable = $features)]
            pub fn multiply_panel(
                mut target: Target,
                panel: &[Line],
                strip: &[Line],
                upcoming: &mut Upcoming,
            ) {
                let mut row = 0;
                while row < target.rows.len() {
                    // A tile of under four rows waits for its own sums, so rows are shared out evenly.
                    let rest = target.rows.len() - row;
                    row += match if rest < 2 * $rows && rest > $rows { rest / 2 } else { rest }.min($rows) {
                        8.. => tile::<8>(&mut target, row, panel, strip, upcoming),
                        7 => tile::<7>(&mut target, row, panel, strip, upcoming),
                        6 => tile::<6>(&mut target, row, panel, strip, upcoming),
                        5 => tile::<5>(&mut target, row, panel, strip, upcoming),
                        4 => tile::<4>(&mut target, row, panel, strip, upcoming),
                        3 => tile::<3>(&mut target, row, panel, strip, upcoming),
                        2 => tile::<2>(&mut target, row, panel, strip, upcoming),
                        _ => tile::<1>(&mut target, row, panel, strip, upcoming),
                    };
                }
            }

            #[inline(always)]
            fn broadcast<const ROWS: usize>(line: &Line, first_row: usize, row: usize) -> $register {
                cast([line.0.as_flattened()[first_row.min(PANEL - ROWS) + row]; LANES])
            }

            /// Multiplies `ROWS` of the panel's rows by the whole strip, and returns that number.
            #[inline(never)]
            #[target_feature(enable = $features)]
            fn tile<const ROWS: usize>(
                target: &mut Target,
                first_row: usize,
                panel: &[Line],
                strip: &[Line],
                upcoming: &mut Upcoming,
            ) -> usize {
                target.prefetch(first_row..first_row + ROWS);
                let (low, high) = strip.split_at(strip.len() / 2);
                let (panel, corrections) = panel.split_at(low.len());
                let (mut address, fetches) =
                    (upcoming.address, (upcoming.pace * ROWS).div_ceil(size_of::<Line>()));
                let mut sums: [[$register; STRIP / LANES]; ROWS] = [cast([0; STRIP]); ROWS];
                if Sums::$sums == Sums::Bytes {
                    for row in 0..ROWS {
                        sums[row].fill(broadcast::<ROWS>(
                            &corrections[corrections.len() - 1],
                            first_row,
                            row,
                        ));
                    }
                }
                let (lefts, lows, highs) = (segments(panel), segments(low), segments(high));
                for (segment, ((left, low), high)) in lefts.iter().zip(lows).zip(highs).enumerate() {
                    for _ in 0..fetches {
                        _mm_prefetch::<_MM_HINT_T1>(address);
                        address = address.wrapping_add(size_of::<Line>());
                    }
                    let mut running = sums;
                    if Sums::$sums == Sums::Segments {
                        for row in 0..ROWS {
                            running[row].fill(broadcast::<ROWS>(&corrections[segment], first_row, row));
                        }
                    }
                    for line in 0..UNROLLED {
                        let right: [$register; STRIP / LANES] = cast([low[line].0, high[line].0]);
                        for row in 0..ROWS {
                            let left = broadcast::<ROWS>(&left[line], first_row, row);
                            for at in 0..STRIP / LANES {
                                add_products!($class, $instructions, running[row][at], left, right[at]);
                            }
                        }
                    }
                    if Sums::$sums != Sums::Segments {
                        sums = running;
                        continue;
                    }
                    let ones: $register = cast([1_i16; 2 * LANES]);
                    for row in 0..ROWS {
                        for at in 0..STRIP / LANES {
                            add_products!(
                                $class,
                                ["vpmaddwd", "vpaddd"],
                                sums[row][at],
                                ones,
                                running[row][at]
                            );
                        }
                    }
                }
                let row_scales: [f32; PANEL] = cast(panel[0].0);
                for (row, &sums) in (first_row..).zip(&{ sums }) {
                    target.write(row, cast(sums), row_scales[row], cast([low[0].0, high[0].0]));
                }
                upcoming.address = address;
                ROWS
            }
        }
    };
}

kernel!(avx2, "avx2,fma", __m256i, ymm_reg, 2, Words, ["vpmaddwd", "vpaddd"]);
kernel!(avx2_bytes, "avx2,fma", __m256i, ymm_reg, 2, Segments, ["vpmaddubsw", "vpaddw"]);
kernel!(avx512, "avx512f,avx512bw", __m512i, zmm_reg, 8, Words, ["vpmaddwd", "vpaddd"]);
kernel!(avx512_bytes, "avx512f,avx512bw", __m512i, zmm_reg, 4, Segments, ["vpmaddubsw", "vpaddw"]);
kernel!(avx_vnni, "avx2,fma,avxvnni", __m256i, ymm_reg, 2, Words, ["{{vex}} vpdpwssd"]);
kernel!(avx_vnni_bytes, "avx2,fma,avxvnni", __m256i, ymm_reg, 2, Bytes, ["{{vex}} vpdpbusd"]);
kernel!(avx512_vnni, "avx512f,avx512vnni", __m512i, zmm_reg, 8, Words, ["vpdpwssd"]);
kernel!(avx512_vnni_bytes, "avx512f,avx512vnni", __m512i, zmm_reg, 8, Bytes, ["vpdpbusd"]);

impl Target<'_, '_> {
    /// The next strip's place in these rows.
    #[inline]
    #[target_feature(enable = "sse")]
    fn prefetch(&self, rows: Range<usize>) {
        for row in &self.rows[rows] {
            for ahead in [PANEL - 1, STRIP - 1] {
                _mm_prefetch::<_MM_HINT_T1>(row.as_ptr().wrapping_add(self.columns.end + ahead).cast());
            }
        }
    }

    /// Scales a row's sums back to floats. The strip may go past the row's end.
    #[inline(always)]
    fn write(&mut self, row: usize, sums: [i32; STRIP], row_scale: f32, column_scales: [f32; STRIP]) {
        let mut values = [0.0; STRIP];
        for at in 0..STRIP {
            values[at] = sums[at] as f32 * column_scales[at] * (row_scale * self.scale);
        }
        let place = &mut self.rows[row][self.columns.start..];
        match (place.first_chunk_mut::<STRIP>(), self.adds) {
            (Some(whole), true) => (0..STRIP).for_each(|at| whole[at] += values[at]),
            (Some(whole), false) => *whole = values,
            (None, adds) => write_ragged(place, &{ values }, adds),
        }
    }
}

#[cold]
fn write_ragged(place: &mut [f32], values: &[f32], adds: bool) {
    place
        .iter_mut()
        .zip(values)
        .for_each(|(place, &value)| *place = if adds { *place + value } else { value });
}
