//! The AVX-512 instructions that Miri cannot interpret, in plain Rust. None of them touches memory.
//! With these in their place, Miri can run every kernel, and so check its loads and stores.

use std::arch::x86_64::{__m512, __m512i};

use zerocopy::transmute;

pub fn _mm512_cmplt_ps_mask(left: __m512, right: __m512) -> u16 {
    let [left, right]: [[f32; 16]; 2] = transmute!([left, right]);
    (0..16).fold(0, |mask, lane| mask | u16::from(left[lane] < right[lane]) << lane)
}

pub fn _mm512_cvtps_epi32(values: __m512) -> __m512i {
    let values: [f32; 16] = transmute!(values);
    let round = |value: f32| match value.abs() < -(i32::MIN as f32) {
        true => value.round_ties_even() as i32,
        false => i32::MIN,
    };
    transmute!(values.map(round))
}
