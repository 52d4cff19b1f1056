# What independent tests left open after the fixes for slow servers and costly requests

Five independent tests ran on fce6f2ba and on the fixes that followed it. What they repeated has a page of its own, from bug 5001 on. This page has the rest.

## The record of fce6f2ba
Thirteen runs of real processes had 575,423 requests and 353 faults. They broke promise 7 ([bug 5001](bug-5001-relays-swallowed-probes.md)), and showed no new loss or wrong answer. The checker caught 34 falsified replies.
Three of its rules were loosened after they fired, and a second reviewer found two of them too loose:
- An id with an unsaved write may be absent from a search by a later vector, even if an overwrite hides it.
- In format 9, searches by a later vector among listed ids went unchecked. They lag gets there, which fcdde5a4's seem not to.

Records of the fixes had about 146,000 requests and 135 faults, on a crowded host, with no breach. None covers the marks that carry no record (4202), or the changes to witnesses (628, 5341, 5342).

## Tests that are looser than they were
| Test | What it no longer checks |
|---|---|
| `test_searches_go_round_a_server_with_a_slow_link` (2303, 2309) | It needs one good round of eight, counting crossings of the link. As an expected failure it needed five of five, at a deadline of 30 ms. It was loosened again after failing on a saturated host, and that form was not run on a build without the fix. |
| `test_a_search_among_as_many_listed_ids_as_are_allowed_costs_little` (2202) | It counts one search's CPU, and not ten full replies at the default deadline. The finder's case was never run on an idle host. |
| `test_moves.py` (2101 to 2108) | It waits 60 s, and not 15. The simulator's `ailing_servers.rs` now has the bounds, but allows 30 s where half of the servers are slow. |
| The test of revoking (905) | It waits 60 s, and not 5. |
| The test of 5104 | It can pass without reaching its trigger, rarely. |

These changes have had no independent review: the tests of 1811 and 1812 on a real server, 2002's scenarios, the test that deletes write no record again, and the wait for `/readyz` in `searches_and_writes_go_on_without_the_metadatas_majority`.

## Leads
None was traced.
- A starved server is unready, so a rolling restart waits for it while the load lasts.
- Two seeds failed on builds in between, with bug 628 and with a stall like 630's. Later changes shifted them, and neither cause was mended then.
- `check` waits for a rebalancing without saying so, and has no deadline while it makes its report.
- A refused write's doubts may stay, and make later searches partial. A few sparse searches were partial early, with no fault.
- Under `dot`, repeated notices of summaries may keep a distant server without a lease.
- Clients' gets go to leaders, so a distant leader slows them.
- Two drains beside bad disks took over 40 s while old builds were present.
- Beside a dead server, two generations took 40.5 s in the simulator on one seed, and 7.7 s on another.
- An alias that is pointed at another collection's alias gives a limited key 403, where a free name gives 404.
- Of 2,720 queries, 19 differed from Qdrant's local mode. The 14 that were examined had filters on both the query and its prefetch. They were not compared with Qdrant's engine.
