# Bugs 3002 and 3202: writes without a version did not make an id forget its versions

**Found by** independent tests of the core and of the operator's tools.

**Symptom.** A source's offsets began again, so its ids were first deleted, or appended, without versions. The new feed's writes were then dropped as stale.

**Cause.** A delete of an absent id was answered without a look at its grave. A merge kept the stamps, as a change of payload does.

**Fix.** Such a delete logs `Unbury`, from format 10. A merge without a version drops the stamps, as any upsert does.

**Tests.** `test_writes_without_versions_make_an_id_forget_its_own` fails on fcdde5a4.

**Cost.** One entry of the log for a delete that meets a grave. In format 9 the grave stays.
