//! The ways in which storage fails. Each calls for a different remedy.

use trellis_types::format::Unreadable;

use crate::BlobId;

pub type Result<T, E = Error> = std::result::Result<T, E>;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// Nothing that was saved is harmed, and the same call may succeed later.
    #[error("the disk is full")]
    Full,
    #[error("another server is using the data directory {0}: stop it, or choose another directory")]
    Locked(String),
    #[error("{0} does not exist")]
    Missing(String),
    /// The log or a small file does not hold what was written to it.
    #[error("{file} is damaged: {reason}")]
    Damaged { file: String, reason: String },
    /// A file that the log needs gave an error when it was read. That may pass, or be a bad sector.
    #[error("{file} cannot be read: {reason}")]
    ReadFailed { file: String, reason: String },
    /// A blob is missing, unreadable or not what its name says. A peer's copy can replace it.
    #[error("blob {blob} is damaged: {reason}")]
    BadBlob { blob: BlobId, reason: String },
    /// The file cannot be decoded although its checksums match, so a peer's copy would be no
    /// better. Another build may have written it.
    #[error(transparent)]
    Unreadable(#[from] Unreadable),
    /// Any other failure. After a write or a sync, the file's contents are unknown.
    #[error("{file}: {reason}")]
    Io { file: String, reason: String },
}

impl Error {
    pub(crate) fn io(file: &str, reason: impl ToString) -> Self {
        Self::Io { file: file.to_owned(), reason: reason.to_string() }
    }

    pub(crate) fn damaged(file: &str, reason: impl ToString) -> Self {
        Self::Damaged { file: file.to_owned(), reason: reason.to_string() }
    }

    pub(crate) fn bad_blob(blob: &BlobId, reason: impl ToString) -> Self {
        Self::BadBlob { blob: *blob, reason: reason.to_string() }
    }
}
