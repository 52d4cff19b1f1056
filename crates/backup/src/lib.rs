//! Backups of a collection's points, in a directory or in S3.
//!
//! ```text
//! PLACE/COLLECTION/NAME.json            a manifest: the settings, and a part for each partition
//!                  NAME.CLUSTER.cluster an empty tag, which says whose the backup is
//!                  NAME.pruned          an empty tombstone: the backup does not exist, even with a manifest
//!                  NAME.*running        a backup's claim, mark and draft, while it is being written
//!                  data/NAME/HASH-LEN   parts and packs, under the backup that wrote them
//! ```
//!
//! A *pack* is a few MiB of records. A *part* lists packs, and which of their rows no longer count. So a
//! backup writes only the records that its predecessor lacks, and yet needs no other manifest.
//!
//! Every object is named by its hash, and the manifest is written last. So damage is found, and a backup
//! that was interrupted does not exist. journal/backups.md has the reasons for the design.

mod bucket;
mod claim;
mod contents;
mod copy;
mod directory;
mod listing;
mod manifest;
mod names;
mod pack;
mod place;
mod prune;
mod repository;
mod store;

pub use bucket::open_bucket;
pub use claim::Claim;
pub use contents::{Contents, PACKS_AT_ONCE, Row};
pub use copy::{Copied, Host, copy};
pub use manifest::Manifest;
pub use names::{Name, ObjectId};
pub use place::{Place, S3_SCHEME};
pub use prune::{Pruned, prune};
pub use repository::Repository;
pub use store::is_outage;
