# Bug 210: text filters cut words at combining marks, and did not fold case

**Found by** an independent test that followed the guides. Thai ไม่ matched ไม้, "sume" matched a decomposed "résumé", and "GROSSE" missed "Große".

**Cause.** Anything but a letter or a digit ended a word, and words were only put in lower case.

**Fix.** Marks stay with their word, and ICU's normalizer and case folding give each word one spelling. The holder of a baton folds both sides, so no message changes.

**Rejected.** Unicode's word boundaries would join "a.b" and "don't", which filters now take as two words. **Cost:** one more library. During an upgrade, older servers still cut at marks.

**Test.** `a_word_keeps_its_marks_and_matches_in_any_case_or_spelling`, in `crates/filter/tests/language.rs`.
