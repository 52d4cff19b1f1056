# A stale name pinned a connection to the wrong server

**Found.** An independent test of operations restarted three servers in turn, with reused addresses and DNS records that were stale for 5 s. No server became ready again.

**Cause.** A name was resolved when it was dialled, and its connection was kept for as long as TCP lived. The wrong server dropped the envelopes, but kept the connection.

**Fix.** The node tells its host where it is known to be heard. Any other address that it writes to is dialled afresh every second, and if another process answers, the old
connections are closed. A connection for blobs must lead to the same process as the one for control. That covers joiners and proxies too, and changes no message.
Resolving names again would have missed proxies. Closing every silent connection would have lost large messages on slow links.

**Cost.** One more connection a second to each peer that accepts connections but does not hear this server.

**Test.** `peers::tests::a_connection_is_dialled_again_once_another_process_answers_at_its_address`.
