//! What the client reads from an application, and the records that it follows in a relay's answer.

use tollgate_client::wire::{Datagram, Framing, socks_target};

const HELLO: [u8; 6] = [22, 3, 1, 0, 1, 1];

pub fn connection(bytes: &[u8]) {
    drop(futures::executor::block_on(socks_target(&mut tokio::io::join(bytes, tokio::io::sink()))));
    if let Some(datagram) = futures::executor::block_on(Datagram::parse(bytes)) {
        assert_eq!([datagram.header, datagram.payload].concat(), bytes);
    }

    // Where the packets happen to end must not change the verdict.
    let verdict = |piece: usize| {
        let mut framing = Framing::default();
        framing.sent(&HELLO);
        bytes.chunks(piece).all(|piece| framing.received(piece))
    };
    assert_eq!(verdict(1 + bytes.len() % 7), verdict(usize::MAX));
}

pub fn connections() -> Vec<Vec<u8>> {
    vec![
        b"\x05\x01\x00\x05\x01\x00\x03\x01a\x01\xbb".into(),
        b"\0\0\0\x03\x01a\0\x35query".into(),
        [&HELLO[..], &[23, 3, 3, 0, 1, 9]].concat(),
    ]
}
