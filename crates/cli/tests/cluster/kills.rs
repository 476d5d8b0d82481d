//! Every command that moves money, killed before and after each of its saves, and run again.
//!
//! A wallet saves before it sends anything and after it has the answer, so these are also the moments
//! before and after each send. The ledger reorganizes throughout, and between a kill and its rerun
//! come other commands, from the same directory or from a second device.
//!
//! The desk saves on a thread of its own. So a command about orders runs as a process, which is killed
//! just after each of its changes to the folder.

use std::fs::File;
use std::mem::MaybeUninit;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use rustix::fs::inotify::{self, CreateFlags, WatchFlags};
use serde_json::Value;
use veil_protocol::Slot;
use veil_wallet::{
    Amount, Command, Effect, Invoice, Offer, OfferRequest, Request, RevokeRequest, Rollup, Swap,
    Verdict, WithdrawRequest,
};

use crate::harness::{Cluster, Trader, block_on, copy_dir, eventually, sentence, success};

/// The second device spends the last of these, and the fee tokens beside it.
const FUNDS: &str = "100 FEE 100000 T1 100000 T2 1000 T3";

struct Killed;

/// One phrase on two devices.
struct Owner<'a> {
    laptop: Trader<'a>,
    phone: Trader<'a>,
    rollup: Rollup,
}

fn reorganizing_cluster() -> Cluster {
    let cluster = Cluster::up("--block-time 500ms");
    cluster.json("ledger set --reorg-rate 0.1");
    cluster
}

impl<'a> Owner<'a> {
    fn new(cluster: &'a Cluster, [laptop, phone]: [&'static str; 2]) -> Self {
        let (laptop, phrase) = cluster.trader(laptop, FUNDS);
        laptop.json("balance --wait");
        let rollup = Rollup::new(block_on(async { cluster.ledger().genesis().await.unwrap() }));
        Self { laptop, phone: cluster.restore(phone, &phrase).0, rollup }
    }

    /// Kills a new request at each moment, and sees it through. Returns the number of requests.
    fn kill_everywhere(
        &self,
        mut request: impl FnMut(u64) -> Request,
        mut check: impl FnMut(u64, Effect),
    ) -> u64 {
        self.at_each_moment(|moment, given, id| {
            let command = Command { id: id.map(|id| id.parse().unwrap()), ..request(given).into() };
            let was_cut_short = self.kill_at(moment, &command);
            self.do_something_else(given);
            check(given + 1, self.see_through(command));
            was_cut_short
        })
    }

    /// [`Self::kill_everywhere`] for a command line.
    fn kill_line_everywhere(
        &self,
        mut line: impl FnMut(u64) -> String,
        mut check: impl FnMut(u64, Value),
    ) -> u64 {
        let given = self.at_each_moment(|moment, given, id| {
            let line =
                line(given) + &id.map(|id| format!(" --request-id {id}")).unwrap_or_default();
            let was_cut_short = self.kill_line_at(moment, &line);
            self.do_something_else(given);
            check(given + 1, self.see_line_through(line));
            was_cut_short
        });
        // No kill is sure to fall between the answer and its save, so one run loses all that it saved.
        let line = line(given) + " --request-id unsaved";
        let folder = self.laptop.cluster.path(self.laptop.name);
        let before = folder.with_extension("before");
        copy_dir(&folder, &before);
        self.see_line_through(line.clone());
        std::fs::remove_dir_all(&folder).unwrap();
        std::fs::rename(before, folder).unwrap();
        check(given + 1, self.see_line_through(line));
        given + 1
    }

    /// Calls `kill` for each moment, with a request id and without, until it cuts nothing short. It
    /// also gets the number of calls so far, which is what this returns in the end.
    fn at_each_moment(&self, mut kill: impl FnMut(u64, u64, Option<String>) -> bool) -> u64 {
        let mut given = 0;
        for moment in 0.. {
            let mut was_cut_short = false;
            for id in [None, Some(format!("{:x}", rand::random::<u64>()))] {
                was_cut_short |= kill(moment, given, id);
                given += 1;
            }
            if !was_cut_short {
                assert!(moment >= 4, "the command saves nothing");
                break;
            }
        }
        assert_eq!(self.laptop.json("balance")["unfinished"], serde_json::json!([]));
        given
    }

    /// A command that has fewer moments is killed at its last: done, and about to print.
    fn kill_at(&self, moment: u64, command: &Command) -> bool {
        let passed = AtomicU64::new(0);
        let vault = self.laptop.vault().observed_by(move || {
            if passed.fetch_add(1, Ordering::Relaxed) == moment {
                resume_unwind(Box::new(Killed));
            }
            Ok(())
        });
        let run = async { drop(self.laptop.open_vault(vault).await.run(command.clone()).await) };
        match catch_unwind(AssertUnwindSafe(|| block_on(run))) {
            Err(cause) if !cause.is::<Killed>() => resume_unwind(cause),
            ended => ended.is_err(),
        }
    }

    /// A command that outruns the kill cannot print, and so has not told its outcome either.
    fn kill_line_at(&self, moment: u64, line: &str) -> bool {
        let Trader { cluster, name } = self.laptop;
        let watch = inotify::init(CreateFlags::NONBLOCK | CreateFlags::CLOEXEC).unwrap();
        let kinds = WatchFlags::CREATE | WatchFlags::MODIFY | WatchFlags::MOVED_TO;
        inotify::add_watch(&watch, cluster.path(name), kinds).unwrap();
        let mut command = cluster.command(&format!("wallet {line} --wallet {name} --json"));
        let mut process = command.stdout(File::create("/dev/full").unwrap()).spawn().unwrap();
        let mut buffer = [MaybeUninit::uninit(); 1024];
        let mut changes = inotify::Reader::new(&watch, &mut buffer);
        let mut passed = 0;
        while passed <= moment {
            let has_ended = process.try_wait().unwrap().is_some();
            match changes.next() {
                Ok(_) => passed += 1,
                Err(_) if has_ended => break,
                Err(_) => std::thread::sleep(Duration::from_micros(200)),
            }
        }
        process.kill().unwrap();
        process.wait().unwrap();
        passed > moment
    }

    /// Five kinds, so that each meets odd and even moments, with and without an id.
    fn do_something_else(&self, turn: u64) {
        match turn % 5 {
            0 => {}
            1 => drop(self.laptop.json("balance")),
            2 => drop(self.phone.json("faucet 1 T4")),
            3 => drop(self.phone.run("withdraw 1 T3")),
            _ => drop(self.laptop.json("faucet 1 T4")),
        }
    }

    /// As the manual says: the same command while it is unknown, and a new one after a passing refusal.
    fn see_through(&self, mut command: Command) -> Effect {
        eventually("an outcome", || {
            let outcome = block_on(async { self.laptop.open().await.run(command.clone()).await });
            match (outcome.verdict, outcome.into_result()) {
                (_, Ok(effect)) => return Some(effect),
                (Verdict::Failed, Err(error)) if error.is_refusal() => {
                    assert!(error.retry_after_ms().is_some(), "{error}");
                }
                (Verdict::Unknown | Verdict::Failed, _) => {}
                (_, Err(error)) => {
                    assert!(error.retry_after_ms().is_some(), "{error}");
                    command.id =
                        command.id.take().map(|id| format!("{}+", id.as_str()).parse().unwrap());
                }
            }
            None
        })
    }

    fn see_line_through(&self, mut line: String) -> Value {
        eventually("an outcome", || {
            let output = self.laptop.run(&format!("{line} --json"));
            let printed: Value = serde_json::from_slice(&output.stdout).unwrap();
            if printed["outcome"] == "refused" {
                assert!(printed["error"]["retry_after_ms"].is_number(), "{printed}");
                line += if line.contains("--request-id") { "+" } else { "" };
            }
            success(&output)
        })
    }

    fn funds(&self, amount: u64, symbol: &str) -> Slot {
        Slot { asset: self.rollup.asset(symbol).unwrap(), amount }
    }

    fn rest(&self, size: u64) -> String {
        let order = self.laptop.json(&format!("sell {size} T1/T2 --price 2"));
        order["id"].as_str().unwrap().into()
    }

    fn offer(&self, file: &str) -> Box<Offer> {
        self.laptop.json(&format!("offer --give 7 T1 --get 3 T2 --out {file}"));
        let text = std::fs::read(self.laptop.cluster.path(file)).unwrap();
        Offer::from_text(&text, &self.rollup).unwrap().into()
    }

    /// The sizes of the open orders, as the other device finds them.
    fn open_orders(&self) -> Vec<u64> {
        let orders = self.phone.json("orders")["orders"].as_array().unwrap().clone();
        orders.iter().map(|order| order["amount"].as_str().unwrap().parse().unwrap()).collect()
    }

    /// A reorg can drop the last demand, which the next command of its folder sends again.
    /// `balance` makes no demand of its own.
    fn await_last_payment(&self) {
        let devices = [&self.laptop, &self.phone];
        eventually("the last payment", || (devices.map(Trader::holds) == ["", ""]).then_some(()));
    }

    /// What both devices show of `symbol`, in the rollup and in the account, once all is final.
    fn settled(&self, symbol: &str) -> [u64; 2] {
        let units = |list: &Value| {
            let funds = list.as_array().unwrap().iter().find(|funds| funds["asset"] == symbol);
            funds.map_or(0, |funds| funds["units"].as_str().unwrap().parse().unwrap())
        };
        // The transactions before a final deposit are final too.
        self.laptop.json("faucet 1 T5");
        self.laptop.json("deposit 1 T5 --wait");
        self.laptop.await_final();
        let [laptop, phone] = [&self.laptop, &self.phone].map(|device| {
            let balance = device.json("balance");
            [&balance["balances"], &balance["ledger_balances"]].map(units)
        });
        assert_eq!(laptop, phone);
        laptop
    }
}

#[test]
fn a_faucet_call_and_a_deposit_take_effect_once() {
    let cluster = reorganizing_cluster();
    let owner = Owner::new(&cluster, ["laptop", "phone"]);
    let minted =
        owner.kill_everywhere(|_| Request::Faucet(vec![owner.funds(1000, "T6")]), |_, _| ());
    let deposit = [(owner.funds(0, "T6").asset, Amount::Units(7))];
    let deposited = owner.kill_everywhere(|_| Request::Deposit(Some(deposit.into())), |_, _| ());
    assert_eq!(owner.settled("T6"), [7 * deposited, 1000 * minted - 7 * deposited]);
}

#[test]
fn a_withdrawal_pays_once() {
    let cluster = reorganizing_cluster();
    let owner = Owner::new(&cluster, ["laptop", "phone"]);
    let payee = block_on(async { owner.laptop.open().await.account() });
    let request =
        WithdrawRequest { asset: owner.funds(0, "T1").asset, amount: Amount::Units(7), payee };
    let paid = owner.kill_everywhere(|_| Request::Withdraw(request), |_, _| ());
    assert_eq!(owner.settled("T1"), [100_000 - 7 * paid, 7 * paid]);
}

#[test]
fn an_offer_is_made_once_and_taken_once() {
    let cluster = reorganizing_cluster();
    let [maker, taker] = [["a", "b"], ["c", "d"]].map(|names| Owner::new(&cluster, names));
    let swap = Swap { give: maker.funds(7, "T1"), get: maker.funds(3, "T2") };
    let request = OfferRequest { swap, lifetime_ms: 3_600_000, label: String::new() };
    let made = maker.kill_everywhere(|_| Request::Offer(request.clone()), |_, _| ());
    assert_eq!(maker.laptop.json("balance")["offers"].as_array().unwrap().len() as u64, made);

    let taken = taker.kill_everywhere(|n| Request::Accept(maker.offer(&n.to_string())), |_, _| ());
    assert_eq!(taker.settled("T1")[0], 100_000 + 7 * taken);
    assert_eq!(maker.settled("T2")[0], 100_000 + 3 * taken);
}

#[test]
fn an_invoice_is_paid_once() {
    let cluster = reorganizing_cluster();
    let payer = Owner::new(&cluster, ["a", "b"]);
    let payee = Trader { cluster: &cluster, name: "payee" };
    payee.json("new");
    let pay = |n| {
        let file = payee.json(&format!("invoice 7 T1 --out invoice-{n}"))["file"].to_string();
        Request::Pay(Invoice::from_text(file.as_bytes(), &payer.rollup).unwrap().into())
    };
    let paid = payer.kill_everywhere(pay, |_, _| ());
    assert_eq!(payer.settled("T1")[0], 100_000 - 7 * paid);
    assert!(payee.holds().ends_with(&format!("FEE, {} T1", 7 * paid)));
}

#[test]
fn a_revoked_offer_is_dead_for_one_fee() {
    let cluster = reorganizing_cluster();
    let [maker, taker] = [["a", "b"], ["c", "d"]].map(|names| Owner::new(&cluster, names));
    let is_dead = |file: String| drop(taker.laptop.fails(&format!("accept {file}"), "or revoked"));
    let revoke = |n| Request::Revoke(RevokeRequest::Offer(maker.offer(&format!("one-{}", n + 1))));
    let revoked = maker.kill_everywhere(revoke, |n, _| is_dead(format!("one-{n}")));
    assert_eq!(maker.laptop.history("move").len() as u64, 2 * revoked);

    let revoke_all = |n| {
        maker.offer(&format!("all-{}", n + 1));
        maker.rest(7);
        Request::Revoke(RevokeRequest::Everything)
    };
    maker.kill_everywhere(revoke_all, |n, _| {
        is_dead(format!("all-{n}"));
        assert_eq!(maker.open_orders(), [0; 0]);
    });
}

#[test]
fn an_order_rests_once_and_fills_once() {
    let cluster = reorganizing_cluster();
    let [maker, taker] = [["a", "b"], ["c", "d"]].map(|names| Owner::new(&cluster, names));
    let rested = maker.kill_line_everywhere(|_| "sell 700 T1/T2 --price 2".into(), |_, _| ());
    assert_eq!(maker.open_orders(), vec![700; rested as usize]);

    let bought = taker.kill_line_everywhere(|_| "buy 7 T1/T2 --price 2".into(), |_, _| ());
    eventually("the last fill", || taker.open_orders().is_empty().then_some(()));
    assert_eq!(taker.settled("T1")[0], 100_000 + 7 * bought);
    assert_eq!(maker.settled("T2")[0], 100_000 + 14 * bought);
}

#[test]
fn a_replacement_leaves_one_order() {
    let cluster = reorganizing_cluster();
    let owner = Owner::new(&cluster, ["laptop", "phone"]);
    // In turn: the old note will do, another will, and only both together.
    let sizes = |n: u64| [(70, 60), (70, 700), (60_000, 70_000)][n as usize % 3];
    let replace = |n| {
        let (old, new) = sizes(n);
        format!("replace {} --amount {new}", owner.rest(old))
    };
    owner.kill_line_everywhere(replace, |n, order| {
        assert_eq!(owner.open_orders(), [sizes(n - 1).1]);
        owner.laptop.json(&format!("cancel {}", order["id"].as_str().unwrap()));
    });
}

#[test]
fn a_cancelled_order_is_off_the_book() {
    let cluster = reorganizing_cluster();
    let owner = Owner::new(&cluster, ["laptop", "phone"]);
    let cancel = |n: u64| {
        let order = owner.rest(7);
        match n % 3 {
            0 => format!("cancel {order}"),
            1 => format!("cancel {order} --hard"),
            _ => "cancel --all".into(),
        }
    };
    owner.kill_line_everywhere(cancel, |_, printed| {
        let orders =
            printed["orders"].as_array().map_or(std::slice::from_ref(&printed), Vec::as_slice);
        assert!(matches!(orders, [order] if order["status"] == "cancelled"), "{printed}");
        assert_eq!(owner.open_orders(), [0; 0]);
    });
    assert_eq!(sentence(&owner.laptop.json("balance")["in_orders"]), "");
}

#[test]
fn an_exit_pays_once() {
    let cluster = reorganizing_cluster();
    let owner = Owner::new(&cluster, ["laptop", "phone"]);
    owner.laptop.json("exit --wait --force");
    let exit = |_| {
        owner.laptop.json("deposit 7 T1 --wait");
        owner.laptop.await_final();
        Request::Exit
    };
    owner.kill_everywhere(exit, |_, _| ());
    owner.await_last_payment();
    assert_eq!(owner.settled("T1"), [0, 100_000]);
}

#[test]
fn an_exit_by_withdrawals_pays_once() {
    let cluster = reorganizing_cluster();
    let owner = Owner::new(&cluster, ["laptop", "phone"]);
    owner.laptop.json("exit --wait");
    let leave = |_| {
        owner.laptop.json("deposit 7 T1 --wait");
        owner.laptop.json("deposit 1 FEE --wait");
        owner.laptop.await_final();
        Request::Leave
    };
    owner.kill_everywhere(leave, |_, _| ());
    owner.await_last_payment();
    assert_eq!(owner.settled("T1"), [0, 100_000]);
}
