//! Reads the bodies of requests and sends those of replies, within the memory budget. HTTP and gRPC
//! both pass through here, so no handler can allocate for bytes that have not been charged for.

use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use axum::body::{Body, BodyDataStream};
use axum::http::Version;
use axum::http::header::EXPECT;
use axum::http::request::Parts;
use bytes::{Bytes, BytesMut};
use futures::{StreamExt, stream};
use hyper::body::{Body as HttpBody, Frame, SizeHint};
use tonic::Status;
use trellis_api::{Error, Result, limits};

use super::call::{Call, CallShape, REPLY_PATIENCE, Terms, UNCLAIMED_BYTES};
use super::connections::{Charge, ClientTransfer, Direction};
use crate::host::panics::contain;

/// A body is charged this many times its size: for itself, for the numbers that it is parsed into,
/// which can be twice as large, and for the copy that a write makes of those.
const EXPANSION: usize = 4;
/// Memory for a whole body is reserved only once this much of it has arrived, so that a client
/// cannot hold memory just by announcing a large body.
const FIRST_BYTES: usize = 12 << 10;
/// The first reservation for a body of unknown length. If the body outgrows it, the route's maximum
/// is reserved.
const UNKNOWN_LENGTH_BYTES: usize = 1 << 20;
/// How long an upload waits for memory.
const UPLOAD_PATIENCE: Duration = Duration::from_secs(10);
/// How long an import's stream waits for memory. It is less than the silence after which an importer
/// is taken to be gone.
const IMPORT_PATIENCE: Duration = Duration::from_secs(25);
/// The body of a refused request is still read and discarded, up to this size. Most clients do not
/// read a reply until they have sent the whole body, and would otherwise see only a broken
/// connection.
const MAX_DISCARDED_BYTES: usize = 1 << 30;
/// Decoding this many fields counts as one of the steps after 128 of which a task has to yield.
const FIELDS_PER_STEP: usize = 512;
/// A gRPC message begins with a flag and its length.
const GRPC_PREFIX_BYTES: usize = 5;

/// Returns the request's body, with its memory charged to `call`. A unary call's body is read in
/// full here, and a stream's is charged as it arrives.
pub async fn receive(head: &Parts, body: Body, call: &Call, terms: Terms) -> Result<Body> {
    match terms.shape {
        _ if body.is_end_stream() => Ok(body),
        CallShape::Build => Ok(body),
        CallShape::SearchStream | CallShape::ImportStream => Ok(messages(body, call, terms)),
        CallShape::Unary => {
            let announced = body.size_hint().exact().map(|bytes| bytes as usize);
            let least = announced.unwrap_or(0);
            if head.headers.contains_key(EXPECT) || least > MAX_DISCARDED_BYTES {
                limits::size(least, terms.max_bytes)?;
            }
            let mut chunks = body.into_data_stream();
            let whole = read_whole(head, &mut chunks, announced, call, terms.max_bytes).await;
            if whole.is_err() {
                discard(chunks, call).await;
            }
            Ok(whole?.into())
        }
    }
}

async fn read_whole(
    head: &Parts,
    chunks: &mut BodyDataStream,
    mut announced: Option<usize>,
    call: &Call,
    max_bytes: usize,
) -> Result<Bytes> {
    // The path decides, because the gRPC services decode a body whatever its `Content-Type`.
    let is_own_grpc = head.uri.path().starts_with("/trellis.v1.");
    let is_grpc = is_own_grpc || head.uri.path().starts_with(trellis_qdrant::grpc::PATH_PREFIX);
    let max_bytes = max_bytes + if is_grpc { GRPC_PREFIX_BYTES } else { 0 };
    // An HTTP/2 request never waits for memory. Its unread bytes would use up the flow-control
    // window that all streams of the connection share.
    let patience = if head.version == Version::HTTP_2 { Duration::ZERO } else { UPLOAD_PATIENCE };
    let begin_transfer = |bytes| call.connection().begin_transfer(Direction::Request, bytes);
    let (mut bytes, mut charge, mut reserved) = (Vec::new(), call.new_charge(), 0);
    let mut transfer = begin_transfer(FIRST_BYTES);
    while let Some(chunk) = chunks.next().await {
        let chunk = chunk.map_err(|_| Error::invalid("the body was cut short; send it again"))?;
        let needed = bytes.len() + chunk.len();
        if is_grpc && announced.is_none() {
            announced = grpc_length(if bytes.is_empty() { &chunk } else { &bytes });
        }
        limits::size(needed.max(announced.unwrap_or(0)), max_bytes)?;
        if needed > reserved {
            let sizes = [announced.unwrap_or(UNKNOWN_LENGTH_BYTES), max_bytes];
            let whole = sizes.into_iter().find(|&size| size >= needed).expect("just checked");
            if needed <= FIRST_BYTES {
                reserved = needed;
                charge.resize(EXPANSION * reserved)?;
            } else {
                // Stop timing the client while the server waits for memory, since that delay is not
                // the client's fault.
                drop(transfer);
                reserved = whole;
                charge.resize_waiting(EXPANSION * reserved, patience).await?;
                if announced.is_some() {
                    call.claim_within(reserved, patience).await?;
                }
                bytes.reserve_exact(reserved - bytes.len());
                transfer = begin_transfer(reserved);
            }
        }
        // The buffer takes memory only as it fills, so a body of unknown length claims it late.
        if announced.is_none() && (bytes.len()..needed).contains(&UNCLAIMED_BYTES) {
            drop(transfer);
            call.claim_within(reserved, patience).await?;
            transfer = begin_transfer(reserved - bytes.len());
        }
        bytes.extend_from_slice(&chunk);
    }
    drop(transfer);
    let mut held_bytes = charge.bytes().min(EXPANSION * bytes.len());
    if is_own_grpc {
        // The decoder would go on to a second message, whose fields have not been counted.
        if grpc_length(&bytes).is_some_and(|length| length < bytes.len()) {
            return Err(Error::invalid("this call takes one message"));
        }
        let message = bytes.get(GRPC_PREFIX_BYTES..).unwrap_or_default();
        if head.uri.path().ends_with("/BatchSearch") {
            limits::fields_of_searches(message)?;
        }
        limits::fields(message)?;
        // The decoder's copy replaces the body, and the vectors are then made from that.
        let is_upsert = ["/Upsert", "/Merge"].iter().any(|call| head.uri.path().ends_with(call));
        let map_bytes = if is_upsert { limits::vectors_of_points(message)? } else { 0 };
        held_bytes += map_bytes;
        charge.resize_yielding(held_bytes, REPLY_PATIENCE).await?;
        let vector_bytes = if is_upsert { limits::decoded_vector_bytes(message) } else { 0 };
        call.claim(map_bytes + vector_bytes.max(bytes.len())).await?;
    }
    charge.resize(held_bytes)?;
    call.keep(charge);
    Ok(bytes.into())
}

async fn discard(mut chunks: BodyDataStream, call: &Call) {
    let _transfer = call.connection().begin_transfer(Direction::Request, limits::MAX_BODY_BYTES);
    let mut discarded = 0;
    while discarded <= MAX_DISCARDED_BYTES
        && let Some(Ok(chunk)) = chunks.next().await
    {
        discarded += chunk.len();
    }
}

/// The length of the gRPC message that `bytes` begin with, its prefix included.
fn grpc_length(bytes: &[u8]) -> Option<usize> {
    let &[_, length @ ..] = bytes.first_chunk::<GRPC_PREFIX_BYTES>()?;
    Some(GRPC_PREFIX_BYTES + u32::from_be_bytes(length) as usize)
}

/// The requests of a gRPC stream, which are passed on as whole messages.
struct Messages {
    chunks: BodyDataStream,
    pending: BytesMut,
    terms: Terms,
    /// The charge for the stream's buffers. In a search stream it never shrinks, because the gRPC
    /// decoder keeps a buffer as large as the largest message.
    charge: Charge,
}

fn messages(body: Body, call: &Call, terms: Terms) -> Body {
    let (chunks, charge) = (body.into_data_stream(), call.new_charge());
    let messages = Messages { chunks, pending: BytesMut::new(), terms, charge };
    Body::from_stream(stream::unfold(messages, async |mut messages| {
        let next = messages.next().await.map_err(Status::from).transpose()?;
        Some((next, messages))
    }))
}

impl Messages {
    async fn next(&mut self) -> Result<Option<Bytes>> {
        // One window of HTTP/2 can hold 200,000 empty messages, so yield now and then.
        tokio::task::coop::consume_budget().await;
        let mut transfer = None;
        loop {
            if let Some(length) = grpc_length(&self.pending) {
                limits::size(length - GRPC_PREFIX_BYTES, self.terms.max_bytes)?;
                if self.pending.len() >= length {
                    let message = &self.pending[GRPC_PREFIX_BYTES..length];
                    if self.terms.shape == CallShape::ImportStream {
                        limits::fields(message)?;
                        // Release the charge. An import's stream stays open until all rows have been
                        // sent, and the calls that carry those rows need the memory.
                        self.charge.resize(0)?;
                    } else {
                        for _ in 0..limits::fields_of_searches(message)? / FIELDS_PER_STEP {
                            tokio::task::coop::consume_budget().await;
                        }
                    }
                    return Ok(Some(self.pending.split_to(length).freeze()));
                }
            }
            if !self.pending.is_empty() && transfer.is_none() {
                let (connection, bytes) = (&self.charge.connection, self.terms.max_bytes);
                transfer = Some(connection.begin_transfer(Direction::Request, bytes));
            }
            let Some(chunk) = self.chunks.next().await else {
                // Pass on any incomplete message, so that the gRPC decoder reports the error.
                return Ok(Some(self.pending.split().freeze()).filter(|rest| !rest.is_empty()));
            };
            let chunk = chunk.map_err(|_| Error::unavailable("the stream was cut short"))?;
            // The message is held twice: in `pending`, and in the gRPC decoder's buffer.
            self.pending.extend_from_slice(&chunk);
            let needed = 2 * self.pending.len();
            if needed <= self.charge.bytes() {
                continue;
            }
            if self.terms.shape == CallShape::ImportStream && self.pending.len() > FIRST_BYTES {
                // An import cannot be resumed, so its stream waits for memory instead of failing at
                // once. It waits for all that the message needs, because imports that each held a
                // part would wait for each other. That delay is not the client's fault.
                let length = grpc_length(&self.pending).expect("its prefix has come");
                limits::size(length - GRPC_PREFIX_BYTES, self.terms.max_bytes)?;
                let whole = needed.max(2 * length);
                if self.charge.resize(whole).is_err() {
                    transfer = None;
                    self.charge.resize_waiting(whole, IMPORT_PATIENCE).await?;
                }
            } else {
                self.charge.resize(needed)?;
            }
        }
    }
}

/// A reply's body. Until the socket has taken a chunk, the chunk is charged to the memory budget
/// and the client is timed on reading it.
pub struct ReplyBody {
    body: Body,
    call: Call,
    shape: CallShape,
    /// The charge for a gRPC stream's encoder, which keeps a buffer as large as the largest chunk.
    encoder: Charge,
}

/// A chunk of a reply, with the charge and the transfer timer that are released when the chunk is
/// dropped.
struct Unsent {
    bytes: Bytes,
    _held: (Call, Charge, ClientTransfer),
}

impl ReplyBody {
    pub fn new(body: Body, call: Call, shape: CallShape) -> Self {
        Self { body, encoder: call.new_charge(), call, shape }
    }

    fn charge_for(&mut self, bytes: Bytes) -> Result<Bytes> {
        let mut charge = match self.shape {
            CallShape::Build => return Ok(bytes),
            CallShape::Unary => self.call.take_charge(),
            CallShape::SearchStream | CallShape::ImportStream => {
                self.encoder.resize_or_close(self.encoder.bytes().max(bytes.len()))?;
                self.call.new_charge()
            }
        };
        charge.resize_or_close(bytes.len())?;
        let transfer = self.call.connection().begin_transfer(Direction::Reply, bytes.len());
        Ok(Bytes::from_owner(Unsent { bytes, _held: (self.call.clone(), charge, transfer) }))
    }
}

impl AsRef<[u8]> for Unsent {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

impl HttpBody for ReplyBody {
    type Data = Bytes;
    type Error = axum::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context,
    ) -> Poll<Option<Result<Frame<Bytes>, axum::Error>>> {
        let polled = contain(|| Pin::new(&mut self.body).poll_frame(context));
        let frame = ready!(polled.map_err(axum::Error::new)?);
        Poll::Ready(frame.map(|frame| match frame?.into_data() {
            Ok(bytes) => self.charge_for(bytes).map(Frame::data).map_err(axum::Error::new),
            Err(trailers) => Ok(trailers),
        }))
    }

    fn is_end_stream(&self) -> bool {
        self.body.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        self.body.size_hint()
    }
}
