//! The one form of a search that every protocol is decoded into, and of its result.
//!
//! A protocol makes a [`Query`], and encodes what was [`Found`]. All that lies between is in the server's
//! `query` folder, which knows of no protocol.

mod fusion;
mod groups;
mod selection;

use std::time::Duration;

use serde_json::Value;
use trellis_api::{
    Error, ErrorCode, GivenFilter, Id, Result, SearchReply, SearchRequest, Vector, Vectors, limits,
};
use trellis_filter::{Dialect, Filter, GroupBy};

pub use self::fusion::{Fusion, fuse};
pub use self::groups::{Grouping, Groups};
pub use self::selection::Selection;

/// A search, before it has been checked against a collection.
pub struct Query {
    pub near: Near,
    /// The name of the vector to search by.
    pub using: String,
    /// How many hits are wanted, or how many groups if there is a `grouping`.
    pub k: usize,
    pub filter: Option<Box<dyn GivenFilter + Send>>,
    /// The points among which the frequencies of a sparse vector's terms are counted, unless that is all.
    pub corpus: Option<Box<dyn GivenFilter + Send>>,
    /// Points that are farther are left out.
    pub max_distance: f32,
    pub grouping: Option<Grouping>,
    /// The points whose groups are left out.
    pub earlier_hits: Vec<Id>,
    pub selection: Selection,
    /// Fixes how many candidates the walk keeps.
    pub beam: Option<u32>,
    pub is_exact: bool,
    pub with_trace: bool,
    /// Whether the protocol can mark a reply as partial. If not, such a search is repeated, and then fails.
    pub may_be_partial: bool,
    /// The time that it may take, from the arrival of its call.
    pub time: Duration,
}

/// The error of a search near a point that is absent.
pub fn no_such_example() -> Error {
    Error::new(ErrorCode::NotFound, "no point has that `id`; give a `vector`")
}

/// What the hits are to be nearest to.
#[derive(Clone)]
pub enum Near {
    Vector(Vec<f32>),
    /// A sparse vector's indices, in order, and its values.
    Terms(Vec<(u32, f32)>),
    /// A stored point, which is itself left out.
    Point(Id),
}

impl TryFrom<Vector> for Near {
    type Error = Error;

    fn try_from(vector: Vector) -> Result<Self> {
        if vector.is_sparse {
            vector.terms().map(Self::Terms)
        } else {
            Ok(Self::Vector(vector.values))
        }
    }
}

impl Query {
    /// A search at the collection's own settings, for only the ids and distances.
    pub fn new(near: Near, k: usize, deadline_ms: u32) -> Self {
        Self {
            near,
            using: String::new(),
            k,
            filter: None,
            corpus: None,
            max_distance: f32::INFINITY,
            grouping: None,
            earlier_hits: Vec::new(),
            selection: Selection::whole(false, false),
            beam: None,
            is_exact: false,
            with_trace: false,
            may_be_partial: true,
            time: limits::search_time(Duration::from_millis(deadline_ms.into())),
        }
    }

    /// Whether the JSON of its candidates' payloads has to be read.
    pub fn needs_payloads(&self) -> bool {
        self.selection.has_payload || self.grouping.is_some()
    }
}

/// Decodes a search of Trellis's own API.
impl TryFrom<SearchRequest> for Query {
    type Error = Error;

    fn try_from(search: SearchRequest) -> Result<Self> {
        search.validate()?;
        let grouping = |key: String| match GroupBy::new(Dialect::Own, &key) {
            Some(by) => Ok(Grouping { by, size: 1 }),
            None => Err(Error::invalid("give `group_by` a field such as `a` or `a.b`")),
        };
        let vector = Vector {
            is_sparse: !search.indices.is_empty(),
            indices: search.indices,
            values: search.vector,
        };
        let near = search.id.map_or_else(|| vector.try_into(), |id| Ok(Near::Point(id)))?;
        let earlier_hits = match &search.filter {
            Some(json) if search.exclude_groups && search.group_by.is_some() => {
                outermost_excluded_ids(json)?
            }
            _ => Vec::new(),
        };
        Ok(Self {
            filter: search.filter.map(|json| Box::new(Some(json)) as _),
            max_distance: search.max_distance.unwrap_or(f32::INFINITY),
            grouping: search.group_by.map(grouping).transpose()?,
            earlier_hits,
            selection: Selection::whole(search.with_payload, false),
            using: search.using.unwrap_or_default(),
            beam: search.beam,
            is_exact: search.exact,
            with_trace: search.trace,
            ..Self::new(near, search.k as usize, search.deadline_ms)
        })
    }
}

/// The ids that a filter's outermost `must_not` lists. Only its JSON shows that: parsing drops needless levels,
/// and so lifts an inner `must_not` to the top. Parsing also reports whatever is malformed here.
fn outermost_excluded_ids(json: &str) -> Result<Vec<Id>> {
    let clause = &Filter::read_json(json)?["must_not"];
    let conditions = clause.as_array().map_or(std::slice::from_ref(clause), Vec::as_slice);
    let listed = conditions.iter().filter_map(|it| it.get("has_id")?.as_array()).flatten();
    Ok(listed.filter_map(|id| serde_json::from_value(id.clone()).ok()).collect())
}

/// The result of a [`Query`]. A hit's distance, payload and vector are all of one version of its point.
pub struct Found {
    pub reply: SearchReply,
    /// Each hit's unnamed vector and its others, if vectors were [selected](Selection).
    pub vectors: Vec<(Vec<f32>, Vectors)>,
    /// Each group's name, and the positions of its hits. Only [named](GroupBy::has_names) groups are listed.
    pub groups: Vec<(Value, Vec<usize>)>,
}

/// The field that a scroll is to follow. In Qdrant's dialect a point comes once for each of its values.
#[derive(Clone)]
pub struct OrderBy {
    pub dialect: trellis_filter::Dialect,
    pub key: String,
    pub is_descending: bool,
    /// A number or a date, before which nothing is listed.
    pub start: Option<serde_json::Value>,
}

#[derive(Default)]
pub struct OrderedPage {
    pub page: trellis_api::PointPage,
    /// The value at which each point comes. A date's is in microseconds since 1970.
    pub values: Vec<serde_json::Value>,
}
