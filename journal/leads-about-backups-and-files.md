# Leads: what became of the suspicions about backups and files

Independent tests and reviews of 54b9b63d left these.

| Lead | Outcome | Shown by |
|---|---|---|
| `prune` deletes the last whole backup | Fixed | `the_last_whole_backup_is_never_pruned` |
| Two backups get one name | Fixed | `backups_that_begin_together_behind_the_last_one_get_different_names` |
| SIGTERM leaves downloads | Fixed | `test_a_terminated_import_removes_its_downloads` |
| A folder's marker with a dot fails an import | Fixed with 414 | `an_empty_object_is_a_folder_whatever_its_name_if_others_are_under_it` |
| Maps' keys are debugging text | Fixed with 410 | `tests/test_schemas.py` |
| An append through an alias is split | Fixed | `test_all_rows_go_to_the_collection_that_an_alias_first_stood_for` |
| `_spark_metadata` is overlooked | Reproduced. It is now refused, as other logs are. | `test_no_part_of_a_table_with_a_log_is_imported` |
| A worker that hangs holds a backup up | Fixed with [424](bug-424-silent-store.md) | Tested at the start. With one server's uploads hung, one run ended whole after 63 s. |
| An outage at the manifest fails a finished copy | Retried since 424 | One run, with 25 s of 503 |
| A versioned bucket keeps pruned files | That is what versioning is for. docs/backups.md gives the rule to add. | Reading only |
| The systemd unit bars a directory of backups | It cannot know the path. The unit and docs/backups.md say what to add. | Reading only |
| JSON columns are imported as text | Unchanged: pyarrow reads them as text too. | One run |
| A list `size` is taken for the vectors, beside embeddings as text | Unchanged: the only list of numbers is the documented default. Without `--payload` it is refused. | One run |
| `--skip-bad-rows` keeps an id's earlier row if its last is bad | Unchanged: upserts in order would end so too, and the bad row is reported. | One run |
| A restored export may hold text in an integer field | Unchanged: so may the collection that it came from. A filter finds that text. | One run |
| A backup of a revived collection lacks the export's warning | Fixed: both print it by one function. | Reading only |
| Several senders cannot restore an empty export's parts | Unchanged: they fail, saying that there are no rows, and one sender can. Nothing is lost. | One run |
| Parts of two exports with equal settings pass as one | Reproduced, and fixed as [430](bug-430-parts-of-two-exports.md) | Its test |
| A listing of S3 that breaks off is not repeated | Reproduced, and fixed as [432](bug-432-listing-cut-short.md) | Its test |
| One server's empty mount point fails a backup | Reproduced, and fixed as [433](bug-433-one-empty-mount.md) | Its test |
| `prune` refuses if a kept manifest is damaged | Unchanged: it may be mended, and any older file may be one of its own. The error now gives the way out. | `a_kept_backup_whose_manifest_is_damaged_loses_no_file_until_that_is_deleted` |
