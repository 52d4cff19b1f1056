//! Serializes a large get's reply as the client reads it, so that its vectors are held only once.
//! Their JSON can be four times their size, and a nearly full server has no room even for one copy.

use std::convert::Infallible;

use axum::body::Body;
use axum::http::header::CONTENT_TYPE;
use axum::http::{HeaderMap, HeaderValue};
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use futures::{Stream, StreamExt, stream};
use http_body_util::StreamBody;
use hyper::body::Frame;
use prost::Message;
use tonic::Status;
use trellis_api::{Error, GetReply, Result, StoredPoint};

use super::call::Call;
use super::connections::Direction;

/// A reply with more floats is serialized on another thread, because it would hold up this thread's
/// searches for over a millisecond.
pub const MAX_INLINE_FLOATS: usize = 16 << 10;
/// A reply with more floats is serialized a piece at a time.
pub const MAX_WHOLE_FLOATS: usize = 256 << 10;
const OPENING: &str = r#"{"points":["#;
/// The most that a float takes in JSON, with its comma.
const FLOAT_BYTES: usize = 16;

/// The size of a reply, in floats. Text counts for as many as take its memory.
pub fn floats(reply: &GetReply) -> usize {
    reply
        .points
        .iter()
        .map(|point| {
            point.numbers() + (point.string_id().len() + point.payload().len()) / size_of::<f32>()
        })
        .sum()
}

/// The JSON of a reply that has points.
pub fn print(mut reply: GetReply, call: Call) -> Response {
    let most_bytes = floats(&reply) * FLOAT_BYTES;
    let pieces = take_points(&mut reply, most_bytes, &call).enumerate();
    let empty = serde_json::to_string(&reply).expect("a reply is plain data");
    let closing = empty.strip_prefix(OPENING).expect("the points come first").to_owned();
    let pieces = pieces.then(move |(number, points)| {
        let call = call.clone();
        async move { call.offload(move || print_piece(&points, number == 0)).await? }
    });
    let body = Body::from_stream(pieces.chain(stream::iter([Ok(closing.into_bytes())])));
    ([(CONTENT_TYPE, "application/json")], body).into_response()
}

/// The gRPC body of a reply that has points. Protobuf messages that are joined read as one.
pub fn encode(mut reply: GetReply, call: &Call) -> Body {
    let length = reply.encoded_len();
    let prefix = [&[0], &(length as u32).to_be_bytes()[..]].concat();
    let pieces = take_points(&mut reply, length, call);
    let pieces = pieces.map(|points| GetReply { points, partial: None }.encode_to_vec());
    let message = stream::iter([[prefix, reply.encode_to_vec()].concat()]).chain(pieces);
    let success = HeaderMap::from_iter([(Status::GRPC_STATUS, HeaderValue::from(0))]);
    let frames = message.map(|piece| Frame::data(Bytes::from(piece)));
    let frames = frames.chain(stream::iter([Frame::trailers(success)]));
    Body::new(StreamBody::new(frames.map(Ok::<_, Infallible>)))
}

/// Takes the points out of a reply that will come to `bytes`, a piece at a time.
fn take_points(
    reply: &mut GetReply,
    bytes: usize,
    call: &Call,
) -> impl Stream<Item = Vec<StoredPoint>> + use<> {
    // Each piece is charged and timed as it is sent. These two are for the reply as a whole.
    let held = (call.take_charge(), call.connection().begin_transfer(Direction::Reply, bytes));
    let per_piece = (MAX_INLINE_FLOATS * reply.points.len()).div_ceil(floats(reply));
    stream::iter(std::mem::take(&mut reply.points)).chunks(per_piece).inspect(move |_| {
        let _held = &held;
    })
}

fn print_piece(points: &[StoredPoint], is_first: bool) -> Result<Vec<u8>> {
    let mut json = Vec::new();
    for point in points {
        let before = if is_first && json.is_empty() { OPENING } else { "," };
        json.extend_from_slice(before.as_bytes());
        serde_json::to_writer(&mut json, point).map_err(Error::internal)?;
    }
    Ok(json)
}
