# The rated load of b01cb7d9 against 5b5237a6's

Release builds took turns on 32 cores of an AMD EPYC without AVX-512, which ran nothing else. Each had ten servers, its own generator, and one import. The second and third runs followed a restart of all servers, with the earlier runs' writes still in the collection.

    trellis cluster up --dir c --servers 10 --base-port 7700 --share-files
    trellis bench load --rows 10M --datatype f16 --seed 581903
    trellis bench rated --traffic skewed --from RATE --prime-seconds 8 --probe-seconds 3 --warm-up 1 --seconds 60

`RATE` was first 20k for 5b5237a6 and 28k for b01cb7d9, and then the build's last result. A run had 235 s.

| Build, run | Rated load | Recall | p50, p99, p99.9, ms | Hand-offs | Servers' CPU a search, µs | Holds that failed first, with their p99 |
|---|---|---|---|---|---|---|
| 5b5237a6, 1 | 24,566 | 0.990 | 4.8, 12.6, 20.3 | 0.48 | 813 | |
| b01cb7d9, 1 | 30,580 | 0.985 | 3.7, 10.4, 19.0 | 0.45 | 579 | |
| 5b5237a6, 2 | 21,572 | 0.991 | 5.5, 15.0, 26.9 | 0.57 | 952 | |
| b01cb7d9, 2 | 25,993 | 0.982 | 3.9, 11.6, 30.1 | 0.56 | 690 | 30,580 (19.3), 28,439 (16.1) |
| 5b5237a6, 3 | 20,660 | 0.990 | 4.8, 12.0, 21.0 | 0.55 | 934 | 22,215 (15.4) |
| b01cb7d9, 3 | **none: under 25,590** | | | | | 30,105 (16.4), 27,998 (19.0), 25,590 (15.1). Its time ran out during a hold of 22,579 |

The first two pairs give 1.24 and 1.20 times the load, for 0.71 and 0.72 of the CPU a search. The third gives under 1.24, and may be no gain. The aim was five times.

Both builds were slower in their later runs. b01cb7d9's failed holds used only 19 to 20 cores, and their p99 hardly fell with the rate, while p50 stayed near 4.4 ms. So a few slow searches set its limit there, and not the CPU. Which ones was not looked into.
