//! A connection to a bypassed site. As at an exit, its upload can be watched, and it gives way once only the site keeps it open.

use std::collections::BTreeMap;
use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, Waker, ready};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::time::Instant;
use tollgate_runtime::net::TcpStream;
use tollgate_transport::SiteStream;
use tollgate_transport::link::{Outgoing, SendState};

use crate::dial::Spare;

/// A client's open connections to bypassed sites. Clones share them.
#[derive(Clone, Default)]
pub(crate) struct Sites(Arc<Mutex<BTreeMap<u64, SiteWatch>>>);

pub(crate) struct Site {
    state: SiteWatch,
    sites: Sites,
    serial: u64,
}

/// Tells how far a site's upload has come, even after the connection has been dropped.
#[derive(Clone)]
pub(crate) struct SiteWatch(Arc<Mutex<State>>);

struct State {
    /// Once it has been closed, how its upload ended.
    stream: Result<SiteStream, Outgoing>,
    written: u64,
    /// Some of that may not have been acknowledged.
    is_sending: bool,
    /// Nothing more will be written.
    has_ended: bool,
    /// When the site was seen to have the whole upload.
    delivered_at: Option<Instant>,
    /// A read that is waiting, and since when.
    reader: Option<(Waker, Instant)>,
    /// When its application went.
    deserted_at: Option<Instant>,
    /// What last waited for the upload.
    writer: Option<Waker>,
    is_evicted: bool,
}

impl Sites {
    pub fn add(&self, stream: TcpStream) -> io::Result<Site> {
        let state = SiteWatch(Arc::new(Mutex::new(State {
            stream: Ok(SiteStream::new(stream)?),
            written: 0,
            is_sending: false,
            has_ended: false,
            delivered_at: None,
            reader: None,
            deserted_at: None,
            writer: None,
            is_evicted: false,
        })));
        let mut sites = self.0.lock();
        let serial = sites.last_key_value().map_or(0, |(last, _)| last + 1);
        sites.insert(serial, state.clone());
        Ok(Site { state, sites: self.clone(), serial })
    }

    /// Resets up to `most` of those that have been of this kind for so long. Returns whether there were any.
    pub fn evict(&self, kind: Spare, silence: Duration, most: usize) -> bool {
        let sites = self.0.lock();
        let silent_since = |site: &SiteWatch| {
            let state = site.0.lock();
            let since = match kind {
                Spare::HalfClosed => state.reader.as_ref()?.1.max(state.delivered_at?),
                Spare::Deserted => state.writer.as_ref().and(state.deserted_at)?,
            };
            (since.elapsed() >= silence).then_some(since)
        };
        let mut silent =
            Vec::from_iter(sites.values().filter_map(|site| Some((silent_since(site)?, site))));
        silent.sort_by_key(|&(since, _)| since);
        for (_, site) in silent.iter().take(most) {
            let mut state = site.0.lock();
            state.is_evicted = true;
            let reader = state.reader.take().map(|(reader, _)| reader);
            reader.into_iter().chain(state.writer.take()).for_each(Waker::wake);
        }
        !silent.is_empty()
    }
}

impl Site {
    pub fn watch(&self) -> SiteWatch {
        self.state.clone()
    }

    /// Ends the upload, and waits until the site has all of it. Unless it was shut down, dropping it then resets the site.
    pub fn poll_delivered(&self, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.desert();
        let mut site = self.state.0.lock();
        site.end(cx)?;
        site.stream()?.poll_flush(cx)
    }

    /// Its application has gone.
    pub fn desert(&self) {
        self.state.0.lock().deserted_at.get_or_insert_with(Instant::now);
    }

    /// Call it while there is nothing to write. Otherwise a pause in the site's reading counts as silence.
    pub fn watch_idle(&self, cx: &mut Context<'_>) {
        let mut site = self.state.0.lock();
        if site.is_sending
            && let Ok(stream) = &mut site.stream
        {
            let is_alive = matches!(Pin::new(&mut *stream).poll_write(cx, &[]), Poll::Ready(Ok(_)));
            site.is_sending = is_alive && stream.socket().unacknowledged_bytes() > Some(0);
        }
    }
}

impl SiteWatch {
    /// What is `taken` is what the site has acknowledged.
    pub fn outgoing(&self) -> Outgoing {
        let site = self.0.lock();
        let socket = match &site.stream {
            Ok(stream) => stream.socket(),
            Err(last) => return *last,
        };
        let is_connected = socket.peer_addr().is_ok();
        let outstanding = socket.unacknowledged_bytes().unwrap_or(0).min(site.written);
        let state = match (site.has_ended, is_connected) {
            (true, _) if outstanding == 0 => SendState::Delivered,
            (_, false) => SendState::Reset(0),
            (true, true) => SendState::Finished(0),
            (false, true) => SendState::Open,
        };
        Outgoing { state, written: site.written, taken: site.written - outstanding, outstanding }
    }
}

impl State {
    fn check_place(&self) -> io::Result<()> {
        if self.is_evicted {
            return Err(io::Error::other("it has given way to another connection"));
        }
        Ok(())
    }

    /// Nothing more will be written, and this task waits for the site to have it all.
    fn end(&mut self, cx: &Context<'_>) -> io::Result<()> {
        self.check_place()?;
        self.has_ended = true;
        self.writer = Some(cx.waker().clone());
        Ok(())
    }

    fn stream(&mut self) -> io::Result<Pin<&mut SiteStream>> {
        self.stream.as_mut().map(Pin::new).map_err(|_| io::ErrorKind::NotConnected.into())
    }
}

impl Drop for Site {
    fn drop(&mut self) {
        self.sites.0.lock().remove(&self.serial);
        let mut last = self.state.outgoing();
        if last.state.is_live() {
            last.state = SendState::Reset(0);
        }
        self.state.0.lock().stream = Err(last);
    }
}

impl AsyncRead for Site {
    fn poll_read(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let mut site = self.state.0.lock();
        site.check_place()?;
        let read = site.stream()?.poll_read(cx, buffer);
        let since = site.reader.take().map_or_else(Instant::now, |(_, since)| since);
        site.reader = read.is_pending().then(|| (cx.waker().clone(), since));
        read
    }
}

impl AsyncWrite for Site {
    fn poll_write(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        let mut site = self.state.0.lock();
        let written = ready!(site.stream()?.poll_write(cx, bytes))?;
        site.written += written as u64;
        site.is_sending = true;
        Poll::Ready(Ok(written))
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    /// Waits until the site has everything, since nobody could be told of a later failure.
    fn poll_shutdown(self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        let mut site = self.state.0.lock();
        site.end(cx)?;
        ready!(site.stream()?.poll_shutdown(cx))?;
        ready!(site.stream()?.poll_flush(cx))?;
        site.delivered_at = Some(Instant::now());
        Poll::Ready(Ok(()))
    }
}
