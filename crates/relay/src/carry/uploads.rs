//! Lets a stop keep only the uploads that their clients have ended, and that their sites have yet to take.
//!
//! The application of such an upload may have closed, and would never hear that it was cut.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use tokio_util::sync::CancellationToken;
use tollgate_transport::RawStream;

#[derive(Default)]
pub(super) struct Uploads {
    streams: Mutex<BTreeMap<u64, Stream>>,
    /// Each socket that is still sending after its stream has gone holds a clone.
    lingering: Arc<()>,
}

#[derive(Clone)]
struct Stream {
    /// While it may have more to pass on to a site by TCP.
    upload: Option<RawStream>,
    end: CancellationToken,
}

/// A stream's entry, until it is dropped.
pub(super) struct Entry<'a> {
    uploads: &'a Uploads,
    serial: u64,
}

impl Uploads {
    pub fn add(&self, upload: Option<RawStream>, end: CancellationToken) -> Entry<'_> {
        let mut streams = self.streams.lock();
        let serial = streams.last_key_value().map_or(0, |(last, _)| last + 1);
        streams.insert(serial, Stream { upload, end });
        Entry { uploads: self, serial }
    }

    /// Returns whether there is such an upload. If so, it ends every other stream.
    pub fn keep_only_ended(&self) -> bool {
        let streams = Vec::from_iter(self.streams.lock().values().cloned());
        let has_ended = |stream: &Stream| stream.upload.as_ref().is_some_and(RawStream::has_ended);
        let (ended, others): (Vec<_>, Vec<_>) = streams.into_iter().partition(has_ended);
        if ended.is_empty() && Arc::strong_count(&self.lingering) == 1 {
            return false;
        }
        others.iter().for_each(|stream| stream.end.cancel());
        true
    }
}

impl Entry<'_> {
    pub fn handle_upload_over(&self) {
        if let Some(stream) = self.uploads.streams.lock().get_mut(&self.serial) {
            stream.upload = None;
        }
    }

    /// Counts as such an upload until it is dropped.
    pub fn linger(&self) -> Arc<()> {
        self.uploads.lingering.clone()
    }
}

impl Drop for Entry<'_> {
    fn drop(&mut self) {
        // The last handle locks its link, so it is dropped outside this lock.
        let _stream = self.uploads.streams.lock().remove(&self.serial);
    }
}
