//! The step of a restore between its points and publishing: the collection is told of the versioned deletes that its backup remembered.

use trellis_api::payload;
use trellis_api::proto::Deletes;
use trellis_api::{Error, Result, limits, validate_reference};
use trellis_replica::{Operation, Refusal, Versioned, Write, WriteOutcome, WritePathReply};
use trellis_types::Fields;
use trellis_types::format::FormatVersion;
use trellis_types::payload::Payload;
use trellis_types::stamps::Draft;
use trellis_types::timing::LOOKUP_TIMEOUT;
use trellis_types::{CollectionId, IdType, PointKey};

use crate::Handle;
use crate::reads::replica_scan::unpack_keys;

pub async fn restore(
    handle: &Handle,
    Deletes { collection: name, keys, versions, remains }: Deletes,
) -> Result<()> {
    validate_reference(&name)?;
    limits::batch("versions", versions.len())?;
    handle.require_format(FormatVersion::EVIDENCE, "deletes can have versions")?;
    let metadata = handle.look_up(Some(&name), LOOKUP_TIMEOUT).await?;
    // A bulk import's collection is not yet published, and is given as `NAME@ID`.
    let reserved = CollectionId::pinned_by(&name).and_then(|(name, id)| {
        Some((id, metadata.collections.get(&id).filter(|it| it.name == name)?))
    });
    let found = reserved.or_else(|| metadata.meaning_of(&name));
    let (id, stored) = found.ok_or_else(|| crate::gateway::access::no_such_collection(&name))?;
    let key = crate::gateway::Call::current_key();
    crate::gateway::access::check_meaning(key.as_deref(), &name, &stored.name)?;
    let has_strings = stored.point_schema.id_type == IdType::String;
    let fits = |key: PointKey| key.is_integer() || has_strings && key <= PointKey::LAST;
    if keys.len() != size_of::<u128>() * versions.len() || !unpack_keys(&keys).all(fits) {
        return Err(Error::invalid("give a key of the collection for each version"));
    }
    if !remains.is_empty() {
        handle.require_format(FormatVersion::WHOLE_WRITES, "deletes can keep newer changes")?;
        if remains.len() != versions.len()
            || !versions.iter().zip(&remains).all(|(&of, it)| are_remains(of, it))
        {
            return Err(Error::invalid("give `remains` as a backup has them, for each version"));
        }
    }
    let mut remains = remains.into_iter();
    let write = |(id, version)| {
        let buried = remains.next().map(|it| Versioned::Buried(version, it));
        Write::Versioned { id, write: buried.unwrap_or(Versioned::Deleted(version)) }
    };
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

fn are_remains(version: u64, stored: &[u8]) -> bool {
    let is_sound =
        |it: Payload| it.json.is_empty() || payload::validate(it.json, &Fields::new()).is_ok();
    Payload::decode(stored).is_some_and(is_sound)
        && Draft::buried(version, stored).is_ok_and(|draft| draft.vector_version().is_none())
}
