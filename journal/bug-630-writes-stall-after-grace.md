# 630: a write stalls past a short deadline after the grace period (in part)

**Found by** the simulator. Of the 300 seeds from 31000000, one failed so. At de72e65f one of the 3,000 from 30000000 did, and so did 30003083.

**How it showed.** Every partition had a live majority and grace was over, yet a write was refused or ended unknown. That falls short of promise 8.

| Seed | Deadline | Circumstances |
|---|---|---|
| 30001993 | 400 ms | Cells were changing and a leader was being replaced, 4 s after the last fault |
| 30003083 | 400 ms | Under `dot`, beside a paused server, after a change of leader |
| 31000229 | 830 ms, which is 100 of its delays | Under `dot` and `require_witness`, beside a dead server, 2.5 s after noise had ended. Cells were changing and replicas were moving. |

**Cause.** Unknown, and the three need not share one. [The first two have guesses](long-runs-of-seeds.md#with-the-restored-checks).
In the third, the log shows no election during the write. Noise delays messages by up to 3 s, so some may still have been under way, and the simulator may have begun grace too soon. We did not confirm that.

**A later replay** of 31000229 at bc79258e passed, but has the same circumstances, and shows what happens at that moment. Noise had made all servers spike, and while most do, none is excluded. Their penalties of 4 s ran out one by one,
so 2.56 s after the noise had ended the cluster counted as steady, while two of five servers had spiked in the last 2 s. All excluded those two, and four groups changed leaders within the next 0.8 s.
Under `dot` a new leader holds writes for 660 ms, unless the last one has told it who leases the summaries, which with the change itself passes a deadline of 830 ms. That is also the guess for both other seeds.

**Why it is open.** The replay has no failing write by which to judge a fix. The likely one is to exclude only a peer that spikes again after the cluster has become steady (`stands_out` in `consensus/src/peers.rs`).
That rule exists so that a server which really goes on losing packets is found in time, and the change would delay that by a spike.

**Tests.** It has no directed test, and no expected failure. `cargo run -p trellis-sim -- 31000229 --log debug` showed it, but seeds shift with the code: by then the first two passed, with no fix aimed at them.

## Traced

Five failing seeds were replayed on the builds that they had failed on, with logs of holds, hand-overs and retries. There are four causes.

| Seed | Cause | Now |
|---|---|---|
| 70000861 | Under `dot`, a leader handed over, and its list of who has leases came 2 ms after its successor had first held a write. The successor had by then taken every server for a holder, and kept the dead one. It held writes for 0.66 s. | **Fixed.** The list replaces that assumption. Test: `nor_does_a_hand_over_whose_list_of_holders_comes_late`, in which the write took 740 ms. |
| 70000489 | Under `dot`, a leader was elected 1.74 s after an outage had ended. With no hand-over it holds changes of its list for 0.66 s, and a get waited behind one. | Open. Every server had sent a receipt within 3 ms. The wait is for [a holder that the leader may not have heard of](bug-219-what-nothing-leads-to.md#long-vectors-under-dot-w15). A read of the metadata could rule that out, and was not built. |
| 80000206, and by its times 81007849 | A leadership went back to its preferred server 3 s after that had returned. A write that had been coalesced was not taken, and queued again behind later writes of its id. It took 868 ms where 830 are allowed, at 8 ms a hop. | Open. Such a return could wait until no write is queued, which under load is never. |
| 70000366 | For 3 s after noise had ended, one gateway kept taking a leader for down, and asked the two followers in turn. | Open. The simulator's noise delivers messages up to 3 s late and out of order, which TCP does not. A late one from the dead server would make that a relay again. That last step was not confirmed. |

So the guess above, that servers are excluded late, explains none of those. Nor does it explain 90001097, which was [5201](bug-5201-a-late-request-for-a-summary.md).
