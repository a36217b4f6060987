# Memory for values that a schema makes

**The problem.** Rows were charged when they were parsed, and forecast from that for the backlog, a replay and a fold. Paths, models and late vectors then made values that none of those had counted.
Seven scripts took a process past its `--memory`, some to over twice that, each by another route. To add each feature to each forecast is how they came about.

**The rule now.** A value is made only under a meter, or not at all. What was admitted at one size is never made larger in the same place.

| Where | Before | Now |
|---|---|---|
| Binding | metered only with a filter | always metered |
| The tail | rebuilt for each later schema | lags, and the query derives under its own meter |
| A replay | derived under the last schema | keeps the rows as logged |
| A fold, also of a copy, a restore or a load | derived everything | counts what it derives, and beyond half its input leaves it to a merge |
| A load's job | cut once, and run anywhere | cut when it is sent, for whoever is there |

## The tail

| Option | Verdict |
|---|---|
| Rebuild once for a query, in the query lane, and charge it | The node survives, but each query still takes seconds and twelve times the tail, so most would get a 429. It does nothing for a declaration, which cannot be refused once it is logged |
| Keep a column for each late path beside its chunk | Fast, but it is the same uncharged memory, and a foreign path has no owner to charge |
| Let chunks lag | Chosen. It deletes the rebuilding, and segments behave so already |

A replay indexes every entry under the last schema, and the head's schema can be later than its first entries. So the schema cannot say what a chunk lacks, as was first assumed.
The rows are asked instead. That parses those which have a source and no value, as completing them did before.

## Jobs

The plan was for every job to run under a meter, to end with "too large", and to be halved by its owner. Reading the cases showed that this would not have been enough.
A fold cannot divide an entry, and one write of 60 MB is enough: as a path of digits it takes 720 MB. Such a job "must still run alone", which is the crash.

A merge can divide a segment by rows, and its forecast for a lagging one had held in the tests. So the fold is the one that gives way. It builds under a schema without paths, which gives exactly the segment that it would have given before the declaration.
No message or format changes, the last release reads such a segment, and all four kinds of fold get the rule from one place.

A segment could not lag for only the rows that are too large, since a query trusts a column if there is one.

**Not built:** a meter around all of a job. Text indexes have a budget of their own, but clustering, columns and the writer call no `hold`, so it would see little. A forecast that is wrong in a new way would still not be caught.
