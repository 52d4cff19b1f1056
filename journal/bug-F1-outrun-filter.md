# F1: a narrow filter was partial while cells changed

**How it showed.** While a collection was loaded and spread, 3 of 775 searches by an undeclared field were partial with every server up.

**Cause.** A forwarding pointer does not say whether its vector matches. A search with fewer than `k` hits must therefore follow every pointer that leads to where it has been,
and it has room for `k` + 256.

| Option | Why not, or why |
|---|---|
| A longer list | It only moves the limit, and adding to the list takes time in proportion to its length. |
| The payload in each pointer | Every move would log it once more, and far fewer pointers would fit in their 8 MB. |
| **Start over** | A new search finds those vectors in place. It keeps no hit and no position, so it needs no argument of its own. |

It starts over only while half of its deadline is left. After that the reply is partial, as any is that runs out of time.

**Tests.** The test that was expected to fail now passes. Another finds all eight matches while 340 vectors move past, for each of 50 filters. The first case was not repeated on real processes.
