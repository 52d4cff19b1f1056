# 423: sound files were taken for an Iceberg table

**Found by** an independent test of the fix of 409, which caused it.

**How it showed.** A document's `metadata/doc.pdf.metadata.json` made every import from the folders beside it fail.

**Cause.** Only the end of the name was checked, and now in every folder above the files.

**Fix.** The name must be numbered as Iceberg numbers it, on disk and in S3.

**Cost.** None.

**Test.** `test_a_documents_metadata_is_no_tables_log`.
