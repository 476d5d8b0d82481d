//! A task that dies ends its process, so that nothing runs on half dead.

use std::backtrace::{Backtrace, BacktraceStatus};

/// That of a Rust program whose main thread panics.
const EXIT_STATUS: i32 = 101;

pub fn end_the_process() {
    std::panic::set_hook(Box::new(|panic| {
        notice!("thread '{}' {panic}", std::thread::current().name().unwrap_or("unnamed"));
        let backtrace = Backtrace::capture();
        if backtrace.status() == BacktraceStatus::Captured {
            notice!("{backtrace}");
        }
        if !veil_proof::may_be_verifying() {
            crate::stderr::flush();
            std::process::exit(EXIT_STATUS);
        }
    }));
}

#[cfg(test)]
mod tests {
    use std::process::Command;

    use super::*;

    #[tokio::test]
    async fn a_task_that_nobody_waits_for_ends_the_process_and_says_why() {
        const IS_CHILD: &str = "VEIL_TEST_PANICS";
        if std::env::var_os(IS_CHILD).is_some() {
            end_the_process();
            return drop(tokio::spawn(async { panic!("planted") }).await);
        }
        let mut child = Command::new(std::env::current_exe().unwrap());
        let ended = child.arg("a_task_that_nobody_waits_for").env(IS_CHILD, "").output().unwrap();
        assert_eq!(ended.status.code(), Some(EXIT_STATUS));
        assert!(String::from_utf8_lossy(&ended.stderr).contains("planted"));
    }
}
