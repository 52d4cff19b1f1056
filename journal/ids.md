# Ids: one key for integers and strings

## The problem
Ids were bare `u64`s, like versions, and callers had no strings or UUIDs. Worse, JSON gave them as numbers. From Node, a search that hit
2^53 + 1 was read as 2^53, and deleting that hit deleted another point.

## Large integers in JSON
| Option | Why not, or why |
|---|---|
| Every id as a string | It breaks every caller, though nearly all have small ids. |
| Refuse numbers from 2^53 on | It would also catch a caller that has already rounded its id. But Python, Go and Rust send such numbers exactly, and would break. |
| **Strings from 2^53 on in replies; either form in requests** | Only callers with large ids notice. An id that came from Trellis can be sent back by any parser. |

A number with a point or an exponent is refused, even `7.0`, since it has been through a float. So are `"007"` and `"+7"`. A JavaScript caller that
rounds an id of its own before sending it still cannot be told from one that meant the rounded id.

## The key
Hashing strings to 64 bits would have changed nothing below the API, but among 2B ids two collide one time in ten. `PointKey` has 128 bits. As a
varint, an integer has the bytes that a `u64` had, so old logs and checkpoints open as they are. It is two `u64`s, because a `u128` would pad a
directory's change from 40 bytes to 48. That change was 32 bytes before. Up to a sixteenth of the ids have one between checkpoints, so every
collection pays at most half a byte of RAM for each vector.

**The first guess was that the key's width belongs in the collection's schema.** That would have reached some fifty places that make one. It was needed
only because stored hand-overs say "to the end" as `u64::MAX`, which is not the end of 128 bits. Ordering keys by their *low* word first solves that:
integers keep their order, and no string's key has a low word of all ones. Each file then says for itself whether its rows are wide, and nothing below
the API knows the type of a collection's ids.

## Strings
Hashing every string would be simplest, but then each hit needs two reads for its text. On a busy host, such a search took 2.2 to 2.6 ms of the servers'
CPU, against 0.33 to 0.36 ms when no read was needed ([payloads.md](payloads.md) has the method). So the commonest ids are packed into the key: plain
digits, up to 15 bytes, and lower-case UUIDs. A UUID's two variant bits are fixed, which leaves room for a tag. An id counts as packed only if
unpacking gives back the same text, so no rule about spellings can be wrong. The rest get 124 bits of SHA-256. A fast hash would let a writer make two ids collide.

A page of `/ids` first ended after 120 hashed ids, which is one read's worth. But every page makes each directory list over a thousand keys, so nearly all of that
work was thrown away. A page now goes on reading for 250 ms.
