//! What an import into a collection that exists does to the payloads of the points that it overwrites.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::pin::pin;
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use futures::{Stream, StreamExt, TryStreamExt};
use indicatif::ProgressBar;
use trellis::files::GoodRows;
use trellis_api::limits::MAX_BATCH;
use trellis_client::{Client, Collection, Id, Point, RowSource};
use trellis_types::format::FormatVersion;
use trellis_types::json_text::{self, first_lost};

use crate::append::{Meeting, Meetings, PATIENCE, batches, reference};
use crate::reads::get;

const GETS_AT_ONCE: usize = 4;
const ADVICE: &str = "give --keep-payloads or --drop-payloads";

#[derive(clap::Args)]
pub struct OldPayloads {
    /// With --append, a point keeps the members of its payload that its row lacks
    #[arg(long, requires = "append")]
    keep_payloads: bool,
    /// With --append, a point has only its row's payload afterwards, or none
    #[arg(long, requires = "append", conflicts_with = "keep_payloads")]
    drop_payloads: bool,
}

impl OldPayloads {
    /// How rows must be sent, so that they spare whatever is written after the import's checks have looked. A row with
    /// a version must also make every older write stale, and a merge would let one add members.
    pub async fn meetings(
        &self,
        client: &Client,
        collection: &Collection,
        may_append: bool,
    ) -> Result<Meetings> {
        let format = client.cluster().await?.format;
        let has = |version: FormatVersion| format >= u32::from(version.0);
        let (unversioned, versioned) = if self.drop_payloads || !has(FormatVersion::EVIDENCE) {
            (Meeting::Replace, Meeting::Replace)
        } else if self.keep_payloads {
            (Meeting::Merge, Meeting::Merge)
        } else if !has(FormatVersion::WHOLE_WRITES) {
            (Meeting::Merge, Meeting::Replace)
        } else if may_append {
            (Meeting::Merge, Meeting::Spare)
        } else {
            let fill = client.begin_fill(&reference(collection)).await?;
            (Meeting::Yield(fill), Meeting::Yield(fill))
        };
        Ok(Meetings { unversioned, versioned })
    }

    /// The rows as they are to be sent. Where members are kept, one that is null counts as lacking.
    pub fn batches(&self, rows: &Arc<GoodRows>) -> impl Stream<Item = Result<Vec<Point>>> {
        let spared = |mut row: Point| {
            // An export's nulls were written as such, with their versions.
            if self.keep_payloads && row.stamps.is_none() && row.payload().contains("null") {
                row.payload = row.payload.as_deref().map(without_nulls);
            }
            row
        };
        batches(rows).map_ok(move |batch| batch.into_iter().map(spared).collect())
    }

    /// Unless a flag has decided, fails if a point would lose any member of its payload.
    pub async fn check(
        &self,
        client: &Client,
        collection: &Collection,
        rows: &Arc<GoodRows>,
        progress: impl FnOnce() -> ProgressBar,
    ) -> Result<()> {
        ensure!(
            self.drop_payloads || can_merge(client).await?,
            "nothing was imported, since payloads can be kept only once the upgrade is finalized; \
             give --drop-payloads if each row is to replace its whole point"
        );
        if self.keep_payloads || self.drop_payloads {
            return Ok(());
        }
        let progress = progress();
        progress.set_length(rows.len());
        let ids_per_get = Cell::new(MAX_BATCH);
        let read = async |ids| client.get_ids(&collection.name, ids).await;
        let check = async |batch: Vec<Point>| {
            let given =
                BTreeMap::from_iter(batch.iter().map(|row| (row.id().to_string(), row.payload())));
            let ids = batch.iter().map(Point::id).collect();
            let stored = get(&read, PATIENCE.as_secs(), ids, &ids_per_get).await;
            for point in stored.with_context(|| format!("cannot look for payloads; {ADVICE}"))? {
                let id = Id::of(point.id, point.string_id.clone()).to_string();
                let row = given.get(&id).copied().unwrap_or_default();
                if let Some(member) = first_lost(point.payload(), row) {
                    bail!(
                        "nothing was imported, since id {id:.80} would lose `{member}` of its payload; {ADVICE}"
                    );
                }
            }
            progress.inc(batch.len() as u64);
            Ok(())
        };
        let mut checked = pin!(batches(rows).map_ok(check).try_buffered(GETS_AT_ONCE));
        while checked.next().await.transpose()?.is_some() {}
        Ok(())
    }
}

fn without_nulls(json: &str) -> String {
    let Some(members) = json_text::members(json) else { return json.to_owned() };
    let given = members.into_iter().filter(|&(_, value)| value != "null");
    json_text::object(&given.map(|(name, value)| (name, without_nulls(value))).collect())
}

async fn can_merge(client: &Client) -> Result<bool> {
    Ok(client.cluster().await?.format >= u32::from(FormatVersion::EVIDENCE.0))
}
