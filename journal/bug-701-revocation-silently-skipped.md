# 701: a revoked certificate stayed trusted

**Found by** an independent test that used Trellis as a new user would.

**How it showed.** Of two certificates in `revoked.pem`, the second kept a server's rights if the first lacked a final newline, or if it began with a byte order mark or a space.
`TRELLIS_LOG=warning` turned the whole log off.

**Cause.** The PEM reader skips a section whose marker does not begin a line, and only a file with no certificate at all was refused. The log's filter takes an unknown word for a module's name.

**Fix.** Every PEM file goes through `pem_file.rs`, which reads each section that the file begins, or refuses the file. Files of keys refuse what cannot be a key, and `TRELLIS_LOG`
refuses an unknown level.

**Cost.** A server with such a file, which used to start, now names the fault and does not.

**Tests.** `every_certificate_in_a_list_is_revoked_or_the_list_is_refused`, `an_authority_counts_though_no_newline_ends_the_one_before_it`,
`a_file_gives_the_key_that_its_writer_meant_or_is_refused` and `no_misspelt_or_empty_level_turns_the_log_off`.
