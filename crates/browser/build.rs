//! On this target the standard library's clocks and its `sleep` panic, also inside Tokio and h2, and
//! Rust has no supported way to supply them. So the linker sends those five functions to `clock.rs`.
//!
//! Their symbols differ with each release of Rust. See `journal/browser_wallet.md`.

use std::error::Error;
use std::process::Command;
use std::{env, fs};

const TARGET: &str = "wasm32-unknown-unknown";
const WRAPPED: [(&str, &str); 5] = [
    ("INSTANT_NOW", "3std4timeNtB2_7Instant3now"),
    ("INSTANT_ELAPSED", "3std4timeNtB2_7Instant7elapsed"),
    ("SYSTEM_NOW", "3std4timeNtB5_10SystemTime3now"),
    ("SYSTEM_ELAPSED", "3std4timeNtB5_10SystemTime7elapsed"),
    ("SLEEP", "3std6thread9functions5sleep"),
];

fn main() -> Result<(), Box<dyn Error>> {
    println!("cargo::rerun-if-changed=build.rs");
    if env::var("TARGET")? != TARGET {
        return Ok(());
    }
    let library = standard_library()?;
    for (name, ending) in WRAPPED {
        let mut symbols = library.split(|&byte| byte == 0);
        let symbol = symbols.find(|it| it.starts_with(b"_R") && it.ends_with(ending.as_bytes()));
        let missing = format!("this Rust has no {ending}; build with scripts/browser-wallet");
        let symbol = str::from_utf8(symbol.ok_or(missing)?)?;
        println!("cargo::rustc-link-arg=--wrap={symbol}");
        println!("cargo::rustc-env={name}=__wrap_{symbol}");
    }
    Ok(())
}

fn standard_library() -> Result<Vec<u8>, Box<dyn Error>> {
    let question = ["--print", "target-libdir", "--target", TARGET];
    let dir = String::from_utf8(Command::new(env::var("RUSTC")?).args(question).output()?.stdout)?;
    let mut paths = fs::read_dir(dir.trim())?.flatten().map(|file| file.path());
    let is_std = |path: &str| path.contains("/libstd-") && path.ends_with(".rlib");
    let path = paths.find(|path| is_std(&path.to_string_lossy()));
    Ok(fs::read(path.ok_or("Rust has no standard library for this target")?)?)
}
