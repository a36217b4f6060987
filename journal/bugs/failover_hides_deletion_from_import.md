# After a failover, an import filled a name that had been deleted or purged meanwhile

- **Status:** fixed
- **Harm:** wrong answer
- **Found by:** an independent tester of loads and imports
- **Test:** `a_successor_refuses_a_load_whose_name_it_has_deleted_or_purged` in `testing/simulation/tests/scenarios/load_conditions.rs`

## How it showed

The owner was killed amid a load. A deletion or a purge then got a 200 from its successor. The import began again, exited with 0, and left 40,000 rows.

## Cause

A deletion marked only the loads in its owner's memory, and a successor has none. All that linked two attempts was `since`. A purge does not move that, and a deletion makes it 0, which was reported as a write.

## Fix

The head [counts deletions and purges, and notes what each unfinished load began after](../load-conditions.md). Every step and every later beginning is held to that. The tool begins before it opens its files, so a long first pass is covered too.

## Cost

A beginning swaps the head, which is one more trip for a name that exists. A first load had that swap already, at its first part. An abort swaps it too.
