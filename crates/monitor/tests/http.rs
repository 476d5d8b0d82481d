//! The monitor through its port.

use std::time::Duration;

use axum::Router;
use axum::routing::post;
use tokio::io::AsyncReadExt;
use tokio::net::TcpStream;
use tokio_util::sync::CancellationToken;
use veil_monitor::{Config, Counter, Monitor, fetch};
use veil_testkit::free_address;

/// Waits until the port is open.
async fn ask(config: Config, path: &str, body: Option<&str>) -> (u16, String) {
    for _ in 0..600 {
        if let Ok(reply) = fetch(&config.listen.to_string(), path, body).await {
            return (reply.status, reply.text);
        }
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
    panic!("the monitor does not answer");
}

#[tokio::test]
async fn a_node_is_alive_throughout_but_ready_only_between_its_start_and_its_shutdown() {
    let (config, shutdown) = (Config::new(free_address()), CancellationToken::new());
    let monitor = Monitor::start(Some(config), &shutdown);
    assert_eq!(ask(config, "/ready", None).await, (503, "starting\n".into()));
    assert_eq!(ask(config, "/health", None).await.0, 200);
    monitor.ready_when(|| Ok(()));
    assert_eq!(ask(config, "/ready", None).await.0, 200);
    shutdown.cancel();
    assert_eq!(ask(config, "/ready", None).await, (503, "stopping\n".into()));
    assert_eq!(ask(config, "/health", None).await.0, 200);
}

#[tokio::test]
async fn a_scrape_has_both_counted_and_sampled_metrics() {
    let config = Config::new(free_address());
    let monitor = Monitor::start(Some(config), &CancellationToken::new());
    let apples: Counter = Counter::default();
    monitor.register("apples", "Apples", &apples);
    apples.inc_by(3);
    monitor.sample(|samples| samples.counters("pears", "Pears", "kind", [("ripe", 2)]));
    let (_, text) = ask(config, "/metrics", None).await;
    for line in ["veil_apples_total 3", "veil_pears_total{kind=\"ripe\"} 2", "veil_ready 0"] {
        assert!(text.lines().any(|found| found == line), "{line} is not in:\n{text}");
    }
}

#[tokio::test]
async fn a_busy_port_is_taken_as_soon_as_it_is_free() {
    let config = Config::new(free_address());
    let squatter = std::net::TcpListener::bind(config.listen).unwrap();
    let _monitor = Monitor::start(Some(config), &CancellationToken::new());
    tokio::task::yield_now().await;
    drop(squatter);
    assert_eq!(ask(config, "/health", None).await.0, 200);
}

#[tokio::test]
async fn a_client_is_refused_past_each_limit() {
    let config = Config::new(free_address());
    let echo = Router::new().route("/echo", post(async |text: String| text));
    let _monitor = Monitor::start_with(Some(config), &CancellationToken::new(), echo);
    assert_eq!(ask(config, "/echo", Some(&"x".repeat(4096))).await.0, 200);
    assert_eq!(ask(config, "/echo", Some(&"x".repeat(4097))).await.0, 413);

    let mut connections = Vec::new();
    for _ in 0..65 {
        connections.push(TcpStream::connect(config.listen).await.unwrap());
    }
    assert_eq!(connections[64].read(&mut [0]).await.unwrap(), 0);

    let slow = Config { listen: free_address(), requests_per_second: 1.try_into().unwrap() };
    let _monitor = Monitor::start(Some(slow), &CancellationToken::new());
    let mut replies = Vec::new();
    for _ in 0..20 {
        replies.push(ask(slow, "/health", None).await);
    }
    assert_eq!(replies[0].0, 200);
    assert!(replies.iter().any(|(status, text)| *status == 429 && text.contains("rate limit")));
}
