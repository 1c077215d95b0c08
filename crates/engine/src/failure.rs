//! Tells a disk that holds garbage, which can be set aside, from one that cannot be written to.
//!
//! Commonware's actors answer every storage error with a panic, so all there is to go on is text.

use std::any::Any;

/// Why the parts with a disk gave up.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Failure {
    /// What was read back is not what was written. The peers have it all.
    Damaged(String),
    /// A write or a sync failed, so nothing more can be promised.
    Disk(String),
    /// Anything else.
    Other(String),
}

impl Failure {
    pub fn from_text(text: String) -> Self {
        const DISK: [&str; 9] = [
            "os error",
            "os {",
            "no space",
            "writefailed",
            "write failed",
            "syncfailed",
            "sync failed",
            "creationfailed",
            "creation failed",
        ];
        const DAMAGE: [&str; 10] = [
            "corrupt",
            "checksum",
            "codec",
            "mismatch",
            "insufficient",
            "missing",
            "journal",
            "archive",
            "metadata",
            "replay",
        ];
        let lower = text.to_lowercase();
        let mentions = |signs: &[&str]| signs.iter().any(|sign| lower.contains(sign));
        if mentions(&DISK) {
            Self::Disk(text)
        } else if mentions(&DAMAGE) {
            Self::Damaged(text)
        } else {
            Self::Other(text)
        }
    }

    /// A failure to open or read a store. Unless the disk refused, its content is to blame.
    pub fn of_storage(error: impl std::fmt::Debug) -> Self {
        match Self::from_text(format!("{error:?}")) {
            Self::Other(text) => Self::Damaged(text),
            failure => failure,
        }
    }
}

pub(crate) fn panic_text(panic: &(dyn Any + Send)) -> String {
    (panic.downcast_ref::<String>().cloned())
        .or_else(|| panic.downcast_ref::<&str>().map(ToString::to_string))
        .unwrap_or_else(|| "a panic with no message".into())
}
