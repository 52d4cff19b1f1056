# Bugs 5153 and 5154: a drain at 100M stalled its receivers, and threw copies away (open)

**Found by** [an independent run at 100M](slow-servers-at-100m.md), which has the figures and the guesses. Each was seen in one drain beside a slow disk, with no control.

**Symptom.** Five of the first seven receivers fell silent for up to 2.8 s as they installed a replica, and 0.25% of writes were not saved (5153). Half of the finished copies were then retired (5154). Nothing was lost.

**Cause.** Not traced. Moves are [now undone when their receiver turns slow](ailing-servers.md), so 5153 may cause 5154.

**No fix was tried, and there is no test,** since neither has been seen at a size that one host holds.
