//! Lets a stop find the uploads that their clients have ended, and that their sites have yet to take.
//!
//! The application of such an upload may have closed, and would never hear that it was cut.

use std::collections::BTreeMap;

use parking_lot::Mutex;
use tollgate_transport::RawStream;

/// The streams that may have more to pass on to a site.
#[derive(Default)]
pub(super) struct Uploads(Mutex<BTreeMap<u64, RawStream>>);

/// One of them, until it is dropped.
pub(super) struct OpenUpload<'a> {
    uploads: &'a Uploads,
    serial: u64,
}

impl Uploads {
    pub fn add(&self, stream: &RawStream) -> OpenUpload<'_> {
        let mut streams = self.0.lock();
        let serial = streams.last_key_value().map_or(0, |(last, _)| last + 1);
        streams.insert(serial, stream.clone());
        OpenUpload { uploads: self, serial }
    }

    pub fn has_ended_one(&self) -> bool {
        let streams = Vec::from_iter(self.0.lock().values().cloned());
        streams.iter().any(RawStream::has_ended)
    }
}

impl Drop for OpenUpload<'_> {
    fn drop(&mut self) {
        // The last handle locks its link, so it is dropped outside this lock.
        let _stream = self.uploads.0.lock().remove(&self.serial);
    }
}
