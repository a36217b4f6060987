# Tests that were changed

A test may change only if it was wrong, or if the right behaviour has changed, and someone who did not make the change then checks that it is as strict.
These are the changes since `2dae3d4`.

| Commit | What changed | Verdict |
|---|---|---|
