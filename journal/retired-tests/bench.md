# Tests changed with `freshet serve`

None was retired.

| Test | Change | Why it is as strict |
|---|---|---|
| `test_a_page_can_be_followed_after_the_readme` | Its folder also gets `freshet-data/api-key`, from which the README now reads the key | It runs the same pages on the same three nodes, with the same assertions. The README and two pages now name only the first node, as `serve` has one. The tutorial and `test_pip_installs_a_program_that_answers_and_removes_it_again` still write through one and search through another |
| The folder store's unit tests | Moved to `folder_store/tests.rs` | They are unchanged |
