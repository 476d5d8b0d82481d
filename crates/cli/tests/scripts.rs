//! Puts the checks that are not written in Rust into nextest's queue. They need what `.ci/tools`
//! installs, and the isolation that `.ci/queue` gives. Those marked as ignored belong to `.ci/long`.

use std::process::{Command, ExitCode};

use libtest_mimic::{Arguments, Trial};

const ROOT: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../..");
const VEIL: &str = env!("CARGO_BIN_EXE_veil");
const README: &str = include_str!("../../../README.md");

fn main() -> ExitCode {
    let in_queue = std::env::var_os("NEXTEST").is_some();
    let trials = if in_queue { trials() } else { Vec::new() };
    libtest_mimic::run(&Arguments::from_args(), trials).exit_code()
}

fn trials() -> Vec<Trial> {
    let mut promises = command("python3 -B tests/promises/run.py");
    promises.arg(VEIL).arg(std::env::temp_dir().join("promises"));
    let mut trials = vec![
        trial("promises", promises),
        trial("demo", demo()),
        trial("bot", command("bash .ci/bot")),
        trial("python_client", command("bash .ci/python-client")),
        trial("trading_page", command("node --test web/tests/trading.test.js")),
        trial("trading_page_in_browser", in_browser("trading", "chromium")),
        trial("browser_wallet", in_browser("browser", "chromium")),
        trial("browser_wallet_in_firefox", in_browser("browser", "firefox")),
        trial("operators", command("bash .ci/operators")),
        trial("old_cpu", command("bash .ci/old-cpu")),
    ];
    for builders in [0, 2] {
        let sweep = command(&format!("python3 -B tests/repro/sweep.py {builders}"));
        trials.push(trial(&format!("sweep::{builders}_builders"), sweep).with_ignored_flag(true));
    }
    let list = command("python3 -B tests/repro/run.py --list").output().unwrap();
    assert!(list.status.success(), "{}", String::from_utf8_lossy(&list.stderr));
    trials.extend(String::from_utf8(list.stdout).unwrap().lines().map(repro));
    trials
}

/// Tests of the bundle that `scripts/browser-wallet` has built.
fn in_browser(tests: &str, browser: &str) -> Command {
    let mut run = command(&format!("node --test web/tests/{tests}.test.js"));
    run.env("WALLET", "browser").env("BROWSER_KIND", browser);
    run
}

/// The demo, as the README starts it.
fn demo() -> Command {
    let line = README.lines().find_map(|line| line.strip_prefix("cargo run --release -- "));
    let words = line.expect("the README runs the demo").split_whitespace();
    let mut demo = Command::new(VEIL);
    demo.args(words.take_while(|word| *word != "#"));
    demo
}

fn repro(case: &str) -> Trial {
    let mut run = command("python3 -B tests/repro/run.py");
    match Vec::from_iter(case.split("::"))[..] {
        ["gate" | "full" | "long", name] => run.arg(name),
        ["control", name] => run.args([name, "control"]),
        ["upgrade", name, commit] => {
            run.arg(name).env("VEIL_OLD", format!("{ROOT}/target/releases/{commit}/veil"))
        }
        _ => panic!("run.py listed {case:?}"),
    };
    trial(case, run).with_ignored_flag(!case.starts_with("gate::") && !case.starts_with("full::"))
}

fn command(line: &str) -> Command {
    let mut words = line.split_whitespace();
    let mut command = Command::new(words.next().unwrap());
    command.args(words).current_dir(ROOT).env("VEIL", VEIL).env("VEIL_SOURCE", ROOT);
    command
}

fn trial(name: &str, mut command: Command) -> Trial {
    Trial::test(name, move || match command.status()? {
        status if status.success() => Ok(()),
        status => Err(status.into()),
    })
}
