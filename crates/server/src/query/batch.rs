//! Runs a batch of searches, a few at a time.

use std::sync::Arc;
use std::time::Duration;

use futures::{FutureExt, StreamExt, stream};
use parking_lot::Mutex;
use trellis_api::{BatchSearchReply, BatchSearchRequest, Result, SearchRequest};

use super::collector::HIT_BYTES;
use super::reply_memory::ReplyMemory;
use super::{STEPS_BYTES, Searches};
use crate::gateway::call::Call;
use crate::reads::PAYLOAD_COPIES;
use crate::service::Service;

/// How many of a batch's searches run at once. More would only make other clients' searches queue.
const WINDOW: usize = 32;
/// The memory that a batch holds for each result, with its JSON.
const RESULT_BYTES: usize = 512;

impl Service {
    /// Each search ends as it would have alone, but the call fails as a whole if it is too large or its
    /// collection cannot be found.
    pub async fn search_batch(
        self: &Arc<Self>,
        call: &Call,
        name: &str,
        batch: BatchSearchRequest,
    ) -> Result<BatchSearchReply> {
        let batch = batch.into_searches()?;
        let longest_ms = batch.iter().map(|search| search.deadline_ms).max().unwrap_or(0);
        let searches = &Searches::of(self, call, name, Duration::from_millis(longest_ms.into()));
        let mut memory = ReplyMemory::of(call);
        // The body's charge is given up only once there is room for what replaces it.
        let bytes =
            batch.iter().map(batched_bytes).sum::<usize>() + STEPS_BYTES * batch.len().min(WINDOW);
        call.claim(bytes).await?;
        drop(call.take_charge());
        memory.grow(bytes)?;
        let memory = Mutex::new(memory);
        let run = async |search: SearchRequest| {
            let reply = searches.run(search.try_into()?).await?.0.reply;
            memory.lock().grow(PAYLOAD_COPIES * reply.text_bytes()).map(|()| reply)
        };
        let run = |(position, search)| run(search).map(move |reply| (position, reply));
        let running = stream::iter(batch).enumerate().map(run).buffer_unordered(WINDOW);
        let mut results: Vec<_> = running.collect().await;
        let looked_up = searches.lookup.get().and_then(|lookup| lookup.peek());
        if let (None, Some(Err(error))) = (&searches.known, looked_up) {
            return Err(error.clone());
        }
        let time_left = searches.longest.saturating_sub(searches.began.elapsed());
        memory.into_inner().leave_with(call, time_left).await?;
        results.sort_unstable_by_key(|&(position, _)| position);
        Ok(BatchSearchReply { results: results.into_iter().map(|(_, one)| one.into()).collect() })
    }
}

/// What a batch holds for a search until its end, apart from its hits' text.
fn batched_bytes(search: &SearchRequest) -> usize {
    let hits = if search.validate().is_ok() { search.k as usize } else { 0 };
    let id = search.id.as_ref().map(ToString::to_string);
    let texts = [&search.filter, &search.group_by, &id].into_iter().flatten();
    RESULT_BYTES
        + HIT_BYTES * hits
        + size_of_val(&search.vector[..])
        + texts.map(String::len).sum::<usize>()
}
