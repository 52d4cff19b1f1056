# H6: linking collapsed when a new collection first spread over many servers

**How it showed.** Near duplicates were upserted into an empty collection on twelve servers. Once it spread, almost no link was
finished, even after the writer had stopped. On thirty servers a writer fell from 900 points a second to 40.

**Cause.** While cells are changing, a search begins in its former home, so all linking searches start on the three servers that have
the first cell. Each server ran up to 192 at once, however long they took, and began another for each that expired after its second.
The three servers' queues were then longer than a second, and they walked batons whose coordinators had already given up.

**Fix.** An expired baton is no longer walked ([W3](bug-W3-deadline.md)). That alone would leave the queue a second long, so that a
search which needs a second visit expires after its first. So each leader now also has a window of searches (`replica/src/leader/linking.rs`).
It grows by one for each round of quick searches. It is halved when a search takes half a second, and quartered when one expires.

The three servers still bound the rate of linking until the new generation is in use.

**Tests.** `a_baton_that_has_expired_in_the_queue_is_not_walked`, and
`leaders_whose_searches_all_queue_for_one_thread_run_no_more_than_it_can_finish`, which fails without the window.

**Attack.** Nine servers with 256 dimensions on an overloaded host, with one paused for 1.5 s every 7.5 s. None of 20,500 upserts was refused. Afterwards the
backlog fell steadily, by about 215 a second, with three servers busy. Meanwhile 15 of 100 searches at the default deadline were not full.

**Cost.** A new leader begins with 16 searches instead of up to 192. On a starved host, a writer that is held back for linking waits longer,
and so is refused sooner. Nine servers of three clusters shared one core, and each cluster took 16,000 rows in batches of 250, with one
server paused for 2 s. In five runs the slowest batch took 1.5 to 3.2 s with the window and 0.9 to 1.2 s without it, and the whole load took 4 to
8% longer. None was refused in those runs. The effect on a large bulk load was not measured. No format changed.
