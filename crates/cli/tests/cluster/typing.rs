//! Phrases and accounts as people really type, paste and save them.

use std::fs::File;
use std::io::{Read, Write};
use std::process::{Command, Stdio};

use rustix::fs::{Mode, OFlags};
use rustix::pty::{OpenptFlags, openpt, ptsname, unlockpt};
use rustix::termios::{LocalModes, OptionalActions, tcgetattr, tcsetattr};
use veil_protocol::Address;
use veil_wallet::Phrase;

use crate::harness::{Cluster, PASSPHRASE, await_deposits, stderr, success, tokens};

/// Runs `restore` at a terminal, and gives one of `inputs` at each prompt. Returns the account, if
/// one was restored, and checks that nothing was shown or left for the shell.
fn restore_at_terminal(cluster: &Cluster, inputs: &[&str]) -> Option<String> {
    let keyboard = openpt(OpenptFlags::RDWR | OpenptFlags::NOCTTY | OpenptFlags::CLOEXEC).unwrap();
    unlockpt(&keyboard).unwrap();
    let flags = OFlags::RDWR | OFlags::NOCTTY | OFlags::CLOEXEC;
    let terminal = rustix::fs::open(ptsname(&keyboard, []).unwrap(), flags, Mode::empty()).unwrap();
    let (mut keyboard, wallet) = (File::from(keyboard), tempfile::tempdir().unwrap());
    let mut child = Command::new(env!("CARGO_BIN_EXE_veil"))
        .args(["wallet", "restore", "--json"])
        .envs([("VEIL_CLUSTER", cluster.path("cluster")), ("VEIL_WALLET", wallet.path().into())])
        .env("VEIL_PASSPHRASE", PASSPHRASE)
        .stdin(terminal.try_clone().unwrap())
        .stdout(Stdio::piped())
        .stderr(Stdio::piped())
        .spawn()
        .unwrap();
    let mut prompts = std::io::BufReader::new(child.stderr.as_mut().unwrap()).bytes();
    for input in inputs {
        prompts.find(|byte| matches!(byte, Ok(b':'))).expect("a prompt").unwrap();
        keyboard.write_all(input.as_bytes()).unwrap();
    }
    let output = child.wait_with_output().unwrap();

    let mut modes = tcgetattr(&terminal).unwrap();
    assert!(modes.local_modes.contains(LocalModes::ECHO | LocalModes::ISIG));
    // As a shell does, which makes a line that was never ended readable.
    modes.local_modes -= LocalModes::ICANON;
    tcsetattr(&terminal, OptionalActions::Now, &modes).unwrap();
    assert_eq!(rustix::io::ioctl_fionread(&terminal), Ok(0), "left for the shell");
    assert_eq!(rustix::io::ioctl_fionread(&keyboard), Ok(0), "shown");
    success(&output).map(|report| report["account"].as_str().unwrap().to_owned())
}

#[test]
fn a_phrase_is_read_whole_and_no_word_is_left_for_the_shell() {
    let cluster = Cluster::up("--block-time 500ms");
    // One phrase in 16 starts with 12 words that are a phrase too.
    let half_of =
        |phrase: &Phrase| phrase.to_string().split(' ').take(12).collect::<Vec<_>>().join(" ");
    let mut phrases = (0..=u8::MAX).map(|byte| Phrase::from_entropy(&[byte; 32]));
    let phrase = phrases.find(|phrase| half_of(phrase).parse::<Phrase>().is_ok()).unwrap();
    let account = |phrase: &Phrase| Some(Address(phrase.seed().account_key().public()).to_string());
    let text = phrase.to_string();
    let words: Vec<_> = text.split(' ').collect();
    let rows = |width, end| words.chunks(width).map(|row| row.join(" ") + end).collect::<Vec<_>>();

    let halves = rows(12, "\r");
    for inputs in [
        vec![rows(24, "\r").concat()],
        vec![rows(1, "\r").concat()],
        vec![rows(8, "\r\n\r\n").concat()],
        vec![format!("\x1b[200~{}\x1b[201~", halves.concat())],
        vec![halves.concat() + "and an unfinished line"],
        halves.clone(),
    ] {
        let inputs: Vec<_> = inputs.iter().map(String::as_str).collect();
        assert_eq!(restore_at_terminal(&cluster, &inputs), account(&phrase), "{inputs:?}");
    }
    let short = account(&half_of(&phrase).parse().unwrap());
    assert_eq!(restore_at_terminal(&cluster, &[&halves[0], "\r"]), short);
    assert_eq!(restore_at_terminal(&cluster, &[&rows(4, " typo\r").concat()]), None);
    assert_eq!(restore_at_terminal(&cluster, &[&halves[0], "abandon\x03"]), None);

    let printed = cluster.run("wallet new --wallet made --json", "");
    let saved = format!("\u{feff}{}", String::from_utf8_lossy(&printed.stdout));
    let mut restore = cluster.spawn("wallet restore --wallet from-utf16 --json");
    let utf16: Vec<_> = saved.encode_utf16().flat_map(u16::to_le_bytes).collect();
    restore.stdin.take().unwrap().write_all(&utf16).unwrap();
    let restored = success(&restore.wait_with_output().unwrap()).unwrap();
    assert_eq!(restored["account"], success(&printed).unwrap()["account"]);
}

#[test]
fn only_an_account_with_its_checksum_is_paid() {
    let cluster = Cluster::up("--block-time 500ms");
    let (payer, _) = cluster.trader("payer", "100 USDC 1 FEE");
    let (friend, _) = cluster.trader("friend", "1 FEE");
    await_deposits(&[&payer]);
    let account = friend.json("balance")["account"].as_str().unwrap().to_owned();
    let key = cluster.json(&format!("account {account}"))["key"].as_str().unwrap().to_owned();
    assert_eq!(cluster.json(&format!("account {key}"))["account"], account);

    let wrong = if &account[20..21] == "q" { "p" } else { "q" };
    let typo = format!("{}{wrong}{}", &account[..20], &account[21..]);
    payer.fails(&format!("withdraw 1 USDC --to {typo}"), "fails its checksum");
    payer.fails(&format!("withdraw 1 USDC --to {key}"), "veil account HEX");
    let nobody = cluster.run(&format!("account {}", "00".repeat(32)), "");
    assert!(stderr(&nobody).contains("no wallet can own"));

    payer.json(&format!("withdraw 40 USDC --to {} --wait", account.to_uppercase()));
    assert_eq!(tokens(&friend.json("balance")), "40 USDC");
    assert_eq!(payer.history("withdrawal")[0]["payee"], account);
    for format in ["history", "history --csv"] {
        assert!(String::from_utf8(payer.run(format).stdout).unwrap().contains(&account));
    }
}

#[test]
fn an_offer_file_is_not_overwritten_while_the_offer_is_open() {
    let cluster = Cluster::up("--block-time 500ms");
    let (alice, _) = cluster.trader("alice", "100 USDC 1 FEE");
    await_deposits(&[&alice]);
    let offer = |file| format!("offer --give 10 USDC --get 1 ETH --out {file}");
    let read = |file| std::fs::read(cluster.path(file)).unwrap();
    alice.json(&offer("offer"));
    let (first, key) = (read("offer"), read("alice/key"));
    for file in ["offer", "alice/../offer", "alice/key"] {
        alice.fails(&offer(file), "give another --out");
    }
    assert_eq!((read("offer"), read("alice/key")), (first.clone(), key));
    assert_eq!(alice.json("balance")["offers"].as_array().unwrap().len(), 1);

    alice.json("revoke offer");
    alice.run_unheard(&offer("offer"));
    let second = read("offer");
    std::fs::remove_file(cluster.path("offer")).unwrap();
    assert_eq!(alice.json(&offer("./offer"))["repeated"], true);
    assert!(read("offer") == second && second != first);
}
