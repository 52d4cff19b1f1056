# H9: a cluster whose addresses all changed never formed again

**How it showed.** All servers were stopped, and started at new addresses with their data and a correct `join` list. They never
found each other, and logged nothing about it.

**Cause.** A member wrote only to the addresses in its metadata, and never read `join`. It also dropped an envelope that was meant for
another server, so servers that had swapped addresses were no better off.

**The fix.** While any peer is silent, a member greets once a second each address of its `join` list that it does not already write
to (`node/src/member/addresses.rs`). A member that gets an envelope from its own cluster, for whichever server, learns where the
sender is and greets it. Relays connect the servers that have not met, and each then has its new address recorded in the metadata. A
server that hears no peer at all says so every 10 s. [L10's checks](bug-L10-started-copy.md) come first, so that copies do not form a
second cluster beside a running one.

**Test.** `a_cluster_finds_itself_when_all_of_its_addresses_change`: five servers, with lists of three and of one, with copied
directories, and with swapped addresses and no list.

## Cost
One small message a second to each unknown address of the list, while a peer is silent. No format changes. Speed was not measured.
