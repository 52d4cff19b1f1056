//! Run-time choice of SIMD width, and prefetching. This module and `kernel` hold all of this
//! crate's `unsafe` code.

#![allow(unsafe_code)]

/// Compiles a function for AVX-512, AVX2 and the baseline, and calls the widest that the CPU has.
/// Rust never reorders or fuses floating-point operations, so the three agree to the bit.
#[macro_export]
macro_rules! widest {
    ($(#[$doc:meta])* $vis:vis fn $name:ident($($arg:ident: $type:ty),*) $(-> $out:ty)? $body:block) => {
        $(#[$doc])*
        #[inline]
        #[allow(unsafe_code)]
        $vis fn $name($($arg: $type),*) $(-> $out)? {
            #[cfg(target_arch = "x86_64")]
            {
                #[target_feature(enable = "avx512bw")]
                fn avx512($($arg: $type),*) $(-> $out)? $body
                #[target_feature(enable = "avx2")]
                fn avx2($($arg: $type),*) $(-> $out)? $body

                if is_x86_feature_detected!("avx512bw") {
                    // SAFETY: the CPU has the feature.
                    return unsafe { avx512($($arg),*) };
                }
                if is_x86_feature_detected!("avx2") {
                    // SAFETY: the CPU has the feature.
                    return unsafe { avx2($($arg),*) };
                }
            }
            fn baseline($($arg: $type),*) $(-> $out)? $body
            baseline($($arg),*)
        }
    };
}
pub(crate) use widest;

const LINE: usize = 64;

/// Prefetches `value`, or its first few cache lines if it is long.
#[inline(always)]
pub fn prefetch<T: ?Sized>(value: &T) {
    prefetch_first(8 * LINE, value);
}

/// Prefetches all of `value`, however long it is.
#[inline(always)]
pub fn prefetch_all<T: ?Sized>(value: &T) {
    prefetch_first(usize::MAX, value);
}

#[inline(always)]
fn prefetch_first<T: ?Sized>(bytes: usize, value: &T) {
    let start = std::ptr::from_ref(value).cast::<i8>();
    prefetch_line(start);
    let mut next = LINE - start.addr() % LINE;
    while size_of_val(value) > align_of_val(value) && next < size_of_val(value).min(bytes) {
        prefetch_line(start.wrapping_add(next));
        next += LINE;
    }
}

/// Prefetches whatever lies at these addresses, if anything does.
#[inline(always)]
pub fn prefetch_addresses(addresses: std::ops::Range<usize>) {
    for line in addresses.start / LINE..addresses.end.div_ceil(LINE) {
        prefetch_line(std::ptr::without_provenance(line * LINE));
    }
}

/// Prefetches the cache line of the item at position `ahead`, even if that is beyond the slice.
#[inline(always)]
pub fn prefetch_beyond<T>(items: &[T], ahead: usize) {
    prefetch_line(items.as_ptr().wrapping_add(ahead).cast());
}

/// Prefetches the cache line at an address, if anything lies there.
#[inline(always)]
#[allow(clippy::not_unsafe_ptr_arg_deref)]
pub fn prefetch_line(_address: *const i8) {
    // SAFETY: SSE is part of x86-64, and a prefetch has no effect that a program can see.
    #[cfg(target_arch = "x86_64")]
    unsafe {
        std::arch::x86_64::_mm_prefetch::<{ std::arch::x86_64::_MM_HINT_T0 }>(_address);
    }
    // SAFETY: a prefetch never faults, whatever its address.
    #[cfg(all(target_arch = "aarch64", not(miri)))]
    unsafe {
        std::arch::asm!("prfm pldl1keep, [{}]", in(reg) _address, options(nostack, readonly, preserves_flags));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    widest! {
        fn sum(values: &[f32]) -> f32 { values.iter().sum() }
    }

    #[test]
    fn the_widest_version_runs_and_a_prefetch_may_pass_the_end_of_its_value() {
        let values = [0.5; 200];
        prefetch(&values);
        prefetch(&values[..0]);
        prefetch_beyond(&[0], 4096);
        assert_eq!(sum(&values), 100.0);
    }
}
