# 100M on 10, 20 and 40 machines, and a billion on 64

## The questions, written before any machine was borrowed
On one host, servers share a memory bus and a message costs no network. And no one host can store a billion vectors.

1. **At 100M, with default settings, do 20 machines carry 1.7 times the rated load of 10, and 40 more again?** The [last such run](separate-machines.md) had no standing read replicas, fewer probes or holds of 60 s.
   It needs 70 servers of 4 cores, since ten need 16 GiB each, and six generators.
2. **Are 1B vectors searched 50,000 times a second beside writes, at recall 0.95 and with under three hand-offs, while a machine is lost? Is `check` clean afterwards?** [At 2B](where-the-time-goes.md) it never finished.
   Disks of 24 GB need about 64 servers.
