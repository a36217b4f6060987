# One tenant's prefix silently covered another's

- **Status:** fixed
- **Harm:** security
- **Test:** `a_key_file_with_nested_prefixes_keeps_the_tenants_apart`, `between_tenants_the_longest_prefix_decides_unless_an_entry_allows_the_overlap` and `an_earlier_customers_new_key_reaches_no_more_than_its_others`

## How it showed

A review made keys for `acme-` and `acme-labs-`. Both end with a separator, as the guide asks. The first read and deleted the second's namespace.

## Cause

`freshet key` appended to the file without reading it.

## Fix

It locks and reads the file, and refuses a prefix within or around that of another name, unless `--allow-overlap` is given. Equal prefixes stay allowed, as for a reader beside a writer: nobody types one without meaning those namespaces.

A node at first only warned of a file that was made in another way, which left the leak. To refuse such keys would lock tenants out at an upgrade. So the longest prefix now decides between tenants, unless either entry has `allow_overlap`.
Either, because a firm must not lose its own namespaces when one of its teams gets a key. An older node refuses an entry with that line, so the upgrade step is to give the firm the longer prefix too, which both builds read.

A spoiled entry still closes its prefixes. A node at first remembered them only until the file was sound again, but a file that is cut between two entries, as by a save that is read half written, looks sound. A tester so reached `acme-labs-` with `acme-`.
A node now remembers them for as long as it runs, which `between_tenants_the_longest_prefix_decides_unless_an_entry_allows_the_overlap` tries at every cut. A node that starts on such a file cannot know that a tenant is missing, and gives each key just what its entry says.

## Attempts to break it

An independent tester gave `freshet key` the shorter prefix second, an overlap in a key's second prefix, `t1` beside `t10`, and an empty prefix. Each was refused.

## Since then

[A tenant is now an id](../tenant-ids.md), and handovers are no longer counted. The first tests went with that mechanism.
