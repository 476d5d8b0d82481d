//! Limited tokens, and batches of calls.

use std::io::{Read, Write};

use serde_json::{Value, json};

use super::daemon::Daemon;
use super::quotes::traders;
use crate::harness::{Cluster, eventually};

fn sell(id: &str, amount: u32, price: u32) -> Value {
    json!({
        "request_id": id, "market": "T0/T1", "side": "sell",
        "amount": amount.to_string(), "price": price.to_string(),
    })
}

#[test]
fn a_limited_token_keeps_to_its_limits_in_every_call_until_it_is_revoked() {
    let cluster = Cluster::up("--block-time 1s");
    let [owner, _] = traders(&cluster);
    let reader = owner.json("token add reader --read-only");
    let daemon = Daemon::start(&owner, "");
    let bot = owner.json("token add bot --market T0/T1,min-sell=100,volume=10");
    owner.fails("token add bot --read-only", "has that name already");
    owner.fails("token add loose --market T0/T1,volume=10", "max-buy=PRICE");
    let call_as = |token: &Value, call: &str, body: &Value| {
        let headers = daemon.headers().replace(&daemon.token, token["token"].as_str().unwrap());
        daemon.call_with(call, &headers, &body.to_string())
    };

    let mut open_to_bot = Vec::new();
    for (path, methods) in daemon.get("/openapi.json")["paths"].as_object().unwrap() {
        for method in methods.as_object().unwrap().keys().filter(|method| *method != "get") {
            let call = format!("{} {path}", method.to_uppercase());
            assert_eq!(call_as(&reader, &call, &json!({})).0, 403, "{call}");
            open_to_bot.extend((call_as(&bot, &call, &json!({})).0 != 403).then(|| path.clone()));
        }
    }
    open_to_bot.sort();
    assert_eq!(
        open_to_bot.join(" "),
        "/batch /cancel /cancel-after /orders /quotes /quotes /replace"
    );
    assert_eq!(call_as(&reader, "GET /orders", &Value::Null).0, 200);

    // A busy machine can make an order late, which uses its id up.
    let mut tries = 0;
    let results = eventually("an order within the limits", || {
        tries += 1;
        let calls = json!({ "calls": [
            { "place": sell(&tries.to_string(), 6, 100) },
            { "place": sell("cheap", 1, 99) },
            { "place": sell("large", 11, 100) },
            { "cancel": { "request_id": "hard", "all": true, "hard": true } },
            { "withdraw": {} },
        ]});
        let results = call_as(&bot, "POST /batch", &calls).1["results"].take();
        tries -= u32::from(results[0]["status"] == 504);
        Some(results).filter(|results| results[0]["status"] == 200)
    });
    let statuses = results.as_array().unwrap().iter().map(|result| &result["status"]);
    assert_eq!(Vec::from_iter(statuses), [200, 403, 403, 403, 400]);
    let cheaper = json!({ "request_id": "cheaper", "id": results[0]["order"]["id"], "price": "1" });
    assert_eq!(call_as(&bot, "POST /replace", &cheaper).0, 403);
    assert_eq!(owner.json("token list")["tokens"][1]["markets"][0]["volume_used"], "6");

    let body = sell("held back", 1, 100).to_string();
    let headers = daemon.headers().replace(&daemon.token, bot["token"].as_str().unwrap());
    let mut held_back = daemon.connect();
    write!(held_back, "POST /orders HTTP/1.1\r\n{headers}Content-Length: {}\r\n\r\n", body.len())
        .unwrap();
    owner.json("token revoke bot");
    held_back.write_all(body.as_bytes()).unwrap();
    let mut status = [0; 12];
    held_back.read_exact(&mut status).unwrap();
    assert_eq!(&status, b"HTTP/1.1 401");
    assert_eq!(call_as(&bot, "GET /orders", &Value::Null).0, 401);
    assert_eq!(call_as(&reader, "GET /orders", &Value::Null).1["orders"][0]["price"], "100");
}
