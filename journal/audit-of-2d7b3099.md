# Checking 2d7b3099 from outside

A model that wrote none of the code recorded what clients sent and got back while real servers failed, and checked the record against the
[promises](../docs/guarantees.md). **It found no lost write and no wrong answer.** The targets for time were missed on eight cores of a busy host, and met on sixteen of an idle one.
