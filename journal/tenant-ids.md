# A tenant is an id

## The problem, and how we knew

A tenant was the hash of its keys' *name*, and all tenants shared one space of names, divided by prefixes. Who owned a prefix was inferred from the order in which nodes had seen key files, and kept as claims under `prefixes/`.
The inference took 456 lines, and its tests 366. Eleven bugs were filed against it, and three changes in a row had each opened a hole. Two scripts on real processes still reached another customer's rows:

- Revoke `smith`, and give that name and prefix to a new customer. `freshet key` said nothing, and the newcomer read the old rows. No rule can mend that, since the two *are* one tenant.
- An heir changes its key before the old tenant's is revoked, and the entries are deleted. [The old name then reads the heir's rows](bugs/heirs_second_key_is_no_handover.md).

## The design

A tenant is 64 random bits. Its namespace `deals` is stored as `@<id>.deals`. The node that checks the key puts the id before each name, and nothing below it knows of tenants.
So copies, undo, holds, pins, quotas, followers, backups, exports and `verify` needed no rule of their own.

| Question | Chosen | What lost, and why |
|---|---|---|
| Where is the id in an entry? | Inside each of its `prefixes` | A line `tenant = "..."`. An entry with no checksum that lost that line would reach the shared space, against the rule that damage never widens a key. An older process would also refuse to *start* on the unknown field. As it is, an older one reads a prefix that no name has |
| Tables of tenants, with `freshet tenant add`? | None. A new name makes one | They would be a second kind of entry to keep safe from damage, and a second command before the first key |
| What does a name mean whose keys are all revoked? | Nothing: the command asks for `--tenant` or `--new-tenant` | "The same tenant" is the first bug above. "A new one" silently shows an empty database to a customer whose leaked key was replaced |
| The id's letters | 20 digits after `@` | Hex: a backup's folder folds the case of a name that is all capitals, and would not have parsed back. `~`: shells expand it, and backups escape with it |
| Where do errors lose the id? | In `render_error`, for every key | `Display` of a name could have dropped it, but every bucket key is built with `Display`, so one missed use would merge two tenants. Cutting it from each finished reply would miss errors inside a poll's 200 or a gzipped body, or else alter users' rows |
| How does an operator reach a tenant? | By full names, or by a header | The header alone: `export --prefix=` and the console would then have silently left out all tenants |
| A name's length | 128 beside the id | A cache file's name and a floor have room, as their tests now show. A backup's folder, which doubles each capital, had none, so each tenant has a folder there |

A tenant's query makes no further allocation: the full name is joined on the stack, and copied once, as any name is. A request with the header makes a narrowed copy of its grant. Neither was timed.

## What could not be deleted

The plan was to write each old key's exceptions into its entry once, and delete `prefixes/`. But nodes cannot write the key file, and older ones refuse an entry with a new field. So that would be a step for the operator, after the upgrade.
Until it was taken, `acme-` would reach a departed `acme-labs-` whose entry had been deleted, and `erase --prefix acme-` would destroy a present one. Even to refuse to start, a node would have to read the notes.

So the notes are frozen. Nothing makes one, nothing counts a handover, and two rules turn the notes and the file into exceptions. A cluster with no prefix in the shared space lists the folder once, at its start.
`freshet key` keeps that set from growing: an old customer's further key stays within its prefixes.

What is given up: an entry that is written into the shared space *by hand* from now on is remembered only while a process runs, or while it stays in the file.

## How the upgrade was checked

Two nodes of 78f40ed8 were given seven key files in turn. Each had 300 families of four names and four nested prefixes, whose entries were added, revoked and deleted at random, with and without `inherits` and `allow_overlap`.
Then each key was tried on each prefix, about 3,100 pairs a run, before and after a rolling upgrade. In nine runs, none of 27,444 pairs was newly open. Ten were newly closed, in five families with a handover. In four of those, a name had come back to a prefix that it had handed over. A `--shared` key reaches those.
In the same runs, an older node gave a new tenant's key a 403 and an empty listing, and started on its file.

## Wrong guesses

- The two rules were thought to keep every key's reach. The random files showed 12 pairs of 3,196 newly closed, since an entry that had been shut out of a prefix counted as its holder. Then they showed one of 9,292 newly *open*: the heir of a key that only read.
- The first version left the id in the address of a deferred change if the request had picked its tenant by the header, so that a fetch without the header would work. But the fetch resolves the source of a copy, which would then have been a name in the shared space. Now such a fetch fails.
- The script of the heir's bug ends by expecting a 403. With ids the old name is a new tenant, which has no such namespace, so it gets a 404. A 403 would need just the memory of prefixes that this design removes.
