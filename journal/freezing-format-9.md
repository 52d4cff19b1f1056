# Freezing format 9

Format 9 is that of 15dec34c.

## What the golden files lacked

Every type had its layout and samples, but a command's *effect* is a format too. The recorded log ended at format 7, and the recorded metadata commands before it. So a later build could have given a versioned write,
a remembered delete or a switch of aliases another effect, and only a mixed cluster would have shown it. Format 8 was frozen with that gap.

There are now a partition's log with edits, guarded and versioned writes and the ageing of deletes; the metadata after each of fourteen commands of formats 7 to 9; and a whole data directory.

**Still not pinned:** the effect of `Synced`, which needs a collection with several graphs, and of the metadata's commands for revival. Their bytes are.

## Builds from before the freeze

Fields were added to format 9 until the day it was frozen. So a directory that an earlier, unreleased build had finalized to format 9 may not open: twenty servers of 50b028d6 with standing replicas stopped with
"the server record cannot be decoded". Export such a cluster with the build that wrote it. Keeping such directories readable would have taken a version for each change, and no release wrote one.

## Upgrades

CI still rolls from 5b5237a6 and back, since a roll from format 9 onto itself would show nothing.
