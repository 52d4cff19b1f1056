//! Applies a [patch](trellis_types::patch) in which a gateway may have joined several changes of an id. It is refused if any
//! of them would be, one by one. The gateway then sends them again in halves, until each has its own outcome.

use trellis_types::format::FormatVersion;
use trellis_types::payload::{MAX_JSON_BYTES, Payload};
use trellis_types::{json_text, patch};

use crate::Refusal;
use crate::declared_fields::Places;

/// A patch is refused once its changes, made one by one, have gone through this much JSON. That bounds the time of a turn.
const MAX_STEPPED_BYTES: usize = 1 << 20;
/// A dot in a path may become `":{"` and `}`.
const BYTES_PER_DOT: usize = 4;

pub(super) fn patched(
    stored: &[u8],
    patch: &[u8],
    places: Places,
    format: FormatVersion,
) -> Result<Vec<u8>, Refusal> {
    let text = str::from_utf8(patch).unwrap_or_default();
    let changes = json_text::items(text).unwrap_or_default();
    let json_bytes = Payload::decode(stored).unwrap_or_default().json.len();
    let may_overflow =
        json_bytes + text.len() + BYTES_PER_DOT * text.matches('.').count() > MAX_JSON_BYTES;
    if changes.len() < 2 || !may_overflow && !changes.iter().any(|it| places.are_entered_by(it)) {
        return Ok(patch::apply(stored, patch)?);
    }
    let (mut payload, mut stepped_bytes) = (patch::apply(stored, b"[]")?, 0);
    for change in changes {
        stepped_bytes += payload.len();
        if stepped_bytes > MAX_STEPPED_BYTES {
            return match format >= FormatVersion::WHOLE_WRITES {
                true => Err(Refusal::PayloadTooLarge),
                // An older gateway would not try again.
                false => Ok(patch::apply(stored, patch)?),
            };
        }
        let next = patch::apply(&payload, format!("[{change}]").as_bytes())?;
        places.check_result(&payload, &next)?;
        payload = next;
    }
    Ok(payload)
}
