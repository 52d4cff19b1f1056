# 418: an import from S3 ignored SIGTERM while it checked its rows

**Found by** an independent test of the fixes to backups.

**How it showed.** It went on for over 40 s, so a SIGKILL followed and its downloads stayed.

**Cause.** The fix of 705 waited for the signal in the task that read the files, which never yielded.

**Fix.** Files are opened and checked on blocking threads. An append also catches SIGTERM, and says how many rows were saved.

**Tests.** `test_an_import_is_terminated_while_it_waits_for_a_file`, `test_a_terminated_append_says_that_rows_were_saved`.
