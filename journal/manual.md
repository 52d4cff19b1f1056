# A manual for someone who has never seen the code

**Problem.** At dc664875 the manual had 55,252 words by `wc -w`. Each fixed bug had added a clause to some page, so rules that no operator
can act on stood beside the steps that they must follow. Many sentences used a word, such as *notary* or *anchor*, that only ARCHITECTURE.md defined.

| Option | Outcome |
|---|---|
| Shorten the sentences | That had been done before, and is how they became unreadable. |
| Keep every rule, on more pages | The reader still has to decide which rules matter. |
| **Keep what a reader acts on or relies on, and move the rest** | The eleven pages below went from 41,462 words to about 24,400. |

They are ARCHITECTURE.md, CHANGELOG.md and, in docs/, api, audit, backups, filters, guarantees, installing, kubernetes, operations and recovery.

| What left the manual | Where it is |
|---|---|
| Each flag, field and metric | `--help`, `/openapi.json` and `/metrics`, which already had them |
| How requests and connections are charged | [hostile-requests.md](hostile-requests.md#the-rules-in-detail), [memory.md](memory.md#the-rules-in-detail) |
| Quorums of notaries, and how long restarts wait | [notaries.md](notaries.md#the-rules-in-detail), [marker.md](marker.md#the-rules-in-detail) |
| What backups and recoveries do by themselves | [backups.md](backups.md#the-rules-in-detail), [recovery.md](recovery.md#the-rules-in-detail) |
| The audit's clients, faults and checks | [audit/README.md](../audit/README.md) |
| Lists of test names, and of each release's fixes | Dropped. Each bug has its page here. |

**What running the steps showed.** `end-wait` must be repeated for each waiting server, and `trellis cluster start` does not return until a
revival has been ordered from another terminal. Neither was written down. A drain was given as the step after `end-wait`, though a cluster of three refuses
that until a server has been added. Following the pages afresh then showed that none covered the loss of every disk, for which one page said to restore a backup and
another never to run `init` again.
