# Bug 307: `rename_alias` undid a switch, and concurrent creates all succeeded

**Found by** an independent test of the clients. A rename whose server was paused undid an acknowledged switch in 8 of 9 rounds. In 21 of 30 rounds, several of three concurrent creates through Qdrant's API got 200.

**Cause.** Both read the metadata, and then sent a command that did not say what they had read. So did Trellis's own removal of an alias, whose reply says what the alias was.

**Fix.** Format 8 has `CreateNew`, and `SwitchAliasesIf`, which names the aliases that it assumed. The metadata's log decides both.

**Cost.** A rename or a removal that loses a race gets 503, as a switch already did. Until format 8 is finalized the check is made only before the command is sent.

**Tests.** `a_switch_that_assumed_an_aliass_former_meaning_changes_nothing` and `test_only_one_of_concurrent_qdrant_creates_succeeds`.
