# H26: one damaged byte left a link deaf

**How it showed.** Bytes were changed between five servers without TLS, unseen by TCP. Two links were still being gone round 100 s after that had ended.
On three servers, one changed byte on each of a healthy server's two links left it "down" for the minute that it was watched. Nothing was lost.

**Cause.** A frame's checksum comes at its end, and does not cover its length. After a length that was too great, the receiver waited for up to 64 MiB, and
took every later message for a part of that frame. TCP saw a sound connection. The connections for batons had the same flaw, up to 8 MiB.

**Fix.** A connection is closed, and so dialled again, if bytes arrive for a frame that has been incomplete for 30 s (`server/src/peers/frame.rs`).
A checksum of the length would notice at once, but the framing must not change.

**Tests.** `a_damaged_length_ends_a_connection_that_slow_frames_do_not`, for each kind of connection.

Somebody who did not write the fix put three servers behind proxies while they took upserts. At 30 KB/s for 70 s, with and without back-pressure, no frame was overdue, nor
when a receiver was paused for 40 s. At 2 KB/s, and when the proxies stopped for 40 s within a frame, links were closed and dialled again. Each time
writes were saved again within 2 s of the fault's end, and none that had been saved was missing.

**Cost.** No format changes. A link that needs over 30 s for one message now loses it. No heartbeat could pass meanwhile, so that link already counted as down.
A damaged link is still deaf for those 30 s, and is gone round like a broken one.
