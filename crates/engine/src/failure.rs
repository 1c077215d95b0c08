//! Tells a disk that holds garbage, which can be set aside, from one that cannot be written to.
//!
//! Only typed errors are classified. Commonware's actors answer a storage error with a panic, and a
//! panic says nothing reliable about its cause, so the runner [scrubs](crate::consensus::scrub) the
//! files to find out.

use std::any::Any;
use std::error::Error;
use std::io::ErrorKind;

use commonware_runtime::Error as RuntimeError;
use commonware_storage::archive;

/// Why the parts with a disk gave up.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Failure {
    /// What was read back is not what was written. The peers have it all.
    Damaged(String),
    /// The system refused a read, a write or a sync, so nothing more can be promised.
    Disk(String),
    /// A file is still open in another task.
    InUse(String),
    /// Anything else.
    Other(String),
}

impl Failure {
    /// The system refused to read or write a file.
    pub fn of_disk(error: std::io::Error) -> Self {
        Self::Disk(error.to_string())
    }

    /// A failure to open or read a store. Unless the system refused, its content is to blame.
    pub fn of_storage(error: impl Error + 'static) -> Self {
        let text = error.to_string();
        match runtime_error(&error) {
            Some(RuntimeError::BlobAlreadyOpen(..)) => Self::InUse(text),
            // The system read all that there was, so the file has been cut short.
            Some(RuntimeError::Io(cause)) if cause.kind() == ErrorKind::UnexpectedEof => {
                Self::Damaged(text)
            }
            Some(
                RuntimeError::Io(_)
                | RuntimeError::WriteFailed
                | RuntimeError::PartitionCreationFailed(_)
                | RuntimeError::BlobOpenFailed(..)
                | RuntimeError::BlobResizeFailed(..)
                | RuntimeError::BlobSyncFailed(..),
            ) => Self::Disk(text),
            _ => Self::Damaged(text),
        }
    }
}

fn runtime_error<'a>(error: &'a (dyn Error + 'static)) -> Option<&'a RuntimeError> {
    // This variant does not give its cause as a source.
    if let Some(archive::Error::Journal(cause)) = error.downcast_ref() {
        return runtime_error(cause);
    }
    error.downcast_ref().or_else(|| runtime_error(error.source()?))
}

pub(crate) fn panic_text(panic: &(dyn Any + Send)) -> String {
    (panic.downcast_ref::<String>().cloned())
        .or_else(|| panic.downcast_ref::<&str>().map(ToString::to_string))
        .unwrap_or_else(|| "a panic with no message".into())
}

#[cfg(test)]
mod tests {
    use std::io;

    use commonware_storage::journal;

    use super::*;

    fn of_archive(cause: RuntimeError) -> Failure {
        Failure::of_storage(archive::Error::Journal(journal::Error::Runtime(cause)))
    }

    #[test]
    fn an_error_is_classified_by_its_type_whatever_it_says() {
        let full = io::Error::new(ErrorKind::StorageFull, "corrupt checksum");
        assert!(matches!(of_archive(full.into()), Failure::Disk(_)));
        let garbled = RuntimeError::BlobCorrupt("no space".into(), "os error".into(), "".into());
        assert!(matches!(of_archive(garbled), Failure::Damaged(_)));
    }
}
