# Slow servers at 100M, on separate machines

## The questions, written before any machine was borrowed
A hold of fcdde5a4 at 100M failed up to 14% of its writes while some machines were short of CPU, and its `check` stalled. The fixes of bugs [1501](bug-1501-a-server-short-of-cpu.md),
[720](bug-720-check-at-two-billion.md), [908](bug-908-cold-caches.md) and [5281](bug-5281-orphans-waited-for-minutes.md) were tried only on one host, with a hundredth of the data.
There a cache fills at once, an audit takes seconds, and no server can be starved without the others gaining its cores. So these are open:

1. **Under load with writes, do at most 0.1% of searches and of writes fail while one server is starved of CPU?** Is that server worse than a dead one?
2. **Do at most 0.1% fail while all servers are restarted in turn?**
3. **Does `check` finish beside writes, and is it clean at rest?** Can searches reach the vectors that "await an edge"?
4. **Afterwards, is every saved insert there, and every saved delete gone?**

Ten servers of 8 cores and two generators answer them, as in the earlier hold, so that the figures can be compared.
