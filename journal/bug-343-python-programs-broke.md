# Bug 343: working Python programs raised errors

**Found by** an independent test that ran programs with the release's client and with the new one.

**Causes.** The fix of 340 made `AsyncClient` use an executor, which takes no work once the main thread has ended. The fix of 333 sent every typed column through pyarrow, which Polars does not need, and
did not know all of Arrow's encodings.

**Fix.** Work runs on a plain thread, or in place where Python starts none. Only a column with narrow floats goes through pyarrow, and extension, dictionary and run-end types are unwrapped at every depth.

**Cost.** A Polars column with `Float32` members still needs pyarrow, as the changelog says.

**Tests.** `test_an_async_client_writes_as_python_exits` and `test_arrows_encoded_and_extended_types_are_payloads`, which fail without the fix. Polars was tried only by the finder's script.

## Five more inputs

**Found by** an independent test of this fix and that of 342. Each raised an error before anything was sent.

| Input | Cause | Fix |
|---|---|---|
| Vectors as a `memoryview` | The search for masks iterated it, which Python cannot do with two axes. | It becomes an array first. |
| Ids as a `memoryview` of integers | It was refused as bytes (305). | The same, unless its items are bytes. |
| A pandas Series of Arrow structs with a null row | Iterating it gives `pd.NA`. | A Series is read as the array that it wraps. |
| Polars payloads with a member `floating_rate`, without pyarrow | The name was taken for a narrow float. | Only types are matched. |
| An Arrow union that holds a struct | The union's fields were taken for the struct's. | A union's value is left as it is, so a `float32` in one is still widened. |

**Tests.** Four in `tests/test_client_values.py`, from `test_a_view_of_an_arrays_memory_is_that_array` on, which fail without the fix. They use a stand-in for Polars. The finder's script passes with the real one.
