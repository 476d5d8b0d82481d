//! A real S3 server on loopback: SeaweedFS, which `.ci/tools` installs.

use std::fs::{self, File};
use std::net::UdpSocket;
use std::path::Path;
use std::process::Command;

use serde_json::json;

use crate::harness::eventually;
use crate::shipping::Process;

const KEY_ID: &str = "test";
const SECRET: &str = "only-for-this-test";

pub struct S3 {
    port: u16,
    _server: Process,
    _claims: Vec<(u16, UdpSocket)>,
}

impl S3 {
    /// It has the one bucket `backups`.
    pub fn start(dir: &Path) -> Self {
        fs::create_dir(dir).unwrap();
        let credentials = json!([{ "accessKey": KEY_ID, "secretKey": SECRET }]);
        let user = json!({ "name": "test", "credentials": credentials, "actions": ["Admin"] });
        fs::write(dir.join("users.json"), json!({ "identities": [user] }).to_string()).unwrap();
        let mut weed = Command::new("weed");
        weed.args(["server", "-s3", "-s3.config=users.json", "-s3.port.iceberg=0", "-dir=."]);
        weed.args(["-ip=127.0.0.1", "-master.peers=none", "-master.telemetry=false"]);
        weed.args(["-master.volumeSizeLimitMB=64", "-volume.max=32", "-volume.minFreeSpace=0"]);
        weed.args(["-filer.localSocket=filer.sock", "-s3.localSocket=s3.sock"]);
        let claims = Vec::from_iter(veil_rpc::free_ports().take(8));
        for (part, ports) in ["s3", "master", "volume", "filer"].iter().zip(claims.chunks(2)) {
            weed.arg(format!("-{part}.port={}", ports[0].0));
            weed.arg(format!("-{part}.port.grpc={}", ports[1].0));
        }
        weed.current_dir(dir).stderr(File::create(dir.join("log")).unwrap());
        let server = Process("weed".into(), weed.spawn().expect("`.ci/tools` installs SeaweedFS"));
        let port = claims[0].0;
        let mut curl = Command::new("curl");
        curl.args(["-fsX", "PUT", "--noproxy", "*", "--aws-sigv4", "aws:amz:us-east-1:s3"]);
        curl.args(["-H", "x-amz-content-sha256: UNSIGNED-PAYLOAD", "-u"]);
        curl.args([format!("{KEY_ID}:{SECRET}"), format!("http://127.0.0.1:{port}/backups")]);
        eventually("the bucket", || curl.status().unwrap().success().then_some(()));
        Self { port, _server: server, _claims: claims }
    }

    /// With these settings and no others, the client calls no host but this server.
    pub fn introduce_to(&self, command: &mut Command) {
        for (name, _) in std::env::vars().filter(|(name, _)| name.starts_with("AWS_")) {
            command.env_remove(name);
        }
        command.env("AWS_ENDPOINT", format!("http://127.0.0.1:{}", self.port));
        command.env("AWS_ACCESS_KEY_ID", KEY_ID).env("AWS_SECRET_ACCESS_KEY", SECRET);
        command.env("NO_PROXY", "127.0.0.1");
    }
}
