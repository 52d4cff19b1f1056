# S2: one search could harm all others

## How it showed
A zero query against unit vectors, once every 2 s, failed half of the other clients' searches. Three hundred at once took a server of
256 MiB to 1,037.

## The cause
No code can rank such vectors, so tens of thousands went on the shortlist, and into the disk's queue at once. They went ahead of every later
search's reads, were not cancelled at the deadline, and made the thread look overloaded. Each hedge repeated them on another server.

## The fix
- A reranking has at most 128 reads out, and checks the clock after each batch. An alarm ends it in time if a batch is slow.
- After 256 reads it is *long*. Its reads then wait for all others, it has one batch in each turn of its thread, and its age no longer
  counts as a sign of overload. A block that another search wants too moves up the queue.
- A shortlist has no more vertices than there is time to read, and at most 32,768. A thread's long ones have 8 MiB together, and one that
  does not fit is cut to a few dozen. If the vertices that are cut had more than the allowed chance of being results, the reply is partial.
- A holder tells the coordinator after each slice or batch that it is at work, which puts off the hedge. The wait between hedges now doubles
  without limit, and a coordinator drops its own work on a search that has been answered.

The room for long shortlists belongs to the thread, and is not charged to a request, since a later holder has no request to charge.

## Tests
`crates/search/tests/searches/deadlines.rs`, and `a_block_that_two_want_is_read_as_soon_as_the_more_urgent_wants_it`.

## Cost
A zero query against over 100,000 vectors of [nearly equal lengths](bug-W3-deadline.md#the-zero-query) is partial at any usual deadline. A search that
reads over 256 records, as many do at k = 100, waits longer on a busy disk. A long visit sends one small message for each slice. That is an
existing message, which an older build ignores, so no format has changed. The effect on throughput was not measured.
