# 108: routers were never scrubbed

An independent test of storage flipped one bit of a collection's router on each server in turn. Nothing noticed, and after a
restart of all servers the collection could not load. The scrub listed only replicas' blobs, and a router was read only when loaded.

The scrub now reads the routers that the metadata names, within the same budget, and rewrites a damaged one from memory.
`a_router_that_is_damaged_on_every_server_is_rewritten` shows it.

Still open: the log and the small files are not scrubbed, and a rewrite that fails waits for the next pass.
