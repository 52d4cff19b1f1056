//! What a cluster does to keep exports whole. An export is only a client that lists ids and gets their points.

use std::time::Instant;

use trellis_api::proto::ExportedPart;
use trellis_api::{Error, ErrorCode, Result};
use trellis_cluster::MetadataCommand;
use trellis_replica::IdPage;
use trellis_types::CollectionId;
use trellis_types::format::FormatVersion;
use trellis_types::payload::Payload;
use trellis_types::timing::LOOKUP_TIMEOUT;
use xxhash_rust::xxh3::xxh3_64;

use super::{PAGE_READING_TIME, POINTS_PER_READ};
use crate::admin::collections::settings_of;
use crate::gateway::call::Call;
use crate::service::Service;

/// Whether a caller that lists ids copies their points. It would skip, unseen, any field that it does not know.
#[derive(Clone, Copy)]
pub enum Copier {
    None,
    /// It knows every format up to this one.
    OfFormat(u32),
    /// A Rust client of format 8 or 9. Nothing tells which, so it may not know of versions or named vectors.
    Unstated,
}

impl Service {
    /// Fails if the caller could leave out some of what a page's points hold. It may shorten the page.
    pub(super) async fn admit_copier(
        &self,
        call: &Call,
        copier: Copier,
        id: CollectionId,
        page: &mut IdPage,
    ) -> Result<()> {
        let metadata = self.handle.metadata()?;
        let refusal = |what: &str| {
            Error::invalid(format!(
                "this client is older than the cluster, and could leave out {what}; use the \
                 `trellis`, or the client library, of the release that the servers run"
            ))
        };
        match copier {
            Copier::OfFormat(known) if known < metadata.format().0.into() => {
                Err(refusal(&format!("what format {} has added", metadata.format())))
            }
            Copier::Unstated if metadata.format() >= FormatVersion::EVIDENCE => {
                let stored = metadata.collections.get(&id).ok_or(Error::no_such_collection(""))?;
                if !settings_of(stored).is_plain() {
                    return Err(refusal("named, sparse or optional vectors"));
                }
                // Only the points themselves tell whether any has a version.
                let (began, keys) = (Instant::now(), Vec::from_iter(page.ids.iter().copied()));
                for (nth, keys) in keys.chunks(POINTS_PER_READ).enumerate() {
                    if nth > 0 && began.elapsed() >= PAGE_READING_TIME {
                        page.ids.split_off(page.next.insert(keys[0]));
                        break;
                    }
                    let mut charge = call.new_charge();
                    let points = self.read(call, (id, stored.schema), keys.into(), &mut charge);
                    if points.await?.iter().any(|point| has_version(&point.payload)) {
                        return Err(refusal("the versions of points"));
                    }
                }
                Ok(())
            }
            _ => Ok(()),
        }
    }

    /// Lets each part of a run be exported only once, so that files with one run's name are of one export.
    /// The record is of the caller's own key, which therefore cannot make another key's export fail.
    pub async fn note_export(&self, call: &Call, exported: ExportedPart) -> Result<()> {
        let ExportedPart { collection, run, part, parts, attempt } = exported;
        let (id, _) = self.look_up_in_service(&collection, LOOKUP_TIMEOUT).await?;
        if self.handle.metadata()?.format() < FormatVersion::WHOLE_WRITES {
            return Ok(());
        }
        let key = call.key().map(|key| key.identity()).unwrap_or_default();
        let part = xxh3_64(format!("{part} {parts} {} {key}{run}", key.len()).as_bytes());
        match self.handle.commit(MetadataCommand::Exported { collection: id, part, attempt }).await
        {
            Err(error) if error.code == ErrorCode::AlreadyExists => Err(Error::new(
                error.code,
                "this part has been exported with that --run already, and the two could be mixed \
                 up; export every part with a new name",
            )),
            noted => noted.map(drop),
        }
    }
}

fn has_version(stored: &[u8]) -> bool {
    Payload::decode_with_stamps(stored).is_some_and(|(_, stamps)| !stamps.is_empty())
}
