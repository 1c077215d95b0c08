//! One plain HTTP request and its answer, on a connection of their own.
//!
//! A site may answer first and read the request's content afterwards (RFC 9110, 7.5). hyper's client
//! hangs up once it has the answer, so it is left to encode the request's head and to read the answer.
//! The content is written here, and the connection is kept until the site has closed it.

use std::io;
use std::pin::pin;

use bytes::Bytes;
use futures::future::{MaybeDone, maybe_done};
use http_body_util::{BodyExt, Empty};
use hyper::body::{Body, Frame, Incoming};
use hyper::header::{self, HeaderMap, HeaderValue};
use hyper::{Request, Response, client};
use hyper_util::rt::TokioIo;
use tokio::io::{
    AsyncBufReadExt, AsyncReadExt, AsyncWrite, AsyncWriteExt, BufReader, DuplexStream,
};
use tokio_util::sync::CancellationToken;

use crate::connection::Connection;
use crate::tasks::Tasks;

/// What a site may send after its answer before it is reset. Nobody wants it, and it is paid for.
const MOST_STRAY_BYTES: u64 = 1 << 20;
const MOST_HEADERS: usize = 1000;

/// Sends a request, and returns its answer as soon as the head of that has come. `ended` tells when the
/// application has finished sending.
pub(super) async fn exchange(
    request: Request<Incoming>,
    mut connection: Connection,
    ended: CancellationToken,
    tasks: &Tasks,
) -> hyper::Result<Response<Incoming>> {
    let (mut parts, content) = request.into_parts();
    let framing = take_framing(&mut parts.headers, &content);
    let lingering = connection.linger(tasks);
    let (from_site, mut to_site) = tokio::io::split(connection);
    let (head_writer, head_reader) = tokio::io::duplex(8 << 10);
    let (mut site, answer) = client::conn::http1::Builder::new()
        .preserve_header_case(true)
        // Browsers take all of these.
        .allow_spaces_after_header_name_in_responses(true)
        .allow_obsolete_multiline_headers_in_responses(true)
        .ignore_invalid_headers_in_responses(true)
        .max_headers(MOST_HEADERS)
        .handshake(TokioIo::new(tokio::io::join(from_site, head_writer)))
        .await?;
    let response = site.send_request(Request::from_parts(parts, Empty::<Bytes>::new()));
    tasks.serve(async move {
        let has_content = !content.is_end_stream();
        let mut answer = pin!(maybe_done(answer.without_shutdown()));
        {
            let mut upload = pin!(upload(head_reader, &framing, content, &mut to_site));
            let sent = tokio::select! {
                biased;
                sent = &mut upload => sent,
                () = &mut answer => {
                    if !has_content {
                        return;
                    }
                    lingering.handle_early_answer();
                    upload.await
                }
            };
            // A site that has stopped listening may still answer. One whose request was cut is reset.
            if let Err(UploadError::Cut) = sent {
                return;
            }
        }
        // Some servers take a half-close for a hang-up, so they get none that the application did not send.
        ended.run_until_cancelled(&mut answer).await;
        to_site.shutdown().await.ok();
        answer.as_mut().await;
        // Dropping an open stream resets it, and the exit would discard what the site has yet to read.
        if let Some(Ok(parts)) = MaybeDone::take_output(answer).filter(|_| has_content) {
            let mut rest = parts.io.into_inner().take(MOST_STRAY_BYTES);
            tokio::io::copy(&mut rest, &mut tokio::io::sink()).await.ok();
        }
    });
    response.await
}

enum UploadError {
    /// The application did not send all of its request.
    Cut,
    /// The site did not take it.
    Refused,
}

impl From<io::Error> for UploadError {
    fn from(_: io::Error) -> Self {
        Self::Refused
    }
}

/// Sets the length of content that has one. For chunked content it returns the header lines that say so,
/// which hyper leaves out of a request that it thinks is empty.
fn take_framing(headers: &mut HeaderMap, content: &Incoming) -> Vec<u8> {
    if let Some(length) = content.size_hint().exact() {
        if length > 0 {
            headers.insert(header::CONTENT_LENGTH, length.into());
        }
        return Vec::new();
    }
    headers.entry(header::TRANSFER_ENCODING).or_insert(HeaderValue::from_static("chunked"));
    let codings = headers.get_all(header::TRANSFER_ENCODING).iter();
    codings.flat_map(|coding| header_line("Transfer-Encoding", coding)).collect()
}

fn header_line(name: &str, value: &HeaderValue) -> Vec<u8> {
    [name.as_bytes(), b": ", value.as_bytes(), b"\r\n"].concat()
}

async fn upload(
    encoded_head: DuplexStream,
    framing: &[u8],
    mut content: Incoming,
    site: &mut (impl AsyncWrite + Unpin),
) -> Result<(), UploadError> {
    let mut encoded_head = BufReader::new(encoded_head);
    let mut head = Vec::new();
    while !head.ends_with(b"\r\n\r\n") {
        if encoded_head.read_until(b'\n', &mut head).await? == 0 {
            return Err(UploadError::Cut);
        }
    }
    site.write_all(&[&head[..head.len() - 2], framing, b"\r\n"].concat()).await?;
    let is_chunked = !framing.is_empty();
    let mut trailers = Vec::new();
    // Once a request has been answered, hyper does not close its content until the next one comes.
    while !content.is_end_stream()
        && let Some(frame) = content.frame().await
    {
        match frame.map_err(|_| UploadError::Cut)?.into_data().map_err(Frame::into_trailers) {
            Ok(data) if is_chunked && !data.is_empty() => {
                let size = format!("{:x}\r\n", data.len());
                site.write_all(&[size.as_bytes(), &data, b"\r\n"].concat()).await?;
            }
            Ok(data) => site.write_all(&data).await?,
            Err(fields) => {
                let fields = fields.iter().flatten();
                trailers.extend(fields.flat_map(|(name, value)| header_line(name.as_str(), value)));
            }
        }
    }
    if is_chunked {
        site.write_all(&[b"0\r\n", &trailers[..], b"\r\n"].concat()).await?;
    }
    Ok(())
}
