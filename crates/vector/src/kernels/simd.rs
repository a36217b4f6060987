//! Chooses the instruction set that the kernels use.

use std::sync::LazyLock;

/// An instruction set that this processor has. Only [`Simd::available`] makes one.
#[derive(Clone, Copy, Debug)]
pub enum Simd {
    /// Plain loops that the compiler vectorises for the target's baseline: NEON or SSE2.
    Portable,
    #[cfg(target_arch = "x86_64")]
    Avx2,
    #[cfg(target_arch = "x86_64")]
    Avx512,
    /// With the dot products of Armv8.2.
    #[cfg(target_arch = "aarch64")]
    Neon,
}

impl Simd {
    /// The fastest first.
    pub fn available() -> Vec<Self> {
        let mut found = Vec::new();
        #[cfg(target_arch = "x86_64")]
        {
            use std::is_x86_feature_detected as has;
            let has_avx2 = has!("avx2") && has!("popcnt") && has!("bmi1");
            let has_avx512 = has!("avx512f") && has!("avx512bw") && has!("avx512vl");
            if has_avx2 && has_avx512 && has!("avx512vnni") {
                found.push(Self::Avx512);
            }
            if has_avx2 {
                found.push(Self::Avx2);
            }
        }
        #[cfg(target_arch = "aarch64")]
        if std::arch::is_aarch64_feature_detected!("dotprod") {
            found.push(Self::Neon);
        }
        found.push(Self::Portable);
        found
    }

    /// The one that `FRESHET_SIMD` names, if the processor has it, and otherwise the fastest.
    /// The variable lets one machine test and measure what others would run.
    fn choose() -> Self {
        let (available, wanted) = (Self::available(), std::env::var("FRESHET_SIMD"));
        let is_wanted = |simd: &Self| {
            wanted.as_ref().is_ok_and(|name| name.eq_ignore_ascii_case(&format!("{simd:?}")))
        };
        available.iter().copied().find(is_wanted).unwrap_or(available[0])
    }

    pub fn fastest() -> Self {
        static FASTEST: LazyLock<Simd> = LazyLock::new(Simd::choose);
        #[cfg(test)]
        if let Some(forced) = FORCED.get() {
            return forced;
        }
        *FASTEST
    }
}

#[cfg(test)]
thread_local! {
    static FORCED: std::cell::Cell<Option<Simd>> = const { std::cell::Cell::new(None) };
}

/// Runs `test` once for each instruction set that the processor has, with all kernels using it.
#[cfg(test)]
pub fn for_each_instruction_set(mut test: impl FnMut()) {
    for simd in Simd::available() {
        FORCED.set(Some(simd));
        test();
    }
    FORCED.set(None);
}

/// Compiles each function once for each instruction set, and calls the fastest.
macro_rules! vectorised {
    ($($(#[$doc:meta])* pub fn $name:ident($($arg:ident: $type:ty),* $(,)?) $(-> $out:ty)? $body:block)*) => {$(
        $(#[$doc])*
        #[allow(unsafe_code, reason = "it calls only what the processor has")]
        pub fn $name($($arg: $type),*) $(-> $out)? {
            #[inline(always)]
            fn portable($($arg: $type),*) $(-> $out)? $body
            #[cfg(target_arch = "x86_64")]
            #[target_feature(enable = "avx2,popcnt,bmi1")]
            fn avx2($($arg: $type),*) $(-> $out)? { portable($($arg),*) }
            #[cfg(target_arch = "x86_64")]
            #[target_feature(enable = "avx512f,avx512bw,avx512vl,popcnt,bmi1")]
            fn avx512($($arg: $type),*) $(-> $out)? { portable($($arg),*) }
            match $crate::kernels::simd::Simd::fastest() {
                $crate::kernels::simd::Simd::Portable => portable($($arg),*),
                #[cfg(target_arch = "aarch64")]
                $crate::kernels::simd::Simd::Neon => portable($($arg),*),
                // SAFETY: the processor has AVX2.
                #[cfg(target_arch = "x86_64")]
                $crate::kernels::simd::Simd::Avx2 => unsafe { avx2($($arg),*) },
                // SAFETY: the processor has AVX-512.
                #[cfg(target_arch = "x86_64")]
                $crate::kernels::simd::Simd::Avx512 => unsafe { avx512($($arg),*) },
            }
        }
    )*};
}
pub(crate) use vectorised;
