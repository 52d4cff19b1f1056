# Format 7 on separate machines

## The questions, written before any machine was borrowed
On one host all servers share a disk and a memory bus, and a message costs no network. So these are open:

1. **What does one message cost on the test machines, and what is the tail of a bare echo?** The margin of the ratio from 10 to 20 servers depends
   on the first, and the bound on p99 on the second. Five servers and two generators answer it in a few minutes, and rehearse the ssd profile.
2. **At 100M in the ssd profile, do 20 servers carry 1.7 times the load of 10, and 40 more than 20?**
3. **Do 40 hold 50,000 searches a second with their writes for ten minutes, if one machine is cut off half way?**
4. **Do 200 servers idle at under 3% of a core each, and serve the main job?** On 16 cores of a busy host they used all that there was, and kept losing leases.
   One idle machine of 32 cores answers it.
