# Bug 343: working Python programs raised errors

**Found by** an independent test that ran programs with the release's client and with the new one.

**Causes.** The fix of 340 made `AsyncClient` use an executor, which takes no work once the main thread has ended. The fix of 333 sent every typed column through pyarrow, which Polars does not need, and
did not know all of Arrow's encodings.

**Fix.** Work runs on a plain thread, or in place where Python starts none. Only a column with narrow floats goes through pyarrow, and extension, dictionary and run-end types are unwrapped at every depth.

**Cost.** A Polars column with `Float32` members still needs pyarrow, as the changelog says.

**Tests.** `test_an_async_client_writes_as_python_exits` and `test_arrows_encoded_and_extended_types_are_payloads`, which fail without the fix. Polars was tried only by the finder's script.
