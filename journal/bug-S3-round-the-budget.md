# S3: ways round the memory budget

**How it showed.** Clients that sent statuses or upserts and hung up took a server to over twice its `--memory`. So did one gRPC upsert
whose `Content-Type` was not gRPC's.

**Causes and fixes.**
- Hanging up dropped the handler and its charge, while the control thread still held the request. The charge now travels with whatever is
  passed to the control thread or to an import's threads (`Call::current`).
- Each new connection brought a new allowance of 64 KiB, which work could keep after the connection had closed. Allowances now stop while
  those of closed connections take a thirty-second of the budget.
- A status was charged 48 KiB, however large the cluster. It is now charged by partitions and servers. Headers are charged by their number too.
- Fields were counted only if the `Content-Type` said gRPC, but the service decodes any. The path now decides. A second message in a unary
  call was decoded uncounted, and is now refused.
- What HTTP/2 keeps for a connection's streams was not charged: see [S1](bug-S1-callers-with-no-key.md).

**Tests.** `a_false_content_type_or_a_second_message_does_not_escape_the_count_of_fields` and
`bursts_of_calls_whose_clients_hang_up_or_fall_idle_stay_within_the_budget` in `hostile::memory`, and
`hanging_up_and_connecting_again_earns_no_end_of_allowances`.

## Cost
A cluster with hundreds of partitions answers fewer statuses at once before it says `overloaded`. Speed was not measured.
