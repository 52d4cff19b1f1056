# 708: a blank line in `key.pem` put the key in the log

**Found by** an independent test of the fix of [701](bug-701-revocation-silently-skipped.md), which caused it.

**How it showed.** The server refused the file with an error that quoted its first line of base64. For a P-256 key from OpenSSL, that is the whole secret.

**Cause.** The `pem` crate takes whatever precedes a blank line for headers, and its errors quote the text.

**Fix.** Blank lines are dropped before parsing, so a file that was pasted with double spacing is read. No error of the parser is passed on.

**Cost.** The message for a damaged file no longer says which byte is at fault.

**Test.** `blank_lines_change_nothing_and_no_error_quotes_a_key`.
