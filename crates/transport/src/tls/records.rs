//! TLS's records (RFC 8446, section 5), read as nearly as we can as a browser reads them.
//!
//! Until there are keys, nothing authenticates a record's header. Anyone on the path can change its
//! version, cut a hello in two, or add and drop `ChangeCipherSpec`s, and real connections go on. If ours
//! did not, a censor could do that to everyone, and so block Tollgate alone.

use std::io;

use rustls::Connection;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWriteExt};

use crate::io::Transport;

pub const HEADER_BYTES: usize = 5;
pub const APPLICATION_DATA: [u8; 3] = [23, 3, 3];
pub const CHANGE_CIPHER_SPEC: [u8; 6] = [20, 3, 3, 0, 1, 1];
/// Twice the longest hello of any browser that clients imitate.
const LONGEST_HELLO: usize = 4096;
pub const HANDSHAKE: u8 = 22;
const MAJOR_VERSION: u8 = 3;
/// The longest payload of an encrypted record.
pub const LONGEST_RECORD: usize = (16 << 10) + 256;
/// How many records in a row may say nothing, and how many may be warnings, as in BoringSSL.
pub const MOST_IGNORED: usize = 32;
const MOST_WARNINGS: usize = 4;
/// What a hello may take with its records' headers. It holds one that is cut into single bytes.
const LONGEST_FRAMED_HELLO: usize = 8 * LONGEST_HELLO;

/// What the bytes at the start of a connection amount to.
#[derive(Debug, PartialEq, Eq)]
pub enum Joined<'a> {
    /// They may yet become a hello.
    Incomplete,
    /// They are not a hello.
    Malformed,
    /// The hello, in one record with the usual header, and the bytes that follow it.
    Hello(Vec<u8>, &'a [u8]),
}

/// The bytes after their length in 16 bits.
pub fn counted(bytes: &[u8]) -> Vec<u8> {
    [&(bytes.len() as u16).to_be_bytes(), bytes].concat()
}

/// Joins the records of a hello, whatever their number and their minor version.
pub fn join(mut bytes: &[u8], header: [u8; 3], kind: u8) -> Joined<'_> {
    let mut message = Vec::new();
    let mut empty_records = 0;
    let mut framed = 0;
    while !bytes.is_empty() {
        let begins_well =
            bytes.iter().zip([HANDSHAKE, MAJOR_VERSION]).all(|(byte, wanted)| *byte == wanted);
        let length = record_length(bytes).unwrap_or(LONGEST_HELLO);
        empty_records = if length == HEADER_BYTES { empty_records + 1 } else { 0 };
        if !begins_well || length > LONGEST_HELLO || empty_records > MOST_IGNORED {
            return Joined::Malformed;
        }
        let Some(record) = bytes.split_off(..length) else { break };
        framed += length;
        if framed > LONGEST_FRAMED_HELLO {
            return Joined::Malformed;
        }
        message.extend(&record[HEADER_BYTES..]);
        let whole = match message[..] {
            [first, ..] if first != kind => return Joined::Malformed,
            [_, a, b, c, ..] => 4 + u32::from_be_bytes([0, a, b, c]) as usize,
            _ => continue,
        };
        if message.len() > whole || whole > LONGEST_HELLO {
            return Joined::Malformed;
        }
        if message.len() == whole {
            return Joined::Hello([&header[..], &counted(&message)].concat(), bytes);
        }
    }
    Joined::Incomplete
}

/// Reads records until they [`join`] into a hello. Like Chromium, it passes over warnings.
pub async fn read_hello(
    from: &mut (impl AsyncRead + Unpin),
    header: [u8; 3],
    kind: u8,
) -> io::Result<Vec<u8>> {
    // Alert 0 is `close_notify`.
    let is_warning = |record: &[u8]| matches!(record, [21, _, _, 0, 2, 1, 1..=255]);
    let mut bytes = Vec::new();
    loop {
        bytes.extend(read_ignoring(from, MOST_WARNINGS, is_warning).await?);
        match join(&bytes, header, kind) {
            Joined::Incomplete => {}
            Joined::Malformed => return Err(not_tls()),
            Joined::Hello(hello, _) => return Ok(hello),
        }
    }
}

/// Reads the next record that is not a `ChangeCipherSpec`.
pub async fn read_encrypted(from: &mut (impl AsyncRead + Unpin)) -> io::Result<Vec<u8>> {
    read_ignoring(from, MOST_IGNORED, |record| record == CHANGE_CIPHER_SPEC).await
}

/// Reads one record with its header, and no byte more.
pub async fn read_record(from: &mut (impl AsyncRead + Unpin)) -> io::Result<Vec<u8>> {
    let mut record = vec![0; HEADER_BYTES];
    from.read_exact(&mut record).await?;
    let length = record_length(&record)
        .filter(|length| record[1] == MAJOR_VERSION && *length <= HEADER_BYTES + LONGEST_RECORD)
        .ok_or_else(not_tls)?;
    record.resize(length, 0);
    from.read_exact(&mut record[HEADER_BYTES..]).await?;
    Ok(record)
}

/// The length of the record that these bytes begin with, header included, once that is known.
pub fn record_length(bytes: &[u8]) -> Option<usize> {
    let [.., high, low] = *bytes.first_chunk::<HEADER_BYTES>()?;
    Some(HEADER_BYTES + usize::from(u16::from_be_bytes([high, low])))
}

async fn read_ignoring(
    from: &mut (impl AsyncRead + Unpin),
    most: usize,
    is_ignored: impl Fn(&[u8]) -> bool,
) -> io::Result<Vec<u8>> {
    for _ in 0..=most {
        let record = read_record(from).await?;
        if !is_ignored(&record) {
            return Ok(record);
        }
    }
    Err(not_tls())
}

fn not_tls() -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, "the peer does not speak TLS")
}

/// Gives rustls records of its peer's handshake, and returns what it answers, which may be an alert.
pub fn feed(tls: &mut Connection, mut records: &[u8]) -> (io::Result<()>, Vec<u8>) {
    let mut outcome = Ok(());
    while outcome.is_ok() && !records.is_empty() {
        outcome = match tls.read_tls(&mut records) {
            Ok(1..) => tls.process_new_packets().map(drop).map_err(io::Error::other),
            _ => Err(not_tls()),
        };
    }
    let mut answer = Vec::new();
    while tls.wants_write() {
        tls.write_tls(&mut answer).expect("a vector takes any bytes");
    }
    (outcome, answer)
}

/// Like [`feed`], but the answer is sent as it is.
pub async fn feed_and_answer(
    tls: &mut Connection,
    records: &[u8],
    transport: &mut impl Transport,
) -> io::Result<()> {
    let (outcome, answer) = feed(tls, records);
    let sent = transport.write_all(&answer).await.and(transport.flush().await);
    outcome.and(sent)
}
