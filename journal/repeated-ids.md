# An id that comes several times in one call

A batch must do what its items would do one by one, and give each its own outcome. But a feed that catches up may have thousands of writes of one id, and
each write takes two or three commits in turn. A call has only 2 ms for each item.

| Option | Verdict |
|---|---|
| Fold an id's writes into one, above the gateway | That was the former design. Each kind of write needed its own rule, and [four were wrong](bug-1005-1201-1207-2003-one-id-twice-in-a-call.md). |
| One round for each write | Right, but a busy id would use up the call's time. |
| Fold versioned writes, and work out from a get which were stale | It needs a second copy of the rules of versions, and a get does not show graves. |
| **Rounds of runs, in the gateway** | Chosen. |

The options were weighed by reading, and only the last was built.

`replica/src/gateway/sequence.rs` has the rules. Plain upserts and deletes fold to the last, and plain changes are joined as text, up to 64 KiB. If such a run gets
a lasting refusal, it is tried again in halves, until the write at fault is alone. Versioned writes are never folded there. Up to 64 go to the directory
together, which knows the point and judges each. It logs the changes that are new as one write, and of upserts only the newest (`directory_owner/versions/runs.rs`).
Before it did, a busy id took about 170 writes a second on a loaded host. Merges without versions go one at a time, since a merge of two merges is not always the two in turn.

It is in the gateway, and not in the server's API, so that the simulator runs it and all rounds share the request's deadline.

**What differs from single calls.** A joined change that would have made the payload too large for a moment is saved, if the run's result fits. Versioned writes may
overtake each other when a leader changes. The point then ends the same, but other writes are the stale ones. Qdrant's conditional upsert still keeps an id's last point, as Qdrant does.
