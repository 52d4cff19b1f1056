//! Queries of a batch that fail by themselves, while the others are answered.

use serde::Deserialize;
use serde_json::{Value, json};
use trellis_api::{Error, ErrorCode, Id, Result};

use crate::ids::PointId;

/// Programs look for these words, on either side of the id.
const NOT_FOUND: &str = "Not found: ";
const NO_POINT: [&str; 2] = ["No point with id ", " found"];

#[derive(Clone, Copy, Default, Deserialize, PartialEq)]
#[serde(rename_all = "snake_case")]
pub enum OnError {
    #[default]
    FailBatch,
    FailQuery,
}

pub fn no_such_point(id: &Id) -> Error {
    let [before, after] = NO_POINT;
    Error::new(ErrorCode::NotFound, format!("{NOT_FOUND}{before}{id}{after}"))
}

impl OnError {
    /// What the reply says of one query's error, unless that fails the batch.
    pub fn describe(self, error: Error) -> Result<Value> {
        let code = match (self, error.code) {
            (Self::FailQuery, ErrorCode::NotFound) => "not_found",
            (Self::FailQuery, ErrorCode::InvalidArgument) => "bad_request",
            _ => return Err(error),
        };
        let message = error.message.strip_prefix(NOT_FOUND).unwrap_or(&error.message);
        let [before, after] = NO_POINT;
        Ok(match message.strip_prefix(before).and_then(|rest| rest.strip_suffix(after)) {
            Some(id) => {
                let id = PointId::stored(id.into());
                json!({"code": "point_not_found", "message": message, "point_id": id})
            }
            None => json!({"code": code, "message": message}),
        })
    }
}
