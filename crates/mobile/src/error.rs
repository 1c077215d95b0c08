//! Errors as apps see them.

use tollgate_app::Cause;

/// Why a call failed. Each has a sentence in English, and is one [`Cause`].
#[derive(Debug, thiserror::Error, uniffi::Error)]
#[uniffi(flat_error)]
#[allow(missing_docs, reason = "`Cause` describes each")]
pub enum TollgateError {
    #[error("{0}")]
    BadInput(String),
    #[error("{0}")]
    TooLittleCredit(String),
    #[error("{0}")]
    SpentGift(String),
    #[error("{0}")]
    Conflict(String),
    #[error("{0}")]
    Unreachable(String),
    #[error("{0}")]
    Other(String),
}

impl TollgateError {
    pub(crate) fn bad_input(reason: impl ToString) -> Self {
        Self::BadInput(reason.to_string())
    }
}

impl From<anyhow::Error> for TollgateError {
    fn from(error: anyhow::Error) -> Self {
        let message = format!("{error:#}");
        match Cause::of(&error) {
            Cause::BadInput => Self::BadInput(message),
            Cause::TooLittleCredit => Self::TooLittleCredit(message),
            Cause::SpentGift => Self::SpentGift(message),
            Cause::Conflict => Self::Conflict(message),
            Cause::Unreachable => Self::Unreachable(message),
            Cause::Other => Self::Other(message),
        }
    }
}
