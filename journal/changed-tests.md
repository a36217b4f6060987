# Tests that were changed

A test may change only if it was wrong, or if the right behaviour has changed, and someone who did not make the change then checks that it is as strict.
These are the changes since `2dae3d4`.

| Commit | What changed | Verdict |
|---|---|---|
| a condition beside a delete by filter is refused | A conformance test expects a 400, and then deletes without the condition | As strict |
| the model of scores keeps 64 bits for attributes, and a Decay of a null is 0 | Scores are compared to 1e-13, where they were rounded to 32 bits and compared exactly | Stricter: one step of 32 bits is far above 1e-13, and the order of ids is still exact |
| send no condition that a by-filter operation beside it would ignore | The fault run's batches, and a conformance test, lose conditions that are now refused | The conformance test is as strict. The fault run also lost conditions that the API takes, which "give the fault run back the conditions that the API takes" mends |
