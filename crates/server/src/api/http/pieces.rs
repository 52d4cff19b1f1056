//! Prints a large get's reply as the client reads it. Its JSON can be four times the size of its
//! vectors, which is more than a small server has room for.

use axum::body::Body;
use axum::http::header::CONTENT_TYPE;
use axum::response::{IntoResponse, Response};
use futures::{StreamExt, stream};
use trellis_api::{GetReply, StoredPoint};

use super::MAX_INLINE_FLOATS;
use crate::api::call::Call;
use crate::connections::Direction;

const OPENING: &str = r#"{"points":["#;
/// The most that a float takes in JSON, with its comma.
const FLOAT_BYTES: usize = 16;

/// `floats` is how many the reply has in all, and must not be zero.
pub fn print(mut reply: GetReply, floats: usize, call: Call) -> Response {
    // Each piece is charged and timed as it is sent. These two are for the reply as a whole.
    let transfer = call.connection().begin_transfer(Direction::Reply, floats * FLOAT_BYTES);
    let held = (call.take_charge(), transfer);

    let per_piece = (MAX_INLINE_FLOATS * reply.points.len()).div_ceil(floats);
    let points = std::mem::take(&mut reply.points);
    let empty = serde_json::to_string(&reply).expect("a reply is plain data");
    let closing = empty.strip_prefix(OPENING).expect("the points come first").to_owned();
    let pieces =
        stream::iter(points).chunks(per_piece).enumerate().then(move |(number, points)| {
            let (call, _held) = (call.clone(), &held);
            async move { call.offload(move || piece(&points, number == 0)).await }
        });
    let body = Body::from_stream(pieces.chain(stream::iter([Ok(closing.into_bytes())])));
    ([(CONTENT_TYPE, "application/json")], body).into_response()
}

fn piece(points: &[StoredPoint], is_first: bool) -> Vec<u8> {
    let mut json = Vec::new();
    for point in points {
        let before = if is_first && json.is_empty() { OPENING } else { "," };
        json.extend_from_slice(before.as_bytes());
        serde_json::to_writer(&mut json, point).expect("a point is plain data");
    }
    json
}
