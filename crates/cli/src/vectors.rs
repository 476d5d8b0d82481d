//! The vector instructions that were compiled in, against those that the CPU offers.
//!
//! Plonky3 chooses among them at compile time, and `cargo install --git` or any `RUSTFLAGS` drops
//! the repository's setting without a word.

/// The instruction sets that Plonky3 has code for, narrowest first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Vectors {
    None,
    Neon,
    Avx2,
    Avx512,
}

impl Vectors {
    const COMPILED: Self = if cfg!(target_feature = "avx512f") {
        Self::Avx512
    } else if cfg!(target_feature = "avx2") {
        Self::Avx2
    } else if cfg!(target_feature = "neon") {
        Self::Neon
    } else {
        Self::None
    };

    fn offered() -> Self {
        #[cfg(target_arch = "x86_64")]
        if is_x86_feature_detected!("avx512f") {
            return Self::Avx512;
        } else if is_x86_feature_detected!("avx2") {
            return Self::Avx2;
        }
        Self::COMPILED
    }

    fn name(self) -> &'static str {
        match self {
            Self::None => "none",
            Self::Neon => "NEON",
            Self::Avx2 => "AVX2",
            Self::Avx512 => "AVX-512",
        }
    }

    fn shortfall(self, offered: Self) -> Option<String> {
        let cost = if self == Self::None {
            "hashes and proves far slower"
        } else {
            "may prove and hash slower"
        };
        (self < offered).then(|| {
            format!(
                "this build (vector instructions: {}) {cost} than one for this CPU, which has {}; \
                 build with RUSTFLAGS=-Ctarget-cpu=native, as in docs/install.md",
                self.name(),
                offered.name()
            )
        })
    }
}

/// The release and its vector instructions, for `--version` and the log.
pub fn version() -> String {
    format!("{} (vector instructions: {})", env!("CARGO_PKG_VERSION"), Vectors::COMPILED.name())
}

/// What to tell the user, if the CPU offers more than this build uses.
pub(crate) fn shortfall() -> Option<String> {
    Vectors::COMPILED.shortfall(Vectors::offered())
}

/// For commands that prove or audit, or start provers whose logs the user may never read.
pub(crate) fn warn_of_shortfall() {
    if let Some(warning) = shortfall() {
        notice!("warning: {warning}");
    }
}

#[cfg(test)]
mod tests {
    use super::Vectors;

    #[test]
    fn only_a_build_that_is_narrower_than_the_cpu_gets_a_warning() {
        let warning = Vectors::None.shortfall(Vectors::Avx2).unwrap();
        assert!(warning.contains("far slower") && warning.contains("has AVX2"), "{warning}");
        assert!(Vectors::Avx2.shortfall(Vectors::Avx512).unwrap().contains("may prove"));
        assert_eq!(Vectors::Avx2.shortfall(Vectors::Avx2), None);
        assert_eq!(Vectors::None.shortfall(Vectors::None), None);
    }
}
