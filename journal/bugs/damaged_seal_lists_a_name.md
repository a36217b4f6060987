# A damaged seal made the list call show a namespace that never existed

- **Status:** fixed
- **Harm:** wrong answer
- **Test:** `a_name_that_was_only_claimed_is_not_listed_though_rubbish_replaces_one_of_its_seals` in `testing/simulation/tests/scenarios/cold_opens.rs`

## How it showed

Seed 950007526. A name was claimed and never written to. A successor sealed its first slot, and the store replaced one of the two seals by 300 bytes of rubbish.

## Cause

While a head is new, the list call asks the log whether the namespace exists. It took any object that was larger than a seal for an entry.
Our first guess, that the list had shown a creation which was under way, was wrong: the checker allows that.

## Fix

Two large objects still count as an entry, which costs no download. If only one is large, it is read and checked. Backups already did that.
