//! A running `veil wallet serve`, and plain clients for it.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::{Shutdown, TcpStream};
use std::process::Child;
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use serde_json::{Value, json};
use tungstenite::{ClientRequestBuilder, WebSocket};
use veil_wallet::Error;
use veil_wallet::trader::Failure;

use super::schema::Document;
use crate::harness::{Trader, eventually, stderr};

const PATIENCE: Duration = Duration::from_secs(120);

/// It is killed when this is dropped.
pub struct Daemon {
    pub process: Child,
    pub address: String,
    pub token: String,
    /// Every answer and every message of a feed is checked against it.
    document: Arc<Document>,
}

/// A thread reads it, and so answers its pings. It is closed when this is dropped.
pub struct Feed {
    socket: TcpStream,
    messages: mpsc::Receiver<Value>,
    document: Arc<Document>,
}

impl Daemon {
    pub fn start(owner: &Trader, flags: &str) -> Self {
        let line =
            format!("wallet serve --listen 127.0.0.1:0 --json --wallet {} {flags}", owner.name);
        let (mut process, mut printed) = (owner.cluster.spawn(&line), String::new());
        BufReader::new(process.stdout.take().unwrap()).read_line(&mut printed).unwrap();
        let Ok(printed @ Value::Object(_)) = serde_json::from_str(&printed) else {
            panic!("{}", stderr(&process.wait_with_output().unwrap()));
        };
        let [url, token] = ["url", "token"].map(|field| printed[field].as_str().unwrap());
        let (address, document) = (url.replace("http://", ""), Document(Value::Null).into());
        let mut daemon = Self { process, address, token: token.into(), document };
        daemon.document = Document(daemon.get("/openapi.json")).into();
        daemon
    }

    pub fn signal(&self, signal: &str) {
        crate::harness::send_signal(self.process.id().into(), signal);
    }

    pub fn connect(&self) -> TcpStream {
        let stream = TcpStream::connect(&self.address).unwrap();
        stream.set_read_timeout(Some(PATIENCE)).unwrap();
        stream
    }

    /// Sends a call, and leaves its answer unread.
    pub fn send(&self, call: &str, headers: &str, body: &str) -> TcpStream {
        let (mut stream, length) = (self.connect(), body.len());
        let head =
            format!("{call} HTTP/1.1\r\n{headers}Connection: close\r\nContent-Length: {length}");
        // A body that is too large is refused before it has all been sent.
        let _ = write!(stream, "{head}\r\n\r\n{body}");
        stream
    }

    pub fn headers(&self) -> String {
        format!("Host: {}\r\nAuthorization: Bearer {}\r\n", self.address, self.token)
    }

    pub fn call_with(&self, call: &str, headers: &str, body: &str) -> (u16, Value) {
        let mut answer = String::new();
        let _ = self.send(call, headers, body).read_to_string(&mut answer);
        let (head, body) = answer.split_once("\r\n\r\n").unwrap();
        let (status, answer) = (head[9..12].parse().unwrap(), serde_json::from_str(body).unwrap());
        self.document.check_answer(call, status, &answer);
        (status, answer)
    }

    pub fn call(&self, call: &str, body: &Value) -> (u16, Value) {
        self.call_with(call, &self.headers(), &body.to_string())
    }

    #[track_caller]
    pub fn done(&self, call: &str, body: Value) -> Value {
        let (status, answer) = self.call(call, &body);
        assert_eq!(status, 200, "{call}: {answer}");
        answer
    }

    /// Tries again while a node asks for that, as the operator may on a busy machine. A refusal binds
    /// its request id, so `body` is left with the one that had the last answer.
    pub fn decided(&self, call: &str, body: &mut Value) -> (u16, Value) {
        // The daemon's own would hide calls that get in each other's way.
        let own = [
            Error::TooManyCommands.to_string(),
            Error::Withdrawing.to_string(),
            Failure::Overloaded.to_string(),
        ];
        eventually(call, || {
            let (status, answer) = self.call(call, body);
            let results = answer["results"].as_array().into_iter().flatten();
            let is_nodes = |it: &&Value| {
                it["message"].as_str().is_some_and(|it| own.iter().all(|own| !it.contains(own)))
            };
            let passes = results
                .chain([&answer["error"]])
                .filter(is_nodes)
                .any(|it| it["retry_after_ms"].is_u64());
            if passes && status < 500 {
                body["request_id"] = format!("{}+", body["request_id"].as_str().unwrap()).into();
            }
            (!passes).then_some((status, answer))
        })
    }

    /// [`Self::done`], for a call that needs the operator.
    #[track_caller]
    pub fn done_in_time(&self, call: &str, mut body: Value) -> Value {
        let (status, answer) = self.decided(call, &mut body);
        assert_eq!(status, 200, "{call}: {answer}");
        answer
    }

    pub fn get(&self, path: &str) -> Value {
        self.done(&format!("GET {path}"), Value::Null)
    }

    /// Sets quotes that must all be placed. On a busy machine the operator may ask for a retry.
    pub fn set(&self, quotes: &[Value]) -> Value {
        eventually("quotes", || {
            let id = rand::random::<u64>().to_string();
            let answer = self.done("POST /quotes", json!({ "request_id": id, "set": quotes }));
            let results = answer["results"].as_array().unwrap();
            let mut refused = results.iter().filter(|it| it["outcome"] != "done").peekable();
            let is_done = refused.peek().is_none();
            assert!(refused.all(|it| it["retry_after_ms"].is_u64()), "{answer}");
            is_done.then_some(answer)
        })
    }

    pub fn feed(&self, query: &str) -> Feed {
        let (mut feed, (heard, messages)) = (self.unread_feed(query), mpsc::channel());
        let socket = feed.get_ref().try_clone().unwrap();
        // A signal, such as that of a child's exit, would end a read that has a timeout.
        socket.set_read_timeout(None).unwrap();
        std::thread::spawn(move || {
            while let Ok(message) = feed.read().inspect_err(|end| println!("a feed ended: {end}")) {
                _ = serde_json::from_slice(&message.into_data()).map(|it| heard.send(it));
            }
        });
        Feed { socket, messages, document: self.document.clone() }
    }

    /// As that of a program which hangs.
    pub fn unread_feed(&self, query: &str) -> WebSocket<TcpStream> {
        let url = format!("ws://{}/feed?{query}", self.address).parse().unwrap();
        let request = ClientRequestBuilder::new(url);
        let request = request.with_header("Authorization", format!("Bearer {}", self.token));
        tungstenite::client(request, self.connect()).unwrap().0
    }
}

impl Drop for Daemon {
    fn drop(&mut self) {
        let _ = self.process.kill();
        let _ = self.process.wait();
    }
}

impl Drop for Feed {
    fn drop(&mut self) {
        let _ = self.socket.shutdown(Shutdown::Both);
    }
}

impl Feed {
    /// Skips to the next message of this type that `is_wanted`.
    pub fn find(&mut self, kind: &str, is_wanted: impl Fn(&Value) -> bool) -> Value {
        let deadline = Instant::now() + PATIENCE;
        loop {
            let message =
                self.messages.recv_timeout(deadline.saturating_duration_since(Instant::now()));
            let message = message.unwrap_or_else(|_| panic!("no such {kind} came"));
            self.document.check_message(&message);
            if message["type"] == kind && is_wanted(&message) {
                return message;
            }
        }
    }
}
