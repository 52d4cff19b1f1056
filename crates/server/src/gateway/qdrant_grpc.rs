//! Serves Qdrant's gRPC API, as the calls of its REST API that [`trellis_qdrant::grpc`] makes of it.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Instant;

use axum::body::Body;
use axum::http::HeaderMap;
use axum::http::header::{CONTENT_TYPE, USER_AGENT};
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use http_body_util::StreamBody;
use hyper::body::Frame;
use tonic::Status;
use trellis_api::Result;
use trellis_qdrant::ADVICE;
use trellis_qdrant::grpc::{self, Method};

use super::call::Call;
use super::qdrant;
use crate::service::Service;

/// A larger request is rewritten on another thread, because it would hold up this thread's searches.
const MAX_INLINE_BYTES: usize = 64 << 10;
/// A body's charge covers JSON of this many times its size, beside what is parsed from that.
const COVERED_EXPANSION: usize = 3;

pub async fn serve(
    service: &Arc<Service>,
    call: &Call,
    (path, headers): (&str, &HeaderMap),
    body: Bytes,
) -> Response {
    let agent = headers.get(USER_AGENT).and_then(|agent| agent.to_str().ok()).unwrap_or("");
    if path == grpc::HEALTH_CHECK {
        return respond(grpc::health(agent));
    }
    let Some(method) = Method::of(path) else {
        return Status::unimplemented(format!("this call is not supported; {ADVICE}")).into_http();
    };
    answer(service, call, method.for_client(agent), body)
        .await
        .map_or_else(|it| Status::from(it).into_http(), respond)
}

async fn answer(
    service: &Arc<Service>,
    call: &Call,
    method: Method,
    body: Bytes,
) -> Result<Vec<u8>> {
    let (began, sent_bytes) = (Instant::now(), body.len());
    let (head, json) = if sent_bytes <= MAX_INLINE_BYTES {
        method.decode(&{ body })?
    } else {
        call.claim((COVERED_EXPANSION + 1) * sent_bytes).await?;
        call.offload(move || method.decode(&body)).await??
    };
    call.reserve_now(json.len().saturating_sub(COVERED_EXPANSION * sent_bytes))?;
    let encode = move |answer, seconds, bytes| method.encode(&answer, seconds, bytes);
    let time = (began, head.deadline_ms()?);
    qdrant::answer(service, call, method.route(&head), time, json.into(), encode).await
}

fn respond(message: Vec<u8>) -> Response {
    let mut trailers = HeaderMap::new();
    Status::ok("").add_header(&mut trailers).expect("it has no message");
    let frames = [Frame::data(Bytes::from(message)), Frame::trailers(trailers)];
    let body = StreamBody::new(futures::stream::iter(frames.map(Ok::<_, Infallible>)));
    ([(CONTENT_TYPE, "application/grpc")], Body::new(body)).into_response()
}
