//! Answers that a program relies on to tell one failure from another.

use serde_json::{Value, json};

use super::daemon::Daemon;
use super::quotes::{book, traders};
use super::switches::lasting;
use crate::harness::Cluster;

#[test]
fn refusals_are_documented_a_mistyped_filter_cancels_nothing_and_a_timer_is_named_as_the_cause() {
    let cluster = Cluster::up("--block-time 1s");
    let [maker, taker] = traders(&cluster);
    let daemon = Daemon::start(&maker, "");
    let document = daemon.get("/openapi.json");
    let paths = document["paths"].as_object().unwrap().values();
    for call in paths.flat_map(|methods| methods.as_object().unwrap().values()) {
        let is_listed = |status| call["responses"][status].is_object();
        assert!(["401", "403", "413"].into_iter().all(is_listed), "{call}");
    }

    let mut feed = daemon.feed("");
    daemon.set(&[lasting("sell", 101)]);
    assert_eq!(daemon.call("DELETE /quotes?markt=T0/T2", &Value::Null).0, 400);
    assert_eq!(book(&taker).unwrap(), "none 101");

    daemon.done("POST /cancel-after", json!({ "after": "1s" }));
    assert_eq!(feed.find("quote", |news| !news["cause"].is_null())["cause"], "timer_fired");
}
