use super::*;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpSocket, TcpStream};

async fn is_served(stream: &mut TcpStream) -> bool {
    let _ = stream.write_all(b"GET / HTTP/1.1\r\n\r\n").await;
    let mut reply = Vec::new();
    while !reply.ends_with(b"\r\n\r\n") {
        let Ok(1..) = stream.read_buf(&mut reply).await else { return false };
    }
    true
}

#[tokio::test]
async fn a_host_that_opens_too_many_connections_displaces_only_its_own() {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap();
    tokio::spawn(serve_connections(listener, Router::new(), 4, NonZeroUsize::MIN));
    let scenario = async {
        let mut streams = Vec::new();
        for host in [2, 3, 3, 3, 3, 3, 4] {
            let socket = TcpSocket::new_v4().unwrap();
            socket.bind(([127, 0, 0, host], 0).into()).unwrap();
            let mut stream = socket.connect(address).await.unwrap();
            assert!(is_served(&mut stream).await);
            streams.push(stream);
        }
        futures::future::join_all(streams.iter_mut().map(is_served)).await
    };
    let actual = tokio::time::timeout(IDLE_TIMEOUT / 2, scenario).await.unwrap();
    assert_eq!(actual, [true, false, false, false, true, true, true]);
}

#[test]
fn an_ipv6_prefix_is_one_source_and_mapped_ipv4_addresses_are_not() {
    let parse_source = |text: &str| get_source(text.parse().unwrap());
    assert_eq!(parse_source("2001:db8::1"), parse_source("2001:db8::ffff:2"));
    assert_ne!(parse_source("2001:db8::1"), parse_source("2001:db8:0:1::1"));
    assert_ne!(parse_source("::ffff:192.0.2.1"), parse_source("::ffff:192.0.2.2"));
}
