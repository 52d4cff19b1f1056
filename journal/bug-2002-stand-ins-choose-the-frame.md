# Bug 2002: points with no vector chose the frame

**Found by** a review of the design, and shown on real processes.

**Symptom.** A collection's first 500 points had no vector. The next 100,000 had a Unix time as one component. Recall was 0.85 to 0.91, and most replies were partial.

**Cause.** The frame was chosen from the first upserts, stand-ins included, and could be set only while nothing was stored.

**Fix.** The choice skips stand-ins. If they come first, the leader logs `AwaitFrame`, which keeps the choice open until the first real vectors (`directory_owner/framing.rs`).
Stand-ins keep the codes that they had, since no search is meant to find them. A router fixes the frame, so the partition reports no progress to the planner while it waits, and no generation can race with the choice.

**Test.** `the_frame_is_chosen_from_the_first_points_that_have_vectors`.

**Cost.** It needs format 10. A collection in which no point has the first vector stays in one partition up to 100,000 points. Then it gives up the frame and grows, so the bug remains if more such points than that come first.
Ending that needs a frame that can change between generations.
