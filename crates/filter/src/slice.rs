//! Slices, which divide points by a hash of their ids, just as Qdrant's do.

use std::hash::Hasher;

use trellis_types::PointKey;
use uuid::Uuid;

/// SipHash-2-4 of an integer or a UUID, or else of the id's key. `text` is that of a hashed id.
pub(crate) fn hash_of((id, text): (PointKey, &str)) -> u64 {
    #[expect(deprecated, reason = "no other hasher has a fixed algorithm")]
    let mut hasher = std::hash::SipHasher::new();
    match Uuid::try_parse(text) {
        Ok(uuid) => hasher.write(uuid.as_bytes()),
        Err(_) if id.is_integer() => hasher.write(&id.to_integer().to_le_bytes()),
        // A UUID that is not hashed is its own key.
        Err(_) => hasher.write(&id.bits().to_be_bytes()),
    }
    hasher.finish()
}
