# 3621: until an upgrade is finalized, servers that restart soon after a zone has died wait for it

**Found by** an independent test of witnesses and old disks.

**How it showed.** Nine servers in three zones ran the new build in format 9. A zone died, and 4 s later two of the rest restarted, or all six. They waited for the dead zone, and writes were refused.
fcdde5a4 serves in the same run, and so does format 10. Nothing is lost.

**Cause.** The fix of [1604](bug-1604-1605-absent-notaries.md) keeps dead deputies for 10 s in every format (`consensus/src/notaries/choice.rs`). The list of absent servers, which makes up for that, needs format 10.

**Fix.** Below format 10, deputies are dropped after 0.5 s, as in fcdde5a4. So 1604 stays until the upgrade is finalized.

**Test.** `test_six_of_nine_servers_restart_soon_after_a_zone_has_died`.
