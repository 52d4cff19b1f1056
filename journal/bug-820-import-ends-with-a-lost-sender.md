# Bug 820: an import ended when a sender's machine was lost

**Symptom.** The [first try at 2B](two-billion.md#not-mended) ended 45 s into linking, when a machine that ran a server and senders was lost. An import outlived the one, but not the others.

**Cause.** Any sender's departure ended the import, although a sender has nothing to do after its rows unless a builder is lost.

**Fix.** The import goes on while any sender is left. If the rows are needed again, it waits up to an hour for the lost sender's command to be run again, on any machine. That must announce the same number of rows, and the same exports.

A sender counts as lost only after 30 s of silence. One whose connection closes has given up, and still ends the import for all: a killed process cannot be told from an operator's Ctrl-C.

**Still not outlived:** the orchestrator, any server once partitions are being written, and a sender that is lost while it gives its sample.

**Test.** `an_import_goes_on_when_a_lost_sender_is_started_again`.
