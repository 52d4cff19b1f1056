# Bug 4162: an upsert of 2,000 points was partly refused on a busy host (untraced)

**Found by** the comparison with Qdrant's engine, in one of four runs of the whole suite. After about 7 s, 208 of the points were refused, because writes were "arriving faster than they can be indexed".

That refusal is documented, so the comparison's set-up now sends such a call again, up to four times. What it compares is unchanged.

**We do not know whether linking has become slower.** [One exchange a beat](one-exchange.md) and [giving way to a backlog](recovery-from-stalls.md) had just changed when it runs. The points lie on a line, and the host was saturated.
To tell, time that upsert on this build and on fcdde5a4, side by side on a busy host.
