# Bug 821: restarting every server dropped standing read replicas

**Symptom.** Forty servers with 100M vectors were restarted at once. Of 480 standing read replicas 232 were left, and 400 after some had been copied again. No answer was wrong, but searches made more hand-offs.

**Cause.** A server reports only the replicas that it has loaded. Its disk was taken to be what is free and what it reports, and so seemed small. And a partition that nobody had loaded was given the import's rough estimate of its size, which was too high. Either passed for data that needs the room.

**Fix.** Replicas that are placed on a server count towards its disk, for keeping them. The estimate is used only during the import.

**Test.** `servers_that_are_still_loading_keep_their_standing_replicas`.
