//! Which point an id names.
//!
//! To Qdrant all spellings of a UUID are one id, which is stored here in lower case with hyphens. To Trellis's
//! own API each is another, and a hex digest looks like one too. So such a spelling names the point that has
//! exactly that id if there is one, and otherwise the UUID's.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize, Serializer};
use trellis_api::{Error, ErrorCode, Id, Result, StoredPoint};
use trellis_query::Selection;
use uuid::Uuid;

use crate::{Backend, Points, unsupported};

/// These mark an offset that a scroll gave, so that it keeps its place if its point is deleted. The first is
/// for a UUID in its usual spelling, and leaves it a valid one. The second is for any other string.
const UUID_MARK: &str = "urn:uuid:";
const EXACTLY: &str = "exactly:";

/// An unsigned integer or a UUID, which one collection may mix, or any string that Trellis's own API wrote.
#[derive(Clone, Deserialize)]
#[serde(transparent)]
pub struct PointId(pub(crate) Id);

/// Those other spellings of UUIDs that are the ids of points.
#[derive(Clone, Default)]
pub struct Spellings(BTreeSet<Id>);

impl PointId {
    /// An id that Trellis gave, which has an integer as its plain digits.
    pub fn stored(id: Id) -> Self {
        let plain = |text: &str| text.parse().ok().filter(|id: &u64| id.to_string() == text);
        Self(match id {
            Id::String(text) => plain(&text).map_or(Id::String(text), Id::Integer),
            id => id,
        })
    }

    /// The `offset` of a page that begins at a stored id.
    pub fn offset_at(id: Id) -> Self {
        let id = Self::stored(id);
        let Some(text) = id.text() else { return id };
        Self(format!("{}{text}", if is_usual_uuid(text) { UUID_MARK } else { EXACTLY }).into())
    }

    /// The stored id in an offset that a scroll gave.
    fn marked(&self) -> Option<Id> {
        let text = self.text()?;
        let uuid = text.strip_prefix(UUID_MARK).filter(|rest| is_usual_uuid(rest));
        uuid.or(text.strip_prefix(EXACTLY)).map(Id::from)
    }

    /// Whether it is an integer's digits as a string. To Qdrant that is not the integer, and names no point.
    fn is_quoted_integer(&self) -> bool {
        self.text().is_some() && Self::stored(self.0.clone()).text().is_none()
    }

    pub fn to_own(&self, spellings: &Spellings) -> Result<Id> {
        if self.is_quoted_integer() {
            let message =
                format!("there is no point \"{}\"; give an integer without quotes", self.0);
            return Err(Error::new(ErrorCode::NotFound, message));
        }
        let respelt = self.respelt().filter(|_| !spellings.0.contains(&self.0));
        Ok(respelt.unwrap_or_else(|| self.0.to_string()).into())
    }

    /// An upsert's id must be one that Qdrant would take.
    pub fn to_new(&self, spellings: &Spellings) -> Result<Id> {
        match self.text() {
            Some(text) if Uuid::try_parse(text).is_err() => Err(Error::invalid(format!(
                "{:?} is not a valid point id; give an unsigned integer or a UUID",
                format!("{text:.60}")
            ))),
            _ => self.to_own(spellings),
        }
    }

    fn text(&self) -> Option<&str> {
        if let Id::String(text) = &self.0 { Some(text) } else { None }
    }

    /// The usual spelling of a UUID that has another.
    fn respelt(&self) -> Option<String> {
        let text = self.text()?;
        Some(Uuid::try_parse(text).ok()?.hyphenated().to_string()).filter(|usual| usual != text)
    }
}

fn is_usual_uuid(text: &str) -> bool {
    Uuid::try_parse(text).is_ok_and(|uuid| uuid.hyphenated().to_string() == text)
}

impl Serialize for PointId {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match &self.0 {
            Id::Integer(id) => id.serialize(serializer),
            Id::String(text) => text.serialize(serializer),
        }
    }
}

impl<B: Backend> Points<'_, B> {
    /// Makes a get only if some of the ids are UUIDs in another spelling.
    pub async fn spellings(&self, ids: &[PointId]) -> Result<Spellings> {
        let unusual = ids.iter().filter(|id| id.respelt().is_some());
        let unusual = Vec::from_iter(unusual.map(|id| id.0.clone()));
        if unusual.is_empty() {
            return Ok(Spellings::default());
        }
        let bare = Selection::whole(false, false);
        let found = Box::pin(self.backend.get(self.target, &unusual, &bare)).await?;
        Ok(Spellings(found.points.iter().map(StoredPoint::id).collect()))
    }

    pub async fn own_ids(&self, ids: &[PointId]) -> Result<Vec<Id>> {
        let spellings = self.spellings(ids).await?;
        ids.iter().map(|id| id.to_own(&spellings)).collect()
    }

    /// The same for a call that passes over absent points. A quoted integer is absent, unless a point has those
    /// digits. Then its sender may or may not mean that point, so the call is refused.
    pub async fn own_ids_unless_absent(&self, mut ids: Vec<PointId>) -> Result<Vec<Id>> {
        let quoted = Vec::from_iter(ids.extract_if(.., |id| id.is_quoted_integer()).map(|id| id.0));
        if !quoted.is_empty()
            && let Some(point) = Box::pin(self.present(&quoted, &Selection::NOTHING)).await?.first()
        {
            let id = point.id();
            return Err(Error::invalid(format!("give the id {id} as an integer, without quotes")));
        }
        self.own_ids(&ids).await
    }

    /// The id at which a scroll from `offset` begins, or `None` for the first.
    ///
    /// UUIDs are not in Qdrant's order here. So one that names no point, such as the start of a worker's
    /// range, has no place that its sender could have meant.
    pub async fn place_of(&self, offset: PointId) -> Result<Option<Id>> {
        if let Some(id) = offset.marked() {
            return Ok(Some(id));
        }
        let Some(text) = offset.text() else { return self.own_id(offset).await.map(Some) };
        if Uuid::try_parse(text).is_ok_and(|uuid| uuid.is_nil()) {
            return Ok(None);
        }
        let id = [self.own_id(offset).await?];
        if self.present(&id, &Selection::whole(false, false)).await?.is_empty() {
            return Err(unsupported(
                "an `offset` other than an integer, a `next_page_offset`, a point's id or the nil UUID",
            ));
        }
        Ok(id.into_iter().next())
    }

    pub async fn own_id(&self, id: PointId) -> Result<Id> {
        Ok(self.own_ids(&[id]).await?.remove(0))
    }
}
