# One scheduler for a search thread

**Problem.** A baton could wait in six places in the engine, and in two queues in the driver. Each had been added to mend one bug, with a rule of its own
for giving way to the others: a pause for shadow searches, two waits for linking, a count of sifting batons that may be overtaken. The driver told the engine
about its queue by setters, so the simulator never ran that queue. `poll_timeout` took the least of four alarms by hand.

**Options.**
- *Strict priorities.* The simplest, but linking starves under a closed loop of searches, which is what the 20 ms and 40 ms waits had been added for. Not built.
- *Earliest deadline first over everything.* A search that sifts comes back after each batch as urgent as before, and holds the thread
  ([S9](bug-S9-sifting-holds-the-thread.md)). Not built.
- **Weighted fair queueing**, which the driver already had for keys. Chosen: a flow for each key and class of work, with the most urgent first in each.

A visit has one `State`, from which its class, its place in the queue, its timer and its share of each bound are derived. So none can be left behind when it leaves.

| Before | Now |
|---|---|
| 400 µs of new walks, one slice and one batch of reads in each turn | Three flows with equal time |
| Linking waits 20 or 40 ms, and then gets a walk in each turn | Half of a client flow's time, at once |
| A shadow search gets a slice every 20 ms while searches are queued | A thirty-second of a client flow's time |
| A new walk overtakes at most three batons that sift | They are in different flows |

**What changed for the worse.** A long walk no longer has its thread to itself during a bulk load: it gets two thirds. The batons of linking and of clients share one
bound in bytes, in which linking counts as a key, and so leaves clients the reserve.

This was not meant to save time, and its speed was not measured by itself.

**One state had no timer.** Simulator seed 14300616 refused a search 15 ms after its deadline. A request got its deadline's timer only with its first turn, and a shadow search's flow has few turns. A queued request now
has a timer too, at three quarters of its deadline, by when it is sure to be shed.
