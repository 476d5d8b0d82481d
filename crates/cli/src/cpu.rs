//! Stops with an explanation on a CPU that lacks instructions which this build uses.
//!
//! `is_x86_feature_detected!` cannot tell, as it is constantly true for whatever was compiled in.
//! This code is compiled with those instructions too, so it keeps to plain loads, tests and jumps.

/// `EX_CONFIG`. A service manager should not start the program again after it.
#[cfg(target_arch = "x86_64")]
const UNFIT_CPU: i32 = 78;

/// Call it before anything else.
#[inline(never)]
pub fn exit_if_unfit() {
    #[cfg(target_arch = "x86_64")]
    {
        use std::arch::x86_64::{__cpuid, __cpuid_count};
        use std::hint::black_box;

        macro_rules! require {
            ($register:expr => $($name:literal $bit:literal),+) => {$(
                if cfg!(target_feature = $name) && black_box($register & (1 << $bit)) == 0 {
                    exit_saying(concat!(
                        "error: this build of veil needs a CPU with ", $name, ", which this one lacks. ",
                        "Build veil on this machine, as in docs/install.md. ",
                        "In a virtual machine, pass the host's CPU model through.\n",
                    ));
                }
            )+};
        }

        let (basic, amd) = (__cpuid(1).ecx, __cpuid(0x8000_0001).ecx);
        let has_extended = __cpuid(0).eax >= 7;
        let ebx = if has_extended { __cpuid_count(7, 0).ebx } else { 0 };
        let ecx = if has_extended { __cpuid_count(7, 0).ecx } else { 0 };
        require!(ebx => "avx2" 5, "avx512f" 16, "avx512dq" 17, "avx512ifma" 21, "avx512cd" 28);
        require!(ebx => "avx512bw" 30, "avx512vl" 31, "bmi1" 3, "bmi2" 8, "adx" 19, "sha" 29);
        require!(ecx => "avx512vbmi" 1, "avx512vbmi2" 6, "gfni" 8, "vaes" 9, "vpclmulqdq" 10);
        require!(ecx => "avx512vnni" 11, "avx512bitalg" 12, "avx512vpopcntdq" 14);
        require!(basic => "sse3" 0, "pclmulqdq" 1, "ssse3" 9, "fma" 12, "cmpxchg16b" 13);
        require!(basic => "sse4.1" 19, "sse4.2" 20, "movbe" 22, "popcnt" 23, "aes" 25, "avx" 28);
        require!(basic => "f16c" 29);
        require!(amd => "lzcnt" 5, "sse4a" 6);
    }
}

#[cfg(target_arch = "x86_64")]
#[cold]
fn exit_saying(message: &str) -> ! {
    // Formatting would copy its arguments through vector registers.
    let _ = rustix::io::write(rustix::stdio::stderr(), message.as_bytes());
    std::process::exit(UNFIT_CPU)
}
