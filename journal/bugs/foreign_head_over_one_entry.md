# Another cluster's head and floor over a log of one entry were never noticed

- **Status:** fixed
- **Harm:** wrong answer
- **Test:** `another_clusters_head_and_floor_get_no_entry_collected` and `deleting_repairs_a_namespace_whose_every_entry_is_another_clusters` in `testing/simulation/tests/scenarios/damage/other_clusters.rs`

## How it showed

It came with the fix to [foreign_entry_outlives_deletion](foreign_entry_outlives_deletion.md), whose author pointed it out. In the simulation, a namespace had one acknowledged entry, and its head and floor were replaced by those of a deleted namespace
of the same name in another cluster. A query got a 404, even after a sweep. With three entries it got a 500.

That fix also fell short the other way. If the first and the last entry of an epoch were both another cluster's, and the owner died just after deleting the namespace, `verify` said that the true head ruled them out.

## Cause

A deleted namespace's head with a foreign entry beneath it is, byte for byte, a foreign head with our entry beneath it. No later reader can tell which happened, so the fix guessed: in favour of the head for one entry, and against it for more.

## Fix

The owner that deletes can tell, since it holds the entries that it logged. It first reads the last entry of each epoch in its backlog. If one is another claim's, the head that deletes says so, and nothing before that position is held against it.
Without that note, an epoch whose first and last entries are foreign rules the head out, even if they are the same entry.

Both tests failed without the fix. They are the two cases above. On real processes, `verify` said of the first case that it was sound and deleted. It now names the entry, and a query gets a 500 after a sweep.

## Cost

The deletion of a namespace with unindexed writes takes one more round trip, and a GET for each of up to 32 epochs. If that fails or takes over two seconds, the deletion goes on without the note.
That, and a foreign entry that lands later, [once left the namespace with errors](deletion_misses_foreign_entry.md).
A head that has the note cannot be shown to be foreign by the entries before that position, as was already so after the deletion of a damaged namespace. Like [any wrong head beside its own floor](wrong_head.md), one without it is believed until a listing.

## Attempts to break it

The second test also deletes under a later owner, and with the floor lost.

Someone else read the fix, and found no way for a sound log to get the note. On real processes, they deleted a namespace that had unindexed writes of three owners, created it again and killed its owner.
The rows were right, and `verify` passed. They staged no foreign entry.

Foreign entries were later staged with [two damages at once, and with followers](../first-cases.md#two-damages-at-once-and-followers). Deleting and loading again repaired each such namespace.
