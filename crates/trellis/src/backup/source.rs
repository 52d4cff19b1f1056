//! A backup as the rows of an import.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use anyhow::{Context, Result, bail};
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::sync::OnceCell;
use trellis_api::{string_key, vectors};
use trellis_backup::{Contents, Row};
use trellis_client::{
    CollectionSettings, IdType, Point, PointSchema, RowSource, RowTexts, Rows, SourceError,
    StoredPoint,
};
use trellis_types::payload::Payload;
use trellis_vector::Space;

use super::PACKS_AT_ONCE;

/// An import reads neighbouring ranges at about the same time, and they share packs.
const CACHED_PACKS: usize = 32;

type CachedPack = Arc<OnceCell<Vec<Row>>>;

pub struct BackupRows {
    contents: Contents,
    /// The number of each pack's first row, and lastly the number of rows.
    starts: Vec<u64>,
    space: Space,
    schema: PointSchema,
    recent: Mutex<VecDeque<(usize, CachedPack)>>,
    runtime: Handle,
    /// Set once a bulk import has been given up, since a point has no vector. That can be newer than the settings.
    pub has_met_bare: AtomicBool,
}

impl BackupRows {
    pub fn new(contents: Contents, settings: &CollectionSettings) -> Self {
        let mut starts = vec![0];
        contents.pack_rows().for_each(|rows| starts.push(starts[starts.len() - 1] + rows));
        let (space, schema) = (Space::new(settings.schema()), settings.point_schema());
        Self {
            contents,
            starts,
            space,
            schema,
            recent: Mutex::default(),
            runtime: Handle::current(),
            has_met_bare: false.into(),
        }
    }

    fn cached(&self, pack: usize) -> CachedPack {
        let mut recent = self.recent.lock();
        let at = recent.iter().position(|&(number, _)| number == pack).unwrap_or_else(|| {
            recent.truncate(CACHED_PACKS - 1);
            recent.push_front((pack, CachedPack::default()));
            0
        });
        recent[at].1.clone()
    }

    fn texts(&self, row: &Row) -> Result<RowTexts> {
        let (Payload { id_text, json }, stamps) =
            Payload::decode_with_stamps(&row.payload).context("a payload is malformed")?;
        let text = || string_key::text_of(row.id).unwrap_or_else(|| id_text.to_owned());
        let string_id = (self.schema.id_type == IdType::String).then(text);
        let [payload, version] =
            [json, stamps].map(|text| (!text.is_empty()).then(|| text.to_owned()));
        Ok(RowTexts { string_id, payload, version })
    }

    async fn for_each(
        &self,
        range: Range<u64>,
        mut visit: impl FnMut(&Row) -> Result<()>,
    ) -> Result<()> {
        let mut next = range.start;
        while next < range.end {
            let pack = self.starts.partition_point(|&start| start <= next) - 1;
            let (start, end) = (self.starts[pack], self.starts[pack + 1].min(range.end));
            let cached = self.cached(pack);
            let all = cached.get_or_try_init(|| self.contents.read(pack)).await?;
            all[(next - start) as usize..(end - start) as usize].iter().try_for_each(&mut visit)?;
            next = end;
        }
        Ok(())
    }

    async fn read_range(&self, range: Range<u64>) -> Result<(Rows, Vec<RowTexts>)> {
        let (mut rows, mut texts) = (Rows::default(), Vec::new());
        let add = |row: &Row| {
            if trellis_types::vectors::is_bare(&row.payload) {
                self.has_met_bare.store(true, Ordering::Relaxed);
                bail!("a point has no vector");
            }
            rows.ids.push(row.id.bits() as u64);
            rows.vectors.extend(self.space.load(&row.vector));
            self.texts(row).map(|own| texts.push(own))
        };
        self.for_each(range, add).await?;
        if texts.iter().all(|texts| *texts == RowTexts::default()) {
            texts.clear();
        }
        Ok((rows, texts))
    }

    /// Some rows as the points of upserts.
    pub fn points(&self, range: Range<u64>) -> Result<Vec<Point>> {
        let mut points = Vec::new();
        let add = |row: &Row| {
            let RowTexts { string_id, payload, version } = self.texts(row)?;
            let StoredPoint { version, stamps, .. } =
                StoredPoint::default().with_stamps(&version.unwrap_or_default());
            let (vector, vectors) = vectors::unpack(self.space.load(&row.vector), &row.payload);
            let id = trellis_client::Id::of(row.id.bits() as u64, string_id);
            points.push(Point { vectors, payload, version, stamps, ..Point::new(id, vector) });
            Ok(())
        };
        self.runtime.block_on(self.for_each(range, add)).map(|()| points)
    }

    /// A pack has the points of a few cells, so a sample needs every pack. That also finds any damage
    /// before the cluster has built anything.
    async fn read_sample(&self, count: u64) -> Result<Rows> {
        let taken_before = |row: u64| u128::from(row) * u128::from(count) / u128::from(self.len());
        let packs = stream::iter(0..self.starts.len() - 1).map(|pack| self.contents.read(pack));
        let mut packs = packs.buffered(PACKS_AT_ONCE).zip(stream::iter(&self.starts));
        let mut sample = Vec::new();
        while let Some((rows, &start)) = packs.next().await {
            let chosen =
                (start..).zip(rows?).filter(|&(at, _)| taken_before(at + 1) > taken_before(at));
            sample.extend(chosen.map(|(_, row)| (row.id.bits(), row.vector.to_vec())));
        }
        // Any run of the sample should be like the whole.
        sample.sort_by_cached_key(|(id, _)| xxhash_rust::xxh3::xxh3_64(&id.to_le_bytes()));
        let ids = sample.iter().map(|&(id, _)| id as u64).collect();
        let vectors = sample.into_iter().flat_map(|(_, vector)| self.space.load(&vector)).collect();
        Ok(Rows { ids, vectors })
    }

    fn block_on<T>(&self, read: impl Future<Output = Result<T>>) -> Result<T, SourceError> {
        self.runtime.block_on(read).map_err(|error| format!("{error:#}").into())
    }
}

impl RowSource for BackupRows {
    fn dim(&self) -> usize {
        self.space.schema().dim
    }

    fn len(&self) -> u64 {
        self.starts[self.starts.len() - 1]
    }

    fn needs_type_check(&self) -> bool {
        false
    }

    fn point_schema(&self) -> PointSchema {
        self.schema.clone()
    }

    fn batch_rows(&self) -> u64 {
        (self.len() / self.starts.len() as u64).clamp(1, 16_384)
    }

    fn read(&self, range: Range<u64>) -> Result<Rows, SourceError> {
        Ok(self.read_with_texts(range)?.0)
    }

    fn read_with_texts(&self, range: Range<u64>) -> Result<(Rows, Vec<RowTexts>), SourceError> {
        self.block_on(self.read_range(range))
    }

    fn sample(&self, count: u64) -> Result<Rows, SourceError> {
        self.block_on(self.read_sample(count))
    }
}
