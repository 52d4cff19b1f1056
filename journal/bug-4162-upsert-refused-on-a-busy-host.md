# Bug 4162: an upsert of 2,000 points was partly refused on a busy host

**Found by** the comparison with Qdrant's engine, in one of four runs of the whole suite. After about 7 s, 208 of the points were refused, because writes were "arriving faster than they can be indexed".

**The question** was whether linking had become slower, since [one exchange a beat](one-exchange.md) and [giving way to a backlog](recovery-from-stalls.md) had just changed when it runs. **It has not.**
That upsert was sent in turn to two clusters of three servers, on a host that was busy with builds. These are the seconds until all points were linked.

| | fcdde5a4 | This round's build |
|---|---|---|
| Twenty cores, 8 runs | 0.34 to 0.67 | 0.27 to 0.58 |
| Two cores, shared with four busy loops, 6 runs | 2.7 to 4.0 | 2.3 to 4.2 |
| One core, shared with four busy loops, 5 runs | 16 to 57, and each was partly refused | 11 to 18, and each was partly refused |

**Cause.** All 2,000 points go to one partition. Once 1,024 wait to be linked, the rest are held until half as many do, and are refused if the server gets too little CPU for that within the call's time. That is the documented limit, and it is unchanged.

**The test** had been made to send the call again, which would have hidden a real slowdown in any comparison. That is undone. It now puts the same values, with the same counts, on 1,000 points, which are never held.
