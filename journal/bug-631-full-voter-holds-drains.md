# 631: a full voter holds up drains (open)

**Found by** an independent test of the fix of 118. 54b9b63d has it too.

**How it showed.** While a voter's disk was below its reserve, drains hung, even those of dead servers. So three full servers could not be replaced by bigger ones. Making room ended the wait.

**Likely cause.** The planner's `is_at_rest`. No fix was tried, and there is no test.
