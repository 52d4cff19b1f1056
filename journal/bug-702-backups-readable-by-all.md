# 702: every user could read backups in a directory

**Found by** an independent stress test.

**How it showed.** If the place existed with mode 755, as a mount usually does, backups had folders of 755 and files of 644.

**Cause.** Only a missing place was made private. `object_store`'s directory leaves modes to the umask.

**Fix.** `backup/src/directory.rs` replaces it, and makes folders 700 and files 600. Each backup also sets its collection's folder to 700, which closes the earlier backups in it. The place's own mode is left alone.

**Cost.** Another user who ran `verify` or `restore` through the old modes no longer can.

**Rejected.** Closing only the collection's folder: the library removes an empty folder and makes it again with the umask, and a copied file would keep its mode.

**Test.** `backups_are_private_even_in_a_folder_that_was_not`.
