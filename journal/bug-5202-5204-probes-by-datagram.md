# Bugs 5202 to 5204: three holes in the probes of leases

**Found by** an independent review of [probes by datagram](probes-by-datagram.md), by reading. None was seen on real servers.

## 5202: a repeated round could confirm a stale lease
**Cause.** A round's number came from a clock reading that its thread had made earlier. A machine that went back with its memory to between the two used that number again. Another thread could have taken a search meanwhile,
and a delayed answer from the lost future would then confirm its lease.

**Fix.** The number is now no less than the reading of any visit that the round serves. So it is new whenever one of those is. This takes no further reading of the clock, and no further lock.

**Test.** `nor_does_one_that_goes_back_to_just_after_a_thread_has_read_its_clock`.

## 5203: an answerer that went back used a nonce twice
**Cause.** An answer's nonce was its round. Two readings under one nonce give away Poly1305's key for it, and so allow a forged answer to that round.

**Fix.** Datagrams carry an HMAC, which has no nonce. A random nonce would not do, since the generator goes back too. This is within format 10.

**Cost.** 16 bytes more, and the boot id and the clock now travel in the clear. Neither is a secret.

**Test.** None can fail for a nonce that does not exist. The golden bytes and `a_datagram_that_is_altered_repeated_or_sealed_by_another_key_is_ignored` cover the new seal.

## 5204: a revoked peer's keys lasted until its driver's next turn
**Cause.** Any thread reads datagrams, but only the driver ended the link and forgot its keys.

**Fix.** Each key has its link's token of revocation, which every thread checks. A link that has merely closed needs nothing: its key is still known only to its two ends, and a reading is good whichever way it came.

**Test.** `no_thread_honours_a_revoked_peers_keys_although_its_driver_has_had_no_turn`.
