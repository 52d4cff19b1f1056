//! The last step of a restore: the collection is told of the versioned deletes that its backup remembered.

use trellis_api::proto::Deletes;
use trellis_api::{Error, Result, limits, validate_name};
use trellis_replica::{Operation, Refusal, Versioned, Write, WriteOutcome, WritePathReply};
use trellis_types::format::FormatVersion;
use trellis_types::timing::LOOKUP_TIMEOUT;
use trellis_types::{IdType, PointKey};

use crate::Handle;
use crate::reads::replica_scan::unpack_keys;

pub async fn restore(
    handle: &Handle,
    Deletes { collection: name, keys, versions }: Deletes,
) -> Result<()> {
    validate_name(&name)?;
    limits::batch("versions", versions.len())?;
    handle.require_format(FormatVersion::EVIDENCE, "deletes can have versions")?;
    let metadata = handle.look_up(Some(&name), LOOKUP_TIMEOUT).await?;
    let (id, stored) =
        metadata.meaning_of(&name).ok_or_else(|| Error::no_such_collection(&name))?;
    crate::gateway::access::check_scope(&stored.name)?;
    let has_strings = stored.point_schema.id_type == IdType::String;
    let fits = |key: PointKey| key.is_integer() || has_strings && key <= PointKey::LAST;
    if keys.len() != size_of::<u128>() * versions.len() || !unpack_keys(&keys).all(fits) {
        return Err(Error::invalid("give a key of the collection for each version"));
    }
    let write = |(id, version)| Write::Versioned { id, write: Versioned::Deleted(version) };
    let writes = unpack_keys(&keys).zip(versions).map(write).collect();
    let WritePathReply::Written(written) = handle.operate(id, Operation::Write(writes)).await?
    else {
        unreachable!()
    };
    written.iter().try_for_each(|one| match one.outcome {
        WriteOutcome::Saved | WriteOutcome::Refused(Refusal::Stale) => Ok(()),
        WriteOutcome::Refused(why) => Err(Error::unavailable(why.to_string())),
        WriteOutcome::Unknown => Err(Error::timed_out("a delete was not confirmed in time")),
    })
}
