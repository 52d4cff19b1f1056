//! A change to the settings of a collection that is in use.

use serde::{Deserialize, Serialize};
use trellis_types::{FieldChanges, FieldType};
use utoipa::ToSchema;

use crate::collection::fields_of;
use crate::{Error, Result, limits, payload, proto};

/// What is left out stays as it is.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct CollectionUpdate {
    #[schema(minimum = 0.5, maximum = 1.0)]
    pub target_recall: Option<f32>,
    /// Each is declared with this type from now on, or no longer if it is null.
    #[serde(default, deserialize_with = "crate::search::or_default")]
    #[schema(nullable, value_type = BTreeMap<String, FieldChange>)]
    pub fields: FieldChanges,
}

/// A field's type, or null.
#[derive(ToSchema)]
struct FieldChange(
    #[expect(dead_code, reason = "only its schema is used")] Option<proto::FieldType>,
);

impl CollectionUpdate {
    pub fn validate(&self) -> Result<()> {
        let named = self.fields.keys().map(|path| (path.clone(), FieldType::Keyword));
        payload::validate_fields(&named.collect())?;
        let within = |recall| limits::within("target_recall", recall, limits::TARGET_RECALL);
        self.target_recall.map_or(Ok(()), within)
    }

    pub fn into_request(self, collection: &str) -> proto::UpdateCollectionRequest {
        let Self { target_recall, fields } = self;
        let removed = fields.iter().filter(|field| field.1.is_none()).map(|field| field.0.clone());
        proto::UpdateCollectionRequest {
            collection: collection.to_owned(),
            target_recall,
            removed_fields: removed.collect(),
            fields: fields
                .into_iter()
                .filter_map(|(path, kind)| Some((path, kind? as i32)))
                .collect(),
        }
    }
}

impl TryFrom<proto::UpdateCollectionRequest> for CollectionUpdate {
    type Error = Error;

    fn try_from(request: proto::UpdateCollectionRequest) -> Result<Self> {
        let removed = request.removed_fields.into_iter().map(|path| (path, None));
        let declared =
            fields_of(request.fields)?.into_iter().map(|(path, kind)| (path, Some(kind)));
        Ok(Self { target_recall: request.target_recall, fields: removed.chain(declared).collect() })
    }
}
