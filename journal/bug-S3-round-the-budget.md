# S3: ways round the memory budget

**How it showed.** Clients that sent statuses or upserts and hung up took a server to over twice its `--memory`. So did one gRPC upsert
whose `Content-Type` was not gRPC's.

**Causes and fixes.**
- Hanging up dropped the handler and its charge, while the control thread still held the request. The charge now travels with whatever is
  passed to the control thread or to an import's threads (`Call::current`).
- Each new connection brought a new allowance of 64 KiB, which work could keep after the connection had closed. New connections now get none while
  those of closed connections take a thirty-second of the budget.
- A status was charged 48 KiB, however large the cluster. It is now charged by partitions and servers. Headers are charged by their number too.
- Fields were counted only if the `Content-Type` said gRPC, but the service decodes any. The path now decides. A second message in a unary
  call was decoded uncounted, and is now refused.
- What HTTP/2 keeps for a connection's streams was not charged: see [S1](bug-S1-callers-with-no-key.md).

**Tests.** `a_false_content_type_or_a_second_message_does_not_escape_the_count_of_fields` and
`bursts_of_calls_whose_clients_hang_up_or_fall_idle_stay_within_the_budget` in `hostile::memory`, and
`hanging_up_and_connecting_again_earns_no_end_of_allowances`.

## What the first fix left
[Other ways](attacks-on-the-limits.md) were then tried.

- **Headers of one byte each took a server of 256 MiB to 661**, with a read-only key. Reading was interrupted after 8 KiB, but the library
  reads again before each request that it hands over, so a thousand still piled up. If the connection was then closed, they stayed,
  uncharged, until its streams' tasks had run. Now reading resumes only once the connection's task has yielded, and headers are charged
  before the library sees them (`connections/intake.rs`). The peak is 63 MiB. The test is
  `headers_that_are_far_larger_in_memory_stay_within_the_budget`.
- **Bodies in frames of one byte** left about 200 KiB uncharged on each connection. The most frames that have waited at once are now
  charged: `frames_that_have_waited_at_once_stay_charged_and_those_that_were_taken_in_turn_are_free`.
- **Hanging up took everybody's allowance away**, and with it what keeps an ordinary search from being locked out. This was found by
  reading. A connection that has had its allowance now keeps it: `a_client_keeps_its_allowance_whatever_others_abandon`.
- **New connections still got none**, so a read-only key could have another key's searches refused. Abandoned allowances are now counted by key, and
  all keys together get six shares: `what_one_key_abandons_leaves_new_connections_with_another_their_allowances`. So callers with many keys can hold
  five thirty-seconds of the budget more than before.

## Cost
A cluster with hundreds of partitions answers fewer statuses at once before it says `overloaded`. A connection of HTTP/2 yields after 256
frames or 4 KiB of headers. Speed was not measured.
