# A fusion dropped one of two computed attributes of one name

- **Status:** fixed
- **Harm:** wrong answer
- **Found by:** an independent tester of clients
- **Test:** `a_fusion_cannot_give_one_name_to_two_computed_values` in `crates/api/tests/wire/queries.rs`

## How it showed

Two fused queries computed a highlight of the title and of the body under one name. A row that both returned had only the first.

## Cause

`check_fused_names` held computed names only against stored ones, and the join kept the first of each name.

## Fix

One name with two different computations gets a 400. That includes one highlight under two rankings, so a program that did that needs a second name.
