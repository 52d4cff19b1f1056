# Bug 660: a create is acknowledged with the id of an earlier collection

**Open, and not traced.** It appears to break promise 14. The checker reported no lost write, but it stops at its first breach.

**Found by** seed 60000499 at ded8efdd: `cargo run -p trellis-sim -- 60000499 --log info`. It was the only failure in twelve minutes of seeds from 60000000 on eight cores. That run was stopped before it printed how many had passed.

**How it shows.** There are five servers.

| Time, s | Event |
|---|---|
| 7.66 | Servers begin to use collection 9, under the name in question. No client ever drops it, so it is probably an import that was given up. |
| 11.37 | A drop of the name finds no such collection. |
| 11.80 | Servers begin to use collection 17, for an import under the same name. |
| 13.16 | A create of the name is sent to server 0. The cluster then has an outage, until 18.5 s. |
| 19.170 | That create is answered as done, with **collection 9**. |
| 19.172 | The import is answered as done, with collection 17. Creates through another server answer 17 too. |

**Lead.** Server 0 had restarted at 10.5 s, and was using collection 17 by 12.8 s. The create may have been given the reply to another command, or one from an older state of the metadata. Whether 5b5237a6 does the same is not known.
