//! A crowd of connections. It has a process of its own, because it lowers the limit on open files.

use std::fs::File;

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::io::AsyncReadExt;
use tokio::net::TcpSocket;
use tokio_util::sync::CancellationToken;
use tonic::service::Routes;
use veil_rpc::Role;
use veil_testkit::{TestAuthority, free_address};

#[tokio::test]
async fn more_callers_than_descriptors_leave_the_node_able_to_open_its_files() {
    setrlimit(Resource::Nofile, Rlimit { current: Some(400), maximum: Some(512) }).unwrap();
    let dir = tempfile::tempdir().unwrap();
    let identity = TestAuthority::new(dir.path()).identity(Role::Ledger);
    let address = free_address();
    let listener = veil_rpc::bind(address).await.unwrap();
    tokio::spawn(async move {
        veil_rpc::serve_on(listener, &identity, Routes::default(), CancellationToken::new()).await
    });

    let sockets: Vec<_> = (0..300).map(|_| TcpSocket::new_v4().unwrap()).collect();
    let mut callers = Vec::new();
    for socket in sockets {
        callers.push(socket.connect(address).await.unwrap());
    }
    File::create(dir.path().join("next-chunk")).unwrap();
    let turned_away = callers.last_mut().unwrap().read(&mut [0]).await;
    assert_eq!(turned_away.unwrap(), 0);
    assert_eq!(getrlimit(Resource::Nofile).current, Some(512));
}
