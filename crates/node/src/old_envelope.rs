//! The two messages by which this build and one from before format 7 find out that they cannot work
//! together. Those builds number an envelope's variants otherwise, and read no newer format.

use serde::{Deserialize, Serialize};
use trellis_cluster::{Endpoint, ServerMetadata};
use trellis_types::format::{self, Format, FormatVersion, Unreadable};

use crate::wire::{Envelope, encode};
use crate::{Channel, Output};

/// [`Envelope`] in formats 3 to 6. The variants with no fields only keep the numbering.
#[derive(Serialize, Deserialize)]
pub enum OldEnvelope {
    JoinRequest { server: ServerMetadata, cookie: Option<u64> },
    Cookie,
    Welcome,
    Messages,
    Relay,
    Relayed,
    Incompatible(FormatVersion),
}

impl Format for OldEnvelope {
    const NAME: &'static str = "old peer envelope";
}

impl OldEnvelope {
    pub fn send_to(&self, to: Endpoint) -> Output {
        Output::Send { to, channel: Channel::Control, message: encode(self), is_urgent: false }
    }
}

/// Decodes the envelope at the front of `bytes`, which may be one of those two.
pub fn take_envelope(bytes: &mut &[u8]) -> Result<Envelope, Unreadable> {
    format::take(bytes).or_else(|error| match format::take(bytes) {
        Ok(OldEnvelope::JoinRequest { server, cookie }) => {
            Ok(Envelope::JoinRequest { server, cookie })
        }
        Ok(OldEnvelope::Incompatible(format)) => Ok(Envelope::Incompatible(format)),
        _ => Err(error),
    })
}

#[cfg(test)]
mod tests {
    #[test]
    fn golden_bytes_are_unchanged() {
        trellis_golden::check::<super::OldEnvelope>();
    }
}
